//! How far a clock may be behind the true time. It may widen until the program first asks, and never afterwards.

use crate::threads;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// Even exact clocks move in steps of this length while a program spins on them, which would otherwise make ten
/// million receipts a second. If no clock may tick, this is the resolution.
pub const FINEST: Duration = Duration::from_micros(1);

const IS_TOLD: u64 = 1;

/// In nanoseconds, and a power of two. Receipts say how it widens, so replay tells the program the same.
///
/// It starts at 67 ms, which allows ticks of 34 ms. Programs also use it as a margin, as Python's `asyncio` does.
static RESOLUTION: AtomicU64 = AtomicU64::new(FIRST);
const FIRST: u64 = 1 << 26;

/// How wide it may get.
static WIDEST: AtomicU64 = AtomicU64::new(u64::MAX);

/// No clock ticks unless this allows it, since nothing can show that a program's timers would still be right.
pub fn allow(slack: Duration) {
    let slack = u64::try_from(slack.as_nanos()).unwrap_or(u64::MAX);
    WIDEST.store(1 << slack.max(1).ilog2(), Relaxed);
}

pub fn is_exact() -> bool {
    WIDEST.load(Relaxed) < FIRST
}

/// What `MPI_Wtick` and `clock_getres` report. No interval, past or future, is off by more.
pub fn clock_resolution() -> Duration {
    if !threads::is_open() || is_exact() {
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
    if now & IS_TOLD == 0 { now.max(to.min(WIDEST.load(Relaxed))) } else { now & !IS_TOLD }
}

pub fn widen(to: u64) {
    let _ = RESOLUTION.fetch_update(Relaxed, Relaxed, |now| (now & IS_TOLD == 0).then_some(now.max(to)));
}
