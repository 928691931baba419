//! Keeps a machine within [its budget of memory](regrow_job::room), and chooses the interval between checkpoints and the
//! sender logs' budgets, where the user has given none.
//!
//! Each machine chooses for itself, by the rules of [`regrow_job::tuning`]. They need not agree: one whose
//! neighbours [wish](regrow_protocol::durability::Wishes) for a longer interval keeps that, and of those kept the shortest holds.

mod budgets;
mod captures;
mod cost;
mod crowding;
mod demand;
mod memory;
mod movers;
mod peaks;
mod shortages;

pub use memory::{Available, available_memory};

use crate::blocking::Pending;
use crate::cores::{Cores, on_this_computer};
use crate::daemon_state::DaemonState;
use crate::kept_reads::KeptReads;
use crate::rank_process::RankProcess;
use crate::staging::private_bytes;
use budgets::Budgets;
use cost::{CostMeter, Costs, Progress};
use crowding::Crowding;
use demand::Demand;
use memory::Store;
use movers::Movers;
use peaks::Peaks;
use regrow_control::{JobState, View, What};
use regrow_job::room::{ForVault, Pool, Room};
use regrow_job::tuning::{Interval, IntervalReason, Sample, time_between_losses, worthwhile_log};
use regrow_job::{Cause, Description};
use regrow_protocol::Time;
use regrow_protocol::machine::Machine;
use regrow_vault::{Allowance, Holdings, Vault};
use rustix::process::{Resource, getrlimit};
use rustix::time::{ClockId, clock_gettime};
use shortages::Shortages;
use std::collections::BTreeMap;
use std::time::Duration;

const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// The bytes a second by which a model may grow. A review comes before it could have taken all that is free.
const FASTEST_GROWTH: f64 = (4u64 << 30) as f64;
const SOONEST_REVIEW: Duration = Duration::from_millis(50);
/// Ranks that are restarted within this time of the last, such as those of a rack, stall the job only once.
const ONE_LOSS_MS: u64 = 10_000;
/// How long the first choices wait to hear what the store has room for.
const STORE_PATIENCE: Duration = Duration::from_secs(5);

pub struct Tuner {
    meter: CostMeter,
    costs: Costs,
    /// What all checkpoints have cost.
    spent: Duration,
    losses: u32,
    /// When a rank was last restarted, in milliseconds since the Unix epoch.
    last_restart_ms: u64,
    next_review: Time,
    /// It is kept apart, so that the first rank to arrive is seen to at once.
    next_spare_review: Time,
    /// As it was last seen, and the latest look, with the time at which that began.
    store: Option<Store>,
    look_at_store: Option<Pending<Store>>,
    looked: Time,
    next_look_at_store: Time,
    budgets: Budgets,
    movers: Movers,
    crowding: Crowding,
    demand: Demand,
    peaks: Peaks,
    shortages: Shortages,
    kept_reads: KeptReads,
}

impl Tuner {
    pub fn new(now: Time) -> Tuner {
        Tuner {
            meter: CostMeter::default(),
            costs: Costs::default(),
            spent: Duration::ZERO,
            losses: 0,
            last_restart_ms: 0,
            next_review: now,
            next_spare_review: now,
            store: None,
            look_at_store: None,
            looked: now,
            next_look_at_store: now,
            budgets: Budgets::default(),
            movers: Movers::default(),
            crowding: Crowding::default(),
            demand: Demand::default(),
            peaks: Peaks::default(),
            shortages: Shortages::default(),
            kept_reads: KeptReads::default(),
        }
    }

