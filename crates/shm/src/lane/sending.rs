//! The lanes on which a rank ships, straight from the pages of its sender log.

mod at_once;

use super::batching::Batching;
use super::frame::{CARRIED, Frame, LONGEST_PIECE, count_carried};
use super::grant::Socket;
use super::loan::{CHARGED, Loan, OpenLoan, OpenLoans, SHORTEST_LOAN};
use super::memory::{FIRST_CREDIT, LaneMemory, RING, WIDE_RING, cost};
use super::window::Writer;
use super::wire::datagrams::PATIENCE;
use super::wire::ring::Rings;
use super::wire::tcp::Connection;
use super::wire::verbs::Verbs;
use super::wire::{Broken, Wire};
use crate::Address;
use crate::carrying::Carrying;
use crate::layout::Mapping;
use regrow_protocol::Rank;
use regrow_protocol::carry::Due;
use regrow_protocol::lane::{Backlog, Clearance, Piece};
use regrow_verbs::{Adapter, Failure};
use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::time::Duration;

/// A batch of this many bytes gains nothing by growing, and its receiver can start on it.
const FULL_BATCH: usize = 48 << 10;
/// The parts of one message share a write up to this. Each write costs the receiver a look too.
const FULL_WRITE: usize = 112 << 10;
/// A message of this length may widen its stream's ring, and its sender [stays](crate::RankEnd::linger) to ship it.
pub const LONG_MESSAGE: usize = 16 << 10;
/// A stream that is further behind than this is left to the daemon.
const MOST_PIECES: usize = 8192;

/// What a rank ships from.
pub struct Cargo<'a> {
    pub log: &'a Mapping,
    pub cleared: Clearance,
    pub carrying: &'a mut Carrying,
}

/// Where a piece starts in the sender log, and the stream's digest at its end.
#[derive(Clone, Copy, Default)]
struct Place {
    start: usize,
    digest: u32,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Width {
    #[default]
    Narrow,
    /// It has had a long message, and widens when it runs out of credit.
    MayWiden,
    Wide,
}

#[derive(Default)]
struct Stream {
    index: usize,
    /// The position of this incarnation's first byte.
    origin: u64,
    backlog: Backlog<Place>,
    /// As the receiver counts it, which is for a narrow ring.
    credit: u64,
    spent: u64,
    width: Width,
    /// Whether the rank has sent it a long message in this call, and what it had spent when the rank last waited for it in vain.
    has_long_message: bool,
    given_up_at: Option<u64>,
    /// What it has had of the rank's table, and in how many frames.
    cursor: u64,
    carried: u16,
    /// Whether its latest long message is to be lent.
    lends: bool,
    loans: OpenLoans,
}

struct Lane {
    streams: Vec<Stream>,
    wire: Box<dyn AnyWire>,
    /// For a wire on which each post is dear.
    batching: Option<Box<Batching>>,
    /// The bytes that have been appended since the last post.
    batched: usize,
    /// A bit for each stream of the last post, until all of that has left.
    posted: u64,
    /// Whether anything has yet to leave.
    is_busy: bool,
    memory: LaneMemory,
}

pub struct OutgoingLanes {
    lanes: Vec<Lane>,
    /// For each receiver, its lane and its place among that lane's streams.
    routes: Vec<Option<(u8, u8)>>,
    /// What this incarnation has appended for each receiver.
    appended: Vec<u64>,
    page_size: usize,
    /// Whether any lane may be busy, or have a batch to end.
    is_stirred: bool,
    /// Batching's clock stands still during writes. Otherwise those on one lane would keep another from seeing a burst.
    time_in_writes: Duration,
    /// When the wires are next to be [tended](Wire::tend).
    tend_at: Duration,
}

impl OutgoingLanes {
    pub fn new(ranks: u32, page_size: u32) -> OutgoingLanes {
        let ranks = ranks as usize;
        OutgoingLanes {
            lanes: Vec::new(),
            routes: vec![None; ranks],
            appended: vec![0; ranks],
            page_size: page_size as usize,
            is_stirred: false,
            time_in_writes: Duration::ZERO,
            tend_at: Duration::ZERO,
        }
    }

    pub fn memories(&self) -> impl Iterator<Item = &LaneMemory> + Clone {
        self.lanes.iter().map(|lane| &lane.memory)
    }

    pub fn sockets(&self) -> impl Iterator<Item = &Socket> + Clone {
        self.lanes.iter().flat_map(|lane| lane.wire.sockets()).flatten()
    }

