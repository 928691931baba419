//! A logger's end of a lane, in each of the ranks that share it. Whichever of them is waiting keeps the asks and answers.

use super::numbered;
use crate::lane::frame::{Frame, HEADER, LONGEST_PIECE};
use crate::lane::grant::Socket;
use crate::lane::memory::{ASK_RING, LaneMemory, Path};
use crate::lane::records::Record;
use crate::lane::window;
use crate::ring::{Corrupt, Writer};
use regrow_protocol::Mark;

const LONGEST_READ: usize = 2 * LONGEST_PIECE;

pub struct AnsweringLane {
    pub socket: Socket,
    window: Option<window::Reader>,
    /// False once the asks come through the window.
    pub is_polled: bool,
    pub has_ended: bool,
    ring: Writer,
    pub memory: LaneMemory,
}

impl AnsweringLane {
    pub fn new(memory: LaneMemory, socket: Socket) -> AnsweringLane {
        // SAFETY: the memory is kept beside the ring, which this rank writes only in `try_reading`.
        let (ring, window) = (unsafe { memory.ask_ring() }.writer(), window::Reader::of(&memory));
        AnsweringLane { socket, window, is_polled: true, has_ended: false, ring, memory }
    }

    pub fn may_have_window(&self) -> bool {
        self.window.is_some()
    }

    #[inline]
    pub fn has_work_in_window(&self) -> bool {
        let memory = &self.memory;
        self.window.as_ref().is_some_and(|it| {
            it.has_mail(memory) || it.owes_reply(memory, true) || self.is_polled && it.is_in_use(memory)
        })
    }

    /// Call when the socket `is_ready`, or there is [work](Self::has_work_in_window). Says whether it is no longer to be polled.
    pub fn answer(&mut self, is_ready: bool, buffer: &mut Vec<u8>) -> bool {
        let AnsweringLane { socket, window, has_ended, ring, memory, .. } = self;
        buffer.resize(LONGEST_READ, 0);
        memory.try_reading(|reading| {
            let (mut latest, mut is_sound) = (None, true);
            let mut take = |record: Record| {
                let mut asks = record.open()?;
                let kept = keep(&mut asks, ring, memory).ok().filter(|_| asks.is_empty());
                (latest, is_sound) = (kept.flatten().or(latest), is_sound && kept.is_some());
                kept.map(drop).ok_or(Corrupt)
            };
            let mut read = Ok(());
            if is_ready {
                reading.go_on(Path::Stream, buffer, |buffer, unfinished| {
                    let rest = socket.receive(memory, buffer, unfinished, &mut take);
                    rest.inspect_err(|Corrupt| read = Err(Corrupt)).unwrap_or(0..0)
                });
            }
            let read = read.and_then(|()| {
                window.iter_mut().try_for_each(|it| it.read(socket, memory, buffer, &mut take))
            });
            if !(read.is_ok() && is_sound && reply(latest, socket, window.as_ref(), memory)) {
                // An ask has only what the last one lacked, so none may be answered after one that was lost.
                memory.stream(0).inlet.close();
                memory.note_broken();
                *has_ended = true;
            }
        });
        let has_left_socket = window.as_ref().is_some_and(|it| it.is_in_use(memory));
        self.has_ended || has_left_socket && std::mem::take(&mut self.is_polled)
    }

    /// Whether the daemon should read the ring before its next tick.
    pub fn is_filling(&self) -> bool {
        self.ring.unread() as i64 > ASK_RING as i64 / 2
    }
}

/// Answers by the way that the asks come. A window's first reply has no answer. Says whether that could be done.
fn reply(latest: Option<u64>, socket: &Socket, window: Option<&window::Reader>, memory: &LaneMemory) -> bool {
    let answer = latest.map(|number| numbered(number, &[]));
    match window {
        Some(window) if window.is_in_use(memory) => {
            answer.into_iter().for_each(|answer| window.reply(socket, memory, [answer].into_iter()));
            return true;
        }
        Some(window) if window.owes_reply(memory, true) => window.reply(socket, memory, std::iter::empty()),
        _ => {}
    }
    answer.is_none_or(|answer| socket.send_frames(memory, [answer]))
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
