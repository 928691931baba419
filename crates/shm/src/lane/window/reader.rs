//! The receivers' end of a lane's windows. Each of them has one, and whichever holds the lane's lock takes the records.

use super::{EXPECTED, OPEN, REPLY, STAMP, WIDE, capacity, offset, slot_for, stamp};
use crate::Corrupt;
use crate::lane::frame::Frame;
use crate::lane::grant::Socket;
use crate::lane::memory::LaneMemory;
use crate::lane::records::{self, LONGEST_RECORD, Record};
use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::time::Duration;

/// A record that has had its stamps for this long, and cannot be taken, never will be.
const STUCK: Duration = Duration::from_secs(1);
/// A turn ends after this many bytes, so that the rank also takes what it has read.
const LONGEST_TURN: usize = 96 << 10;
const MOST_PREFETCHED: usize = 2 << 10;

#[derive(Default)]
pub struct Reader {
    /// How far records had been taken when the next was first found torn, and when that was.
    torn: Option<(u64, Duration)>,
}

/// # Safety
/// Eight bytes from there must lie in the window.
#[inline]
unsafe fn word_at(memory: &LaneMemory, index: usize, offset: usize) -> u64 {
    #[derive(Clone, Copy)]
    #[repr(C, packed)]
    struct Unaligned(u64);
    // SAFETY: the caller's promise. The adapter may be writing there.
    unsafe { memory.window_bytes(index).byte_add(offset).cast::<Unaligned>().read_volatile().0 }
}

#[inline]
fn open_windows(memory: &LaneMemory) -> impl Iterator<Item = usize> {
    [0, WIDE].into_iter().filter(|&index| memory.window(index).state.load(Acquire) == OPEN)
}

/// The offset and the size of the window's next record, if both its stamps have come.
#[inline]
fn next_record(memory: &LaneMemory, index: usize) -> Option<(usize, usize)> {
    let position = memory.window(index).taken.load(Relaxed);
    let start = offset(index, position) + STAMP;
    // SAFETY: a slot that begins there lies in the window.
    let word = |offset| unsafe { word_at(memory, index, offset) };
    let size = (word(start - STAMP) == stamp(position)).then(|| records::size_of_record(word(start)))?;
    // The record then crosses between caches together with its last stamp, and not after it.
    for line in (0..size.min(MOST_PREFETCHED)).step_by(64).skip(1) {
        // SAFETY: a prefetch never faults.
        unsafe {
            _mm_prefetch::<_MM_HINT_T0>(memory.window_bytes(index).cast::<i8>().wrapping_add(start + line))
        };
    }
    (size <= LONGEST_RECORD && word(start + size) == stamp(position)).then_some((start, size))
}

impl Reader {
    /// `None` unless the daemon has said that the lane may get a window.
    pub fn of(memory: &LaneMemory) -> Option<Reader> {
        matches!(memory.window(0).state.load(Relaxed), EXPECTED | OPEN).then(Reader::default)
    }

    /// Once it is, nothing more comes on the lane's sockets.
    #[inline]
    pub fn is_in_use(&self, memory: &LaneMemory) -> bool {
        memory.window(0).taken.load(Relaxed) > 0
    }

    #[inline]
    pub fn has_mail(&self, memory: &LaneMemory) -> bool {
        open_windows(memory).any(|index| next_record(memory, index).is_some())
    }

    /// Passes each record that is next to `take`, which must open it. Call under the lane's lock.
    #[inline]
    pub fn read(
        &mut self,
        socket: &Socket,
        memory: &LaneMemory,
        buffer: &mut [u8],
        mut take: impl FnMut(Record) -> Result<(), Corrupt>,
    ) -> Result<(), Corrupt> {
        let mut read = 0;
        for index in open_windows(memory) {
            while let Some((start, size)) = next_record(memory, index).filter(|_| read < LONGEST_TURN) {
                let (copy, before) = (&mut buffer[..size], records::taken(memory));
                std::sync::atomic::fence(Acquire);
                // SAFETY: the record lies in the window. The cipher reads its input twice, so only a copy can be checked.
                unsafe {
                    copy.as_mut_ptr()
                        .copy_from_nonoverlapping(memory.window_bytes(index).byte_add(start).cast(), size);
                }
                if socket.unpack(memory, copy, &mut take).is_err() || records::taken(memory) == before {
                    return self.note_torn(before);
                }
                let taken = &memory.window(index).taken;
                taken.store(taken.load(Relaxed).wrapping_add(slot_for(size) as u64), Relaxed);
                read += size;
            }
        }
        Ok(())
    }

    #[cold]
    fn note_torn(&mut self, taken: u64) -> Result<(), Corrupt> {
        let now = crate::clock();
        self.torn.take_if(|&mut (earlier, _)| earlier != taken);
        if now < self.torn.get_or_insert((taken, now)).1 + STUCK { Ok(()) } else { Err(Corrupt) }
    }

    /// Whether a window has had no reply, or its sender should hear of the room in it. If this rank `is_idle`, that is so sooner.
    #[inline]
    pub fn owes_reply(&self, memory: &LaneMemory, is_idle: bool) -> bool {
        open_windows(memory).any(|index| {
            let (window, step) = (memory.window(index), capacity(index) / 8 * if is_idle { 2 } else { 3 });
            let told = window.told.load(Relaxed).checked_sub(1);
            told.is_none_or(|told| window.taken.load(Relaxed).wrapping_sub(told) >= step)
        })
    }

    /// Leaves these frames for the sender in each window that is open. Call under the lane's lock.
    pub fn reply<'a>(
        &self,
        socket: &Socket,
        memory: &LaneMemory,
        frames: impl Iterator<Item = Frame<'a>> + Clone,
    ) {
        for index in open_windows(memory) {
            let (window, mut reply) = (memory.window(index), [0; REPLY]);
            let taken = window.taken.load(Relaxed);
            let len = socket.seal_reply(memory, taken.to_le_bytes(), frames.clone(), &mut reply);
            // SAFETY: a window begins with that much room. The adapter may be reading it.
            unsafe { memory.window_bytes(index).cast::<u8>().copy_from_nonoverlapping(reply.as_ptr(), len) };
            window.told.store(taken.wrapping_add(1), Relaxed);
        }
    }
}
