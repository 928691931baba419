//! The receiving end of a lane from another machine, which each of its receivers has. Whichever of them waits fills the rings of all.

use super::datagrams::{Confirmation, WINDOW, cost};
use super::ring::Rings;
use crate::Corrupt;
use crate::lane::frame::{Frame, HEADER};
use crate::lane::grant::Socket;
use crate::lane::memory::{LaneMemory, Path, Reading};
use crate::lane::records::{self, Record};
use crate::lane::window;
use crate::sync::AtomicU64;
use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed};

pub const LONGEST_READ: usize = 192 << 10;

/// More than a window has.
const MOST_PACKETS: usize = 256;

/// For the holder of the lock.
#[inline]
fn add(count: &AtomicU64, more: u64) {
    count.store(count.load(Relaxed).wrapping_add(more), Relaxed);
}

pub struct Inflow {
    socket: Socket,
    datagrams: Option<Socket>,
    windows: Option<window::Reader>,
    has_ended: bool,
    rings: Rings,
    /// The stream of this rank.
    own: usize,
}

/// Where this rank's own frames go in place of its ring, among those of other streams: the start of a buffer that never shrinks.
pub struct Aside<'a> {
    pub buffer: &'a mut Vec<u8>,
    pub filled: &'a mut Range<usize>,
}

/// Takes the records of one turn at the sockets.
struct Sorter<'a> {
    memory: &'a LaneMemory,
    rings: &'a mut Rings,
    own: usize,
    aside: Option<Aside<'a>>,
    /// A bit for each stream that has had something.
    stirred: u64,
    /// Whether a record that was whole and true could not be taken.
    has_failed: bool,
}

impl Inflow {
    pub fn new(socket: Socket, rings: Rings, own: usize, memory: &LaneMemory) -> Inflow {
        Inflow { socket, datagrams: None, windows: window::Reader::of(memory), has_ended: false, rings, own }
    }

    pub fn sockets(&self) -> [Option<&Socket>; 2] {
        [Some(&self.socket), self.datagrams.as_ref()]
    }

    /// Those that say when there is something to [`read`](Self::read).
    pub fn polled(&self, memory: &LaneMemory) -> impl Iterator<Item = &Socket> {
        let is_polled = !self.has_ended && !self.has_left_sockets(memory);
        self.sockets().into_iter().flatten().filter(move |_| is_polled)
    }

    /// If so, no socket says when there is something. It has to be asked whether it [has mail in one](Self::has_mail_in_window).
    pub fn may_have_windows(&self) -> bool {
        self.windows.is_some() && !self.has_ended
    }

    #[inline]
    pub fn has_mail_in_window(&self, memory: &LaneMemory) -> bool {
        self.windows.as_ref().is_some_and(|it| it.has_mail(memory))
    }

    #[inline]
    pub fn has_left_sockets(&self, memory: &LaneMemory) -> bool {
        self.windows.as_ref().is_some_and(|it| it.is_in_use(memory))
    }

    pub fn set_datagrams(&mut self, socket: Option<Socket>, memory: &LaneMemory) {
        memory.stream(self.own).takes_datagrams().store(socket.is_some().into(), Relaxed);
        self.datagrams = socket;
        self.tell_credit(memory);
    }

    /// Its sockets did not come back.
    pub fn discard_after_restore(self) {
        std::mem::forget((self.socket, self.datagrams));
    }

    /// Moves what has come on the [polled](Self::polled) sockets that are ready, or in a window, into the rings, unless a neighbour is doing so. `aside` is asked under the lock. It fails when the connection has ended.
    #[inline]
    pub fn read<'a>(
        &'a mut self,
        [is_stream_ready, are_datagrams_ready]: [bool; 2],
        memory: &'a LaneMemory,
        buffer: &mut [u8],
        aside: impl FnOnce() -> Option<Aside<'a>>,
    ) -> Result<(), Corrupt> {
        let Inflow { socket, datagrams, windows, has_ended, rings, own } = self;
        if *has_ended {
            return Err(Corrupt);
        }
        memory.try_reading(|reading| {
            let mut sorter =
                Sorter { memory, rings, own: *own, aside: aside(), stirred: 0, has_failed: false };
            // Datagrams would be out of turn before the connection's bytes. Any that those repeat are counted before the next confirmation.
            // A poll may have left the connection out, in the belief that a run was still going on.
            let is_stream_ready = is_stream_ready || are_datagrams_ready && !memory.is_in_run();
            let is_stream_empty = !is_stream_ready || sorter.read_stream(socket, reading, buffer);
            if let Some(datagrams) = datagrams.as_ref().filter(|_| are_datagrams_ready && is_stream_empty) {
                sorter.read_datagrams(socket, datagrams, reading, buffer);
            }
            if let Some(windows) = windows {
                let is_stuck = windows.read(socket, memory, buffer, |record| sorter.sort(record)).is_err();
                sorter.has_failed |= is_stuck;
            }
            sorter.rings.wake(sorter.stirred & !(1 << *own), memory);
            if sorter.has_failed {
                // Whatever follows a bad frame fails its check, or is a piece with a true position.
                memory.note_broken();
                *has_ended = true;
            }
        });
        if *has_ended { Err(Corrupt) } else { Ok(()) }
    }

    /// Whether the sender should hear that its datagrams have come, or its writes to a window. If this rank `is_idle`, that is so sooner.
    #[inline]
    pub fn owes_confirmation(&self, memory: &LaneMemory, is_idle: bool) -> bool {
        self.datagrams.is_some()
            && memory.unconfirmed().load(Relaxed) >= if is_idle { WINDOW / 2 } else { WINDOW * 5 / 8 }
            || self.windows.as_ref().is_some_and(|it| it.owes_reply(memory, is_idle))
    }

    /// One write does for all the lane's streams.
    pub fn tell_credit(&self, memory: &LaneMemory) {
        memory.try_locked(|| {
            let streams = (0..self.rings.streams()).map(|index| (index, memory.stream(index)));
            let do_all_read = streams.clone().all(|(_, it)| it.takes_datagrams().load(Relaxed) != 0);
            let (arrived, mut room) = (memory.arrived().load(Relaxed), [0; _]);
            let confirmation =
                Confirmation { taken: records::taken(memory), arrived, do_all_read }.frame(&mut room);
            memory.unconfirmed().store(0, Relaxed);
            streams.clone().for_each(|(_, it)| it.credit_told().store(it.credit().load(Acquire), Relaxed));
            let credit = streams.map(|(index, it)| Frame::new(index, it.credit_told().load(Relaxed), &[]));
            self.windows.iter().for_each(|it| it.reply(&self.socket, memory, credit.clone()));
            if !self.has_left_sockets(memory)
                && !self.socket.send_frames(memory, credit.chain([confirmation]))
            {
                memory.note_broken();
            }
        });
    }
}

