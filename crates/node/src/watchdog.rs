//! Ends a daemon whose event loop is stuck: in the kernel, as when it clears up a dead disk after the job, or in a loop.
//!
//! The member thread would go on answering for the machine, so nobody else would ever replace it. Busy
//! is not dead, so the event loop is judged by its own CPU time. It is blocked while it uses none at all, for it
//! uses some on every tick even when idle. It spins if it uses a great deal without ending a tick. The
//! watchdog counts its own looks, so a pause of the whole daemon is one look.

use crate::blocking::Blocking;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// For another thread to write to the log why.
const LAST_WORDS: Duration = Duration::from_secs(1);
const HALTED: i32 = 70;

static TICKS: AtomicU64 = AtomicU64::new(0);
static IS_OVER: AtomicBool = AtomicBool::new(false);

pub fn note_tick() {
    TICKS.fetch_add(1, Relaxed);
}

/// The watch lasts until this is dropped.
pub struct Watchdog(());

impl Drop for Watchdog {
    fn drop(&mut self) {
        IS_OVER.store(true, Relaxed);
    }
}

/// A process can do this once.
pub fn watch_this_thread(failure_timeout: Duration) -> io::Result<Watchdog> {
    let mut clock = 0;
    // SAFETY: the thread is the caller, and the pointer is to a local.
    match unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock) } {
        0 => {}
        code => return Err(io::Error::from_raw_os_error(code)),
    }
    crate::blocking::spawn("watchdog", move |blocking| {
        watch(clock, crate::timeouts::call_timeout(failure_timeout), blocking)
    })
    .map(|_| Watchdog(()))
}

#[derive(Default)]
struct Watch {
    used: Duration,
    blocked_for: Duration,
    ticks: u64,
    used_at_tick: Duration,
}

impl Watch {
    /// `used` is the event loop's CPU time. Says how it is stuck, if it is.
    fn look(&mut self, used: Duration, ticks: u64, patience: Duration) -> Option<&'static str> {
        self.blocked_for = if used == self.used { self.blocked_for + LOOK_EVERY } else { Duration::ZERO };
        if ticks != self.ticks {
            self.used_at_tick = used;
        }
        (self.used, self.ticks) = (used, ticks);
        if self.blocked_for >= patience {
            Some("in one system call, most likely on a dead disk. Check this machine's store")
        } else {
            (used - self.used_at_tick >= patience).then_some("in a loop, which is a bug in Regrow")
        }
    }
}

#[expect(clippy::disallowed_methods, reason = "it may wait")]
fn watch(clock: libc::clockid_t, patience: Duration, _: &Blocking) {
    let mut watch = Watch::default();
    let how = loop {
        std::thread::sleep(regrow_beat::until_next(LOOK_EVERY));
        let Some(used) = read(clock).filter(|_| !IS_OVER.load(Relaxed)) else { return };
        if let Some(how) = watch.look(used, TICKS.load(Relaxed), patience) {
            break how;
        }
    };
    tracing::error!(
        "the daemon exits, so that its ranks are restarted elsewhere. For {} s it has been stuck {how}",
        patience.as_secs()
    );
    std::thread::sleep(LAST_WORDS);
    // SAFETY: this takes no pointers. Unlike `exit`, it waits for no lock that the stuck thread may hold.
    unsafe { libc::_exit(HALTED) }
}

/// `None` once the thread has ended.
fn read(clock: libc::clockid_t) -> Option<Duration> {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a local.
    (unsafe { libc::clock_gettime(clock, &mut time) } == 0)
        .then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeouts::LEAST_PATIENCE;

    /// The verdict on an event loop that uses `share` of a core, and ends a tick once in `looks_per_tick`.
    fn verdict(share: f64, looks_per_tick: u32) -> Option<&'static str> {
        let mut watch = Watch::default();
        (0..1000).find_map(|look| {
            watch.look((LOOK_EVERY * look).mul_f64(share), (look / looks_per_tick).into(), LEAST_PATIENCE)
        })
    }

    #[test]
    fn an_event_loop_that_is_busy_or_starved_is_left_alone() {
        assert_eq!(verdict(1.0, 1), None);
        assert_eq!(verdict(0.001, 500), None);
    }

    #[test]
    fn an_event_loop_that_is_blocked_or_spins_is_ended() {
        assert!(verdict(0.0, u32::MAX).unwrap().contains("system call"));
        assert!(verdict(1.0, u32::MAX).unwrap().contains("loop"));
    }
}
