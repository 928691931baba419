//! Locks on files. The kernel drops them when a rank fails, but the other ranks go on respecting its record of them
//! (`lock_records`), and its successor takes them again. So no rank has a turn in the middle of another's.
//!
//! Nothing blocks in the kernel for a lock, since the rank could not be captured there, and the holder may be waiting
//! for that. It tries again and again, and each failed try is a miss, as with a poll.

use super::change::TIMES;
use super::claims::{Action, Claim, Key, Log, Tick, frame, frames, key};
use super::descriptors::with_file;
use super::location::{Location, reopen};
use super::lock_holders::{self, STILL_HELD, Vigil};
use super::lock_records::{Lock, Owner, Strength};
use super::open::open_descriptors;
use super::read::{Asked, Filled};
use super::sleep;
use super::table::{Kind, State, Version, version, version_of};
use crate::Session;
use crate::session::Question;
use crate::syscall::{Returned, Syscall, borrow, failure};
use libc::*;
use regrow_protocol::rank::Recalled;
use regrow_shm::{Board, clock};
use rustix::fs::{AtFlags, CWD, OFlags, Timespec, Timestamps};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd, RawFd};
use std::time::Duration;

/// How often to ask again for a lock that a recovering rank holds.
const RETRY: Duration = Duration::from_millis(10);
/// The first and the longest pause between two tries for a lock.
const PAUSES: (Duration, Duration) = (Duration::from_micros(50), Duration::from_millis(4));
/// A rank looks for a deadlock after each so many tries.
const TRIES_PER_LOOK: u64 = 64;
/// How long a successor waits for the kernel's lock. An NFS server keeps that of a lost client for 90 s.
const RETAKING: Duration = Duration::from_secs(300);
/// How long the ranks of a resumed job are given to write down the locks that they hold.
const RESUMING: Duration = Duration::from_secs(600);
/// How far a file server's calendar may be ahead.
const SKEW: Duration = Duration::from_secs(2);
/// There once a rank has taken a lock without having heard from them all.
const IMPATIENT: &[u8] = b"locks/impatient";

/// By the clock of the claims, the file's version, and the calendar, and in which incarnation.
type Seen = (Tick, Option<Version>, Duration, u32);
/// By the clock of the claims and by the calendar. The second has [`SKEW`] added to its end.
type Gap = (Range<Tick>, Range<Duration>);

fn calendar() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::Realtime).try_into().unwrap_or_default()
}

/// The locks that were taken through one description.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Held {
    locks: Vec<Lock>,
    /// How the file was when it was locked, or at the latest capture.
    pub seen: Seen,
    /// Each time for which a failure may have left them free.
    gaps: Vec<Gap>,
    /// What the rank has read under them, if it took them itself on an empty file. For the key of each path: the
    /// file's version when it was opened, and the number of gaps that had come before that read.
    reads: Option<BTreeMap<Key, (Version, usize)>>,
    /// The kernel does not know of them.
    pub is_lapsed: bool,
}

impl Held {
    pub fn lapsed(self) -> Held {
        Held { is_lapsed: true, ..self }
    }

    pub fn add(&mut self, lock: Lock) {
        self.cut(&lock);
        self.locks.push(lock);
    }

    /// Those that every process with the description shares.
    pub fn of_description(&self) -> impl Iterator<Item = &Lock> {
        self.locks.iter().filter(|lock| lock.owner != Owner::Process)
    }

    /// Cuts `range` out of the locks that `wanted` would replace, and returns the pieces.
    fn cut(&mut self, wanted: &Lock) -> Vec<Lock> {
        let met: Vec<_> =
            self.locks.extract_if(.., |it| it.owner == wanted.owner && it.meets(wanted)).collect();
        let (start, end) = (wanted.range.start, wanted.range.end);
        for lock in &met {
            let rest =
                [lock.range.start..start, end..lock.range.end].into_iter().filter(|range| !range.is_empty());
            self.locks.extend(rest.map(|range| Lock { range, ..lock.clone() }));
        }
        met.into_iter()
            .map(|it| Lock { range: it.range.start.max(start)..it.range.end.min(end), ..it })
            .collect()
    }
}

fn everything(owner: Owner) -> Lock {
    Lock { owner, strength: Strength::None, range: 0..u64::MAX }
}

fn to_flock(lock: &Lock) -> flock {
    let len = if lock.range.end == u64::MAX { 0 } else { lock.range.end - lock.range.start };
    let l_type = [F_UNLCK, F_RDLCK, F_WRLCK][lock.strength as usize] as i16;
    flock { l_type, l_whence: SEEK_SET as i16, l_start: lock.range.start as i64, l_len: len as i64, l_pid: 0 }
}

/// Asks the kernel, and does not wait.
fn set(fd: RawFd, lock: &Lock) -> Returned {
    let range = to_flock(lock);
    let (number, command) = match lock.owner {
        Owner::Flock => (SYS_flock, [LOCK_UN, LOCK_SH, LOCK_EX][lock.strength as usize] | LOCK_NB),
        Owner::Process => (SYS_fcntl, F_SETLK),
        Owner::Description => (SYS_fcntl, F_OFD_SETLK),
    };
    Syscall { number, args: [fd as usize, command as usize, &raw const range as usize, 0, 0, 0] }.execute()
}

