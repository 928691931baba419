//! Pipes between a rank and its children. Replay makes real pipes too, so their numbers agree.
//!
//! Every pipe that the rank has made is lent from the start of a child until the last child has ended. Meanwhile each
//! call on it is a receipt (`exchange`), and so at the end is what it holds (`inherited`). Then it is the rank's own
//! again. Where a call cannot be recorded, as when a second thread makes it, replay halts at that child.

use super::exchange::{self, Kind, exchange};
use crate::files;
use crate::files::turns::{self, Ask};
use crate::threads::{self, Patience};
use libc::*;
use regrow_sys::procfs::path_of;
use regrow_sys::{Returned, Syscall, borrow, failure};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicUsize, Ordering::Relaxed};

const UNLISTED: u8 = 0;
/// No child has it.
const OWN: u8 = 1;
/// It is lent to a child of this incarnation.
const LIVE: u8 = 2;
/// Its child was an earlier incarnation's.
const REPLAYED: u8 = 3;
/// One of a pair of sockets, an `eventfd`, or a pipe that a second thread or the script has used. Its calls are not recorded.
const UNRECORDED: u8 = 4;
/// It was a pipe to `tee`, whose work the rank has taken over.
const COPIED: u8 = 5;
/// An epoll that watches a pipe.
const EPOLL: u8 = 6;
/// The same, once a child has been started. Its events are recorded for as long as it is open.
const RECORDED_EPOLL: u8 = 7;
/// The master of a pseudo-terminal. Its calls are not recorded, and any child can open the other side by name.
const TERMINAL: u8 = 8;
/// The job's [stdin](files::stdin).
const INPUT: u8 = 9;

/// What each descriptor is. Any thread may look, without a lock.
static STATES: [AtomicU8; 1 << 16] = [const { AtomicU8::new(UNLISTED) }; 1 << 16];
/// Greater than every descriptor that has been listed.
static END: AtomicUsize = AtomicUsize::new(0);
/// The pipes that a script has filled for the program, as for a here-document. A child may take from those too.
static FILLED: OnceLock<Vec<RawFd>> = OnceLock::new();
/// Whether a call on a lent pipe has gone unrecorded.
static HAS_MISSED: AtomicBool = AtomicBool::new(false);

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

fn is_followed(fd: RawFd) -> bool {
    !matches!(state(fd), UNLISTED | COPIED)
}

pub fn is_ranks_own(fd: RawFd) -> bool {
    is_followed(fd) && !(FILLED.get().is_some_and(|filled| filled.contains(&fd)) && is_filled(fd))
}

/// Whether this is the reading end of a pipe that the process cannot write to.
fn is_filled(fd: RawFd) -> bool {
    let is_read_only =
        |fd| rustix::fs::fcntl_getfl(borrow(fd)).is_ok_and(|it| it.bits() as i32 & O_ACCMODE == O_RDONLY);
    let are_all_read_only =
        |open: Vec<RawFd>| open.into_iter().filter(|&it| inode(it) == inode(fd)).all(is_read_only);
    path_of(fd).starts_with(b"pipe:") && files::open_descriptors().is_ok_and(are_all_read_only)
}

pub fn note_input(fd: RawFd) {
    set(fd, INPUT);
}

pub fn is_input(fd: RawFd) -> bool {
    state(fd) == INPUT
}

pub fn copy_to_logs(fd: RawFd) {
    set(fd, COPIED);
}

pub fn has_copied() -> bool {
    all(COPIED).next().is_some()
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
    is_given(UNRECORDED, given) || is_given(TERMINAL, Given::Any)
}

fn change_all(from: u8, to: u8) {
    all(from).for_each(|fd| set(fd, to));
}

/// A child is about to start. `None` if it might be given a pipe whose contents have been lost.
pub fn hand_over(is_replayed: bool, given: Given) -> Option<()> {
    if is_given(OWN, given) || is_given(LIVE, given) {
        [OWN, LIVE].into_iter().for_each(|from| change_all(from, if is_replayed { REPLAYED } else { LIVE }));
        change_all(EPOLL, RECORDED_EPOLL);
    }
    (!is_given(REPLAYED, given)).then_some(())
}

/// Lists what the process has made or inherited before it was recorded.
pub fn adopt(descriptors: &[RawFd]) {
    let access = |fd| rustix::fs::fcntl_getfl(borrow(fd)).map(|flags| flags.bits() as i32 & O_ACCMODE);
    let filled = descriptors.iter().copied().filter(|&fd| !is_input(fd) && is_filled(fd));
    FILLED.get_or_init(|| filled.collect()).iter().for_each(|&fd| set(fd, OWN));
    for &fd in descriptors.iter().filter(|&&fd| fd > STDERR_FILENO) {
        let is_other_end = |&other: &RawFd| inode(other) == inode(fd) && access(other) != access(fd);
        match path_of(fd) {
            name if name.starts_with(b"pipe:") && descriptors.iter().any(is_other_end) => set(fd, OWN),
            name if name.starts_with(b"socket:") || name == b"anon_inode:[eventfd]" => set(fd, UNRECORDED),
            _ => note_opened(fd),
        }
    }
}

