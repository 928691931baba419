//! Rank 0's stdin: a pipe that its daemon fills from the beginning for each incarnation.
//!
//! The rank's reads and polls are receipts, so replay leaves the pipe alone. The rank knows how far it and its children had
//! got, and drops that much before anybody reads on.

use super::MOST_RECORDED;
use super::pipes;
use super::turns::{self, Ask};
use crate::fence::{self, Fence};
use crate::session::{Layer, Question, Session};
use libc::*;
use regrow_shm::{Board, Want};
use regrow_sys::masks::mask_signals;
use regrow_sys::process::{real_pid, sleep, thread_id};
use regrow_sys::{Returned, Role, Syscall, borrow, buffer, failure, role};
use regrow_threads::Patience;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{Mode, OFlags};
use rustix::io::{Errno, Result};
use std::os::fd::{BorrowedFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// Whether the launcher may have yet to store it.
static IS_LATE: AtomicBool = AtomicBool::new(false);

fn board() -> Board<BorrowedFd<'static>> {
    Board::lent().filter(|_| !role::is_rank()).unwrap_or(Role::Rank.board())
}

fn is_input(fd: RawFd) -> bool {
    let status = (fd >= 0).then(|| rustix::fs::fstat(borrow(fd)).ok()).flatten();
    status.is_some_and(|it| it.st_mode & S_IFMT == S_IFIFO && board().input() == Some([it.st_dev, it.st_ino]))
}

fn is_blocking(fd: RawFd) -> bool {
    rustix::fs::fcntl_getfl(borrow(fd)).is_ok_and(|flags| !flags.contains(OFlags::NONBLOCK))
}

/// Call as a program starts.
pub fn watch() {
    IS_LATE.store(Board::inherited().or_else(Board::lent).is_some_and(|it| it.has_late_input()), Relaxed);
}

/// Tells the daemon who waits for a stdin that has not come. Until then the launcher leaves its terminal alone.
pub fn before_call(call: Syscall) {
    use pipes::Kind::*;
    if !IS_LATE.load(Relaxed) {
        return;
    }
    let want = match (call.number, pipes::kind(call)) {
        (_, Some(Read)) if is_input(call.int(0)) && is_blocking(call.int(0)) => Want::Awaited,
        (_, Some(kind @ (Read | Count | Poll | Select | Transfer)))
            if pipes::descriptors(call, kind).into_iter().any(is_input) =>
        {
            Want::Polled
        }
        (SYS_epoll_ctl, _) if is_input(call.int(2)) => Want::Polled,
        (SYS_execve, _) if is_input(0) && crate::programs::cannot_be_watched(call) => Want::Inherited,
        _ => return,
    };
    board().want_input(want);
    IS_LATE.store(board().has_late_input(), Relaxed);
}

/// A description that never blocks. The program may have closed its own, while its script has yet to read.
fn open() -> Result<OwnedFd> {
    rustix::fs::open(board().input_path(), OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())
}

/// How much has been read of this incarnation's pipe, by anybody.
fn position(pipe: &OwnedFd) -> Result<u64> {
    loop {
        let (before, unread) = (board().input_fed(), rustix::io::ioctl_fionread(pipe)?);
        match before.filter(|_| board().input_fed() == before) {
            Some(fed) => return Ok(fed.saturating_sub(unread)),
            None => sleep(Duration::from_micros(50)),
        }
    }
}

/// Waits for the daemon, which has it all in memory unless it is late.
fn take(pipe: &OwnedFd, bytes: &mut [u8]) -> Result<usize> {
    loop {
        match rustix::io::read(pipe, &mut *bytes) {
            Err(Errno::AGAIN) => board().want_input(Want::Awaited),
            read => return read,
        }
        let _ = poll(&mut [PollFd::new(pipe, PollFlags::IN)], None);
    }
}

/// Opens the pipe, and drops what precedes `offset`.
fn open_at(offset: u64) -> Result<OwnedFd> {
    let pipe = open()?;
    // The user may have accepted a shorter one.
    while let left @ 1.. = offset.saturating_sub(position(&pipe)?)
        && take(&pipe, &mut vec![0; MOST_RECORDED.min(left as usize)])? > 0
    {}
    Ok(pipe)
}

/// Waits for a late stdin in naps, between which the rank takes its checkpoints. The result is the error that ends the
/// read before that, if any. `None` if the receipts are in use.
fn await_arrival(fd: RawFd) -> Option<Option<i32>> {
    let mut held = None;
    while Session::enter(Patience::Endless, |it| {
        !it.recorder.is_replaying_receipts() && board().has_late_input()
    })? {
        if !is_blocking(fd) {
            return Some(Some(EAGAIN));
        }
        // A restored rank has a new board.
        board().want_input(Want::Awaited);
        if held.get_or_insert_with(HeldSignals::begin).interrupt_nap() {
            return Some(Some(EINTR));
        }
    }
    Some(None)
}

