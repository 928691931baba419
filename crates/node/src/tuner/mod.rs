//! Chooses the interval between checkpoints and the sender logs' budgets, where the user has given none.
//!
//! Each machine chooses for itself, by the rules of [`regrow_job::tuning`]. They need not agree: the first
//! whose interval has passed calls the round for all.

mod cost;
mod memory;

pub use memory::available_memory;

use crate::blocking::Pending;
use crate::cores::on_this_computer;
use crate::daemon_state::DaemonState;
use crate::warming::private_bytes;
use cost::{CostMeter, Progress, Sample};
use memory::Free;
use regrow_control::{JobState, View, What};
use regrow_job::Cause;
use regrow_job::tuning::{Interval, Room, share_pool, time_between_losses};
use regrow_protocol::Time;
use regrow_protocol::machine::Machine;
use std::time::{Duration, SystemTime};

const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// Ranks that are restarted within this time of the last, such as those of a rack, stall the job only once.
const ONE_LOSS_MS: u64 = 10_000;
/// How much slower a job runs while its logs touch memory for the first time.
const FIRST_TOUCH: f64 = 0.15;
/// Tails that fill a store around a failure are gone by then, if small logs can bring that about.
const FULL_STORE_PATIENCE: Duration = Duration::from_secs(10);
/// How long a new log waits to hear what the machine has room for.
const NEW_LOG_PATIENCE: Duration = Duration::from_secs(5);

pub struct Tuner {
    started: Time,
    meter: CostMeter,
    /// Of a checkpoint. Each sample weighs as much as all before it.
    cost: Option<Duration>,
    /// What checkpoints have cost since the logs were last allowed to grow.
    spent: Duration,
    losses: u32,
    /// When a rank was last restarted, or else when this daemon started, in milliseconds since the Unix epoch.
    last_restart_ms: u64,
    next_review: Time,
    free: Option<Pending<Free>>,
    store_full_since: Option<Time>,
    new_log_since: Option<Time>,
}

impl Tuner {
    pub fn new(now: Time) -> Tuner {
        Tuner {
            started: now,
            meter: CostMeter::default(),
            cost: None,
            spent: Duration::ZERO,
            losses: 0,
            last_restart_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
            next_review: now,
            free: None,
            store_full_since: None,
            new_log_since: None,
        }
    }

    pub fn handle_view(&mut self, view: &View) {
        for event in view.events.iter().filter(|event| matches!(event.what, What::RankRestarted { .. })) {
            if event.unix_ms > self.last_restart_ms {
                self.losses +=
                    u32::from(self.losses == 0 || event.unix_ms > self.last_restart_ms + ONE_LOSS_MS);
                self.last_restart_ms = event.unix_ms;
            }
        }
    }

    pub fn tick(&mut self, machine: &mut Machine, state: &mut DaemonState, view: &View, now: Time) {
        let job = state.job.description();
        let (chooses_interval, chooses_logs) = (job.checkpoint_every.is_none(), job.log_memory.is_none());
        if !job.protection || state.rank_processes.is_empty() {
            return;
        }
        if let Some(sample) = self.measure(state, view, now) {
            self.learn(&sample, state);
        }
        if let Some(outcome) = self.free.as_ref().and_then(Pending::poll) {
            self.free = None;
            outcome
                .into_iter()
                .for_each(|free| budget_logs(free, &mut self.store_full_since, machine, state, now));
        }
        let has_new_log = chooses_logs && state.rank_processes.values().any(|it| it.log.is_new);
        self.new_log_since = has_new_log.then(|| self.new_log_since.unwrap_or(now));
        // A store that hangs must not keep logs small.
        if self.new_log_since.is_some_and(|since| now >= since + NEW_LOG_PATIENCE) {
            for log in state.rank_processes.values_mut().map(|it| &mut it.log).filter(|log| log.is_new) {
                log.set_budget(log.budget.claim().wanted);
            }
        }
        if now < self.next_review && !has_new_log {
            return;
        }
        self.next_review = now + REVIEW_EVERY;
        if chooses_interval {
            let between_losses =
                time_between_losses(view.roster.hosts.len(), self.losses, now - self.started);
            let interval = Interval::choose(self.cost, between_losses);
            machine.set_interval(Duration::from_millis(interval.ms));
            state.tuning.interval = Some(interval);
        }
        if chooses_logs && self.free.is_none() {
            let store = state.store.clone();
            self.free = Some(state.workers.run("tuner", move |blocking| Ok(Free::find(&store, blocking))));
        }
    }

