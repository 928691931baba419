//! Pipes between a rank and its children. What is read from one is a receipt, and replay writes nothing.
//!
//! A pipe counts as a child's if the rank made it, and had not read from it when it next started a child.
//! The others are how its threads wake each other, and replay halts at a child that may have had one. Replay makes
//! real pipes too, so their numbers agree.

use crate::files::{self, MOST_RECORDED};
use crate::session::Question;
use crate::syscall::{Returned, Syscall, borrow, buffer};
use crate::threads::{self, Patience};
use libc::*;
use std::os::fd::RawFd;
use std::sync::atomic::{AtomicU8, AtomicUsize, Ordering::Relaxed};

const UNLISTED: u8 = 0;
const UNUSED: u8 = 1;
const LIVE: u8 = 2;
/// Its child was an earlier incarnation's.
const REPLAYED: u8 = 3;
/// One of a pair of sockets, an `eventfd`, or a pipe that the rank has read by itself. Its calls are not recorded.
const UNRECORDED: u8 = 4;
/// It was a pipe to `tee`, whose work the rank has taken over.
const COPIED: u8 = 5;

/// What each descriptor is. Any thread may look, without a lock.
static STATES: [AtomicU8; 1 << 16] = [const { AtomicU8::new(UNLISTED) }; 1 << 16];
/// Greater than every descriptor that has been listed.
static END: AtomicUsize = AtomicUsize::new(0);

fn state(fd: RawFd) -> u8 {
    STATES.get(fd as usize).map_or(UNLISTED, |state| state.load(Relaxed))
}

fn set(fd: RawFd, state: u8) {
    if let Some(slot) = STATES.get(fd as usize) {
        slot.store(state, Relaxed);
        END.fetch_max(fd as usize + 1, Relaxed);
    }
}

fn all(wanted: u8) -> impl Iterator<Item = RawFd> {
    (0..END.load(Relaxed) as RawFd).filter(move |&fd| state(fd) == wanted)
}

fn is_listed(fd: RawFd) -> bool {
    state(fd) != UNLISTED
}

pub fn is_ranks_own(fd: RawFd) -> bool {
    !matches!(state(fd), UNLISTED | COPIED)
}

pub fn copy_to_logs(fd: RawFd) {
    set(fd, COPIED);
}

pub fn is_copied_to_logs(fd: RawFd) -> bool {
    state(fd) == COPIED
}

/// Which of the rank's descriptors a child can get.
#[derive(Clone, Copy, PartialEq)]
pub enum Given {
    Any,
    /// Only those that survive `exec`, as with `system`.
    Inheritable,
}

fn is_given(wanted: u8, given: Given) -> bool {
    let is_inheritable = |fd| rustix::io::fcntl_getfd(borrow(fd)).is_ok_and(|flags| flags.is_empty());
    all(wanted).any(|fd| given == Given::Any || is_inheritable(fd))
}

pub fn has_unrecorded(given: Given) -> bool {
    is_given(UNRECORDED, given)
}

/// A child is about to start. `None` if it might be given a pipe whose contents have been lost.
pub fn hand_over(is_replayed: bool, given: Given) -> Option<()> {
    if is_given(UNUSED, given) {
        all(UNUSED).for_each(|fd| set(fd, if is_replayed { REPLAYED } else { LIVE }));
    }
    (!is_given(REPLAYED, given)).then_some(())
}

pub fn concerns_us(call: Syscall) -> bool {
    match call.number {
        SYS_pipe | SYS_pipe2 | SYS_socketpair | SYS_eventfd2 => true,
        _ if END.load(Relaxed) == 0 => false,
        SYS_poll | SYS_ppoll => polled(call).any(|fd| matches!(state(fd), LIVE | REPLAYED)),
        SYS_dup2 | SYS_dup3 => is_listed(call.int(0)) || is_listed(call.int(1)),
        SYS_close_range => true,
        SYS_fcntl => is_listed(call.int(0)) && matches!(call.int(1), F_DUPFD | F_DUPFD_CLOEXEC),
        SYS_read | SYS_readv | SYS_write | SYS_writev | SYS_close | SYS_dup => is_listed(call.int(0)),
        _ => false,
    }
}