/// A child that is part of the script is about to start.
pub fn hand_to_script() {
    change_all(OWN, UNRECORDED);
}

pub fn lent() -> impl Iterator<Item = RawFd> {
    all(LIVE).chain(all(REPLAYED))
}

/// No child is left, and the real pipes hold what they should.
pub fn take_back() {
    [LIVE, REPLAYED].into_iter().for_each(|from| change_all(from, OWN));
}

pub fn miss_a_call() {
    HAS_MISSED.store(true, Relaxed);
}

/// The answer is forgotten with the last child.
pub fn has_missed_a_call(is_last: bool) -> bool {
    HAS_MISSED.fetch_and(!is_last, Relaxed)
}

fn is_recorded(fd: RawFd) -> bool {
    matches!(state(fd), LIVE | REPLAYED | RECORDED_EPOLL | INPUT)
}

fn inode(fd: RawFd) -> Option<(u64, u64)> {
    rustix::fs::fstat(borrow(fd)).ok().map(|status| (status.st_dev, status.st_ino))
}

/// The rank has opened a path. Whatever its name, it may be a listed pipe again, or a new pseudo-terminal.
pub fn note_opened(fd: RawFd) {
    let Ok(status) = rustix::fs::fstat(borrow(fd)) else { return };
    match status.st_mode & S_IFMT {
        S_IFCHR if status.st_rdev == makedev(5, 2) => {
            set(fd, TERMINAL);
            if super::UNREAPED.load(Relaxed) > 0 {
                HAS_MISSED.store(true, Relaxed);
            }
        }
        S_IFIFO => {
            let is_same =
                |&end: &RawFd| is_followed(end) && inode(end) == Some((status.st_dev, status.st_ino));
            if let Some(end) = (0..END.load(Relaxed) as RawFd).find(is_same) {
                set(fd, state(end));
            }
        }
        _ => {}
    }
}

/// Whether the call is a `writev` by another name, to what was the pipe to `tee`.
pub fn is_vector_for_logs(call: Syscall) -> bool {
    (call.number == SYS_vmsplice || call.number == SYS_pwritev2 && call.args[3] as i64 == -1)
        && is_copied_to_logs(call.int(0))
}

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
        _ => match exchange::kind(call) {
            Some(Kind::Read | Kind::Write) => is_listed(call.int(0)),
            Some(kind) => exchange::descriptors(call, kind).into_iter().any(is_recorded),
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
        SYS_dup | SYS_dup2 | SYS_dup3 | SYS_fcntl if exchange::kind(call).is_none() => {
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
        _ => use_ends(call, exchange::kind(call)?),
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
    turns::enter(Ask::Descriptor(call.int(1)), |session| session.write_for_program(call.int(1), &bytes))?;
    Some(result)
}

fn use_ends(call: Syscall, kind: Kind) -> Option<Returned> {
    let mut fds = exchange::descriptors(call, kind);
    match kind {
        _ if !fds.iter().copied().any(is_input) => {}
        Kind::Read => return files::stdin::read(call),
        Kind::Transfer => {
            files::stdin::before_transfer(call);
            fds.retain(|&fd| !is_input(fd));
        }
        // What such a thread goes on to read is recorded.
        _ if !threads::is_recorded_thread() => fds.retain(|&fd| !is_input(fd)),
        _ => _ = threads::enter(Patience::Endless, |session| session.catch_up_with_stdin()),
    }
    let is_replayed = fds.iter().any(|&fd| state(fd) == REPLAYED)
        || fds.iter().any(|&fd| state(fd) == RECORDED_EPOLL) && all(REPLAYED).next().is_some();
    // A second thread may wait for long, and its place among the receipts would be a matter of timing.
    let can_record = threads::is_recorded_thread() && kind != Kind::Transfer;
    if fds.iter().copied().any(is_recorded) {
        if can_record {
            return exchange(call, kind, &fds, is_replayed);
        } else if is_replayed {
            threads::enter(Patience::Endless, |session| session.halt_for_unseen_exchange());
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
            turns::enter(Ask::Descriptor(fd), |session| session.write_for_program(fd, &bytes))?;
            Some(bytes.len() as i64)
        }
        _ => None,
    }
}
