//! The consensus group's part: which ranks are unrepaired, and which losses still count against the next.

use crate::{MachineId, Rank};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Repairs {
    /// Each with the number of the checkpoint that it has jumped to, or 0.
    unrepaired: BTreeMap<Rank, u64>,
    /// The machines on which sender logs have been lost since no rank was unrepaired.
    losses: BTreeSet<MachineId>,
}

impl Repairs {
    pub fn handle_restart(&mut self, rank: Rank) {
        self.unrepaired.entry(rank).or_default();
    }

    /// A rank has been restarted away from this machine, and not from a checkpoint that was taken for the move.
    pub fn handle_lost_log(&mut self, machine: MachineId) {
        self.losses.insert(machine);
    }

    pub fn handle_jump(&mut self, rank: Rank, number: u64) {
        let jump = self.unrepaired.entry(rank).or_default();
        *jump = number.max(*jump);
    }

    /// The losses end together. A rank that has jumped rests on a certificate from another lost machine, whose own ranks
    /// may be repaired sooner.
    pub fn handle_repaired(&mut self, rank: Rank) {
        self.unrepaired.remove(&rank);
        if self.unrepaired.is_empty() {
            self.losses.clear();
        }
    }

    pub fn is_unrepaired(&self, rank: Rank) -> bool {
        self.unrepaired.contains_key(&rank)
    }

    pub fn are_over(&self) -> bool {
        self.unrepaired.is_empty()
    }

    pub fn jump_of(&self, rank: Rank) -> u64 {
        self.unrepaired.get(&rank).copied().unwrap_or(0)
    }

    /// Every rank can be recovered while these are at most k-1, or are in one rack.
    pub fn losses(&self) -> &BTreeSet<MachineId> {
        &self.losses
    }
}