impl Sorter<'_> {
    /// Says whether that was all that it had.
    fn read_stream(&mut self, socket: &Socket, reading: &mut Reading, buffer: &mut [u8]) -> bool {
        let (memory, before, mut is_all) = (self.memory, records::taken(self.memory), true);
        reading.go_on(Path::Stream, buffer, |buffer, unfinished| {
            let rest = socket.receive(memory, buffer, unfinished, |record| self.sort(record));
            self.has_failed |= rest.is_err();
            rest.inspect(|rest| is_all = rest.end < buffer.len()).unwrap_or(0..0)
        });
        if records::taken(memory) != before {
            reading.drop_unfinished(Path::Datagrams);
        }
        memory.set_in_run(false);
        // A run of datagrams has ended, and its sender begins no other until it has heard how that went.
        if (1..WINDOW / 2).contains(&memory.unconfirmed().load(Relaxed)) {
            memory.unconfirmed().store(WINDOW / 2, Relaxed);
        }
        is_all
    }

    /// Anybody can send a datagram, and the network may lose one. So whatever is not the next record is dropped, and breaks nothing.
    fn read_datagrams(
        &mut self,
        socket: &Socket,
        datagrams: &Socket,
        reading: &mut Reading,
        buffer: &mut [u8],
    ) {
        let memory = self.memory;
        reading.go_on(Path::Datagrams, buffer, |buffer, mut end| {
            // A record comes in several packets, unless the network's adapter has put them together.
            for _ in 0..MOST_PACKETS {
                let Ok(len @ 1..) = datagrams.read(&mut buffer[end..]) else { break };
                end += len;
                let mut is_new = false;
                let Ok(rest) = socket.unpack(memory, &mut buffer[..end], |record| {
                    is_new = true;
                    add(memory.unconfirmed(), cost(record.len()));
                    self.sort(record)
                }) else {
                    return 0..0;
                };
                add(memory.arrived(), rest.start as u64);
                if is_new {
                    memory.set_in_run(true);
                    return rest;
                }
                end = rest.len();
                buffer.copy_within(rest, 0);
            }
            0..end
        });
    }

    #[inline]
    fn sort(&mut self, record: Record) -> Result<(), Corrupt> {
        let Sorter { memory, rings, own, aside, stirred, has_failed } = self;
        let mut stir = |rings: &mut Rings, streams: u64| {
            rings.resume(streams & !*stirred);
            *stirred |= streams;
        };
        let (len, skipped) = (record.len(), u64::from(aside.is_some()) << *own);
        let mut frames = match (record.addressee(), aside) {
            (Some(stream), _) if stream >= rings.streams() => return Err(Corrupt),
            (Some(stream), _) if skipped >> stream & 1 == 0 => {
                stir(rings, 1 << stream);
                let ring = rings.writer(stream, memory);
                let is_staged = ring.stage_with(len, |room| record.open_into(room).is_ok());
                return is_staged.then(|| ring.publish()).ok_or(Corrupt);
            }
            (_, Some(Aside { buffer, filled })) => {
                let place = filled.end..filled.end + len;
                buffer.resize(buffer.len().max(place.end), 0);
                record.open_into(&mut buffer[place.clone()])?;
                filled.end = place.end;
                &buffer[place]
            }
            (_, None) => record.open()?,
        };
        let mut staged = 0;
        while let Some(header) = frames.first_chunk::<HEADER>() {
            let Ok(Some(frame)) = Frame::split_off(&mut frames, rings.streams()) else { break };
            stir(rings, frame.streams());
            *has_failed |= rings.push(header, &frame, skipped, &mut staged, memory).is_err();
            if *has_failed {
                break;
            }
        }
        rings.publish(staged, memory);
        *has_failed |= !frames.is_empty();
        if *has_failed { Err(Corrupt) } else { Ok(()) }
    }
}
