//! The ring in which a rank keeps carried receipts for its daemon. It follows the sender log in the link's file.
//!
//! ```text
//!            freed                     safe               end
//!              v                         v                  v
//! | header |   | record | record | ...   | record | record |   free   |       record: | length | sum | entries ...
//! ```
//!
//! Positions only grow, and a record may wrap. The daemon reads only what is unsafe, unless a rank has to be recovered.
//! The highest bit of a length marks a [summary](super::summary).

use crate::ring::Corrupt;
use regrow_protocol::carry::Safe;
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};

pub const HEADER: usize = 4 << 10;
pub const LARGEST: usize = 32 << 20;
const PREFIX: usize = 8;
const IS_SUMMARY: u64 = 1 << 31;
/// The ring gets its pages this much at a time. Ranks would take their faults in different steps, and all wait for each.
const BATCH: u64 = 64 << 10;

/// The word with the ring's end also counts the seals, and has a bit for a ring that is closed for good.
const SEAL: u64 = 1 << 50;
const CLOSED: u64 = SEAL >> 1;
const POSITION: u64 = CLOSED - 1;

#[repr(C, align(128))]
pub struct FromRank {
    end: AtomicU64,
    pub safe: AtomicU64,
    /// Where the rank's own receipts end, and how far they can have left it.
    pub made: AtomicU64,
    pub shared: AtomicU64,
    /// Where its latest summary begins.
    pub summary: AtomicU64,
}

#[repr(C, align(128))]
pub struct FromDaemon {
    saved: AtomicU64,
    safe: AtomicU64,
    pub freed: AtomicU64,
    pub spans_racks: AtomicU64,
}

#[repr(C)]
pub struct Header {
    pub from_rank: FromRank,
    pub from_daemon: FromDaemon,
}

pub struct KeptRing {
    start: *mut u8,
    /// Zero, or a power of two.
    capacity: usize,
}

// SAFETY: the mapping is plain memory, and what is shared in it is reached through atomics or copied.
unsafe impl Send for KeptRing {}

/// Why a record was not added.
#[derive(Debug, PartialEq, Eq)]
pub enum Refusal {
    Full,
    Sealed,
}

impl FromDaemon {
    #[inline]
    pub fn safe(&self) -> Safe {
        Safe { saved: self.saved.load(Acquire), kept: self.safe.load(Acquire) }
    }

    pub fn set_safe(&self, safe: Safe) {
        self.saved.store(safe.saved, Release);
        self.safe.store(safe.kept, Release);
    }
}

