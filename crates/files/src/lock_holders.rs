//! The locks that ranks still have in the kernel after they have been replaced. A paused machine keeps them until it
//! wakes, NFS 4 keeps those of a lost one for 90 s, and NFS 3 until that machine is back.
//!
//! ```text
//! JOB/holders/2.7.1     in leg 2, incarnation 1 of rank 7 has asked for a lock. It keeps this file locked while it lives
//! JOB/holders/2.7.1.0   the same for a command of its that reads a file of HDF5
//! ```
//!
//! That file lists the locks that the process is sure to have in the kernel. While the file is locked they are too, so
//! they are *abandoned*, and a rank may borrow them. A lock that was just being taken or released is in no list, and
//! can only be waited for.

use super::claims::{Key, Log, key};
use super::kernel_locks::{Answer, of_no_process, test};
use super::lock_records::Lock;
use regrow_shm::{Board, clock, fd};
use regrow_sys::limits::lift_limits;
use regrow_sys::paths::{join, parent, show};
use regrow_sys::process::sleep;
use regrow_sys::{Role, Syscall, borrow};
use rustix::fs::{FlockOperation, OFlags};
use rustix::io::{Errno, Result};
use rustix::process::{Flock, FlockType, PidfdFlags, Signal};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::time::Duration;

/// A process that is ending does not lose all its locks at one instant.
const GRACE: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(20);
/// How long a lock is waited for before the user is told, and before the job halts.
pub const PATIENCE: (Duration, Duration) = (Duration::from_secs(10), Duration::from_secs(300));

pub const STILL_HELD: &str = "a rank that was replaced on a paused or lost machine may still hold the lock. Restart \
    that machine, or have the file server drop its locks";

fn board() -> Board<BorrowedFd<'static>> {
    Board::lent().unwrap_or(Role::Rank.board())
}

fn put_at_holder(file: RawFd) {
    let args = [file, fd::HOLDER, libc::O_CLOEXEC, 0, 0, 0].map(|it| it as usize);
    Syscall { number: libc::SYS_dup3, args }.execute_for_regrow();
}

/// The directory, and the number of this leg.
fn holders(board: &Board<BorrowedFd>) -> (Log, u32) {
    let (claims, undo) = (board.claims(), board.undo());
    let leg = parent(&claims).strip_prefix(&join(parent(&undo), b"legs/")[..]);
    let mut log = Log::default();
    log.directory = join(parent(&undo), b"holders");
    (log, leg.and_then(|leg| show(leg).parse().ok()).unwrap_or(0))
}

/// Call in a rank before the kernel is asked for a lock. The job directory's file system may have none.
pub fn enlist() -> Result<()> {
    enlist_as(Role::Rank.board(), "")
}

/// The same in a command or a script that takes a lock which raises no fence. It lists none, so that is only waited for.
pub fn enlist_reader() -> Result<()> {
    // One that has ended leaves its file to the next.
    let attempt = |number| {
        enlist_as(board(), &format!(".{number}"))?;
        rustix::fs::fcntl_lock(borrow(fd::HOLDER), FlockOperation::NonBlockingLockExclusive)
            .inspect_err(|_| put_at_holder(board().0.as_raw_fd()))
    };
    (1..16).fold(attempt(0), |enlisted, number| enlisted.or_else(|_| attempt(number)))
}

fn enlist_as(board: Board<BorrowedFd>, suffix: &str) -> Result<()> {
    let _lifted = lift_limits();
    let inode = |fd| rustix::fs::fstat(borrow(fd)).map(|it| (it.st_dev, it.st_ino));
    if inode(fd::HOLDER).is_ok_and(|it| Ok(it) != inode(board.0.as_raw_fd())) {
        return Ok(());
    }
    let (log, leg) = holders(&board);
    let name = format!("{leg}.{}.{}{suffix}", board.rank(), board.incarnation());
    let file = log.open_despite_umask(name.as_bytes(), OFlags::RDWR | OFlags::CREATE)?;
    put_at_holder(file.as_raw_fd());
    // To close any descriptor of the file would end this lock, which no child inherits.
    drop(file);
    // The NFS 3 server of Linux 6.1 shows a query no shared lock.
    let _ = rustix::fs::fcntl_lock(borrow(fd::HOLDER), FlockOperation::NonBlockingLockExclusive);
    Ok(())
}

/// Says which locks this process has in the kernel.
pub fn list(own: &Log, locks: &[(Key, Lock)]) -> Result<()> {
    enlist()?;
    let (file, bytes) =
        (borrow(fd::HOLDER), postcard::to_stdvec(&(key(&locks), locks)).expect("a Vec has room"));
    let written =
        rustix::fs::seek(file, rustix::fs::SeekFrom::Start(0)).and_then(|_| own.write(file, &bytes));
    // A list that is out of date must not count. NFS 4 also fails every write under a lock that it has lost.
    written.inspect_err(|_| put_at_holder(fd::BOARD))
}