    pub fn handle_view(&mut self, view: &View, k: u32) {
        self.movers.handle_view(view, k);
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
        if !job.protection {
            return;
        } else if state.rank_processes.is_empty() {
            return self.tick_spare(state, now);
        }
        self.movers.watch_logs(state, now);
        self.kept_reads.tick(machine, state, now);
        let displaced = self.displaced(state);
        self.choose_spin(displaced, state, now);
        if let Some(sample) = self.measure(displaced, state, view, now) {
            self.learn(sample, state);
        }
        if let Some(outcome) = self.look_at_store.as_ref().and_then(Pending::poll) {
            self.look_at_store = None;
            // Room is set aside for the first two checkpoints, so what has arrived of one would be counted twice.
            let is_filling = machine.statuses().any(|status| {
                let rank_process = state.rank_processes.get(&status.incarnation_id.rank);
                status.checkpoints < 2 && rank_process.is_some_and(|it| it.pinned.is_some())
            });
            self.store = self.store.filter(|_| is_filling).or(outcome.ok());
        }
        let is_awaited = |it: &RankProcess| {
            chooses_logs && (it.log.is_new || it.log.budget.is_outgrown) || it.staging.waiting_at().is_some()
        };
        if now < self.next_review && !state.rank_processes.values().any(is_awaited) {
            return;
        }
        let available = Available::find();
        self.next_review = now + time_to_review(available.least());
        let available = available.own(|bytes| own_part(bytes, state));
        if self.look_at_store.is_none() && (self.store.is_none() || now >= self.next_look_at_store) {
            let path = state.store.clone();
            let look = state.workers.run("tuner", move |blocking| Ok(Store::find(&path, blocking)));
            (self.look_at_store, self.looked) = (Some(look), now);
            self.next_look_at_store = now + REVIEW_EVERY / 2;
        }
        // A store that hangs must not keep logs small.
        let Some(store) = self.store.or((now >= self.looked + STORE_PATIENCE).then(Store::default)) else {
            return;
        };
        let sizes = Vec::from_iter(state.rank_processes.values().map(RankProcess::size));
        self.demand.tick(&sizes, is_disrupted(view), state, now);
        let room = find_room(available, store, &sizes, &self.demand, machine, state);
        let room = Room { regrowth: self.regrowth(room, state, now), ..room };
        self.shortages.note_size(room, view, state, now);
        captures::choose(room, &sizes, machine, state, &mut self.shortages);
        self.shortages.check(room, view, state, now);
        let part = room.for_vault(available);
        // Staging is warmed once the ranks have their size.
        let staged: u64 = state.rank_processes.values().map(|it| it.staging.resident()).sum();
        let is_settled = room.checkpoints > 0 || staged >= room.ranks * room.state / 4 * 3;
        allow_vault(part, room.for_disk(), is_settled && can_make_ahead(state), &state.vault);
        let (job, estimate) = (state.job.description(), Sample::estimated(room.state));
        // The job's age, since a daemon that has just joined would otherwise checkpoint as if the job were new.
        let watched = job.created.elapsed().unwrap_or_default();
        let between_losses = time_between_losses(job.expect_loss_every, self.losses, watched);
        let on_ranks_cores = Duration::from_millis(Interval::choose(estimate, between_losses).ms);
        self.movers.place(estimate.cost, job.checkpoint_every.unwrap_or(on_ranks_cores), state, now);
        let usual = self.costs.usual().unwrap_or(estimate);
        if chooses_interval {
            let mut interval = Interval::choose(usual, between_losses);
            interval.reason = self.costs.usual().map_or(IntervalReason::Unmeasured, |_| interval.reason);
            let kept = machine.wish_for_interval(Duration::from_millis(interval.ms), now).as_millis() as u64;
            if kept > interval.ms {
                (interval.ms, interval.reason) = (kept, IntervalReason::Neighbours);
            }
            state.tuning.interval = Some(interval);
        }
        if chooses_logs {
            self.budgets.choose(
                room,
                worthwhile_log(self.spent + usual.cost),
                machine.limits_mut(),
                state,
                now,
            );
        } else if let Some(log) = room.given_log {
            machine.limits_mut().receipts_per_checkpoint = room.receipts_per_checkpoint(log);
        }
    }

