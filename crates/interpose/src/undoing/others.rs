//! Children and scripts keep their own records, as a rank does. They read the cut from the board.
//! No cut passes while a rank waits for one of them, since an archive could not bring it back.

use super::{calls, complaint, with_recorder};
use crate::files::pinned::Pinned;
use crate::files::{trail, writing_through};
use crate::outage::patiently;
use crate::unwatched::program_of;
use libc::*;
use regrow_shm::{Board, clock, fd};
use regrow_sys::limits::lift_limits;
use regrow_sys::paths::{file_name, show};
use regrow_sys::process::{command_name, sleep};
use regrow_sys::{Returned, Role, Syscall, borrow, failure, halt_by, role};
use regrow_undo::{At, UndoRecorder};
use rustix::fs::{CWD, FlockOperation, Mode, OFlags, SeekFrom};
use std::cell::Cell;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// A change is begun only with this much of the lease left, and another is asked for at twice as much.
const LEASE_SLACK: Duration = Duration::from_millis(500);
const NAP: Duration = Duration::from_millis(2);
/// A process that has waited this long for a lease ends if its daemon has gone.
const ORPHANED: Duration = Duration::from_secs(5);

/// Numbers the latest child, and all that descend from it.
static FAMILY: AtomicU64 = AtomicU64::new(0);
/// Whether it may have a shared mapping that can change a file.
static HAS_MAPPED: AtomicBool = AtomicBool::new(false);
/// The latest cut after which it has changed a file, once it has been dismissed.
static NOTED_CUT: AtomicU64 = AtomicU64::new(0);
static UNDO_RECORDER: Mutex<Option<UndoRecorder>> = Mutex::new(None);

/// While this lives, a child inherits the board. It has a number of its own there, so as not to be taken for a script.
pub struct Loan(());

impl Loan {
    pub(super) fn begin() -> Loan {
        let _lifted = lift_limits();
        // A description of its own, whose locks last for as long as any descendant has it. Its offset tells them their family.
        let own = rustix::fs::open(c"/proc/self/fd/1004", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty());
        let lent = own.as_ref().map_or(fd::BOARD, |own| {
            let _ = rustix::fs::flock(own, FlockOperation::LockShared);
            let _ = rustix::fs::seek(own, SeekFrom::Start(FAMILY.load(Relaxed)));
            lock_for_family(own.as_raw_fd(), F_OFD_SETLK, F_RDLCK, FAMILY.load(Relaxed));
            own.as_raw_fd()
        });
        Syscall { number: SYS_dup2, args: [lent as usize, fd::LENT_BOARD as usize, 0, 0, 0, 0] }
            .execute_for_regrow();
        note_loan();
        Loan(())
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        role::set_lending(false);
        reserve_number(fd::LENT_BOARD);
    }
}

/// Keeps one of [`fd::RESERVED`] from being given to the program.
pub fn reserve_number(number: RawFd) {
    let args = [fd::BOARD as usize, number as usize, O_CLOEXEC as usize, 0, 0, 0];
    Syscall { number: SYS_dup3, args }.execute_for_regrow();
}

/// Call before each loan to a child.
pub fn new_family() -> u64 {
    FAMILY.fetch_add(1, Relaxed) + 1
}

/// In a child.
pub fn own_family() -> rustix::io::Result<u64> {
    rustix::fs::tell(borrow(fd::LENT_BOARD))
}

/// Each family locks one byte of the board. The result is the kind of lock that a query has found.
fn lock_for_family(board: RawFd, command: i32, kind: i32, family: u64) -> i32 {
    let mut lock = flock { l_type: kind as i16, l_whence: 0, l_start: family as i64, l_len: 1, l_pid: 0 };
    let args = [board as usize, command as usize, &raw mut lock as usize, 0, 0, 0];
    Syscall { number: SYS_fcntl, args }.execute();
    lock.l_type.into()
}

pub fn is_alive(family: u64) -> bool {
    lock_for_family(fd::BOARD, F_OFD_GETLK, F_WRLCK, family) != F_UNLCK
}

