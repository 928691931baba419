//! Heartbeats to a few fixed machines, and what their silence is worth.
//!
//! Each machine is watched by two that come just before it in the order of ids, which is random.
//!
//! A path that has been idle may take seconds to carry its first packet. So silence means little on
//! any path but one that is in constant use and has worked. Watchers have such paths, and voters do not.

use crate::electing::spread;
use crate::message::Evidence;
use crate::{Ledger, pace};
use regrow_protocol::MachineId;
use std::collections::{BTreeMap, BTreeSet};

const WATCHERS: usize = 2;
/// Among how many machines the watchers are chosen, and so the most that any has to watch, suspects aside.
/// Even with three racks, hardly any machine has so many of its own rack before it.
const NEAR: usize = 12;

#[derive(Default)]
pub(crate) struct Watch {
    unanswered: BTreeMap<MachineId, Wait>,
    /// The machines that this one talks to all the time, and whether each has ever answered it.
    neighbours: BTreeMap<MachineId, bool>,
}

/// Ticks since the oldest ping that is unanswered.
#[derive(Default)]
struct Wait {
    age: u64,
    /// Only those since this machine was last out of touch, and so may have been the one at fault.
    in_touch: u64,
}

/// They are in other racks than the machine, and if possible than each other, if any that are near are.
/// One that is lost with the machine's rack is no witness, and a verdict with only one takes seconds longer.
/// Suspects are passed over, for they may be dead.
pub(crate) fn watchers(ledger: &Ledger, machine: MachineId) -> Vec<MachineId> {
    let machines = &ledger.roster().machines;
    let before = machines.range(machine..).chain(machines.range(..machine)).rev();
    let near = before.filter(|&(id, it)| *id != machine && !it.lost && !ledger.suspects().contains(id));
    let own = machines.get(&machine).map(|it| it.rack.as_str());
    let (mates, others): (Vec<_>, Vec<_>) =
        near.take(NEAR).map(|(&id, it)| (id, it.rack.as_str())).partition(|&(_, rack)| Some(rack) == own);
    spread(others, WATCHERS).into_iter().chain(mates.into_iter().map(|(id, _)| id)).take(WATCHERS).collect()
}

pub(crate) fn watched_by(ledger: &Ledger, me: MachineId) -> Vec<MachineId> {
    let machines = &ledger.roster().machines;
    let after = machines.range(me..).chain(machines.range(..me)).filter(|&(id, it)| *id != me && !it.lost);
    let mut passed = 0;
    let near = after.map(|(&id, _)| id).take_while(|id| {
        let is_near = passed < NEAR;
        passed += usize::from(!ledger.suspects().contains(id));
        is_near
    });
    near.filter(|&id| watchers(ledger, id).contains(&me)).collect()
}

impl Watch {
    pub fn set_neighbours(&mut self, neighbours: BTreeSet<MachineId>) {
        self.neighbours = neighbours.into_iter().map(|id| (id, self.has_reached(id))).collect();
    }

    /// The neighbours that have never answered.
    pub fn strangers(&self) -> impl Iterator<Item = MachineId> {
        self.neighbours.iter().filter(|(_, has_answered)| !**has_answered).map(|(&id, _)| id)
    }

    pub fn has_reached_all(&self) -> bool {
        self.strangers().next().is_none()
    }

    fn has_reached(&self, machine: MachineId) -> bool {
        self.neighbours.get(&machine) == Some(&true)
    }

    pub fn ask(&mut self, machine: MachineId) {
        self.unanswered.entry(machine).or_default();
    }

    /// `is_direct` unless another machine has vouched for it.
    pub fn answer(&mut self, machine: MachineId, is_direct: bool) {
        self.unanswered.remove(&machine);
        self.neighbours.entry(machine).and_modify(|has_answered| *has_answered |= is_direct);
    }

    /// Stops waiting for all but neighbours, and those that `is_wanted`.
    pub fn retain(&mut self, is_wanted: impl Fn(MachineId) -> bool) {
        self.unanswered.retain(|&machine, _| self.neighbours.contains_key(&machine) || is_wanted(machine));
    }

    pub fn tick(&mut self, in_touch: bool) {
        for wait in self.unanswered.values_mut() {
            *wait = Wait { age: wait.age + 1, in_touch: if in_touch { wait.in_touch + 1 } else { 0 } };
        }
    }

    /// The neighbours that have not answered.
    pub fn awaited(&self) -> impl Iterator<Item = MachineId> {
        self.unanswered.keys().copied().filter(|id| self.neighbours.contains_key(id))
    }

    /// All that have not answered for a while.
    pub fn silent(&self) -> impl Iterator<Item = MachineId> {
        self.unanswered.iter().filter(|(_, wait)| wait.age >= pace::REPORT).map(|(&id, _)| id)
    }

    /// What to tell the voters in this tick: each thing as soon as it is so, and then now and again.
    pub fn reports(&self, machines: usize) -> impl Iterator<Item = (MachineId, Evidence)> {
        self.unanswered.iter().filter_map(move |(&id, wait)| {
            let patience = if self.has_reached(id) { 0 } else { pace::unproven(machines) };
            let (evidence, since) = match wait.in_touch.checked_sub(pace::TESTIMONY + patience) {
                Some(since) => (Evidence::Testimony, since),
                None => (Evidence::Silence, wait.age.checked_sub(pace::REPORT + patience / 2)?),
            };
            since.is_multiple_of(pace::RUMOUR).then_some((id, evidence))
        })
    }
}
