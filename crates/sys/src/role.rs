//! What this process is to its rank. Any thread and any handler may ask, at any time.

use crate::borrow;
use crate::process::real_pid;
use regrow_shm::{Board, fd};
use std::os::fd::BorrowedFd;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicI32};

/// For assembly. Others ask [`is_open`].
pub static IS_OPEN: AtomicBool = AtomicBool::new(false);
/// The rank's real pid, or zero while a capture may be about to change it.
static PROCESS: AtomicI32 = AtomicI32::new(0);
static HAS_HAD_CHILD: AtomicBool = AtomicBool::new(false);
static IS_IN_SCRIPT: AtomicBool = AtomicBool::new(false);
/// Whether this process has [`fd::LENT_BOARD`].
static HAS_LOAN: AtomicBool = AtomicBool::new(false);

/// Who makes a call. Only the rank's own are recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Rank,
    /// A signal handler of the rank's that has interrupted Regrow, so that the receipts are in use.
    Handler,
    /// Any process that starts before the rank calls `MPI_Init`, but the rank.
    Script,
    /// Any that descends from the rank after that.
    Child,
}

impl Role {
    /// `None` in the rank, and in a process that is no part of a job. That costs no system call.
    #[inline]
    pub fn of_helper() -> Option<Role> {
        let role = if is_in_script() { Some(Role::Script) } else { is_lending().then_some(Role::Child) };
        role.filter(|_| !is_rank())
    }

    #[inline]
    pub fn board(self) -> Board<BorrowedFd<'static>> {
        Board(borrow(if self == Role::Child { fd::LENT_BOARD } else { fd::BOARD }))
    }
}

/// For code that may run in any role, or outside a job.
pub fn find_board() -> Option<Board<BorrowedFd<'static>>> {
    Board::lent().or_else(Board::inherited)
}

/// True in the rank, and in a child that shares its memory until it calls `exec`.
#[inline]
pub fn is_open() -> bool {
    IS_OPEN.load(Acquire)
}

/// True in the rank alone. That costs a system call once it has had a child.
#[inline]
pub fn is_rank() -> bool {
    is_open() && (!HAS_HAD_CHILD.load(Relaxed) || [0, real_pid()].contains(&PROCESS.load(Relaxed)))
}

/// Call before another process may get this one's memory, or a copy of it.
pub fn expect_child() {
    HAS_HAD_CHILD.store(true, Relaxed);
}

pub fn note_process() {
    PROCESS.store(real_pid(), Relaxed);
}

pub fn forget_process() {
    PROCESS.store(0, Relaxed);
}

/// This process is the rank from now on, or no longer.
pub fn set_open(is_open: bool) {
    IS_OPEN.store(is_open, Release);
}

/// True in a script, and in a rank until it calls `MPI_Init`, since another process may yet do that instead.
#[inline]
pub fn is_in_script() -> bool {
    IS_IN_SCRIPT.load(Relaxed)
}

pub fn set_in_script(is_in_script: bool) {
    IS_IN_SCRIPT.store(is_in_script, Relaxed);
}

/// True in a child, and in a rank that is starting one or running a command.
#[inline]
pub fn is_lending() -> bool {
    HAS_LOAN.load(Relaxed)
}

pub fn set_lending(is_lending: bool) {
    HAS_LOAN.store(is_lending, Relaxed);
}

#[inline]
pub fn is_child() -> bool {
    is_lending() && !is_rank()
}