    pub fn add(
        &mut self,
        memory: LaneMemory,
        to: &[Option<(Rank, u64)>],
        socket: Option<Socket>,
        adapter: Option<Result<Adapter, Failure>>,
        doorbells: Vec<Address>,
    ) {
        let mut streams = Vec::new();
        for (index, (rank, origin)) in to.iter().enumerate().filter_map(|(index, to)| Some((index, (*to)?))) {
            self.routes[rank as usize] = Some((self.lanes.len() as u8, streams.len() as u8));
            memory.outlet(index).keep_from(origin + self.appended[rank as usize]);
            streams.push(Stream { index, origin, ..Stream::default() });
        }
        let window = adapter.and_then(|adapter| Writer::ask(&adapter, &memory, 0).zip(adapter.ok()));
        let wire: Box<dyn AnyWire> = match (socket.map(Connection::new), window) {
            (Some(connection), Some((window, adapter))) => Box::new(Verbs::new(connection, adapter, window)),
            (Some(connection), None) => Box::new(connection),
            // SAFETY: the memory is kept beside the rings, and this rank is their sender.
            (None, _) => Box::new(unsafe { Rings::new(&memory, doorbells) }),
        };
        let batching = wire.is_dear().then(|| Box::new(Batching::new()));
        self.lanes.push(Lane { streams, wire, batching, batched: 0, posted: 0, is_busy: false, memory });
    }

    pub fn add_datagrams(&mut self, to: Rank, socket: Socket) {
        if let Some((lane, _)) = self.routes[to as usize] {
            self.lanes[usize::from(lane)].wire.set_datagrams(Some(socket));
        }
    }

    /// Closes one socket of datagrams. Says whether there was any.
    pub fn close_datagrams(&mut self) -> bool {
        let Some(lane) = self.lanes.iter_mut().rfind(|it| it.wire.sockets()[1].is_some()) else {
            return false;
        };
        lane.wire.set_datagrams(None);
        (lane.is_busy, self.is_stirred) = (true, true);
        true
    }

    /// Call often while waiting or polling in vain.
    #[inline]
    pub fn tend(&mut self, now: Duration) {
        if now >= self.tend_at {
            self.tend_at = now + PATIENCE / 4;
            self.tend_all(now);
        }
    }

    /// How long the rank may sleep before it must [`tend`](Self::tend).
    pub fn longest_sleep(&self) -> Duration {
        if self.lanes.iter().any(|lane| lane.wire.needs_tending()) { PATIENCE } else { Duration::MAX }
    }

    fn tend_all(&mut self, now: Duration) {
        for lane in &mut self.lanes {
            if !lane.wire.tend(now, &lane.memory).inspect_err(|Broken| lane.give_up()).unwrap_or(true) {
                (lane.is_busy, self.is_stirred) = (true, true);
            }
        }
    }

    /// Their mappings and sockets did not come back.
    pub fn discard_after_restore(self) {
        for lane in self.lanes {
            lane.wire.discard_after_restore();
            std::mem::forget(lane.memory);
        }
    }

    pub fn drop_retired(&mut self) {
        while let Some(retired) = self.lanes.iter().position(|lane| lane.memory.is_retired()) {
            self.lanes.remove(retired);
            for route in &mut self.routes {
                route.take_if(|(lane, _)| usize::from(*lane) == retired);
                route.iter_mut().for_each(|(lane, _)| *lane -= u8::from(usize::from(*lane) > retired));
            }
        }
    }

    /// The rank is about to write over this part of its log. It was spilled, if any of it has yet to leave.
    pub fn forget(&mut self, log: Range<usize>) {
        for lane in &mut self.lanes {
            for stream in &mut lane.streams {
                if let Some(end) = stream.loans.drop_through(&log) {
                    lane.memory.outlet(stream.index).recall(end);
                }
                let stale = stream.backlog.pieces.iter().rposition(|piece| log.contains(&piece.place.start));
                stale.into_iter().for_each(|last| stream.leave_to_daemon(last + 1, &lane.memory));
            }
        }
    }

    /// Leaves all that has yet to leave to the daemon. Says whether there was anything.
    pub fn forget_all(&mut self) -> bool {
        let mut had_any = false;
        for lane in &mut self.lanes {
            for stream in &mut lane.streams {
                had_any |= !stream.backlog.pieces.is_empty();
                stream.leave_to_daemon(stream.backlog.pieces.len(), &lane.memory);
            }
        }
        had_any
    }

    /// Whether [`ship_all`](Self::ship_all) may have anything to do.
    #[inline]
    pub fn is_stirred(&self) -> bool {
        self.is_stirred
    }

