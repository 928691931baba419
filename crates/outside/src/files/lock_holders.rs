//! A rank that was replaced while its machine was paused still has its locks in the kernel, and no record shows them once
//! its successor has released them. A call that does not wait must not be refused for those.
//!
//! ```text
//! JOB/holders/2.7.1     in leg 2, incarnation 1 of rank 7 has asked for a lock. It keeps this file locked while it lives
//! ```

use super::claims::Log;
use super::{parent, sleep};
use crate::syscall::{Syscall, borrow};
use regrow_shm::{Board, clock, fd};
use rustix::fs::{FlockOperation, OFlags};
use rustix::io::Result;
use rustix::process::{Flock, FlockType};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

/// A process that is ending does not lose all its locks at one instant.
const GRACE: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(20);

pub const STILL_HELD: &str = "a rank that was replaced on a paused machine may still hold the lock";

/// The directory, and the number of this leg.
fn holders(board: &Board<BorrowedFd>) -> (Log, u32) {
    let (claims, undo) = (board.claims(), board.undo());
    let leg = parent(&claims).strip_prefix(&super::join(parent(&undo), b"legs/")[..]);
    let mut log = Log::default();
    log.directory = super::join(parent(&undo), b"holders");
    (log, leg.and_then(|leg| super::show(leg).parse().ok()).unwrap_or(0))
}

/// Call in a rank before the kernel is asked for a lock. The job directory's file system may have none.
pub fn enlist() -> Result<()> {
    let board = Board(borrow(fd::BOARD));
    let inode = |fd| rustix::fs::fstat(borrow(fd)).map(|it| (it.st_dev, it.st_ino));
    if inode(fd::HOLDER).is_ok_and(|it| Ok(it) != inode(fd::BOARD)) {
        return Ok(());
    }
    let (log, leg) = holders(&board);
    let name = format!("{leg}.{}.{}", board.rank(), board.incarnation());
    let file = log.open_despite_umask(name.as_bytes(), OFlags::RDWR | OFlags::CREATE)?;
    let args = [file.as_raw_fd(), fd::HOLDER, libc::O_CLOEXEC, 0, 0, 0].map(|it| it as usize);
    Syscall { number: libc::SYS_dup3, args }.execute_for_regrow();
    // To close any descriptor of the file would end this lock, which no child inherits.
    drop(file);
    let _ = rustix::fs::fcntl_lock(borrow(fd::HOLDER), FlockOperation::NonBlockingLockShared);
    Ok(())
}

/// Whether a process that has asked for a lock lives on, though a later one has taken its place.
pub fn is_replaced_one_alive(board: &Board<BorrowedFd>) -> Result<bool> {
    let ((log, this_leg), parts) = (holders(board), Log::of_rank(board).parts()?);
    for name in log.list(b".")? {
        let [Ok(leg), Ok(rank), Ok(incarnation)] =
            name.split('.').map(str::parse::<u32>).collect::<Vec<_>>()[..]
        else {
            continue;
        };
        let newest = parts.get(&rank).and_then(|it| it.last()).map_or(0, |it| it.0);
        // A replaced rank that looked at its own file would end its lock.
        let is_own = (leg, rank, incarnation) == (this_leg, board.rank(), board.incarnation());
        if (leg, incarnation) < (this_leg, newest) && !is_own {
            let file = match log.open_despite_umask(name.as_bytes(), OFlags::RDWR) {
                Err(rustix::io::Errno::NOENT) => continue,
                file => file?,
            };
            if let Ok(Some(_)) = rustix::process::fcntl_getlk(&file, &Flock::from(FlockType::WriteLock)) {
                return Ok(true);
            }
            let _ = rustix::fs::unlink(log.path(name.as_bytes()));
        }
    }
    Ok(false)
}

/// One call's wait for such processes to end.
#[derive(Default)]
pub struct Vigil {
    began: Option<Duration>,
    until: Duration,
}

impl Vigil {
    /// Call after each refusal that no record explains. The first may have come just before such a process ended.
    pub fn asks_again(&mut self, is_one_alive: bool) -> bool {
        let is_first = self.began.is_none();
        self.began.get_or_insert_with(clock);
        if is_one_alive {
            self.until = clock() + GRACE;
        }
        let goes_on = clock() < self.until;
        if goes_on {
            sleep(RETRY);
        }
        goes_on || is_first
    }

    pub fn waited(&self) -> Duration {
        self.began.map_or(Duration::ZERO, |began| clock() - began)
    }
}
