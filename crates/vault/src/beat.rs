//! The moments at which all machines do their routine work.
//!
//! Where ranks have every core, any other work stops one of them, and with it the job. Stops that overlap cost
//! as much as one, while those that are spread out add up. So work that can wait is saved up for the next whole
//! second of the calendar's clock, on which machines agree without a word. If their clocks differ, only time is lost.

use std::time::{Duration, Instant, SystemTime};

pub const BEAT: Duration = Duration::from_secs(1);

/// Whoever has slept until a beat may wake this long before it, since the calendar's clock is adjusted meanwhile.
const EARLY: Duration = Duration::from_millis(5);

/// It is a moment of the monotonic clock, so setting the calendar's clock cannot put it off.
pub fn next_beat() -> Instant {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() + EARLY;
    Instant::now() + EARLY + BEAT - Duration::from_nanos((now.as_nanos() % BEAT.as_nanos()) as u64)
}

pub fn until_next(period: Duration) -> Duration {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    period - Duration::from_nanos((now.as_nanos() % period.as_nanos()) as u64)
}
