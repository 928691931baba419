//! Makes whoever reads a [late stdin](regrow_shm::late_input) wait for it: rank 0, its script, or a child.
//!
//! Only a call that depends on the contents waits, since runtimes look at their stdin whether or not the program reads it.
//! The file's size means nothing yet, so they are told that it is the pipe that it stands for.
//!
//! A program that cannot be watched is given a real pipe instead, which a process of its own feeds.

#![allow(non_upper_case_globals, reason = "the kernel's names")]

use super::path_of;
use super::table::is_listed;
use crate::route::{Routed, route};
use crate::session::Question;
use crate::syscall::{Returned, Syscall, borrow, buffer, failure};
use crate::threads::{self, Patience};
use libc::*;
use regrow_shm::late_input::{DATA, NAP, Wait};
use regrow_shm::{Board, fd};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags, SeekFrom};
use serde::{Deserialize, Serialize};
use std::ffi::OsStr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

static IS_LATE: AtomicBool = AtomicBool::new(false);
static HAS_COME: AtomicBool = AtomicBool::new(false);

/// Marks a pipe that stands for the stdin, until something is written to it.
const UNFED: Mode = Mode::from_raw_mode(0o611);

/// Call as a program starts.
pub fn watch() {
    IS_LATE
        .store(Board::inherited().or_else(Board::lent).is_some_and(|board| board.has_late_input()), Relaxed);
    await_feeders();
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

pub(super) fn job() -> PathBuf {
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
            Ok(true) => {
                await_feeders();
                return HAS_COME.store(true, Relaxed);
            }
            Err(cause) => halt_for_loss(&cause),
        }
    }
}

fn halt_for_loss(cause: &str) -> ! {
    if threads::is_rank() {
        threads::enter(Patience::Endless, |session| {
            session.recorder.halt(format!("it reads its stdin, which is lost because {cause}"))
        });
    }
    crate::halt_by(&board(), &format!("it reads its stdin, which is lost because {cause}"))
}

fn look() -> bool {
    let _lifted = crate::lift_limits();
    Wait::default().look(&job()) == Ok(true)
}

/// How one nap of a call that waits has ended.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Nap {
    Nothing,
    /// The call can be made as on any file.
    Come,
    Interrupted,
    /// Another descriptor of the poll is ready, or the read must not block.
    Answered,
}

/// What timing has decided, or did decide the first time.
fn remembered(find: impl Fn() -> Nap) -> Nap {
    let remember = |session: &mut crate::Session| session.remember(Question::about(SYS_poll, 0), |_| find());
    let is_recorded = threads::is_rank() && threads::is_recorded_thread();
    is_recorded.then(|| threads::enter(Patience::Endless, remember)).flatten().unwrap_or_else(&find)
}

/// Keeps signals for the next nap, since one that came between two would end neither. It holds the former mask.
struct HeldSignals(u64);

impl HeldSignals {
    /// All but faults, and the two by which the C library and a capture reach a thread.
    const HELD: u64 = !(3 << 31 | 1 << (SIGSEGV - 1) | 1 << (SIGBUS - 1));

    fn mask(how: i32, set: u64) -> u64 {
        let mut former = 0u64;
        execute(SYS_rt_sigprocmask, [how as usize, &raw const set as usize, &raw mut former as usize, 8]);
        former
    }

    fn begin() -> HeldSignals {
        HeldSignals(Self::mask(SIG_BLOCK, Self::HELD))
    }

    /// Naps, and says whether a handler has run that ends a read.
    fn interrupt_nap(&self) -> bool {
        let (set, mut info, mut action) = (Self::HELD & !self.0, [0u64; 16], [0usize; 4]);
        let nap = Timespec::try_from(NAP).expect("it is short");
        let wait = [&raw const set as usize, &raw mut info as usize, &raw const nap as usize, 8];
        let signal @ 1.. = execute(SYS_rt_sigtimedwait, wait) else { return false };
        execute(SYS_rt_sigaction, [signal as usize, 0, &raw mut action as usize, 8]);
        let (process, thread) = (threads::real_pid(), rustix::thread::gettid().as_raw_nonzero().get());
        execute(SYS_rt_tgsigqueueinfo, [process as usize, thread as usize, signal as usize, wait[1]]);
        Self::mask(SIG_SETMASK, Self::mask(SIG_SETMASK, self.0));
        let [handler, flags, ..] = action;
        ![SIG_DFL, SIG_IGN].contains(&handler) && flags & SA_RESTART as usize == 0
    }
}

