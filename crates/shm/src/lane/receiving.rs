//! The lanes that bring streams to a rank. While it waits, it reads their sockets for their other receivers too.

use super::frame::{CARRIED, Frame, HEADER, count_carried};
use super::grant::Socket;
use super::memory::{FIRST_CREDIT, LaneMemory, MOST_STREAMS, RING, cost};
use crate::Address;
use crate::carrying::Carrying;
use crate::ring::{Corrupt, Reader, Writer};
use crate::{fd, sync};
use regrow_protocol::lane::{Fit, Merger};
use regrow_protocol::rank::Report;
use regrow_protocol::{Mark, Rank};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags};
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

/// Credit is given back in steps of this size. If that takes a write, it is left for a moment with nothing else to do,
/// until twice as much is owed.
const CREDIT_STEP: u64 = RING as u64 / 4;
const LONGEST_READ: usize = 128 << 10;

struct Lane {
    source: Rank,
    index: usize,
    ring: Reader,
    /// A copy of the oldest frame in the ring. Other ranks could change the original after it was checked.
    oldest: Vec<u8>,
    /// Once that has been checked: its position in the stream, if it is a piece, and where the ring goes on.
    checked: Option<(Option<u64>, u64)>,
    /// Counts the frames of carried receipts that have been kept.
    carried: u16,
    /// Whether the oldest piece in the ring cannot be taken yet.
    is_blocked: bool,
    /// The credit that the sender could have, and what was last put in the lane's memory.
    credit: u64,
    credit_given: u64,
    connection: Option<Connection>,
    memory: LaneMemory,
}

struct Connection {
    socket: Socket,
    has_ended: bool,
    rings: Vec<(Writer, Address)>,
}

pub struct IncomingLanes {
    lanes: Vec<Lane>,
    /// The lane that is looked at first, so that none is starved.
    turn: usize,
    pub merger: Merger,
    buffer: Vec<u8>,
    /// The sockets that are still open, and the lane of each.
    polled: Vec<PollFd<'static>>,
    polled_lanes: Vec<usize>,
    /// Sockets of other kinds, which are polled after those.
    others: Vec<PollFd<'static>>,
    is_poll_refused: bool,
}

impl IncomingLanes {
    pub fn new(ranks: u32) -> IncomingLanes {
        IncomingLanes {
            lanes: Vec::new(),
            turn: 0,
            merger: Merger::new(ranks),
            buffer: Vec::new(),
            polled: Vec::new(),
            polled_lanes: Vec::new(),
            others: Vec::new(),
            is_poll_refused: false,
        }
    }

    pub fn memories(&self) -> impl Iterator<Item = &LaneMemory> + Clone {
        self.lanes.iter().map(|lane| &lane.memory)
    }

    pub fn sockets(&self) -> impl Iterator<Item = &Socket> + Clone {
        self.lanes.iter().filter_map(|lane| Some(&lane.connection.as_ref()?.socket))
    }

    pub fn has_lane_from(&self, source: Rank) -> bool {
        self.lanes.iter().any(|lane| lane.source == source)
    }

    pub fn add(
        &mut self,
        memory: LaneMemory,
        source: Rank,
        index: usize,
        socket: Option<Socket>,
        doorbells: Vec<Address>,
    ) {
        // SAFETY: the memory is kept beside the rings. This rank reads its own, and writes only in `try_reading`.
        let ring = |index| unsafe { memory.ring(index) };
        let rings = (0..).zip(doorbells).map(|(index, doorbell)| (ring(index).writer(), doorbell));
        let connection = socket.map(|socket| Connection { socket, has_ended: false, rings: rings.collect() });
        if connection.is_some() {
            self.buffer.resize(LONGEST_READ, 0);
        }
        let (ring, credit) = (ring(index).reader(), FIRST_CREDIT);
        let mut lane = Lane {
            source,
            index,
            ring,
            oldest: Vec::new(),
            checked: None,
            carried: 0,
            is_blocked: false,
            credit,
            credit_given: 0,
            connection,
            memory,
        };
        lane.give_credit();
        self.lanes.push(lane);
        self.list_sockets();
    }

    /// Their mappings and sockets did not come back.
    pub fn discard_after_restore(self) {
        self.lanes
            .into_iter()
            .for_each(|lane| std::mem::forget((lane.connection.map(|it| it.socket), lane.memory)));
    }

    pub fn drop_retired(&mut self) {
        self.lanes.retain(|lane| !lane.memory.is_retired());
        self.list_sockets();
    }

