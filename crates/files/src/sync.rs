//! Getting what has been written onto stable storage.
//!
//! A shared file system outlives the machine, so a write to it is synced when the rank settles. The
//! machine's own disk has nothing to gain from that: its cache survives a crashed rank, and its files
//! do not survive a lost machine. Those are synced only before a checkpoint, as directories are.

use super::table::{Kind, State, Version, time_of, version};
use crate::outage::is_outage;
use crate::session::Session;
use regrow_sys::changes::is_writable;
use regrow_sys::paths::{moved, parent, show};
use regrow_sys::{Returned, borrow};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use std::collections::BTreeSet;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::time::Duration;

/// Bounds the memory of a program that makes files faster than checkpoints are taken.
const MOST_PUT_OFF: usize = 4096;

/// The files and directories that must be synced before the next checkpoint.
#[derive(Default)]
pub struct PutOff(BTreeSet<Vec<u8>>);

impl PutOff {
    pub fn forget(&mut self, path: &[u8]) {
        self.0.remove(path);
    }

    pub fn rename(&mut self, from: &[u8], to: &[u8]) {
        let inside = self.0.range(from.to_vec()..).take_while(|path| path.starts_with(from));
        let renamed: Vec<_> =
            inside.filter_map(|path| Some((path.clone(), moved(path, from, to)?))).collect();
        for (old, new) in renamed {
            self.0.remove(&old);
            self.0.insert(new);
        }
    }
}

impl Session<'_> {
    /// Live: makes sure that what was written to `fd` is there for the rank's successor. A failed sync may have dropped
    /// it, so that halts the job.
    pub(super) fn sync(&mut self, fd: RawFd) {
        self.require(fd);
        if self.files.table[fd].found.at.host.is_none()
            && let Err(errno) = sync(borrow(fd))
        {
            self.halt_unstored(fd, errno);
        }
    }

    /// The same where nothing is unsynced but the current run of writes, so that an outage can be waited out.
    pub(super) fn sync_run(&mut self, fd: RawFd) {
        self.require(fd);
        if self.files.table[fd].found.at.host.is_none() {
            self.sync_now(fd);
        }
    }

    /// Live or in replay: notes what `sync` has left undone.
    pub(super) fn put_off_sync(&mut self, fd: RawFd) {
        let found = &self.files.table[fd].found;
        if found.at.host.is_some() && !self.files.put_off.0.contains(&found.at.path) {
            self.put_off(found.at.path.clone());
        }
    }

    /// The name `path` has been made or removed.
    pub(super) fn note_changed(&mut self, path: &[u8]) {
        self.note_if_in_system(path);
        self.files.inputs.note_change(|input, _| input == path);
        self.put_off(parent(path).to_vec());
    }

    /// Another rank may have written what now has this name, and would sync it under its old one.
    pub(super) fn note_renamed(&mut self, path: &[u8]) {
        self.note_changed(path);
        if !self.files.own_disk.spans_hosts {
            self.put_off(path.to_vec());
        }
    }

    fn put_off(&mut self, path: Vec<u8>) {
        if self.files.put_off.0.len() >= MOST_PUT_OFF {
            self.sync_for_checkpoint();
        }
        self.files.put_off.0.insert(path);
    }

    /// Timing decides when a checkpoint is taken, so this must make no receipt and settle nothing.
    pub(super) fn sync_for_checkpoint(&mut self) {
        let mut paths = std::mem::take(&mut self.files.put_off.0);
        // An open file is synced through its own descriptor, since closing another would drop its locks.
        let open = self.files.table.select(|file| {
            file.state == State::Attached
                && file.found.flags & libc::O_PATH == 0
                && (file.written.is_some() || paths.contains(&file.found.at.path))
        });
        for fd in open {
            paths.remove(&self.files.table[fd].found.at.path);
            self.sync_now(fd);
        }
        for path in paths {
            match rustix::fs::open(&path[..], OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()) {
                Ok(file) => {
                    // These are directories and files that others wrote, so no write of this rank's can have been dropped.
                    let synced =
                        sync(file.as_fd()).or_else(|errno| match regrow_undo::is_on_own_disk(file.as_fd()) {
                            true => Err(errno),
                            false if !is_outage(errno) => Err(errno),
                            false => self.patiently(&format!("sync {}", show(&path)), |_| sync(file.as_fd())),
                        });
                    synced.unwrap_or_else(|errno| self.halt_unstored_at(&path, errno));
                }
                // Another rank may have renamed it. Then only a sync of the whole disk finds it for an archive.
                Err(_) => self.files.has_had_helpers = true,
            }
        }
    }

    fn sync_now(&mut self, fd: RawFd) {
        if let Err(errno) = sync(borrow(fd)) {
            self.store_again(fd, errno);
        }
        self.note_stored(fd);
    }

    /// Whether `fd` is on a file server, and this is what those say in an outage.
    pub(super) fn is_outage_of(&self, fd: RawFd, errno: Errno) -> bool {
        let found = &self.files.table[fd].found;
        is_outage(errno) && found.at.host.is_none() && found.kind != Kind::Generated
    }

    pub(super) fn outage_in(&self, fd: RawFd, result: Returned) -> Option<Errno> {
        (result < 0).then(|| Errno::from_raw_os_error(-result as i32)).filter(|&it| self.is_outage_of(fd, it))
    }

    /// Live. After this, any process's next store through a mapping of the file gives that a new time, unless it is on tmpfs.
    /// Returns the version from before, since a later one may already be that of a page which is dirty again.
    pub(super) fn sync_stores(&mut self, file: BorrowedFd, path: &[u8]) -> Option<Version> {
        /// No page stays dirty for so long after the store that set the time.
        const DIRTY: Duration = Duration::from_secs(600);
        let before = version(file)?;
        time_of(before).wait_until_past();
        // Only a descriptor for writing can have had an error to report to the program.
        if time_of(before).age() < DIRTY
            && let Err(errno) = sync(file)
            && is_writable(file.as_raw_fd())
        {
            self.halt_unstored_at(path, errno);
        }
        Some(before)
    }

    /// For a change to a scratch file, of which there is no other copy to store again.
    pub(super) fn halt_if_outage(&mut self, fd: RawFd, result: Returned) {
        if let Some(errno) = self.outage_in(fd, result) {
            self.halt_unstored(fd, errno);
        }
    }

    pub(super) fn halt_unstored(&mut self, fd: RawFd, errno: Errno) -> ! {
        self.halt_unstored_at(&self.files.table[fd].found.at.path.clone(), errno)
    }

    fn halt_unstored_at(&mut self, path: &[u8], errno: Errno) -> ! {
        self.recorder.halt(format!("what it wrote to {} could not be stored: {errno}", show(path)))
    }
}

fn sync(file: BorrowedFd) -> rustix::io::Result<()> {
    match rustix::fs::fsync(file) {
        // These say that there is nothing to sync.
        Err(Errno::INVAL | Errno::BADF) => Ok(()),
        Err(Errno::STALE) if super::nfs::is_deleted_on_server(file.as_raw_fd()) => Ok(()),
        synced => synced,
    }
}