impl Drop for HeldSignals {
    fn drop(&mut self) {
        Self::mask(SIG_SETMASK, self.0);
    }
}

/// Answers a read or a poll that ends before stdin has come. The kernel would call the file ready, and a program that only
/// looks for a command now and then would wait in its read for ever.
pub fn answer_early(call: Syscall) -> Option<Returned> {
    match call.number {
        _ if !IS_LATE.load(Relaxed) => None,
        SYS_read | SYS_readv if call.int(0) == 0 && is_input(0) => wait_to_read(),
        SYS_poll | SYS_ppoll | SYS_select | SYS_pselect6 => wait_to_poll(call),
        _ => None,
    }
}

fn wait_to_read() -> Option<Returned> {
    let mut nap = remembered(|| match rustix::fs::fcntl_getfl(borrow(0)) {
        _ if HAS_COME.load(Relaxed) || look() => Nap::Come,
        Ok(flags) if flags.contains(OFlags::NONBLOCK) => Nap::Answered,
        _ => Nap::Nothing,
    });
    let (mut held, mut wait) = (None, Wait::default());
    while nap == Nap::Nothing {
        let held = held.get_or_insert_with(HeldSignals::begin);
        let has_come = {
            let _lifted = crate::lift_limits();
            wait.look_between_naps(&job())
        };
        let found = match has_come {
            Ok(true) => Nap::Come,
            Err(cause) => halt_for_loss(&cause),
            _ if held.interrupt_nap() => Nap::Interrupted,
            _ => Nap::Nothing,
        };
        // A rank takes its checkpoints here.
        nap = remembered(|| found);
    }
    (nap != Nap::Come).then(|| failure(if nap == Nap::Interrupted { EINTR } else { EAGAIN }))
}