/// The kernel has granted `wanted`, but a record is in the way. Leaves what was `held` before, with no gap in between.
fn give_back(fd: RawFd, wanted: &Lock, held: &[(RawFd, Lock)]) -> Returned {
    let mut gained =
        Held { locks: vec![Lock { strength: Strength::None, ..wanted.clone() }], ..Held::default() };
    // A `flock` that fails to change its strength is lost, as in the kernel.
    for (fd, lock) in held.iter().filter(|(_, it)| it.owner != Owner::Flock || it == wanted) {
        set(*fd, lock);
        gained.cut(lock);
    }
    gained.locks.iter().for_each(|lock| _ = set(fd, lock));
    failure(EAGAIN)
}

fn is_taken(result: Returned) -> bool {
    result == failure(EAGAIN) || result == failure(EACCES)
}

fn waits(call: Syscall) -> bool {
    if call.number == SYS_flock {
        call.int(1) & LOCK_NB == 0
    } else {
        matches!(call.int(1), F_SETLKW | F_OFD_SETLKW)
    }
}

/// How far one call for a lock has got.
#[derive(Default)]
struct Attempt {
    wanted: Option<Lock>,
    misses: u64,
    is_live: bool,
    is_interrupted: bool,
}

/// Holds back the signals that would interrupt a wait in the kernel, so that they arrive only during a pause.
struct Pauses {
    mask: sigset_t,
    can_be_interrupted: bool,
    next: Duration,
}

impl Pauses {
    fn begin() -> Pauses {
        // SAFETY: zeros are valid for these types, and the calls only fill them or change this thread's mask.
        unsafe {
            let (mut held, mut mask, mut action) = std::mem::zeroed::<(sigset_t, sigset_t, sigaction)>();
            let mut can_be_interrupted = false;
            for signal in
                (1..=SIGSYS).filter(|it| ![SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGSYS].contains(it))
            {
                sigaction(signal, std::ptr::null(), &mut action);
                if action.sa_sigaction > SIG_IGN && action.sa_flags & SA_RESTART == 0 {
                    sigaddset(&mut held, signal);
                    can_be_interrupted = true;
                }
            }
            pthread_sigmask(SIG_BLOCK, &held, &mut mask);
            Pauses { mask, can_be_interrupted, next: PAUSES.0 }
        }
    }

    /// Whether a signal has interrupted it.
    fn pause(&mut self) -> bool {
        let mut time = timespec { tv_sec: 0, tv_nsec: self.next.subsec_nanos().into() };
        self.next = PAUSES.1.min(2 * self.next);
        let args = [0, 0, &raw mut time as usize, &raw const self.mask as usize, size_of::<u64>(), 0];
        Syscall { number: SYS_ppoll, args }.execute() == failure(EINTR) && self.can_be_interrupted
    }
}

impl Drop for Pauses {
    fn drop(&mut self) {
        // SAFETY: this is the mask that the thread had.
        unsafe { pthread_sigmask(SIG_SETMASK, &self.mask, std::ptr::null_mut()) };
    }
}

/// `flock`, and the commands of `fcntl` that take or release a lock.
pub(super) fn lock(call: Syscall) -> Option<Returned> {
    let (mut attempt, mut pauses) = (Attempt::default(), None);
    loop {
        let misses = attempt.misses;
        let result = with_file(call.int(0), |session| session.try_lock(call, &mut attempt));
        if attempt.misses == misses {
            return result;
        } else if attempt.is_live {
            attempt.is_interrupted = pauses.get_or_insert_with(Pauses::begin).pause();
        }
    }
}

/// What the call asks for of a file with these flags. `None` if the kernel will refuse it.
fn request(call: Syscall, flags: i32, locate: impl FnOnce(i32) -> i64) -> Option<Lock> {
    let command = call.int(1);
    if flags & O_PATH != 0 {
        return None;
    } else if call.number == SYS_flock {
        let strength = [LOCK_UN, LOCK_SH, LOCK_EX].iter().position(|&it| it == command & !LOCK_NB)?;
        return Some(Lock { strength: STRENGTHS[strength], ..everything(Owner::Flock) });
    }
    let asking: flock = call.input(2)?;
    let strength =
        STRENGTHS[[F_UNLCK, F_RDLCK, F_WRLCK].iter().position(|&it| it == asking.l_type.into())?];
    let forbidden = [-1, O_WRONLY, O_RDONLY][strength as usize];
    let origin = match asking.l_whence.into() {
        _ if flags & O_ACCMODE == forbidden && !matches!(command, F_GETLK | F_OFD_GETLK) => return None,
        SEEK_SET => 0,
        whence @ (SEEK_CUR | SEEK_END) => locate(whence),
        _ => return None,
    };
    let here = origin.checked_add(asking.l_start)?;
    let there = here.checked_add(asking.l_len)?;
    let end = if asking.l_len == 0 { u64::MAX } else { here.max(there) as u64 };
    let owner =
        if matches!(command, F_GETLK | F_SETLK | F_SETLKW) { Owner::Process } else { Owner::Description };
    let is_valid = owner == Owner::Process || asking.l_pid == 0;
    Some(Lock { owner, strength, range: here.min(there).try_into().ok().filter(|_| is_valid)?..end })
}

fn origin(fd: RawFd, whence: i32) -> i64 {
    let size = || rustix::fs::fstat(borrow(fd)).map(|status| status.st_size as u64);
    (if whence == SEEK_CUR { rustix::fs::tell(borrow(fd)) } else { size() }).unwrap_or(0) as i64
}

