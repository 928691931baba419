//! A voter's own look at the machines that others report.
//!
//! A report proves nothing, for its sender may be the one that is cut off. So each voter pings the
//! machine itself and through others, and one answer by any path clears it. Only a round trip counts:
//! a machine that can send but not hear is as good as dead. All voters do this, and only the leader
//! acts, so that a new leader does not have to start from the beginning.
//!
//! Nor does a voter's own failure prove anything, for its paths are cold and it may be swamped. So a
//! verdict also takes a witness: a neighbour of the machine that has missed it for the failure timeout.
//! Witnesses may be cut off together, so none counts for more than an answer that has come since.

use crate::message::Evidence;
use crate::{Silence, pace};
use regrow_protocol::MachineId;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct Inquests {
    open: BTreeMap<MachineId, Inquest>,
    /// For each machine that has just been cleared, the ticks until that is a failure timeout ago.
    cleared: BTreeMap<MachineId, u64>,
    /// No verdict is given for this many ticks.
    adjourned: u64,
}

#[derive(Default)]
struct Inquest {
    /// The tick at which it began.
    opened: u64,
    /// For how many ticks the machine must have been gone by then, going by the first report.
    unnoticed: u64,
    /// The number of its first ping. Answers to earlier pings are no sign of life.
    first_ping: u64,
    /// Ticks without an answer, while this machine was in touch with a quorum.
    age: u64,
    /// Its age when the machine's port first refused a connection.
    refused: Option<u64>,
    witnesses: BTreeSet<MachineId>,
    /// The age until which the machine's last answer outweighs them.
    alibi: u64,
    /// Ticks since it became overdue.
    overdue_for: u64,
}

impl Inquest {
    fn is_overdue(&self) -> bool {
        let due = match self.witnesses.len() {
            0 => pace::STUCK,
            // The link between those two may have been bad for long.
            1 => pace::FAILURE,
            _ => pace::SUSPECT.max(self.alibi),
        };
        self.age >= self.refused.map_or(due, |refused| due.min(refused + pace::REFUSED))
    }
}

/// What to do about one machine in this tick.
pub(crate) struct Probe {
    pub machine: MachineId,
    pub knock: bool,
}

impl Inquests {
    /// Returns whether it is new.
    pub fn open(&mut self, machine: MachineId, evidence: Evidence, tick: u64, first_ping: u64) -> bool {
        let unnoticed = match evidence {
            Evidence::BrokenConnection => 0,
            Evidence::Silence => pace::REPORT,
            Evidence::Testimony => pace::TESTIMONY,
        };
        let is_new = !self.open.contains_key(&machine);
        self.open.entry(machine).or_insert(Inquest {
            opened: tick,
            unnoticed,
            first_ping,
            alibi: self.cleared.get(&machine).copied().unwrap_or(0),
            ..Inquest::default()
        });
        is_new
    }

    /// It adds nothing if it `is_with` one that has been heard.
    pub fn hear_witness(
        &mut self,
        machine: MachineId,
        witness: MachineId,
        is_with: impl Fn(MachineId) -> bool,
    ) {
        if let Some(inquest) = self.open.get_mut(&machine)
            && !inquest.witnesses.iter().any(|&other| is_with(other))
        {
            inquest.witnesses.insert(witness);
        }
    }

    pub fn is_open(&self, machine: MachineId) -> bool {
        self.open.contains_key(&machine)
    }

    pub fn answer(&mut self, machine: MachineId, asked: u64) {
        let Some(inquest) = self.open.get(&machine).filter(|inquest| inquest.first_ping <= asked) else {
            return;
        };
        if inquest.age >= pace::FAILURE || inquest.is_overdue() {
            // A cut has healed. The others behind it are about to answer too, and need not be lost.
            self.adjourn(pace::SUSPECT);
        }
        self.open.remove(&machine);
        self.cleared.insert(machine, pace::FAILURE);
    }

    /// Returns whether the machine is under inquest.
    pub fn refuse(&mut self, machine: MachineId) -> bool {
        self.open.get_mut(&machine).map(|inquest| inquest.refused.get_or_insert(inquest.age)).is_some()
    }

