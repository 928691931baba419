//! The timer for the event loop's ticks.
//!
//! While ranks use their lanes, a tick is all that wakes the loop. All daemons tick at [the same moments](regrow_beat).

use mio::unix::SourceFd;
use mio::{Interest, Registry};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Duration;

pub struct Ticker(OwnedFd);

impl Ticker {
    pub fn new(registry: &Registry) -> io::Result<Ticker> {
        let flags = TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        registry.register(&mut SourceFd(&timer.as_raw_fd()), crate::tokens::TICK, Interest::READABLE)?;
        Ok(Ticker(timer))
    }

    /// Makes it go off once, after about a `period` of under a second, and says how soon. Setting it also clears it, so it never has to be read.
    pub fn set(&self, period: Duration) -> Duration {
        let left = regrow_beat::until_next(period);
        let it_value = Timespec { tv_sec: 0, tv_nsec: left.subsec_nanos().into() };
        let timer = Itimerspec { it_interval: Timespec::default(), it_value };
        let _ = rustix::time::timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &timer);
        left
    }
}