    /// A rank that the kernel has killed for memory is left half of what Regrow could have had.
    fn regrowth(&mut self, room: Room, state: &DaemonState, now: Time) -> u64 {
        // One that is being restored holds less than it will, and that is counted as arriving.
        let held = |it: &RankProcess| match it.is_starting() {
            true => it.image_len,
            false => it.is_running().then(|| private_bytes(it.pid())).flatten().unwrap_or(0),
        };
        let has_exited = |rank| state.roster.placement(rank).is_some_and(|it| it.exit.is_some());
        let lasting = state.rank_processes.iter().filter(|&(&rank, _)| !has_exited(rank));
        let held = BTreeMap::from_iter(lasting.map(|(&rank, it)| (rank, held(it))));
        for rank in crate::oom::take_victims() {
            let regrowth = self.peaks.regrowth(&held, now);
            self.peaks.raise(rank, room.memory.saturating_sub(regrowth) / 2);
        }
        self.peaks.regrowth(&held, now)
    }

    /// A spare keeps shares too, and a checkpoint's other shares go no faster than its vault takes them in.
    fn tick_spare(&mut self, state: &DaemonState, now: Time) {
        if now >= self.next_spare_review {
            let available = Available::find();
            self.next_spare_review = now + time_to_review(available.least());
            let (daemons, _) = on_this_computer(state.me, &state.roster);
            let ranks = state.job.description().ranks.div_ceil(state.roster.machines.len().max(1) as u32);
            allow_as_spare(
                available.own(|bytes| bytes / daemons.max(1) as u64),
                ranks,
                state.job.description(),
                can_make_ahead(state),
                &state.vault,
            );
            self.movers.place(Duration::ZERO, Duration::ZERO, state, now);
        }
    }

    /// For how long the daemon has had the average rank's core, unless its work is elsewhere.
    fn displaced(&self, state: &DaemonState) -> Duration {
        let total: Duration = match self.movers.are_confined {
            true => Duration::ZERO,
            false => clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default(),
        };
        total / state.rank_processes.len() as u32
    }

    fn choose_spin(&mut self, displaced: Duration, state: &DaemonState, now: Time) {
        let is_checkpointing = !self.movers.are_confined
            && state.cores == Cores::OneForEachRank
            && state.rank_processes.values().any(|it| it.pinned.is_some());
        let is_crowded = self.crowding.is_crowded(is_checkpointing, displaced, now);
        let spin = if is_crowded { Duration::ZERO } else { state.cores.rank_spin() };
        state.rank_processes.values().for_each(|it| it.link.set_spin(spin));
    }

    fn measure(
        &mut self,
        displaced: Duration,
        state: &DaemonState,
        view: &View,
        now: Time,
    ) -> Option<Sample> {
        // What the ranks lose to a failure is not the checkpoint's doing.
        if is_disrupted(view) {
            self.meter = CostMeter::default();
            return None;
        }
        let paused = Duration::from_micros(state.totals.waits.of(Cause::Checkpoints));
        let paused = paused / state.rank_processes.len() as u32;
        let is_storing = state.rank_processes.values().any(|it| it.pinned.is_some());
        self.meter
            .read(Progress { at: now, deliveries: state.totals.deliveries, paused, displaced }, is_storing)
    }

    fn learn(&mut self, sample: Sample, state: &mut DaemonState) {
        tracing::debug!("a checkpoint has been timed: {sample:?}");
        self.costs.add(sample);
        self.spent += sample.cost;
        state.rank_processes.values_mut().for_each(|it| it.log.budget.end_cycle());
    }
}

fn is_disrupted(view: &View) -> bool {
    view.state != JobState::Running || !view.suspects.is_empty()
}

fn time_to_review(available: u64) -> Duration {
    Duration::from_secs_f64(available as f64 / FASTEST_GROWTH).clamp(SOONEST_REVIEW, REVIEW_EVERY)
}

