//! When a file's time proves that it has not changed. The clock of files moves in steps, of a whole second on Lustre,
//! and a change within the same step leaves the time as it was. The time must be from [`regrow_undo::identity::status_with_true_times`].

use regrow_sys::process::sleep;
use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;

/// More than the longest step in which the kernel moves the times of files.
const JIFFY: Duration = Duration::from_millis(12);
/// How far the calendar of another computer, or of a file server, may be off.
pub const SKEW: Duration = Duration::from_secs(2);
const SECOND: Duration = Duration::from_secs(1);

pub fn calendar() -> Duration {
    clock_gettime(ClockId::Realtime).try_into().unwrap_or_default()
}

/// One of a file's times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileTime(pub Duration);

impl FileTime {
    pub fn new(seconds: i64, nanoseconds: u32) -> FileTime {
        FileTime(Duration::new(seconds.max(0) as u64, nanoseconds))
    }

    /// Whether its file system seems to keep whole seconds.
    pub fn is_coarse(self) -> bool {
        self.0.subsec_nanos() == 0
    }

    /// The change that set it came before this.
    pub fn end(self) -> Duration {
        self.0.saturating_add(if self.is_coarse() { SECOND } else { Duration::from_nanos(1) })
    }

    pub fn age(self) -> Duration {
        Duration::try_from(clock_gettime(ClockId::RealtimeCoarse)).unwrap_or_default().abs_diff(self.0)
    }

    /// Whether any change from now on gives the file another time. A file server's clock may be a second behind.
    pub fn is_past(self) -> bool {
        self.age() > if self.is_coarse() { 2 * SECOND } else { JIFFY }
    }

    /// The same but for the kernel's steps, which are shorter than any failure and the change that follows it.
    pub fn is_proof(self) -> bool {
        !self.is_coarse() || self.is_past()
    }

    pub fn wait_until_past(self) {
        while !self.is_past() {
            sleep(JIFFY / 4);
        }
    }
}
