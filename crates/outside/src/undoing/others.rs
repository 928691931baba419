//! Children and scripts keep their own records, as a rank does. The rank tells them the cut, on the board.
//! No cut passes while one of them runs, since an archive could not bring it back.

use super::{calls, complaint, with_keeper};
use crate::files::writing_through;
use crate::syscall::{Returned, Syscall, borrow, failure};
use libc::*;
use regrow_shm::{Board, fd};
use regrow_undo::Keeper;
use std::os::fd::BorrowedFd;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Whether this process has [`fd::LENT_BOARD`].
static HAS_LOAN: AtomicBool = AtomicBool::new(false);
static KEEPER: Mutex<Option<Keeper>> = Mutex::new(None);

/// While this lives, a child inherits the board. It has a number of its own there, so as not to be taken for a script.
pub struct Loan(());

impl Loan {
    pub(super) fn begin() -> Loan {
        Syscall { number: SYS_dup2, args: [fd::BOARD as usize, fd::LENT_BOARD as usize, 0, 0, 0, 0] }
            .execute();
        HAS_LOAN.store(true, Relaxed);
        Loan(())
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        HAS_LOAN.store(false, Relaxed);
        Syscall { number: SYS_close, args: [fd::LENT_BOARD as usize, 0, 0, 0, 0, 0] }.execute();
    }
}

/// Call as a program starts.
pub fn watch() {
    HAS_LOAN.fetch_or(Board::lent().is_some(), Relaxed);
}

/// Whether this process descends from a rank that had passed a cut, or works on FUSE.
pub fn is_child() -> bool {
    HAS_LOAN.load(Relaxed) && !crate::threads::is_rank()
}

/// A call by a child.
pub fn route(call: Syscall) -> Option<Returned> {
    match call.number {
        // Python closes every descriptor before it starts a program.
        SYS_close if call.int(0) == fd::LENT_BOARD => Some(failure(EBADF)),
        SYS_close_range => Some(crate::files::close_range_but(call, fd::LENT_BOARD..=fd::LENT_BOARD)),
        _ => keep_for(&Board(borrow(fd::LENT_BOARD)), call).or_else(|| writing_through::open(call)),
    }
}

/// Comes before a call by a child or a script. The result is the call's, if it must not be made.
pub fn keep_for(board: &Board<BorrowedFd>, call: Syscall) -> Option<Returned> {
    let cut @ 1.. = board.cut() else { return None };
    // These could reach files behind our back. Their callers have other ways, for older kernels.
    if matches!(call.number, SYS_openat2 | SYS_io_setup | SYS_io_uring_setup) {
        return Some(failure(ENOSYS));
    }
    let keep = |keeper: &mut Keeper| match call.number {
        SYS_execve if crate::script::cannot_be_watched(call) => {
            let program = String::from_utf8_lossy(call.path(0));
            keeper.before_unseen(format!("the job ran {program}, whose changes to files cannot be seen"))
        }
        _ => calls::keep_for(keeper, call),
    };
    // Another thread may have it, or may have had it when this process was forked. A fresh one is only slower.
    let kept = match KEEPER.try_lock() {
        Ok(mut slot) => with_keeper(&mut slot, board, cut, keep),
        Err(_) => with_keeper(&mut None, board, cut, keep),
    };
    kept.err().map(|errno| crate::script::halt_by(board, &complaint(errno)))
}