/// Polls the other descriptors a nap at a time. Time is counted in naps, so that replay makes as many.
fn wait_to_poll(call: Syscall) -> Option<Returned> {
    let is_select = matches!(call.number, SYS_select | SYS_pselect6);
    // SAFETY: the kernel would use these buffers.
    let at = |index: usize, len| unsafe { buffer(call.args[index], len) };
    let count = usize::try_from(call.int(usize::from(!is_select))).ok().filter(|&it| it <= FD_SETSIZE)?;
    let mut given = match is_select {
        true => Vec::from_iter((1..=3).map(|index| at(index, count.div_ceil(64) * 8))),
        false => vec![at(0, count * size_of::<pollfd>())],
    };
    let has_stdin = match is_select {
        true => given[0].first().is_some_and(|bits| bits & 1 == 1),
        false => given[0].chunks(size_of::<pollfd>()).any(|entry| entry[..4] == [0; 4]),
    };
    (has_stdin && is_input(0)).then_some(())?;
    let mut others = Vec::from_iter(given.iter().map(|bytes| bytes.to_vec()));
    if is_select {
        others.iter_mut().filter_map(|set| set.first_mut()).for_each(|bits| *bits &= !1);
    } else {
        let stdins = others[0].chunks_mut(size_of::<pollfd>()).filter(|entry| entry[..4] == [0; 4]);
        stdins.for_each(|entry| entry[..4].fill(u8::MAX));
    }
    let (held, mut wait, mut left) =
        (HeldSignals::begin(), Wait::default(), crate::time::length_of_wait(call));
    let own_mask = match call.number {
        SYS_ppoll => call.args[3],
        SYS_pselect6 => call.input(5).unwrap_or(0),
        _ => 0,
    };
    let mask = [if own_mask == 0 { &raw const held.0 as usize } else { own_mask }, 8];
    let mut length = Duration::ZERO;
    let (result, found) = loop {
        let (mut found, mut timeout) = (others.clone(), Timespec::try_from(length).expect("it is short"));
        let sets = Vec::from_iter(
            found.iter_mut().map(|it| if it.is_empty() { 0 } else { it.as_mut_ptr() as usize }),
        );
        let timeout = &raw mut timeout as usize;
        let nap = match sets[..] {
            [a, b, c] => {
                Syscall { number: SYS_pselect6, args: [count, a, b, c, timeout, mask.as_ptr() as usize] }
            }
            _ => Syscall { number: SYS_ppoll, args: [sets[0], count, timeout, mask[0], mask[1], 0] },
        };
        let result = if let Routed::Answered(result) = route(nap, 0) { result } else { nap.execute() };
        let has_come = {
            let _lifted = crate::lift_limits();
            wait.look_between_naps(&job())
        };
        let nap = match has_come {
            _ if result == failure(EINTR) => Nap::Interrupted,
            Ok(true) => Nap::Come,
            _ if result != 0 => Nap::Answered,
            // The read that follows halts the job.
            Err(_) if left.is_none() => Nap::Come,
            _ => Nap::Nothing,
        };
        left = left.map(|left| left - length);
        length = left.unwrap_or(NAP).min(NAP);
        match remembered(|| nap) {
            Nap::Nothing if length.is_zero() => {
                found = others;
                found.iter_mut().for_each(|bytes| clear_answers(bytes, is_select));
                break (0, found);
            }
            Nap::Nothing => {}
            Nap::Come => return None,
            Nap::Interrupted => break (failure(EINTR), found),
            Nap::Answered => break (result, found),
        }
    };
    match (call.number, left) {
        (SYS_select, Some(left)) => call.output(4, [left.as_secs(), left.subsec_micros().into()]),
        (SYS_pselect6, Some(left)) => call.output(4, [left.as_secs(), left.subsec_nanos().into()]),
        _ => {}
    }
    if is_select && result >= 0 {
        given.iter_mut().zip(&found).for_each(|(given, found)| given.copy_from_slice(found));
    } else if !is_select {
        let entries = given[0].chunks_mut(size_of::<pollfd>()).zip(found[0].chunks(size_of::<pollfd>()));
        entries.for_each(|(given, found)| given[REVENTS..].copy_from_slice(&found[REVENTS..]));
    }
    Some(result)
}

const REVENTS: usize = std::mem::offset_of!(pollfd, revents);

fn clear_answers(bytes: &mut [u8], is_select: bool) {
    let from = if is_select { 0 } else { REVENTS };
    bytes.chunks_mut(size_of::<pollfd>()).for_each(|entry| entry[from..].fill(0));
}

/// Each feeder locks one byte of the board, by its process id, until it has given back what its program has left unread.
fn lock_of_feeders(first: i64, len: i64) -> flock {
    flock { l_type: F_WRLCK as i16, l_whence: SEEK_SET as i16, l_start: first, l_len: len, l_pid: 0 }
}

/// Comes before the offset of stdin is relied on. Waits for each feeder whose program has gone.
pub fn await_feeders() {
    if IS_LATE.load(Relaxed) {
        await_feeders_among(0, i32::MAX.into());
    }
}

fn await_feeders_among(first: i64, end: i64) {
    if first >= end {
        return;
    }
    loop {
        let mut lock = lock_of_feeders(first, end - first);
        let asked =
            execute(SYS_fcntl, [board().0.as_raw_fd() as usize, F_GETLK as usize, &raw mut lock as usize, 0]);
        if asked != 0 || lock.l_type == F_UNLCK as i16 {
            return;
        }
        let _lifted = crate::lift_limits();
        let flags = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let pipe = rustix::fs::open(format!("/proc/{}/fd/1", lock.l_start), flags, Mode::empty());
        if !pipe.is_ok_and(|pipe| !keeps_reader(pipe.as_fd(), 0)) {
            await_feeders_among(first, lock.l_start);
            return await_feeders_among(lock.l_start + 1, end);
        }
        let _ = rustix::thread::nanosleep(&Timespec { tv_sec: 0, tv_nsec: 1_000_000 });
    }
}

