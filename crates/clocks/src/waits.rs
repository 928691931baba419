//! Waits that the kernel does not restart after a signal handler. A checkpoint parks threads in one, and the program must
//! not notice. So they are made again, for the time that is left.

use super::{timespec, timeval};
use libc::*;
use regrow_snapshot::{Attempt, running_time};
use regrow_sys::{Returned, Syscall, failure};
use regrow_threads::note_sleep;
use rustix::time::Timespec;
use std::time::Duration;

/// How a call is told how long it may last, and in which argument.
#[derive(Clone, Copy)]
enum Timeout {
    /// It has none, or an absolute one.
    Unchanged,
    Milliseconds(usize),
    Timespec(usize),
    /// The kernel writes what is left over these two.
    TimespecInPlace(usize),
    TimevalInPlace(usize),
    /// A sleep for some processor time, of which only the kernel knows what is left.
    ProcessorTime,
}

fn timeout(call: Syscall) -> Option<Timeout> {
    Some(match call.number {
        SYS_pause | SYS_rt_sigsuspend | SYS_semop | SYS_msgsnd | SYS_msgrcv => Timeout::Unchanged,
        SYS_clock_nanosleep if call.int(1) & TIMER_ABSTIME != 0 => Timeout::Unchanged,
        SYS_clock_nanosleep if call.int(0) < 0 || call.int(0) == CLOCK_PROCESS_CPUTIME_ID => {
            Timeout::ProcessorTime
        }
        SYS_nanosleep => Timeout::Timespec(0),
        SYS_clock_nanosleep | SYS_rt_sigtimedwait => Timeout::Timespec(2),
        SYS_futex if call.int(1) & FUTEX_CMD_MASK == FUTEX_WAIT => Timeout::Timespec(3),
        SYS_epoll_pwait2 | SYS_semtimedop => Timeout::Timespec(3),
        SYS_poll => Timeout::Milliseconds(2),
        SYS_epoll_wait | SYS_epoll_pwait => Timeout::Milliseconds(3),
        SYS_ppoll => Timeout::TimespecInPlace(2),
        SYS_pselect6 => Timeout::TimespecInPlace(4),
        SYS_select => Timeout::TimevalInPlace(4),
        _ => return None,
    })
}

fn has_signal_mask(call: Syscall) -> bool {
    match call.number {
        SYS_rt_sigsuspend => true,
        SYS_ppoll => call.args[3] != 0,
        SYS_epoll_pwait | SYS_epoll_pwait2 => call.args[4] != 0,
        SYS_pselect6 => call.input::<usize>(5).is_some_and(|mask| mask != 0),
        _ => false,
    }
}

/// Makes the call, if it is such a wait.
pub fn wait_through_checkpoints(call: Syscall) -> Option<Returned> {
    let timeout = timeout(call)?;
    let mut mask = 0u64;
    let call = if call.number == SYS_pause {
        // It has no timeout to make up for a signal that is missed.
        let args = [SIG_BLOCK as usize, 0, &raw mut mask as usize, size_of::<u64>(), 0, 0];
        Syscall { number: SYS_rt_sigprocmask, args }.execute();
        Syscall { number: SYS_rt_sigsuspend, args: [args[2], args[3], 0, 0, 0, 0] }
    } else {
        call
    };
    if let Timeout::ProcessorTime = timeout {
        return Some(sleep_for_processor_time(call));
    }
    let whole = length_of_wait(call);
    let began = whole.map(|_| running_time());
    note_sleep(call, whole.unwrap_or_default());
    let mut result = attempt(Attempt::begin(), call);
    while result.is_none() {
        let left = whole.zip(began).map(|(whole, began)| whole.saturating_sub(running_time() - began));
        let spec = timespec(left.unwrap_or_default());
        let mut again = call;
        match (timeout, left) {
            (Timeout::Milliseconds(at), Some(left)) => {
                again.args[at] = left.as_nanos().div_ceil(1_000_000) as usize
            }
            (Timeout::Timespec(at), Some(_)) => again.args[at] = &raw const spec as usize,
            (Timeout::TimespecInPlace(at), Some(_)) => call.output(at, spec),
            (Timeout::TimevalInPlace(at), Some(left)) => call.output(at, timeval(left)),
            _ => {}
        }
        result = attempt(Attempt::begin(), again);
    }
    result
}

/// `None` if the call has no timeout that is a length of time.
fn length_of_wait(call: Syscall) -> Option<Duration> {
    match timeout(call)? {
        Timeout::Unchanged | Timeout::ProcessorTime => None,
        Timeout::Milliseconds(at) => u64::try_from(call.int(at)).ok().map(Duration::from_millis),
        Timeout::Timespec(at) | Timeout::TimespecInPlace(at) => duration(call.input(at)),
        Timeout::TimevalInPlace(at) => call.input::<[u64; 2]>(at).map(|[seconds, microseconds]| {
            Duration::from_secs(seconds).saturating_add(Duration::from_micros(microseconds))
        }),
    }
}

fn duration(time: Option<Timespec>) -> Option<Duration> {
    time?.try_into().ok()
}

fn sleep_for_processor_time(call: Syscall) -> Returned {
    let Some(mut left) = call.input::<Timespec>(2) else { return failure(EFAULT) };
    let address = &raw mut left as usize;
    loop {
        if let Some(result) = attempt(Attempt::begin(), call.with(2, address).with(3, address)) {
            if result == failure(EINTR) {
                call.output(3, left);
            }
            return result;
        }
    }
}

/// `None` if the call has to be made again.
pub(super) fn attempt(attempt: Attempt, call: Syscall) -> Option<Returned> {
    // SAFETY: whoever makes a `Syscall` answers for its arguments.
    unsafe {
        if has_signal_mask(call) {
            attempt.call_with_mask(call.number, &call.args)
        } else {
            attempt.call(call.number, &call.args)
        }
    }
}