    fn list_sockets(&mut self) {
        let open = self.lanes.iter().enumerate().filter_map(|(index, lane)| {
            let socket = lane.connection.as_ref().filter(|connection| !connection.has_ended)?.socket.number();
            Some((PollFd::from_borrowed_fd(fd::inherited(socket), PollFlags::IN), index))
        });
        (self.polled, self.polled_lanes) = open.unzip();
        self.polled.extend_from_slice(&self.others);
    }

    /// Has these polled too, in place of any before, so that a look stays one system call.
    pub fn poll_too<'a>(&mut self, sockets: impl Iterator<Item = &'a Socket>) {
        self.others =
            sockets.map(|it| PollFd::from_borrowed_fd(fd::inherited(it.number()), PollFlags::IN)).collect();
        self.list_sockets();
    }

    /// Which of those may have had something at the last [`read_sockets`](Self::read_sockets).
    #[inline]
    pub fn others_ready(&self) -> impl Iterator<Item = usize> {
        let others = self.polled[self.polled_lanes.len()..].iter().enumerate();
        others.filter(|(_, it)| self.is_poll_refused || !it.revents().is_empty()).map(|(index, _)| index)
    }

    #[inline]
    pub fn note_report(&mut self, report: &Report) {
        if self.merger.note_report(report) {
            self.lanes.iter_mut().for_each(|lane| lane.is_blocked = false);
        }
    }

    /// Passes the next piece of some stream to `consume`, or gives that back.
    #[inline]
    pub fn take<T, F: FnOnce(Rank, &[u8], Mark) -> T>(
        &mut self,
        carrying: &mut Carrying,
        consume: F,
    ) -> Option<T> {
        for _ in 0..self.lanes.len() {
            self.turn = if self.turn + 1 < self.lanes.len() { self.turn + 1 } else { 0 };
            let lane = &mut self.lanes[self.turn];
            lane.is_blocked = false;
            while let Some((at, next)) =
                lane.peek().inspect_err(|_| lane.memory.note_broken()).unwrap_or_else(|_| {
                    lane.is_blocked = true;
                    None
                })
            {
                let bytes = &lane.oldest[HEADER..];
                let len = bytes.len();
                let Some(at) = at else {
                    // In a lane that is broken, an earlier frame may be missing.
                    let is_open =
                        || !lane.memory.is_broken() && lane.memory.stream(lane.index).inlet.is_open();
                    if !carrying.keep(bytes, is_open) {
                        lane.memory.note_broken();
                        lane.is_blocked = true;
                        break;
                    }
                    count_carried(&mut lane.carried);
                    lane.pass(next, len);
                    continue;
                };
                match self.merger.fit(lane.source, at, bytes) {
                    Fit::Stale => lane.pass(next, len),
                    Fit::Next(fresh, end) if lane.memory.stream(lane.index).inlet.commit(end) => {
                        self.merger.advance(lane.source, end);
                        let consumed = consume(lane.source, fresh, end);
                        lane.pass(next, len);
                        return Some(consumed);
                    }
                    Fit::Early | Fit::Next(..) => {
                        lane.is_blocked = true;
                        break;
                    }
                }
            }
        }
        None
    }

    /// Whether a ring has something that was not there at the last [`take`](Self::take).
    #[inline]
    pub fn has_mail(&mut self) -> bool {
        self.lanes.iter_mut().any(|lane| !lane.is_blocked && lane.ring.refresh())
    }

    /// Moves what the sockets have into the rings.
    #[inline]
    pub fn read_sockets(&mut self) {
        // Unlike a read, a poll does not take the socket's lock, which an arriving packet needs.
        if self.polled.is_empty() {
            return;
        }
        // It fails if the program has lowered its limit on descriptors below their number, and then all are tried.
        let ready = rustix::event::poll(&mut self.polled, Some(&Timespec::default()));
        self.is_poll_refused = ready.is_err();
        if !matches!(ready, Ok(1..)) {
            let mut lanes = self.polled_lanes.iter().map(|&index| &self.lanes[index]);
            lanes.find(|lane| lane.untold() >= CREDIT_STEP).into_iter().for_each(Lane::tell_credit);
        }
        if ready == Ok(0) {
            return;
        }
        let mut has_ended = false;
        for (_, &index) in self
            .polled
            .iter()
            .zip(&self.polled_lanes)
            .filter(|(it, _)| ready.is_err() || !it.revents().is_empty())
        {
            let Lane { connection: Some(connection), memory, index: own, .. } = &mut self.lanes[index] else {
                continue;
            };
            memory.try_reading(&mut self.buffer, |buffer, unfinished| {
                connection.read(memory, *own, buffer, unfinished).unwrap_or_else(|Corrupt| {
                    // Whatever follows a bad frame fails its check, or is a piece with a true position.
                    memory.note_broken();
                    (connection.has_ended, has_ended) = (true, true);
                    0..0
                })
            });
        }
        if has_ended {
            self.list_sockets();
        }
    }

    /// Asks to be woken by whoever writes to a ring. Look once more after this.
    pub fn doze(&self) {
        self.lanes.iter().for_each(|lane| lane.memory.stream(lane.index).receiver.doze());
    }

    pub fn rise(&self) {
        self.lanes.iter().for_each(|lane| lane.memory.stream(lane.index).receiver.rise());
    }

    pub fn polled(&self) -> &[PollFd<'static>] {
        &self.polled
    }
}

