//! The lanes that bring streams to a rank. While it waits, it reads their sockets for their other receivers too.

use super::frame::{CARRIED, Frame, count_carried};
use super::grant::Socket;
use super::loan::{CHARGED, Loan};
use super::memory::{FIRST_CREDIT, LaneMemory, MOST_STREAMS, RING, WIDE_RING, cost};
use super::wire::inflow::{Aside, Inflow, LONGEST_READ};
use super::wire::ring::Rings;
use crate::carrying::Carrying;
use crate::ring::{Corrupt, Reader};
use crate::{Address, fd};
use regrow_crc::{copy_and_crc, crc};
use regrow_protocol::lane::{Fit, Merger};
use regrow_protocol::rank::{Arrival, Report};
use regrow_protocol::{Mark, Rank};
use rustix::event::{PollFd, PollFlags, Timespec};
use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, Release};

/// A lane that has brought this much at once has long frames, which should be spared its ring from the start.
const LONG_READ: usize = 8 << 10;
/// Beyond this the processor fetches ahead by itself.
const MOST_PREFETCHED: u64 = 2 << 10;
/// A poll takes as long as its sockets are many, and a connection has nothing until its run of datagrams ends.
/// So it is left out of this many polls in a row.
const QUICK_POLLS: u32 = 7;

struct Lane {
    source: Rank,
    index: usize,
    ring: Reader,
    is_wide: bool,
    /// Frames are checked and taken only from a copy, since other ranks could change them in the ring.
    private: Vec<u8>,
    /// The whole frames in that which have yet to be taken. They come before any in the ring, and some may be for other streams.
    untaken: Range<usize>,
    /// Counts the frames of carried receipts that have been kept.
    carried: u16,
    /// Whether the oldest piece cannot be taken yet.
    is_blocked: bool,
    /// The credit that the sender could have, and what was last put in the lane's memory.
    credit: u64,
    credit_given: u64,
    inflow: Option<Inflow>,
    /// The sender's log, to read [loans](super::loan) from.
    log: Option<Socket>,
    memory: LaneMemory,
}

pub struct IncomingLanes {
    lanes: Vec<Lane>,
    /// The lane that is looked at first, so that none is starved.
    turn: usize,
    /// How many more lanes had mail when all were last looked at.
    fetched: usize,
    pub merger: Merger,
    buffer: Vec<u8>,
    /// The sockets of the latest poll. For each, its lane and its place among that lane's sockets.
    polled: Vec<PollFd<'static>>,
    polled_lanes: Vec<(usize, usize)>,
    /// How many more polls may leave out the connections of lanes that are in a run of datagrams.
    quick_polls: u32,
    /// Sockets of other kinds, which are polled after those.
    others: Vec<PollFd<'static>>,
    is_poll_refused: bool,
    /// The lanes that may have windows, each with whether its sockets are polled, and whether any had something at the last look.
    with_windows: Vec<(usize, bool)>,
    has_read_window: bool,
}

impl IncomingLanes {
    pub fn new(ranks: u32) -> IncomingLanes {
        IncomingLanes {
            lanes: Vec::new(),
            turn: 0,
            fetched: 0,
            merger: Merger::new(ranks),
            buffer: Vec::new(),
            polled: Vec::new(),
            polled_lanes: Vec::new(),
            quick_polls: 0,
            others: Vec::new(),
            is_poll_refused: false,
            with_windows: Vec::new(),
            has_read_window: false,
        }
    }

    pub fn memories(&self) -> impl Iterator<Item = &LaneMemory> + Clone {
        self.lanes.iter().map(|lane| &lane.memory)
    }

    pub fn sockets(&self) -> impl Iterator<Item = &Socket> + Clone {
        self.lanes
            .iter()
            .flat_map(|lane| lane.inflow.as_ref().map_or([lane.log.as_ref(), None], Inflow::sockets))
            .flatten()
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
        log: Option<Socket>,
        doorbells: Vec<Address>,
    ) {
        // SAFETY: the memory is kept beside the rings. This rank reads its own, and writes only in `try_reading`.
        let (ring, rings) = unsafe { (memory.ring(index, false).reader(), Rings::new(&memory, doorbells)) };
        let inflow = socket.map(|socket| Inflow::new(socket, rings, index, &memory));
        if inflow.is_some() {
            self.buffer.resize(LONGEST_READ, 0);
        }
        memory.stream(index).takes_loans().store(log.is_some().into(), Relaxed);
        let mut lane = Lane {
            source,
            index,
            ring,
            is_wide: false,
            private: Vec::new(),
            untaken: 0..0,
            carried: 0,
            is_blocked: false,
            credit: FIRST_CREDIT,
            credit_given: 0,
            inflow,
            log,
            memory,
        };
        lane.give_credit();
        self.lanes.push(lane);
        self.list_sockets();
    }

