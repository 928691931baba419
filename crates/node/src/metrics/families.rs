//! Which metrics there are. Nothing here comes from the program, its environment or the job's key.

use prometheus::core::Collector;
use prometheus::proto::{Bucket, Histogram, Metric, MetricFamily, MetricType};
use prometheus::{CounterVec, GaugeVec, Opts, TextEncoder};
use regrow_control::{JobState, View};
use regrow_job::{Cause, Costs, Delays, Lateness, RankReport, Sent};
use regrow_protocol::MachineId;
use regrow_protocol::lateness::{Awaited, Foreseeable, Reason};

const STATES: [JobState; 6] = [
    JobState::Starting,
    JobState::Running,
    JobState::Recovering,
    JobState::Finished,
    JobState::Stopped,
    JobState::Halted,
];
const BUCKETS_US: [u64; 10] = [50, 100, 250, 500, 1000, 2500, 10_000, 100_000, 1_000_000, 10_000_000];
const VALID: &str = "the names are fixed, and valid";

/// What a daemon knew at one moment.
pub struct Reading {
    pub me: MachineId,
    pub name: String,
    pub view: View,
    pub costs: Costs,
    pub lateness: Lateness,
    pub ranks: Vec<RankReport>,
}

pub fn text(reading: &Reading) -> String {
    let families = [of_machine(reading), of_lateness(&reading.lateness), of_job(reading)].concat();
    TextEncoder::new().encode_to_string(&families).expect("no family is empty")
}

fn of_machine(Reading { me, name, view, costs, ranks, .. }: &Reading) -> Vec<MetricFamily> {
    let sum = |of: fn(&RankReport) -> u64| ranks.iter().map(|rank| of(rank) as f64).sum::<f64>();
    let most = |of: fn(&RankReport) -> u64| ranks.iter().map(of).max().unwrap_or(0) as f64;
    let placed = || view.roster.ranks.on(*me).filter_map(|rank| view.roster.placement(rank));
    let Sent { payloads, receipts, notices, images, tails } = costs.sent;
    let sent = [
        ("payloads", payloads),
        ("receipts", receipts),
        ("notices", notices),
        ("checkpoints", images.saturating_add(tails)),
    ];
    let info = GaugeVec::new(options("daemon_info", "The daemon that answers."), &["name", "version"]);
    let info = info.expect(VALID);
    info.with_label_values(&[name.as_str(), env!("CARGO_PKG_VERSION")]).set(1.0);
    vec![
        family(&info),
        gauge("ranks", "Ranks placed on this machine.", placed().count() as f64),
        gauge(
            "ranks_recovering",
            "Those that have been restarted, and have not caught up.",
            placed().filter(|rank| rank.recovering).count() as f64,
        ),
        gauge(
            "ranks_stopped",
            "Those that a signal, a debugger, a frozen control group or a file system keeps from running.",
            sum(|rank| rank.stopped.is_some().into()),
        ),
        counter("deliveries_total", "Messages delivered to ranks on this machine.", costs.deliveries as f64),
        counters(
            "sent_bytes_total",
            "Bytes sent to other machines.",
            "kind",
            sent.map(|(kind, bytes)| (kind, bytes as f64)),
        ),
        counter(
            "stored_bytes_total",
            "Bytes of checkpoints written to the store.",
            costs.stored_bytes as f64,
        ),
        counter("rank_seconds_total", "Time that ranks have run here.", seconds(costs.waits.running_us)),
        counters(
            "rank_wait_seconds_total",
            "The part of that time for which they were blocked.",
            "cause",
            Cause::ALL.map(|cause| (cause.name(), seconds(costs.waits.of(cause)))),
        ),
        gauge("log_bytes", "Sender logs in memory.", sum(|rank| rank.log_bytes)),
        gauge("log_spilled_bytes", "Sender logs on disk.", sum(|rank| rank.spilled_bytes)),
        gauge(
            "log_fill_ratio",
            "The fullest sender log, over its budget.",
            most(|rank| 1000 * rank.log_bytes / rank.log_budget_bytes.max(1)) / 1000.0,
        ),
        gauge("logger_bytes", "Receipts that this machine keeps as a logger.", costs.logger_bytes as f64),
        gauge(
            "checkpoint_age_seconds",
            "The longest time since a rank's newest durable checkpoint was captured, or since it started.",
            most(|rank| rank.checkpoint_age_ms) / 1000.0,
        ),
        histogram(
            "receipt_save_seconds",
            "How long receipts that hold sends took to be saved.",
            &costs.time_to_saved,
        ),
    ]
}

