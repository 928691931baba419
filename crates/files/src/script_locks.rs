//! The locks of a captured script, which does not run between a failure and the end of the program. They outlive it as a
//! rank's do (`locks`), and the rank keeps their records from the capture until it exits.
//!
//! A lock on a description that the rank has too is the rank's own until it closes that, since either can release it.

use super::claims::Log;
use super::kernel_locks::{is_taken, locks_shown_by, set};
use super::lock_gaps::History;
use super::lock_holders::Vigil;
use super::lock_records::{Lock, Owner, Strength, script_holder};
use super::table::Found;
use crate::session::Session;
use regrow_shm::Board;
use regrow_sys::borrow;
use regrow_sys::paths::show;
use std::collections::BTreeSet;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd};

/// An open file description of the script's.
pub struct ScriptFile {
    pub(super) found: Found,
    /// The rank's number for it, if it has it too.
    own: Option<u64>,
    /// Each after the name of its record's holder.
    locks: Vec<(u32, Lock)>,
    /// Of those that the rank has left to it.
    pub(super) history: History,
    /// The rank had borrowed them, so they were not free.
    is_covered: bool,
}

/// The locks that belong to one process of the script, which only that process can take again.
pub struct ProcessLocks {
    place: usize,
    locks: Vec<(RawFd, Lock)>,
}

impl ProcessLocks {
    /// Of this process, which has that place in the line of the rank's ancestors.
    pub fn own(place: usize, fds: impl Iterator<Item = RawFd>) -> ProcessLocks {
        let all = fds.flat_map(|fd| locks_shown_by("self", fd).into_iter().map(move |lock| (fd, lock)));
        ProcessLocks { place, locks: all.filter(|(_, lock)| lock.owner == Owner::Process).collect() }
    }

    /// This process has just been restored. The error is a reason, for the user.
    pub fn retake(&self, board: &Board<BorrowedFd>) -> Result<(), String> {
        if self.locks.is_empty() {
            return Ok(());
        }
        let mut vigil = Vigil::default();
        while self.locks.iter().any(|(fd, lock)| is_taken(set(*fd, lock))) && vigil.asks_again(true) {
            if vigil.is_in_vain() {
                return Err("another process has taken a lock that it held".into());
            }
        }
        let (log, own) = (Log::of_rank(board), script_holder(board.rank(), Some(self.place)));
        crate::outage::patiently(|_| log.remove_records(|_, holder| holder == own))
            .map_err(|errno| format!("it cannot use the job directory: {errno}"))
    }
}

/// Call when a script that has no process is found to hold a lock by itself. The kernel does not know of that.
pub fn doubt_lock(name: &str) {
    regrow_sys::doubt::note(&format!(
        "has a script whose lock on {name} was free while that had no process, so another may have taken it. Let the \
         program inherit that lock, and keep it open"
    ));
}

impl super::Files {
    pub fn locked_by_script(&self) -> Option<String> {
        let file = self.script_files.iter().find(|it| !it.locks.is_empty())?;
        Some(show(&file.found.at.path).into_owned())
    }
}

