//! What this machine keeps for one rank, as its logger and its vault.
//!
//! The two share one seal. Once it has answered a later incarnation, it acknowledges nothing more
//! from an earlier one, so what recovery has read includes all that can ever count.

use super::parcel::Parcel;
use super::pool::Pool;
use super::receipt_buffer::ReceiptBuffer;
use super::{Context, Peer, World};
use crate::durability::{self, Pledge};
use crate::message::{Carrying, Message, OwnEnd, Part, ReceiptLog, ReceiptSpan, Writer};
use crate::{Basis, CheckpointId, CopyId, Incarnation, IncarnationId, Rank, Time};
use std::collections::BTreeMap;
use std::ops::Range;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Log {
    receipt_buffer: ReceiptBuffer,
    /// Where the receipts that its writer inherited end.
    inherited: u64,
    own: OwnEnd,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Copy {
    Intact,
    /// It cannot be read at present. It is kept, and does not count.
    InDoubt,
    /// Gone, but still owned up to: otherwise recovery might take an older checkpoint for the newest.
    Damaged,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    /// Earlier incarnations are refused.
    sealed: Incarnation,
    /// The writer that was last heard, and where it is.
    writer: Option<(Writer, Peer)>,
    logs: BTreeMap<Incarnation, Log>,
    /// Up to here the latest incarnation's ring is safe, or is in this machine's pool. More of it may be arriving.
    ring: u64,
    arriving: Parcel,
    copies: BTreeMap<CopyId, Copy>,
    durable: Option<CheckpointId>,
    pledge: Option<Box<Pledge>>,
}

impl Copy {
    fn of_stored(id: CopyId, cx: &mut Context<impl World>) -> Copy {
        if cx.world.is_in_doubt(id) { Copy::InDoubt } else { Copy::Intact }
    }
}

impl Log {
    fn end(&self) -> u64 {
        self.receipt_buffer.end()
    }

    /// Whether it has all that its writer inherited, and so all that any earlier writer had saved.
    fn supersedes(&self) -> bool {
        self.end() >= self.inherited
    }
}

fn is_superseded(id: CheckpointId, durable: Option<CheckpointId>) -> bool {
    durable.is_some_and(|durable| id < durable && !durability::is_kept(id, durable))
}

/// The fields of a [`Message::Receipts`].
pub struct Batch<'a> {
    pub span: ReceiptSpan,
    pub at: u64,
    pub sent: Time,
    pub urgent: bool,
    pub carrying: Option<Carrying>,
    pub body: &'a [u8],
}

/// The fields of a [`Message::Carried`].
pub struct Carried<'a> {
    pub safe: u64,
    pub range: Range<u64>,
    pub part: Part,
    pub body: &'a [u8],
}

impl Replica {
    pub fn handle_carried(
        &mut self,
        peer: Peer,
        writer: Writer,
        carried: Carried,
        pool: &mut Pool,
        cx: &mut Context<impl World>,
    ) {
        let Carried { safe, range, part, body } = carried;
        if self.listen(peer, writer, cx)
            && range.contains(&self.ring.max(safe))
            && let Some(list) = self.arriving.add(part, body)
        {
            self.ring = range.end;
            pool.keep(writer.incarnation_id, range.end, list);
        }
    }

