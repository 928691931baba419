//! Makes the records that a change needs, before it is made.
//!
//! Each is made by looking, and then putting what was seen on the shelf. If another process has changed the thing
//! in between, or long before, then its record was there first, and stands. So a record is always of the cut.
//!
//! This runs in the middle of a program's system call. It goes nowhere near the C library's files or `errno`.

mod apart;
mod contents;
mod looking;
mod meeting;
mod names;
mod own_disk;

pub use looking::At;
pub(crate) use looking::{birth_of, examine};

use crate::record::{FileId, Key, Original, Record, Subject, Was};
use crate::shelf::Shelf;
use rustix::io::{Errno, Result};
use std::collections::{BTreeMap, BTreeSet};

/// Bounds the memory of a program that changes ever more files. Whatever is forgotten is on the shelf.
const MOST_REMEMBERED: usize = 1 << 14;

/// One process's part in keeping the records of one cut. It holds no descriptor, and only remembers what is on the
/// shelf. So it may be checkpointed, forked or dropped at any time. After an error it must be dropped.
pub struct Keeper {
    directory: Vec<u8>,
    shelf: Shelf,
    spans_hosts: bool,
    has_created_shelf: bool,
    /// Whether the change in hand depends on a record that may not last yet.
    owes_sync: bool,
    untallied: Vec<Key>,
    volumes: BTreeMap<u64, looking::Volume>,
    names: BTreeMap<Vec<u8>, Was>,
    /// `None` for a file that has been made since the cut.
    files: BTreeMap<FileId, Option<Original>>,
    /// Records whose presence is all that matters.
    present: BTreeSet<Key>,
    /// The names on which each thread has left its mark.
    marked: BTreeSet<(Key, i32)>,
    /// Tells its marks from those of others. Zero until it is needed.
    identity: Key,
    /// The temporary files that it has made on this machine's own disk.
    temporary: BTreeSet<Vec<u8>>,
    has_noted_own_disk: bool,
}

impl Keeper {
    /// `directory` is [`Undo::directory`](crate::Undo::directory). `spans_hosts` says whether the job has disks that
    /// a roll-back could not reach.
    pub fn new(directory: &[u8], cut: u64, spans_hosts: bool) -> Keeper {
        Keeper {
            directory: directory.to_vec(),
            shelf: Shelf::new(directory, cut),
            spans_hosts,
            has_created_shelf: false,
            owes_sync: false,
            untallied: Vec::new(),
            volumes: BTreeMap::new(),
            names: BTreeMap::new(),
            files: BTreeMap::new(),
            present: BTreeSet::new(),
            marked: BTreeSet::new(),
            identity: 0,
            temporary: BTreeSet::new(),
            has_noted_own_disk: false,
        }
    }

    pub fn cut(&self) -> u64 {
        self.shelf.cut
    }

    /// Something is about to be done that cannot be taken back. `what` continues "after the archive".
    pub fn before_unseen(&mut self, what: String) -> Result<()> {
        self.durably(|keeper| keeper.note_unseen(what))
    }

    fn note_unseen(&mut self, what: String) -> Result<()> {
        if self.has(Subject::Unseen(&what)) { Ok(()) } else { self.put(&Record::Unseen(what), &[]).map(drop) }
    }

    /// Runs `keep`, and makes sure that all the records which it made or relied on will last.
    fn durably(&mut self, keep: impl FnOnce(&mut Keeper) -> Result<()>) -> Result<()> {
        if self.names.len() + self.files.len() + self.present.len() + self.marked.len() > MOST_REMEMBERED {
            (self.names, self.files, self.present, self.marked) = Default::default();
        }
        if self.temporary.len() > MOST_REMEMBERED {
            self.temporary.retain(|path| examine(At(rustix::fs::CWD, path)).is_ok());
        }
        if !self.has_created_shelf {
            self.shelf.create()?;
            self.has_created_shelf = true;
        }
        keep(self)?;
        self.sync()
    }

    fn sync(&mut self) -> Result<()> {
        if std::mem::take(&mut self.owes_sync) {
            self.shelf.sync(&std::mem::take(&mut self.untallied))?;
        }
        Ok(())
    }

    fn has(&mut self, subject: Subject) -> bool {
        let key = subject.key();
        if !self.present.contains(&key) && self.shelf.has(key) {
            self.present.insert(key);
            self.owes_sync = true;
        }
        self.present.contains(&key)
    }

    fn get(&mut self, subject: Subject) -> Result<Option<Record>> {
        let found = self.shelf.get(subject.key())?;
        self.owes_sync |= found.is_some();
        Ok(found.map(|(record, _)| record))
    }

    /// Returns the record that stands.
    fn put(&mut self, record: &Record, bytes: &[u8]) -> Result<Record> {
        let key = record.subject().key();
        self.owes_sync = true;
        self.present.insert(key);
        if !self.shelf.put(record, bytes)? {
            return self.get(record.subject())?.ok_or(Errno::STALE);
        }
        self.untallied.push(key);
        Ok(record.clone())
    }
}
