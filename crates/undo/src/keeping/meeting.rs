//! Keeps a file that is renamed to a name which another process may be about to change.
//!
//! That process has looked at the name too early to see the file, and would destroy it unkept. So each leaves a mark on
//! a name before it looks. Whoever comes second finds the other's, and keeps the file that is on its way.
//!
//! ```text
//! SHELF/marks/KEY.first    who was first to use the name
//! SHELF/marks/KEY.shared   another has used it too
//! SHELF/marks/KEY.source   from where the first is bringing a file of the cut
//! ```
//!
//! Marks are symbolic links, which are made whole in one step. They matter only to the living, and are never synced.

use super::Keeper;
use super::looking::{At, Reach, examine, glance, parent};
use super::names::look;
use crate::record::{Key, Names, Subject};
use rustix::fs::{self, CWD, FileType};
use rustix::io::{Errno, Result};
use std::os::fd::{AsFd, BorrowedFd};

impl Keeper {
    /// Call before looking at a name that is about to lose its file, or at a file that is changed by its name.
    pub(super) fn meet_at(&mut self, path: &[u8]) -> Result<()> {
        // A forked child has its parent's keeper, and threads may share one.
        let (key, thread) = (Subject::Name(path).key(), rustix::thread::gettid().as_raw_pid());
        if self.marked.contains(&(key, thread)) || self.reach_of(path)? != Reach::Within {
            return Ok(());
        }
        self.marked.insert((key, thread));
        let me = format!("{:032x}.{thread}", self.identity()?).into_bytes();
        if self.mark(key, "first", &me)? || self.read_mark(key, "first")?.is_some_and(|first| first == me) {
            return Ok(());
        }
        self.mark(key, "shared", &me)?;
        match self.read_mark(key, "source")?.map(|source| look(&source)) {
            Some(Ok((FileType::RegularFile, _, file))) => self.keep_unnoticed(file.as_fd()),
            _ => Ok(()),
        }
    }

    /// A file of the cut is about to go from one name to the other.
    pub(super) fn announce(&mut self, file: BorrowedFd, from: &[u8], to: &[u8]) -> Result<()> {
        let key = Subject::Name(to).key();
        // Its directory is being moved too, so nobody can have looked there yet.
        if glance(At(CWD, parent(to))).is_err() {
            return Ok(());
        }
        let is_alone = |keeper: &Keeper| keeper.read_mark(key, "shared").map(|mark| mark.is_none());
        if is_alone(self)? {
            let _ = fs::unlink(self.shelf.mark(key, "source"));
            self.mark(key, "source", from)?;
        }
        if is_alone(self)? { Ok(()) } else { self.keep_unnoticed(file) }
    }

    /// Keeps a file that will probably live on. `gzip` would mind a link to it, unless it has several anyway.
    pub(super) fn keep_unnoticed(&mut self, file: BorrowedFd) -> Result<()> {
        let Some(id) = self.keep_range(file, 0..0)? else { return Ok(()) };
        match self.files[&id].as_ref().map(|original| original.names) {
            Some(Names::Several(_)) => self.keep_whole(file),
            _ => self.copy(file).map(drop),
        }
    }

    fn identity(&mut self) -> Result<Key> {
        if self.identity == 0 {
            self.identity = crate::shelf::random_key()?;
        }
        Ok(self.identity)
    }

    /// Says whether it is new.
    fn mark(&self, key: Key, kind: &str, text: &[u8]) -> Result<bool> {
        match fs::symlink(text, self.shelf.mark(key, kind)) {
            Err(Errno::EXIST) => Ok(false),
            made => made.map(|()| true),
        }
    }

    fn read_mark(&self, key: Key, kind: &str) -> Result<Option<Vec<u8>>> {
        // An NFS client believes that a name is still absent until it has asked about the directory.
        examine(At(CWD, &self.shelf.marks()))?;
        match fs::readlink(self.shelf.mark(key, kind), Vec::new()) {
            Err(Errno::NOENT | Errno::STALE) => Ok(None),
            text => Ok(Some(text?.into_bytes())),
        }
    }
}