impl Lane {
    #[inline]
    fn peek(&mut self) -> Result<Option<(Option<u64>, u64)>, Corrupt> {
        if self.checked.is_none()
            && let Some((record, next)) = self.ring.peek()?
        {
            record.clone_into(&mut self.oldest);
            let mut rest = &self.oldest[..];
            let frame = Frame::split_off(&mut rest, MOST_STREAMS)?;
            let frame = frame.filter(|frame| frame.streams() >> self.index & 1 == 1 && rest.is_empty());
            let at = match frame.ok_or(Corrupt)? {
                Frame { stream: CARRIED, .. } => None,
                Frame { position, carried, .. } if carried == self.carried => Some(position),
                _ => return Err(Corrupt),
            };
            self.checked = Some((at, next));
        }
        Ok(self.checked)
    }

    #[inline]
    fn pass(&mut self, next: u64, len: usize) {
        self.checked = None;
        self.ring.advance(next);
        self.credit += cost(len);
        if self.credit >= self.credit_given + CREDIT_STEP / 4 {
            self.give_credit();
        }
    }

    fn give_credit(&mut self) {
        self.credit_given = self.credit;
        self.memory.stream(self.index).credit().store(self.credit, Release);
        if self.connection.is_some() && self.untold() >= 2 * CREDIT_STEP {
            self.tell_credit();
        }
    }

    fn untold(&self) -> u64 {
        self.credit_given.saturating_sub(self.memory.stream(self.index).credit_told().load(Relaxed))
    }

    /// One write does for all the lane's streams.
    fn tell_credit(&self) {
        let Some(Connection { socket, rings, .. }) = &self.connection else { return };
        self.memory.try_locked(|| {
            let mut frames = [[0; HEADER]; MOST_STREAMS];
            for (index, frame) in frames.iter_mut().enumerate().take(rings.len()) {
                let credit = self.memory.stream(index).credit().load(Acquire);
                self.memory.stream(index).credit_told().store(credit, Relaxed);
                *frame = Frame { stream: index, position: credit, carried: 0, bytes: &[] }.header();
            }
            let frames = frames[..rings.len()].as_flattened();
            if rustix::net::send(socket, frames, SendFlags::DONTWAIT | SendFlags::NOSIGNAL)
                != Ok(frames.len())
            {
                self.memory.note_broken();
            }
        });
    }
}

impl Connection {
    /// Returns the part of `buffer` that is not a whole frame yet.
    fn read(
        &mut self,
        memory: &LaneMemory,
        own: usize,
        buffer: &mut [u8],
        unfinished: usize,
    ) -> Result<std::ops::Range<usize>, Corrupt> {
        let end = match rustix::net::recv(self.socket.as_fd(), &mut buffer[unfinished..], RecvFlags::DONTWAIT)
        {
            Ok((len @ 1.., _)) => unfinished + len,
            Err(Errno::AGAIN | Errno::INTR) => unfinished,
            Ok(_) | Err(_) => return Err(Corrupt),
        };
        let (mut rest, mut stirred) = (&buffer[..end], 0u64);
        while let (unsplit, Some(frame)) = (rest, Frame::split_off(&mut rest, self.rings.len())?) {
            let mut streams = frame.streams();
            stirred |= streams;
            while streams != 0 {
                let (ring, _) = &mut self.rings[streams.trailing_zeros() as usize];
                ring.resume();
                if !ring.push([&unsplit[..HEADER + frame.bytes.len()]]) {
                    return Err(Corrupt);
                }
                streams &= streams - 1;
            }
        }
        for (index, (_, doorbell)) in self.rings.iter().enumerate() {
            if stirred >> index & 1 == 1 && index != own && memory.stream(index).receiver.ring() {
                sync::wake_rank(doorbell, fd::inherited(fd::WAKE));
            }
        }
        Ok(end - rest.len()..end)
    }
}