fn of_lateness(it: &Lateness) -> Vec<MetricFamily> {
    let by_outcome = |counts: [u64; Foreseeable::COUNT]| {
        Foreseeable::ALL.map(|outcome| (outcome.name(), counts[outcome as usize] as f64))
    };
    vec![
        counters(
            "forecasts_missed_total",
            "Outcomes that did not fit their forecasts.",
            "kind",
            by_outcome(it.missed),
        ),
        counters("unforecast_total", "Outcomes that had no forecast.", "kind", by_outcome(it.unforecast)),
        counters(
            "held_sends_total",
            "Sends that could not leave at once.",
            "cause",
            Reason::ALL.map(|reason| (reason.name(), it.held_sends[reason as usize] as f64)),
        ),
        counters(
            "held_seconds_total",
            "Time during which a rank had a send held, summed over ranks.",
            "cause",
            Reason::ALL.map(|reason| (reason.name(), seconds(it.held_us[reason as usize]))),
        ),
        counters(
            "rank_awaited_seconds_total",
            "Ranks' waits, by what they themselves were waiting for.",
            "what",
            Awaited::ALL.map(|awaited| (awaited.name(), seconds(it.waited_us[awaited as usize]))),
        ),
    ]
}

/// Every machine has these, as it sees them.
fn of_job(Reading { view, ranks, .. }: &Reading) -> Vec<MetricFamily> {
    let can_lose = if ranks.iter().any(|rank| rank.rooted.is_some()) { 0 } else { view.can_lose };
    let state = GaugeVec::new(options("job_state", "1 for the state that the job is in."), &["state"]);
    let state = state.expect(VALID);
    for each in STATES {
        state.with_label_values(&[each.to_string()]).set(f64::from(each == view.state));
    }
    let live = view.roster.machines.values().filter(|machine| !machine.lost).count();
    let archived_ms = view.roster.archives.kept.last().map_or(0, |archive| archive.unix_ms);
    let first = view.roster.first_incarnation();
    let restarts = view.roster.ranks.iter().map(|rank| rank.incarnation.saturating_sub(first) as f64);
    vec![
        family(&state),
        gauge(
            "job_archive_timestamp_seconds",
            "When the newest archive was cut, or 0.",
            archived_ms as f64 / 1000.0,
        ),
        gauge("job_can_lose", "How many more machines may fail now, whichever they are.", can_lose.into()),
        gauge("job_machines", "Machines in the job, spares included.", live as f64),
        gauge("job_machines_suspect", "Those that seem silent.", view.suspects.len() as f64),
        gauge("job_has_quorum", "1 if this machine is in touch with a quorum.", view.has_quorum.into()),
        counter("job_rank_restarts_total", "Restarts of ranks, on any machine.", restarts.sum()),
    ]
}

fn seconds(us: u64) -> f64 {
    us as f64 / 1e6
}

fn options(name: &str, help: &str) -> Opts {
    Opts::new(name, help).namespace("regrow")
}

fn family(collector: &impl Collector) -> MetricFamily {
    collector.collect().remove(0)
}

fn gauge(name: &str, help: &str, value: f64) -> MetricFamily {
    let gauge = prometheus::Gauge::with_opts(options(name, help)).expect(VALID);
    // The sum of no numbers is -0.
    gauge.set(value.abs());
    family(&gauge)
}

fn counter(name: &str, help: &str, value: f64) -> MetricFamily {
    let counter = prometheus::Counter::with_opts(options(name, help)).expect(VALID);
    counter.inc_by(value);
    family(&counter)
}

fn counters<const N: usize>(name: &str, help: &str, label: &str, values: [(&str, f64); N]) -> MetricFamily {
    let counters = CounterVec::new(options(name, help), &[label]).expect(VALID);
    values.into_iter().for_each(|(label, value)| counters.with_label_values(&[label]).inc_by(value));
    family(&counters)
}

fn histogram(name: &str, help: &str, delays: &Delays) -> MetricFamily {
    let bucket = |bound: u64| {
        let mut bucket = Bucket::default();
        bucket.set_upper_bound(seconds(bound));
        bucket.set_cumulative_count(delays.0.iter().filter(|(us, _)| *us <= bound).map(|(_, n)| n).sum());
        bucket
    };
    let (mut histogram, mut metric, mut family) =
        (Histogram::default(), Metric::default(), MetricFamily::default());
    histogram.set_bucket(BUCKETS_US.map(bucket).into());
    histogram.set_sample_count(delays.count());
    histogram.set_sample_sum(delays.0.iter().fold(0.0, |sum, &(us, count)| sum + seconds(us) * count as f64));
    metric.set_histogram(histogram);
    family.set_name(options(name, help).fq_name());
    family.set_help(help.into());
    family.set_field_type(MetricType::HISTOGRAM);
    family.set_metric(vec![metric]);
    family
}
