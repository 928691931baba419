//! The sender's end of a window.

use super::{REPLY, STAMP, Stage, capacity, offset, slot_for, stamp};
use crate::Corrupt;
use crate::lane::frame::{CARRIED, Frame, HEADER};
use crate::lane::grant::Socket;
use crate::lane::memory::LaneMemory;
use crate::lane::records::{LONG_FRAME, LONGEST_RECORD, PREFIX};
use crate::lane::wire::Broken;
use regrow_verbs::{Adapter, Failure, Initiator};
use std::sync::atomic::Ordering::Relaxed;

/// What one turn of [`Writer::post`] may fill: some short frames, and the long one that turned out to follow them.
const LONGEST_TURN: u64 = (slot_for(PREFIX + 2 * LONG_FRAME) + slot_for(LONGEST_RECORD)) as u64;
/// The requests of those two, and a read.
const MOST_REQUESTS: u64 = 3;

/// Each call must be given the same lane, and the socket whose cipher the window uses.
type Turn<'a> = (&'a Socket, &'a LaneMemory);

pub struct Writer {
    pair: Initiator,
    index: usize,
    /// Until it is connected, the count of changes at which the stage was last read.
    awaits_answer: Option<u32>,
    written: u64,
    /// From the latest reply. It has a number from one.
    taken: u64,
    reply: u64,
    /// The read of a reply that is under way.
    reading: Option<u64>,
}

impl Writer {
    /// Makes a queue pair, and asks the daemon for the window. It must be dropped before `memory`.
    pub fn ask(adapter: &Result<Adapter, Failure>, memory: &LaneMemory, index: usize) -> Option<Writer> {
        let (window, adapter) = (memory.window(index), adapter.as_ref().map_err(Clone::clone));
        // SAFETY: every owner of a writer keeps the memory beside it, and after it.
        let pair = adapter.and_then(|adapter| unsafe { Initiator::new(adapter, memory.window_bytes(index)) });
        window.set_stage(
            &pair.as_ref().map_or_else(|it| Stage::Failed(it.clone()), |it| Stage::Asked(it.ticket())),
        );
        Some(Writer {
            pair: pair.ok()?,
            index,
            awaits_answer: Some(0),
            written: 0,
            taken: 0,
            reply: 0,
            reading: None,
        })
    }

    #[cold]
    fn fail(&self, failure: Failure, memory: &LaneMemory) -> Broken {
        // Later requests only say that they were flushed.
        let window = memory.window(self.index);
        if !matches!(window.stage(), Some(Stage::Failed(_))) {
            window.set_stage(&Stage::Failed(failure));
        }
        Broken
    }

    /// Goes on with the arrangements. They end once a write has landed, and the receivers' own reply has been read.
    /// If they fail, the lane is none the worse.
    pub fn is_ready(
        &mut self,
        turn: Turn,
        take: impl FnMut(&mut &[u8]) -> Result<(), Corrupt>,
    ) -> Result<bool, Broken> {
        let window = turn.1.window(self.index);
        if let Some(seen) = &mut self.awaits_answer {
            let changes = window.changes.load(Relaxed);
            match (std::mem::replace(seen, changes) != changes).then(|| window.stage()).flatten() {
                Some(Stage::Answered(ticket)) => {
                    let tried =
                        self.pair.connect(ticket).and_then(|()| self.pair.write(REPLY..REPLY + STAMP));
                    tried.map_err(|failure| self.fail(failure, turn.1))?;
                    self.awaits_answer = None;
                }
                Some(Stage::Failed(_)) => return Err(Broken),
                _ => return Ok(false),
            }
        }
        if self.reply == 0 {
            self.read_reply(turn, take)?;
            if self.reply > 0 {
                window.set_stage(&Stage::InUse);
            }
        }
        Ok(self.reply > 0)
    }

    /// Finds out whether a write has failed.
    pub fn reap(&mut self, memory: &LaneMemory) -> Result<(), Broken> {
        self.pair.reap().map_err(|failure| self.fail(failure, memory))
    }

