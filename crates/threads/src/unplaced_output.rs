//! Tells the daemon if timing may decide where among its calls the rank prints.
//!
//! Otherwise a replay that ends without a line of its predecessor's has diverged. But another thread, a child or a handler may
//! print or flush at any moment, and a faithful replay may then come to that line much later. And a thread that
//! lives across a call may tell the main one when to print.

use regrow_sys::{Role, role};
use rustix::fs::{Dir, DirEntry, Mode, OFlags};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};

static HAS_TOLD: AtomicBool = AtomicBool::new(false);
static LOOKS: AtomicU32 = AtomicU32::new(0);

/// A look for threads is too slow for every call. After this many, a rank that has had one is taken to have one.
const MOST_LOOKS: u32 = 32;

/// Call before such a thread, child or handler can print.
pub fn note() {
    if !HAS_TOLD.load(SeqCst) && role::is_rank() {
        Role::Rank.board().note_unplaced_output();
        HAS_TOLD.store(true, SeqCst);
    }
}

/// Call before a thread may print.
#[inline]
pub fn note_acting_thread() {
    if !crate::is_recorded_thread() {
        note();
    }
}

/// Call before each call that may have a number, in a process that has had threads.
pub fn note_call_among_threads() {
    let is_alone = || LOOKS.fetch_add(1, SeqCst) < MOST_LOOKS && count_threads() == Some(1);
    if !HAS_TOLD.load(SeqCst) && role::is_open() && !is_alone() {
        note();
    }
}

/// One that has been joined may still be listed, but has let go of the memory.
fn count_threads() -> Option<usize> {
    let tasks =
        rustix::fs::open(c"/proc/self/task", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let is_alive = |entry: &DirEntry| {
        let path = [b"/proc/self/task/", entry.file_name().to_bytes(), b"/exe"].concat();
        entry.file_name().to_bytes()[0] != b'.' && rustix::fs::readlink(path, Vec::new()).is_ok()
    };
    Some(Dir::new(tasks).ok()?.flatten().filter(is_alive).count())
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
