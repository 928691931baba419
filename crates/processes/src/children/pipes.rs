//! Follows the rank's calls on [its pipes](regrow_files::pipes), and sees which of them need a receipt.

use super::exchange::exchange;
use crate::Session;
use libc::*;
use regrow_files as files;
pub use regrow_files::pipes::*;
use regrow_files::session::Layer;
use regrow_files::turns::{self, Ask};
use regrow_sys::{Returned, Syscall, failure};
use regrow_threads as threads;
use regrow_threads::Patience;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::Ordering::Relaxed;

pub fn concerns_us(call: Syscall) -> bool {
    match call.number {
        SYS_pipe | SYS_pipe2 | SYS_socketpair | SYS_eventfd2 => true,
        _ if END.load(Relaxed) == 0 => false,
        SYS_dup2 | SYS_dup3 => is_listed(call.int(0)) || is_listed(call.int(1)),
        SYS_close_range => true,
        SYS_fcntl if matches!(call.int(1), F_DUPFD | F_DUPFD_CLOEXEC) => is_listed(call.int(0)),
        SYS_close | SYS_dup => is_listed(call.int(0)),
        SYS_epoll_ctl => is_listed(call.int(2)),
        _ if is_vector_for_logs(call) => true,
        SYS_tee if is_copied_to_logs(call.int(1)) => true,
        _ => match kind(call) {
            Some(Kind::Read | Kind::Write) => is_listed(call.int(0)),
            Some(kind) => descriptors(call, kind).into_iter().any(is_recorded),
            None => false,
        },
    }
}

pub fn route(call: Syscall) -> Option<Returned> {
    let fd = call.int(0);
    // The other descriptor may be a file's.
    let make = || {
        files::concerns_us(call)
            .then(|| files::on_descriptor(call))
            .flatten()
            .unwrap_or_else(|| call.execute())
    };
    match call.number {
        SYS_pipe | SYS_pipe2 | SYS_socketpair => {
            let (ends, state) = match call.number {
                SYS_socketpair => (3, UNRECORDED),
                // Where one packet ends and the next starts could not be put back.
                SYS_pipe2 if call.int(1) & O_DIRECT != 0 => (0, UNRECORDED),
                _ => (0, OWN),
            };
            let result = call.execute();
            if result == 0 {
                call.input::<[RawFd; 2]>(ends).into_iter().flatten().for_each(|fd| set(fd, state));
            }
            Some(result)
        }
        SYS_eventfd2 => {
            let counter = call.execute();
            set(counter as RawFd, UNRECORDED);
            Some(counter)
        }
        SYS_close => {
            set(fd, UNLISTED);
            None
        }
        SYS_close_range => {
            let last = (call.args[1] as u32 as usize).min(END.load(Relaxed));
            if call.args[2] as u32 & CLOSE_RANGE_CLOEXEC == 0 {
                (call.args[0] as u32 as usize..=last).for_each(|fd| set(fd as RawFd, UNLISTED));
            }
            Some(make())
        }
        SYS_dup | SYS_dup2 | SYS_dup3 | SYS_fcntl if kind(call).is_none() => {
            let copy = make();
            set(copy as RawFd, state(fd));
            Some(copy)
        }
        SYS_epoll_ctl => {
            let watched = call.int(2);
            let result = call.execute();
            if result == 0
                && call.int(1) != EPOLL_CTL_DEL
                && !matches!(state(watched), UNRECORDED | TERMINAL | COPIED)
            {
                set(fd, if is_recorded(fd) || is_recorded(watched) { RECORDED_EPOLL } else { EPOLL });
                // Replay could not tell whether such a watch has been used up.
                if call.input::<i32>(3).is_some_and(|events| events & EPOLLONESHOT != 0) {
                    miss_a_call();
                }
            }
            Some(result)
        }
        SYS_tee if is_copied_to_logs(call.int(1)) => peek_for_logs(call),
        _ if let Some(errno) = call.flaw_of_buffers() => Some(failure(errno)),
        _ => use_ends(call, kind(call)?),
    }
}

/// The system call `tee`, to what was the pipe to the program of that name. The bytes are learnt through a pipe of our own.
fn peek_for_logs(call: Syscall) -> Option<Returned> {
    let (reader, writer) = rustix::pipe::pipe_with(rustix::pipe::PipeFlags::CLOEXEC).ok()?;
    let peek = call.with(1, writer.as_raw_fd() as usize);
    let result = is_recorded(call.int(0))
        .then(|| use_ends(peek, Kind::Transfer))
        .flatten()
        .unwrap_or_else(|| peek.execute());
    let mut bytes = vec![0; result.max(0) as usize];
    rustix::io::read(reader, &mut bytes).ok()?;
    drop(writer);
    turns::enter(Ask::Descriptor(call.int(1)), |session| {
        session.files().write_for_program(call.int(1), &bytes)
    })?;
    Some(result)
}

fn use_ends(call: Syscall, kind: Kind) -> Option<Returned> {
    let mut fds = descriptors(call, kind);
    match kind {
        _ if !fds.iter().copied().any(is_input) => {}
        Kind::Read => return files::stdin::read(call),
        Kind::Transfer => {
            files::stdin::before_transfer(call);
            fds.retain(|&fd| !is_input(fd));
        }
        // What such a thread goes on to read is recorded.
        _ if !threads::is_recorded_thread() => fds.retain(|&fd| !is_input(fd)),
        _ => _ = Session::enter(Patience::Endless, |session| session.files().catch_up_with_stdin()),
    }
    let is_replayed = fds.iter().any(|&fd| state(fd) == REPLAYED)
        || fds.iter().any(|&fd| state(fd) == RECORDED_EPOLL) && all(REPLAYED).next().is_some();
    // A second thread may wait for long, and its place among the receipts would be a matter of timing.
    let can_record = threads::is_recorded_thread() && kind != Kind::Transfer;
    if fds.iter().copied().any(is_recorded) {
        if can_record {
            return exchange(call, kind, &fds, is_replayed);
        } else if is_replayed {
            Session::enter(Patience::Endless, |session| session.files().halt_for_unseen_exchange());
        }
        miss_a_call();
        return None;
    }
    let fd = *fds.first()?;
    match state(fd) {
        OWN if !can_record => {
            let own = inode(fd);
            all(OWN).filter(|&end| inode(end) == own).for_each(|end| set(end, UNRECORDED));
            None
        }
        COPIED if kind == Kind::Write || is_vector_for_logs(call) => {
            let bytes = call.bytes_written();
            turns::enter(Ask::Descriptor(fd), |session| session.files().write_for_program(fd, &bytes))?;
            Some(bytes.len() as i64)
        }
        _ => None,
    }
}
