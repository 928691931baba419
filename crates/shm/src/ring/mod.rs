//! A queue of records in shared memory, with one writer and one reader.
//!
//! ```text
//!              read                                      written
//!               v                                           v
//! |   free      | len | record | len | record ... | len | record |     free      |
//! ```
//!
//! Both positions only grow, and wrap by remainder. Records start at multiples of 8, and are never
//! split: where one does not fit before the end, a marker sends the reader back to the start.
//! A writer may also [rewind](Writer::rewind) a ring that is empty, which needs no marker and so costs no room.

use crate::sync::{self, AtomicU64};
use std::arch::asm;
use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

const PREFIX: usize = 8;
const WRAP: u64 = u64::MAX;
const CACHE_LINE: usize = 64;

/// The other side has overwritten the shared memory with nonsense.
#[derive(Debug, PartialEq, Eq)]
pub struct Corrupt;

#[derive(Default)]
#[repr(C, align(128))]
pub struct Position(AtomicU64);

#[derive(Default)]
#[repr(C, align(128))]
struct FromWriter {
    written: AtomicU64,
    /// Where the ring was last rewound. That position stands for the next one at the ring's start.
    rewound: AtomicU64,
}

#[derive(Default)]
#[repr(C)]
pub struct Positions {
    from_writer: FromWriter,
    read: Position,
}

/// Where a ring is. It is valid for as long as its mapping, which its owner also holds.
#[derive(Clone, Copy)]
pub struct Ring {
    positions: *const Positions,
    bytes: *mut u8,
    capacity: usize,
}

// SAFETY: a ring is only an address in a mapping that every thread may use.
unsafe impl Send for Ring {}

pub struct Writer {
    ring: Ring,
    written: u64,
    /// The reader's position when it was last looked at, to spare its cache line.
    read: u64,
}

pub struct Reader {
    ring: Ring,
    read: u64,
    written: u64,
}

impl Ring {
    /// # Safety
    /// Both pointers must be aligned and stay valid while the ring is used, `bytes` for `capacity`
    /// bytes, which is a power of two. At most one writer and one reader may be in use at a time.
    pub unsafe fn new(positions: *const Positions, bytes: *mut u8, capacity: usize) -> Ring {
        Ring { positions, bytes, capacity }
    }

    pub fn writer(self) -> Writer {
        Writer { ring: self, written: self.written().load(Acquire), read: self.reader_position() }
    }

    pub fn reader(self) -> Reader {
        let read = self.read().load(Acquire);
        Reader { ring: self, read, written: read }
    }

    #[inline]
    fn written(&self) -> &AtomicU64 {
        // SAFETY: promised to `new`.
        unsafe { &(*self.positions).from_writer.written }
    }

    #[inline]
    fn rewound(&self) -> &AtomicU64 {
        // SAFETY: promised to `new`.
        unsafe { &(*self.positions).from_writer.rewound }
    }

    /// Where the record that follows `position` is.
    #[inline]
    fn after_rewind(&self, position: u64) -> u64 {
        let rest_of_lap = position.wrapping_neg() & (self.capacity as u64 - 1);
        position.wrapping_add(if position == self.rewound().load(Relaxed) { rest_of_lap } else { 0 })
    }

    /// For a writer.
    fn reader_position(&self) -> u64 {
        self.after_rewind(self.read().load(Acquire))
    }

    #[inline]
    fn read(&self) -> &AtomicU64 {
        // SAFETY: promised to `new`.
        unsafe { &(*self.positions).read.0 }
    }

    #[inline]
    fn accessing(&self, at: *const u8, len: usize) {
        sync::accessing(self.positions.addr(), at.addr() - self.bytes.addr(), len);
    }

    /// The address of a position, and how many bytes follow it before the end.
    #[inline]
    fn locate(&self, position: u64) -> (*mut u8, usize) {
        let offset = position as usize & (self.capacity - PREFIX);
        (self.bytes.wrapping_add(offset), self.capacity - offset)
    }
}

#[inline]
pub const fn footprint(len: usize) -> usize {
    PREFIX + len.next_multiple_of(PREFIX)
}

impl Writer {
    /// Publishes `parts` as one record, if there is room. Half of the capacity always fits eventually.
    #[inline]
    pub fn push<const N: usize>(&mut self, parts: [&[u8]; N]) -> bool {
        self.stage(parts).then(|| self.publish()).is_some()
    }

    /// Lets the reader see all that has been staged.
    #[inline]
    pub fn publish(&mut self) {
        self.ring.written().store(self.written, Release);
    }

    /// The first half of [`push`](Self::push).
    #[inline(always)]
    pub fn stage<const N: usize>(&mut self, parts: [&[u8]; N]) -> bool {
        self.stage_with(parts.iter().map(|part| part.len()).sum(), |mut room| {
            for part in parts {
                room.split_off_mut(..part.len()).expect("there is room for all").copy_from_slice(part);
            }
            true
        })
    }

    /// Likewise stages the `len` bytes that `fill` writes, unless that gives false.
    #[inline(always)]
    pub fn stage_with(&mut self, len: usize, fill: impl FnOnce(&mut [u8]) -> bool) -> bool {
        let size = footprint(len);
        assert!(size <= self.ring.capacity / 2, "a record of {len} bytes is too long for its ring");
        let (here, to_end) = self.ring.locate(self.written);
        let skipped = if size > to_end { to_end } else { 0 };
        let end = self.written + (skipped + size) as u64;
        let fits = |read: u64| end.wrapping_sub(read) <= self.ring.capacity as u64;
        if !fits(self.read) {
            self.read = self.ring.reader_position();
            if !fits(self.read) {
                return false;
            }
        }
        // SAFETY: everything from `written` to `end` is inside the ring, and the reader has left it.
        unsafe {
            let mut at = here;
            if skipped > 0 {
                self.ring.accessing(here, PREFIX);
                here.cast::<u64>().write(WRAP);
                at = self.ring.bytes;
            }
            self.ring.accessing(at, size);
            at.cast::<u64>().write(len as u64);
            if !fill(std::slice::from_raw_parts_mut(at.add(PREFIX), len)) {
                return false;
            }
        }
        self.written = end;
        true
    }