fn polled(call: Syscall) -> impl Iterator<Item = RawFd> {
    (0..call.args[1])
        .filter_map(move |index| call.with(0, call.args[0] + index * size_of::<pollfd>()).input(0))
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
            let (ends, state) = if call.number == SYS_socketpair { (3, UNRECORDED) } else { (0, UNUSED) };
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
        SYS_dup | SYS_dup2 | SYS_dup3 | SYS_fcntl => {
            let copy = make();
            set(copy as RawFd, state(fd));
            Some(copy)
        }
        SYS_poll | SYS_ppoll => exchange(call, polled(call).any(|fd| state(fd) == REPLAYED)),
        _ => match state(fd) {
            UNUSED if matches!(call.number, SYS_read | SYS_readv) => {
                let inode = |fd| rustix::fs::fstat(borrow(fd)).map(|status| status.st_ino);
                let own = inode(fd);
                all(UNUSED).filter(|&end| inode(end) == own).for_each(|end| set(end, UNRECORDED));
                None
            }
            COPIED if matches!(call.number, SYS_write | SYS_writev) => {
                let bytes = files::bytes_written_by(call);
                threads::enter(Patience::Endless, |session| session.write_for_program(fd, &bytes))?;
                Some(bytes.len() as i64)
            }
            state @ (LIVE | REPLAYED) => exchange(call, state == REPLAYED),
            _ => None,
        },
    }
}

/// A read, a write or a poll.
fn exchange(call: Syscall, is_replayed: bool) -> Option<Returned> {
    if !threads::is_recorded_thread() {
        // It may wait for long, and its place among the receipts would be a matter of timing.
        let halt = |session: &mut crate::Session| {
            session.recorder.halt(
                "it used a pipe to a child process from a second thread, which cannot be replayed".into(),
            )
        };
        return is_replayed.then(|| threads::enter(Patience::Endless, halt)).flatten();
    }
    let mut parts: Vec<&mut [u8]> = match call.number {
        // SAFETY: the kernel would use this buffer.
        SYS_poll | SYS_ppoll => vec![unsafe { buffer(call.args[0], call.args[1] * size_of::<pollfd>()) }],
        // SAFETY: as above.
        SYS_read | SYS_write => vec![unsafe { buffer(call.args[1], call.args[2]) }],
        _ => files::parts(call).collect(),
    };
    let is_write = matches!(call.number, SYS_write | SYS_writev);
    let is_poll = matches!(call.number, SYS_poll | SYS_ppoll);
    let room = parts.iter().map(|part| part.len()).sum::<usize>().min(MOST_RECORDED);
    let mut bytes = if is_write || is_poll { parts.concat() } else { vec![0; room] };
    let question = if is_write { Question::new(SYS_write, &bytes) } else { Question::about(call.number, 0) };
    if is_write {
        // The child may act on what it is told.
        threads::enter(Patience::Endless, |session| {
            session.settle();
            if !is_replayed {
                session.recorder.await_lease();
            }
        })?;
    }
    // This may wait for long, and another thread may need a session before the child can go on.
    let made = (!is_replayed).then(|| {
        let (start, len) = (bytes.as_mut_ptr() as usize, bytes.len());
        let number = if is_write { SYS_write } else { SYS_read };
        if is_poll { call.with(0, start) } else { Syscall { number, ..call.with(1, start).with(2, len) } }
            .execute()
    });
    let filled = |result: Returned, room| {
        if is_poll {
            room
        } else if is_write {
            0
        } else {
            result.max(0) as usize
        }
    };
    let recorded = threads::enter(Patience::Endless, |session| {
        session.remember_filling(question, &mut bytes, |session, bytes| {
            let result = made.unwrap_or_else(|| session.halt_for_child());
            (result, filled(result, bytes.len()))
        })
    });
    let result = recorded.or(made)?;
    let mut rest = &bytes[..filled(result, bytes.len())];
    for part in &mut parts {
        let (now, later) = rest.split_at(part.len().min(rest.len()));
        part[..now.len()].copy_from_slice(now);
        rest = later;
    }
    Some(result)
}