/// Also for a daemon that has yet to start its ranks.
pub fn allow_as_spare(free: u64, ranks: u32, job: &Description, makes_ahead: bool, vault: &Vault) {
    let part = ForVault::of_spare(free, ranks.into(), find_pool(job, vault), vault.is_store_in_memory());
    allow_vault(part, part.buffers, makes_ahead, vault);
}

/// A thread that made pages on the ranks' cores would stop the job at each machine's own moment. Deposits make them all at once.
fn can_make_ahead(state: &DaemonState) -> bool {
    state.cores != Cores::OneForEachRank
}

fn allow_vault(part: ForVault, expected: u64, makes_ahead: bool, vault: &Vault) {
    let ForVault { for_copies, most_for_copies, for_fetches, ready, buffers, is_frugal, growth } = part;
    // The daemon maps its ranks' logs too.
    let mappable = getrlimit(Resource::As).current.map_or(u64::MAX, |limit| limit / 8);
    let (for_copies, ready) = (for_copies.min(mappable), ready.min(mappable));
    vault.allow(Allowance {
        for_copies,
        most_for_copies,
        for_fetches,
        ready,
        makes_ahead,
        buffers,
        expected,
        is_frugal,
        growth,
    });
}

fn find_pool(job: &Description, vault: &Vault) -> Option<Pool> {
    let Holdings { in_memory, two_generations } = (!job.stores_all_copies).then(|| vault.holdings())?;
    Some(Pool { held: in_memory, measured: two_generations, ..Pool::default() })
}

/// This machine's part of what its computer has left. Daemons that share one divide that by their ranks.
fn own_part(bytes: u64, state: &DaemonState) -> u64 {
    let (ranks, (_, neighbours)) = (state.rank_processes.len(), on_this_computer(state.me, &state.roster));
    bytes / neighbours.max(ranks) as u64 * ranks as u64
}

fn find_room(
    available: u64,
    store: Store,
    sizes: &[u64],
    demand: &Demand,
    machine: &Machine,
    state: &DaemonState,
) -> Room {
    let processes = || state.rank_processes.values();
    let ranks = sizes.len() as u64;
    let own = |bytes| own_part(bytes, state);
    let spilled: u64 = processes().map(|it| it.log.usage().1).sum();
    let logs =
        processes().map(|it| it.log.resident()).sum::<u64>() + if store.is_in_memory { spilled } else { 0 };
    let job = state.job.description();
    let interval = state.tuning.interval.as_ref().map(|it| Duration::from_millis(it.ms));
    let wanted_by_logs = demand.logs_for(job.checkpoint_every.or(interval).unwrap_or_default());
    let logged = spilled + processes().map(|it| it.log.usage().0).sum::<u64>();
    let pool = find_pool(job, &state.vault).map(|pool| Pool { wanted_by_logs, logged, ..pool });
    let logs = logs + pool.filter(|_| !store.is_in_memory).map_or(0, |pool| pool.held);
    let staging: u64 = processes().map(|it| it.staging.resident()).sum();
    let arriving = processes().filter(|it| it.is_starting()).map(|it| it.image_len).sum();
    let replaced = |it: &RankProcess| it.stored_lens[usize::from(it.pinned.is_some())];
    Room {
        memory: available.saturating_add(logs + staging).saturating_sub(arriving),
        logs,
        regrowth: 0,
        given_log: state.job.description().log_memory,
        receipts: machine.logger_bytes(),
        store: store.free.map(|free| own(free).saturating_add(spilled)),
        is_store_in_memory: store.is_in_memory,
        k: state.job.description().k.into(),
        copies: state.job.description().copies,
        machines: state.roster.machines.values().filter(|it| !it.lost).count() as u64,
        ranks,
        state: sizes.iter().sum::<u64>().div_ceil(ranks),
        growth: processes().zip(sizes).map(|(it, size)| size.saturating_sub(replaced(it))).sum(),
        checkpoints: machine.statuses().map(|status| status.checkpoints).min().unwrap_or(0),
        compressed_part: demand.compressed_part(),
        pool,
    }
}