    #[inline]
    pub fn appended_for(&self, to: Rank) -> u64 {
        self.appended[to as usize]
    }

    #[inline]
    pub fn has_lane_to(&self, to: Rank) -> bool {
        self.routes[to as usize].is_some()
    }

    /// Call before a [`LONG_MESSAGE`] is appended.
    pub fn expect_long_message(&mut self, to: Rank, is_worth_lending: bool) {
        let Some((lane, stream)) = self.routes[to as usize] else { return };
        let lane = &mut self.lanes[usize::from(lane)];
        let stream = &mut lane.streams[usize::from(stream)];
        let shared = lane.memory.stream(stream.index);
        stream.lends = is_worth_lending && lane.batching.is_none() && shared.takes_loans().load(Relaxed) != 0;
        if stream.lends {
            stream.loans.settle(shared.credit().load(Acquire));
        }
        stream.has_long_message = true;
        if stream.width == Width::Narrow {
            stream.width = Width::MayWiden;
        }
    }

    /// Takes note of bytes that are now in the log, no more than fit in a frame. `digest` is their stream's after them.
    /// [`ship_latest`](Self::ship_latest) must follow, if they have a lane.
    #[inline]
    pub fn append(&mut self, to: Rank, log: Range<usize>, digest: u32, needs: Clearance) {
        let (offset, len) = (self.appended[to as usize], log.len() as u64);
        self.appended[to as usize] += len;
        let Some((lane, stream)) = self.routes[to as usize] else { return };
        let lane = &mut self.lanes[usize::from(lane)];
        let stream = &mut lane.streams[usize::from(stream)];
        match stream.backlog.pieces.back_mut() {
            // A piece never crosses the end of a page, which is what `forget` goes by.
            Some(last)
                if last.needs == needs
                    && last.place.start + last.len as usize == log.start
                    && last.len + len <= LONGEST_PIECE as u64
                    && !log.start.is_multiple_of(self.page_size) =>
            {
                (last.len, last.place.digest) = (last.len + len, digest);
            }
            _ => stream.backlog.pieces.push_back(Piece {
                at: stream.origin + offset,
                len,
                needs,
                place: Place { start: log.start, digest },
            }),
        }
        if stream.backlog.pieces.len() > MOST_PIECES {
            stream.leave_to_daemon(1, &lane.memory);
        }
        lane.batched += log.len();
        lane.is_busy = true;
    }

    /// Ships what has just been appended for `to`, unless it should wait for more. Its message has `left` bytes to go.
    #[inline]
    pub fn ship_latest(&mut self, to: Rank, left: usize, cargo: &mut Cargo) {
        let Some((lane, stream)) = self.routes[to as usize] else { return };
        let lane = &mut self.lanes[usize::from(lane)];
        if left > 0 && lane.streams[usize::from(stream)].has_half_a_loan() {
            self.is_stirred = true;
            return;
        }
        let Some(batching) = &mut lane.batching else {
            lane.ship(cargo);
            return self.is_stirred |= lane.is_busy;
        };
        self.is_stirred = true;
        let now = crate::clock() - self.time_in_writes;
        let should_wait = if left == 0 {
            batching.should_wait(to, now) && lane.batched < FULL_BATCH
        } else {
            batching.note_part(now);
            lane.batched < FULL_WRITE || left < FULL_BATCH
        };
        if !should_wait {
            batching.note_written();
            lane.ship(cargo);
            self.time_in_writes = crate::clock() - now;
        }
    }

    /// Ships all that may leave. The rank is about to wait or poll, or is doing so.
    #[inline]
    pub fn ship_all(&mut self, cargo: &mut Cargo) {
        if !std::mem::take(&mut self.is_stirred) {
            return;
        }
        let mut now = None;
        for lane in &mut self.lanes {
            if let Some(batching) = &mut lane.batching {
                batching.end(|| *now.get_or_insert_with(|| crate::clock() - self.time_in_writes));
            }
            if lane.is_busy {
                lane.ship(cargo);
                self.is_stirred |= lane.is_busy;
            }
        }
    }

    /// Whether something could not be shipped when that was tried.
    #[inline]
    pub fn is_stuck(&self) -> bool {
        self.is_stirred && self.lanes.iter().any(Lane::is_stuck)
    }

