//! A restarted rank does nothing new until its replay has been compared with all that its predecessors did.
//!
//! That is when it has replayed its receipts, every rank that they sent to has said what it has, and replay has matched that.
//! Until then its new messages and its new stdout are *withheld*, and on new ground it gets no lease.
//!
//! A faithful replay loses nothing by this, since a predecessor got that far while nobody had those bytes. There are two
//! exceptions, in which they are let go. A receiver that is in replay itself may have had them, and may need them to send
//! what this rank needs. And a log may be smaller than the predecessor's was.

use super::HostedRank;
use crate::machine::{Context, World};
use crate::receipt::Receipt;
use crate::{Destination, IncarnationId, ORIGIN, Rank};

impl HostedRank {
    /// Call before bytes that begin at `start` are held. A successor that skips them must know whom to ask.
    pub(super) fn note_receiver(&mut self, to: Destination, start: u64, cx: &Context<impl World>) {
        if let (Destination::Rank(rank), ORIGIN, true) =
            (to, start, cx.config.protected && cx.config.limits.notes_receivers)
        {
            self.receipt_replicator.insert(&Receipt::Receiver(rank));
        }
    }

    pub(super) fn review_withholding(&mut self, cx: &mut Context<impl World>) {
        if !self.log.is_withholding() {
        } else if self.log.is_level(false) && !(self.replaying && self.inherits_outcomes) {
            self.log.stop_withholding();
        } else {
            self.log.let_go_if_full(cx);
        }
    }

    /// `waiter` cannot go on until `receiver` has more. One that has caught up may still follow forecasts, but no replay needs it to.
    pub(super) fn let_go_for(&mut self, waiter: IncarnationId, receiver: Rank, cx: &Context<impl World>) {
        let is_resumed = waiter.incarnation <= cx.roster.first_incarnation();
        if is_resumed || cx.roster.placement(waiter.rank).is_some_and(|it| it.recovering) {
            self.log.let_go(Destination::Rank(receiver));
        }
    }

    /// Within replay a rank only makes its predecessors' changes again.
    pub(super) fn withholds_leases(&self) -> bool {
        self.on_new_ground && self.log.is_withholding()
    }
}
