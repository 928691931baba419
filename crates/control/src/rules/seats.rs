//! Each machine's part in the control plane: its seat in the tree, and its name as a voter.
//!
//! ```text
//!                 leader
//!     seats  0     1    ...   7
//!          8..15 16..23     64..71       seat s has the seats 8(s+1) to 8(s+1)+7 below it
//! ```
//!
//! Racks are interleaved, so that none holds the top of the tree. The last machine moves up into a seat
//! that falls empty. So nobody's row grows, and a loss gives only a few machines new neighbours.

use super::Ledger;
use regrow_protocol::MachineId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const FAN_OUT: usize = 8;

/// A machine's name in Raft. No two daemons ever share one.
///
/// Raft must name its first voters before anybody knows a [`MachineId`], so it cannot use those.
pub type VoterId = u64;

/// How many voters a job wants. Even with k = 1, losing a spare should not stop it.
pub(crate) fn voters_for(k: usize) -> usize {
    (2 * k - 1).max(3)
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Voters {
    pub wanted: usize,
    /// Those that vote at present. Empty if the rules run without Raft.
    pub elected: Vec<VoterId>,
    /// Those that may be given a vote at any moment.
    pub learners: Vec<VoterId>,
    /// Every live machine, whether it votes or not.
    roll: BTreeMap<VoterId, MachineId>,
    latest: VoterId,
}

impl Voters {
    pub(super) fn new(k: usize) -> Voters {
        let wanted = voters_for(k);
        // The ids up to `wanted` belong to the founding voters, whether they came or not.
        Voters {
            wanted,
            elected: Vec::new(),
            learners: Vec::new(),
            roll: BTreeMap::new(),
            latest: wanted as VoterId,
        }
    }

    pub(super) fn enrol(&mut self, machine: MachineId, founding: Option<VoterId>) {
        self.latest += 1;
        self.roll.insert(founding.unwrap_or(self.latest), machine);
    }

    pub(super) fn strike(&mut self, machine: MachineId) {
        self.roll.retain(|_, enrolled| *enrolled != machine);
    }

    pub fn machine(&self, voter: VoterId) -> Option<MachineId> {
        self.roll.get(&voter).copied()
    }

    pub fn id_of(&self, machine: MachineId) -> Option<VoterId> {
        self.roll().find(|&(_, enrolled)| enrolled == machine).map(|(voter, _)| voter)
    }

    pub fn roll(&self) -> impl Iterator<Item = (VoterId, MachineId)> {
        self.roll.iter().map(|(&voter, &machine)| (voter, machine))
    }

    /// The voters that are not lost.
    pub fn machines(&self) -> impl Iterator<Item = MachineId> {
        self.elected.iter().filter_map(|&voter| self.machine(voter))
    }

    pub fn are(&self, elected: &[VoterId], learners: &[VoterId]) -> bool {
        self.elected == elected && self.learners == learners
    }

    /// How many more voters may fail and leave a majority.
    pub(super) fn margin(&self, is_gone: impl Fn(MachineId) -> bool) -> Option<usize> {
        let answering = self.machines().filter(|&machine| !is_gone(machine)).count();
        // A learner that has failed may have got its vote just before, which makes a majority larger.
        let has_failed = |&learner: &VoterId| self.machine(learner).is_none_or(&is_gone);
        let size = self.elected.len() + usize::from(self.learners.iter().any(has_failed));
        (!self.elected.is_empty()).then(|| answering.saturating_sub(size / 2 + 1))
    }

    pub(super) fn counts_on(&self, machine: MachineId) -> bool {
        self.id_of(machine)
            .is_some_and(|voter| self.elected.contains(&voter) || self.learners.contains(&voter))
    }

    pub(super) fn are_complete(&self) -> bool {
        let live = self.machines().count();
        self.elected.is_empty() || (live == self.elected.len() && live >= self.wanted.min(self.roll.len()))
    }
}

impl Ledger {
    pub(crate) fn voters(&self) -> &Voters {
        &self.voters
    }

    /// The machines that vote at present.
    pub fn voting_machines(&self) -> Vec<MachineId> {
        self.voters.machines().collect()
    }

    pub(super) fn keeps_quorum(&self, silent: &BTreeSet<MachineId>) -> bool {
        let answering = self.voters.machines().filter(|voter| !silent.contains(voter)).count();
        self.voters.elected.is_empty() || 2 * answering > self.voters.elected.len()
    }

    pub(crate) fn seats(&self) -> &[MachineId] {
        &self.seats
    }

    pub(super) fn leave_seat(&mut self, machine: MachineId) {
        let seat = self.seat_of(machine).expect("a live machine has a seat");
        self.seats.swap_remove(seat);
    }

    /// Mends the tree of hosts in the same way. A machine that has begun to host ranks takes an empty seat first.
    pub(super) fn seat_hosts(&mut self) {
        let mut unseated: BTreeSet<MachineId> =
            self.roster.ranks.distinct().map(|rank| rank.machine).collect();
        let mut hosts = Vec::clone(&self.roster.hosts);
        let empty: Vec<usize> = (0..hosts.len()).filter(|&seat| !unseated.remove(&hosts[seat])).collect();
        for seat in empty.into_iter().rev() {
            hosts.extend(unseated.pop_first());
            hosts.swap_remove(seat);
        }
        hosts.extend(unseated);
        Arc::make_mut(&mut self.roster).hosts = Arc::new(hosts);
    }

    /// The machines that have the same parent, this one among them.
    pub(crate) fn row(&self, machine: MachineId) -> &[MachineId] {
        self.seats.chunks(FAN_OUT).find(|row| row.contains(&machine)).unwrap_or_default()
    }

    /// Counts the rows from the top.
    pub(crate) fn row_number(&self, machine: MachineId) -> usize {
        self.seat_of(machine).map_or(0, |seat| seat / FAN_OUT)
    }

    /// Those that hear of decisions from the leader.
    pub(crate) fn top_of_tree(&self) -> Vec<MachineId> {
        self.occupants(0)
    }

    /// Those that hear of decisions from `machine`.
    pub(crate) fn children(&self, machine: MachineId) -> Vec<MachineId> {
        self.seat_of(machine).map_or_else(Vec::new, |seat| self.occupants((seat + 1) * FAN_OUT))
    }

    /// `None` at the top of the tree.
    pub(crate) fn parent(&self, machine: MachineId) -> Option<MachineId> {
        let above = |seat: &usize| (seat / FAN_OUT).checked_sub(1);
        let ancestors = std::iter::successors(self.seat_of(machine), above).skip(1);
        ancestors.map(|seat| self.seats[seat]).find(|id| !self.suspects.contains(id))
    }

    /// The machines in a row of seats, and those below any that is suspect.
    fn occupants(&self, first: usize) -> Vec<MachineId> {
        let mut found = Vec::new();
        for seat in first..self.seats.len().min(first + FAN_OUT) {
            found.push(self.seats[seat]);
            if self.suspects.contains(&self.seats[seat]) {
                found.extend(self.occupants((seat + 1) * FAN_OUT));
            }
        }
        found
    }

    fn seat_of(&self, machine: MachineId) -> Option<usize> {
        self.seats.iter().position(|&seat| seat == machine)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_learner_that_has_failed_counts_as_a_voter_that_has() {
        let mut voters = Voters::new(3);
        (1..=4).for_each(|id| voters.enrol(MachineId(id), Some(id)));
        (voters.elected, voters.learners) = (vec![1, 2, 3], vec![4]);
        assert_eq!(voters.margin(|_| false), Some(1));
        voters.strike(MachineId(4));
        assert_eq!(voters.margin(|_| false), Some(0));
    }
}