/// Halts the job unless `claim` succeeds. The board must have been lent.
pub fn insist_on(claim: impl Fn() -> rustix::io::Result<()>) {
    let board = Role::Child.board();
    match patiently(|_| claim()) {
        // A process that a rank has left running may outlive the job directory.
        Err(rustix::io::Errno::NOENT) if board.is_dismissed() => {}
        Err(errno) => halt_by(&board, &complaint(errno)),
        Ok(()) => {}
    }
}

/// Whether any process that descends from this rank is alive.
pub fn has_descendants() -> bool {
    let tried = rustix::fs::flock(borrow(fd::BOARD), FlockOperation::NonBlockingLockExclusive);
    let _ = rustix::fs::flock(borrow(fd::BOARD), FlockOperation::Unlock);
    tried == Err(rustix::io::Errno::WOULDBLOCK)
}

/// Call as a program starts.
pub fn watch() {
    note_loan();
    if let Some(board) = role::find_board()
        && let cut @ 1.. = board.cut()
    {
        UndoRecorder::new(&board.undo(), cut, false).after_loading(borrow(STDERR_FILENO));
    }
}

/// Call before a process of the script captures itself.
pub fn forget_recorder() {
    drop(UNDO_RECORDER.try_lock().map(|mut slot| slot.take()));
}

fn note_loan() {
    if Board::lent().is_some() {
        role::set_lending(true);
    }
}

/// A call by a child.
pub fn route(call: Syscall) -> Option<Returned> {
    thread_local!(static IS_INSIDE: Cell<bool> = const { Cell::new(false) });
    // Regrow's own descriptors are closed through the C library too, between a claim and its call.
    let was_inside = IS_INSIDE.replace(true);
    if !was_inside {
        crate::files::end_claims_of_thread(call);
    }
    let result = answer(call);
    IS_INSIDE.set(was_inside);
    result
}

fn answer(call: Syscall) -> Option<Returned> {
    match call.number {
        // Python closes every descriptor before it starts a program.
        SYS_close if call.int(0) == fd::LENT_BOARD => Some(failure(EBADF)),
        SYS_close_range => Some(crate::files::close_range_but(call, fd::LENT_BOARD..=fd::LENT_BOARD)),
        _ => {
            let board = Role::Child.board();
            crate::files::await_resumed_ranks(&board, call);
            let pinned = Pinned::of(call);
            let form = pinned.as_ref().map_or(call, |pinned| pinned.call);
            if pinned.as_ref().is_none_or(|pinned| pinned.failure.is_none()) {
                trail::before(form);
                insist_on(|| crate::files::claim_for_child(form));
            }
            let result = crate::script::ids::check(&board, call)
                .or_else(|| prepare(&board, call))
                .or_else(|| writing_through::open(&board, form))
                .or_else(|| crate::files::lock_for_child(&board, call))
                .or_else(|| crate::lease::change(&board, call, form));
            let Some(pinned) = pinned else { return result };
            Some(pinned.answer(result.unwrap_or_else(|| form.execute())))
        }
    }
}

/// Comes last before a call by a child or a script, which may be on a machine that was paused and has been replaced.
/// The result is the call's, if it must not be made.
pub fn prepare(board: &Board<BorrowedFd>, call: Syscall) -> Option<Returned> {
    writing_through::note_system(board, call);
    note_closing(call);
    // A record of how a file was must not come late either, and making one may take long.
    await_lease(board, call);
    crate::unwatched::before(board, call);
    keep_for(board, call).or_else(|| {
        crate::files::inventory::before_call(board, call);
        await_lease(board, call);
        crate::files::inventory::Election::of(board, call)
            .map(|election| election.hold(board, board.cut(), false))
    })
}

/// The process has finished with the files that this call closes.
fn note_closing(call: Syscall) {
    if let Some(descriptors) = call.closed()
        && let Ok(Some(recorder)) = UNDO_RECORDER.try_lock().as_deref_mut()
    {
        recorder.before_closing(descriptors);
    }
}