impl KeptRing {
    /// `address` is only a hint.
    pub fn map(file: BorrowedFd, offset: u64, capacity: usize, address: usize) -> io::Result<KeptRing> {
        let (len, access) = (HEADER + capacity, ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: without `MAP_FIXED` nothing is overwritten.
        let start = unsafe { mmap(address as *mut _, len, access, MapFlags::SHARED, file, offset) }?;
        Ok(KeptRing { start: start.cast(), capacity })
    }

    #[inline]
    pub fn header(&self) -> &Header {
        // SAFETY: the mapping starts with a header, for which any bytes are valid.
        unsafe { &*self.start.cast() }
    }

    pub fn capacity(&self) -> u64 {
        self.capacity as u64
    }

    pub fn end(&self) -> u64 {
        self.header().from_rank.end.load(Acquire) & POSITION
    }

    /// For the rank. Adds a record, unless `is_admitted` has ceased to be true before the latest [`seal`](Self::seal).
    #[inline]
    pub fn push(&self, entries: &[u8], is_admitted: impl Fn() -> bool) -> Result<Range<u64>, Refusal> {
        self.push_marked(0, entries, is_admitted)
    }

    /// For the rank. It has nothing that was not admitted before.
    pub fn push_summary(&self, summary: &[u8]) -> Result<Range<u64>, Refusal> {
        self.push_marked(IS_SUMMARY, summary, || true)
    }

    #[inline]
    fn push_marked(
        &self,
        mark: u64,
        entries: &[u8],
        is_admitted: impl Fn() -> bool,
    ) -> Result<Range<u64>, Refusal> {
        let Header { from_rank, from_daemon } = self.header();
        let mut word = from_rank.end.load(Acquire);
        let (start, len) = (word & POSITION, (PREFIX + entries.len()) as u64);
        if (start + len).wrapping_sub(from_daemon.freed.load(Acquire)) > self.capacity() {
            return Err(Refusal::Full);
        }
        self.write(start, &prefix(start, mark, entries));
        self.write(start + PREFIX as u64, entries);
        while word & CLOSED == 0 && is_admitted() {
            match from_rank.end.compare_exchange(word, word + len, AcqRel, Acquire) {
                Ok(_) => {
                    self.prefetch(start + len);
                    if start / BATCH != (start + len) / BATCH {
                        self.back_next_batch(start + len);
                    }
                    return Ok(start..start + len);
                }
                Err(sealed) => word = sealed,
            }
        }
        Err(Refusal::Sealed)
    }

    /// Makes a rank that is about to add a record ask again whether it may. After the last seal it never may.
    pub fn seal(&self, is_last: bool) {
        let end = &self.header().from_rank.end;
        end.fetch_or(if is_last { CLOSED } else { 0 }, Relaxed);
        end.fetch_add(SEAL, AcqRel);
    }

    /// For the daemon. Passes on the entries of each record in `range`, which must be no longer than the ring.
    pub fn read(
        &self,
        range: Range<u64>,
        mut each: impl FnMut(&[u8]) -> Result<(), Corrupt>,
    ) -> Result<(), Corrupt> {
        let copy = self.copy(range.clone());
        let mut rest = &copy[..];
        while !rest.is_empty() {
            if let (0, entries) = split_record(range.end - rest.len() as u64, &mut rest).ok_or(Corrupt)? {
                each(entries)?;
            }
        }
        Ok(())
    }

    /// For the daemon. What the summary at `start` holds, and where it ends. `None` unless there is a sound one.
    pub fn read_summary(&self, start: u64) -> Option<(Vec<u8>, u64)> {
        let copy = |len| (len <= self.capacity()).then(|| self.copy(start..start + len));
        let stated = u64::from_le_bytes(copy(PREFIX as u64)?.try_into().ok()?);
        let len = PREFIX as u64 + stated % IS_SUMMARY;
        let record = copy(len)?;
        let (IS_SUMMARY, summary) = split_record(start, &mut &record[..])? else { return None };
        Some((summary.to_vec(), start + len))
    }

    fn copy(&self, range: Range<u64>) -> Vec<u8> {
        let parts = self.parts(range.start, (range.end - range.start) as usize);
        // SAFETY: `parts` stays within the mapping, and any bytes are valid.
        parts.map(|(at, len)| unsafe { std::slice::from_raw_parts(at, len) }).concat()
    }

    #[inline]
    fn write(&self, position: u64, bytes: &[u8]) {
        let [(first, before_end), (second, wrapped)] = self.parts(position, bytes.len());
        // SAFETY: `parts` stays within the mapping, and the daemon reads only what has been published.
        unsafe {
            first.copy_from_nonoverlapping(bytes.as_ptr(), before_end);
            if wrapped > 0 {
                second.copy_from_nonoverlapping(bytes[before_end..].as_ptr(), wrapped);
            }
        }
    }

    #[cold]
    fn back_next_batch(&self, position: u64) {
        let start = position / BATCH * BATCH;
        if start + BATCH <= self.capacity() {
            let [(pages, len), _] = self.parts(start, BATCH as usize);
            // SAFETY: `parts` stays within the mapping, and this advice changes no byte.
            unsafe { regrow_huge_pages::advise(pages, len, libc::MADV_POPULATE_WRITE) };
        }
    }

    /// The ring is in no cache, and the exchange that publishes a record would wait for its lines.
    #[inline]
    fn prefetch(&self, position: u64) {
        for line in 1..5 {
            // SAFETY: a prefetch never faults.
            unsafe { _mm_prefetch::<_MM_HINT_T0>(self.parts(position + 64 * line, 0)[0].0.cast()) };
        }
    }

    /// The addresses and lengths of some bytes, before and after the wrap.
    #[inline]
    fn parts(&self, position: u64, len: usize) -> [(*mut u8, usize); 2] {
        assert!(len <= self.capacity, "longer than the ring");
        let (bytes, offset) =
            (self.start.wrapping_add(HEADER), position as usize & self.capacity.saturating_sub(1));
        let first = len.min(self.capacity - offset);
        [(bytes.wrapping_add(offset), first), (bytes, len - first)]
    }
}

/// Neither zeros nor a record of the last time round pass for a record.
#[inline]
fn prefix(position: u64, mark: u64, entries: &[u8]) -> [u8; PREFIX] {
    let sum = regrow_crc::crc(position | 1 << 63, entries) ^ mark;
    (entries.len() as u64 | mark | sum << 32).to_le_bytes()
}

/// The mark and the contents of the record with which `bytes` begin, at `position`. `None` if it is damaged.
fn split_record<'a>(position: u64, bytes: &mut &'a [u8]) -> Option<(u64, &'a [u8])> {
    let (&stated, rest) = bytes.split_first_chunk()?;
    let word = u64::from_le_bytes(stated);
    let (mark, (record, rest)) = (word & IS_SUMMARY, rest.split_at_checked((word % IS_SUMMARY) as usize)?);
    *bytes = rest;
    (prefix(position, mark, record) == stated).then_some((mark, record))
}

