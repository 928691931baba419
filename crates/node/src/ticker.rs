//! The timer for the event loop's ticks.
//!
//! While ranks use their lanes, a tick is all that wakes the loop. Each takes a core from a rank, and a step ends with its
//! slowest rank. So all daemons tick at the same moments of the calendar, and their delays overlap.

use mio::unix::SourceFd;
use mio::{Interest, Registry};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::{Duration, SystemTime};

pub struct Ticker(OwnedFd);

/// How long it is until the calendar's clock is at a multiple of `period`, and at least a quarter of one has passed.
fn until_next(period: Duration) -> Duration {
    let earliest = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() + period / 4;
    period + period / 4 - Duration::from_nanos((earliest.as_nanos() % period.as_nanos()) as u64)
}

impl Ticker {
    pub fn new(registry: &Registry) -> io::Result<Ticker> {
        let flags = TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        registry.register(&mut SourceFd(&timer.as_raw_fd()), crate::tokens::TICK, Interest::READABLE)?;
        Ok(Ticker(timer))
    }

    /// Makes it go off once, after about a `period` of under a second, and says how soon. Setting it also clears it, so it never has to be read.
    pub fn set(&self, period: Duration) -> Duration {
        let left = until_next(period);
        let it_value = Timespec { tv_sec: 0, tv_nsec: left.subsec_nanos().into() };
        let timer = Itimerspec { it_interval: Timespec::default(), it_value };
        let _ = rustix::time::timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &timer);
        left
    }
}