    /// Their mappings and sockets did not come back.
    pub fn discard_after_restore(self) {
        for lane in self.lanes {
            lane.inflow.into_iter().for_each(Inflow::discard_after_restore);
            std::mem::forget((lane.log, lane.memory));
        }
    }

    pub fn add_datagrams(&mut self, source: Rank, socket: Socket) {
        if let Some(Lane { inflow: Some(inflow), memory, .. }) =
            self.lanes.iter_mut().find(|it| it.source == source)
        {
            inflow.set_datagrams(Some(socket), memory);
            self.list_sockets();
        }
    }

    /// Closes one socket of datagrams. Says whether there was any.
    pub fn close_datagrams(&mut self) -> bool {
        let mut inflows =
            self.lanes.iter_mut().filter_map(|lane| Some((lane.inflow.as_mut()?, &lane.memory)));
        let Some((inflow, memory)) = inflows.rfind(|(it, _)| it.sockets()[1].is_some()) else { return false };
        inflow.set_datagrams(None, memory);
        self.list_sockets();
        true
    }

    /// Closes one sender's log at each step, and gives its lane.
    pub fn close_logs(&mut self) -> impl Iterator<Item = &LaneMemory> {
        self.lanes.iter_mut().filter_map(|lane| lane.log.take().map(|_| &lane.memory))
    }

    pub fn drop_retired(&mut self) {
        self.lanes.retain(|lane| !lane.memory.is_retired());
        self.list_sockets();
    }

    fn list_sockets(&mut self) {
        self.quick_polls = 0;
        self.list_for_poll();
        let has_windows =
            |&index: &usize| self.lanes[index].inflow.as_ref().is_some_and(Inflow::may_have_windows);
        let with_windows = (0..self.lanes.len()).filter(has_windows);
        let is_polled = |index| self.polled_lanes.iter().any(|&(lane, _)| lane == index);
        self.with_windows = with_windows.map(|index| (index, is_polled(index))).collect();
    }

    #[inline]
    fn list_for_poll(&mut self) {
        self.polled.clear();
        self.polled_lanes.clear();
        for (index, Lane { inflow, memory, .. }) in self.lanes.iter().enumerate() {
            let Some(inflow) = inflow else { continue };
            let is_quick = self.quick_polls > 0 && inflow.sockets()[1].is_some() && memory.is_in_run();
            for (place, socket) in inflow.polled(memory).enumerate().skip(is_quick.into()) {
                self.polled.push(PollFd::from_borrowed_fd(fd::inherited(socket.number()), PollFlags::IN));
                self.polled_lanes.push((index, place));
            }
        }
        self.polled.extend_from_slice(&self.others);
    }

