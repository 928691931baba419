//! Keeps the changes of the processes beside a rank on the same side of an archive's cut as their images.

use super::RankProcess;
use regrow_protocol::machine::Machine;

impl RankProcess {
    /// Says whether the others may go on from a cut before this rank has captured.
    pub fn isolate(&mut self) -> bool {
        let is_isolated = self.link.isolate();
        if is_isolated && self.board.companions_epoch() != 0 {
            self.board.set_capture_late(true);
        }
        is_isolated
    }

    /// After a capture they change nothing until this has let them. Call when `machine` has had all of the rank's events.
    pub fn open_epoch(&mut self, machine: &Machine, cut: u64) {
        let is_due = self.captured_epoch != 0 && self.captured_epoch > self.board.opened_epoch();
        if is_due && !self.is_capturing && !machine.awaits_cut(self.incarnation_id.rank) {
            self.lend_lease(self.board.lease(), cut);
            self.board.set_opened_epoch(self.captured_epoch);
        }
    }
}
