//! After any rank's `MPI_Abort`, the job lasts until no rank's output depends on a replay.
//!
//! The lines that say why the job ends may have been lost with a machine, and nobody need have noticed that yet.
//! So every rank answers. Most do so at once. A restarted one first repeats the messages that others have, and the lines that no console has.

use super::{Held, HostedRank, Stage};
use crate::machine::{Context, World};

impl HostedRank {
    pub(super) fn follow_abort(&mut self, cx: &Context<impl World>) {
        // A message that others have may have followed a line whose receipt was never saved.
        if cx.roster.abort.is_none() || self.is_aborted || self.is_withholding() {
            return;
        }
        // A predecessor may have flushed its buffer as it died, which this incarnation need never do.
        let may_print = self.stage == Stage::Running && !self.has_replayed_output;
        if !(may_print && self.log.owes_output()) {
            self.is_aborted = true;
            self.hold(Held::LastOutput);
        }
    }

    /// It makes no new change to a file, unless a replay is waiting for the checkpoint that it can take only afterwards.
    pub(super) fn is_held_by_abort(&self, cx: &Context<impl World>) -> bool {
        self.is_aborted
            && !self.is_in_replay()
            && !(self.is_checkpoint_pressing(&cx.config.limits) && cx.roster.has_recovering_ranks())
    }
}