fn parse(name: &str) -> Option<[u32; 3]> {
    name.split('.').take(3).map(|it| it.parse().ok()).collect::<Option<Vec<_>>>()?.try_into().ok()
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
            && let Ok(file) = log.open_despite_umask(name.as_bytes(), OFlags::RDONLY)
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

/// The files of the processes that have asked for a lock and live on, though a later one has taken their place.
fn replaced(own: &Log) -> Result<Vec<OwnedFd>> {
    let board = board();
    let ((log, this_leg), parts, mut alive) = (holders(&board), own.parts()?, Vec::new());
    for name in log.list(b".")? {
        let Some([leg, rank, incarnation]) = parse(&name) else { continue };
        let newest = parts.get(&rank).and_then(|it| it.last()).map_or(0, |it| it.0);
        // A replaced rank that looked at its own file would end its lock.
        let is_own = (leg, rank, incarnation) == (this_leg, board.rank(), board.incarnation());
        if (leg, incarnation) < (this_leg, newest) && !is_own {
            match log.open_despite_umask(name.as_bytes(), OFlags::RDONLY) {
                Ok(file) if lock_on(&file).is_some() => alive.push(file),
                Ok(_) => _ = rustix::fs::unlink(log.path(name.as_bytes())),
                Err(Errno::NOENT) => {}
                Err(errno) => return Err(errno),
            }
        }
    }
    Ok(alive)
}

pub fn is_replaced_one_alive(own: &Log) -> Result<bool> {
    Ok(!replaced(own)?.is_empty())
}

/// Whether a process's locks on `file` last as long as that on its `holder`. On an own disk, that shows that it still runs.
fn outlast(file: RawFd, holder: BorrowedFd) -> Result<bool> {
    let [one, other] = [rustix::fs::fstat(borrow(file))?.st_dev, rustix::fs::fstat(holder)?.st_dev];
    let is_nfs_3 =
        |device| regrow_sys::mounts::read().iter().any(|it| it.device == device && it.kind == b"nfs");
    Ok(one == other || regrow_undo::is_on_own_disk(holder) || is_nfs_3(one) && is_nfs_3(other))
}

/// The abandoned locks on the file that stand in the way of `wanted`.
pub fn abandoned(own: &Log, fd: RawFd, file: Key, wanted: &Lock) -> Result<Vec<Lock>> {
    let mut found = Vec::new();
    for holder in replaced(own)? {
        let mut bytes = vec![0; super::location::refresh(&holder)? as usize];
        rustix::io::pread(&holder, &mut bytes[..], 0)?;
        let listed =
            postcard::from_bytes::<(Key, Vec<(Key, Lock)>)>(&bytes).ok().filter(|it| it.0 == key(&it.1));
        if outlast(fd, holder.as_fd())? {
            let on_file = listed.unwrap_or_default().1.into_iter().filter(|it| it.0 == file);
            found.extend(on_file.map(|it| it.1).filter(|lock| lock.excludes(wanted)));
        }
    }
    Ok(found)
}

/// The parts of `wanted` that are left beside those that may be borrowed. `None` if none may.
pub fn beside_abandoned(own: &Log, fd: RawFd, file: Key, wanted: &Lock) -> Result<Option<Vec<Lock>>> {
    let mut rest = None;
    for lock in abandoned(own, fd, file, wanted)? {
        if !own.may_be_unrecorded(file, lock.strength)? {
            Lock { owner: wanted.owner, ..lock }.cut_from(rest.get_or_insert_with(|| vec![wanted.clone()]));
        }
    }
    Ok(rest)
}

/// `F_GETLK` as if no lock had been abandoned. `recorded` is one that a record shows to be in the way.
pub fn query(own: &Log, fd: RawFd, file: Key, wanted: &Lock, recorded: Option<&Lock>) -> Result<Answer> {
    let mut found = test(fd, wanted);
    if matches!(found, Ok(Some(_)))
        && let Some(rest) = beside_abandoned(own, fd, file, wanted)?
    {
        found = rest.iter().map(|piece| test(fd, piece)).find(|it| *it != Ok(None)).unwrap_or(Ok(None));
    }
    Ok(recorded.filter(|_| found == Ok(None)).map_or(found, of_no_process))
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

    pub fn is_long(&self) -> bool {
        self.began.is_some_and(|began| clock() > began + PATIENCE.0)
    }

    pub fn is_in_vain(&self) -> bool {
        self.began.is_some_and(|began| clock() > began + PATIENCE.1)
    }
}
