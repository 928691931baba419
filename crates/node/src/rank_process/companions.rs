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

    /// A late capture holds what they have written until then, so no resume may take that back.
    pub fn pass_cut(&self, cut: u64) {
        if !self.board.is_capture_late() {
            self.board.set_cut(cut);
        }
    }

    /// After a capture they change nothing until this has let them. Call when `machine` has had all of the rank's events.
    pub fn open_epoch(&mut self, machine: &Machine, cut: u64) {
        let is_due = self.captured_epoch != 0 && self.captured_epoch > self.board.opened_epoch();
        if is_due && !self.is_capturing && !machine.awaits_cut(self.incarnation_id.rank) {
            self.pass_cut(cut);
            self.board.set_opened_epoch(self.captured_epoch);
        }
    }
}
