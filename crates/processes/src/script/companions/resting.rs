//! A companion *rests* while it sleeps, or waits for a pipe, a child or a signal. Only then does it publish an image, and
//! it withdraws that before it goes on. So an image that is published shows the process as it is.
//!
//! These waits are made of naps, between which it looks at the board. Signals are blocked meanwhile, and looked for too.

use crate::script::image::{self, Taken};
use crate::script::waiting::{NAPS, lengthen};
use crate::script::{board, joining, members, sharing};
use libc::*;
use regrow_snapshot::running_time;
use regrow_sys::limits::lift_limits;
use regrow_sys::process::real_pid;
use regrow_sys::{Returned, Syscall, borrow, failure, family, procfs, raw, role};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::OFlags;
use std::os::fd::RawFd;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// The name of its image begins so, and ends with the number of the request.
pub const RESTING: &str = "regrow-companion";

static IS_RESTORED: AtomicBool = AtomicBool::new(false);

/// Whether this process is a restored companion, or a copy of one.
pub fn is_restored() -> bool {
    IS_RESTORED.load(Relaxed)
}

/// Which signals end a wait.
#[derive(Clone, Copy)]
enum Ends {
    Handled,
    /// Those whose handlers lack `SA_RESTART`.
    Unrestarted,
    /// Any that this `sigsuspend` lets through.
    Suspension(Syscall),
}

fn may_rest() -> bool {
    !joining::has_threads() && !board().has_rank_left()
}

/// Comes just before the kernel would get the call. The result is the call's, if it must not be made.
pub fn rest_in(call: Syscall) -> Option<Returned> {
    match call.number {
        _ if !role::is_in_script() || role::is_rank() => None,
        SYS_read | SYS_readv if call.int(0) >= 0 && call.args[2] != 0 => await_input(call.int(0)),
        SYS_nanosleep => sleep(call, 0, Duration::ZERO),
        SYS_clock_nanosleep if [CLOCK_REALTIME, CLOCK_MONOTONIC, CLOCK_BOOTTIME].contains(&call.int(0)) => {
            let mut zero = Timespec::default();
            if call.int(1) & TIMER_ABSTIME == 0 {
                return sleep(call, 2, Duration::ZERO);
            }
            raw(SYS_clock_gettime, [call.args[0], &raw mut zero as usize, 0, 0]);
            sleep(call.with(3, 0), 2, zero.try_into().ok()?)
        }
        _ => None,
    }
}

fn is_readable(fd: RawFd, within: &Timespec) -> bool {
    poll(&mut [PollFd::from_borrowed_fd(borrow(fd), PollFlags::IN)], Some(within)) != Ok(0)
}

fn await_input(fd: RawFd) -> Option<Returned> {
    let is_blocking = || {
        rustix::fs::fcntl_getfl(borrow(fd)).is_ok_and(|it| !it.intersects(OFlags::NONBLOCK | OFlags::WRONLY))
    };
    let is_pipe = rustix::pipe::fcntl_getpipe_size(borrow(fd)).is_ok();
    (is_pipe && rustix::io::ioctl_fionread(borrow(fd)) == Ok(0) && is_blocking() && may_rest())
        .then_some(())?;
    let is_ready = rest(Ends::Unrestarted, |nap| is_readable(fd, nap));
    if is_ready && rustix::io::ioctl_fionread(borrow(fd)) == Ok(0) {
        super::changes::stand_still_if_rank_has_failed();
    }
    (!is_ready).then_some(failure(EINTR))
}

/// The time is in argument `at`, counted from `zero`. The next gets what is left.
fn sleep(call: Syscall, at: usize, zero: Duration) -> Option<Returned> {
    let length = Duration::try_from(call.input::<Timespec>(at)?).ok()?.saturating_sub(zero);
    let end = may_rest().then(|| running_time().saturating_add(length))?;
    let left = || {
        Timespec::try_from(end.saturating_sub(running_time()))
            .unwrap_or(Timespec { tv_sec: i64::MAX, tv_nsec: 0 })
    };
    let is_over = rest(Ends::Handled, |nap| {
        let left = left();
        // Otherwise several sleepers might never rest all at once.
        let is_over = left == Timespec::default()
            && (board().image_request() == 0
                || board().rank_process().is_some_and(|rank| !procfs::is_alive(rank)));
        let nap = if left == Timespec::default() { *nap } else { left.min(*nap) };
        is_over || take_nap(&nap)
    });
    if !is_over {
        call.output(at + 1, left());
    }
    Some(if is_over { 0 } else { failure(EINTR) })
}

