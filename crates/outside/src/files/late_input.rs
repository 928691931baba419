//! Makes whoever reads a [late stdin](regrow_shm::late_input) wait for it: rank 0, its script, or a child.
//!
//! Only a call that depends on the contents waits, since runtimes look at their stdin whether or not the program reads it.
//! The file's size means nothing yet, so they are told that it is the pipe that it stands for.
//!
//! A program that cannot be watched is given a real pipe instead, which a process of its own feeds.

#![allow(non_upper_case_globals, reason = "the kernel's names")]

use super::path_of;
use super::table::is_listed;
use crate::session::Question;
use crate::syscall::{Returned, Syscall, borrow};
use crate::threads::{self, Patience};
use libc::*;
use regrow_shm::late_input::{DATA, NAP, Wait};
use regrow_shm::{Board, fd};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags, SeekFrom};
use std::ffi::OsStr;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static IS_LATE: AtomicBool = AtomicBool::new(false);
static HAS_COME: AtomicBool = AtomicBool::new(false);

/// Marks a pipe that stands for the stdin, until something is written to it.
const UNFED: Mode = Mode::from_raw_mode(0o611);

/// Call as a program starts.
pub fn watch() {
    IS_LATE
        .store(Board::inherited().or_else(Board::lent).is_some_and(|board| board.has_late_input()), Relaxed);
    // What could not be watched was only a launcher, such as `env -i`. No checkpoint could hold its pipe.
    if IS_LATE.load(Relaxed)
        && rustix::fs::fstat(borrow(0)).is_ok_and(|status| status.st_mode == S_IFIFO | UNFED.bits())
        && let Ok(file) = rustix::fs::open(job().join(DATA), OFlags::CLOEXEC, Mode::empty())
    {
        execute(SYS_dup2, [file.as_raw_fd() as usize, 0, 0, 0]);
    }
}

fn execute(number: i64, [a, b, c, d]: [usize; 4]) -> Returned {
    Syscall { number, args: [a, b, c, d, 0, 0] }.execute_for_regrow()
}

fn job() -> PathBuf {
    Path::new(OsStr::from_bytes(&board().undo())).parent().expect("it is in the job directory").into()
}

fn board() -> Board<BorrowedFd<'static>> {
    Board::lent().filter(|_| !threads::is_rank()).unwrap_or(Board(borrow(fd::BOARD)))
}

/// In replay a rank's descriptor may be a placeholder, so its table has to say.
fn is_input(fd: RawFd) -> bool {
    let is_its_path = |path: &[u8]| path.ends_with(DATA.as_bytes());
    if !threads::is_rank() {
        return is_its_path(&path_of(fd));
    }
    let by_table = |session: &mut crate::Session| {
        is_listed(fd) && is_its_path(&session.outside.files.table[fd].found.at.path)
    };
    fd >= 0 && is_listed(fd) && threads::enter(Patience::Endless, by_table) == Some(true)
}

pub fn before_call(call: Syscall) {
    if !IS_LATE.load(Relaxed) || HAS_COME.load(Relaxed) {
        return;
    }
    let fd = match call.number {
        SYS_execve if is_input(0) && crate::script::cannot_be_watched(call) => return give_pipe(),
        SYS_read | SYS_pread64 | SYS_readv | SYS_preadv | SYS_preadv2 | SYS_copy_file_range | SYS_splice => {
            call.int(0)
        }
        SYS_lseek if !matches!(call.int(2), SEEK_SET | SEEK_CUR) => call.int(0),
        SYS_sendfile => call.int(1),
        SYS_mmap if call.int(3) & MAP_ANONYMOUS == 0 => call.int(4),
        // One that may run out of time has been answered already.
        _ if is_poll_of_stdin(call) => 0,
        _ => return,
    };
    let mut wait = Wait::default();
    // A rank takes its checkpoints at each look, and may be restored into a job directory that has moved.
    while is_input(fd) {
        let has_come = {
            let _lifted = crate::lift_limits();
            wait.has_come(&job())
        };
        match has_come {
            Ok(false) => {}
            Ok(true) => return HAS_COME.store(true, Relaxed),
            Err(cause) => {
                if threads::is_rank() {
                    threads::enter(Patience::Endless, |session| {
                        session.recorder.halt(format!("it reads its stdin, which is lost because {cause}"))
                    });
                }
                crate::halt_by(&board(), &format!("it reads its stdin, which is lost because {cause}"));
            }
        }
    }
}

fn is_poll_of_stdin(call: Syscall) -> bool {
    match call.number {
        SYS_poll | SYS_ppoll => call.int(1) == 1 && call.input::<i32>(0) == Some(0),
        SYS_select | SYS_pselect6 => call.int(0) == 1 && call.input::<u8>(1).is_some_and(|set| set & 1 == 1),
        _ => false,
    }
}

fn look() -> bool {
    let _lifted = crate::lift_limits();
    Wait::default().look(&job()) == Ok(true)
}

/// What timing has decided, or did decide the first time.
fn remembered(find: impl Fn() -> bool) -> bool {
    let remember = |session: &mut crate::Session| session.remember(Question::about(SYS_poll, 0), |_| find());
    let is_recorded = threads::is_rank() && threads::is_recorded_thread();
    is_recorded.then(|| threads::enter(Patience::Endless, remember)).flatten().unwrap_or_else(&find)
}

