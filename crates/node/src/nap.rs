//! The timer that ends the event loop's naps.
//!
//! While ranks use their lanes, the loop only has to look at them now and then. Each look takes a core from a rank, and a
//! step ends with its slowest rank. So all daemons look at the same moments of the calendar, and their delays overlap.

use mio::unix::SourceFd;
use mio::{Interest, Registry};
use rustix::time::{ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Duration;

/// This is also how long a message may wait whose rank expected to send another at once, and did not.
pub const NAP: Duration = Duration::from_nanos(1 << 22);

pub struct NapTimer(OwnedFd);

impl NapTimer {
    pub fn new(registry: &Registry) -> io::Result<NapTimer> {
        let timer = rustix::time::timerfd_create(
            TimerfdClockId::Monotonic,
            TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK,
        )?;
        registry.register(&mut SourceFd(&timer.as_raw_fd()), crate::tokens::NAP, Interest::READABLE)?;
        Ok(NapTimer(timer))
    }

    /// Makes it go off once, at the next of those moments. Setting it also clears it, so it never has to be read.
    pub fn set(&self) {
        let now = Duration::try_from(rustix::time::clock_gettime(ClockId::Realtime)).unwrap_or_default();
        let left = NAP.as_nanos() - now.as_nanos() % NAP.as_nanos();
        let timer = Itimerspec {
            it_interval: Timespec::default(),
            it_value: Timespec { tv_sec: 0, tv_nsec: left as _ },
        };
        let _ = rustix::time::timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &timer);
    }
}
