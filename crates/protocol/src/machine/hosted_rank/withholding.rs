//! A restarted rank does nothing new until its replay has been compared with all that its predecessors did.
//!
//! That is when it has replayed its receipts, has printed what they [place](Receipt::Placed), and has matched what every rank
//! that they sent to has. Until then, and until the same holds for its [partners](crate::machine::partners), its new messages
//! and its new stdout are *withheld*, and on new ground it gets no lease. Messages are not new if a [receipt](Receipt::Wrote)
//! shows that a predecessor wrote the very same.
//!
//! A faithful replay loses nothing by this, since a predecessor got that far while nobody had those bytes. There are two
//! exceptions, in which they are let go. A partner may have had them, and it withholds whatever it makes of them.
//! And a log may be [smaller than the predecessor's was](super::overflowing).

use super::overflowing::Overflow;
use super::{Held, HostedRank, Stage};
use crate::machine::partners::Partners;
use crate::machine::sender_log::DivergedAt;
use crate::machine::{Context, Peer, Tail, World};
use crate::message::{Ack, Comparison, Message, Wait};
use crate::receipt::Receipt;
use crate::{Destination, IncarnationId, ORIGIN};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Withholding {
    /// Some of the receipts are of outcomes, and so prove how far a predecessor got.
    inherits_outcomes: bool,
    /// How far stdout must have come by the end of replay.
    placed: u64,
    pub partners: Partners,
    pub overflow: Overflow,
    pub has_stuck_partner: bool,
}

impl Withholding {
    pub fn new(replay_log: &[u8], tails: &[Tail]) -> Withholding {
        let mut withholding = Withholding::default();
        withholding.overflow.inherited = tails.iter().map(|tail| tail.bytes()).sum();
        let (mut earlier, mut behind_pass) = (None, None);
        for (receipt, _) in Receipt::all(replay_log) {
            withholding.inherits_outcomes |=
                matches!(receipt, Receipt::Delivery { .. } | Receipt::Decided { .. });
            if let Receipt::Backlog(bytes) = receipt {
                withholding.overflow.inherited = withholding.overflow.inherited.max(bytes);
            }
            let placed = match (earlier, &receipt) {
                (Some(Receipt::Placed { pass: 0 }), Receipt::Printed(mark)) => Some(mark.position),
                (Some(Receipt::Placed { pass }), Receipt::Printed(mark)) => {
                    behind_pass = Some((pass, mark.position));
                    None
                }
                (_, &Receipt::Decided { call, .. }) => {
                    behind_pass.filter(|&(pass, _)| call > pass).map(|(_, position)| position)
                }
                _ => None,
            };
            withholding.placed = withholding.placed.max(placed.unwrap_or(0));
            earlier = Some(receipt);
        }
        withholding
    }
}

impl HostedRank {
    /// Call before bytes that begin at `start` are held. A successor that skips them must know whom to ask.
    pub(super) fn note_receiver(&mut self, to: Destination, start: u64, cx: &Context<impl World>) {
        if let (Destination::Rank(rank), ORIGIN, true) =
            (to, start, cx.config.protected && cx.config.limits.notes_receivers)
        {
            self.receipt_replicator.insert(&Receipt::Receiver(rank));
        }
    }

    /// What a rank that withholds has sent may be wrong. A lease and an exit come after all receipts.
    pub fn may_witness(&self) -> bool {
        let awaits_lease = self.effect.is_some() || self.held.iter().any(|&(_, held)| held == Held::Effect);
        !self.is_withholding() && !awaits_lease && self.stage == Stage::Running && !self.moving.is_held()
    }

    pub(super) fn is_withholding(&self) -> bool {
        self.withholding.is_some()
    }

    pub(super) fn is_compared(&self) -> bool {
        self.withholding.as_ref().is_none_or(|withholding| {
            self.log.is_level(false)
                && self.printed.position >= withholding.placed
                && !(self.replaying && withholding.inherits_outcomes)
        })
    }

