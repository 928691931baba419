//! The [safe marks](regrow_protocol::carry::Carrier::share_marks) that the ranks of one machine share.
//!
//! ```text
//! for each rank of the job:  | position | incarnation, check |
//! ```
//!
//! Any rank writes any mark, with no lock. One that is torn or overwritten fails its check, and one that has gone back is
//! still true. Either only makes a receipt travel further.

use crate::lane::fold;
use regrow_protocol::IncarnationId;
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Away from the program's own mappings, the lanes and the ring.
const ASIDE: usize = 0x22fe << 32;

type Mark = [AtomicU64; 2];

pub struct SharedMarks(*mut [Mark]);

// SAFETY: the mapping holds only atomics.
unsafe impl Send for SharedMarks {}

/// For the daemon, which never reads it.
pub fn create(ranks: u32) -> io::Result<OwnedFd> {
    crate::layout::shared_file("regrow-marks", (ranks as usize * size_of::<Mark>()) as u64)
}

impl SharedMarks {
    pub fn open(file: BorrowedFd, ranks: u32) -> io::Result<SharedMarks> {
        let (len, access) = (ranks as usize * size_of::<Mark>(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: without `MAP_FIXED` nothing is overwritten.
        let start = unsafe { mmap(ASIDE as *mut _, len, access, MapFlags::SHARED, file, 0) }?;
        Ok(SharedMarks(std::ptr::slice_from_raw_parts_mut(start.cast(), ranks as usize)))
    }

    /// Tells the others that the receipts of `origin` are safe up to `safe`, and says how far any has known them to be.
    #[inline]
    pub fn exchange(&self, origin: IncarnationId, safe: u64) -> u64 {
        // SAFETY: it is mapped for as long as `self` lives, and any bytes are valid.
        let [position, check] = &unsafe { &*self.0 }[origin.rank as usize];
        let stated = position.load(Relaxed);
        let known = if check.load(Relaxed) == check_of(origin, stated) { stated } else { 0 };
        if known < safe {
            position.store(safe, Relaxed);
            check.store(check_of(origin, safe), Relaxed);
        }
        known
    }
}

#[inline]
fn check_of(origin: IncarnationId, position: u64) -> u64 {
    let incarnation = u64::from(origin.incarnation) << 32;
    incarnation | u64::from(!fold(position, incarnation | u64::from(origin.rank)))
}

impl Drop for SharedMarks {
    fn drop(&mut self) {
        // SAFETY: nothing else points into the mapping.
        let _ = unsafe { munmap(self.0.cast(), self.0.len() * size_of::<Mark>()) };
    }
}

#[cfg(all(test, not(loom)))]
mod tests {
    use super::*;
    use std::os::fd::AsFd;

    const ORIGIN: IncarnationId = IncarnationId { rank: 0, incarnation: 2 };

    #[test]
    fn a_mark_reaches_another_rank_for_the_same_incarnation_only() {
        let file = create(2).unwrap();
        let [one, other] = [(); 2].map(|()| SharedMarks::open(file.as_fd(), 2).unwrap());
        assert_eq!(
            [one.exchange(ORIGIN, 70), other.exchange(ORIGIN, 50), one.exchange(ORIGIN, 0)],
            [0, 70, 70]
        );
        assert_eq!(other.exchange(IncarnationId { rank: 1, ..ORIGIN }, 0), 0);
        assert_eq!(other.exchange(IncarnationId { incarnation: 3, ..ORIGIN }, 0), 0);
    }

    #[test]
    fn a_wild_store_is_not_taken_for_a_safe_mark() {
        for offset in 0..size_of::<Mark>() as u64 {
            let file = create(1).unwrap();
            let marks = SharedMarks::open(file.as_fd(), 1).unwrap();
            marks.exchange(ORIGIN, 70);
            rustix::io::pwrite(&file, &[0xff], offset).unwrap();
            assert_eq!(marks.exchange(ORIGIN, 0), 0, "{offset}");
        }
    }
}
