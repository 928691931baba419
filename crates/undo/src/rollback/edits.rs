//! Finds what somebody else has written in a file that is to be put back or set aside. A roll-back never merges that.
//!
//! It shows in bytes that the job [has not written over](crate::recording::ranges), or in a time of modification that the
//! job [has not left](crate::recording::writers). A later time of change alone is no edit: backups leave those.

use super::past::{File, Past};
use crate::attributes::Time;
use crate::identity::{FileId, is_own_disk, status_with_true_times};
use crate::record::{Access, BLOCK, Key, Record, key_of_access};
use crate::recording::shares::key_of_share;
use crate::recording::writers::mark_of_roll_back;
use crate::recording::{found, look, refresh};
use crate::undo_log::read_at;
use crate::{Error, as_path, directory};
use rangemap::RangeSet;
use std::collections::BTreeSet;
use std::io;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

/// The seconds by which the job's last change may follow its last sign of life, also by another machine's calendar.
const LAST_CHANGE_WITHIN: i64 = 10;
/// The same if a power cut can have left the job directory further back than the file.
const UNWRITTEN_FOR: i64 = 60;
/// A file server may settle on a time this many seconds from the one that its client has seen.
const SERVERS_LEEWAY: i64 = 2;

/// What the job has done to one file's old bytes.
#[derive(Default)]
pub struct Overwritten {
    pub surely: RangeSet<u64>,
    /// The blocks in which it may have written more, since marks may have been lost.
    pub perhaps: BTreeSet<u64>,
    /// The records that say so on the cut's own undo log.
    pub keys: Vec<Key>,
}

/// What the marks of one file's writers say.
#[derive(Default)]
pub struct Writers {
    /// The times of modification that the job has left.
    pub left: BTreeSet<Time>,
    /// When those that have not finished were last heard of, in seconds.
    pub unfinished: BTreeSet<i64>,
}

impl Past {
    /// What a block holds, and what it held at the cut. A record must have it. A file that may not be read counts as empty.
    pub fn versions(&self, file: &File, path: &Path, index: u64) -> io::Result<[Vec<u8>; 2]> {
        let old = self.block(file, index)?;
        let now = match regrow_nfs::open(path) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Vec::new(),
            opened => read_at(opened?, index * BLOCK, old.len() as u64)?,
        };
        Ok([now, old])
    }

    /// Whether old bytes have changed that the job has not written.
    pub fn has_others_bytes(&self, file: &File, path: &Path) -> io::Result<bool> {
        let Overwritten { surely, perhaps, .. } = &file.overwritten;
        for index in file.blocks_from(0).filter(|&it| file.has_block(it) && !perhaps.contains(&it)) {
            let start = index * BLOCK;
            if surely.gaps(&(start..file.original.len.min(start + BLOCK))).next().is_none() {
                continue;
            }
            let [now, old] = self.versions(file, path, index)?;
            let differs = |gap: std::ops::Range<u64>| {
                let within = (gap.start - start) as usize..(gap.end - start) as usize;
                now[within.clone()] != old[within]
            };
            if !now.is_empty() && surely.gaps(&(start..start + now.len() as u64)).any(differs) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The second after which the job has changed nothing at `path`, if it was also `heard` of then.
    pub fn last_second(&self, path: &[u8], heard: Option<i64>) -> i64 {
        let Some(alive) = self.alive.filter(|_| !self.shares.is_interrupted) else { return i64::MAX };
        let device = |path: &Path| rustix::fs::stat(path).ok().map(|it| it.st_dev);
        let records = self.undo_logs[0].path.parent().unwrap_or(&self.undo_logs[0].path);
        let may_lag = rustix::fs::statfs(records).is_ok_and(|it| is_own_disk(it.f_type))
            && device(records) != device(as_path(path));
        alive.max(heard.unwrap_or(alive)) + if may_lag { UNWRITTEN_FOR } else { LAST_CHANGE_WITHIN }
    }

    /// Whether the file has a time of modification that is neither the job's nor the one that it had `at_cut`.
    pub fn is_modified_by_others(
        &self,
        id: FileId,
        path: &[u8],
        at_cut: Option<Time>,
    ) -> Result<bool, Error> {
        let examine = || {
            let Some(seen) = look(path)? else { return Ok(None) };
            // An NFS client may have cached the times.
            seen.status()?;
            let is_local = is_own_disk(rustix::fs::fstatfs(&seen.file)?.f_type);
            rustix::io::Result::Ok(
                found(status_with_true_times(seen.file.as_fd()))?.map(|status| (status, is_local)),
            )
        };
        let Some((status, is_local)) = examine().map_err(Error::io("look at", as_path(path)))? else {
            return Ok(false);
        };
        // The job empties or makes a file by its name, which leaves no mark of a writer.
        if status.stx_size == 0 && (at_cut.is_none() || self.shares.has_truncated(id)) {
            return Ok(false);
        }
        let [modified, changed] = [status.stx_mtime, status.stx_ctime].map(|it| (it.tv_sec, it.tv_nsec));
        let none = Writers::default();
        let Writers { left, unfinished } = self.shares.writers.get(&key_of_share(id)).unwrap_or(&none);
        let is_near =
            |time: &Time| *time == modified || !is_local && (time.0 - modified.0).abs() <= SERVERS_LEEWAY;
        // After a power cut a file may be behind its marks.
        if at_cut == Some(modified) || left.iter().any(is_near) || left.last().is_some_and(|&it| changed < it)
        {
            return Ok(false);
        }
        let Some(first) = unfinished.first() else { return Ok(true) };
        let last = self.last_second(path, unfinished.last().copied());
        Ok(changed.0 > last && !(first - LAST_CHANGE_WITHIN..=last).contains(&modified.0))
    }

    /// Leaves a mark before a roll-back changes the file at `path`, so that the next does not take that for an edit.
    /// Without one that may be refused, which is no reason to refuse this one.
    pub fn mark_as_writer(&self, id: FileId, path: &[u8], has_left: bool) -> Option<PathBuf> {
        let (marks, status) = (self.undo_logs[0].marks(), look(path).ok()??.status().ok()??);
        let mark = marks.join(format!("{:032x}.{}", key_of_share(id), mark_of_roll_back(&status, has_left)));
        self.undo_logs[0].create().and_then(|()| refresh(&marks)).ok()?;
        let _ = rustix::fs::symlink("-", &mark);
        directory::sync(&marks).ok().map(|()| mark)
    }

    /// Call once the files are back. The job has then changed nothing, and a file that has stayed needs no old bytes.
    pub fn forget_writes(&self) -> Result<(), Error> {
        let (mut keys, mut bytes) = (Vec::new(), Vec::new());
        for (&id, file) in &self.files {
            if !file.places.is_empty() {
                let blocks = file.blocks.keys().map(|&index| Record::Block(id, index));
                bytes.extend([Record::Whole(id)].into_iter().chain(blocks).map(|it| it.key()));
            }
            keys.extend(&file.overwritten.keys);
            keys.extend(Access::ALL.map(|access| key_of_access(id, access)));
        }
        self.undo_logs[0].remove_records(&[keys, bytes].concat())
    }
}

/// It continues "after the archive".
pub fn edited(path: &[u8]) -> String {
    format!(
        "something other than the job seems to have edited {}, and that edit would be set aside",
        as_path(path).display()
    )
}
