//! Makes the records that a change needs, before it is made.
//!
//! Each is made by looking, and then putting what was seen on the undo log. If another process has changed the thing
//! in between, or long before, then its record was there first, and stands. So a record is always of the cut.
//!
//! The recorder only reads the program's files, so nothing about them shows that there is an archive. What would be lost
//! is copied. It runs in the middle of a program's system call, and goes nowhere near the C library's files or `errno`.

pub(crate) mod access;
pub(crate) mod apart;
mod contents;
mod looking;
mod meeting;
mod names;
pub(crate) mod ranges;
pub(crate) mod shares;
pub(crate) mod writers;

pub(crate) use contents::cut_short;
pub use looking::At;
pub(crate) use looking::{Seen, found, glance, look, refresh, through};
pub use names::Move;
pub use shares::Length;

use crate::record::{Id, Key, Record, Was, key_of_name};
use crate::undo_log::UndoLog;
use rustix::fs::{self, Mode, OFlags};
use rustix::io::{Errno, Result};
use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;

/// The ending of the mark of an address.
const SERVED: &str = "served";

/// Bounds the memory of a program that changes ever more files. Whatever is forgotten is on the undo log.
const MOST_REMEMBERED: usize = 1 << 14;

/// One process's part in keeping the records of one cut. It holds no descriptor, and only remembers what is on the
/// undo log. So it may be forked or dropped at any time. After an error, or on another machine, it must be dropped.
#[derive(Default)]
pub struct UndoRecorder {
    undo_log: UndoLog,
    spans_hosts: bool,
    may_be_remote: bool,
    has_made_undo_log: bool,
    /// Whether the change in hand depends on a record that may not last yet.
    owes_sync: bool,
    untallied: Vec<Key>,
    /// By their device numbers.
    volumes: BTreeMap<u64, looking::Volume>,
    names: BTreeMap<Vec<u8>, Was>,
    /// The length that each had at the cut. `None` for one that needs no records.
    files: BTreeMap<Id, Option<u64>>,
    /// Each with the token that is in its mark's name. `None` for a file that no roll-back will look at.
    shares: BTreeMap<Id, Option<(Key, shares::Share)>>,
    writes: BTreeMap<Id, ranges::Writes>,
    writers: BTreeMap<(std::os::fd::RawFd, Id), writers::Writer>,
    /// See [`ranges::cache_of`].
    marks_cached_by: Option<Key>,
    /// How many truncations it has marked.
    cuts: usize,
    /// Records whose presence is all that matters.
    present: BTreeSet<Key>,
    /// The names on which each thread has left its mark.
    marked: BTreeSet<(Key, i32)>,
    /// Tells its marks from those of others. Zero until it is needed.
    identity: Key,
    /// The thread that is about to make the change. A forked child has its parent's recorder, and threads may share one.
    thread: i32,
    has_noted_own_disk: bool,
    is_own: Option<Box<Check>>,
}

/// Is given a path that leads to a directory, and fails unless that is the job's.
type Check = dyn Fn(&[u8]) -> Result<()> + Send + Sync;

impl UndoRecorder {
    /// `directory` is [`Undo::directory`](crate::Undo::directory). `spans_hosts` says whether the job has disks that
    /// a roll-back could not reach.
    pub fn new(directory: &[u8], cut: u64, spans_hosts: bool) -> UndoRecorder {
        UndoRecorder {
            undo_log: UndoLog::new(crate::as_path(directory), cut),
            spans_hosts,
            ..UndoRecorder::default()
        }
    }

    /// Says whether a job of one computer may be resumed from another, and then run on the first again.
    pub fn remote(self, may_be_remote: bool) -> UndoRecorder {
        UndoRecorder { may_be_remote, ..self }
    }

    /// Has each use of the undo log begin with `is_own`. Another job's directory may have taken the place of this one's.
    pub fn checking(self, is_own: impl Fn(&[u8]) -> Result<()> + Send + Sync + 'static) -> UndoRecorder {
        UndoRecorder { is_own: Some(Box::new(is_own)), ..self }
    }

    pub fn cut(&self) -> u64 {
        self.undo_log.cut
    }

    /// Something is about to be done that cannot be taken back. `what` continues "after the archive".
    pub fn before_unseen(&mut self, what: String) -> Result<()> {
        self.durably(|recorder| recorder.note_unseen(what))
    }

