//! A rank lends its board to each child that it starts. The child and all that descend from it are a *family*, and hold locks
//! on the board for as long as any of them lives.

use crate::limits::lift_limits;
use crate::{Syscall, borrow, role};
use libc::*;
use regrow_shm::{Board, fd};
use rustix::fs::{FlockOperation, Mode, OFlags, SeekFrom};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Numbers the latest child, and all that descend from it.
static FAMILY: AtomicU64 = AtomicU64::new(0);

/// While this lives, a child inherits the board. It has a number of its own there, so as not to be taken for a script.
pub struct Loan(());

impl Loan {
    pub fn begin() -> Loan {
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

/// Whether any process that descends from this rank is alive.
pub fn has_descendants() -> bool {
    let tried = rustix::fs::flock(borrow(fd::BOARD), FlockOperation::NonBlockingLockExclusive);
    let _ = rustix::fs::flock(borrow(fd::BOARD), FlockOperation::Unlock);
    tried == Err(rustix::io::Errno::WOULDBLOCK)
}

/// Call as a program starts.
pub fn note_loan() {
    if Board::lent().is_some() {
        role::set_lending(true);
    }
}
