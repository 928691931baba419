//! A rank that was replaced while its machine was paused still has its locks in the kernel, and no record shows them once
//! its successor has released them. So the successor ends it, if it is within reach. Otherwise a call that does not wait
//! must not be refused for those.
//!
//! ```text
//! JOB/holders/2.7.1     in leg 2, incarnation 1 of rank 7 has asked for a lock. It keeps this file locked while it lives
//! claims/alive/3        the holders that rank 3 has found alive after its latest child that cannot be watched
//! ```

use super::claims::{Log, Tick, frame, frames};
use super::{parent, sleep};
use crate::syscall::{Syscall, borrow};
use regrow_shm::{Board, clock, fd};
use rustix::fs::{FlockOperation, OFlags};
use rustix::io::Result;
use rustix::process::{Flock, FlockType, PidfdFlags, Signal};
use std::collections::BTreeSet;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::time::Duration;

/// A process that is ending does not lose all its locks at one instant.
const GRACE: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(20);
/// Each holder in a roll call takes a file server three round trips. Of more than this, none is called.
const LONGEST_ROLL: usize = 256;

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

fn parse(name: &str) -> Option<[u32; 3]> {
    name.split('.').map(|it| it.parse().ok()).collect::<Option<Vec<_>>>()?.try_into().ok()
}

fn lock_on(file: &OwnedFd) -> Option<Flock> {
    rustix::process::fcntl_getlk(file, &Flock::from(FlockType::WriteLock)).ok()?
}

/// Call as a later incarnation begins. The earlier ones have been replaced for good, and could have died at any moment.
pub fn end_predecessors(board: &Board<BorrowedFd>) {
    let (log, this_leg) = holders(board);
    for name in log.list(b".").unwrap_or_default() {
        if let Some([leg, rank, incarnation]) = parse(&name)
            && rank == board.rank()
            && (leg, incarnation) < (this_leg, board.incarnation())
            && let Ok(file) = log.open_despite_umask(name.as_bytes(), OFlags::RDWR)
        {
            end_holder(&file);
        }
    }
}

/// Ends the process that keeps `file` locked. A file server may give the number of a process on another computer, so
/// the one that has it here must have that very file at [`fd::HOLDER`]. The signal cannot reach a later one.
fn end_holder(file: &OwnedFd) -> Option<()> {
    let pid = lock_on(file)?.pid.filter(|pid| pid.as_raw_pid() > 0)?;
    let process = rustix::process::pidfd_open(pid, PidfdFlags::empty()).ok()?;
    let its = rustix::fs::stat(format!("/proc/{}/fd/{}", pid.as_raw_pid(), fd::HOLDER)).ok()?;
    let ours = rustix::fs::fstat(file).ok()?;
    let is_proved = (its.st_dev, its.st_ino) == (ours.st_dev, ours.st_ino) && lock_on(file)?.pid == Some(pid);
    is_proved.then(|| _ = rustix::process::pidfd_send_signal(process, Signal::KILL))
}

/// Whether a process that has asked for a lock lives on, though a later one has taken its place.
pub fn is_replaced_one_alive(board: &Board<BorrowedFd>) -> Result<bool> {
    let ((log, this_leg), parts) = (holders(board), Log::of_rank(board).parts()?);
    for name in log.list(b".")? {
        let Some([leg, rank, incarnation]) = parse(&name) else { continue };
        let newest = parts.get(&rank).and_then(|it| it.last()).map_or(0, |it| it.0);
        // A replaced rank that looked at its own file would end its lock.
        let is_own = (leg, rank, incarnation) == (this_leg, board.rank(), board.incarnation());
        if (leg, incarnation) < (this_leg, newest) && !is_own {
            let file = match log.open_despite_umask(name.as_bytes(), OFlags::RDWR) {
                Err(rustix::io::Errno::NOENT) => continue,
                file => file?,
            };
            if lock_on(&file).is_some() {
                return Ok(true);
            }
            let _ = rustix::fs::unlink(log.path(name.as_bytes()));
        }
    }
    Ok(false)
}

/// A time, and the ranks and incarnations that were alive after it.
type Roll = (Tick, Vec<[u32; 2]>);

/// Call in a rank when a child that cannot be watched has ended before `now`. That can have had no lock of a rank which
/// is still alive.
pub fn call_roll(own: &Log, now: Tick) -> Result<()> {
    // A rank that looked at its own file would end its lock.
    let is_other = |&holder: &u32| holder < own.ranks && holder != own.rank;
    let ranks = BTreeSet::from_iter(own.records()?.into_iter().map(|it| it.1).filter(is_other));
    if !(1..=LONGEST_ROLL).contains(&ranks.len()) {
        return Ok(());
    }
    let (log, this_leg) = holders(&Board(borrow(fd::BOARD)));
    let is_alive = |name: &str| {
        log.open_despite_umask(name.as_bytes(), OFlags::RDWR).is_ok_and(|file| lock_on(&file).is_some())
    };
    let answer = |name: &String| {
        let [leg, rank, incarnation] = parse(name)?;
        (leg == this_leg && ranks.contains(&rank) && is_alive(name)).then_some([rank, incarnation])
    };
    let roll: Roll = (now, log.list(b".")?.iter().filter_map(answer).collect());
    own.write(own.open(format!("alive/{}", own.rank).as_bytes(), OFlags::TRUNC)?, &frame(&roll))
}

/// The latest time after which a roll call has found that incarnation of this rank, if that shows that it still had the
/// locks of its description `file`. It does where one kernel keeps those and the holder's, and ends the holder's first.
pub fn last_answered(own: &Log, incarnation: u32, file: BorrowedFd) -> Result<Tick> {
    let device = rustix::fs::stat(holders(&Board(borrow(fd::BOARD))).0.directory)?.st_dev;
    let has_one_keeper = rustix::fs::fstat(file)?.st_dev == device
        && (regrow_undo::is_on_own_disk(file) || rustix::fs::fstatfs(file)?.f_type == libc::NFS_SUPER_MAGIC);
    let mut latest = 0;
    for name in own.list(b"alive")?.iter().filter(|name| has_one_keeper && !name.starts_with('.')) {
        let (mut bytes, _) = own.read(format!("alive/{name}").as_bytes(), u64::MAX)?.unwrap_or_default();
        let rolls =
            frames::<Roll>(&mut bytes).into_iter().filter(|it| it.1.contains(&[own.rank, incarnation]));
        latest = rolls.map(|it| it.0).fold(latest, Tick::max);
    }
    Ok(latest)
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
