//! The moments at which all machines do their routine work.
//!
//! Where ranks have every core, any other work stops one of them, and with it the job. Stops that overlap cost
//! as much as one, while those that are spread out add up. So work that can wait is saved up for the next whole
//! second of the calendar's clock, on which machines agree without a word. If their clocks differ, only time is lost.

use std::time::{Duration, SystemTime};

pub const BEAT: Duration = Duration::from_secs(1);

pub fn sleep_until_beat() {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    std::thread::sleep(BEAT - Duration::from_nanos((now.as_nanos() % BEAT.as_nanos()) as u64));
}
