//! How long a rank has waited, in a form that its daemon can read in the middle of a wait.
//!
//! ```text
//! stopped | nanoseconds so far                          | 0 |
//! running | the same, less the clock when it was started | 1 |
//! ```
//!
//! It is one word, so a reading is never torn. Nothing is ordered by it, so loom need not see it.

use regrow_protocol::lateness::Awaited;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

const RUNNING: u64 = 1;

#[derive(Default)]
#[repr(transparent)]
pub struct Stopwatch(AtomicU64);

/// One for each [`Awaited`]. The daemon reads them once a tick, so the line stays in the rank's cache.
#[derive(Default)]
#[repr(C, align(128))]
pub struct Stopwatches([Stopwatch; Awaited::COUNT]);

impl std::ops::Index<Awaited> for Stopwatches {
    type Output = Stopwatch;

    fn index(&self, awaited: Awaited) -> &Stopwatch {
        &self.0[awaited as usize]
    }
}

impl Stopwatch {
    /// One that is running already goes on.
    pub fn start(&self, now: Duration) {
        self.0.store(stopped(self.0.load(Relaxed), now).wrapping_sub(shifted(now)) | RUNNING, Relaxed);
    }

    pub fn stop(&self, now: Duration) {
        self.0.store(stopped(self.0.load(Relaxed), now), Relaxed);
    }

    pub fn is_running(&self) -> bool {
        self.0.load(Relaxed) & RUNNING != 0
    }

    /// The clock is read second, so that it is never behind the start.
    pub fn read(&self, clock: impl FnOnce() -> Duration) -> Duration {
        let word = self.0.load(Relaxed);
        Duration::from_nanos(stopped(word, clock()) >> 1)
    }
}

fn shifted(time: Duration) -> u64 {
    (time.as_nanos() as u64) << 1
}

fn stopped(word: u64, now: Duration) -> u64 {
    if word & RUNNING == 0 { word } else { (word - RUNNING).wrapping_add(shifted(now)) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_counts_while_it_lasts() {
        let (watch, s) = (Stopwatch::default(), Duration::from_secs);
        watch.start(s(100));
        watch.stop(s(102));
        assert_eq!(watch.read(|| s(500)), s(2));
        watch.start(s(600));
        assert_eq!(watch.read(|| s(603)), s(5));
        watch.stop(s(604));
        watch.stop(s(700));
        assert_eq!(watch.read(|| s(800)), s(6));
    }
}
