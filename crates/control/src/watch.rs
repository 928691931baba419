//! Heartbeats to a few fixed machines.
//!
//! SWIM finds a silent machine soon on average. Watching makes it certain: each machine pings the next
//! few in the order of ids, which is random, and so unrelated to racks.

use crate::{Ledger, pace};
use regrow_protocol::MachineId;
use std::collections::BTreeMap;

const WATCHED: usize = 2;

#[derive(Default)]
pub(crate) struct Watch {
    /// The tick of the oldest ping that each machine has not answered.
    unanswered: BTreeMap<MachineId, u64>,
}

/// Suspects are passed over: the voters watch those, and their own successors need a new watcher.
pub(crate) fn successors(ledger: &Ledger, me: MachineId) -> Vec<MachineId> {
    let machines = &ledger.roster().machines;
    let ring = machines.range(me..).chain(machines.range(..me));
    let watchable =
        ring.filter(|&(id, machine)| *id != me && !machine.lost && !ledger.suspects().contains(id));
    watchable.take(WATCHED).map(|(&id, _)| id).collect()
}

impl Watch {
    pub fn ask(&mut self, machine: MachineId, tick: u64) {
        self.unanswered.entry(machine).or_insert(tick);
    }

    pub fn answer(&mut self, machine: MachineId) {
        self.unanswered.remove(&machine);
    }

    pub fn retain(&mut self, is_watched: impl Fn(MachineId) -> bool) {
        self.unanswered.retain(|&machine, _| is_watched(machine));
    }

    /// The machines that have just missed a ping. They are asked again without waiting for the next beat.
    pub fn late(&self, tick: u64) -> impl Iterator<Item = MachineId> {
        self.unanswered_for(tick, |age| age == 1)
    }

    /// The machines to report: as soon as they are due, and then once a beat.
    pub fn silent(&self, tick: u64) -> impl Iterator<Item = MachineId> {
        self.unanswered_for(tick, |age| {
            age >= pace::REPORT && (age - pace::REPORT).is_multiple_of(pace::BEAT)
        })
    }

    fn unanswered_for(&self, tick: u64, fits: fn(u64) -> bool) -> impl Iterator<Item = MachineId> {
        self.unanswered.iter().filter(move |&(_, asked)| fits(tick - asked)).map(|(&id, _)| id)
    }
}
