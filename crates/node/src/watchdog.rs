//! Ends a daemon whose courier is stuck in the kernel, as it is when it reads from a dead disk.
//!
//! The member thread would go on answering for the machine, so nobody else would ever replace it. Busy
//! is not dead: the courier counts as stuck only while it uses no CPU time at all, and it uses some on
//! every tick even when idle. The watchdog counts its own looks, so a pause of the whole daemon is one look.

use std::io;
use std::time::Duration;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Far longer than a working disk takes over one call, and than a loaded machine leaves a thread waiting.
const LEAST_PATIENCE: Duration = Duration::from_secs(15);
const FAILURE_TIMEOUTS: u32 = 5;
/// Saying why may need the same disk.
const LAST_WORDS: Duration = Duration::from_secs(1);
const HALTED: i32 = 70;

/// Watches the calling thread for as long as the process lives.
pub fn watch_this_thread(failure_timeout: Duration) -> io::Result<()> {
    let mut clock = 0;
    // SAFETY: the thread is the caller, and the pointer is to a local.
    match unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock) } {
        0 => {}
        code => return Err(io::Error::from_raw_os_error(code)),
    }
    let patience = LEAST_PATIENCE.max(failure_timeout * FAILURE_TIMEOUTS);
    std::thread::Builder::new().name("watchdog".into()).spawn(move || watch(clock, patience)).map(drop)
}

fn watch(clock: libc::clockid_t, patience: Duration) {
    let (mut last, mut stuck) = (None, Duration::ZERO);
    while stuck < patience {
        std::thread::sleep(LOOK_EVERY);
        let Some(used) = read(clock) else { return };
        stuck = if last.replace(used) == Some(used) { stuck + LOOK_EVERY } else { Duration::ZERO };
    }
    let _ = std::thread::Builder::new().spawn(move || {
        tracing::error!(
            "the daemon has been stuck in one system call for {} s, most likely on a dead disk. It exits, \
             so that its ranks are restarted elsewhere. Check this machine's store",
            patience.as_secs()
        );
    });
    std::thread::sleep(LAST_WORDS);
    // SAFETY: this takes no pointers. Unlike `exit`, it waits for no lock that the stuck thread may hold.
    unsafe { libc::_exit(HALTED) }
}

/// `None` once the thread has ended.
fn read(clock: libc::clockid_t) -> Option<(i64, i64)> {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a local.
    (unsafe { libc::clock_gettime(clock, &mut time) } == 0).then_some((time.tv_sec, time.tv_nsec))
}
