//! What this machine keeps for one rank, as its logger and its vault.
//!
//! The two share one seal. Once it has answered a later incarnation, it acknowledges nothing more
//! from an earlier one, so what recovery has read includes all that can ever count.

use super::receipt_buffer::ReceiptBuffer;
use super::{Context, Peer, World};
use crate::message::{Message, ReceiptLog, ReceiptSpan, Writer};
use crate::roster::Committed;
use crate::{CheckpointId, Incarnation, IncarnationId, Rank, Time};
use std::collections::BTreeMap;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Log {
    receipt_buffer: ReceiptBuffer,
    /// Where the receipts that its writer inherited end.
    inherited: u64,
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
    checkpoints: BTreeMap<CheckpointId, Copy>,
    durable: Option<CheckpointId>,
}

impl Copy {
    fn of_stored(id: CheckpointId, cx: &mut Context<impl World>) -> Copy {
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

/// The fields of a [`Message::Receipts`].
pub struct Batch<'a> {
    pub span: ReceiptSpan,
    pub at: u64,
    pub sent: Time,
    pub urgent: bool,
    pub body: &'a [u8],
}

impl Replica {
    pub fn handle_receipts(
        &mut self,
        peer: Peer,
        writer: Writer,
        batch: Batch,
        cx: &mut Context<impl World>,
    ) {
        if !self.listen(peer, writer, cx) {
            return;
        }
        let incarnation = writer.incarnation_id.incarnation;
        let ReceiptSpan { base, inherited } = batch.span;
        let log = self
            .logs
            .entry(incarnation)
            .or_insert(Log { receipt_buffer: ReceiptBuffer::starting_at(base), inherited });
        log.receipt_buffer.trim(base);
        let repeated = log.end().checked_sub(batch.at);
        log.receipt_buffer
            .append(repeated.and_then(|repeated| batch.body.get(repeated as usize..)).unwrap_or_default());
        let Batch { sent, urgent, .. } = batch;
        let saved = Message::Saved { writer, end: log.end(), sent, gap: repeated.is_none(), urgent };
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
            self.remove(|id| Some(id) < durable, cx);
            self.tell_writer(cx);
        }
    }

    /// A copy has been written and synced here.
    pub fn handle_arrival(&mut self, id: CheckpointId, cx: &mut Context<impl World>) {
        let incarnation_id = IncarnationId { rank: id.rank, incarnation: id.incarnation };
        if self.checkpoints.contains_key(&id) || self.admits(incarnation_id, cx) && Some(id) >= self.durable {
            self.checkpoints.insert(id, Copy::of_stored(id, cx));
            self.tell_writer(cx);
        } else {
            cx.world.remove(id);
        }
    }

    pub fn handle_damage(&mut self, id: CheckpointId, cx: &mut Context<impl World>) {
        if let Some(copy) = self.checkpoints.get_mut(&id) {
            *copy = Copy::Damaged;
            self.tell_writer(cx);
        }
    }

    /// A disk that hangs takes all its copies at once, and their writers need not wait until they next ask.
    pub fn tick(&mut self, cx: &mut Context<impl World>) {
        self.logs.values_mut().for_each(|log| log.receipt_buffer.tick());
        let mut has_news = false;
        for (&id, copy) in self.checkpoints.iter_mut().filter(|(_, copy)| **copy != Copy::Damaged) {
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

    pub fn has(&self, id: CheckpointId) -> bool {
        matches!(self.checkpoints.get(&id), Some(Copy::Intact | Copy::InDoubt))
    }

    pub fn handle_seal(
        &mut self,
        peer: Peer,
        by: IncarnationId,
        committed: Committed,
        cx: &mut Context<impl World>,
    ) {
        if !self.admits(by, cx) {
            return;
        }
        let best = self.logs.iter().rfind(|(_, log)| log.supersedes());
        let receipts =
            best.map(|(&writer, log)| ReceiptLog { writer, end: log.end(), base: log.receipt_buffer.base() });
        let checkpoint = self.checkpoints.keys().copied().rfind(|&id| committed.admits(id));
        cx.world.send(peer, &Message::Sealed { by, receipts, checkpoint, durable: self.durable }, &[]);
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
        for (id, _) in self.checkpoints.extract_if(.., |&id, _| unwanted(id)) {
            cx.world.remove(id);
        }
    }

    /// Whether to listen to this incarnation. Hearing from one seals out all before it.
    fn admits(&mut self, incarnation_id: IncarnationId, cx: &Context<impl World>) -> bool {
        self.sealed = self.sealed.max(incarnation_id.incarnation);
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
            let intact = self.checkpoints.iter().filter(|&(_, &copy)| copy == Copy::Intact);
            let checkpoints = intact.map(|(&id, _)| id).collect();
            let recount = cx.roster.recounts.get(&cx.config.me).copied().unwrap_or(0);
            cx.world.send(peer, &Message::Holding { writer, checkpoints, recount }, &[]);
        }
    }
}
