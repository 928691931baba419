//! A file in memory, mapped so that it can be given huge pages.

use crate::{Allowance, BATCH, HUGE};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::mm::{MapFlags, ProtFlags, mmap, mmap_anonymous, munmap};
use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::ptr::null_mut;

const RESERVED: usize = (BATCH + HUGE) as usize;

/// The start of a file, mapped where huge pages fit, and only a [`BATCH`] at a time, since `ulimit -v` may be low. The file need not be that long yet.
pub struct Mapped<'a> {
    file: BorrowedFd<'a>,
    len: u64,
    /// A huge page longer than a batch, so that an aligned place lies within it.
    reservation: *mut u8,
    allowance: Allowance,
}

impl<'a> Mapped<'a> {
    /// For the whole huge pages among the first `len` bytes.
    pub fn new(file: BorrowedFd<'a>, len: u64) -> io::Result<Mapped<'a>> {
        let len = len / HUGE * HUGE;
        // SAFETY: the kernel chooses the place.
        let reservation =
            unsafe { mmap_anonymous(null_mut(), RESERVED, ProtFlags::empty(), MapFlags::PRIVATE)? };
        Ok(Mapped { file, len, reservation: reservation.cast(), allowance: Allowance::default() })
    }

    /// Backs `range`, which is at most a batch, with huge pages if it can, and changes no byte that the file has.
    pub fn make_huge(&mut self, range: Range<u64>) -> bool {
        let range = range.start..range.end.min(self.len);
        let mut allowance = std::mem::take(&mut self.allowance);
        let is_huge = !range.is_empty()
            && allowance.spend(range.end - range.start, || {
                range.clone().step_by(HUGE as usize).all(|page| self.reach_past(page))
                    && self.advise(range, libc::MADV_COLLAPSE)
            });
        self.allowance = allowance;
        is_huge
    }

    /// Backs `range` with huge pages, or else with small ones.
    pub fn back(&mut self, range: Range<u64>) {
        if !self.make_huge(range.clone()) {
            for page in (range.start..range.end.min(self.len)).step_by(HUGE as usize) {
                if self.reach_past(page) {
                    // Read faults map many pages at a time.
                    self.advise(page..page + HUGE, libc::MADV_POPULATE_READ);
                }
            }
        }
    }

    /// Makes the file reach the end of the huge page at `offset`, with at least one small page in it.
    fn reach_past(&self, offset: u64) -> bool {
        fallocate(self.file, FallocateFlags::empty(), offset + HUGE - 1, 1).is_ok()
    }

    fn advise(&self, range: Range<u64>, advice: libc::c_int) -> bool {
        assert!(range.end - range.start <= BATCH);
        let place = self.reservation.map_addr(|start| start.next_multiple_of(HUGE as usize));
        let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::FIXED);
        let len = (range.end - range.start) as usize;
        // SAFETY: this replaces only a part of the reservation, and neither advice changes the file's contents.
        unsafe {
            mmap(place.cast(), len, access, flags, self.file, range.start).is_ok()
                && crate::advise(place, len, advice)
        }
    }
}

impl Drop for Mapped<'_> {
    fn drop(&mut self) {
        // SAFETY: the reservation is ours, and no reference into it outlives `self`.
        let _ = unsafe { munmap(self.reservation.cast(), RESERVED) };
    }
}
