//! Keeps deposits off the ranks' cores, if the CPUs that are spare can get them done in time, and otherwise on beats. See journal/movers.md.

use crate::binding::{Topology, spare};
use crate::cores::on_this_computer;
use crate::daemon_state::DaemonState;
use regrow_control::{JobState, View, What};
use regrow_job::binding::Cpu;
use regrow_job::tuning::LONGEST_INTERVAL;
use regrow_protocol::Time;
use regrow_protocol::message::Pressure;
use rustix::thread::{Pid, sched_getaffinity};
use std::time::Duration;

/// A rank that may run on no more CPUs than one core can have has been bound, perhaps by its own script.
const THREADS_OF_A_CORE: u32 = 2;

#[derive(Default)]
pub struct Movers {
    topology: Option<Topology>,
    /// Ranks have stood still with full logs, so checkpoints are too slow as it is.
    hurried_until: Time,
    /// A failure has left the job less safe than it can be.
    is_repairing: bool,
    pub are_confined: bool,
}

impl Movers {
    pub fn handle_view(&mut self, view: &View, k: u32) {
        // With too few machines left, a repair ends short of what was asked for.
        let is_restored = view.events.iter().rev().find_map(|event| match event.what {
            What::RedundancyRestored { .. } => Some(true),
            What::MachineLost { .. } | What::RankRestarted { .. } => Some(false),
            _ => None,
        });
        self.is_repairing =
            view.state == JobState::Recovering || (view.can_lose + 1 < k && is_restored != Some(true));
    }

    pub fn watch_logs(&mut self, state: &DaemonState, now: Time) {
        if state.rank_processes.values().any(|it| it.pressure == Pressure::Full && it.pinned.is_some()) {
            self.hurried_until = now + LONGEST_INTERVAL;
        }
    }

    /// The deposits of one rank take `work` of one CPU, and would come at this `interval` on the ranks' cores. A checkpoint
    /// that is durable half an interval later lengthens replays by as much as it would have cost there.
    pub fn place(&mut self, work: Duration, interval: Duration, state: &DaemonState, now: Time) {
        let (daemons, ranks) = on_this_computer(state.me, &state.roster);
        self.topology = self.topology.take().or_else(|| Topology::own().ok());
        let Some(topology) = &self.topology else { return };
        let own = state.rank_processes.values().filter(|it| it.is_running());
        let masks = own.filter_map(|it| sched_getaffinity(Pid::from_raw(it.pid() as i32)).ok());
        let most = THREADS_OF_A_CORE.min(topology.cpus().len() as u32 - 1);
        let bound = Vec::from_iter(masks.filter(|mask| mask.count() <= most));
        let taken = |cpu: Cpu| match &state.binder {
            Some(binder) => binder.is_claimed(cpu),
            None => bound.iter().any(|mask| mask.is_set(cpu as usize)),
        };
        let cpus = spare(topology, taken, ranks, daemons);
        // Whoever has asked for a stop or a move is waiting.
        let is_awaited =
            state.roster.archives.attempt.is_some() || state.roster.prepares_for(state.me).is_some();
        let is_in_time = work * ranks as u32 <= interval / 2 * cpus.len() as u32;
        let is_urgent = self.is_repairing || is_awaited || now < self.hurried_until;
        self.are_confined = !cpus.is_empty() && is_in_time && !is_urgent;
        state.vault.set_urgent(is_urgent);
        regrow_vault::confine_background(if self.are_confined { &cpus } else { &[] });
        state.vault.allow_beats(!self.are_confined && !state.rank_processes.is_empty());
    }
}
