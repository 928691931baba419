//! Pipes between a rank and its children. Replay makes real pipes too, so their numbers agree.
//!
//! Every pipe that the rank has made is lent from the start of a child until the last child has ended. Meanwhile each
//! call on it is a receipt (`children::exchange`), and so at the end is what it holds (`inherited`). Then it is the rank's own
//! again. Where a call cannot be recorded, as when a second thread makes it, replay halts at that child.

use libc::*;
use regrow_sys::procfs::path_of;
use regrow_sys::{Syscall, borrow, buffer};
use std::os::fd::RawFd;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicUsize, Ordering::Relaxed};

pub const UNLISTED: u8 = 0;
/// No child has it.
pub const OWN: u8 = 1;
/// It is lent to a child of this incarnation.
pub const LIVE: u8 = 2;
/// Its child was an earlier incarnation's.
pub const REPLAYED: u8 = 3;
/// One of a pair of sockets, an `eventfd`, or a pipe that a second thread or the script has used. Its calls are not recorded.
pub const UNRECORDED: u8 = 4;
/// It was a pipe to `tee`, whose work the rank has taken over.
pub const COPIED: u8 = 5;
/// An epoll that watches a pipe.
pub const EPOLL: u8 = 6;
/// The same, once a child has been started. Its events are recorded for as long as it is open.
pub const RECORDED_EPOLL: u8 = 7;
/// The master of a pseudo-terminal. Its calls are not recorded, and any child can open the other side by name.
pub const TERMINAL: u8 = 8;
/// The job's [stdin](crate::stdin).
pub const INPUT: u8 = 9;

/// What each descriptor is. Any thread may look, without a lock.
static STATES: [AtomicU8; 1 << 16] = [const { AtomicU8::new(UNLISTED) }; 1 << 16];
/// Greater than every descriptor that has been listed.
pub static END: AtomicUsize = AtomicUsize::new(0);
/// The pipes that a script has filled for the program, as for a here-document. A child may take from those too.
static FILLED: OnceLock<Vec<RawFd>> = OnceLock::new();
/// Whether a call on a lent pipe has gone unrecorded.
static HAS_MISSED: AtomicBool = AtomicBool::new(false);

pub fn state(fd: RawFd) -> u8 {
    STATES.get(fd as usize).map_or(UNLISTED, |state| state.load(Relaxed))
}

pub fn set(fd: RawFd, state: u8) {
    if let Some(slot) = STATES.get(fd as usize) {
        slot.store(state, Relaxed);
        END.fetch_max(fd as usize + 1, Relaxed);
    }
}

pub fn all(wanted: u8) -> impl Iterator<Item = RawFd> {
    (0..END.load(Relaxed) as RawFd).filter(move |&fd| state(fd) == wanted)
}

pub fn is_listed(fd: RawFd) -> bool {
    state(fd) != UNLISTED
}

