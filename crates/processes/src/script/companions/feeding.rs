//! What the rank prints to a filter that writes a file is a change. So it waits until the rank's receipts are saved, and a
//! successor prints the same.
//!
//! The wait makes no receipt, so it may be left out, as it is in a second thread or a signal handler. The keeper notices
//! what comes of that.

use super::Kept;
use crate::Session;
use regrow_files::session::Layer;
use regrow_shm::is_plain_output;
use regrow_sys::{Syscall, role};
use regrow_threads as threads;
use regrow_threads::Patience;
use rustix::fs::OFlags;
use std::os::fd::RawFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// One bit for each of the rank's first descriptors that led to such a filter at the latest capture.
static FEEDERS: AtomicU64 = AtomicU64::new(0);

fn bit(fd: RawFd) -> u64 {
    1u64.checked_shl(fd as u32).unwrap_or(0)
}

/// Call before each capture.
pub(super) fn note(kept: Option<&Kept>) {
    let writes_file = |kept: &&Kept| {
        kept.files.iter().any(|(_, holders)| is_plain_output(OFlags::from_bits_retain(holders.flags)))
    };
    let feeders =
        kept.filter(writes_file).into_iter().flat_map(|it| &it.pipes).flat_map(|it| &it.ends[1].rank);
    FEEDERS.store(feeders.fold(0, |all, &fd| all | bit(fd)), Relaxed);
}

/// Comes before each call.
#[inline]
pub fn before_printing(call: Syscall) {
    if FEEDERS.load(Relaxed) != 0
        && call.stream_written().is_some_and(|fd| FEEDERS.load(Relaxed) & bit(fd) != 0)
        && role::is_rank()
        && threads::is_recorded_thread()
    {
        Session::enter(Patience::Brief, |session| session.before_feeding(call.int(0)));
    }
}

impl Session<'_> {
    /// Comes before a write to `fd`. Replay does not wait, since its partners may need it to go on.
    pub(crate) fn before_feeding(&mut self, fd: RawFd) {
        if FEEDERS.load(Relaxed) & bit(fd) != 0
            && !self.recorder.is_in_replay()
            && !self.recorder.owes_sends()
        {
            self.recorder.await_lease();
        }
    }
}
