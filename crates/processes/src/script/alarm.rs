//! The timer of a process that waits for the rank, such as `timeout`. A restored rank has no such process until it ends, so
//! nothing acts on that timer, and its expiry leaves a doubt.

use super::board;
use libc::{ITIMER_REAL, SYS_getitimer, SYS_timer_gettime};
use regrow_shm::clock;
use regrow_sys::process::real_pid;
use regrow_sys::{procfs, raw};
use std::time::Duration;

/// Call in such a process, before it is captured.
pub fn publish() {
    let left = |number, id: usize, nanoseconds_each: u64| {
        let mut setting = [0u64; 4];
        raw(number, [id, &raw mut setting as usize, 0, 0]);
        Duration::new(setting[2], (setting[3] * nanoseconds_each) as u32)
    };
    let listing = procfs::read(real_pid() as u32, "timers");
    let listing = String::from_utf8_lossy(&listing);
    let ids = listing.lines().filter_map(|line| line.strip_prefix("ID: ")?.parse().ok());
    let timers = ids.map(|id| left(SYS_timer_gettime, id, 1));
    let own = timers.chain([left(SYS_getitimer, ITIMER_REAL as usize, 1000)]).filter(|it| !it.is_zero());
    // One that has expired has been acted on. Nothing is written otherwise, since another process may be here too.
    let published = board().script_alarm();
    let first = own.map(|left| clock() + left).chain(published.filter(|&at| at > clock())).min();
    if first != published {
        board().set_script_alarm(first);
    }
}

/// When it expires, in the job's time.
pub struct Alarm(Option<Duration>);

impl Alarm {
    /// Call in the rank, once it has its ancestors' images.
    pub fn of_script() -> Alarm {
        Alarm(board().script_alarm().map(|at| regrow_clocks::unshown_job_time() + at.saturating_sub(clock())))
    }

    /// Call while the script is lost.
    pub fn doubt_if_missed(&mut self) {
        if self.0.take_if(|it| *it < regrow_clocks::unshown_job_time()).is_some() {
            regrow_sys::doubt::note(
                "has run past a time limit of its script, which has had no process since a restart or a resume. Put \
                 `timeout` around `regrow run`",
            );
        }
    }
}
