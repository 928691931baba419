//! Tells the daemon if timing may decide where among its calls the rank prints.
//!
//! Otherwise a replay that ends without a line of its predecessor's has diverged. But another thread, a child or a handler may
//! print or flush at any moment, and a faithful replay may then come to that line much later.

use crate::syscall::borrow;
use crate::threads;
use regrow_shm::{Board, fd};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

static HAS_TOLD: AtomicBool = AtomicBool::new(false);

/// Call before such a thread, child or handler can print.
pub fn note() {
    if !HAS_TOLD.load(SeqCst) && threads::is_rank() {
        Board(borrow(fd::BOARD)).note_unplaced_output();
        HAS_TOLD.store(true, SeqCst);
    }
}

/// Call before a thread prints, or makes a call that has a number.
#[inline]
pub fn note_acting_thread() {
    if !threads::is_recorded_thread() {
        note();
    }
}

/// A restored rank has a new board.
pub fn forget() {
    HAS_TOLD.store(false, SeqCst);
}

/// Call as replay ends. A predecessor may have flushed what is in the buffer, for a reason that is not recorded.
pub fn excuse_buffered_output() {
    unsafe extern "C" {
        static stdout: *mut libc::FILE;
        fn __fpending(stream: *mut libc::FILE) -> usize;
    }
    // SAFETY: this only subtracts two of the stream's pointers.
    if unsafe { !stdout.is_null() && __fpending(stdout) > 0 } {
        note();
    }
}
