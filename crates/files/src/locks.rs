//! Locks on files. The kernel drops them when a rank fails, but the other ranks go on respecting its record of them
//! (`lock_records`), and its successor takes them again. So no rank has a turn in the middle of another's.
//!
//! Nothing blocks in the kernel for a lock, since the rank could not be captured there, and the holder may be waiting
//! for that. It tries again and again, and each failed try is a miss, as with a poll.
//!
//! The kernel may keep the lock of a replaced rank for good (`lock_holders`). A rank then *borrows* it: that lock keeps
//! other processes out, and the records alone keep the ranks apart.

use super::ask::Asked;
use super::claims::{Key, Log};
use super::descriptors::with_file;
use super::kernel_locks::{Pauses, give_back, is_taken, locks_shown_by, origin, request, set, waits};
use super::location::Location;
use super::lock_gaps::History;
use super::lock_holders::{self, Vigil};
use super::lock_records::{Lock, Owner, Strength};
use super::table::{File, State};
use crate::session::{Layer, Question, Session};
use libc::*;
use regrow_protocol::rank::Recalled;
use regrow_shm::clock;
use regrow_sys::paths::show;
use regrow_sys::process::sleep;
use regrow_sys::{Filled, Returned, Syscall, borrow, failure};
use regrow_undo::identity::true_size;
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};
use std::os::fd::RawFd;
use std::time::Duration;

/// How often to ask again for a lock that a recovering rank holds.
pub(super) const RETRY: Duration = Duration::from_millis(10);
/// A rank looks for a deadlock after each so many tries.
const TRIES_PER_LOOK: u64 = 64;
/// A rank that is using a borrowed lock asks the kernel for it this often.
const BORROWED_FOR: Duration = Duration::from_millis(100);
/// How long the ranks of a resumed job are given to write down the locks that they hold.
const RESUMING: Duration = Duration::from_secs(600);
/// There once a rank has taken a lock without having heard from them all.
const IMPATIENT: &[u8] = b"locks/impatient";

/// The locks that were taken through one description.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Held {
    pub(super) locks: Vec<Lock>,
    pub(super) history: History,
    /// The kernel does not know of them.
    pub is_lapsed: bool,
    /// When a replaced rank was last found to have them in the kernel, in this rank's place.
    pub(super) borrowed_at: Option<Duration>,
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

    fn cut(&mut self, wanted: &Lock) -> Vec<Lock> {
        wanted.cut_from(&mut self.locks)
    }
}

fn everything(owner: Owner) -> Lock {
    Lock { owner, strength: Strength::None, range: 0..u64::MAX }
}

