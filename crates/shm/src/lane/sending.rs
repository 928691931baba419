//! The lanes on which a rank ships, straight from the pages of its sender log.

use super::frame::{Frame, LONGEST_PIECE, count_carried};
use super::grant::Socket;
use super::memory::{FIRST_CREDIT, LaneMemory, cost};
use super::wire::ring::copy_to_ring;
use super::wire::tcp::Connection;
use crate::Address;
use crate::carrying::Carrying;
use crate::layout::Mapping;
use crate::ring::Writer;
use regrow_protocol::Rank;
use regrow_protocol::carry::Due;
use regrow_protocol::lane::{Backlog, Clearance, Piece};
use std::ops::Range;

/// A batch of this many bytes gains nothing by growing, and its receiver can start on it.
const FULL_BATCH: usize = 48 << 10;
/// A stream that is further behind than this is left to the daemon.
const MOST_PIECES: usize = 4096;

/// What a rank ships from.
pub struct Cargo<'a> {
    pub log: &'a Mapping,
    pub cleared: Clearance,
    pub carrying: &'a mut Carrying,
}

/// A place is an offset in the sender log.
pub struct Stream {
    pub index: usize,
    /// The position of this incarnation's first byte.
    origin: u64,
    pub backlog: Backlog<usize>,
    pub credit: u64,
    spent: u64,
    /// What it has had of the rank's table, and in how many frames.
    cursor: u64,
    carried: u16,
}

enum Way {
    Rings(Vec<(Writer, Address)>),
    Socket(Box<Connection>),
}

