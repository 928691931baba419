//! How far a clock may be behind the true time. It may widen until the program first asks, and never afterwards.

use crate::threads;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// Even exact clocks move in steps of this length while a program spins on them, which would otherwise make ten
/// million receipts a second. With protection off no clock ticks, and this is the resolution.
pub const FINEST: Duration = Duration::from_micros(1);

const IS_TOLD: u64 = 1;

/// In nanoseconds, and a power of two. Receipts say how it widens, so replay tells the program the same.
///
/// It starts at 67 ms, which allows ticks of 34 ms. Programs also use it as a margin, as Python's `asyncio` does.
static RESOLUTION: AtomicU64 = AtomicU64::new(1 << 26);

/// What `MPI_Wtick` and `clock_getres` report. No interval, past or future, is off by more.
pub fn clock_resolution() -> Duration {
    if !threads::is_open() {
        return FINEST;
    }
    Duration::from_nanos(RESOLUTION.fetch_or(IS_TOLD, Relaxed) & !IS_TOLD)
}

pub fn current() -> u64 {
    RESOLUTION.load(Relaxed) & !IS_TOLD
}

/// What [`widen`] would make it.
pub fn if_widened(to: u64) -> u64 {
    let now = RESOLUTION.load(Relaxed);
    if now & IS_TOLD == 0 { now.max(to) } else { now & !IS_TOLD }
}

pub fn widen(to: u64) {
    let _ = RESOLUTION.fetch_update(Relaxed, Relaxed, |now| (now & IS_TOLD == 0).then_some(now.max(to)));
}