fn take_nap(nap: &Timespec) -> bool {
    let _ = rustix::thread::nanosleep(nap);
    false
}

/// `wait4`, by a process that is not above the rank.
pub fn wait_for_child(call: Syscall) -> Returned {
    let wanted = call.int(0);
    let has_news = || {
        let (kind, mut info) = (if wanted > 0 { P_PID } else { P_ALL }, [0i32; 32]);
        let options = call.int(2) | WEXITED | WNOHANG | WNOWAIT;
        let result = raw(
            SYS_waitid,
            [kind as usize, wanted.max(0) as usize, &raw mut info as usize, options as usize],
        );
        info[0] != 0 || result < 0 && !members::has_child(wanted) || members::has_ended_child(wanted)
    };
    while members::has_child(wanted) || may_rest() && (wanted > 0 || wanted == -1) {
        match members::reap(call) {
            0 if call.int(2) & WNOHANG == 0 => {}
            result => return result,
        }
        if !rest(Ends::Unrestarted, |nap| has_news() || take_nap(nap) || has_news()) {
            return failure(EINTR);
        }
    }
    call.execute()
}

/// `sigsuspend`, likewise.
pub fn suspend(call: Syscall) -> Returned {
    if !members::has_child(-1) && !may_rest() {
        return call.execute();
    }
    let mut has_told = false;
    rest(Ends::Suspension(call), |nap| {
        if !has_told && members::has_ended_child(-1) {
            has_told = raw(SYS_kill, [real_pid() as usize, SIGCHLD as usize, 0, 0]) == 0;
        }
        take_nap(nap)
    });
    failure(EINTR)
}

fn set_mask(mask: u64) -> u64 {
    let mut before = 0u64;
    raw(SYS_rt_sigprocmask, [SIG_SETMASK as usize, &raw const mask as usize, &raw mut before as usize, 8]);
    before
}

/// `is_ready` may take as long as it is told. False if a signal has ended the wait.
fn rest(ends: Ends, mut is_ready: impl FnMut(&Timespec) -> bool) -> bool {
    let mut nap = NAPS.0;
    loop {
        let (mask, mut answered) = (set_mask(u64::MAX), 0);
        let blocked = if let Ends::Suspension(call) = ends { call.input(0).unwrap_or(mask) } else { mask };
        let pending = loop {
            if is_ready(&lengthen(&mut nap)) {
                break 0;
            }
            let mut pending = 0u64;
            raw(SYS_rt_sigpending, [&raw mut pending as usize, 8, 0, 0]);
            if pending & !blocked != 0 {
                break pending & !blocked;
            }
            let request = board().image_request();
            if request != answered {
                (answered, nap) = (answer(request), NAPS.0);
            }
        };
        if answered != 0 && is_companion() {
            image::withdraw();
        }
        let mut signals = (1..=64).filter(|signal| pending >> (signal - 1) & 1 != 0);
        signals.clone().for_each(super::changes::before_signal);
        let is_ended = signals.any(|signal| is_ended_by(ends, signal));
        if let (Ends::Suspension(call), true) = (ends, is_ended) {
            call.execute();
        }
        set_mask(mask);
        if pending == 0 || is_ended {
            return !is_ended;
        }
    }
}

fn is_ended_by(ends: Ends, signal: i32) -> bool {
    let mut action = [0usize; 4];
    raw(SYS_rt_sigaction, [signal as usize, 0, &raw mut action as usize, 8]);
    let is_restarted = matches!(ends, Ends::Unrestarted) && action[1] & SA_RESTART as usize != 0;
    ![SIG_DFL, SIG_IGN].contains(&action[0]) && !is_restarted
}

fn is_companion() -> bool {
    board().rank_process().is_some_and(|rank| !family::ancestors(rank).contains(&(real_pid() as u32)))
}

/// Gives the request that stands answered.
#[inline(never)]
fn answer(request: u32) -> u32 {
    let _lifted = lift_limits();
    if !is_companion() {
        return request;
    }
    image::withdraw();
    if request == 0 {
        return 0;
    }
    // It knows file systems by this machine's device numbers.
    regrow_files::undoing::others::forget_recorder();
    let own = real_pid() as u32;
    let pipes = Vec::from_iter(sharing::descriptors(own).filter(|&fd| sharing::pipe_at((own, fd)).is_some()));
    match image::take(RESTING, &request.to_string(), &pipes) {
        Taken::Original(file) => file.into_iter().for_each(image::publish),
        Taken::Restored => {
            IS_RESTORED.store(true, Relaxed);
            return 0;
        }
    }
    request
}