/// Waits for up to `tv_nsec`, and says whether the pipe can still be read.
fn keeps_reader(pipe: BorrowedFd, tv_nsec: i64) -> bool {
    let mut watched = [PollFd::from_borrowed_fd(pipe, PollFlags::empty())];
    poll(&mut watched, Some(&Timespec { tv_sec: 0, tv_nsec })) != Ok(1)
}

/// To wait here would hold up a program that never reads its stdin, perhaps for ever.
fn give_pipe() {
    let (_lifted, job) = (crate::lift_limits(), job());
    if look() {
        return await_feeders();
    }
    let fail = || crate::halt_by(&board(), "it runs a program for which its late stdin cannot be passed on");
    let Ok((reader, writer)) = rustix::pipe::pipe_with(rustix::pipe::PipeFlags::CLOEXEC) else { fail() };
    let _ = rustix::fs::fchmod(&reader, UNFED);
    // The feeder is a grandchild, and the child's end raises no signal, so that the program sees neither.
    let board = board().0.as_raw_fd();
    let child = crate::fork::fork(Syscall { number: SYS_clone, args: [0; 6] })
        .map(|(result, _)| result)
        .expect("it is a plain one");
    if child == 0 {
        let all = u64::MAX;
        execute(SYS_rt_sigprocmask, [SIG_SETMASK as usize, &raw const all as usize, 0, 8]);
        execute(SYS_dup2, [writer.as_raw_fd() as usize, 1, 0, 0]);
        execute(SYS_dup2, [board as usize, 2, 0, 0]);
        if execute(SYS_close_range, [3, u32::MAX as usize, 0, 0]) != 0 {
            let most = rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(0);
            (3..most.max(2048) as usize).for_each(|fd| _ = execute(SYS_close, [fd, 0, 0, 0]));
        }
        let feeder = execute(SYS_clone, [SIGCHLD as usize, 0, 0, 0]);
        if feeder == 0 {
            let lock = lock_of_feeders(threads::real_pid().into(), 1);
            execute(SYS_fcntl, [2, F_SETLK as usize, &raw const lock as usize, 0]);
            feed(&job);
        }
        execute(SYS_exit_group, [usize::from(feeder < 0), 0, 0, 0]);
    }
    let (mut status, interrupted) = (-1i32, failure(EINTR));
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
    let keeps_reader = |tv_nsec| keeps_reader(pipe, tv_nsec);
    while wait.has_come(job) != Ok(true) {
        keeps_reader(50_000_000).then_some(())?;
    }
    let _ = rustix::fs::fchmod(pipe, Mode::RUSR | Mode::WUSR);
    // Later readers share the file's offset, so it moves only once the program has shown that it reads.
    let (mut piece, mut has_read) = ([0; PIPE_BUF], false);
    loop {
        let room = if has_read { PIPE_BUF } else { 1 };
        let read = |at| rustix::io::pread(file, &mut piece[..room], at);
        let len = match rustix::fs::tell(file).and_then(read) {
            Ok(len) => len,
            Err(_) if keeps_reader(500_000_000) => continue,
            Err(_) => break,
        };
        if len == 0 || rustix::io::write(pipe, &piece[..len]) != Ok(len) {
            break;
        }
        while !has_read {
            let is_kept = keeps_reader(5_000_000);
            has_read = rustix::io::ioctl_fionread(pipe) == Ok(0);
            (has_read || is_kept).then_some(())?;
        }
        rustix::fs::seek(file, SeekFrom::Current(len as i64)).ok()?;
    }
    // Once the pipe is closed, nothing says how much of it was read.
    while rustix::io::ioctl_fionread(pipe).ok()? > 0 && keeps_reader(5_000_000) {}
    let unread = rustix::io::ioctl_fionread(pipe).ok()?;
    rustix::fs::seek(file, SeekFrom::Current(-(unread as i64))).ok().map(drop)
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
