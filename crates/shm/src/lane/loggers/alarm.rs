//! A timer that wakes the daemon if a rank leaves a held send behind.
//!
//! A rank that expects to be back in a moment returns to its program with asks unanswered. But the program may compute
//! for an hour after any call, and nothing of Regrow's runs in the rank meanwhile.

use crate::lane::grant::Socket;
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

/// For the daemon to poll and to grant. Setting it also clears it, so it never has to be read.
pub fn create() -> io::Result<OwnedFd> {
    Ok(rustix::time::timerfd_create(
        TimerfdClockId::Monotonic,
        TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK,
    )?)
}

pub struct Alarm {
    pub timer: Socket,
    /// When it goes off, by [`clock`](crate::clock).
    due: Option<Duration>,
}

impl Alarm {
    pub fn new(timer: Socket) -> Alarm {
        Alarm { timer, due: None }
    }

    pub fn is_set(&self) -> bool {
        self.due.is_some()
    }

    /// While it `is_needed`, keeps it between one and two times `patience` away. That takes one system call in each.
    #[inline]
    pub fn tend(&mut self, is_needed: bool, now: Duration, patience: Duration) {
        match self.due {
            Some(due) if due > now + patience => {}
            _ if is_needed => {
                self.due = Some(now + 2 * patience);
                self.set(2 * patience);
            }
            _ => self.cancel(),
        }
    }

    pub fn cancel(&mut self) {
        if self.due.take().is_some() {
            self.set(Duration::ZERO);
        }
    }

    fn set(&self, after: Duration) {
        let timer =
            Itimerspec { it_interval: Timespec::default(), it_value: after.try_into().expect("it is short") };
        let _ = rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &timer);
    }
}