    pub(super) fn review_withholding(&mut self, cx: &mut Context<impl World>) {
        let is_compared = self.is_compared();
        let Some(withholding) = &mut self.withholding else { return };
        if withholding.partners.advance(self.incarnation_id, is_compared, cx) {
            self.withholding = None;
            self.log.stop_withholding();
        } else {
            self.let_go_if_cramped(cx);
        }
    }

    pub(super) fn tick_withholding(&mut self, cx: &mut Context<impl World>) {
        let Some(withholding) = &mut self.withholding else { return };
        withholding.partners.tick(cx);
        self.tick_overflow(cx);
    }

    /// Call when the roster may have told of new sources. Such a one need never speak first.
    pub(super) fn note_sources(&mut self, cx: &Context<impl World>) {
        let Some(withholding) = &mut self.withholding else { return };
        let others = self.incoming.senders().filter(|source| source.rank != self.incarnation_id.rank);
        others.for_each(|source| withholding.partners.add(source, cx));
    }

    /// Call before anything else is done about a message.
    pub(super) fn follow_partners(&mut self, peer: Peer, message: &Message, cx: &mut Context<impl World>) {
        let own = self.incarnation_id;
        let Some(withholding) = &mut self.withholding else {
            if let &Message::AskCompared { by, of } = message
                && of == own
            {
                let comparison = Comparison::Done { partners: Some(Vec::new()) };
                cx.world.send(peer, &Message::Compared { by, of, comparison }, &[]);
            }
            return;
        };
        let mut add = |other: IncarnationId| {
            if other.rank != own.rank {
                withholding.partners.add(other, cx);
            }
        };
        match *message {
            Message::StreamStatus(ref status) => {
                add(status.from);
                withholding.partners.hear(status.from);
            }
            Message::Ack(Ack { of, by: by @ Destination::Rank(rank), incarnation, .. }) if of == own => {
                // The first to answer had all that any successor of its own can need from a predecessor of this rank.
                if !self.log.has_been_answered(by) {
                    add(IncarnationId { rank, incarnation });
                }
                withholding.partners.hear(IncarnationId { rank, incarnation });
            }
            Message::AskCompared { by, of } if of == own => {
                withholding.partners.handle_question(by);
                self.log.let_go_to(by, cx);
            }
            // A crowd also waits for ranks that have stopped asking.
            Message::Awaited { first, hops: 0, .. } if withholding.partners.awaits(first.by.rank, cx) => {
                self.log.let_go_to(first.by, cx);
            }
            Message::Compared { by, of, comparison: Comparison::Done { ref partners } } if by == own => {
                withholding.partners.handle_answer(own.rank, of, partners.as_deref(), cx);
            }
            // It may be meant for a predecessor.
            Message::Compared { comparison: Comparison::Stuck, .. } => {
                withholding.has_stuck_partner = true;
            }
            _ => {}
        }
    }

    /// `wait` cannot end until `receiver` has more. Nothing else would end it, if the comparison needs that too.
    pub(super) fn let_go_for(&mut self, wait: Wait, receiver: IncarnationId, cx: &mut Context<impl World>) {
        let Some(withholding) = &self.withholding else { return };
        let is_own = self.wait_for_probe.is_about(wait) && !self.is_compared();
        if is_own || withholding.partners.awaits(wait.by.rank, cx) {
            self.log.let_go_to(receiver, cx);
        }
    }

    /// Timing may decide when this incarnation prints.
    pub(super) fn excuse_output(&mut self) {
        self.withholding.iter_mut().for_each(|withholding| withholding.placed = 0);
    }

    /// Call once all that replay has printed is in the log.
    pub(super) fn judge_output(&mut self, cx: &mut Context<impl World>) {
        self.has_replayed_output = true;
        let has_skipped = self.withholding.as_ref().is_some_and(|it| self.printed.position < it.placed);
        self.halt_if(has_skipped.then_some(DivergedAt(Destination::Stdout)), cx);
    }

    /// Within replay a rank only makes its predecessors' changes again.
    pub(super) fn withholds_leases(&self) -> bool {
        self.on_new_ground
            && self.withholding.as_ref().is_some_and(|it| !(it.has_stuck_partner && self.is_compared()))
    }
}
