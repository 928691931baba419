//! A logger's end of a lane, in each of the ranks that share it. Whichever of them is waiting keeps the asks and answers.

use super::numbered;
use crate::lane::frame::{Frame, HEADER, LONGEST_PIECE};
use crate::lane::grant::Socket;
use crate::lane::memory::{ASK_RING, LaneMemory, Path};
use crate::ring::{Corrupt, Writer};
use regrow_protocol::Mark;
use std::ops::Range;

const LONGEST_READ: usize = 2 * LONGEST_PIECE;

pub struct AnsweringLane {
    pub socket: Socket,
    pub has_ended: bool,
    ring: Writer,
    pub memory: LaneMemory,
}

impl AnsweringLane {
    pub fn new(memory: LaneMemory, socket: Socket) -> AnsweringLane {
        // SAFETY: the memory is kept beside the ring, which this rank writes only in `try_reading`.
        let ring = unsafe { memory.ask_ring() }.writer();
        AnsweringLane { socket, has_ended: false, ring, memory }
    }

    /// Call when the socket has something.
    pub fn answer(&mut self, buffer: &mut Vec<u8>) {
        let AnsweringLane { socket, has_ended, ring, memory } = self;
        buffer.resize(LONGEST_READ, 0);
        memory.try_reading(|reading| {
            reading.go_on(Path::Stream, buffer, |buffer, unfinished| {
                read_and_answer(socket, ring, memory, buffer, unfinished).unwrap_or_else(|Corrupt| {
                    // An ask has only what the last one lacked, so none may be answered after one that was lost.
                    memory.stream(0).inlet.close();
                    memory.note_broken();
                    *has_ended = true;
                    0..0
                })
            })
        });
    }

    /// Whether the daemon should read the ring before its next tick.
    pub fn is_filling(&self) -> bool {
        self.ring.unread() as i64 > ASK_RING as i64 / 2
    }
}

/// Returns the part of `buffer` that is not a whole record yet.
fn read_and_answer(
    socket: &Socket,
    ring: &mut Writer,
    memory: &LaneMemory,
    buffer: &mut [u8],
    unfinished: usize,
) -> Result<Range<usize>, Corrupt> {
    let mut latest = None;
    let rest = socket.receive(memory, buffer, unfinished, |record| {
        let mut asks = record.open()?;
        latest = keep(&mut asks, ring, memory)?.or(latest);
        asks.is_empty().then_some(()).ok_or(Corrupt)
    })?;
    latest
        .is_none_or(|number| socket.send_frames(memory, [numbered(number, &[])]))
        .then_some(rest)
        .ok_or(Corrupt)
}

/// Takes the whole asks off `bytes`, and returns the number that may then be answered.
pub(super) fn keep(
    bytes: &mut &[u8],
    ring: &mut Writer,
    memory: &LaneMemory,
) -> Result<Option<u64>, Corrupt> {
    let mut latest = None;
    ring.resume();
    while let (unsplit, Some(ask)) = (*bytes, Frame::split_off(bytes, 1)?) {
        if !ring.push([&unsplit[..HEADER + ask.bytes.len()]]) {
            return Err(Corrupt);
        }
        latest = Some(ask.position);
    }
    let is_kept =
        latest.is_none_or(|position| memory.stream(0).inlet.commit(Mark { position, ..Mark::START }));
    if is_kept { Ok(latest) } else { Err(Corrupt) }
}