pub fn await_lease(board: &Board<BorrowedFd>, call: Syscall) {
    if clock() + 2 * LEASE_SLACK >= board.lease() && crate::script::may_change(call) {
        await_any_lease(board);
    }
}

pub fn await_any_lease(board: &Board<BorrowedFd>) {
    let began = clock();
    board.wish_for_lease();
    while clock() + LEASE_SLACK >= board.lease() {
        // The path of the `regrow` command leads through the daemon's directory in `/proc`.
        if clock() > began + ORPHANED
            && rustix::fs::stat(board.regrow()).err() == Some(rustix::io::Errno::NOENT)
        {
            let _ = rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::KILL);
        }
        sleep(NAP);
        board.wish_for_lease();
    }
}

/// In a child or a script, which may make a mapping longer.
pub fn before_mremap(call: Syscall, is_inherited: bool) {
    let has_mapped = HAS_MAPPED.fetch_or(is_inherited, Relaxed) || is_inherited;
    if has_mapped
        && call.args[2] > call.args[1]
        && let Some(role) = Role::of_helper()
        && crate::files::shared_file_at(call.args[0]).is_some()
    {
        keep_for(&role.board(), call);
    }
}

/// Keeps what the call is about to change. The result is the call's, if it must not be made.
pub fn keep_for(board: &Board<BorrowedFd>, call: Syscall) -> Option<Returned> {
    if call.number == SYS_mmap && call.changed_descriptor().is_some() {
        HAS_MAPPED.store(true, Relaxed);
    }
    let cut @ 1.. = board.cut() else { return None };

    if board.is_dismissed() {
        // No resume brings this process back, and nothing tells its own work from what a rank will ask for again.
        // It is not ended by an error, since the job and its directory may be long gone.
        if NOTED_CUT.load(Relaxed) != cut && crate::script::may_change(call) {
            let what =
                format!("`{}`, which a rank had left running as it exited, changed files", command_name());
            if with_recorder(&mut None, board, cut, &|recorder| recorder.before_unseen(what.clone())).is_ok()
            {
                NOTED_CUT.store(cut, Relaxed);
            }
        }
        return None;
    }
    let keep = |recorder: &mut UndoRecorder| match call.number {
        SYS_execve | SYS_execveat if acts_elsewhere(&program_of(call)) => {
            let program = show(&program_of(call)).into_owned();
            recorder.before_unseen(format!("the job ran {program}, whose changes to files cannot be seen"))
        }
        SYS_mremap => crate::files::shared_file_at(call.args[0]).map_or(Ok(()), |(path, start)| {
            recorder.before_writing_at(At(CWD, &path), start..start.saturating_add(call.args[2] as u64))
        }),
        _ => calls::keep_for(recorder, call),
    };
    keep_patiently(board, cut, &keep);
    None
}

/// Makes a resume from any archive so far refuse.
pub fn keep_unseen(board: &Board<BorrowedFd>, what: &str) {
    if board.cut() > 0 && !board.is_dismissed() {
        keep_patiently(board, board.cut(), &|recorder| recorder.before_unseen(what.into()));
    }
}

fn keep_patiently(
    board: &Board<BorrowedFd>,
    cut: u64,
    keep: &impl Fn(&mut UndoRecorder) -> rustix::io::Result<()>,
) {
    // Another thread may have it, or may have had it when this process was forked. A fresh one is only slower.
    let kept = patiently(|_| match UNDO_RECORDER.try_lock() {
        Ok(mut slot) => with_recorder(&mut slot, board, cut, keep),
        Err(_) => with_recorder(&mut None, board, cut, keep),
    });
    kept.unwrap_or_else(|errno| halt_by(board, &complaint(errno)))
}

/// Whether this is one of the usual ways to run a command on another computer. A shell tries paths that do not exist.
fn acts_elsewhere(program: &[u8]) -> bool {
    let name = file_name(program);
    ["ssh", "rsh", "srun", "sbatch", "qsub", "bsub"].iter().any(|it| it.as_bytes() == name)
        && rustix::fs::stat(program).is_ok()
}