    /// Gives the frames of a new reply to `take`, if one has been read. Otherwise it sees that one is being read.
    pub fn read_reply(
        &mut self,
        (socket, memory): Turn,
        mut take: impl FnMut(&mut &[u8]) -> Result<(), Corrupt>,
    ) -> Result<(), Broken> {
        self.reap(memory)?;
        if self.reading.take_if(|&mut request| self.pair.has_completed(request)).is_some() {
            // SAFETY: no read is under way, and nothing else of this rank's uses those bytes.
            let reply = unsafe { &mut *memory.window_bytes(self.index).cast::<[u8; REPLY]>() };
            // One that was being replaced is torn.
            if let Some((number, text)) = socket.open_reply(reply).filter(|&(number, _)| number > self.reply)
            {
                let (taken, mut frames) = text.split_first_chunk().ok_or(Broken)?;
                (self.reply, self.taken) = (number, u64::from_le_bytes(*taken).min(self.written));
                return take(&mut frames).map_err(|Corrupt| Broken);
            }
        }
        if self.reading.is_none() && self.pair.room() > 0 {
            self.reading = Some(self.pair.read(0..REPLY).map_err(|failure| self.fail(failure, memory))?);
        }
        Ok(())
    }

    /// Whether a reply should be read before the next post.
    #[inline]
    pub fn is_filling(&self) -> bool {
        self.written - self.taken > capacity(self.index) / 2
    }

    #[inline]
    pub fn has_room(&mut self, memory: &LaneMemory) -> Result<bool, Broken> {
        if self.pair.room() < MOST_REQUESTS {
            self.reap(memory)?;
        }
        Ok(self.is_open_for_turn())
    }

    #[inline]
    pub fn is_open_for_turn(&self) -> bool {
        self.written + LONGEST_TURN - self.taken <= capacity(self.index) && self.pair.room() >= MOST_REQUESTS
    }

    #[inline]
    pub fn shares_turn(carried: &[u8]) -> bool {
        STAMP + PREFIX + HEADER + carried.len() < LONG_FRAME
    }

    /// Posts a piece behind any carried frame, which must [share its turn](Self::shares_turn). It must be [open](Self::is_open_for_turn).
    #[inline(never)]
    pub fn post_piece(&mut self, carried: &[u8], piece: Frame, turn: Turn) -> Result<(), Broken> {
        let first = (!carried.is_empty()).then(|| Frame::new(CARRIED, piece.streams(), carried));
        self.post(first.into_iter().chain([piece]), turn)
    }

    /// Takes as many of `frames` as there is room for, which is at least one if it [has room](Self::has_room).
    #[inline]
    pub fn post<'a>(
        &mut self,
        mut frames: impl Iterator<Item = Frame<'a>>,
        (socket, memory): Turn,
    ) -> Result<(), Broken> {
        let mut next = None;
        while let Some(mut frame) = next.take().or_else(|| self.is_open_for_turn().then(|| frames.next())?) {
            let start = offset(self.index, self.written);
            // SAFETY: the slot lies in the window, and the receivers have taken all that was last there.
            let slot = unsafe { &mut (&mut *memory.window_bytes(self.index))[start..] };
            let (mut end, mut is_last) = (STAMP + PREFIX, false);
            let addressee = loop {
                slot[end..][..HEADER].copy_from_slice(&frame.header());
                end += HEADER + frame.bytes.len();
                if end >= LONG_FRAME {
                    break (end == STAMP + PREFIX + HEADER + frame.bytes.len()).then_some(frame.stream);
                }
                next = frames.next();
                is_last = next.is_none();
                let Some(short) = next.take_if(|it| it.bytes.len() < LONG_FRAME) else { break None };
                slot[end - frame.bytes.len()..end].copy_from_slice(frame.bytes);
                frame = short;
            };
            // The cipher's second pass costs more than a short copy.
            if frame.bytes.len() < LONG_FRAME {
                slot[end - frame.bytes.len()..end].copy_from_slice(std::mem::take(&mut frame.bytes));
            }
            let end =
                STAMP + socket.seal_record(memory, addressee, frame.bytes, &mut slot[STAMP..], end - STAMP);
            for at in [0, end] {
                slot[at..][..STAMP].copy_from_slice(&stamp(self.written).to_le_bytes());
            }
            self.written += slot_for(end - STAMP) as u64;
            self.pair.write(start..start + end + STAMP).map_err(|failure| self.fail(failure, memory))?;
            if is_last {
                break;
            }
        }
        Ok(())
    }
}