    /// Has these polled too, in place of any before, so that a look stays one system call.
    pub fn poll_too<'a>(&mut self, sockets: impl Iterator<Item = &'a Socket>) {
        self.others =
            sockets.map(|it| PollFd::from_borrowed_fd(fd::inherited(it.number()), PollFlags::IN)).collect();
        self.list_sockets();
    }

    /// For each of those, whether it may have had something at the last [`read_sockets`](Self::read_sockets).
    #[inline]
    pub fn others_ready(&self) -> impl Iterator<Item = bool> {
        self.polled[self.polled_lanes.len()..]
            .iter()
            .map(|it| self.is_poll_refused || !it.revents().is_empty())
    }

    /// Whether any socket had something then, if only for another rank.
    #[inline]
    pub fn found_socket_ready(&self) -> bool {
        self.has_read_window || self.polled.iter().any(|it| !it.revents().is_empty())
    }

    #[inline]
    pub fn note_report(&mut self, report: &Report) {
        if self.merger.note_report(report) {
            self.lanes.iter_mut().for_each(|lane| lane.is_blocked = false);
        }
    }

    /// Passes the next piece of some stream to `consume`.
    #[inline]
    pub fn take<T>(&mut self, carrying: &mut Carrying, consume: impl FnOnce(Arrival) -> T) -> Option<T> {
        // What other cores have written arrives together, and while the first of it is being taken.
        if self.fetched == 0 {
            self.fetched = self.lanes.iter_mut().map(Lane::fetch).filter(|&has_mail| has_mail).count();
        }
        self.fetched = self.fetched.checked_sub(1)?;
        for _ in 0..self.lanes.len() {
            self.turn = if self.turn + 1 < self.lanes.len() { self.turn + 1 } else { 0 };
            let lane = &mut self.lanes[self.turn];
            lane.is_blocked = false;
            if !lane.has_mail() {
                continue;
            }
            match lane.next_piece(&mut self.merger, carrying) {
                Ok(Some((fresh, end))) => {
                    let bytes = &lane.private[fresh];
                    return Some(consume(Arrival { source: lane.source, bytes, end, is_digested: true }));
                }
                Ok(None) => {}
                Err(Corrupt) => {
                    lane.memory.note_broken();
                    lane.is_blocked = true;
                }
            }
        }
        None
    }

    /// See [`Port::take_into`](regrow_protocol::rank::Port::take_into).
    pub fn take_into(&mut self, source: Rank, mut room: &mut [u8]) -> Option<Mark> {
        let lane = self.lanes.iter_mut().find(|it| it.source == source)?;
        std::iter::from_fn(|| lane.take_into(&mut self.merger, &mut room)).last()
    }

    /// Whether a lane has something that was not there at the last [`take`](Self::take).
    #[inline]
    pub fn has_mail(&mut self) -> bool {
        self.lanes.iter_mut().any(Lane::has_mail)
    }

    /// If so, nothing wakes the rank for some of its mail.
    #[inline]
    pub fn may_have_windows(&self) -> bool {
        !self.with_windows.is_empty()
    }

    #[inline]
    pub fn has_mail_in_window(&self) -> bool {
        self.with_windows.iter().any(|&(index, _)| self.lanes[index].has_mail_in_window())
    }

    fn read_windows(&mut self) {
        let mut has_changed = false;
        self.has_read_window = false;
        for &(index, is_polled) in &self.with_windows {
            let lane = &mut self.lanes[index];
            if lane.has_mail_in_window() {
                has_changed |= lane.read_sockets([false; 2], &mut self.buffer).is_err();
                self.has_read_window = true;
            } else if !self.has_read_window && lane.owes_credit() {
                lane.tell_credit();
            }
            has_changed |=
                is_polled && lane.inflow.as_ref().is_some_and(|it| it.has_left_sockets(&lane.memory));
        }
        if has_changed {
            self.list_sockets();
        }
    }

    /// Moves what the sockets and the windows have into the rings.
    #[inline]
    pub fn read_sockets(&mut self) {
        if self.may_have_windows() {
            self.read_windows();
        }
        // Unlike a read, a poll does not take the socket's lock, which an arriving packet needs.
        if self.polled.is_empty() {
            return;
        }
        // A list for the first quick poll does for the others.
        if self.quick_polls.is_multiple_of(QUICK_POLLS) {
            self.list_for_poll();
        }
        self.quick_polls = self.quick_polls.checked_sub(1).unwrap_or(QUICK_POLLS);
        // It fails if the program has lowered its limit on descriptors below their number, and then all are tried.
        let ready = rustix::event::poll(&mut self.polled, Some(&Timespec::default()));
        self.is_poll_refused = ready.is_err();
        if !matches!(ready, Ok(1..)) {
            let mut lanes = self.polled_lanes.iter().map(|&(index, _)| &self.lanes[index]);
            lanes.find(|lane| lane.owes_credit()).into_iter().for_each(Lane::tell_credit);
        }
        if ready == Ok(0) {
            return;
        }
        let mut has_ended = false;
        let mut are_ready = self.polled.iter().map(|it| ready.is_err() || !it.revents().is_empty());
        for sockets in self.polled_lanes.chunk_by(|one, other| one.0 == other.0) {
            let mut ready = [false; 2];
            sockets.iter().for_each(|&(_, place)| ready[place] = are_ready.next() == Some(true));
            if ready != [false; 2] {
                has_ended |= self.lanes[sockets[0].0].read_sockets(ready, &mut self.buffer).is_err();
            }
        }
        if has_ended {
            self.list_sockets();
        }
    }

    /// Asks to be woken by whoever writes to a ring. Look once more after this. False if a sender may have missed that,
    /// so that the rank must [look again soon](crate::doorbell::Doorbell::ring_after_notice).
    pub fn doze(&self) -> bool {
        self.lanes.iter().for_each(|lane| lane.memory.stream(lane.index).receiver.doze());
        !self.lanes.iter().any(|lane| lane.memory.outlet(lane.index).is_under_way())
    }

    pub fn rise(&self) {
        self.lanes.iter().for_each(|lane| lane.memory.stream(lane.index).receiver.rise());
    }

    pub fn has_sockets(&self) -> bool {
        !self.polled.is_empty()
    }

    /// All that are still open.
    pub fn polled(&mut self) -> &[PollFd<'static>] {
        self.quick_polls = 0;
        self.list_for_poll();
        &self.polled
    }
}

