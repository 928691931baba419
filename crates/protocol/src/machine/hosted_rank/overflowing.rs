//! What becomes of a rank that [withholds](super::withholding), and has no room for more.
//!
//! A [receipt](Receipt::Backlog) bounds what its predecessors' logs have held. If it has not written more than that beyond what its
//! receivers had, its log is *cramped*: it may be smaller than theirs, and a faithful replay must be let go on.
//! Otherwise it is further than any predecessor got, so no comparison needs more from it, and it waits. If it still owes
//! something there, it has diverged.
//!
//! The last such receipt may not have been saved. So that this hangs no sound job, a log that stays full for
//! `wait_for_machines` counts as cramped.

use super::HostedRank;
use crate::machine::sender_log::DivergedAt;
use crate::machine::{Context, World};
use crate::receipt::Receipt;
use crate::{Destination, Time};
use std::time::Duration;

/// A log that stays full for this long may be waiting for the checkpoint of a partner that waits for a lease, or to print.
const STUCK_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Overflow {
    /// The greatest of the predecessors' receipts, or what the checkpoint's tails hold.
    pub inherited: u64,
    full_since: Option<Time>,
    next_complaint: Time,
}

impl HostedRank {
    /// Call when the log has grown.
    #[inline]
    pub(super) fn note_backlog(&mut self, cx: &mut Context<impl World>) {
        if self.log.backlog() > self.noted_backlog {
            self.renew_backlog(cx);
        }
    }

    #[cold]
    fn renew_backlog(&mut self, cx: &mut Context<impl World>) {
        let (least, inherited) =
            (cx.config.limits.piece, self.withholding.as_ref().map(|it| it.overflow.inherited));
        self.noted_backlog = (self.log.backlog() * 5 / 4).max(inherited.unwrap_or(0)).max(least);
        if cx.config.protected && self.noted_backlog > least {
            self.receipt_replicator.insert(&Receipt::Backlog(self.noted_backlog));
            cx.world.note_backlog(self.incarnation_id, self.noted_backlog);
        }
    }

    fn is_past_predecessors(&self, overflow: &Overflow, cx: &Context<impl World>) -> bool {
        self.log.novel_backlog() > overflow.inherited.max(cx.config.limits.piece)
    }

    /// Lets go of what the rank would otherwise wait behind for ever.
    pub(super) fn let_go_if_cramped(&mut self, cx: &mut Context<impl World>) {
        let Some(withholding) = &self.withholding else { return };
        let is_awaited = withholding.has_stuck_partner && self.is_compared();
        if self.on_new_ground && !is_awaited {
            return;
        }
        let must = is_awaited || withholding.overflow.has_lasted(cx.config.wait_for_machines, cx.now);
        if self.log.is_full_of_unreceived() && (must || !self.is_past_predecessors(&withholding.overflow, cx))
        {
            self.log.let_go_of_messages();
        }
        if must && cx.world.is_output_full(self.incarnation_id.rank) {
            self.log.let_go_of_stdout();
        }
    }

    pub(super) fn tick_overflow(&mut self, cx: &mut Context<impl World>) {
        let Some(withholding) = &self.withholding else { return };
        let is_output_full =
            self.log.withholds_all_stdout() && cx.world.is_output_full(self.incarnation_id.rank);
        let is_full = is_output_full || self.log.is_full();
        let is_past = is_output_full || is_full && self.is_past_predecessors(&withholding.overflow, cx);
        let Some(withholding) = &mut self.withholding else { return };
        let overflow = &mut withholding.overflow;
        overflow.full_since = is_full.then(|| overflow.full_since.unwrap_or(cx.now));
        if !overflow.has_lasted(STUCK_AFTER.min(cx.config.wait_for_machines / 2), cx.now) {
        } else if is_past && !overflow.has_lasted(cx.config.wait_for_machines, cx.now) {
            self.halt_if(self.log.shortfall().filter(|&DivergedAt(to)| to < Destination::Stdout), cx);
        } else if cx.now >= overflow.next_complaint {
            overflow.next_complaint = cx.now + STUCK_AFTER;
            withholding.partners.tell_stuck(self.incarnation_id, cx);
        }
    }
}

impl Overflow {
    fn has_lasted(&self, time: Duration, now: Time) -> bool {
        self.full_since.is_some_and(|since| now >= since + time)
    }
}