impl Session<'_> {
    /// Call for each file of a script that has been captured. Each of `holders` is a place, its process and a descriptor.
    pub fn note_script_file(
        &mut self,
        found: &Found,
        own: Option<u64>,
        holders: impl Iterator<Item = (usize, u32, RawFd)>,
    ) {
        let (files, mut locks) = (&mut self.files, Vec::new());
        let shared = files.table.descriptors().find(|&fd| Some(files.table.description(fd)) == own);
        for (place, pid, fd) in holders {
            for lock in locks_shown_by(pid, fd) {
                let place = (lock.owner == Owner::Process).then_some(place);
                let held = (script_holder(files.claims.rank, place), lock);
                match shared.filter(|_| place.is_none()).map(|fd| &mut files.table[fd].locks) {
                    Some(own) => own.add(held.1),
                    None if locks.contains(&held) => {}
                    None => locks.push(held),
                }
            }
        }
        files.script_files.push(ScriptFile {
            found: found.clone(),
            own,
            locks,
            history: History::default(),
            is_covered: false,
        });
    }

    /// They are about to be noted again. False if one has a lock of the script's own, whose history would be lost.
    pub fn forget_script_files(&mut self) -> bool {
        let files = &mut self.files.script_files;
        files.iter().all(|file| file.locks.is_empty()) && {
            files.clear();
            true
        }
    }

    /// Makes the records say what the rank and its script hold, and no more. Others may have been left by an earlier
    /// run of the script, or by a Python that was the rank until its child took over.
    pub fn record_all_locks(&mut self) {
        let own = self.locked_files().into_iter().map(|fd| (self.key_of(fd), self.locks_on(fd)));
        let (own, rank) = (Vec::from_iter(own), self.files.claims.rank);
        let mut held = self.record_script_locks(None);
        for (key, locks) in own {
            self.in_job_directory(|log| log.record_locks_of(rank, key, &locks));
            held.insert((key, rank));
        }
        self.in_job_directory(|log| {
            log.remove_records(|key, holder| {
                (holder == rank || log.is_own_script(holder)) && !held.contains(&(key, holder))
            })
        });
    }

    /// On one file or on all. Returns the files and holders of the records.
    pub(super) fn record_script_locks(&mut self, only: Option<u64>) -> BTreeSet<(u64, u32)> {
        let files = self.files.script_files.iter();
        let all =
            files.flat_map(|it| it.locks.iter().map(|(by, lock)| ((it.found.at.key(), *by), lock.clone())));
        let all = Vec::from_iter(all.filter(|((key, _), _)| only.is_none_or(|only| only == *key)));
        let records = BTreeSet::from_iter(all.iter().map(|(record, _)| *record));
        for &(key, holder) in &records {
            let locks = Vec::from_iter(all.iter().filter(|it| it.0 == (key, holder)).map(|it| it.1.clone()));
            self.in_job_directory(|log| log.record_locks_of(holder, key, &locks));
        }
        records
    }

    /// The rank is about to give up the description. The record of the script's is written before its own is removed.
    /// Says whether the script has that description.
    pub(super) fn leave_locks_to_script(&mut self, fd: RawFd) -> bool {
        let files = &mut self.files;
        let (own, holder) = (Some(files.table.description(fd)), script_holder(files.claims.rank, None));
        let Some(file) = files.script_files.iter_mut().find(|it| it.own == own) else { return false };
        file.locks.extend(files.table[fd].locks.of_description().map(|lock| (holder, lock.clone())));
        true
    }

    /// Call just before the rank forgets a lock, and after it has taken that again if it ever does.
    pub(super) fn leave_history_to_script(&mut self, fd: RawFd) {
        let files = &mut self.files;
        let (own, held) = (Some(files.table.description(fd)), &files.table[fd].locks);
        for file in files.script_files.iter_mut().filter(|it| it.own == own && !it.locks.is_empty()) {
            (file.history, file.is_covered) =
                (held.history.clone(), held.borrowed_at.is_some() && !held.is_lapsed);
        }
    }

    /// The name of a file on which the script holds a lock.
    pub fn file_locked_by_script(&self) -> Option<String> {
        self.files.locked_by_script()
    }

    /// Live. The script is about to go on, so the kernel must know its locks, and only it can say when they end.
    /// `reopened` has its files if it is to be restored, in the order in which they were noted.
    pub fn return_locks_to_script(&mut self, mut reopened: Option<&mut [Option<OwnedFd>]>) {
        if self.file_locked_by_script().is_none() {
            return;
        }
        let of_descriptions = script_holder(self.files.claims.rank, None);
        let files = std::mem::take(&mut self.files.script_files);
        for (file, opened) in
            files.iter().zip(reopened.as_deref_mut().unwrap_or_default()).filter(|it| !it.0.locks.is_empty())
        {
            let doing = format!("holding a lock on {} for its script", show(&file.found.at.path));
            self.require_logs_of_all(file.found.at.host.is_none(), &doing);
            let Some(opened) = opened else {
                self.recorder.halt(format!("it failed while {doing}, and that cannot be opened again"))
            };
            // The rank's description still has its locks, so the script gets that, and they are not free in between.
            let table = &self.files.table;
            let own = table.descriptors().find(|&fd| Some(table.description(fd)) == file.own);
            let own = own.filter(|&fd| file.is_covered || !locks_shown_by("self", fd).is_empty());
            match own.and_then(|fd| rustix::io::fcntl_dupfd_cloexec(borrow(fd), 3).ok()) {
                Some(own) if file.locks.iter().all(|it| it.0 == of_descriptions) => *opened = own,
                _ => doubt_lock(&show(&file.found.at.path)),
            }
            let (at, locks) = (&file.found.at, file.locks.iter().filter(|it| it.0 == of_descriptions));
            if self.retake_or_halt(
                opened.as_raw_fd(),
                at,
                &Vec::from_iter(locks.map(|it| it.1.clone())),
                &doing,
            ) {
                for strength in [Strength::Shared, Strength::Exclusive] {
                    self.in_job_directory(|log| log.note_unrecorded(at.key(), strength));
                }
            }
        }
        self.recorder.await_lease();
        self.in_job_directory(|log| {
            log.remove_records(|_, by| by == of_descriptions || reopened.is_none() && log.is_own_script(by))
        });
    }
}