/// Whether the call takes, releases or asks about a lock.
pub fn is_lock_call(call: Syscall) -> bool {
    let commands = [F_SETLK, F_SETLKW, F_GETLK, F_OFD_SETLK, F_OFD_SETLKW, F_OFD_GETLK];
    call.number == SYS_flock || call.number == SYS_fcntl && commands.contains(&call.int(1))
}

/// In a child or a script: takes a lock or asks about it, and respects those that only a record shows. `None` if the
/// call is for something else.
pub fn lock_for_child(board: &Board<BorrowedFd>, call: Syscall) -> Option<Returned> {
    let fd = Some(call.int(0)).filter(|&fd| fd >= 0 && is_lock_call(call))?;
    let flags = rustix::fs::fcntl_getfl(borrow(fd)).ok()?.bits() as i32;
    let wanted =
        request(call, flags, |whence| origin(fd, whence)).filter(|it| it.strength != Strength::None)?;
    let at = Location::of(borrow(fd)).ok()?;
    let key = at.key();
    // Its own rank is alive, so the kernel knows that one's locks.
    let log = Log::of_rank(board);
    if log.ranks > 0 && await_all_ranks(&log).is_ok() {
        board.set_awaited_ranks(0);
    }
    let held = shown_locks_replaced_by(fd, &wanted);
    let note_refusal = || match crate::outage::patiently(|_| log.note_refusal(key)) {
        Err(errno) if !board.is_dismissed() => {
            crate::script::halt_by(board, &format!("a command cannot use the job directory: {errno}"))
        }
        _ => {}
    };
    let is_query = call.number == SYS_fcntl && matches!(call.int(1), F_GETLK | F_OFD_GETLK);
    let is_exclusive = wanted.strength == Strength::Exclusive;
    let is_granted = is_exclusive && !is_query && set(fd, &wanted) == 0;
    // Only a file server shows a `flock` to a query.
    if is_exclusive && !is_granted && (!is_query || at.host.is_none()) {
        note_refusal();
    }
    let mut result = if is_granted { 0 } else { call.execute() };
    if is_query {
        if is_found_free(call, result)
            && let Ok(Some(held)) = log.obstacle(key, &wanted)
        {
            call.output(2, flock { l_pid: -1, ..to_flock(&held) });
        }
        return Some(result);
    }
    let is_recorded = || {
        log.obstacle(key, &wanted) != Ok(None)
            || log.recorded_locks(key, log.rank).is_ok_and(|own| own.iter().any(|it| it.excludes(&wanted)))
    };
    let mut vigil = Vigil::default();
    while !waits(call)
        && is_taken(result)
        && !is_recorded()
        && vigil.asks_again(
            lock_holders::is_replaced_one_alive(board) == Ok(true) || log.is_abandoned(key) == Ok(true),
        )
    {
        if vigil.waited() > RETAKING {
            crate::script::halt_by(board, &format!("a command cannot lock a file: {STILL_HELD}"));
        }
        result = set(fd, &wanted);
    }
    let mut pauses = None;
    loop {
        if result == 0 && log.obstacle(key, &wanted) != Ok(None) {
            result = give_back(fd, &wanted, &held);
        }
        if !is_taken(result) || !waits(call) {
            return Some(result);
        } else if is_granted && pauses.is_none() {
            note_refusal();
        }
        if pauses.get_or_insert_with(Pauses::begin).pause() {
            return Some(failure(EINTR));
        }
        result = set(fd, &wanted);
    }
}

/// The kernel shows a process's lock only at the descriptor through which it was taken.
fn shown_locks_replaced_by(fd: RawFd, wanted: &Lock) -> Vec<(RawFd, Lock)> {
    let inode = |fd| rustix::fs::fstat(borrow(fd)).ok().map(|it| (it.st_dev, it.st_ino));
    let listed = (wanted.owner == Owner::Process).then(|| open_descriptors().ok()).flatten();
    let (file, owners) = (inode(fd), listed.unwrap_or(vec![fd]));
    let of = |fd| locks_shown_by("self", fd).into_iter().map(move |lock| (fd, lock));
    let all = owners.into_iter().filter(|&other| inode(other) == file).flat_map(of);
    all.filter(|(_, held)| held.owner == wanted.owner && held.meets(wanted)).collect()
}

/// After `F_GETLK`.
fn is_found_free(call: Syscall, result: Returned) -> bool {
    result == 0 && call.input(2).is_some_and(|found: flock| i32::from(found.l_type) == F_UNLCK)
}

/// The daemon vouches for a rank that had exited before the archive. One with a copy of the job directory is never seen.
fn await_all_ranks(log: &Log) -> rustix::io::Result<()> {
    let deadline = clock() + RESUMING;
    while log.lacks_a_rank()? && log.read(IMPATIENT, 0)?.is_none() {
        if clock() > deadline {
            log.open(IMPATIENT, OFlags::empty())?;
        }
        sleep(10 * RETRY);
    }
    Ok(())
}

/// Takes locks that were lost in a failure. False if another process keeps one for too long.
pub(super) fn retake(fd: RawFd, locks: &[Lock], mut when_slow: impl FnMut()) -> bool {
    let began = clock();
    while locks.iter().any(|lock| is_taken(set(fd, lock))) {
        if clock() > began + RETAKING {
            return false;
        } else if clock() > began + RETAKING / 30 {
            when_slow();
        }
        sleep(RETRY);
    }
    true
}