    pub fn handle_receipts(
        &mut self,
        peer: Peer,
        writer: Writer,
        batch: Batch,
        pool: &mut Pool,
        cx: &mut Context<impl World>,
    ) {
        if !self.listen(peer, writer, cx) {
            return;
        }
        let incarnation = writer.incarnation_id.incarnation;
        let ReceiptSpan { base, inherited } = batch.span;
        let Carrying { own_base, own_end, ring_safe, ring_end } = batch.carrying.unwrap_or_default();
        // The writer's own machine has the ring itself.
        self.ring = self.ring.max(if peer == Peer::Machine(cx.config.me) { ring_end } else { ring_safe });
        pool.note_safe(writer.incarnation_id, ring_safe);
        let log = self.logs.entry(incarnation).or_insert(Log {
            receipt_buffer: ReceiptBuffer::starting_at(base),
            inherited,
            own: own_base,
        });
        if base > log.end() {
            log.own = own_base;
        }
        log.receipt_buffer.trim(base);
        // A receipt that outlived those that it depends on would speak of a message that is never sent again.
        let repeated = log.end().checked_sub(batch.at).filter(|_| self.ring >= ring_end);
        if let Some(new) = repeated.and_then(|repeated| batch.body.get(repeated as usize..)) {
            log.receipt_buffer.append(new);
            log.own = own_end;
        }
        let Batch { sent, urgent, .. } = batch;
        let saved =
            Message::Saved { writer, end: log.end(), ring: self.ring, sent, gap: repeated.is_none(), urgent };
        if log.supersedes() && self.logs.len() > 1 {
            self.logs.retain(|&writer, _| writer == incarnation);
        }
        cx.world.send(peer, &saved, &[]);
    }

    pub fn handle_inquiry(
        &mut self,
        peer: Peer,
        writer: Writer,
        durable: Option<CheckpointId>,
        cx: &mut Context<impl World>,
    ) {
        if self.listen(peer, writer, cx) {
            self.durable = self.durable.max(durable);
            self.remove(|id| is_superseded(id, durable), cx);
            self.tell_writer(cx);
        }
    }

    pub fn handle_pledge(
        &mut self,
        peer: Peer,
        writer: Writer,
        pledge: &Pledge,
        cx: &mut Context<impl World>,
    ) {
        if self.listen(peer, writer, cx) {
            self.pledge = self.pledge.take().max(Some(Box::new(pledge.clone())));
            let Pledge { number, is_certified, .. } = *pledge;
            let pledged = durability::Message::Pledged { writer, number, is_certified };
            cx.world.send(peer, &Message::Durability(pledged), &[]);
        }
    }

    /// A copy has been written and synced here.
    pub fn handle_arrival(&mut self, id: CopyId, cx: &mut Context<impl World>) {
        let incarnation_id =
            IncarnationId { rank: id.checkpoint.rank, incarnation: id.checkpoint.incarnation };
        // A successor makes again what it may have to jump to. A stray one counts for nothing without its pledge.
        let may_be_promised = id.checkpoint.basis != Basis::SelfContained && self.writer.is_some();
        if self.copies.contains_key(&id)
            || (self.admits(incarnation_id, cx) || may_be_promised)
                && !is_superseded(id.checkpoint, self.durable)
        {
            self.copies.insert(id, Copy::of_stored(id, cx));
            self.tell_writer(cx);
        } else {
            cx.world.remove(id);
        }
    }

    /// A share beside a damaged whole copy has lain on the same disk, so it does not count in that one's place.
    pub fn handle_damage(&mut self, id: CopyId, cx: &mut Context<impl World>) {
        if self.copies.contains_key(&id) {
            let spoilt = self.copies.iter_mut().filter(|(it, _)| id == **it || id == it.checkpoint.into());
            spoilt.for_each(|(_, copy)| *copy = Copy::Damaged);
            self.tell_writer(cx);
        }
    }

    /// A disk that hangs takes all its copies at once, and their writers need not wait until they next ask.
    pub fn tick(&mut self, cx: &mut Context<impl World>) {
        self.logs.values_mut().for_each(|log| log.receipt_buffer.tick());
        let mut has_news = false;
        for (&id, copy) in self.copies.iter_mut().filter(|(_, copy)| **copy != Copy::Damaged) {
            let was = std::mem::replace(copy, Copy::of_stored(id, cx));
            has_news |= was != *copy;
        }
        if has_news {
            self.tell_writer(cx);
        }
    }

    pub fn logger_bytes(&self) -> u64 {
        self.logs.values().map(|log| log.receipt_buffer.size()).sum()
    }

