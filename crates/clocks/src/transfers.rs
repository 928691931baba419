//! Transfers that a signal handler ends: one on a socket with a timeout, and one that has moved some of its bytes and waits
//! to move the rest. A checkpoint must end neither.

use super::waits::{attempt, wait_through_checkpoints};
use libc::*;
use regrow_snapshot::{Attempt, running_time};
use regrow_sys::{Returned, Syscall, failure};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// Until the program has given some socket a timeout, no descriptor is asked for one.
static HAS_TIMEOUTS: AtomicBool = AtomicBool::new(false);

/// Makes the call, if it is such a transfer.
pub fn transfer_through_checkpoints(call: Syscall) -> Option<Returned> {
    let is_input = match call.number {
        SYS_setsockopt if call.int(1) == SOL_SOCKET && matches!(call.int(2), SO_RCVTIMEO | SO_SNDTIMEO) => {
            HAS_TIMEOUTS.store(true, Relaxed);
            return None;
        }
        SYS_connect => return connect(call),
        SYS_read | SYS_readv | SYS_recvfrom | SYS_recvmsg | SYS_accept | SYS_accept4 => true,
        SYS_write | SYS_writev | SYS_sendto | SYS_sendmsg => false,
        _ => return None,
    };
    let waits_for_all = matches!(call.number, SYS_write | SYS_sendto) && call.args[2] > PIPE_BUF
        || matches!(call.number, SYS_writev | SYS_sendmsg)
        || call.number == SYS_recvfrom
            && call.int(3) & (MSG_WAITALL | MSG_PEEK) == MSG_WAITALL
            && is_stream(call);
    let end = timeout(call, is_input).map(|timeout| running_time().saturating_add(timeout));
    if end.is_none() && !waits_for_all {
        return None;
    }
    let (mut rest, mut done) = (call, 0);
    let result = loop {
        let begun = Attempt::begin();
        match attempt(begun, rest) {
            Some(moved @ 1..)
                if waits_for_all
                    && (begun.has_parked() || done > 0 && moved as usize == rest.args[2])
                    && let Some(next) = next_piece(call, (done + moved) as usize) =>
            {
                (done, rest) = (done + moved, next);
            }
            Some(result) => break result,
            None => {}
        }
        // The socket's own timeout would begin afresh.
        match end.map(|end| await_ready(call, is_input, end)) {
            Some(0) => break failure(EAGAIN),
            Some(failed @ ..0) => break failed,
            _ => {}
        }
    };
    Some(if done > 0 { done + result.max(0) } else { result })
}

/// The call that moves what follows the first `done` bytes, as far as that is in one piece. `None` if nothing follows.
fn next_piece(call: Syscall, mut done: usize) -> Option<Syscall> {
    let (plain, pieces, count) = match call.number {
        SYS_writev => (Syscall { number: SYS_write, ..call }, call.args[1], call.args[2]),
        SYS_sendmsg => {
            let message = call.input::<msghdr>(1)?;
            let args = [call.args[0], 0, 0, call.args[2] & !(MSG_FASTOPEN as usize), 0, 0];
            (Syscall { number: SYS_sendto, args }, message.msg_iov as usize, message.msg_iovlen)
        }
        _ => (call, &raw const call.args[1] as usize, 1),
    };
    for index in 0..count {
        let [start, len] = call.with(1, pieces + index * size_of::<iovec>()).input::<[usize; 2]>(1)?;
        if done < len {
            return Some(plain.with(1, start + done).with(2, len - done));
        }
        done -= len;
    }
    None
}

/// To ask again waits for the same connection. The timeout then begins afresh, so the next checkpoint after its end ends it.
fn connect(call: Syscall) -> Option<Returned> {
    let end = running_time().saturating_add(timeout(call, false)?);
    let timed_out = failure(if option::<c_int>(call, SO_DOMAIN) == AF_UNIX { EAGAIN } else { EINPROGRESS });
    attempt(Attempt::begin(), call).or_else(|| {
        loop {
            match attempt(Attempt::begin(), call) {
                None if running_time() < end => {}
                result => break Some(result.filter(|&it| it != failure(EALREADY)).unwrap_or(timed_out)),
            }
        }
    })
}

fn option<T: Default>(call: Syscall, name: c_int) -> T {
    let (mut value, mut len) = (T::default(), size_of::<T>() as socklen_t);
    let args =
        [call.args[0], SOL_SOCKET as usize, name as usize, &raw mut value as usize, &raw mut len as usize, 0];
    Syscall { number: SYS_getsockopt, args }.execute_for_regrow();
    value
}

fn is_stream(call: Syscall) -> bool {
    option::<c_int>(call, SO_TYPE) == SOCK_STREAM
}

/// `None` also for a call that would not wait at all.
fn timeout(call: Syscall, is_input: bool) -> Option<Duration> {
    let flags = match call.number {
        _ if !HAS_TIMEOUTS.load(Relaxed) => return None,
        SYS_recvfrom | SYS_sendto => call.int(3),
        SYS_recvmsg | SYS_sendmsg => call.int(2),
        _ => 0,
    };
    let [seconds, microseconds]: [u64; 2] = option(call, if is_input { SO_RCVTIMEO } else { SO_SNDTIMEO });
    let timeout = Duration::from_secs(seconds).saturating_add(Duration::from_micros(microseconds));
    let status = || {
        Syscall { number: SYS_fcntl, args: [call.args[0], F_GETFL as usize, 0, 0, 0, 0] }.execute_for_regrow()
    };
    (!timeout.is_zero() && flags & MSG_DONTWAIT == 0 && status() as i32 & O_NONBLOCK == 0).then_some(timeout)
}

fn await_ready(call: Syscall, is_input: bool, end: Duration) -> Returned {
    let mut watched = pollfd { fd: call.int(0), events: if is_input { POLLIN } else { POLLOUT }, revents: 0 };
    let mut left = super::timespec(end.saturating_sub(running_time()));
    let args = [&raw mut watched as usize, 1, &raw mut left as usize, 0, 0, 0];
    wait_through_checkpoints(Syscall { number: SYS_ppoll, args }).expect("a poll is a wait")
}