/// Answers a poll of stdin alone that runs out of time, and a read that must not block.
/// The kernel would call the file ready, and a program that only
/// looks for a command now and then would wait in its read for ever.
pub fn answer_poll(call: Syscall) -> Option<Returned> {
    let is_select = matches!(call.number, SYS_select | SYS_pselect6);
    let is_of_stdin = match call.number {
        _ if !IS_LATE.load(Relaxed) => false,
        SYS_read | SYS_readv if call.int(0) == 0 && is_input(0) => {
            let would_block = || {
                rustix::fs::fcntl_getfl(borrow(0)).is_ok_and(|flags| flags.contains(OFlags::NONBLOCK))
                    && !look()
            };
            return remembered(would_block).then(|| crate::syscall::failure(EAGAIN));
        }
        _ => is_poll_of_stdin(call),
    };
    (is_of_stdin && is_input(0)).then_some(())?;
    let end = regrow_snapshot::running_time().saturating_add(crate::time::length_of_wait(call)?);
    let has_come = loop {
        let has_come = look();
        let left = end.saturating_sub(regrow_snapshot::running_time());
        if has_come || left.is_zero() || !is_input(0) {
            break has_come;
        }
        let _ = rustix::thread::nanosleep(&left.min(NAP).try_into().expect("it is short"));
    };
    if remembered(|| has_come) {
        return None;
    } else if is_select {
        (1..=3).for_each(|set| call.output(set, 0u64));
        call.output(4, [0u64; 2]);
    } else {
        call.output(0, pollfd { revents: 0, ..call.input(0)? });
    }
    Some(0)
}

/// To wait here would hold up a program that never reads its stdin, perhaps for ever.
fn give_pipe() {
    let (_lifted, job) = (crate::lift_limits(), job());
    if look() {
        return;
    }
    let fail = || crate::halt_by(&board(), "it runs a program for which its late stdin cannot be passed on");
    let Ok((reader, writer)) = rustix::pipe::pipe_with(rustix::pipe::PipeFlags::CLOEXEC) else { fail() };
    let _ = rustix::fs::fchmod(&reader, UNFED);
    // The feeder is a grandchild, and the child's end raises no signal, so that the program sees neither.
    let child = execute(SYS_clone, [0; 4]);
    if child == 0 {
        let all = u64::MAX;
        execute(SYS_rt_sigprocmask, [SIG_SETMASK as usize, &raw const all as usize, 0, 8]);
        execute(SYS_dup2, [writer.as_raw_fd() as usize, 1, 0, 0]);
        if execute(SYS_close_range, [2, u32::MAX as usize, 0, 0]) != 0 {
            let most = rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(0);
            (2..most.max(2048) as usize).for_each(|fd| _ = execute(SYS_close, [fd, 0, 0, 0]));
        }
        let feeder = execute(SYS_clone, [SIGCHLD as usize, 0, 0, 0]);
        if feeder == 0 {
            feed(&job);
        }
        execute(SYS_exit_group, [usize::from(feeder < 0), 0, 0, 0]);
    }
    let (mut status, interrupted) = (-1i32, crate::syscall::failure(EINTR));
    let wait = [child as usize, &raw mut status as usize, __WALL as usize, 0];
    while child > 0 && execute(SYS_wait4, wait) == interrupted {}
    if status != 0 {
        fail();
    }
    execute(SYS_dup2, [reader.as_raw_fd() as usize, 0, 0, 0]);
}

/// Copies stdin to stdout once it has come, for as long as there is a reader. To end sooner would say that this was all.
fn feed(job: &Path) -> Option<()> {
    let (file, pipe, mut wait) = (borrow(0), borrow(1), Wait::default());
    let keeps_reader = |tv_nsec| {
        let mut watched = [PollFd::from_borrowed_fd(pipe, PollFlags::empty())];
        poll(&mut watched, Some(&Timespec { tv_sec: 0, tv_nsec })) != Ok(1)
    };
    while wait.has_come(job) != Ok(true) {
        keeps_reader(50_000_000).then_some(())?;
    }
    let _ = rustix::fs::fchmod(pipe, Mode::RUSR | Mode::WUSR);
    // Later readers share the file's offset, so it moves only once the program has shown that it reads.
    let (mut piece, mut has_read) = ([0; PIPE_BUF], false);
    loop {
        let room = if has_read { PIPE_BUF } else { 1 };
        let read = |at| rustix::io::pread(file, &mut piece[..room], at);
        let Ok(len) = rustix::fs::tell(file).and_then(read) else {
            keeps_reader(500_000_000).then_some(())?;
            continue;
        };
        (len > 0 && rustix::io::write(pipe, &piece[..len]) == Ok(len)).then_some(())?;
        while !has_read {
            let is_kept = keeps_reader(5_000_000);
            has_read = rustix::io::ioctl_fionread(pipe) == Ok(0);
            (has_read || is_kept).then_some(())?;
        }
        rustix::fs::seek(file, SeekFrom::Current(len as i64)).ok()?;
    }
}

/// `result` is `None` if the call has not been made.
pub fn after_call(call: Syscall, result: Option<Returned>) -> Option<Returned> {
    let (status, mode) = match call.number {
        _ if !IS_LATE.load(Relaxed) => return result,
        SYS_fstat => (1, std::mem::offset_of!(stat, st_mode)),
        SYS_newfstatat if call.path(1).is_empty() => (2, std::mem::offset_of!(stat, st_mode)),
        SYS_statx if call.path(1).is_empty() => (4, std::mem::offset_of!(statx, stx_mode)),
        _ => return result,
    };
    if !is_input(call.int(0)) {
        return result;
    }
    let result = result.unwrap_or_else(|| call.execute());
    if result == 0 {
        call.with(status, call.args[status] + mode).output(status, (S_IFIFO | 0o600) as u16);
    }
    Some(result)
}