/// Keeps signals for the next nap, since one that came between two would end neither. It holds the former mask.
struct HeldSignals(u64);

impl HeldSignals {
    /// All but faults, the trap of a system call, and the two by which the C library and a capture reach a thread.
    const HELD: u64 = !(3 << 31 | 1 << (SIGSEGV - 1) | 1 << (SIGBUS - 1) | 1 << (SIGSYS - 1));

    fn execute(number: i64, [a, b, c, d]: [usize; 4]) -> Returned {
        Syscall { number, args: [a, b, c, d, 0, 0] }.execute_for_regrow()
    }

    fn begin() -> HeldSignals {
        HeldSignals(mask_signals(SIG_BLOCK, Self::HELD))
    }

    /// Naps, and says whether a handler has run that ends a read.
    fn interrupt_nap(&self) -> bool {
        let (set, mut info, mut action) = (Self::HELD & !self.0, [0u64; 16], [0usize; 4]);
        let nap = timespec { tv_sec: 0, tv_nsec: 50_000_000 };
        let wait = [&raw const set as usize, &raw mut info as usize, &raw const nap as usize, 8];
        let signal @ 1.. = Self::execute(SYS_rt_sigtimedwait, wait) else { return false };
        Self::execute(SYS_rt_sigaction, [signal as usize, 0, &raw mut action as usize, 8]);
        let (process, thread) = (real_pid(), thread_id());
        Self::execute(SYS_rt_tgsigqueueinfo, [process as usize, thread as usize, signal as usize, wait[1]]);
        mask_signals(SIG_SETMASK, mask_signals(SIG_SETMASK, self.0));
        let [handler, flags, ..] = action;
        ![SIG_DFL, SIG_IGN].contains(&handler) && flags & SA_RESTART as usize == 0
    }
}

impl Drop for HeldSignals {
    fn drop(&mut self) {
        mask_signals(SIG_SETMASK, self.0);
    }
}

/// The rank's `read` or `readv`.
pub fn read(call: Syscall) -> Option<Returned> {
    let mut parts = match call.number {
        SYS_readv => call.parts().collect(),
        // SAFETY: the kernel would fill this buffer.
        _ => vec![unsafe { buffer(call.args[1], call.args[2]) }],
    };
    let mut bytes = vec![0; parts.iter().map(|part| part.len()).sum::<usize>().min(MOST_RECORDED)];
    if bytes.is_empty() {
        return None;
    }
    let Some(failed) = await_arrival(call.int(0)) else {
        let words = "it read its stdin in a signal handler that interrupted Regrow, which cannot be replayed";
        fence::raise(Fence::Handler, words);
        return None;
    };
    let result = turns::enter(Ask::Descriptor(call.int(0)), |it| it.read_stdin(&mut bytes, failed))?;
    let mut rest = &bytes[..result.max(0) as usize];
    for part in &mut parts {
        let (now, later) = rest.split_at(part.len().min(rest.len()));
        part[..now.len()].copy_from_slice(now);
        rest = later;
    }
    Some(result)
}

/// The rank is about to take bytes from it that no receipt will hold.
pub fn before_transfer(call: Syscall) {
    crate::segments::use_only_once(call, "`splice` or the like on its stdin");
    Session::enter(Patience::Endless, |session| session.catch_up_with_stdin());
}

impl Session<'_> {
    /// Call as recording begins.
    pub fn adopt_stdin(&mut self) {
        if board().input().is_some() {
            self.inherited_descriptors().into_iter().filter(|&fd| is_input(fd)).for_each(pipes::note_input);
        }
    }

    fn read_stdin(&mut self, bytes: &mut [u8], failed: Option<i32>) -> Returned {
        let (result, offset) =
            self.remember_filling(Question::about(SYS_read, bytes.len()), bytes, |session, bytes| {
                let offset = session.files.stdin_offset;
                if let Some(errno) = failed {
                    return ((failure(errno), offset), 0);
                }
                session.wait_out("read its stdin", |_| {
                    let pipe = open_at(offset)?;
                    let len = take(&pipe, bytes)?;
                    Ok(((len as Returned, position(&pipe)?), len))
                })
            });
        self.files.stdin_offset = offset;
        result
    }

    /// Comes before another process may read it, and before the rank asks what it holds. Replay does not mind.
    pub fn catch_up_with_stdin(&mut self) {
        if let offset @ 1.. = self.files.stdin_offset {
            self.wait_out("read its stdin", |_| open_at(offset));
        }
    }

    /// How far it has been read by now. It makes no receipt.
    pub(super) fn measure_stdin(&mut self) -> u64 {
        let here = board().input().map(|_| self.wait_out("read its stdin", |_| position(&open()?)));
        self.files.stdin_offset.max(here.unwrap_or(0))
    }
}
