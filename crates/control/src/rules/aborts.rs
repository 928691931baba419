//! The first `MPI_Abort` decides the job's code. The end follows once every rank has all that it had printed.

use super::Ledger;
use regrow_protocol::Rank;
use regrow_protocol::roster::Proposal;
use std::sync::Arc;

impl Ledger {
    pub(super) fn abort(&mut self, rank: Rank, code: i32) {
        let roster = self.revise();
        // An archive of what follows would take the place of one that can be resumed.
        (roster.abort, roster.archives.attempt) = (Some((rank, code)), None);
        self.owing_output = Arc::new((0..roster.ranks.len() as Rank).collect());
        if !self.protected {
            self.end_by_abort(None);
        }
    }

    pub(super) fn is_void_after_abort(&self, proposal: &Proposal) -> bool {
        self.roster.abort.is_some()
            && match proposal {
                Proposal::Abort { .. } | Proposal::Deserted { .. } | Proposal::Archive(_) => true,
                // Its daemon still has its output, and all that any replay needs from it.
                Proposal::Crashed { incarnation_id, .. } => {
                    !self.owing_output.contains(&incarnation_id.rank)
                        && incarnation_id.incarnation == self.roster.first_incarnation()
                }
                _ => false,
            }
    }

    pub(super) fn note_output(&mut self, rank: Rank) {
        Arc::make_mut(&mut self.owing_output).remove(&rank);
        if self.owing_output.is_empty() {
            self.end_by_abort(None);
        }
    }

    pub(super) fn forget_output(&mut self, rank: Rank) {
        if self.roster.abort.is_some() {
            Arc::make_mut(&mut self.owing_output).insert(rank);
        }
    }

    /// Says whether there has been an abort. `obstacle` is the report of another end, which cuts the wait short.
    pub(super) fn end_by_abort(&mut self, obstacle: Option<&str>) -> bool {
        let Some((rank, code)) = Arc::make_mut(&mut self.roster).abort.take() else { return false };
        let report = format!("rank {rank} aborted the job with code {code}.");
        match obstacle.and_then(|report| report.lines().next()) {
            None => self.end_by_program(code, report),
            Some(obstacle) => {
                let report = format!("{report} Lines of other ranks may be missing, since then: {obstacle}");
                self.end(if code == 0 { 1 } else { code }, report)
            }
        }
        true
    }
}
