//! Huge pages for files that live in memory: staging, and the copies of a store on tmpfs.
//!
//! With small pages, most of the cost of such a file is the kernel's bookkeeping for each. Few machines
//! give tmpfs huge pages unasked, but since Linux 6.1 a process may ask, with `MADV_COLLAPSE`.

use rustix::fs::{FallocateFlags, fallocate};
use rustix::mm::{MapFlags, ProtFlags, mmap, mmap_anonymous, munmap};
use rustix::time::{ClockId, clock_gettime};
use std::arch::x86_64::{__m128i, _mm_loadu_si128, _mm_sfence, _mm_stream_si128};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::ptr::null_mut;
use std::time::Duration;

pub const HUGE: u64 = 2 << 20;

/// How much is asked for at once. Each call interrupts every core that has lately been given a page, and waits for it.
pub const BATCH: u64 = 16 * HUGE;

/// What the same memory costs in small pages. A huge one costs many times that if memory has to be
/// compacted for it, or if a virtual machine has given its free huge pages back to its host.
const FAIR_COST: Duration = Duration::from_millis(1);
/// How far huge pages may run over their fair cost, before the rest of the file goes without.
const ALLOWANCE: Duration = Duration::from_millis(8);

/// The start of a file, mapped where huge pages fit. The file need not be that long yet.
pub struct Mapped<'a> {
    file: &'a File,
    len: u64,
    /// A huge page longer than `len`, so that an aligned place lies within it.
    reservation: *mut u8,
    /// The page that `prepare` last succeeded for.
    prepared: Option<u64>,
    /// `None` once huge pages have proved too dear, or not to be had.
    allowance: Option<Duration>,
}

impl<'a> Mapped<'a> {
    /// Maps the whole huge pages among the first `len` bytes.
    pub fn new(file: &'a File, len: u64) -> io::Result<Mapped<'a>> {
        let len = len / HUGE * HUGE;
        // SAFETY: the kernel chooses the place.
        let reservation = unsafe {
            mmap_anonymous(null_mut(), (len + HUGE) as usize, ProtFlags::empty(), MapFlags::PRIVATE)?
        };
        let mapped =
            Mapped { file, len, reservation: reservation.cast(), prepared: None, allowance: Some(ALLOWANCE) };
        let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::FIXED);
        // SAFETY: this replaces only a part of the reservation.
        unsafe { mmap(mapped.address(0).cast(), len as usize, access, flags, file, 0)? };
        Ok(mapped)
    }

    /// Backs `range` with huge pages if it can, and changes no byte that the file has.
    pub fn make_huge(&mut self, range: Range<u64>) -> bool {
        let range = range.start..range.end.min(self.len);
        let Some(allowance) = self.allowance.filter(|_| !range.is_empty()) else { return false };
        let (since, mut pages) = (cpu_time(), range.clone().step_by(HUGE as usize));
        let fair_cost = FAIR_COST * ((range.end - range.start) / HUGE) as u32;
        let is_huge = pages.all(|page| self.reach_past(page)) && self.advise(range, libc::MADV_COLLAPSE);
        let left = (allowance + fair_cost).checked_sub(cpu_time() - since);
        self.allowance = left.map(|left| left.min(ALLOWANCE)).filter(|_| is_huge);
        is_huge
    }

    /// Makes the file reach the end of the huge page at `offset`, with at least one small page in it.
    pub fn reach_past(&self, offset: u64) -> bool {
        fallocate(self.file, FallocateFlags::empty(), offset + HUGE - 1, 1).is_ok()
    }

    /// Makes sure that the page at `offset` exists, whole or in small ones, so that writing cannot fault.
    pub fn prepare(&mut self, offset: u64) {
        // Read faults map many pages at a time, and map those of such a file writable.
        self.prepared = (offset < self.len && self.advise(offset..offset + HUGE, libc::MADV_POPULATE_READ))
            .then_some(offset);
    }

    /// Writes past the caches, which the ranks need more. Refuses what is not within the prepared page.
    pub fn write(&mut self, offset: u64, bytes: &[u8]) -> bool {
        let (words, rest) = bytes.as_chunks::<{ size_of::<__m128i>() }>();
        let is_prepared = |page| page <= offset && offset + bytes.len() as u64 <= page + HUGE;
        let to = self.address(offset).cast::<__m128i>();
        if !self.prepared.is_some_and(is_prepared) || !rest.is_empty() || !to.is_aligned() {
            return false;
        }
        // SAFETY: the destination is mapped and aligned, and nothing else refers to it. Every x86-64
        // has these instructions, and the fence comes before any other use of the memory.
        unsafe {
            for (index, word) in words.iter().enumerate() {
                _mm_stream_si128(to.add(index), _mm_loadu_si128(word.as_ptr().cast()));
            }
            _mm_sfence();
        }
        true
    }

    fn address(&self, offset: u64) -> *mut u8 {
        self.reservation.map_addr(|start| start.next_multiple_of(HUGE as usize) + offset as usize)
    }

    fn advise(&self, range: Range<u64>, advice: libc::c_int) -> bool {
        // SAFETY: the range is within the mapping, and neither advice changes its contents.
        unsafe {
            libc::madvise(self.address(range.start).cast(), (range.end - range.start) as usize, advice) == 0
        }
    }
}

/// Of the calling thread.
fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it starts at zero")
}

impl Drop for Mapped<'_> {
    fn drop(&mut self) {
        // SAFETY: the reservation is ours, and no reference into it is ever made.
        let _ = unsafe { munmap(self.reservation.cast(), (self.len + HUGE) as usize) };
    }
}
