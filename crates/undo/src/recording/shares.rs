//! Tells the job's share of a file's length, or of a new directory, from what somebody else has added.
//!
//! ```text
//! SHELF/marks/FILE.TOKEN.120.0.0.9.false.true.share one process's [`Share`]. It renames this before it adds to that
//! SHELF/marks/FILE.STATE.cut                   a link to how many bytes are cut off the file, which has this [`state`]
//! SHELF/marks/FILE.120.remade                  a roll-back has made the file again, with 120 bytes
//! SHELF/marks/FILE.PID.120.loading             the dynamic loader may have written to it, unseen, since it had 120 bytes
//! SHELF/marks/NAME.made                        the job has made this name, which has no record because its directory is new
//! SHELF/marks/NAME.brought                     the job has moved a directory here, so any name in it may be the job's
//! ```
//!
//! Each comes before its change, so they may say too much. A lost one leaves a roll-back with a refusal, or a looser count.

use super::UndoRecorder;
use super::looking::{Reach, Seen, Volume, found, glance};
use crate::identity::FileId;
use crate::record::{BLOCK, Id, Key, digest, key_of_name};
use crate::{At, directory};
use rustix::fs::{self, AtFlags, StatxFlags};
use rustix::io::Result;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};

pub const SHARE: &str = "share";
pub const CUT: &str = "cut";
pub const REMADE: &str = "remade";
pub const LOADING: &str = "loading";
pub const MADE: &str = "made";
pub const BROUGHT: &str = "brought";

/// Bounds the marks of a process that empties a file in every step. Its own share still counts the rest.
const MOST_CUTS: usize = 1 << 12;

/// What a change does to a file's length.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Length {
    Same,
    /// An append adds up to this much.
    Plus(u64),
    /// A write ends here.
    AtLeast(u64),
    /// A truncation.
    Exactly(u64),
}

impl Length {
    /// For a write of these bytes, or a truncation if they have no end.
    pub fn after(range: &Range<u64>) -> Length {
        match range.end {
            _ if range.is_empty() => Length::Same,
            u64::MAX => Length::Exactly(range.start),
            end => Length::AtLeast(end),
        }
    }
}

/// What one process, or the whole job, has done to a file's length.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Share {
    appended: u64,
    /// By how much its other changes went beyond the length that it saw.
    grown: u64,
    /// None of those went beyond this.
    reach: u64,
    /// The least length that it saw.
    least: u64,
    has_truncated: bool,
    /// Each write began at the length that it saw. Otherwise that may have been stale, and `grown` misses what was refilled.
    is_in_order: bool,
    /// The length that its latest change has cut the file to, unless that failed. No mark has this.
    cut_to: Option<u64>,
}

impl Default for Share {
    fn default() -> Share {
        Share {
            appended: 0,
            grown: 0,
            reach: 0,
            least: u64::MAX,
            has_truncated: false,
            is_in_order: true,
            cut_to: None,
        }
    }
}

impl Share {
    /// `seen` may come from a cache. The job has accounted for any length that the file has had, so that is enough.
    fn after(mut self, start: u64, length: Length, seen: u64) -> Share {
        self.is_in_order &= start == seen || !matches!(length, Length::AtLeast(_));
        self.least = self.least.min(seen);
        // What it had written before its own truncation must leave no room for another's bytes.
        if let Some(end) = self.cut_to.take_if(|_| length != Length::Same).filter(|&end| seen <= end) {
            (self.grown, self.appended, self.reach) = (self.grown.saturating_add(self.appended), 0, end);
        }
        match length {
            Length::Same => {}
            Length::Plus(more) => self.appended = self.appended.saturating_add(more),
            // Rounding spares a large file that is rewritten in place a mark for each write.
            Length::AtLeast(end) if (BLOCK..=seen).contains(&end) && end > self.reach => {
                self.reach = end.next_power_of_two().min(seen);
            }
            Length::AtLeast(end) | Length::Exactly(end) => {
                self.grown = self.grown.saturating_add(end.saturating_sub(seen));
                self.reach = self.reach.max(end);
                self.cut_to = (length == Length::Exactly(end)).then_some(end);
                self.has_truncated |= self.cut_to.is_some();
            }
        }
        self
    }

    pub fn add(&mut self, other: Share) {
        self.appended = self.appended.saturating_add(other.appended);
        self.grown = self.grown.saturating_add(other.grown);
        self.reach = self.reach.max(other.reach);
        self.least = self.least.min(other.least);
        self.has_truncated |= other.has_truncated;
        self.is_in_order &= other.is_in_order;
    }

    /// The most that the job can have made of a file of `old` bytes, which has `now`. That is unknown once a roll-back has begun.
    /// Truncations have taken `cut` bytes off it.
    pub fn most(self, old: u64, now: Option<u64>, cut: u64) -> u64 {
        // A mark comes before its truncation, which may never have been made.
        let was_cut = self.has_truncated && now.is_some_and(|now| now.min(self.least) < old);
        let kept = if was_cut { 0 } else { old };
        let grown = old.saturating_add(self.grown);
        let net = grown.saturating_add(self.appended).saturating_sub(if self.is_in_order { cut } else { 0 });
        grown.min(kept.max(self.reach)).saturating_add(self.appended).min(net)
    }

    pub fn has_truncated(self) -> bool {
        self.has_truncated
    }

    /// Whether none of it can be in a file that had `old` bytes, and has `now`: it added nothing, or only beyond those.
    pub fn is_gone(self, old: u64, now: u64) -> bool {
        !self.has_truncated && (self.appended == 0 && self.grown == 0 || now < old && self.least >= old)
    }