    /// `None` unless long messages are stuck, and their receivers have taken anything since they were last waited for.
    /// It changes whenever any of that is shipped.
    pub fn progress(&self) -> Option<u64> {
        let stuck = self.lanes.iter().filter(|lane| lane.is_stuck()).flat_map(|lane| {
            lane.streams.iter().filter(|it| !it.backlog.pieces.is_empty() || lane.posted >> it.index & 1 == 1)
        });
        let awaited = stuck.filter(|it| it.has_long_message && it.given_up_at != Some(it.spent));
        awaited.map(|stream| stream.spent).reduce(u64::wrapping_add)
    }

    /// The rank stops waiting for the long messages that it has sent.
    pub fn end_long_messages(&mut self, is_giving_up: bool) {
        for stream in self.lanes.iter_mut().flat_map(|lane| &mut lane.streams) {
            if std::mem::take(&mut stream.has_long_message) && is_giving_up {
                stream.given_up_at = Some(stream.spent);
            }
        }
    }
}

impl Stream {
    fn leave_to_daemon(&mut self, pieces: usize, memory: &LaneMemory) {
        if let Some(last) = self.backlog.pieces.drain(..pieces).next_back() {
            memory.outlet(self.index).keep_from(last.at + last.len);
        }
    }

    /// The next bytes that may leave: their position, their place and their length.
    #[inline(always)]
    fn due(&mut self, memory: &LaneMemory, cleared: Clearance) -> Option<(u64, Place, usize)> {
        self.backlog.pieces.front()?;
        let Some(at) = memory.outlet(self.index).next() else {
            self.backlog.pieces.clear();
            return None;
        };
        let piece = self.backlog.next(at, cleared)?;
        let sent = (at - piece.at) as usize;
        Some((at, Place { start: piece.place.start + sent, ..piece.place }, piece.len as usize - sent))
    }

    /// Whether there are any, and credit for them and for `extra`.
    #[inline(always)]
    fn is_ready(&mut self, memory: &LaneMemory, cleared: Clearance, extra: u64) -> bool {
        self.due(memory, cleared).is_some_and(|(.., len)| self.can_afford(extra + cost(len)))
    }

    #[inline]
    fn can_afford(&self, cost: u64) -> bool {
        let widening = if self.width == Width::Wide { (WIDE_RING - RING) as u64 } else { 0 };
        self.spent + cost <= self.credit.saturating_add(widening)
    }

    #[inline(always)]
    fn would_lend(&self, len: usize) -> bool {
        len >= SHORTEST_LOAN && self.lends
    }

    /// Each loan costs its receiver a system call, so such a piece should wait for the next part of its message.
    fn has_half_a_loan(&self) -> bool {
        self.lends && self.backlog.pieces.back().is_some_and(|it| 2 * it.len <= LONGEST_PIECE as u64)
    }

    /// Like [`claim`](Self::claim), for the bytes that it passes over.
    fn lend(&mut self, memory: &LaneMemory, cleared: Clearance) -> Option<(u64, Loan)> {
        let (position, Place { start, digest }, len) = self.due(memory, cleared)?;
        let may_lend = self.would_lend(len) && self.can_afford(cost(CHARGED));
        if !may_lend || !memory.outlet(self.index).claim(position, len as u64) {
            return None;
        }
        self.spent += cost(CHARGED);
        self.loans.settle(self.credit);
        self.loans.add(OpenLoan { start, end: position + len as u64, spent: self.spent });
        Some((position, Loan { start, len, digest }))
    }

    /// Claims the next bytes that may leave, unless they are to be lent, and gives their frame. It must have been [prepared](prepare).
    #[inline(always)]
    fn claim<'a>(&mut self, memory: &LaneMemory, log: &'a Mapping, cleared: Clearance) -> Option<Frame<'a>> {
        let (position, Place { start, digest }, len) = self.due(memory, cleared)?;
        if self.would_lend(len)
            || !self.can_afford(cost(len))
            || !memory.outlet(self.index).claim(position, len as u64)
        {
            return None;
        }
        self.spent += cost(len);
        let bytes = log.written(start..start + len);
        Some(Frame { stream: self.index, position, carried: self.carried, digest: Some(digest), bytes })
    }

    #[inline]
    fn is_short_of_credit(&self) -> bool {
        !self.can_afford(FIRST_CREDIT / 2)
    }
}