    /// The job is about to listen at this local `address`.
    pub fn before_serving(&mut self, address: &[u8]) -> Result<()> {
        self.durably(|recorder| recorder.mark_name(address, SERVED))
    }

    /// It is about to send something to `address`. Unless it listens there itself, that cannot be taken back.
    pub fn before_asking(&mut self, address: &[u8], what: &str) -> Result<()> {
        if self.present.contains(&Record::Unseen(what.into()).key()) {
            return Ok(());
        }
        self.durably(|recorder| match fs::lstat(recorder.path_of_mark(key_of_name(address), SERVED)) {
            Ok(_) => Ok(()),
            Err(_) => recorder.note_unseen(what.into()),
        })
    }

    fn note_unseen(&mut self, what: String) -> Result<()> {
        self.note(&Record::Unseen(what))
    }

    /// Runs `keep` apart from the program, and makes sure that all the records which it made or relied on will last.
    fn durably(&mut self, keep: impl FnOnce(&mut UndoRecorder) -> Result<()>) -> Result<()> {
        if self.names.len() + self.files.len().max(self.shares.len()) + self.present.len() + self.marked.len()
            > MOST_REMEMBERED
        {
            (self.names, self.files, self.present, self.marked, self.shares) = Default::default();
            self.writes.clear();
            self.writers.clear();
        }
        self.thread = rustix::thread::gettid().as_raw_pid();
        apart::run(|| {
            self.in_own_directory(|recorder| {
                if !recorder.has_made_undo_log {
                    recorder.undo_log.create()?;
                    recorder.marks_cached_by = ranges::cache_of(&recorder.undo_log.path)?;
                    recorder.has_made_undo_log = true;
                }
                keep(recorder)?;
                recorder.sync()
            })
        })
    }

    /// `work` reaches the undo log through the very directory that was checked, whatever takes its name meanwhile.
    fn in_own_directory(&mut self, work: impl FnOnce(&mut UndoRecorder) -> Result<()>) -> Result<()> {
        let Some((is_own, job)) = self.is_own.as_ref().zip(self.undo_log.path.ancestors().nth(2)) else {
            return work(self);
        };
        let directory = fs::open(job, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
        let pinned = through(directory.as_fd());
        is_own(pinned.as_os_str().as_bytes())?;
        let below = self.undo_log.path.strip_prefix(job).expect("it is an ancestor");
        let path = pinned.join(below);
        let named = std::mem::replace(&mut self.undo_log.path, path);
        let result = work(self);
        self.undo_log.path = named;
        result
    }

    fn sync(&mut self) -> Result<()> {
        if std::mem::take(&mut self.owes_sync) {
            self.undo_log.sync(&std::mem::take(&mut self.untallied))?;
        }
        Ok(())
    }

    fn has(&mut self, record: &Record) -> Result<bool> {
        self.has_key(record.key())
    }

    fn has_key(&mut self, key: Key) -> Result<bool> {
        if !self.present.contains(&key) && self.undo_log.has(key)? {
            self.present.insert(key);
            self.owes_sync = true;
        }
        Ok(self.present.contains(&key))
    }

    fn get(&mut self, key: Key) -> Result<Option<Record>> {
        let found = self.undo_log.open(key)?;
        self.owes_sync |= found.is_some();
        found.map(|stored| stored.verify()).transpose()
    }

    /// Says whether this record is the one that stands.
    fn put(&mut self, record: &Record, blocks: impl IntoIterator<Item = Result<Vec<u8>>>) -> Result<bool> {
        let stands = self.undo_log.put(record, blocks)?;
        self.owes_sync = true;
        self.present.insert(record.key());
        self.untallied.extend(stands.then(|| record.key()));
        Ok(stands)
    }

    /// For a record that says the same whoever makes it.
    fn note(&mut self, record: &Record) -> Result<()> {
        if self.has(record)? { Ok(()) } else { self.put(record, []).map(drop) }
    }

    /// Returns the record that stands.
    fn propose(&mut self, record: Record) -> Result<Record> {
        if self.put(&record, [])? { Ok(record) } else { self.get(record.key())?.ok_or(Errno::STALE) }
    }
}