    /// Its daemon is alive, so it gets as long as any silent machine.
    pub fn disregard_refusal(&mut self, machine: MachineId) {
        self.open.entry(machine).and_modify(|inquest| inquest.refused = None);
    }

    pub fn adjourn(&mut self, ticks: u64) {
        self.adjourned = self.adjourned.max(ticks);
    }

    pub fn retain(&mut self, keep: impl Fn(MachineId) -> bool) {
        self.open.retain(|&machine, _| keep(machine));
        self.cleared.retain(|&machine, _| keep(machine));
    }

    /// A voter that is not `in_touch` may be the one that is cut off, so it starts its counts again.
    pub fn tick(&mut self, tick: u64, in_touch: bool) -> Vec<Probe> {
        self.adjourned = self.adjourned.saturating_sub(1);
        self.cleared.retain(|_, left| {
            *left -= 1;
            *left > 0
        });
        let mut probes = Vec::new();
        for (&machine, inquest) in &mut self.open {
            if in_touch {
                inquest.overdue_for += u64::from(inquest.is_overdue());
                inquest.age += 1;
            } else {
                let Inquest { opened, unnoticed, first_ping, .. } = *inquest;
                *inquest = Inquest { opened, unnoticed, first_ping, ..Inquest::default() };
            }
            let since = tick - inquest.opened;
            if since % pace::BEAT == 1 || (inquest.refused.is_some() && !inquest.is_overdue()) {
                // The first tick can come at once, so the first knock waits for the next probe.
                let knock = inquest.refused.is_none() && since % pace::SUSPECT == 1 + pace::BEAT;
                probes.push(Probe { machine, knock });
            }
        }
        probes
    }

    /// Whether some machines are just overdue, and others about to be. A rack is best lost in one decision.
    fn is_gathering(&self) -> bool {
        let (overdue, pending): (Vec<_>, Vec<_>) = self.open.values().partition(|it| it.is_overdue());
        !overdue.is_empty()
            && overdue.iter().all(|inquest| inquest.overdue_for < pace::GATHER && inquest.refused.is_none())
            && pending.iter().any(|inquest| inquest.age >= pace::BEAT)
    }

    /// For about how many ticks the first of the overdue machines has been silent.
    pub fn longest_silence(&self, tick: u64) -> u64 {
        let overdue = self.open.values().filter(|inquest| inquest.is_overdue());
        overdue.map(|inquest| tick - inquest.opened + inquest.unnoticed).max().unwrap_or(0)
    }

    /// What the leader has to say, given the `suspects` so far and the ticks of `wait_for_machines`.
    pub fn verdict(&self, suspects: &BTreeSet<MachineId>, patience: u64) -> Option<Silence> {
        if self.adjourned > 0 || self.is_gathering() {
            return None;
        }
        let any_overdue = self.open.values().any(Inquest::is_overdue);
        let mut silence = Silence::default();
        for (&machine, inquest) in &self.open {
            // Machines fail together, so a verdict relies on none that has missed even one ping.
            let is_doubtful = any_overdue && (inquest.age >= pace::BEAT || inquest.refused.is_some());
            if inquest.is_overdue() {
                silence.overdue.insert(machine);
                silence.expired |= inquest.age >= patience;
            } else if is_doubtful || inquest.age >= pace::SUSPECT || suspects.contains(&machine) {
                silence.suspects.insert(machine);
            }
        }
        Some(silence)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn witnesses_do_not_outweigh_a_recent_answer() {
        let (mut inquests, machine) = (Inquests::default(), MachineId(1));
        inquests.open(machine, Evidence::Testimony, 0, 1);
        inquests.answer(machine, 1);
        inquests.open(machine, Evidence::Testimony, 0, 2);
        [2, 3].into_iter().for_each(|witness| inquests.hear_witness(machine, MachineId(witness), |_| false));
        for tick in 1..=pace::FAILURE {
            inquests.tick(tick, true);
            assert_eq!(inquests.open[&machine].is_overdue(), tick == pace::FAILURE, "at tick {tick}");
        }
    }
}