impl Lane {
    #[inline]
    fn has_mail(&mut self) -> bool {
        self.ring.prefetch(0);
        !self.is_blocked && (!self.untaken.is_empty() || self.ring.refresh())
    }

    #[inline]
    fn has_mail_in_window(&self) -> bool {
        self.inflow.as_ref().is_some_and(|it| it.has_mail_in_window(&self.memory))
    }

    /// Starts to fetch its mail, and says whether there is any.
    #[inline]
    fn fetch(&mut self) -> bool {
        self.is_blocked = false;
        self.has_mail().then(|| self.ring.prefetch(MOST_PREFETCHED)).is_some()
    }

    /// Commits the next fresh bytes of the stream. Gives their place in `private`, and the mark at their end.
    #[inline]
    fn next_piece(
        &mut self,
        merger: &mut Merger,
        carrying: &mut Carrying,
    ) -> Result<Option<(Range<usize>, Mark)>, Corrupt> {
        while !self.untaken.is_empty() || self.copy_from_ring()? {
            let mut rest = &self.private[self.untaken.clone()];
            let frame = Frame::split_off(&mut rest, MOST_STREAMS)?.ok_or(Corrupt)?;
            let (len, next) = (frame.bytes.len(), self.untaken.end - rest.len());
            let inlet = &self.memory.stream(self.index).inlet;
            if frame.streams() >> self.index & 1 == 0 {
                self.untaken.start = next;
            } else if frame.is_widening() {
                // SAFETY: as in `add`.
                self.ring = unsafe { self.memory.ring(self.index, true) }.reader();
                (self.is_wide, self.untaken.start) = (true, next);
            } else if frame.stream == CARRIED {
                // In a lane that is broken, an earlier frame may be missing.
                let is_open = || !self.memory.is_broken() && inlet.is_open();
                if frame.digest.is_some() || !carrying.keep(frame.bytes, is_open) {
                    return Err(Corrupt);
                }
                count_carried(&mut self.carried);
                self.pass(next, len);
            } else {
                let Frame { position, carried, .. } = frame;
                let (piece, digest, len) = match Loan::in_frame(&frame) {
                    None => (next - len..next, frame.digest, len),
                    Some(loan) => (self.borrow(loan, position, merger)?, Some(loan.digest), CHARGED),
                };
                match merger.fit(self.source, position, &self.private[piece.clone()]) {
                    _ if carried != self.carried => return Err(Corrupt),
                    Fit::Stale => self.pass(next, len),
                    Fit::Next(_, end) if digest != Some(end.digest as u32) => return Err(Corrupt),
                    Fit::Next(fresh, end) if self.memory.stream(self.index).inlet.commit(end) => {
                        let fresh = piece.end - fresh.len()..piece.end;
                        merger.advance(self.source, end);
                        self.pass(next, len);
                        return Ok(Some((fresh, end)));
                    }
                    Fit::Early | Fit::Next(..) => {
                        self.is_blocked = true;
                        break;
                    }
                }
            }
        }
        Ok(None)
    }

    /// Gives a lent piece its place in `private`. It is read only if it is wanted now.
    fn borrow(&mut self, loan: Loan, position: u64, merger: &Merger) -> Result<Range<usize>, Corrupt> {
        let piece = self.untaken.end..self.untaken.end + loan.len;
        self.private.resize(piece.end.max(self.private.len()), 0);
        if merger.wants(self.source, position, loan.len) {
            loan.read(
                self.log.as_ref(),
                (&self.memory, self.index),
                position,
                &mut self.private[piece.clone()],
            )?;
        }
        Ok(piece)
    }

