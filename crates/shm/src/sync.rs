//! All that the two ends synchronize with. Under `--cfg loom`, `interleavings/sync.rs` takes its place.

use crate::fd;
use rustix::thread::futex;
use std::os::fd::BorrowedFd;
use std::time::Duration;

pub use std::sync::atomic::{AtomicU32, AtomicU64, fence};

pub fn sleep_while(word: &AtomicU32, value: u32, most: Duration) {
    // The timeout lets a capture that had to be put off be tried again.
    let timeout = futex::Timespec { tv_sec: 0, tv_nsec: most.as_nanos().min(250_000_000) as _ };
    let _ = futex::wait(word, futex::Flags::empty(), value, Some(&timeout));
}

pub fn wake_rank(word: &AtomicU32) {
    let _ = futex::wake(word, futex::Flags::empty(), 1);
}

pub fn wake_daemon() {
    // SAFETY: the descriptor was inherited with the link, and is never closed.
    let _ = rustix::io::write(unsafe { BorrowedFd::borrow_raw(fd::DOORBELL) }, &1u64.to_ne_bytes());
}

/// Declares a plain access to bytes of a ring, which loom could not see otherwise.
pub fn accessing(_ring: usize, _offset: usize, _len: usize) {}