/// Begins a write. Gives a bit for each stream that is ready to be claimed from, and any frame that must go first.
#[inline]
fn prepare<'a>(
    streams: &mut [Stream],
    memory: &LaneMemory,
    cargo: &'a mut Cargo,
) -> (u64, Option<Frame<'a>>) {
    let (cleared, mut ready, mut least) = (cargo.cleared, 0, u64::MAX);
    for stream in streams.iter_mut() {
        if stream.is_ready(memory, cleared, 0) {
            (ready, least) = (ready | 1 << stream.index, least.min(stream.cursor));
        }
    }
    if ready == 0 {
        return (0, None);
    }
    let candidates = streams.iter_mut().filter(move |stream| ready >> stream.index & 1 == 1);
    let (bytes, cursor) = match cargo.carrying.frame_or_give_up(least, Due::Cleared(cleared)) {
        Some(([], _)) => return (ready, None),
        Some(frame) => frame,
        None => {
            candidates.for_each(|stream| stream.leave_to_daemon(stream.backlog.pieces.len(), memory));
            return (0, None);
        }
    };
    let mut addressed = 0;
    for stream in candidates.filter(|stream| stream.cursor < cursor) {
        if stream.is_ready(memory, cleared, cost(bytes.len())) {
            (stream.cursor, stream.spent) = (cursor, stream.spent + cost(bytes.len()));
            count_carried(&mut stream.carried);
            addressed |= 1 << stream.index;
        } else {
            ready &= !(1 << stream.index);
        }
    }
    (ready, (addressed != 0).then_some(Frame::new(CARRIED, addressed, bytes)))
}

impl Lane {
    #[inline]
    fn is_stuck(&self) -> bool {
        self.is_busy && !self.batching.as_ref().is_some_and(|it| it.is_waiting())
    }

    #[cold]
    fn give_up(&self) {
        self.memory.note_broken();
        for stream in &self.streams {
            self.memory.outlet(stream.index).close();
        }
    }

    fn ship(&mut self, cargo: &mut Cargo) {
        self.batched = 0;
        let is_flushed = self
            .wire
            .post_all(&mut self.streams, &mut self.posted, &self.memory, cargo)
            .unwrap_or_else(|Broken| {
                self.give_up();
                true
            });
        self.batching.take_if(|_| !self.wire.is_dear());
        self.is_busy = !is_flushed || self.streams.iter().any(|stream| !stream.backlog.pieces.is_empty());
    }
}

/// Has the loop below compiled for each wire, since every short message passes through it.
trait AnyWire: Wire {
    /// Posts all that may leave, unless the wire is full. Says whether all that was posted has left.
    fn post_all(
        &mut self,
        streams: &mut [Stream],
        posted: &mut u64,
        memory: &LaneMemory,
        cargo: &mut Cargo,
    ) -> Result<bool, Broken>;
}

impl<W: Wire> AnyWire for W {
    fn post_all(
        &mut self,
        streams: &mut [Stream],
        posted: &mut u64,
        memory: &LaneMemory,
        cargo: &mut Cargo,
    ) -> Result<bool, Broken> {
        let (wire, log, cleared) = (self, cargo.log, cargo.cleared);
        'posting: while wire.flush(memory)? {
            let (shipped, mut is_any_due) = (std::mem::take(posted), false);
            for stream in streams.iter().filter(|stream| shipped >> stream.index & 1 == 1) {
                memory.outlet(stream.index).note_shipped();
            }
            for stream in streams.iter_mut() {
                let Some((.., len)) = stream.due(memory, cleared) else { continue };
                is_any_due = true;
                if stream.is_short_of_credit() {
                    stream.credit = wire.credit(stream.index, memory)?;
                    // Its credit is zero until the receiver has the lane.
                    if stream.width == Width::MayWiden && stream.credit > 0 && !stream.can_afford(cost(len)) {
                        stream.width = Width::Wide;
                        wire.post(std::iter::once(Frame::widening(stream.index)), memory)?;
                        continue 'posting;
                    }
                }
            }
            let Some((ready @ 1.., carried)) = is_any_due.then(|| prepare(streams, memory, cargo)) else {
                return Ok(true);
            };
            *posted = ready;
            let mut ready = streams.iter_mut().filter(|stream| ready >> stream.index & 1 == 1).peekable();
            let claim = || loop {
                match ready.peek_mut()?.claim(memory, log, cleared) {
                    None => _ = ready.next(),
                    frame => return frame,
                }
            };
            wire.post(carried.into_iter().chain(std::iter::from_fn(claim)), memory)?;
            for stream in streams.iter_mut().filter(|it| it.lends && *posted >> it.index & 1 == 1) {
                while let Some((position, loan)) = stream.lend(memory, cleared) {
                    let loan = loan.encode();
                    let frame =
                        Frame { carried: stream.carried, ..Frame::new(stream.index, position, &loan) };
                    wire.post(std::iter::once(frame), memory)?;
                }
            }
        }
        Ok(false)
    }
}
