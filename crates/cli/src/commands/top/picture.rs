//! All that `top` shows, worked out from a survey and the readings of the one before. Pure.

use crate::commands::status::{self, MachineStatus, RankStatus};
use crate::contact::survey::Survey;
use crate::words::lateness::{self, Delay};
use crate::words::story;
use crate::words::timeline::{Outcome, Timeline};
use regrow_control::JobState;
use regrow_job::{Costs, Description, Lateness, Waits};
use regrow_protocol::roster::{Archives, End};
use regrow_protocol::{Incarnation, Rank};
use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

/// From here on a sender log spills, or is about to.
const NEARLY_FULL: f64 = 0.85;
/// More than any screen has room for, once they are condensed.
const LATEST_EVENTS: usize = 2048;

#[derive(Default)]
pub struct Picture {
    pub name: String,
    pub taken_ms: u64,
    pub state: JobState,
    pub end: Option<End>,
    pub is_answered: bool,
    pub has_quorum: bool,
    pub is_protected: bool,
    pub ranks: u32,
    pub k: u32,
    pub can_lose: u32,
    pub checkpoint_every: Duration,
    pub archives: Archives,
    /// Rack by rack.
    pub machines: Vec<Machine>,
    pub recovery: Recovery,
    /// What to say of ranks that are stopped.
    pub stops: Vec<String>,
    /// The costliest since the last survey, or over the whole job once it has ended.
    pub delay: Option<Delay>,
    pub timeline: Timeline,
    /// With their times, oldest first.
    pub events: Vec<(u64, String)>,
}

#[derive(Clone, Default)]
pub struct Machine {
    pub name: String,
    pub rack: String,
    pub condition: Condition,
    pub ranks: Vec<Rank>,
    /// `None` until it has answered twice in a row.
    pub rates: Option<Rates>,
    /// `None` if none of its ranks has reported.
    pub logs: Option<Logs>,
}

/// In the order of how much they need to be seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    Spare,
    #[default]
    Up,
    Drained,
    Lost,
    Draining,
    LogFull,
    Recovering,
    Suspect,
}

/// Since the last survey. After the job's end, over its whole last leg.
#[derive(Clone, Copy, Default)]
pub struct Rates {
    pub messages: f64,
    pub payload_bytes: f64,
    pub waits: Waits,
}

/// Of a machine's ranks, the worst.
#[derive(Clone, Copy, Default)]
pub struct Logs {
    pub fill: f64,
    pub spilled_bytes: u64,
    /// `None` while one has no durable checkpoint.
    pub checkpoint_age_ms: Option<u64>,
}

#[derive(Default)]
pub struct Recovery {
    pub ranks: BTreeSet<Rank>,
    pub restoring: usize,
    pub replaying: usize,
    /// From 0 to 1, of the receipts that `ranks` have to replay.
    pub progress: f64,
    /// Ranks whose receipts and checkpoints are being copied to new replicas.
    pub repairing: usize,
}

/// What the last survey found.
#[derive(Default)]
pub struct Readings {
    /// Each daemon's, by its machine's name and its pid.
    costs: HashMap<(String, Option<u32>), Costs>,
    lateness: HashMap<(Rank, Incarnation), Lateness>,
}

