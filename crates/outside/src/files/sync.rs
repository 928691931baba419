//! Getting what has been written onto stable storage.
//!
//! A shared file system outlives the machine, so a write to it is synced when the rank settles. The
//! machine's own disk has nothing to gain from that: its cache survives a crashed rank, and its files
//! do not survive a lost machine. Those are synced only before a checkpoint, as directories are.

use super::table::State;
use super::{moved, parent, show};
use crate::Session;
use crate::syscall::borrow;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use std::collections::BTreeSet;
use std::os::fd::RawFd;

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
    /// Live: makes sure that what was written to `fd` is there for the rank's successor.
    pub(super) fn sync(&mut self, fd: RawFd) {
        self.require(fd);
        if self.outside.files.table[fd].found.at.host.is_none() {
            self.sync_now(fd);
        }
    }

    /// Live or in replay: notes what `sync` has left undone.
    pub(super) fn put_off_sync(&mut self, fd: RawFd) {
        let found = &self.outside.files.table[fd].found;
        if found.at.host.is_some() && !self.outside.files.put_off.0.contains(&found.at.path) {
            self.put_off(found.at.path.clone());
        }
    }

    /// The name `path` has been made or removed.
    pub(super) fn note_changed(&mut self, path: &[u8]) {
        self.note_if_in_system(path);
        self.put_off(parent(path).to_vec());
    }

    /// Another rank may have written what now has this name, and would sync it under its old one.
    pub(super) fn note_renamed(&mut self, path: &[u8]) {
        self.note_changed(path);
        if !self.outside.files.own_disk.spans_hosts {
            self.put_off(path.to_vec());
        }
    }

    fn put_off(&mut self, path: Vec<u8>) {
        if self.outside.files.put_off.0.len() >= MOST_PUT_OFF {
            self.sync_for_checkpoint();
        }
        self.outside.files.put_off.0.insert(path);
    }

    /// Timing decides when a checkpoint is taken, so this must make no receipt and settle nothing.
    pub(super) fn sync_for_checkpoint(&mut self) {
        let mut paths = std::mem::take(&mut self.outside.files.put_off.0);
        // An open file is synced through its own descriptor, since closing another would drop its locks.
        let open = self.outside.files.table.select(|file| {
            file.state == State::Attached
                && file.found.flags & libc::O_PATH == 0
                && (file.written.is_some() || paths.contains(&file.found.at.path))
        });
        for fd in open {
            paths.remove(&self.outside.files.table[fd].found.at.path);
            self.sync_now(fd);
        }
        for path in paths {
            match rustix::fs::open(&path[..], OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()) {
                Ok(file) => self.check_synced(rustix::fs::fsync(file), &path),
                // Another rank may have renamed it. Then only a sync of the whole disk finds it for an archive.
                Err(_) => self.outside.has_had_helpers = true,
            }
        }
    }

    fn sync_now(&mut self, fd: RawFd) {
        let path = self.outside.files.table[fd].found.at.path.clone();
        self.check_synced(rustix::fs::fsync(borrow(fd)), &path);
    }

    fn check_synced(&mut self, result: rustix::io::Result<()>, path: &[u8]) {
        // These say that there is nothing to sync.
        if let Err(errno) = result
            && !matches!(errno, Errno::INVAL | Errno::BADF)
        {
            self.recorder.halt(format!("what it wrote to {} could not be stored: {errno}", show(path)));
        }
    }
}
