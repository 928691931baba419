//! What carried receipts mean for a repair.
//!
//! Any machine may be one of the k that hold a receipt which is not saved yet. So each loss counts against all others,
//! whatever replica sets it touches, until a sweep has shown that all such receipts of its time are saved.

use super::Ledger;
use regrow_protocol::MachineId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Sweeps {
    carries: bool,
    /// The latest era that has been swept, and the rack of each machine that has been lost since.
    era: u64,
    losses: Vec<String>,
}

impl Ledger {
    /// Says whether the job [carries](regrow_protocol::machine::Config::carries) receipts. Its daemons must agree.
    #[must_use]
    pub fn carrying(mut self, carries: bool) -> Ledger {
        self.sweeps.carries = carries;
        self
    }

    pub(super) fn begin_era(&mut self) {
        Arc::make_mut(&mut self.roster).era += u64::from(self.sweeps.carries);
    }

    pub(super) fn unused_mut(&mut self) -> &mut BTreeSet<MachineId> {
        Arc::make_mut(&mut Arc::make_mut(&mut self.roster).unused)
    }

    /// Whether gathers and sweeps need this machine.
    pub(super) fn may_hold(&self, id: MachineId) -> bool {
        self.sweeps.carries && !self.roster.is_lost(id) && !self.roster.unused.contains(&id)
    }

    pub(super) fn is_swept(&self) -> bool {
        self.sweeps.era == self.roster.era
    }

    pub(super) fn note_swept(&mut self) {
        (self.sweeps.era, self.sweeps.losses) = (self.roster.era, Vec::new());
    }

    pub(super) fn note_lost_holder(&mut self, id: MachineId) {
        let rack = self.may_hold(id).then(|| self.roster.machines[&id].rack.clone());
        self.sweeps.losses.extend(rack);
    }

    /// How many holders of one receipt may be gone, if these machines have failed too.
    pub(super) fn holders_gone(&self, failing: &BTreeSet<MachineId>) -> usize {
        self.sweeps.losses.len() + failing.iter().filter(|&&id| self.may_hold(id)).count()
    }

    /// Whether some receipt might have no holder left, if these live machines failed.
    pub(super) fn may_be_last_holders(&self, failing: &BTreeSet<MachineId>) -> bool {
        let racks = failing
            .iter()
            .filter(|&&id| self.may_hold(id))
            .map(|id| &self.roster.machines[id].rack)
            .chain(&self.sweeps.losses);
        let is_one_of_enough =
            BTreeSet::from_iter(racks).len() == 1 && self.roster.has_enough_racks(|_| true);
        // With k = 1 a receipt stays with its rank.
        self.k > 1
            && self.holders_gone(failing) >= self.k.max(self.sweeps.losses.len() + 1)
            && !is_one_of_enough
    }
}