    /// Goes back to the start, if that is `distance` behind or more and all has been read. A push must follow.
    /// The first lap is always whole, so that a later backlog finds every page there.
    #[inline]
    pub fn rewind(&mut self, distance: usize) {
        if self.is_rewind_due(distance) && self.ring.read().load(Acquire) == self.written {
            self.ring.rewound().store(self.written, Relaxed);
            self.written = self.ring.after_rewind(self.written);
        }
    }

    #[inline]
    fn is_rewind_due(&self, distance: usize) -> bool {
        let (_, to_end) = self.ring.locate(self.written);
        self.ring.capacity - to_end >= distance && self.written >= self.ring.capacity as u64
    }

    /// Starts to take the lines for the next `len` bytes from the reader's cache, which a push would otherwise wait for.
    /// The reader keeps fetching the first.
    #[inline]
    pub fn prefetch(&self, len: usize, distance: usize) {
        let next =
            if self.is_rewind_due(distance) { self.ring.bytes } else { self.ring.locate(self.written).0 };
        for line in (1..len / CACHE_LINE + 1).map(|line| next.wrapping_add(line.wrapping_mul(CACHE_LINE))) {
            // SAFETY: a prefetch never faults, and a processor that lacks this one passes over it.
            unsafe { asm!("prefetchw [{}]", in(reg) line, options(readonly, nostack, preserves_flags)) };
        }
    }

    /// Goes on from where another writer has left off, which must have finished.
    pub fn resume(&mut self) {
        self.written = self.ring.written().load(Acquire);
    }

    /// The room that unread records take.
    pub fn unread(&self) -> u64 {
        self.written.wrapping_sub(self.ring.reader_position())
    }
}

impl Reader {
    /// Looks at the writer's position, and says whether there is anything to read.
    #[inline]
    pub fn refresh(&mut self) -> bool {
        self.written = self.ring.written().load(Acquire);
        if self.read != self.written {
            self.read = self.ring.after_rewind(self.read);
        }
        self.read != self.written
    }

    /// The next record of those that the last `refresh` saw, and what to `advance` to once it has been used.
    #[inline(always)]
    fn peek_seen(&self) -> Result<Option<(&[u8], u64)>, Corrupt> {
        if self.read == self.written {
            return Ok(None);
        }
        let prefix = |position| {
            let (at, to_end) = self.ring.locate(position);
            self.ring.accessing(at, PREFIX);
            // SAFETY: `locate` gives an aligned address with at least a prefix before the end.
            (unsafe { at.cast::<u64>().read_volatile() }, at, to_end)
        };
        let mut start = self.read;
        if let (WRAP, _, to_end) = prefix(start) {
            start += to_end as u64;
        }
        let (len, at, to_end) = prefix(start);
        let unread = self.written.wrapping_sub(start);
        if len > (to_end - PREFIX) as u64
            || !(footprint(len as usize)..=self.ring.capacity).contains(&(unread as usize))
        {
            return Err(Corrupt);
        }
        // SAFETY: the record is inside the ring, and the writer keeps off it until `read` moves on.
        let record = unsafe { std::slice::from_raw_parts(at.add(PREFIX), len as usize) };
        self.ring.accessing(at, footprint(len as usize));
        Ok(Some((record, start + footprint(len as usize) as u64)))
    }

    #[inline]
    pub fn peek(&mut self) -> Result<Option<(&[u8], u64)>, Corrupt> {
        if self.read == self.written {
            self.refresh();
        }
        self.peek_seen()
    }

    #[inline]
    pub fn advance(&mut self, to: u64) {
        self.read = to;
        self.ring.read().store(to, Release);
    }

    /// Starts to fetch the next record's first line, and up to `most` bytes of what the last `refresh` saw.
    /// Lines that another core has written then arrive together, rather than each when it is missed.
    #[inline]
    pub fn prefetch(&self, most: u64) {
        let (next, _) = self.ring.locate(self.read);
        for offset in (0..=self.unread().min(most) as usize).step_by(CACHE_LINE) {
            // SAFETY: a prefetch never faults.
            unsafe { _mm_prefetch::<_MM_HINT_T0>(next.wrapping_add(offset).cast()) };
        }
    }

    pub fn has_lapped(&self) -> bool {
        self.read >= self.ring.capacity as u64
    }

    /// The room that the records take which the last `refresh` saw.
    #[inline]
    pub fn unread(&self) -> u64 {
        self.written.wrapping_sub(self.read)
    }

    /// Passes the next record to `consume`, of those that the last `refresh` saw.
    #[inline]
    pub fn pop_seen<T>(&mut self, consume: impl FnOnce(&[u8]) -> T) -> Result<Option<T>, Corrupt> {
        let Some((record, next)) = self.peek_seen()? else { return Ok(None) };
        let consumed = consume(record);
        self.advance(next);
        Ok(Some(consumed))
    }

    #[inline]
    pub fn pop<T>(&mut self, consume: impl FnOnce(&[u8]) -> T) -> Result<Option<T>, Corrupt> {
        if self.read == self.written {
            self.refresh();
        }
        self.pop_seen(consume)
    }
}

#[cfg(all(test, not(loom)))]
mod tests;
