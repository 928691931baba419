//! Takes the doubts that a rank's processes leave on its board to the consensus group.

use super::RankProcess;
use regrow_protocol::roster::{Doubt, Proposal, Roster};

impl RankProcess {
    /// One that a process beside the rank has left.
    pub fn check_warning(&self) -> Option<Proposal> {
        Some(Proposal::Warn { incarnation_id: self.incarnation_id, text: self.board.take_warning()? })
    }

    /// Whoever has left one waits until this has taken it off the board.
    pub fn check_doubt(&mut self, roster: &Roster) -> Option<Proposal> {
        let doubt = Doubt { rank: self.incarnation_id.rank, text: self.board.doubt()? };
        if !roster.lacks(&doubt) {
            self.board.take_doubt();
            return None;
        }
        let is_new = self.proposed_doubt.replace(doubt.clone()).as_ref() != Some(&doubt);
        is_new.then_some(Proposal::Doubt(doubt))
    }
}