/// The locks that the kernel shows as taken through a process's descriptor. Some file systems show none.
pub fn locks_shown_by(process: impl std::fmt::Display, fd: RawFd) -> Vec<Lock> {
    let parse = |line: &str| {
        let words: Vec<_> = line.split_whitespace().collect();
        let ["lock:", _, kind, _, access, .., start, last] = words[..] else { return None };
        Some(Lock {
            owner: match kind {
                "FLOCK" => Owner::Flock,
                "OFDLCK" => Owner::Description,
                "POSIX" => Owner::Process,
                _ => return None,
            },
            strength: if access == "READ" { Strength::Shared } else { Strength::Exclusive },
            range: start.parse().ok()?..last.parse().map_or(u64::MAX, |last: u64| last + 1),
        })
    };
    let text = std::fs::read_to_string(format!("/proc/{process}/fdinfo/{fd}"));
    text.unwrap_or_default().lines().filter_map(parse).collect()
}

fn name_of_stamps(file: Key) -> Vec<u8> {
    format!("stamped-{file:x}").into_bytes()
}

/// Gives an empty file the time at which a script has made it again. That is written down first, so that a rank with a
/// lock on it does not suspect a stranger.
#[allow(dead_code)]
pub fn restamp(log: &Log, file: BorrowedFd, path: &[u8], time: Timespec) -> rustix::io::Result<()> {
    let (Ok(at), Some(old)) = (Location::of(file), version(file)) else { return Ok(()) };
    let note =
        |new: Version| log.write(log.open(&name_of_stamps(at.key()), OFlags::APPEND)?, &frame(&(old, new)));
    let new = (0, time.tv_sec, time.tv_nsec as u32);
    note(new)?;
    let times = Timestamps { last_access: time, last_modification: time };
    let _ = rustix::fs::utimensat(CWD, path, &times, AtFlags::empty());
    // Its file system may keep coarser times.
    version(file).filter(|&it| it != new && it.0 == 0).map_or(Ok(()), note)
}

/// Those on the rank's description, which a child shares.
fn shown_locks(fd: RawFd) -> Vec<Lock> {
    locks_shown_by("self", fd).into_iter().filter(|lock| lock.owner != Owner::Process).collect()
}

