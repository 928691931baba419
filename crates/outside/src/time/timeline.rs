//! The job's own time: this machine's clock plus an offset, which any thread may read.

use super::machine_clock;
use rustix::time::ClockId;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::Duration;

/// The offset while a capture is under way. Threads may wake from it on a machine with another clock.
const FROZEN: i64 = i64::MIN;

// All in nanoseconds.
static CREATED: AtomicU64 = AtomicU64::new(0);
static OFFSET: AtomicI64 = AtomicI64::new(FROZEN);
static OFFSET_BEFORE_FREEZING: AtomicI64 = AtomicI64::new(0);
/// The latest time that an unrecorded thread has seen.
static LATEST: AtomicI64 = AtomicI64::new(0);

pub fn start(created: Option<Duration>) {
    CREATED.store(created.unwrap_or_else(|| machine_clock(ClockId::Realtime)).as_nanos() as u64, SeqCst);
    thaw(true);
}

/// When the job's time was zero, since 1970.
pub fn created() -> Duration {
    Duration::from_nanos(CREATED.load(SeqCst))
}

/// For the thread that has the receipts, and so cannot be interrupted by a capture.
pub fn now() -> Duration {
    Duration::from_nanos((machine() + OFFSET.load(SeqCst)) as u64)
}

pub fn now_for_any_thread() -> Duration {
    let offset = OFFSET.load(SeqCst);
    let machine = machine();
    let now = if offset != FROZEN && offset == OFFSET.load(SeqCst) { machine + offset } else { 0 };
    Duration::from_nanos(LATEST.fetch_max(now, SeqCst).max(now) as u64)
}

/// Moves the time on to `time`, if it is earlier.
pub fn reach(time: Duration) {
    OFFSET.fetch_max(time.as_nanos() as i64 - machine(), SeqCst);
}

pub fn freeze() {
    now_for_any_thread();
    OFFSET_BEFORE_FREEZING.store(OFFSET.swap(FROZEN, SeqCst), SeqCst);
}

pub fn thaw(has_moved: bool) {
    if !has_moved {
        return OFFSET.store(OFFSET_BEFORE_FREEZING.load(SeqCst), SeqCst);
    }
    // The calendar is all that machines have in common, and it may be wrong.
    let by_calendar = machine_clock(ClockId::Realtime).saturating_sub(created());
    reach(by_calendar.max(now_for_any_thread()));
}

fn machine() -> i64 {
    regrow_shm::clock().as_nanos() as i64
}
