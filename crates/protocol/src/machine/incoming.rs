//! The streams that arrive for one rank: drops what is repeated, notices what is lost, and sets the pace.

use super::checkpoint_replicator::DurableCheckpoint;
use super::window::{self, Window};
use super::{Context, Peer, World};
use crate::message::{Ack, Message, Pressure, StreamStatus};
use crate::{Destination, Incarnation, IncarnationId, Mark, Rank, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// A rank that leaves a throttled source untouched for this long may be waiting for something that
/// the source will do only once its log has room. It then has to take more.
const STALEMATE: Duration = Duration::from_millis(500);

/// A checkpoint is worth asking for if it would free this fraction of what the sender keeps for us.
const WORTHWHILE: u64 = 8;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Stream {
    /// Payloads from earlier incarnations of the sender are refused.
    incarnation: Incarnation,
    sender: Option<Peer>,
    received: Mark,
    /// How far it has gone into the inbox, or been taken from a lane.
    delivered: u64,
    covered: Mark,
    limit: u64,
    window: Window,
    /// The rank is sure to take this much, and not into its unexpected messages.
    needed: u64,
    throttled: Option<Time>,
    /// Where a gap was last reported.
    gap: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Incoming {
    incarnation_id: IncarnationId,
    streams: BTreeMap<Rank, Stream>,
    /// Pieces for which the inbox had no room. The windows bound it.
    waiting: VecDeque<(Rank, Vec<u8>, Mark)>,
    /// The sources that have more than their first window, and when they were last looked over.
    busy: Vec<Rank>,
    reviewed: Time,
    /// The sources whose [lanes](crate::lane) are open. The rank may have more of those than has been noted.
    inlets: BTreeSet<Rank>,
    /// The rank has exited, and whatever arrives is dropped.
    closed: bool,
    /// Whatever arrives waits, as if the inbox were full.
    is_withheld: bool,
}

impl Incoming {
    pub fn new(
        incarnation_id: IncarnationId,
        taken: &[(Rank, Mark)],
        cx: &mut Context<impl World>,
    ) -> Incoming {
        let mut incoming = Incoming {
            incarnation_id,
            streams: BTreeMap::new(),
            waiting: VecDeque::new(),
            busy: Vec::new(),
            reviewed: Time::ZERO,
            inlets: BTreeSet::new(),
            closed: false,
            is_withheld: false,
        };
        for &(source, mark) in taken {
            incoming.streams.insert(source, Stream::new(mark, cx));
        }
        incoming.handle_roster(cx);
        incoming
    }

    /// Tells each sender that is new to us what we have, so that it can check its replay against that.
    pub fn handle_roster(&mut self, cx: &mut Context<impl World>) {
        for source in self.inlets.clone() {
            let incarnation = cx.roster.placement(source).map_or(0, |placement| placement.incarnation);
            self.follow_inlet(IncarnationId { rank: source, incarnation }, cx);
        }
        for (&source, stream) in &mut self.streams {
            let Some(placement) = cx.roster.placement(source) else { continue };
            if stream.sender.is_none() || placement.incarnation > stream.incarnation {
                stream.admit(placement.incarnation, Peer::Machine(placement.machine));
                stream.ack(self.incarnation_id, source, false, cx);
            }
        }
    }

    pub fn handle_payload(
        &mut self,
        peer: Peer,
        from: IncarnationId,
        at: u64,
        body: &[u8],
        cx: &mut Context<impl World>,
    ) {
        self.follow_inlet(from, cx);
        let Some(stream) = self.streams.get_mut(&from.rank) else { return };
        if !stream.admit(from.incarnation, peer) {
            return;
        }
        let Some(repeated) = stream.received.position.checked_sub(at) else {
            if stream.gap != stream.received.position {
                stream.gap = stream.received.position;
                stream.ack(self.incarnation_id, from.rank, true, cx);
            }
            return;
        };
        let Some(fresh) = body.get(repeated as usize..).filter(|fresh| !fresh.is_empty()) else { return };
        stream.received = stream.received.after(fresh);
        let end = stream.received;
        let is_next = self.waiting.is_empty() && !self.is_withheld;
        if self.closed || is_next && cx.world.deliver(self.incarnation_id.rank, from.rank, fresh, end) {
            self.delivered(from.rank, end, cx);
        } else {
            self.waiting.push_back((from.rank, fresh.to_vec(), end));
        }
    }

    /// Answers a stream status. Says whether the sender needs a checkpoint that would do it good.
    pub fn handle_stream_status(
        &mut self,
        peer: Peer,
        stream_status: &StreamStatus,
        cx: &mut Context<impl World>,
    ) -> bool {
        self.follow_inlet(stream_status.from, cx);
        let source = stream_status.from.rank;
        let stream = self.streams.entry(source).or_insert_with(|| Stream::new(Mark::START, cx));
        if !stream.admit(stream_status.from.incarnation, peer) {
            return false;
        }
        if stream_status.released > stream.limit
            && stream.limit > stream.covered.position
            && stream.throttled.is_none()
            && stream.window.grow(stream_status.released.saturating_sub(stream.delivered), cx)
        {
            self.busy.push(source);
        }
        let stalemate = stream_status.pressure == Pressure::Full
            && stream.throttled.is_some_and(|t| cx.now >= t + STALEMATE);
        if stream.throttled.is_none() || stalemate {
            stream.limit = stream.limit.max(stream.delivered + stream.allowance(self.busy.len(), cx));
        }
        stream.ack(self.incarnation_id, source, stream_status.sent > stream.received.position, cx);

        let covered = stream.covered.position;
        let (coverable, kept) = (stream.delivered - covered, stream_status.released.saturating_sub(covered));
        let has_heard = stream_status.base.position >= covered;
        stream_status.pressure > Pressure::None
            && has_heard
            && coverable > 0
            && coverable >= kept / WORTHWHILE
    }

    /// Lets the rank take this incarnation's stream from a lane.
    pub fn open_inlet(&mut self, from: IncarnationId) -> bool {
        self.streams.get(&from.rank).is_some_and(|stream| stream.incarnation == from.incarnation)
            && self.inlets.insert(from.rank)
    }

    pub fn close_inlet(&mut self, source: Rank, cx: &mut Context<impl World>) {
        if self.inlets.remove(&source) {
            let taken = cx.world.close_inlet(self.incarnation_id.rank, source);
            self.note_taken(source, taken, cx);
        }
    }

    pub fn close_inlets(&mut self, cx: &mut Context<impl World>) {
        while let Some(&source) = self.inlets.first() {
            self.close_inlet(source, cx);
        }
    }

    /// Notes all that the rank has taken from lanes.
    pub fn follow_inlets(&mut self, cx: &mut Context<impl World>) {
        for rank in self.inlets.clone() {
            self.follow_inlet(IncarnationId { rank, incarnation: 0 }, cx);
        }
    }

    /// Call before listening to `sender`. A predecessor's lane must be dead before it is told what the rank has.
    fn follow_inlet(&mut self, sender: IncarnationId, cx: &mut Context<impl World>) {
        if !self.inlets.contains(&sender.rank) {
            return;
        }
        if sender.incarnation > self.streams[&sender.rank].incarnation {
            return self.close_inlet(sender.rank, cx);
        }
        let taken = cx.world.inlet(self.incarnation_id.rank, sender.rank);
        self.note_taken(sender.rank, taken, cx);
    }

    fn note_taken(&mut self, source: Rank, taken: Option<Mark>, cx: &mut Context<impl World>) {
        let Some(taken) = taken else { return };
        let stream = self.streams.get_mut(&source).expect("an inlet has its stream");
        if taken.position > stream.received.position {
            stream.received = taken;
        }
        self.delivered(source, taken, cx);
    }

    /// Takes back the shares of sources that have fallen quiet.
    pub fn tick(&mut self, cx: &mut Context<impl World>) {
        self.follow_inlets(cx);
        if self.busy.is_empty() || cx.now < self.reviewed + window::REVIEW {
            return;
        }
        self.reviewed = cx.now;
        self.busy.retain(|source| {
            let stream = self.streams.get_mut(source).expect("a busy source has a stream");
            // What waits for the inbox, or lies unmatched in the rank, still takes up its share.
            let is_clear = stream.delivered == stream.received.position && stream.throttled.is_none();
            let has_lapsed = is_clear && stream.window.lapse(cx.now);
            if has_lapsed {
                stream.limit = stream.limit.min(stream.delivered + window::first(cx));
            }
            !has_lapsed
        });
        self.waiting.shrink_to(2 * self.waiting.len());
    }

    pub fn handle_inbox_room(&mut self, cx: &mut Context<impl World>) {
        while let Some(&(source, ref bytes, end)) = self.waiting.front() {
            if !self.closed
                && (self.is_withheld || !cx.world.deliver(self.incarnation_id.rank, source, bytes, end))
            {
                break;
            }
            self.waiting.pop_front();
            self.delivered(source, end, cx);
        }
    }

    pub fn withhold(&mut self, is_withheld: bool, cx: &mut Context<impl World>) {
        if std::mem::replace(&mut self.is_withheld, is_withheld) {
            self.handle_inbox_room(cx);
        }
    }

    pub fn throttle(&mut self, source: Rank, throttled: bool, cx: &mut Context<impl World>) {
        if let Some(stream) = self.streams.get_mut(&source) {
            stream.throttled = throttled.then_some(cx.now);
            stream.widen(self.incarnation_id, source, self.busy.len(), cx);
        }
    }

    pub fn handle_need(&mut self, source: Rank, end: u64, cx: &mut Context<impl World>) {
        if let Some(stream) = self.streams.get_mut(&source).filter(|stream| end > stream.limit) {
            stream.needed = end;
            stream.widen(self.incarnation_id, source, self.busy.len(), cx);
        }
    }

    /// The rank has exited.
    pub fn close(&mut self, cx: &mut Context<impl World>) {
        self.closed = true;
        self.streams.values_mut().for_each(|stream| stream.throttled = None);
        self.handle_inbox_room(cx);
    }

    pub fn received_from(&self, source: Rank) -> Mark {
        self.streams.get(&source).map_or(Mark::START, |stream| stream.received)
    }

    pub fn delivered_from(&self, source: Rank) -> u64 {
        self.streams.get(&source).map_or(Mark::START.position, |stream| stream.delivered)
    }

    /// How much of each source's stream the rank will have taken before anything that now goes into its inbox.
    pub fn delivered_ends(&self) -> impl Iterator<Item = (Rank, u64)> {
        self.streams.iter().map(|(&source, stream)| (source, stream.delivered))
    }

    pub fn senders(&self) -> impl Iterator<Item = IncarnationId> {
        self.streams.iter().map(|(&rank, stream)| IncarnationId { rank, incarnation: stream.incarnation })
    }

    pub fn received(&self) -> Vec<(Rank, Mark)> {
        self.streams.iter().map(|(&source, stream)| (source, stream.received)).collect()
    }

    /// The ranks that must keep something for it until its next checkpoint.
    pub fn uncovered_senders(&self) -> impl Iterator<Item = Rank> {
        self.streams.iter().filter(|(_, it)| it.delivered > it.covered.position).map(|(&source, _)| source)
    }

    pub fn is_uncovered(&self, source: Rank, mark: Mark) -> bool {
        self.streams.get(&source).is_some_and(|stream| mark.position > stream.covered.position)
    }

    /// Whether the rank has been given all of this, and it includes all that senders may have freed.
    pub fn could_have_taken(&self, taken: &[(Rank, Mark)]) -> bool {
        let mut taken = taken.iter().peekable();
        let fits = |(&source, stream): (&Rank, &Stream)| {
            let mark = taken.next_if(|&&(from, _)| from == source).map_or(Mark::START, |&(_, mark)| mark);
            (stream.covered.position..=stream.delivered).contains(&mark.position)
        };
        self.streams.iter().all(fits) && taken.next().is_none()
    }

    /// Lets senders free what `checkpoint` contains. With protection on, nothing else lets them.
    pub fn cover(&mut self, checkpoint: &DurableCheckpoint, cx: &mut Context<impl World>) {
        for &(source, mark) in checkpoint.taken() {
            let stream = self.streams.get_mut(&source).expect("what a rank took came through here");
            if mark.position > stream.covered.position {
                stream.covered = mark;
                stream.ack(self.incarnation_id, source, false, cx);
            }
        }
    }

    fn delivered(&mut self, source: Rank, end: Mark, cx: &mut Context<impl World>) {
        let stream = self.streams.get_mut(&source).expect("a piece has its stream");
        if end.position <= stream.delivered {
            return;
        }
        stream.delivered = end.position;
        if !cx.config.protected {
            stream.covered = end;
        }
        stream.window.note_use(cx.now);
        stream.widen(self.incarnation_id, source, self.busy.len(), cx);
    }
}

impl Stream {
    fn new(received: Mark, cx: &Context<impl World>) -> Stream {
        Stream {
            incarnation: 0,
            sender: None,
            received,
            delivered: received.position,
            covered: Mark::START,
            limit: received.position,
            window: Window::new(cx),
            needed: 0,
            throttled: None,
            gap: 0,
        }
    }

    /// Whether to listen to this incarnation. Hearing from one shuts out all before it.
    fn admit(&mut self, incarnation: Incarnation, peer: Peer) -> bool {
        if incarnation >= self.incarnation {
            (self.incarnation, self.sender) = (incarnation, Some(peer));
        }
        incarnation == self.incarnation
    }

    fn allowance(&self, busy: usize, cx: &Context<impl World>) -> u64 {
        let needed = self.needed.saturating_sub(self.delivered).min(cx.config.limits.window.end);
        self.window.size(busy, cx).max(needed)
    }

    /// Raises the limit, once that is worth a message.
    fn widen(
        &mut self,
        incarnation_id: IncarnationId,
        source: Rank,
        busy: usize,
        cx: &mut Context<impl World>,
    ) {
        let allowance = self.allowance(busy, cx);
        if self.throttled.is_none() && self.delivered + allowance / 2 >= self.limit {
            self.limit = self.delivered + allowance;
            self.ack(incarnation_id, source, false, cx);
        }
    }

    fn ack(&self, incarnation_id: IncarnationId, source: Rank, rewind: bool, cx: &mut Context<impl World>) {
        let Some(sender) = self.sender else { return };
        let ack = Ack {
            of: IncarnationId { rank: source, incarnation: self.incarnation },
            by: Destination::Rank(incarnation_id.rank),
            incarnation: incarnation_id.incarnation,
            received: self.received,
            limit: self.limit,
            covered: self.covered,
            rewind,
        };
        cx.world.send(sender, &Message::Ack(ack), &[]);
    }
}
