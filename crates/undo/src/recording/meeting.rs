//! Keeps a file that is renamed to a name which another process may be about to change.
//!
//! That process has looked at the name too early to see the file, and would destroy it unkept. So each leaves a mark on
//! a name before it looks. Whoever comes second finds the other's, and copies the file that is on its way.
//!
//! ```text
//! SHELF/marks/KEY.first    who was first to use the name
//! SHELF/marks/KEY.shared   another has used it too
//! SHELF/marks/KEY.source   from where the first is bringing a file of the cut
//! SHELF/marks/SLOT.new     a file that was made since the cut, and has been given another name
//! ```
//!
//! The last is for a process that finds a file under none of its names, and so cannot tell by a name that it is new.
//!
//! Marks are symbolic links, which are made whole in one step. They matter only to the living, and are never synced.

use super::UndoRecorder;
use super::contents::ALL;
use super::looking::{Reach, Seen, look, refresh};
use crate::record::{Id, Key, digest, key_of_name};
use rustix::fs;
use rustix::io::{Errno, Result};
use std::os::fd::AsFd;
use std::path::PathBuf;

/// Bounds the marks of a program that renames ever more files. One that has been displaced can only cause a refusal.
const SLOTS: u64 = 1 << 16;

fn slot_and_text(id: Id) -> (Key, Vec<u8>) {
    ((id.file.inode % SLOTS).into(), format!("{:032x}", digest(&id)).into_bytes())
}

impl UndoRecorder {
    /// Call before looking at a name that is about to lose its file, or at a file that is changed by its name.
    pub(super) fn meet_at(&mut self, path: &[u8]) -> Result<()> {
        let key = key_of_name(path);
        if self.marked.contains(&(key, self.thread)) || self.reach_of(path)? != Reach::Within {
            return Ok(());
        }
        self.marked.insert((key, self.thread));
        if self.identity == 0 {
            self.identity = crate::undo_log::random_key()?;
        }
        let me = format!("{:032x}.{}", self.identity, self.thread).into_bytes();
        if self.mark(key, "first", &me)? || self.read_mark(key, "first")?.is_some_and(|first| first == me) {
            return Ok(());
        }
        self.mark(key, "shared", &me)?;
        let source = self.read_mark(key, "source")?.map(|source| look(&source)).transpose()?.flatten();
        source.map_or(Ok(()), |source| self.keep_range(&source, ALL).map(drop))
    }

    /// A file of the cut is about to go from one name to the other.
    pub(super) fn announce(&mut self, file: &Seen, from: &[u8], to: &[u8]) -> Result<()> {
        let key = key_of_name(to);
        let is_alone = |recorder: &UndoRecorder| recorder.read_mark(key, "shared").map(|mark| mark.is_none());
        if is_alone(self)? {
            let _ = fs::unlink(self.path_of_mark(key, "source"));
            self.mark(key, "source", from)?;
        }
        if is_alone(self)? { Ok(()) } else { self.keep_range(file, ALL).map(drop) }
    }

    /// Something that needs no records is about to be given another name.
    pub(super) fn mark_as_new(&mut self, seen: &Seen) -> Result<()> {
        let volume = self.volume(seen)?;
        if !seen.kind.is_file() || volume.reach != Reach::Within {
            return Ok(());
        }
        let (slot, text) = slot_and_text(volume.identify(seen.file.as_fd())?);
        if self.mark(slot, "new", &text)? || self.read_mark(slot, "new")?.as_ref() == Some(&text) {
            return Ok(());
        }
        let draft = crate::undo_log::random_key()?;
        self.mark(draft, "draft", &text)?;
        fs::rename(self.path_of_mark(draft, "draft"), self.path_of_mark(slot, "new"))
    }

    pub(super) fn is_marked_as_new(&self, id: Id) -> Result<bool> {
        let (slot, text) = slot_and_text(id);
        Ok(self.read_mark(slot, "new")? == Some(text))
    }

    pub(super) fn path_of_mark(&self, key: Key, kind: &str) -> PathBuf {
        self.undo_log.marks().join(format!("{key:032x}.{kind}"))
    }

    /// Says whether it is new.
    pub(super) fn mark(&self, key: Key, kind: &str, text: &[u8]) -> Result<bool> {
        match fs::symlink(text, self.path_of_mark(key, kind)) {
            Err(Errno::EXIST) => Ok(false),
            made => made.map(|()| true),
        }
    }

    fn read_mark(&self, key: Key, kind: &str) -> Result<Option<Vec<u8>>> {
        refresh(&self.undo_log.marks())?;
        match fs::readlink(self.path_of_mark(key, kind), Vec::new()) {
            Err(Errno::NOENT | Errno::STALE) => Ok(None),
            text => Ok(Some(text?.into_bytes())),
        }
    }
}
