//! What [durability among neighbours](regrow_protocol::durability) means for a repair.
//!
//! Checkpoints that lean on each other may be on any machines. So each loss counts against all others, whatever replica sets it
//! touches, until every restarted rank is repaired.

use super::Ledger;
use regrow_protocol::durability::Repairs;
use regrow_protocol::{MachineId, Rank};
use std::collections::BTreeSet;
use std::sync::Arc;

impl Ledger {
    /// Call within a revision.
    pub(super) fn note_in_repairs(&mut self, note: impl FnOnce(&mut Repairs)) {
        note(Arc::make_mut(&mut Arc::make_mut(&mut self.roster).repairs));
    }

    pub(super) fn jump(&mut self, rank: Rank, checkpoint: u64) {
        self.note_in_repairs(|repairs| repairs.handle_jump(rank, checkpoint));
        let reason = format!("{} {checkpoint}", crate::JUMPS);
        self.restart_alone(rank, self.home(rank), reason);
    }

    /// The machines whose sender logs may be needed and gone, if these have failed too.
    pub(super) fn logs_gone(&self, failing: &BTreeSet<MachineId>) -> BTreeSet<MachineId> {
        let hosts = failing.iter().filter(|&&id| self.roster.ranks.on(id).next().is_some());
        self.roster.repairs.losses().iter().chain(hosts).copied().collect()
    }

    /// Whether some rank might lack messages for good, if these live machines failed.
    pub(super) fn may_have_last_logs(&self, failing: &BTreeSet<MachineId>) -> bool {
        let gone = self.logs_gone(failing);
        self.protected
            && gone.len() >= self.k.max(self.logs_gone(&BTreeSet::new()).len() + 1)
            && !self.roster.may_fail_together(gone.iter().copied())
    }
}