    fn name(self, token: Key) -> String {
        let Share { appended, grown, reach, least, has_truncated, is_in_order, .. } = self;
        format!("{token:032x}.{appended}.{grown}.{reach}.{least}.{has_truncated}.{is_in_order}.{SHARE}")
    }

    pub fn parse(fields: &[&str]) -> Option<Share> {
        let &[appended, grown, reach, least, has_truncated, is_in_order] = fields else { return None };
        let [appended, grown, reach, least] = [appended, grown, reach, least].map(|it| it.parse().ok());
        let has_truncated = has_truncated.parse().ok()?;
        Some(Share {
            appended: appended?,
            grown: grown?,
            reach: reach?,
            least: least?,
            has_truncated,
            is_in_order: is_in_order.parse().ok()?,
            cut_to: None,
        })
    }
}

/// It leaves out the file system, which a roll-back does not know of a new file.
pub fn key_of_share(file: FileId) -> Key {
    digest(&file)
}

/// Processes that see one state make one mark, so each cut counts once. A file that still has it has not been cut.
pub fn state(status: &fs::Statx) -> Key {
    state_of(status.stx_size, (status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec))
}

pub fn state_of(len: u64, modified: crate::attributes::Time) -> Key {
    digest(&(len, modified))
}

/// The mark of this process for a regular file as it is now.
fn loading(file: BorrowedFd) -> Option<(Key, String)> {
    glance(file).ok().filter(|(kind, ..)| kind.is_file())?;
    let (process, len) = (rustix::process::getpid().as_raw_pid(), fs::fstat(file).ok()?.st_size);
    Some((key_of_share(FileId::of(file).ok()?), format!("{process}.{len}.{LOADING}")))
}

/// It asks no file server.
fn cached_len(file: BorrowedFd) -> Result<u64> {
    Ok(fs::statx(file, c"", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE)?.stx_size)
}

impl UndoRecorder {
    /// A program is about to start with this as its `stderr`, where the dynamic loader complains by its own system calls.
    pub fn before_loading(&mut self, errors: BorrowedFd) -> Result<()> {
        let Some((key, kind)) = loading(errors) else { return Ok(()) };
        let path = || fs::readlink(At(errors, b"").path(), Vec::new());
        self.durably(|recorder| recorder.mark(key, &kind, path()?.as_bytes()).map(drop))
    }

    /// It has started. The mark stays if the file's length has changed.
    pub fn after_loading(&self, errors: BorrowedFd) {
        let _ = loading(errors).map(|(key, kind)| fs::unlink(self.path_of_mark(key, &kind)));
    }

    /// Says whether the change is counted now. This needs no descriptor, so it fails where a mark must be made or synced.
    /// So it does if a fork of this recorder has renamed the mark. The next mark then counts only what follows.
    pub(super) fn add_to_share(
        &mut self,
        id: Id,
        file: BorrowedFd,
        start: u64,
        length: Length,
        may_rename: bool,
    ) -> bool {
        let (token, before) = match self.shares.get(&id) {
            Some(&Some(share)) => share,
            known => return known.is_some() || length == Length::Same,
        };
        let Ok(now) = cached_len(file).map(|seen| before.after(start, length, seen)) else { return false };
        let path = |share: Share| self.path_of_mark(key_of_share(id.file), &share.name(token));
        let is_counted = now == before || may_rename && fs::rename(path(before), path(now)).is_ok();
        is_counted && self.shares.insert(id, Some((token, now))).is_some()
    }

    /// Keeps `range`, and counts what becomes of the length.
    pub(super) fn keep_with_share(&mut self, seen: &Seen, range: Range<u64>, length: Length) -> Result<()> {
        let start = range.start;
        let (old, volume) = (self.keep_range(seen, range)?, self.volume(seen)?);
        let id = old.map_or_else(|| volume.identify(seen.file.as_fd()), Ok)?;
        if old.is_none() && volume.reach != Reach::Within {
            self.shares.insert(id, None);
        }
        if !matches!(self.shares.get(&id), Some(None)) {
            self.mark_cut(seen, id, length)?;
        }
        if !self.add_to_share(id, seen.file.as_fd(), start, length, true) {
            let share = Share::default().after(start, length, cached_len(seen.file.as_fd())?);
            let token = crate::undo_log::random_key()?;
            self.mark(key_of_share(id.file), &share.name(token), b"-")?;
            self.shares.insert(id, Some((token, share)));
        }
        Ok(())
    }

    /// Comes after the marks of a change on that file system.
    pub(super) fn sync_marks(&self, volume: Volume) -> Result<()> {
        if volume.outlasts_marks { directory::sync(&self.undo_log.marks()) } else { Ok(()) }
    }

    /// Any other change to the same state shows that a truncation has not been made.
    fn mark_cut(&mut self, seen: &Seen, id: Id, length: Length) -> Result<()> {
        let Some(status) = seen.status()?.filter(|it| it.stx_size > 0) else { return Ok(()) };
        let (key, kind) = (key_of_share(id.file), format!("{:032x}.{CUT}", state(&status)));
        match length {
            Length::Exactly(end) if end < status.stx_size && self.cuts < MOST_CUTS => {
                self.cuts += 1;
                self.mark(key, &kind, (status.stx_size - end).to_string().as_bytes()).map(drop)
            }
            _ => found(fs::unlink(self.path_of_mark(key, &kind))).map(drop),
        }
    }

    pub(super) fn mark_name(&self, path: &[u8], kind: &str) -> Result<()> {
        self.mark(key_of_name(path), kind, b"-").map(drop)
    }
}