    fn measure(&mut self, state: &DaemonState, view: &View, now: Time) -> Option<Sample> {
        // What the ranks lose to a failure is not the checkpoint's doing.
        if view.state != JobState::Running || !view.suspects.is_empty() {
            self.meter = CostMeter::default();
            return None;
        }
        let paused = Duration::from_micros(state.totals.waits.of(Cause::Checkpoints));
        let paused = paused / state.rank_processes.len() as u32;
        let is_storing = state.rank_processes.values().any(|it| it.pinned.is_some());
        self.meter.read(Progress { at: now, deliveries: state.totals.deliveries, paused }, is_storing)
    }

    fn learn(&mut self, sample: &Sample, state: &mut DaemonState) {
        self.cost = Some(self.cost.map_or(sample.cost, |cost| (cost + sample.cost) / 2));
        // Doubling the logs slows one more cycle. They grow only once checkpoints have cost as much, so a job
        // that ends just then has lost no more by growing than it had by waiting.
        self.spent += sample.cost;
        let may_grow = self.spent >= sample.cycle.mul_f64(FIRST_TOUCH);
        if may_grow {
            self.spent = Duration::ZERO;
        }
        state.rank_processes.values_mut().for_each(|it| it.log.budget.end_cycle(may_grow));
    }
}

fn budget_logs(
    free: Free,
    full_since: &mut Option<Time>,
    machine: &Machine,
    state: &mut DaemonState,
    now: Time,
) {
    let processes = || state.rank_processes.values();
    let ranks = processes().count() as u64;
    let (_, neighbours) = on_this_computer(state.me, &state.roster);
    let own = |bytes: u64| bytes / (neighbours as u64).max(ranks) * ranks;
    let spilled: u64 = processes().map(|it| it.log.usage().1).sum();
    let held = processes().map(|it| it.log.resident()).sum::<u64>()
        + if free.is_store_in_memory { spilled } else { 0 };
    let checkpoints = machine.statuses().map(|status| status.checkpoints).min().unwrap_or(0);
    let room = Room {
        memory: own(free.memory).saturating_add(held),
        store: free.store.map(|free| own(free).saturating_add(spilled)),
        is_store_in_memory: free.is_store_in_memory,
        k: state.job.description().k.into(),
        ranks,
        state: processes()
            .map(|it| it.image_len.max(private_bytes(it.pid()).unwrap_or(0)))
            .max()
            .unwrap_or(0),
        checkpoints: if processes().all(|it| it.pauses.count > 0 || !it.is_running()) {
            checkpoints
        } else {
            0
        },
    };
    let for_logs = room.for_logs();
    // Where no log is small enough for the store, a small one only stops its rank. Memory and other vaults may still do.
    // A restarted rank has no staging yet, but its checkpoints are in the store already.
    *full_since = Room { checkpoints, ..room }.is_store_full().then(|| full_since.unwrap_or(now));
    let is_hopeless = full_since.is_some_and(|since| now >= since + FULL_STORE_PATIENCE);
    let room = Room { store: room.store.filter(|_| !is_hopeless), ..room };
    let claims = Vec::from_iter(processes().map(|it| it.log.budget.claim()));
    // A small store leaves no room for streams that a rank does not have yet.
    let least = processes()
        .map(|it| it.log.budget.least.min(room.store_share().max(it.log.least_for_streams())))
        .fold(room.least_budget(), u64::max);
    let pool = room.log_pool();
    state.tuning.log_pool_bytes = Some(pool);
    let budgets = share_pool(pool, least, &claims);
    let spill_room = for_logs.saturating_sub(budgets.iter().sum()) / ranks;
    for (rank_process, bytes) in state.rank_processes.values_mut().zip(budgets) {
        rank_process.log.set_budget(bytes);
        rank_process.log.spill_room = spill_room;
    }
}