pub fn is_followed(fd: RawFd) -> bool {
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
    path_of(fd).starts_with(b"pipe:") && crate::open_descriptors().is_ok_and(are_all_read_only)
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

pub fn is_recorded(fd: RawFd) -> bool {
    matches!(state(fd), LIVE | REPLAYED | RECORDED_EPOLL | INPUT)
}

pub fn inode(fd: RawFd) -> Option<(u64, u64)> {
    rustix::fs::fstat(borrow(fd)).ok().map(|status| (status.st_dev, status.st_ino))
}

/// Whether the call is a `writev` by another name, to what was the pipe to `tee`.
pub fn is_vector_for_logs(call: Syscall) -> bool {
    (call.number == SYS_vmsplice || call.number == SYS_pwritev2 && call.args[3] as i64 == -1)
        && is_copied_to_logs(call.int(0))
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Read,
    Write,
    /// `FIONREAD`.
    Count,
    /// An `fcntl` whose answer a child can change.
    Query,
    Poll,
    Select,
    Epoll,
    /// It moves bytes that are not recorded.
    Transfer,
}

pub fn kind(call: Syscall) -> Option<Kind> {
    Some(match call.number {
        SYS_read | SYS_readv => Kind::Read,
        SYS_write | SYS_writev => Kind::Write,
        SYS_ioctl if call.int(1) == FIONREAD as i32 => Kind::Count,
        SYS_fcntl if matches!(call.int(1), F_GETFL | F_GETPIPE_SZ | F_SETPIPE_SZ) => Kind::Query,
        SYS_poll | SYS_ppoll => Kind::Poll,
        SYS_select | SYS_pselect6 => Kind::Select,
        SYS_epoll_wait | SYS_epoll_pwait | SYS_epoll_pwait2 => Kind::Epoll,
        // Where one side is a file, or the work of `tee` has been taken over, these become reads and writes, which come back here.
        SYS_splice | SYS_sendfile if crate::concerns_us(call) => return None,
        SYS_splice | SYS_sendfile | SYS_tee | SYS_vmsplice | SYS_preadv2 | SYS_pwritev2 => Kind::Transfer,
        _ => return None,
    })
}

/// The descriptors that the call uses.
pub fn descriptors(call: Syscall, kind: Kind) -> Vec<RawFd> {
    match (kind, call.number) {
        (Kind::Poll, _) => (0..call.args[1] as u32 as usize)
            .filter_map(|index| call.with(0, call.args[0] + index * size_of::<pollfd>()).input(0))
            .collect(),
        (Kind::Select, _) => {
            let sets = &buffers(call, kind)[..3];
            let has = |set: &[u8], fd: usize| set.get(fd / 8).is_some_and(|byte| byte >> (fd % 8) & 1 != 0);
            let is_asked = |&fd: &usize| sets.iter().any(|set| has(set, fd));
            (0..selected(call)).filter(is_asked).map(|fd| fd as RawFd).collect()
        }
        (_, SYS_splice) => vec![call.int(0), call.int(2)],
        (_, SYS_sendfile | SYS_tee) => vec![call.int(0), call.int(1)],
        _ => vec![call.int(0)],
    }
}

/// How many descriptors `select` looks at. Programs pass more than their sets hold, since the kernel stops at the end of
/// its table.
pub fn selected(call: Syscall) -> usize {
    let asked = call.int(0).max(0) as usize;
    if asked <= FD_SETSIZE {
        return asked;
    }
    let highest = crate::open_descriptors().ok().and_then(|open| open.last().copied()).unwrap_or(0);
    asked.min(FD_SETSIZE.max(highest as usize + 1))
}

/// The program's memory that the call reads or fills.
pub fn buffers<'call>(call: Syscall, kind: Kind) -> Vec<&'call mut [u8]> {
    // SAFETY: the kernel would use these buffers.
    let at = |index: usize, len| unsafe { buffer(call.args[index], len) };
    match kind {
        Kind::Read | Kind::Write if matches!(call.number, SYS_readv | SYS_writev) => call.parts().collect(),
        Kind::Read | Kind::Write => vec![at(1, call.args[2])],
        Kind::Count => vec![at(2, size_of::<c_int>())],
        Kind::Poll => vec![at(0, call.args[1] as u32 as usize * size_of::<pollfd>())],
        Kind::Select => {
            let len = selected(call).div_ceil(64) * 8;
            vec![at(1, len), at(2, len), at(3, len), at(4, size_of::<timeval>())]
        }
        Kind::Epoll => vec![at(1, call.int(2).max(0) as usize * size_of::<epoll_event>())],
        Kind::Query | Kind::Transfer => Vec::new(),
    }
}

/// The rank has opened a path. Whatever its name, it may be a listed pipe again, or a new pseudo-terminal.
pub fn note_opened(fd: RawFd) {
    let Ok(status) = rustix::fs::fstat(borrow(fd)) else { return };
    match status.st_mode & S_IFMT {
        S_IFCHR if status.st_rdev == makedev(5, 2) => {
            set(fd, TERMINAL);
            if regrow_sys::family::UNREAPED.load(Relaxed) > 0 {
                miss_a_call();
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
