//! The moments at which all machines do their routine work.
//!
//! Where ranks have every core, any other work stops one of them, and with it the job. Stops that overlap cost
//! as much as one, while those that are spread out add up. So whatever comes round regularly does so at multiples of its
//! period on the calendar's clock, on which machines agree without a word. If their clocks differ, only time is lost.

use std::time::{Duration, Instant, SystemTime};

/// The period of work that can wait.
pub const BEAT: Duration = Duration::from_secs(1);
/// The period of all else, while a job runs and nothing happens to it.
pub const CALM_TICK: Duration = Duration::from_millis(100);

/// Whoever has slept until a beat may wake this long before it, since the calendar's clock is adjusted meanwhile.
const EARLY: Duration = Duration::from_millis(5);

/// It is a moment of the monotonic clock, so setting the calendar's clock cannot put it off.
pub fn next_beat() -> Instant {
    Instant::now() + until_next(BEAT)
}

/// How long it is until the calendar's clock is next at a multiple of `period`.
pub fn until_next(period: Duration) -> Duration {
    until_next_from(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), period)
}

/// The same, for a caller that has read that clock.
pub fn until_next_from(now: Duration, period: Duration) -> Duration {
    EARLY + period - Duration::from_nanos(((now + EARLY).as_nanos() % period.as_nanos()) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_that_wake_a_little_early_or_late_sleep_until_the_same_moment() {
        for woken in [996, 1000, 1001, 1094].map(Duration::from_millis) {
            assert_eq!(woken + until_next_from(woken, CALM_TICK), Duration::from_millis(1100));
        }
    }
}