struct Lane {
    streams: Vec<Stream>,
    way: Way,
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
        }
    }

    pub fn memories(&self) -> impl Iterator<Item = &LaneMemory> + Clone {
        self.lanes.iter().map(|lane| &lane.memory)
    }

    pub fn sockets(&self) -> impl Iterator<Item = &Socket> + Clone {
        self.lanes
            .iter()
            .filter_map(|lane| if let Way::Socket(it) = &lane.way { Some(&it.socket) } else { None })
    }

    pub fn add(
        &mut self,
        memory: LaneMemory,
        to: &[Option<(Rank, u64)>],
        socket: Option<Socket>,
        doorbells: Vec<Address>,
    ) {
        let mut streams = Vec::new();
        for (index, (rank, origin)) in to.iter().enumerate().filter_map(|(index, to)| Some((index, (*to)?))) {
            self.routes[rank as usize] = Some((self.lanes.len() as u8, streams.len() as u8));
            memory.outlet(index).keep_from(origin + self.appended[rank as usize]);
            streams.push(Stream {
                index,
                origin,
                backlog: Backlog::default(),
                credit: 0,
                spent: 0,
                cursor: 0,
                carried: 0,
            });
        }
        let way = match socket {
            Some(socket) => Way::Socket(Box::new(Connection::new(socket))),
            // SAFETY: the memory is kept beside the rings, and this rank is their sender.
            None => Way::Rings(
                (0..).zip(doorbells).map(|(at, it)| (unsafe { memory.ring(at) }.writer(), it)).collect(),
            ),
        };
        self.lanes.push(Lane { streams, way, is_busy: false, memory });
    }

    /// Their mappings and sockets did not come back.
    pub fn discard_after_restore(self) {
        for lane in self.lanes {
            if let Way::Socket(connection) = lane.way {
                std::mem::forget(connection.socket);
            }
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
        for lane in self.lanes.iter_mut().filter(|lane| lane.is_busy) {
            for stream in &mut lane.streams {
                let stale = stream.backlog.pieces.iter().rposition(|piece| log.contains(&piece.place));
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
    pub fn has_lane_to(&self, to: Rank) -> bool {
        self.routes[to as usize].is_some()
    }

    /// Takes note of bytes that are now in the log, and says whether they have a lane.
    #[inline]
    pub fn append(&mut self, to: Rank, log: Range<usize>, needs: Clearance) -> bool {
        let (offset, len) = (self.appended[to as usize], log.len() as u64);
        self.appended[to as usize] += len;
        let Some((lane, stream)) = self.routes[to as usize] else { return false };
        let lane = &mut self.lanes[usize::from(lane)];
        let stream = &mut lane.streams[usize::from(stream)];
        match stream.backlog.pieces.back_mut() {
            // A piece never crosses the end of a page, which is what `forget` goes by.
            Some(last)
                if last.needs == needs
                    && last.place + last.len as usize == log.start
                    && !log.start.is_multiple_of(self.page_size) =>
            {
                last.len += len;
            }
            _ => stream.backlog.pieces.push_back(Piece {
                at: stream.origin + offset,
                len,
                needs,
                place: log.start,
            }),
        }
        if stream.backlog.pieces.len() > MOST_PIECES {
            stream.leave_to_daemon(1, &lane.memory);
        }
        if let Way::Socket(connection) = &mut lane.way {
            connection.batched += log.len();
        }
        (lane.is_busy, self.is_stirred) = (true, true);
        true
    }

    /// Ships what has just been appended for `to`, unless it should wait for more. `is_whole` ends a message.
    #[inline]
    pub fn ship_latest(&mut self, to: Rank, is_whole: bool, cargo: &mut Cargo) {
        let Some((lane, _)) = self.routes[to as usize] else { return };
        let lane = &mut self.lanes[usize::from(lane)];
        if let Way::Socket(it) = &mut lane.way {
            if !is_whole {
                it.batching.note_part(crate::clock);
            }
            let may_wait = !is_whole || it.batching.should_wait(to, crate::clock());
            if may_wait && it.batched < FULL_BATCH {
                return;
            }
        }
        lane.ship(cargo);
        if let Way::Socket(connection) = &mut lane.way {
            connection.batching.note_written(crate::clock());
        }
    }

    /// Ships all that may leave. The rank is about to wait or poll, or is doing so.
    #[inline]
    pub fn ship_all(&mut self, cargo: &mut Cargo) {
        if !std::mem::take(&mut self.is_stirred) {
            return;
        }
        for lane in &mut self.lanes {
            if let Way::Socket(connection) = &mut lane.way {
                connection.batching.end(crate::clock);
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
        let is_batching = |lane: &Lane| matches!(&lane.way, Way::Socket(it) if it.batching.is_waiting());
        self.is_stirred && self.lanes.iter().any(|lane| lane.is_busy && !is_batching(lane))
    }
}

impl Stream {
    fn leave_to_daemon(&mut self, pieces: usize, memory: &LaneMemory) {
        if let Some(last) = self.backlog.pieces.drain(..pieces).next_back() {
            memory.outlet(self.index).keep_from(last.at + last.len);
        }
    }

    /// The next bytes that may leave, if there is credit for them and for `extra`: their position and their place in the log.
    #[inline]
    fn next(&mut self, memory: &LaneMemory, cleared: Clearance, extra: u64) -> Option<(u64, Range<usize>)> {
        self.backlog.pieces.front()?;
        let Some(at) = memory.outlet(self.index).next() else {
            self.backlog.pieces.clear();
            return None;
        };
        let piece = self.backlog.next(at, cleared)?;
        let len = LONGEST_PIECE.min((piece.at + piece.len - at) as usize);
        let start = piece.place + (at - piece.at) as usize;
        (self.spent + extra + cost(len) <= self.credit).then_some((at, start..start + len))
    }

    /// Claims the next bytes that may leave, and gives their frame and their place in the log. It must be [ready](prepare).
    #[inline]
    pub fn claim<'a>(
        &mut self,
        memory: &LaneMemory,
        log: &'a Mapping,
        cleared: Clearance,
    ) -> Option<(Frame<'a>, Range<usize>)> {
        let (position, place) = self.next(memory, cleared, 0)?;
        if !memory.outlet(self.index).claim(position, place.len() as u64) {
            return None;
        }
        self.spent += cost(place.len());
        Some((
            Frame { stream: self.index, position, carried: self.carried, bytes: log.written(place.clone()) },
            place,
        ))
    }

    pub fn is_short_of_credit(&self) -> bool {
        self.credit < self.spent + FIRST_CREDIT / 2
    }
}

/// Begins a write. Gives a bit for each stream that is ready to be claimed from, and any frame that must go first.
#[inline]
pub fn prepare<'a>(
    streams: &mut [Stream],
    memory: &LaneMemory,
    cargo: &'a mut Cargo,
) -> (u64, Option<Frame<'a>>) {
    let (cleared, mut ready, mut least) = (cargo.cleared, 0, u64::MAX);
    for stream in streams.iter_mut() {
        if stream.next(memory, cleared, 0).is_some() {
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
        if stream.next(memory, cleared, cost(bytes.len())).is_some() {
            (stream.cursor, stream.spent) = (cursor, stream.spent + cost(bytes.len()));
            count_carried(&mut stream.carried);
            addressed |= 1 << stream.index;
        } else {
            ready &= !(1 << stream.index);
        }
    }
    (ready, (addressed != 0).then_some(Frame::of_carried(addressed, bytes)))
}

impl Lane {
    fn ship(&mut self, cargo: &mut Cargo) {
        let Lane { streams, way, memory, .. } = self;
        let is_stuck = match way {
            Way::Rings(rings) => {
                for stream in streams.iter_mut().filter(|stream| !stream.backlog.pieces.is_empty()) {
                    let (ring, receiver) = &mut rings[stream.index];
                    copy_to_ring(stream, ring, receiver, memory, cargo);
                }
                false
            }
            Way::Socket(connection) => {
                if connection.ship(streams, memory, cargo).is_err() {
                    memory.note_broken();
                    streams.iter().for_each(|stream| _ = memory.outlet(stream.index).close());
                }
                !connection.unwritten.is_empty()
            }
        };
        self.is_busy = is_stuck || self.streams.iter().any(|stream| !stream.backlog.pieces.is_empty());
    }
}