impl Picture {
    pub fn of(
        name: String,
        job: &Description,
        survey: &Survey,
        timeline: Timeline,
        readings: &mut Readings,
        taken_ms: u64,
    ) -> Picture {
        let (view, ranks) = (&survey.view, status::ranks(survey));
        let mut ranks_on = HashMap::<&str, Vec<_>>::new();
        ranks.iter().for_each(|rank| ranks_on.entry(rank.machine).or_default().push(rank));
        let whole_leg = timeline.legs.last().filter(|_| survey.end.is_some());
        let earlier = std::mem::take(readings);
        let machine = |status: MachineStatus| {
            let key = (status.name.to_owned(), status.pid);
            let rates = match whole_leg {
                _ if status.costs.age_ms == 0 => None,
                Some(leg) => Rates::between(&Costs::default(), &status.costs, leg.ended_ms - leg.began_ms),
                None => earlier.costs.get(&key).and_then(|earlier| {
                    Rates::between(earlier, &status.costs, status.costs.age_ms.checked_sub(earlier.age_ms)?)
                }),
            };
            let machine = Machine::of(
                &status,
                ranks_on.get(status.name).map_or(&[], Vec::as_slice),
                rates,
                survey.end.is_some(),
            );
            readings.costs.extend((status.costs.age_ms > 0).then_some((key, status.costs)));
            machine
        };
        let mut machines = Vec::from_iter(status::machines(job, survey).into_iter().map(machine));
        let mut racks = HashMap::new();
        for (place, machine) in machines.iter().enumerate() {
            racks.entry(machine.rack.clone()).or_insert(place);
        }
        machines.sort_by_key(|machine| racks[&machine.rack]);

        readings.lateness.extend(ranks.iter().map(|it| ((it.rank, it.incarnation), it.lateness)));
        let recent = |it: &RankStatus| match earlier.lateness.get(&(it.rank, it.incarnation)) {
            _ if survey.end.is_some() => Some((it.rank, it.lateness)),
            earlier => Some((it.rank, it.lateness.since(*earlier?))),
        };
        let delay = lateness::delays(ranks.iter().filter_map(recent)).into_iter().next();

        let latest = &view.events[view.events.len().saturating_sub(LATEST_EVENTS)..];
        Picture {
            name,
            taken_ms,
            state: view.state,
            end: survey.end.clone(),
            is_answered: !survey.answered.is_empty(),
            has_quorum: view.has_quorum,
            is_protected: job.protection,
            ranks: job.ranks,
            k: job.k,
            can_lose: view.can_lose,
            checkpoint_every: crate::words::tuning::shortest(survey.answered.values())
                .map_or(job.first_interval(), |chosen| Duration::from_secs(chosen.ms / 1000)),
            archives: view.roster.archives.clone(),
            machines,
            recovery: Recovery::of(survey, &ranks, &timeline),
            stops: status::stops(&ranks),
            delay,
            timeline,
            events: story::condense(latest).into_iter().map(|(event, line)| (event.unix_ms, line)).collect(),
        }
    }
}

impl Machine {
    fn of(status: &MachineStatus, ranks: &[&RankStatus], rates: Option<Rates>, has_ended: bool) -> Machine {
        let reported = Vec::from_iter(ranks.iter().filter(|rank| rank.pid.is_some()));
        // One that has exited will never need another checkpoint.
        let running = || reported.iter().filter(|rank| rank.exit.is_none());
        let logs = (!reported.is_empty()).then(|| Logs {
            fill: reported
                .iter()
                .map(|rank| rank.log_bytes as f64 / rank.log_budget_bytes.max(1) as f64)
                .fold(0.0, f64::max),
            spilled_bytes: reported.iter().map(|rank| rank.spilled_bytes).sum(),
            checkpoint_age_ms: running().try_fold(0, |oldest, rank| {
                (rank.checkpoints > 0).then_some(rank.checkpoint_age_ms.max(oldest))
            }),
        });
        let condition = match status.state {
            "lost" => Condition::Lost,
            "drained" => Condition::Drained,
            "suspect" => Condition::Suspect,
            _ if ranks.is_empty() && status.state == "up" => Condition::Spare,
            _ if has_ended => Condition::Up,
            "draining" => Condition::Draining,
            _ if ranks.iter().any(|rank| rank.recovering) => Condition::Recovering,
            _ if logs.is_some_and(|logs| logs.fill >= NEARLY_FULL || logs.spilled_bytes > 0) => {
                Condition::LogFull
            }
            _ => Condition::Up,
        };
        let ranks = ranks.iter().map(|rank| rank.rank).collect();
        Machine { name: status.name.to_owned(), rack: status.rack.to_owned(), condition, ranks, rates, logs }
    }
}

impl Rates {
    fn between(earlier: &Costs, later: &Costs, ms: u64) -> Option<Rates> {
        let rate = |of: fn(&Costs) -> u64| 1000.0 * of(later).saturating_sub(of(earlier)) as f64 / ms as f64;
        (ms > 0).then(|| Rates {
            messages: rate(|costs| costs.deliveries),
            payload_bytes: rate(|costs| costs.sent.payloads),
            waits: later.waits.since(earlier.waits),
        })
    }
}

impl Recovery {
    fn of(survey: &Survey, all: &[RankStatus], timeline: &Timeline) -> Recovery {
        let open = timeline.failures.last().filter(|failure| failure.outcome == Outcome::Open);
        let recovering = Vec::from_iter(all.iter().filter(|rank| rank.recovering));
        let mut ranks = open.map(|failure| failure.ranks.clone()).unwrap_or_default();
        ranks.extend(recovering.iter().map(|rank| rank.rank));
        let replaying = recovering.iter().filter(|rank| rank.pid.is_some()).count();
        let left: f64 = recovering.iter().map(|rank| 1.0 - f64::from(rank.replayed_percent) / 100.0).sum();
        Recovery {
            restoring: recovering.len() - replaying,
            replaying,
            progress: 1.0 - left / ranks.len().max(1) as f64,
            repairing: survey.view.roster.ranks.iter().filter(|rank| rank.sets.len() > 1).count(),
            ranks,
        }
    }
}
