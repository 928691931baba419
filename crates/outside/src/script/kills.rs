//! Before `MPI_Init`, any program that is linked with MPI stands for the rank. If one is killed from
//! outside the job, or a process between it and its script is, the rank has failed, and the script must not go on.
//!
//! A parent is not told who has killed its child. So the job's processes note on the board whom they signal.

use super::{board, family};
use crate::syscall::Syscall;
use crate::threads::real_pid;
use libc::*;
use regrow_shm::{Board, fd};
use rustix::fs::{Mode, OFlags};
use rustix::process::{Pid, Resource};
use std::ffi::CStr;
use std::io::Write;
use std::os::fd::{AsFd, OwnedFd};

/// Others are a command's own errors, which the script may expect.
const ENDING: [c_int; 4] = [SIGKILL, SIGTERM, SIGHUP, SIGINT];

/// Call as a program that is linked with MPI starts.
pub fn note_candidate() {
    let Some(board) = Board::inherited() else { return };
    let limit = rustix::process::getrlimit(Resource::Cpu).maximum;
    let most_work = limit.and_then(|it| it.try_into().ok()).unwrap_or(u32::MAX);
    let line = std::iter::successors(Some(real_pid() as u32), |&pid| family::parent(pid));
    let line = Vec::from_iter(line.take_while(|&pid| Some(pid) != board.first_process()));
    line.into_iter().rev().for_each(|pid| board.note_candidate(pid, most_work));
}

/// Comes before each call of any process. For a signal it allocates nothing, since handlers send them too.
pub fn note_target(call: Syscall) {
    match call.number {
        SYS_kill | SYS_tkill | SYS_rt_sigqueueinfo if ENDING.contains(&call.int(1)) => {}
        SYS_tgkill | SYS_rt_tgsigqueueinfo if ENDING.contains(&call.int(2)) => {}
        // What is sent through this descriptor is not seen.
        SYS_pidfd_open => {}
        SYS_execve | SYS_execveat if super::is_watched() && super::cannot_be_watched(call) => {
            return note_all_beside();
        }
        _ => return,
    }
    let target = if call.int(0) == crate::identity::getpid() { real_pid() } else { call.int(0) };
    let group = |pid: i32| rustix::process::getpgid(Pid::from_raw(pid)).ok().map(Pid::as_raw_pid);
    let aimed_at = if target == 0 { group(0) } else { target.checked_neg() };
    // `pkill` also reaches the helpers of other ranks.
    let theirs = board_of(target.unsigned_abs());
    let boards = [Board::inherited().or_else(Board::lent), theirs.as_ref().map(|it| Board(it.as_fd()))];
    for board in boards.into_iter().flatten() {
        if target > 0 {
            board.note_signalled(target as u32);
        } else {
            let members = board.candidates().filter(|&pid| target == -1 || group(pid as i32) == aimed_at);
            members.for_each(|pid| board.note_signalled(pid));
        }
    }
}

/// A program that cannot be watched may signal any process that is there already, and what it becomes itself.
fn note_all_beside() {
    let (board, own) = (board(), real_pid() as u32);
    let above = family::ancestors(own);
    // These may be too young to have noted themselves.
    let young = above.iter().flat_map(|&pid| family::children(pid));
    let beside = board.candidates().chain(young).chain([own]).filter(|pid| !above.contains(pid));
    beside.for_each(|pid| board.note_signalled(pid));
}

fn board_of(pid: u32) -> Option<OwnedFd> {
    let (mut path, mut name) = ([0; 32], [0; 32]);
    write!(&mut path[..], "/proc/{pid}/fd/{}", fd::BOARD).ok()?;
    let path = CStr::from_bytes_until_nul(&path).ok()?;
    let len = rustix::fs::readlinkat_raw(rustix::fs::CWD, path, &mut name[..]).ok()?;
    name[..len].starts_with(b"/memfd:regrow-board").then_some(())?;
    rustix::fs::open(path, OFlags::RDWR | OFlags::CLOEXEC, Mode::empty()).ok()
}

/// Whether it is the rank's failure that this child has died of this signal.
pub fn is_failure(child: u32, signal: c_int, usage: &rusage) -> bool {
    let board = board();
    // Each part has been rounded down, and the kernel counts more coarsely for `ulimit -t`.
    let work = (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 9 / 8 + 2;
    // A program whose wrapper has been killed may have reached `MPI_Init` since.
    let is_orphan = |rank| Some(rank) != board.first_process() && family::ancestors(rank).is_empty();
    ENDING.contains(&signal)
        && board.candidate(child).is_some_and(|most_work| work < most_work.into())
        && !board.is_signalled(child)
        && board.rank_process().is_none_or(is_orphan)
        && !board.has_rank_left()
        // What the script has left running cannot fail it any more.
        && board.first_process().is_none_or(|first| !family::link(first, "exe").is_empty())
}