impl Session<'_> {
    fn see(&mut self, fd: RawFd) -> Seen {
        (self.read_tick(), version(borrow(fd)), calendar(), self.outside.files.claims.incarnation)
    }

    /// Live, before the rank claims a change to what `open` gives. A process outside the job may have had one of the
    /// rank's locks during a recovery. If that has changed the same file, its update would now be lost.
    pub(super) fn require_no_lost_update(&mut self, open: impl FnOnce() -> Option<OwnedFd>) {
        let locked = self.outside.files.table.select(|file| !file.locks.gaps.is_empty());
        let Some(file) = locked.first().and_then(|_| open()) else { return };
        for fd in locked {
            self.require_no_change_in_gaps((fd, 0), file.as_fd(), None, "change");
        }
    }

    /// Live, before a read. What the rank had read under a lock must not have changed while that may have been free.
    pub(super) fn require_repeatable_read(&mut self, read: RawFd) {
        let table = &self.outside.files.table;
        for fd in table.select(|it| it.locks.reads.is_some() && !it.locks.gaps.is_empty()) {
            let table = &self.outside.files.table;
            let (held, path) = (&table[fd].locks, key(&table[read].found.at.path));
            let earlier = held.reads.as_ref().and_then(|reads| reads.get(&path));
            if let Some(&(seen, gaps)) = earlier.filter(|it| it.1 < held.gaps.len())
                // HDF5 locks its file before it writes that. A lock on data says nothing of other files.
                && version(borrow(fd)).is_some_and(|(size, ..)| size == 0)
                && let Ok(file) = reopen(read, OFlags::PATH)
            {
                self.require_no_change_in_gaps((fd, gaps), file.as_fd(), Some(seen), "read again");
            }
        }
    }

    /// After a read, live or not.
    pub(super) fn note_read_under_locks(&mut self, fd: RawFd) {
        let table = &mut self.outside.files.table;
        if table.files().any(|it| it.locks.reads.is_some()) {
            let (path, seen) = (key(&table[fd].found.at.path), table[fd].found.version);
            for Held { reads, gaps, .. } in table.files().map(|it| &mut it.locks) {
                reads.as_mut().map(|reads| reads.insert(path, (seen, gaps.len())));
            }
        }
    }

    /// Halts if a process that is no rank last wrote `file` in a gap of the locks of `fd`, from the `first` gap on, unless
    /// the rank has `seen` that version.
    fn require_no_change_in_gaps(
        &mut self,
        (fd, first): (RawFd, usize),
        file: BorrowedFd,
        seen: Option<Version>,
        verb: &str,
    ) {
        let Ok(status) = super::table::examine(file, b"") else { return };
        let changed = Duration::new(status.stx_mtime.tv_sec as u64, status.stx_mtime.tv_nsec);
        // To create a file claims only its name.
        let has_bytes =
            u32::from(status.stx_mode) & S_IFMT == S_IFREG && status.stx_size > 0 && status.stx_nlink > 0;
        let mut gaps = self.outside.files.table[fd].locks.gaps.iter().skip(first);
        let gap = gaps
            .find(|gap| gap.1.contains(&changed))
            .filter(|_| has_bytes && seen != Some(version_of(&status)));
        let Some((gap, at)) = gap.and_then(|gap| Some((gap.clone(), Location::of(file).ok()?))) else {
            return;
        };
        // A child that cannot be watched claims every file. That explains only what has changed since the lock was retaken.
        if changed + SKEW > gap.1.end && self.has_unwatched_run(gap.0.end) {
            return;
        }
        let since = gap.0.start;
        let keys = [at.key(), key(&(at.id, TIMES)), key(&(at.id, super::scratch::LINKED))];
        let changes = keys.map(|key| Claim::whole(key, Action::Write));
        // The rank's own changes before the failure cannot explain a later time.
        let slack = if at.host.is_some() { Duration::ZERO } else { SKEW };
        let (device, before) = (super::table::inode_of(&status).0, changed.saturating_sub(slack));
        let own = self.in_job_directory(|log| log.after_predecessors(&changes, device, before));
        let own = since.max(own.unwrap_or(0));
        if self.is_untouched_by(Claim::is_exact, &changes, own)
            && self.is_left_alone_by(Claim::is_exact, &changes, since)
            && !self.is_claimed(&changes, own)
        {
            self.recorder.halt(format!(
                "it failed while holding a lock on {}, and was about to {verb} {}, and a process that is no rank \
                 has changed that since",
                self.outside.files.table[fd].name(),
                super::show(&at.path)
            ));
        }
    }

    fn requested(&mut self, call: Syscall, asked: Asked) -> Option<Lock> {
        let fd = call.int(0);
        request(call, self.outside.files.table[fd].found.flags, |whence| {
            self.remember(asked.question, |session| {
                session.require(fd);
                origin(fd, whence)
            })
        })
    }

    /// The rank has held these since before it began, whoever took them.
    pub(super) fn adopt_locks(&mut self, question: Question, locks: Vec<(RawFd, Lock)>) {
        for (fd, lock) in locks {
            self.add_lock(fd, lock);
            self.outside.files.table[fd].locks.is_lapsed = self.outside.files.is_detached;
        }
        for fd in self.locked_files() {
            self.outside.files.table[fd].locks.seen = self.remember(question, |session| {
                session.in_job_directory(|_| lock_holders::enlist());
                session.renew_locks(fd);
                session.record_locks(fd);
                session.see(fd)
            });
        }
    }

    pub(super) fn lend_locks(&self) -> Vec<RawFd> {
        self.locked_files().into_iter().filter(|&fd| !shown_locks(fd).is_empty()).collect()
    }

    /// Live: a child has ended. What it has locked or released through the rank's descriptions counts as the rank's
    /// doing, and so does what it has written to a locked file. Returns what is now held on each.
    pub(super) fn take_back_locks(&mut self, lent: &[RawFd]) -> Vec<(RawFd, Held)> {
        let mut all = Vec::new();
        for fd in self.outside.files.table.select(|file| file.state != State::Detached) {
            let shown = if fd < 0 { Vec::new() } else { shown_locks(fd) };
            if !shown.is_empty() || lent.contains(&fd) {
                let locks = &mut self.outside.files.table[fd].locks.locks;
                locks.retain(|lock| lock.owner == Owner::Process);
                locks.extend(shown);
                self.record_locks(fd);
            } else if self.outside.files.table[fd].locks.locks.is_empty() {
                continue;
            }
            self.prepare_locks_for_capture(fd);
            all.push((fd, self.outside.files.table[fd].locks.clone()));
        }
        all
    }

    /// `F_GETLK`.
    pub(super) fn test_lock(&mut self, call: Syscall, asked: Asked) -> Returned {
        let wanted = self.requested(call, asked);
        let at = &self.outside.files.table[call.int(0)].found.at;
        if at.host.is_none() && wanted.as_ref().is_some_and(|it| it.strength == Strength::Exclusive) {
            let key = at.key();
            self.in_job_directory(|log| log.note_refusal(key));
        }
        if !self.outside.files.is_detached {
            self.renew_locks(call.int(0));
        }
        let result = self.ask(call, asked, Filled::Whole(2, size_of::<flock>()));
        if let Some(wanted) = wanted.filter(|_| is_found_free(call, result))
            && let Some(held) =
                self.remember(asked.question, |session| session.obstacle(call.int(0), &wanted))
        {
            call.output(2, flock { l_pid: -1, ..to_flock(&held) });
        }
        result
    }

    /// The result means nothing if this counts a miss.
    fn try_lock(&mut self, call: Syscall, attempt: &mut Attempt) -> Returned {
        let fd = call.int(0);
        let asked = Asked::of(Question::about(call.number, fd as usize), fd);
        attempt.wanted = attempt.wanted.take().or_else(|| self.requested(call, asked));
        let Some(wanted) = attempt.wanted.clone() else {
            return self.ask(call, asked, Filled::Whole(0, 0));
        };
        // The kernel gives up a `flock` before it tries for one of the other strength.
        let is_converted = |held: &Lock| held.owner == Owner::Flock && held.strength != wanted.strength;
        if wanted.owner == Owner::Flock && self.outside.files.table[fd].locks.locks.iter().any(is_converted) {
            self.weaken(fd, &everything(Owner::Flock), true);
        }
        self.weaken(fd, &wanted, true);
        if wanted.strength == Strength::None {
            // A child may have taken it, through the same description.
            return self.ask(call, asked, Filled::Whole(0, 0));
        }
        self.settle();
        let recalled = self.recorder.recall();
        let is_live = matches!(recalled, Recalled::Live);
        attempt.is_live = is_live;
        let answer = match recalled {
            Recalled::Live => {
                self.attach();
                self.publish_old_writes();
                self.require(fd);
                let result = self.acquire_or_wait(call, &wanted, attempt);
                let answer = result.map(|it| (it, (it == 0).then(|| self.see(fd))));
                self.recorder.note(answer.map(|answer| asked.question.encode(&answer, &[])));
                answer
            }
            Recalled::Found(outcome) => asked.question.decode(&outcome, &mut []).or_else(|| self.stray()),
            Recalled::Missed if waits(call) => None,
            Recalled::Missed => self.stray(),
        };
        let Some((result, seen)) = answer else {
            attempt.misses += 1;
            return failure(EAGAIN);
        };
        if let Some(seen) = seen {
            self.add_lock(fd, wanted);
            let files = &mut self.outside.files;
            let held = &mut files.table[fd].locks;
            if seen.1.is_some_and(|(size, ..)| size == 0) {
                held.reads.get_or_insert_default();
            }
            (held.seen, held.is_lapsed) = (seen, held.is_lapsed || !is_live);
            files.is_detached |= !is_live;
        }
        result
    }

    /// `None` if the call has to go on waiting.
    fn acquire_or_wait(&mut self, call: Syscall, wanted: &Lock, attempt: &Attempt) -> Option<Returned> {
        let (fd, key) = (call.int(0), self.key_of(call.int(0)));
        if attempt.misses == 0 {
            self.recorder.await_lease();
        }
        let mut result = self.acquire(fd, wanted);
        if attempt.misses == 0 && is_taken(result) && wanted.strength == Strength::Exclusive {
            self.in_job_directory(|log| log.note_refusal(key));
            result = self.acquire(fd, wanted);
        }
        let mut vigil = Vigil::default();
        while !waits(call) && is_taken(result) && self.awaits_replaced_holder(fd, wanted, &mut vigil) {
            result = self.acquire(fd, wanted);
        }
        // The kernel, too, looks for deadlocks among these alone.
        let may_deadlock = waits(call) && wanted.owner == Owner::Process;
        if waits(call) && is_taken(result) {
            let looks = may_deadlock && (attempt.misses + 1).is_multiple_of(TRIES_PER_LOOK);
            result = if attempt.is_interrupted {
                failure(EINTR)
            } else if looks && self.in_job_directory(|log| log.wait_for_lock(key, wanted)) {
                failure(EDEADLK)
            } else {
                return None;
            };
        }
        if may_deadlock {
            self.in_job_directory(|log| log.end_wait());
        }
        Some(result)
    }

    /// After a refusal. Whether to ask again, because a process that is no longer a rank's may be in the way.
    fn awaits_replaced_holder(&mut self, fd: RawFd, wanted: &Lock, vigil: &mut Vigil) -> bool {
        let own = self.locks_on(fd).iter().filter(|it| it.excludes(wanted)).count();
        let replaced = self.locks_replaced_by(fd, wanted).iter().filter(|it| it.1.excludes(wanted)).count();
        if own > replaced || self.obstacle(fd, wanted).is_some() {
            return false;
        }
        let (name, board) = (self.outside.files.table[fd].name(), Board(borrow(regrow_shm::fd::BOARD)));
        if vigil.waited() > RETAKING {
            self.recorder.halt(format!("it cannot lock {name}: {STILL_HELD}"));
        } else if vigil.waited() > RETAKING / 30 {
            self.warn_once("holder", || format!("waits to lock {name}: {STILL_HELD}"));
        }
        let key = self.key_of(fd);
        vigil.asks_again(self.in_job_directory(|log| {
            Ok(lock_holders::is_replaced_one_alive(&board)? || log.is_abandoned(key)?)
        }))
    }

    fn acquire(&mut self, fd: RawFd, wanted: &Lock) -> Returned {
        let key = self.key_of(fd);
        self.in_job_directory(|_| lock_holders::enlist());
        self.renew_locks(fd);
        let result = loop {
            let result = set(fd, wanted);
            if result == 0 && self.obstacle(fd, wanted).is_some() {
                break give_back(fd, wanted, &self.locks_replaced_by(fd, wanted));
            } else if !is_taken(result)
                // If an earlier incarnation got it, whoever is in the way is about to find that out.
                || !self.in_job_directory(|log| log.recorded_locks(key, log.rank)).contains(wanted)
                || self.locks_on(fd).contains(wanted)
            {
                break result;
            }
            sleep(RETRY);
        };
        if result == 0 {
            self.add_lock(fd, wanted.clone());
            self.record_locks(fd);
        }
        result
    }

    fn obstacle(&mut self, fd: RawFd, wanted: &Lock) -> Option<Lock> {
        if std::mem::take(&mut self.outside.files.leg.has_unknown_locks) {
            self.in_job_directory(|log| await_all_ranks(log));
        }
        let key = self.key_of(fd);
        self.in_job_directory(|log| log.obstacle(key, wanted))
    }

    fn add_lock(&mut self, fd: RawFd, lock: Lock) {
        for owner in self.owners(fd, lock.owner) {
            self.outside.files.table[owner].locks.cut(&lock);
        }
        self.outside.files.table[fd].locks.locks.push(lock);
    }

    /// Gives up whatever the rank holds beyond `wanted` in that range. The table changes between the two receipts, so a
    /// successor never asks again for a lock that its predecessor may have released.
    fn weaken(&mut self, fd: RawFd, wanted: &Lock, tells_kernel: bool) {
        if self.locks_replaced_by(fd, wanted).iter().all(|(_, held)| held.strength <= wanted.strength) {
            return;
        }
        let question = Question::about(SYS_flock, fd as usize);
        self.intend(question, |_| ());
        let mut weakened = Vec::new();
        for owner in self.owners(fd, wanted.owner) {
            let held = &mut self.outside.files.table[owner].locks;
            let pieces = held.cut(wanted).into_iter().map(|it| Lock { strength: wanted.strength, ..it });
            weakened.extend(pieces);
        }
        let kept = weakened.iter().filter(|it| it.strength != Strength::None).cloned();
        let files = &mut self.outside.files;
        let held = &mut files.table[fd].locks;
        held.locks.extend(kept);
        held.is_lapsed |= files.is_detached;
        for held in files.table.files().map(|it| &mut it.locks).filter(|it| it.locks.is_empty()) {
            (held.gaps, held.reads) = Default::default();
        }
        // In replay the kernel may have them from a script that has run again. What is kept is retaken afterwards.
        for lock in weakened.iter().filter(|_| tells_kernel && files.is_detached) {
            set(fd, &Lock { strength: Strength::None, ..lock.clone() });
        }
        self.remember(question, |session| {
            session.record_locks(fd);
            weakened.iter().filter(|_| tells_kernel).for_each(|lock| _ = set(fd, lock));
        });
    }

    /// `fd` is about to be closed. The kernel is left to release what it will, since a child may have the description too.
    pub(super) fn release_locks(&mut self, fd: RawFd) {
        if self.outside.files.table[fd].found.flags & O_PATH == 0 {
            self.weaken(fd, &everything(Owner::Process), false);
        }
        let table = &self.outside.files.table;
        if !table[fd].locks.locks.is_empty() && table.duplicates(fd) == [fd] {
            self.hold_for_mappings(fd);
        }
        self.release_description(fd);
    }

    fn release_description(&mut self, fd: RawFd) {
        if self.outside.files.table.duplicates(fd) == [fd] {
            self.leave_locks_to_script(fd);
            [Owner::Description, Owner::Flock]
                .into_iter()
                .for_each(|owner| self.weaken(fd, &everything(owner), false));
        }
    }

    /// The mapping that kept `fd` open is ending.
    pub(super) fn close_holder(&mut self, fd: RawFd) {
        if self.outside.files.table.contains(fd) {
            self.release_description(fd);
            self.outside.files.table.remove(fd);
            Syscall { number: SYS_close, args: [fd as usize, 0, 0, 0, 0, 0] }.execute();
        }
    }

    /// The program is about to end. A process that goes on to restore its script keeps its descriptors meanwhile.
    pub(crate) fn release_all_locks(&mut self) {
        let tells_kernel = matches!(self.outside.script, crate::script::Script::Lost(_));
        for fd in self.locked_files() {
            self.leave_locks_to_script(fd);
            [Owner::Process, Owner::Description, Owner::Flock]
                .into_iter()
                .for_each(|owner| self.weaken(fd, &everything(owner), tells_kernel));
        }
    }

    pub(super) fn key_of(&self, fd: RawFd) -> Key {
        self.outside.files.table[fd].found.at.key()
    }

    pub(super) fn locked_files(&self) -> Vec<RawFd> {
        self.outside.files.table.select(|file| !file.locks.locks.is_empty())
    }

    pub(super) fn has_process_lock(&self, at: &Location) -> bool {
        let has = |file: &super::table::File| file.locks.locks.iter().any(|it| it.owner == Owner::Process);
        !self.outside.files.table.select(|file| file.found.at.id == at.id && has(file)).is_empty()
    }

    /// The descriptions whose locks of this kind are one with those of `fd`.
    fn owners(&self, fd: RawFd, owner: Owner) -> Vec<RawFd> {
        let table = &self.outside.files.table;
        match owner {
            Owner::Process => {
                table.select(|it| !it.locks.locks.is_empty() && it.found.shown == table[fd].found.shown)
            }
            _ => vec![fd],
        }
    }

    fn locks_replaced_by(&self, fd: RawFd, wanted: &Lock) -> Vec<(RawFd, Lock)> {
        let of =
            |fd: RawFd| self.outside.files.table[fd].locks.locks.iter().map(move |lock| (fd, lock.clone()));
        let all = self.owners(fd, wanted.owner).into_iter().flat_map(of);
        all.filter(|(_, held)| held.owner == wanted.owner && held.meets(wanted)).collect()
    }

    /// All that the rank holds on the file, through any description.
    pub(super) fn locks_on(&self, fd: RawFd) -> Vec<Lock> {
        let table = &self.outside.files.table;
        self.owners(fd, Owner::Process).into_iter().flat_map(|fd| table[fd].locks.locks.clone()).collect()
    }

    fn record_locks(&mut self, fd: RawFd) {
        let (key, locks) = (self.key_of(fd), self.locks_on(fd));
        self.recorder.await_lease();
        self.record_script_locks(Some(key));
        // A rank that has been replaced must not undo what its successor has written down.
        self.wait_out("use the job directory", |session| {
            let (draft, record) = session.outside.files.claims.draft_locks(key, &locks)?;
            let record = record.as_ptr() as usize;
            let call = match &draft {
                Some(draft) => {
                    Syscall { number: SYS_rename, args: [draft.as_ptr() as usize, record, 0, 0, 0, 0] }
                }
                None => Syscall { number: SYS_unlink, args: [record, 0, 0, 0, 0, 0] },
            };
            match session.execute_leased(call) {
                0 => Ok(()),
                error if error == failure(ENOENT) && draft.is_none() => Ok(()),
                error => Err(rustix::io::Errno::from_raw_os_error(-error as i32)),
            }
        });
    }

    /// The kernel drops a process's own locks on a file when it closes any descriptor of that, as Regrow sometimes must.
    pub(super) fn renew_locks(&self, fd: RawFd) {
        self.locks_replaced_by(fd, &everything(Owner::Process))
            .iter()
            .for_each(|(fd, lock)| _ = set(*fd, lock));
    }

    pub(super) fn prepare_locks_for_capture(&mut self, fd: RawFd) {
        let held = &self.outside.files.table[fd].locks;
        if !held.locks.is_empty() && !held.is_lapsed {
            self.renew_locks(fd);
            self.outside.files.table[fd].locks.seen = self.see(fd);
        }
    }

    /// This process has just been restored.
    pub(super) fn lose_locks(&mut self) {
        self.outside.files.table.files().for_each(|file| file.locks.is_lapsed = true);
    }

    /// Replay has ended.
    pub(super) fn retake_locks(&mut self) {
        let lapsed =
            self.outside.files.table.select(|file| file.locks.is_lapsed && !file.locks.locks.is_empty());
        self.outside.files.table.files().for_each(|file| file.locks.is_lapsed = false);
        for fd in lapsed {
            self.require(fd);
            let file = &self.outside.files.table[fd];
            let (doing, (since, seen, seen_at, holder)) =
                (format!("holding a lock on {}", file.name()), file.locks.seen);
            let (locks, at, is_ordinary) = (
                file.locks.locks.clone(),
                file.found.at.clone(),
                file.state != State::Scratch && file.found.kind == Kind::Regular,
            );
            self.require_logs_of_all(at.host.is_none(), &doing);
            self.retake_or_halt(fd, &locks, &doing);
            if seen.is_some() {
                let gap = (since..self.read_tick(), seen_at..calendar() + SKEW);
                self.outside.files.table[fd].locks.gaps.push(gap);
            }
            // Only ranks respect the record.
            let changes = [at.key(), key(&(at.id, TIMES))].map(|key| Claim::whole(key, Action::Write));
            if is_ordinary
                && seen.is_some()
                && version(borrow(fd)).is_none_or(|now| !self.is_only_restamped(at.key(), seen, now))
                && !self.is_claimed(&changes, since)
            {
                self.recorder.halt(format!(
                    "it failed while {doing}, and a process that is no rank has changed that since"
                ));
            }
            // The lock may guard any other file. It was not free before the rank's last change began.
            let held_until = since.max(self.outside.files.last_live);
            if is_ordinary && self.has_unwatched_run(held_until) && {
                // A process that ends loses its own locks one by one, and those of its descriptions after them all.
                let is_last = seen.is_some() && locks.iter().all(|lock| lock.owner != Owner::Process);
                let answered = lock_holders::last_answered(&self.outside.files.claims, holder, borrow(fd));
                self.has_unwatched_run(held_until.max(answered.ok().filter(|_| is_last).unwrap_or(0)))
            } {
                self.recorder.halt(format!(
                    "it failed while {doing}, and a child that cannot be watched may have taken that since"
                ));
            }
        }
    }

    /// Whether nothing but [`restamp`] has changed the file from the version that was `seen`.
    fn is_only_restamped(&mut self, file: Key, seen: Option<Version>, now: Version) -> bool {
        let mut versions = Vec::from_iter(seen);
        if seen != Some(now) {
            let stamps = self.in_job_directory(|log| log.read(&name_of_stamps(file), u64::MAX));
            for (old, new) in frames::<(Version, Version)>(&mut stamps.unwrap_or_default().0) {
                if versions.contains(&old) {
                    versions.push(new);
                }
            }
        }
        versions.contains(&now)
    }

    pub(super) fn retake_or_halt(&mut self, fd: RawFd, locks: &[Lock], doing: &str) {
        let warning = || format!("failed while {doing}, and waits for another process to release it");
        self.in_job_directory(|_| lock_holders::enlist());
        if !retake(fd, locks, || self.warn_once("lock", warning)) {
            self.recorder.halt(format!("it failed while {doing}, and another process has had that since"));
        }
    }

    /// The rank has been restored from an archive. Its locks must be written down before it is seen to have started.
    pub(super) fn carry_locks_over(&mut self) {
        // Other ranks may have written between this one's capture and theirs, and this leg has no claims to show that.
        for held in self.outside.files.table.files().map(|it| &mut it.locks) {
            (held.seen, held.gaps) = Default::default();
            held.reads.iter_mut().flat_map(BTreeMap::values_mut).for_each(|read| read.1 = 0);
        }
        self.outside.files.last_live = 0;
        let locked = self.locked_files();
        let name = locked.first().map(|&fd| self.outside.files.table[fd].name());
        let Some(name) = name.or_else(|| self.file_locked_by_script()) else { return };
        if self.in_job_directory(|log| Ok(log.parts()?.contains_key(&log.rank))) {
            return;
        }
        locked.into_iter().for_each(|fd| self.require(fd));
        self.record_all_locks();
        if self.in_job_directory(|log| log.read(IMPATIENT, 0)).is_some() {
            self.recorder.halt(format!(
                "it held a lock on {name}, and came back so late that another rank may have taken it"
            ));
        }
    }
}

const STRENGTHS: [Strength; 3] = [Strength::None, Strength::Shared, Strength::Exclusive];