/// How far one call for a lock has got.
#[derive(Default)]
struct Attempt {
    wanted: Option<Lock>,
    misses: u64,
    is_live: bool,
    is_interrupted: bool,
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

/// The daemon vouches for a rank that had exited before the archive. One with a copy of the job directory is never seen.
pub(super) fn await_all_ranks(log: &Log) -> rustix::io::Result<()> {
    let deadline = clock() + RESUMING;
    while log.lacks_a_rank()? && log.read(IMPATIENT, 0)?.is_none() {
        if clock() > deadline {
            log.open(IMPATIENT, OFlags::empty())?;
        }
        sleep(10 * RETRY);
    }
    Ok(())
}

impl Session<'_> {
    fn requested(&mut self, call: Syscall, asked: Asked) -> Option<Lock> {
        let fd = call.int(0);
        request(call, self.files.table[fd].found.flags, |whence| {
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
            self.files.table[fd].locks.is_lapsed = self.files.is_detached;
        }
        for fd in self.locked_files() {
            self.files.table[fd].locks.history.seen = self.remember(question, |session| {
                session.in_job_directory(|_| lock_holders::enlist());
                session.renew_locks(fd);
                session.record_locks(fd);
                session.see(fd)
            });
        }
    }

    pub(super) fn lend_locks(&self) -> Vec<RawFd> {
        self.locked_files().into_iter().filter(|&fd| !self.shown_locks(fd).is_empty()).collect()
    }

    /// Live: a child has ended. What it has locked or released through the rank's descriptions counts as the rank's
    /// doing, and so does what it has written to a locked file. Returns what is now held on each.
    pub(super) fn take_back_locks(&mut self, lent: &[RawFd]) -> Vec<(RawFd, Held)> {
        let mut all = Vec::new();
        for fd in self.files.table.select(|file| file.state != State::Detached) {
            let shown = self.shown_locks(fd);
            if !shown.is_empty() || lent.contains(&fd) {
                let locks = &mut self.files.table[fd].locks.locks;
                locks.retain(|lock| lock.owner == Owner::Process);
                locks.extend(shown);
                self.record_locks(fd);
            } else if self.files.table[fd].locks.locks.is_empty() {
                continue;
            }
            self.prepare_locks_for_capture(fd);
            all.push((fd, self.files.table[fd].locks.clone()));
        }
        all
    }

    /// Those on the rank's description, which a child shares.
    fn shown_locks(&self, fd: RawFd) -> Vec<Lock> {
        let is_in_kernel = fd >= 0 && self.files.table[fd].locks.borrowed_at.is_none();
        let shown = if is_in_kernel { locks_shown_by("self", fd) } else { Vec::new() };
        shown.into_iter().filter(|lock| lock.owner != Owner::Process).collect()
    }

    /// `F_GETLK`.
    pub(super) fn test_lock(&mut self, call: Syscall, asked: Asked) -> Returned {
        let (fd, wanted) = (call.int(0), self.requested(call, asked));
        let Some(wanted) = wanted.filter(|it| it.strength != Strength::None) else {
            return self.ask(call, asked, Filled::Whole(2, size_of::<flock>()));
        };
        let found = self.remember(asked.question, |session| {
            session.require(fd);
            session.renew_locks(fd);
            let (key, mut vigil) = (session.key_of(fd), Vigil::default());
            loop {
                let is_own = session.excludes_itself(fd, &wanted);
                let recorded = session.obstacle(fd, &wanted);
                let recorded = recorded
                    .or_else(|| session.locks_on(fd).into_iter().find(|it| is_own && it.excludes(&wanted)));
                match session
                    .in_job_directory(|log| lock_holders::query(log, fd, key, &wanted, recorded.as_ref()))
                {
                    Ok(Some(_)) if recorded.is_none() && session.awaits_replaced_holder(fd, &mut vigil) => {}
                    found => return found,
                }
            }
        });
        super::kernel_locks::answer(call, found)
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
        if wanted.owner == Owner::Flock && self.files.table[fd].locks.locks.iter().any(is_converted) {
            self.weaken(fd, &everything(Owner::Flock), true);
        }
        self.weaken(fd, &wanted, true);
        if wanted.strength == Strength::None {
            // A child may have taken it, through the same description.
            return self.ask(call, asked, Filled::Whole(0, 0));
        }
        self.settle();
        self.files.note_news();
        let recalled = self.recorder.recall();
        let is_live = matches!(recalled, Recalled::Live);
        attempt.is_live = is_live;
        let answer = match recalled {
            Recalled::Live => {
                self.attach();
                self.publish_old_writes();
                self.require(fd);
                self.review_borrowed_locks();
                let result = self.acquire_or_wait(call, &wanted, attempt);
                let answer = result.map(|it| (it, (it == 0).then(|| self.see(fd))));
                self.recorder.note(answer.as_ref().map(|answer| asked.question.encode(answer, &[])));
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
            let files = &mut self.files;
            let held = &mut files.table[fd].locks;
            (held.history.seen, held.is_lapsed) = (seen, held.is_lapsed || !is_live);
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
        // To look for replaced ranks takes long, and most waits are for a live one.
        let is_thorough = attempt.misses.is_multiple_of(TRIES_PER_LOOK);
        let (mut result, mut vigil) = (self.acquire(fd, wanted, is_thorough), Vigil::default());
        while is_taken(result)
            && is_thorough
            && !self.excludes_itself(fd, wanted)
            && self.obstacle(fd, wanted).is_none()
        {
            if waits(call) {
                if attempt.misses >= TRIES_PER_LOOK.pow(2)
                    && self.in_job_directory(|log| lock_holders::is_replaced_one_alive(log))
                {
                    self.warn_of_replaced_holder(fd);
                }
                break;
            } else if !self.awaits_replaced_holder(fd, &mut vigil) {
                break;
            }
            result = self.acquire(fd, wanted, true);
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

    /// Whether the rank has a lock in the way, through another description.
    fn excludes_itself(&self, fd: RawFd, wanted: &Lock) -> bool {
        let own = self.locks_on(fd).iter().filter(|it| it.excludes(wanted)).count();
        own > self.locks_replaced_by(fd, wanted).iter().filter(|it| it.1.excludes(wanted)).count()
    }

    /// After a refusal that no record explains. Whether to ask again, because a replaced rank may be in the way.
    fn awaits_replaced_holder(&mut self, fd: RawFd, vigil: &mut Vigil) -> bool {
        if vigil.is_in_vain() {
            let name = self.files.table[fd].name();
            self.recorder.halt(format!("it cannot lock {name}: {}", lock_holders::STILL_HELD));
        } else if vigil.is_long() {
            self.warn_of_replaced_holder(fd);
        }
        vigil.asks_again(self.in_job_directory(|log| lock_holders::is_replaced_one_alive(log)))
    }

    fn warn_of_replaced_holder(&mut self, fd: RawFd) {
        let name = self.files.table[fd].name();
        self.warn_once("holder", || format!("waits to lock {name}: {}", lock_holders::STILL_HELD));
    }

    /// The kernel has refused `wanted`. Whether only replaced ranks are in the way. What they do not have has then been taken.
    pub(super) fn borrow_lock(&mut self, fd: RawFd, key: Key, wanted: &Lock) -> bool {
        let rest = self.in_job_directory(|log| lock_holders::beside_abandoned(log, fd, key, wanted));
        rest.is_some_and(|rest| rest.iter().all(|piece| set(fd, piece) == 0))
    }

    /// A file server's client drops its cache when it is granted a lock.
    fn refresh_for_borrowed(&mut self, fd: RawFd) {
        let table = &self.files.table;
        let id = table[fd].found.at.id;
        for fd in table
            .select(|it| it.state == State::Attached && it.found.at.id == id && it.found.at.host.is_none())
        {
            self.persist("read a file that it has locked", |_| {
                let _ = rustix::fs::fadvise(borrow(fd), 0, None, rustix::fs::Advice::DontNeed);
                true_size(borrow(fd))
            });
        }
    }

    pub(super) fn warn_of_borrowing(&mut self, name: &str) {
        self.warn_once("borrowed", || {
            format!(
                "goes on under the lock on {name} that a lost machine still has. Other programs cannot lock that file \
                 until the machine is back, or the file server drops its locks"
            )
        });
    }

    fn acquire(&mut self, fd: RawFd, wanted: &Lock, may_borrow: bool) -> Returned {
        let key = self.key_of(fd);
        let held = &mut self.files.table[fd].locks;
        held.is_lapsed &= !held.locks.is_empty();
        self.in_job_directory(|_| lock_holders::enlist());
        self.renew_locks(fd);
        let before = self.locks_replaced_by(fd, wanted);
        loop {
            let is_refused = match set(fd, wanted) {
                result if result != 0 && !is_taken(result) => return result,
                result => result != 0,
            };
            let is_left_over = |session: &mut Self| {
                session.in_job_directory(|log| log.recorded_locks(key, log.rank)).contains(wanted)
                    && !session.locks_on(fd).contains(wanted)
            };
            if self.excludes_itself(fd, wanted)
                || (!is_refused || may_borrow) && self.obstacle(fd, wanted).is_some()
            {
                if is_left_over(self) {
                    self.record_locks(fd);
                }
                return if is_refused { failure(EAGAIN) } else { give_back(fd, wanted, &before) };
            } else if is_refused && !may_borrow {
                return failure(EAGAIN);
            } else if is_refused && !self.borrow_lock(fd, key, wanted) {
                give_back(fd, wanted, &before);
                // If an earlier incarnation got it, whoever is in the way is about to find that out.
                if !is_left_over(self) {
                    return failure(EAGAIN);
                }
                sleep(RETRY);
                continue;
            }
            self.add_lock(fd, wanted.clone());
            let held = &mut self.files.table[fd].locks;
            let was_borrowed = held.borrowed_at;
            held.borrowed_at = was_borrowed.or(is_refused.then(clock));
            self.record_locks(fd);
            // The kernel does not keep a borrower out. Of two that look after they have written, one sees the other.
            if self.obstacle(fd, wanted).is_none() && (!is_refused || self.borrow_lock(fd, key, wanted)) {
                if is_refused {
                    self.refresh_for_borrowed(fd);
                    self.warn_of_borrowing(&self.files.table[fd].name());
                }
                return 0;
            }
            let table = &mut self.files.table;
            table[fd].locks.cut(wanted);
            table[fd].locks.borrowed_at = was_borrowed;
            before.iter().for_each(|(fd, lock)| table[*fd].locks.add(lock.clone()));
            self.record_locks(fd);
            give_back(fd, wanted, &before);
            sleep(RETRY * (clock().subsec_nanos() % 8));
        }
    }

    fn obstacle(&mut self, fd: RawFd, wanted: &Lock) -> Option<Lock> {
        if std::mem::take(&mut self.files.leg.has_unknown_locks) {
            self.in_job_directory(|log| await_all_ranks(log));
        }
        let key = self.key_of(fd);
        self.in_job_directory(|log| log.obstacle(key, wanted))
    }

    fn add_lock(&mut self, fd: RawFd, lock: Lock) {
        for owner in self.owners(fd, lock.owner) {
            self.files.table[owner].locks.cut(&lock);
        }
        self.files.table[fd].locks.locks.push(lock);
    }

    /// Gives up whatever the rank holds beyond `wanted` in that range. The table changes between the two receipts, so a
    /// successor never asks again for a lock that its predecessor may have released.
    fn weaken(&mut self, fd: RawFd, wanted: &Lock, tells_kernel: bool) {
        if self.locks_replaced_by(fd, wanted).iter().all(|(_, held)| held.strength <= wanted.strength) {
            return;
        }
        let question = Question::about(SYS_flock, fd as usize);
        self.intend(question, |_| ());
        self.leave_history_to_script(fd);
        let mut weakened = Vec::new();
        for owner in self.owners(fd, wanted.owner) {
            let held = &mut self.files.table[owner].locks;
            let pieces = held.cut(wanted).into_iter().map(|it| Lock { strength: wanted.strength, ..it });
            weakened.extend(pieces);
        }
        let kept = weakened.iter().filter(|it| it.strength != Strength::None).cloned();
        let files = &mut self.files;
        let held = &mut files.table[fd].locks;
        held.locks.extend(kept);
        held.is_lapsed |= files.is_detached;
        for held in files.table.files().map(|it| &mut it.locks).filter(|it| it.locks.is_empty()) {
            (held.history, held.borrowed_at) = Default::default();
        }
        // In replay the kernel may have them from a script that has run again. What is kept is retaken afterwards.
        for lock in weakened.iter().filter(|_| tells_kernel && files.is_detached) {
            set(fd, &Lock { strength: Strength::None, ..lock.clone() });
        }
        self.remember(question, |session| {
            session.record_locks(fd);
            session.publish_gaps();
            weakened.iter().filter(|_| tells_kernel).for_each(|lock| _ = set(fd, lock));
        });
    }

    /// `fd` is about to be closed. The kernel is left to release what it will, since a child may have the description too.
    pub(super) fn release_locks(&mut self, fd: RawFd) {
        if self.files.table[fd].found.flags & O_PATH == 0 {
            self.weaken(fd, &everything(Owner::Process), false);
        }
        let table = &self.files.table;
        if !table[fd].locks.locks.is_empty() && table.duplicates(fd) == [fd] {
            self.hold_for_mappings(fd);
        }
        self.release_description(fd);
    }

    fn release_description(&mut self, fd: RawFd) {
        if self.files.table.duplicates(fd) == [fd] {
            self.leave_locks_to_script(fd);
            [Owner::Description, Owner::Flock]
                .into_iter()
                .for_each(|owner| self.weaken(fd, &everything(owner), false));
        }
    }

    /// The mapping that kept `fd` open is ending.
    pub(super) fn close_holder(&mut self, fd: RawFd) {
        if self.files.table.contains(fd) {
            self.release_description(fd);
            self.files.table.remove(fd);
            Syscall { number: SYS_close, args: [fd as usize, 0, 0, 0, 0, 0] }.execute();
        }
    }

    /// The program is about to end. A process that goes on to restore its script keeps its descriptors meanwhile.
    pub fn release_all_locks(&mut self) {
        let is_lost = self.helpers.lost_files().is_some();
        for fd in self.locked_files() {
            let is_handed_over = self.leave_locks_to_script(fd);
            self.weaken(fd, &everything(Owner::Process), is_lost);
            for owner in [Owner::Description, Owner::Flock] {
                self.weaken(fd, &everything(owner), is_lost && !is_handed_over);
            }
        }
    }

    pub(super) fn key_of(&self, fd: RawFd) -> Key {
        self.files.table[fd].found.at.key()
    }

    pub(super) fn locked_files(&self) -> Vec<RawFd> {
        self.files.table.select(|file| !file.locks.locks.is_empty())
    }

    pub(super) fn has_process_lock(&self, at: &Location) -> bool {
        let has = |file: &File| file.locks.locks.iter().any(|it| it.owner == Owner::Process);
        !self.files.table.select(|file| file.found.at.id == at.id && has(file)).is_empty()
    }

    /// The descriptions whose locks of this kind are one with those of `fd`.
    fn owners(&self, fd: RawFd, owner: Owner) -> Vec<RawFd> {
        let table = &self.files.table;
        match owner {
            Owner::Process => {
                table.select(|it| !it.locks.locks.is_empty() && it.found.shown == table[fd].found.shown)
            }
            _ => vec![fd],
        }
    }

    fn locks_replaced_by(&self, fd: RawFd, wanted: &Lock) -> Vec<(RawFd, Lock)> {
        let of = |fd: RawFd| self.files.table[fd].locks.locks.iter().map(move |lock| (fd, lock.clone()));
        let all = self.owners(fd, wanted.owner).into_iter().flat_map(of);
        all.filter(|(_, held)| held.owner == wanted.owner && held.meets(wanted)).collect()
    }

    /// All that the rank holds on the file, through any description.
    pub(super) fn locks_on(&self, fd: RawFd) -> Vec<Lock> {
        let table = &self.files.table;
        self.owners(fd, Owner::Process).into_iter().flat_map(|fd| table[fd].locks.locks.clone()).collect()
    }

    /// Call after the kernel has granted a lock, and before it is told to release one.
    pub(super) fn list_kernel_locks(&mut self) {
        let is_in_kernel = |file: &&mut File| !file.locks.is_lapsed && file.locks.borrowed_at.is_none();
        let files = self.files.table.files().filter(is_in_kernel);
        let all =
            files.flat_map(|file| file.locks.locks.iter().map(|lock| (file.found.at.key(), lock.clone())));
        let all = Vec::from_iter(all);
        self.in_job_directory(|log| lock_holders::list(log, &all));
    }

    fn record_locks(&mut self, fd: RawFd) {
        let (key, locks) = (self.key_of(fd), self.locks_on(fd));
        self.recorder.await_lease();
        self.record_script_locks(Some(key));
        self.list_kernel_locks();
        // A rank that has been replaced must not undo what its successor has written down.
        self.wait_out("use the job directory", |session| {
            let (draft, record) = session.files.claims.draft_locks(key, &locks)?;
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
        let held = &self.files.table[fd].locks;
        if !held.locks.is_empty() && !held.is_lapsed {
            if held.borrowed_at.is_some() {
                self.retake(fd);
            }
            let seen = self.see(fd);
            self.files.table[fd].locks.history.advance(seen);
            self.renew_locks(fd);
        }
    }

    /// This process has just been restored.
    pub(super) fn lose_locks(&mut self) {
        self.files.table.files().for_each(|file| file.locks.is_lapsed = true);
    }

    /// Replay has ended.
    pub(super) fn retake_locks(&mut self) {
        let table = &mut self.files.table;
        for file in table.files() {
            file.locks.is_lapsed &= !file.locks.locks.is_empty();
        }
        for fd in table.select(|file| file.locks.is_lapsed) {
            let key = self.key_of(fd);
            self.require(fd);
            self.retake(fd);
            // An input may have been replaced by its copy.
            if key != self.key_of(fd) {
                self.record_locks(fd);
            }
        }
        self.publish_gaps();
    }

    /// Live. The replaced rank may have lost the lock by now.
    pub(super) fn review_borrowed_locks(&mut self) {
        let is_due = |file: &File| file.locks.borrowed_at.is_some_and(|at| clock() > at + BORROWED_FOR);
        self.files.table.select(is_due).into_iter().for_each(|fd| self.retake(fd));
    }

    fn retake(&mut self, fd: RawFd) {
        let file = &self.files.table[fd];
        let (name, at, locks) = (file.name(), file.found.at.clone(), file.locks.locks.clone());
        let (doing, is_lapsed) = (format!("holding a lock on {name}"), file.locks.is_lapsed);
        if is_lapsed {
            self.require_logs_of_all(at.host.is_none(), &doing);
        }
        let is_borrowed = self.retake_or_halt(fd, &at, &locks, &doing);
        locks.iter().filter(|_| is_borrowed && is_lapsed).for_each(|_| self.refresh_for_borrowed(fd));
        let held = &mut self.files.table[fd].locks;
        (held.is_lapsed, held.borrowed_at) = (false, is_borrowed.then(clock));
        if is_lapsed || !is_borrowed {
            self.list_kernel_locks();
            self.end_gap(fd);
        }
        let seen = self.see(fd);
        self.files.table[fd].locks.history.advance(seen);
    }

    /// Says whether any of them had to be borrowed.
    pub(super) fn retake_or_halt(&mut self, fd: RawFd, at: &Location, locks: &[Lock], doing: &str) -> bool {
        self.in_job_directory(|_| lock_holders::enlist());
        let mut vigil = Vigil::default();
        loop {
            let refused = Vec::from_iter(locks.iter().filter(|lock| is_taken(set(fd, lock))));
            if refused.is_empty() {
                return false;
            } else if refused.iter().all(|lock| self.borrow_lock(fd, at.key(), lock)) {
                self.warn_of_borrowing(&show(&at.path));
                return true;
            } else if vigil.is_in_vain() {
                if self.in_job_directory(|log| lock_holders::is_replaced_one_alive(log)) {
                    self.recorder.halt(format!(
                        "it cannot lock {}: {}",
                        show(&at.path),
                        lock_holders::STILL_HELD
                    ));
                }
                self.recorder
                    .halt(format!("it failed while {doing}, and another process has had that since"));
            } else if vigil.is_long() {
                self.warn_once("lock", || {
                    format!("failed while {doing}, and waits for another process to release it")
                });
            }
            vigil.asks_again(true);
        }
    }

    /// The rank has been restored from an archive. Its locks must be written down before it is seen to have started.
    /// `last` has the claims of the archive's leg, unless the job has been copied, and its files are others.
    pub(super) fn carry_locks_over(&mut self, last: Option<&Log>) {
        self.files.table.files().for_each(|file| file.locks.history.enter_leg(last));
        self.files.last_live = 0;
        let locked = self.locked_files();
        let name = locked.first().map(|&fd| self.files.table[fd].name());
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
