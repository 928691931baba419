//! Tells the job's share of a file that has grown, or of a new directory, from what somebody else has added.
//!
//! ```text
//! SHELF/marks/FILE.TOKEN.120.appended   a process has appended up to 120 bytes. It renames this before each append
//! SHELF/marks/FILE.grown                the job may have made the file longer by any amount
//! SHELF/marks/FILE.PID.120.loading      the dynamic loader may have written to it, unseen, since it had 120 bytes
//! SHELF/marks/NAME.made                 the job has made this name, which has no record because its directory is new
//! SHELF/marks/NAME.brought              the job has moved a directory here, so anything in it may be the job's
//! ```
//!
//! Each comes before its change, so they may say too much. They are not synced. One that is lost can only cause a refusal.

use super::Keeper;
use super::looking::{Reach, Seen, follow, glance};
use crate::At;
use crate::identity::FileId;
use crate::record::{Id, Key, digest, key_of_name};
use rustix::fs::{self, FileType};
use rustix::io::Result;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};

pub const APPENDED: &str = "appended";
pub const GROWN: &str = "grown";
pub const LOADING: &str = "loading";
pub const MADE: &str = "made";
pub const BROUGHT: &str = "brought";

/// How much one process has said of a file.
#[derive(Clone, Copy)]
pub enum Share {
    Appended { token: Key, len: u64 },
    Any,
}

/// It leaves out the file system, which a roll-back does not know of a new file.
pub fn key_of_share(file: FileId) -> Key {
    digest(&file)
}

pub fn appended(token: Key, len: u64) -> String {
    format!("{token:032x}.{len}.{APPENDED}")
}

/// The mark of this process for a regular file as it is now.
fn loading(file: BorrowedFd) -> Option<(Key, String)> {
    glance(file).ok().filter(|(kind, ..)| kind.is_file())?;
    let (process, len) = (rustix::process::getpid().as_raw_pid(), fs::fstat(file).ok()?.st_size);
    Some((key_of_share(FileId::of(file).ok()?), format!("{process}.{len}.{LOADING}")))
}

impl Keeper {
    /// A program is about to start with this as its `stderr`, where the dynamic loader complains by its own system calls.
    pub fn before_loading(&mut self, errors: BorrowedFd) -> Result<()> {
        let Some((key, kind)) = loading(errors) else { return Ok(()) };
        self.durably(|keeper| keeper.mark(key, &kind, b"-").map(drop))
    }

    /// It has started. The mark stays if the file's length has changed.
    pub fn after_loading(&self, errors: BorrowedFd) {
        let _ = loading(errors).map(|(key, kind)| fs::unlink(self.path_of_mark(key, &kind)));
    }

    /// Up to `len` bytes are about to be appended.
    pub fn before_appending(&mut self, file: BorrowedFd, len: u64) -> Result<()> {
        let Ok((FileType::RegularFile, device, _)) = glance(file) else { return Ok(()) };
        let id = self.volumes.get(&device).and_then(|volume| volume.identify(file).ok());
        if id.is_some_and(|id| self.add_to_share(id, len)) {
            return Ok(());
        }
        self.durably(|keeper| {
            let seen = follow(&At(file, b"").path())?;
            let Some(id) = seen.map(|it| keeper.keep_shared(&it, 0..0)).transpose()?.flatten() else {
                return Ok(());
            };
            let token = crate::shelf::random_key()?;
            keeper.mark(key_of_share(id.file), &appended(token, len), b"-")?;
            keeper.shares.insert(id, Share::Appended { token, len });
            Ok(())
        })
    }

    /// This fails if a fork of this keeper has renamed the mark. The next mark then counts only what follows.
    fn add_to_share(&mut self, id: Id, more: u64) -> bool {
        let Some(&Share::Appended { token, len }) = self.shares.get(&id) else {
            return self.shares.contains_key(&id);
        };
        let sum = len.saturating_add(more);
        let [from, to] =
            [len, sum].map(|len| self.path_of_mark(key_of_share(id.file), &appended(token, len)));
        fs::rename(from, to).map(|()| self.shares.insert(id, Share::Appended { token, len: sum })).is_ok()
    }

    /// Whether a change to `range` of a file that had `len` bytes needs no mark. An empty one may change the length.
    pub(super) fn is_within_share(&self, id: Id, len: u64, range: &Range<u64>) -> bool {
        !range.is_empty() && range.end <= len || matches!(self.shares.get(&id), Some(Share::Any))
    }

    /// Says which file it is, even if it is new, unless no roll-back will look at it.
    fn keep_shared(&mut self, seen: &Seen, range: Range<u64>) -> Result<Option<Id>> {
        let (old, volume) = (self.keep_range(seen, range)?, self.volume(seen)?);
        if old.is_some() || !seen.kind.is_file() {
            return Ok(old);
        }
        let id = volume.identify(seen.file.as_fd())?;
        if volume.reach != Reach::Within {
            self.shares.insert(id, Share::Any);
        }
        Ok(Some(id).filter(|_| volume.reach == Reach::Within))
    }

    pub(super) fn keep_growth(&mut self, seen: &Seen, range: Range<u64>) -> Result<()> {
        if let Some(id) = self.keep_shared(seen, range.clone())?
            && !self.is_within_share(id, self.files[&id].unwrap_or(0), &range)
        {
            self.mark(key_of_share(id.file), GROWN, b"-")?;
            self.shares.insert(id, Share::Any);
        }
        Ok(())
    }

    pub(super) fn mark_name(&self, path: &[u8], kind: &str) -> Result<()> {
        self.mark(key_of_name(path), kind, b"-").map(drop)
    }
}