    pub fn has_sealed(&self, incarnation: Incarnation) -> bool {
        incarnation < self.sealed
    }

    pub fn has(&self, id: CopyId) -> bool {
        matches!(self.copies.get(&id), Some(Copy::Intact | Copy::InDoubt))
    }

    pub fn handle_seal(&mut self, peer: Peer, by: IncarnationId, cx: &mut Context<impl World>) {
        if !self.admits(by, cx) {
            return;
        }
        let best = self.logs.iter().rfind(|(_, log)| log.supersedes());
        let receipts = best.map(|(&writer, log)| ReceiptLog {
            writer,
            end: log.end(),
            base: log.receipt_buffer.base(),
            own: log.own,
        });
        let copies = self.copies.keys().copied().collect();
        let (durable, pledge) = (self.durable, self.pledge.clone());
        cx.world.send(peer, &Message::Sealed { by, receipts, copies, durable, pledge }, &[]);
    }

    pub fn handle_peek(&self, peer: Peer, rank: Rank, cx: &mut Context<impl World>) {
        let (copies, pledge) = (self.copies.keys().copied().collect(), self.pledge.clone());
        cx.world.send(peer, &Message::Peeked { rank, copies, pledge }, &[]);
    }

    pub fn handle_read(
        &mut self,
        peer: Peer,
        by: IncarnationId,
        writer: Incarnation,
        at: u64,
        cx: &mut Context<impl World>,
    ) {
        if let Some(body @ [_, ..]) =
            self.logs.get(&writer).map(|log| log.receipt_buffer.run(at, cx.config.limits.batch))
        {
            cx.world.send(peer, &Message::Excerpt { by, writer, at }, body);
        }
    }

    /// Deletes everything, if the roster shows that no recovery will ask here. Says whether it did.
    pub fn retire(&mut self, rank: Rank, cx: &mut Context<impl World>) -> bool {
        let Some(placement) = cx.roster.placement(rank) else { return false };
        let is_member = placement.sets.iter().any(|set| set.members.contains(&cx.config.me));
        let has_heard_of_later = self.sealed > placement.incarnation
            || self.writer.is_some_and(|(writer, _)| writer.set > cx.roster.version);
        if is_member || has_heard_of_later {
            return false;
        }
        self.remove(|_| true, cx);
        true
    }

    fn remove(&mut self, unwanted: impl Fn(CheckpointId) -> bool, cx: &mut Context<impl World>) {
        for (id, _) in self.copies.extract_if(.., |&id, _| unwanted(id.checkpoint)) {
            cx.world.remove(id);
        }
    }

    /// Whether to listen to this incarnation. Hearing from one seals out all before it.
    fn admits(&mut self, incarnation_id: IncarnationId, cx: &Context<impl World>) -> bool {
        if incarnation_id.incarnation > self.sealed {
            (self.sealed, self.ring, self.arriving) = (incarnation_id.incarnation, 0, Parcel::default());
        }
        self.sealed == incarnation_id.incarnation && !cx.roster.has_replaced(incarnation_id)
    }

    fn listen(&mut self, peer: Peer, writer: Writer, cx: &Context<impl World>) -> bool {
        let admitted = self.admits(writer.incarnation_id, cx);
        if admitted && self.writer.is_none_or(|(known, _)| known.set <= writer.set) {
            self.writer = Some((writer, peer));
        }
        admitted
    }

    fn tell_writer(&mut self, cx: &mut Context<impl World>) {
        if let Some((writer, peer)) = self.writer
            && self.admits(writer.incarnation_id, cx)
        {
            let intact = self.copies.iter().filter(|&(_, &copy)| copy == Copy::Intact);
            let copies = intact.map(|(&id, _)| id).collect();
            let recount = cx.roster.recounts.get(&cx.config.me).copied().unwrap_or(0);
            cx.world.send(peer, &Message::Holding { writer, copies, recount }, &[]);
        }
    }
}