impl Drop for KeptRing {
    fn drop(&mut self) {
        // SAFETY: nothing else points into the mapping.
        let _ = unsafe { munmap(self.start.cast(), HEADER + self.capacity) };
    }
}

#[cfg(all(test, not(loom)))]
mod tests {
    use super::*;
    use std::cell::Cell;
    use std::os::fd::AsFd;

    fn ring() -> KeptRing {
        let file = rustix::fs::memfd_create("ring", rustix::fs::MemfdFlags::CLOEXEC).unwrap();
        rustix::fs::ftruncate(&file, 2 * HEADER as u64).unwrap();
        KeptRing::map(file.as_fd(), 0, 64, 0).unwrap()
    }

    fn records(ring: &KeptRing, range: Range<u64>) -> Result<Vec<Vec<u8>>, Corrupt> {
        let mut records = Vec::new();
        ring.read(range, |entries| {
            records.push(entries.to_vec());
            Ok(())
        })?;
        Ok(records)
    }

    #[test]
    fn a_record_stays_until_it_is_freed_wherever_it_wraps() {
        let ring = ring();
        let mut older = ring.push(&[0; 15], || true).unwrap();
        for byte in 1..=64 {
            let newer = ring.push(&[byte; 15], || true).unwrap();
            assert_eq!(ring.push(&[99; 15], || true), Err(Refusal::Full));
            assert_eq!(records(&ring, older.start..ring.end()), Ok(vec![vec![byte - 1; 15], vec![byte; 15]]));
            ring.header().from_daemon.freed.store(older.end, Release);
            older = newer;
        }
    }

    #[test]
    fn a_rank_that_was_frozen_across_a_seal_adds_only_what_is_still_admitted() {
        for (is_still_open, is_last) in [(true, false), (false, false), (true, true)] {
            let (ring, is_sealed) = (ring(), Cell::new(false));
            let pushed = ring.push(b"entries", || {
                let is_first_look = !is_sealed.replace(true);
                is_first_look.then(|| ring.seal(is_last));
                is_first_look || is_still_open
            });
            let expected =
                if is_still_open && !is_last { (Ok(0..15), 15) } else { (Err(Refusal::Sealed), 0) };
            assert_eq!((pushed, ring.end()), expected);
        }
    }

    #[test]
    fn a_wild_store_into_a_record_is_not_taken_for_entries() {
        for position in 0..15 {
            let ring = ring();
            let record = ring.push(b"entries", || true).unwrap();
            ring.write(position, &[0xff]);
            assert_eq!(records(&ring, record), Err(Corrupt), "{position}");
        }
    }
}