    /// Commits the oldest frame, if it is exactly the next piece, with the start of `room` as its private
    /// copy. Anything else, damage included, is left to [`next_piece`](Self::next_piece).
    fn take_into(&mut self, merger: &mut Merger, room: &mut &mut [u8]) -> Option<Mark> {
        let (mut frames, next_in_ring) = match self.untaken.is_empty() {
            true => self.ring.peek().ok()?.map(|(record, next)| (record, Some(next)))?,
            false => (&self.private[self.untaken.clone()], None),
        };
        let frame = Frame::split_off(&mut frames, MOST_STREAMS).ok()??;
        let next = self.untaken.end - if next_in_ring.is_some() { 0 } else { frames.len() };
        let loan = Loan::in_frame(&frame);
        let expected = frame.digest.or(loan.map(|loan| loan.digest));
        let expected = expected.filter(|_| (frame.stream, frame.carried) == (self.index, self.carried))?;
        let before = merger.digest_at(self.source, frame.position)?;
        let copy = room.split_off_mut(..loan.map_or(frame.bytes.len(), |loan| loan.len))?;
        let digest = match loan {
            Some(loan) => {
                loan.read(self.log.as_ref(), (&self.memory, self.index), frame.position, copy).ok()?;
                crc(before, copy)
            }
            None => copy_and_crc(before, frame.bytes, copy),
        };
        let end = Mark { position: frame.position + copy.len() as u64, digest, line: 0 };
        let is_sound = !copy.is_empty() && digest as u32 == expected;
        (is_sound && self.memory.stream(self.index).inlet.commit(end)).then(|| {
            merger.advance(self.source, end);
            next_in_ring.into_iter().for_each(|next| self.ring.advance(next));
            self.pass(next, if loan.is_some() { CHARGED } else { copy.len() });
            end
        })
    }

    /// Says whether there was a frame.
    #[inline]
    fn copy_from_ring(&mut self) -> Result<bool, Corrupt> {
        let copied = self.ring.pop(|record| {
            copy_to(&mut self.private, record);
            self.untaken = 0..record.len();
        })?;
        Ok(copied.is_some())
    }

    /// Moves what the socket has into the rings, or for this rank straight into `private`. It fails when the connection has just ended.
    fn read_sockets(&mut self, ready: [bool; 2], buffer: &mut [u8]) -> Result<(), Corrupt> {
        let Lane { inflow: Some(inflow), memory, ring, private, untaken, .. } = self else { return Ok(()) };
        inflow.read(ready, memory, buffer, || {
            // While this rank has the lock, nobody adds to its ring. Short frames first give that its pages.
            let is_worth_it = private.len() >= LONG_READ || ring.has_lapped();
            (Range::is_empty(untaken) && is_worth_it && !ring.refresh()).then(|| {
                *untaken = 0..0;
                Aside { buffer: private, filled: untaken }
            })
        })?;
        if inflow.owes_confirmation(memory, false) {
            inflow.tell_credit(memory);
        }
        Ok(())
    }

    /// Credit is given back in steps of this size. If that takes a write, it is left for a moment with nothing else to do,
    /// until twice as much is owed.
    #[inline]
    fn credit_step(&self) -> u64 {
        (if self.is_wide { WIDE_RING } else { RING }) as u64 / 4
    }

    #[inline]
    fn pass(&mut self, next: usize, len: usize) {
        self.untaken.start = next;
        self.credit += cost(len);
        if self.credit >= self.credit_given + self.credit_step() / 4 {
            self.give_credit();
        }
    }

    fn give_credit(&mut self) {
        self.credit_given = self.credit;
        self.memory.stream(self.index).credit().store(self.credit, Release);
        if self.inflow.is_some() && self.untold() >= 2 * self.credit_step() {
            self.tell_credit();
        }
    }

    fn untold(&self) -> u64 {
        self.credit_given.saturating_sub(self.memory.stream(self.index).credit_told().load(Relaxed))
    }

    /// Whether a moment with nothing else to do should be used for that.
    fn owes_credit(&self) -> bool {
        self.untold() >= self.credit_step()
            || self.inflow.as_ref().is_some_and(|it| it.owes_confirmation(&self.memory, true))
    }

    fn tell_credit(&self) {
        self.inflow.iter().for_each(|inflow| inflow.tell_credit(&self.memory));
    }
}

/// The buffer never shrinks.
#[inline]
fn copy_to(private: &mut Vec<u8>, frames: &[u8]) {
    private.resize(private.len().max(frames.len()), 0);
    private[..frames.len()].copy_from_slice(frames);
}
