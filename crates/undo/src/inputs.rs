//! Knows a file that the job only reads by its contents, so that it may be touched, or replaced by an identical copy.
//!
//! ```text
//! JOB/inputs/1f3a.7          the digest of piece 7 of one version of a large file. Whoever makes the file computes it
//! ```
//!
//! A large file is read through once for the whole job, and a piece at a time, so that no rank is held up for long.

use crate::copies::OpenFile;
use crate::identity::FileId;
use crate::record::{Record, Was};
use crate::{Error, Undo, as_path, directory, record, search, undo_log};
use rustix::fs::{self, Mode, OFlags};
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use xxhash_rust::xxh3::Xxh3Default;

/// The digest of a file of up to this size goes with its [`Input`].
pub const SMALL: u64 = 1 << 20;
pub const PIECE: u64 = 256 << 20;
/// Whoever has begun a piece so long ago has failed.
const ABANDONED_SECONDS: i64 = 120;
/// A restored rank searches for as long.
pub(crate) const SEARCH: Duration = Duration::from_secs(10);
/// A capture searches for as long.
pub(crate) const BRIEF_SEARCH: Duration = Duration::from_secs(1);

/// The contents that a file had at one time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Input {
    pub id: FileId,
    /// The size and the time of modification.
    pub version: (u64, i64, u32),
    /// The time of change, which nobody can set back.
    pub changed: (i64, u32),
    pub(crate) digest: Option<u128>,
}

/// What a rank needs of a regular file that it had at a capture.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Needed {
    /// Any file with these contents will do.
    pub input: Option<Input>,
    /// The rank cannot go on with other contents, even in the same file.
    pub is_mapped: bool,
}

impl Needed {
    /// A rank takes a copy of the job's files for the originals, whatever their times. This one had `version` then.
    pub(crate) fn in_copy(self, version: (u64, i64, u32)) -> Needed {
        let input = self.input.map(|it| if self.is_mapped { Input { version, ..it } } else { it });
        Needed { input, ..self }
    }
}

pub(crate) fn hash(file: BorrowedFd, piece: u64, size: u64) -> Result<u128> {
    let (mut at, end) = (piece * PIECE, size.min((piece + 1) * PIECE));
    let (mut hasher, mut buffer) = (Xxh3Default::new(), vec![0; (end - at).min(SMALL) as usize]);
    while at < end {
        let len = rustix::io::pread(file, &mut buffer[..(end - at).min(SMALL) as usize], at)?;
        hasher.update(buffer.get(..len).filter(|_| len > 0).ok_or(Errno::NODATA)?);
        at += len as u64;
    }
    Ok(hasher.digest128())
}

impl Input {
    /// How `file` is now. Nothing is read.
    pub fn of(file: BorrowedFd, id: FileId) -> Result<Input> {
        let it = crate::identity::status_with_true_times(file)?;
        let version = (it.stx_size, it.stx_mtime.tv_sec, it.stx_mtime.tv_nsec);
        Ok(Input { id, version, changed: (it.stx_ctime.tv_sec, it.stx_ctime.tv_nsec), digest: None })
    }

    pub fn is_same_version(&self, other: &Input) -> bool {
        (self.id, self.version, self.changed) == (other.id, other.version, other.changed)
    }

    /// Ranks begin at different pieces.
    fn pieces(&self, first: u64) -> impl Iterator<Item = u64> + use<> {
        let count = self.version.0.div_ceil(PIECE);
        (0..count).map(move |piece| (piece + first) % count)
    }

    fn path(&self, job: &Path, piece: u64) -> PathBuf {
        job.join(format!("inputs/{:032x}.{piece}", record::digest(&(self.id, self.version, self.changed))))
    }

    fn stored(&self, job: &Path, piece: u64) -> Option<u128> {
        let read = || undo_log::read_at(directory::open_unnoticed(&self.path(job, piece)).ok()?, 0, 16).ok();
        self.digest.or_else(|| Some(u128::from_le_bytes(read()?.try_into().ok()?)))
    }

    /// Whether every piece has been learnt.
    pub fn is_known(&self, job: &Path) -> bool {
        self.pieces(0).all(|piece| self.stored(job, piece).is_some())
    }

    /// `None` if the file has changed meanwhile.
    fn compute(&self, file: BorrowedFd, piece: u64) -> Option<u128> {
        hash(file, piece, self.version.0)
            .ok()
            .filter(|_| Input::of(file, self.id).is_ok_and(|now| now.is_same_version(self)))
    }

    /// Says whether this process is the one to compute the piece.
    fn claim(&self, job: &Path, piece: u64) -> bool {
        let (path, flags) =
            (self.path(job, piece), OFlags::CREATE | OFlags::EXCL | OFlags::WRONLY | OFlags::CLOEXEC);
        let now = rustix::time::clock_gettime(rustix::time::ClockId::Realtime).tv_sec;
        match fs::stat(&path) {
            Ok(status) if status.st_size > 0 || now - status.st_mtime < ABANDONED_SECONDS => return false,
            Ok(_) => _ = fs::unlink(&path),
            Err(_) => _ = directory::make(&job.join("inputs")),
        }
        let mode = Mode::RUSR | Mode::WUSR;
        fs::open(&path, flags, mode).and_then(|file| fs::fchmod(file, mode)).is_ok()
    }

    fn store(&self, job: &Path, piece: u64, digest: u128) {
        let file =
            fs::open(self.path(job, piece), OFlags::WRONLY | OFlags::DSYNC | OFlags::CLOEXEC, Mode::empty());
        let _ = file.and_then(|file| rustix::io::write(file, &digest.to_le_bytes()));
    }

    /// Learns more of the contents, which `file` has: one piece, and others while it `has_time`. Says whether any is left.
    pub fn learn(&mut self, job: &Path, file: BorrowedFd, first: u64, has_time: impl Fn() -> bool) -> bool {
        if self.version.0 <= SMALL {
            self.digest = self.digest.or_else(|| self.compute(file, 0));
            return self.digest.is_none();
        }
        for piece in self.pieces(first).filter(|&piece| self.claim(job, piece)) {
            self.compute(file, piece).inspect(|&digest| self.store(job, piece, digest));
            if !has_time() {
                break;
            }
        }
        self.pieces(first).any(|piece| self.stored(job, piece).is_none())
    }

    /// Whether `file` is proved to hold these contents. What is learnt of it is shared if its time of change
    /// `is_past`, so that any further change will show.
    pub fn is_in(
        &self,
        job: &Path,
        file: BorrowedFd,
        first: u64,
        is_past: impl Fn((i64, u32)) -> bool,
    ) -> bool {
        let now = FileId::of(file).and_then(|id| Input::of(file, id));
        let Some(now) = now.ok().filter(|now| now.version.0 == self.version.0) else { return false };
        let is_shared = now.version.0 > SMALL && is_past(now.changed);
        let compute = |piece| {
            let is_claimed = is_shared && now.claim(job, piece);
            now.compute(file, piece).inspect(|&digest| _ = is_claimed.then(|| now.store(job, piece, digest)))
        };
        let Some(wanted) = self.pieces(first).map(|it| self.stored(job, it)).collect::<Option<Vec<_>>>()
        else {
            return false;
        };
        let found = self.pieces(first).map(|piece| now.stored(job, piece).or_else(|| compute(piece)));
        found.eq(wanted.into_iter().map(Some))
    }
}

pub(crate) fn open_fresh(path: &Path, flags: OFlags) -> Option<std::os::fd::OwnedFd> {
    regrow_nfs::refresh(path);
    let file = fs::open(path, flags | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()).ok()?;
    regrow_nfs::bypass_cache(file.as_fd()).ok().map(|_| file)
}

impl Undo {
    fn version_at(&self, file: &OpenFile, path: &Path) -> Option<(u64, i64, u32)> {
        let opened = open_fresh(path, OFlags::PATH)?;
        let now = Input::of(opened.as_fd(), FileId::of(opened.as_fd()).ok()?).ok()?;
        self.stands_for(now.id, file.id).then_some(now.version)
    }

    pub(crate) fn is_at(&self, file: &OpenFile, path: &Path) -> bool {
        self.version_at(file, path).is_some()
    }

    pub(crate) fn has_contents(&self, path: &Path, input: Input) -> bool {
        open_fresh(path, OFlags::RDONLY).is_some_and(|it| input.is_in(&self.job, it.as_fd(), 0, |_| false))
    }

    /// Where `file` has been moved from `path`.
    pub(crate) fn search_for(
        &self,
        path: &Path,
        file: &OpenFile,
        patience: Duration,
        is_it: impl Fn(&Path) -> bool,
    ) -> Option<PathBuf> {
        let began = Instant::now();
        let entries =
            search::outwards(path.parent().map(Into::into), []).take_while(|_| began.elapsed() < patience);
        entries
            .flatten()
            .find(|entry| entry.inode == file.id.inode && is_it(&entry.path))
            .map(|entry| entry.path)
    }

    /// Whether a restored rank would find `file`, which was at `path`.
    fn is_there(&self, file: &OpenFile, path: &Path, needed: Needed, patience: Duration) -> bool {
        let Needed { input, is_mapped } = needed;
        let is_original = |path: &Path| {
            self.version_at(file, path)
                .is_some_and(|now| input.is_none_or(|input| !is_mapped || input.version == now))
        };
        is_original(path)
            || input.is_some_and(|input| self.has_contents(path, input))
            || self.search_for(path, file, patience, is_original).is_some()
    }

    /// The first of a rank's `files` that its capture found, and that another process deleted or replaced before `cut`.
    /// Neither the checkpoint nor the records have such a file. Call after that cut.
    pub fn first_lost_before_cut(&self, cut: u64, files: &[OpenFile]) -> Result<Option<PathBuf>> {
        let (undo_log, namespace) = (self.undo_log(cut), crate::copies::mount_namespace());
        for file in files.iter().filter(|it| it.found_in.is_some() && it.found_in == namespace) {
            let Some(needed) = file.needed.map(|it| Needed { is_mapped: false, ..it }) else { continue };
            let path = as_path(&file.path);
            crate::recording::refresh(path.parent().unwrap_or(path))?;
            if self.is_there(file, path, needed, Duration::ZERO) {
                continue;
            }
            // A change after the cut comes after its record.
            crate::recording::refresh(&undo_log.path)?;
            let comes_back = match undo_log.open(record::key_of_name(&file.path))?.map(|it| it.record) {
                Some(Record::Name(_, Was::File(id))) => self.stands_for(id.file, file.id),
                _ => false,
            };
            if !comes_back && !self.is_there(file, path, needed, BRIEF_SEARCH) {
                return Ok(Some(path.into()));
            }
        }
        Ok(None)
    }

    /// The first of the `files` that ranks had at `cut` which they would not find again. In a job that `is_copy`, they
    /// take whatever has the path.
    pub fn first_missing(
        &self,
        cut: u64,
        files: &[OpenFile],
        is_copy: bool,
        sees_own_disks: bool,
    ) -> std::result::Result<Option<PathBuf>, Error> {
        let (past, mut seen) = (if is_copy { None } else { self.past_at(cut)? }, BTreeSet::new());
        let [by_id, by_path] =
            if is_copy { [Vec::new(), files.to_vec()] } else { self.as_taken_up(cut, files)? };
        let all = by_id.iter().map(|it| (it, false)).chain(by_path.iter().map(|it| (it, true)));
        let mut all = all.filter(|(it, _)| !it.is_on_own_disk || sees_own_disks).map(|(it, is_copy)| {
            let needed = it.needed.unwrap_or(Needed { input: None, is_mapped: false });
            (it, self.job.join(as_path(&it.path)), needed, is_copy)
        });
        let changed = past.as_ref().map(|it| it.changed_files()).unwrap_or_default();
        let missing = all.find(|&(file, ref path, needed, is_copy)| {
            // What the job has changed since will be put back.
            let is_put_back = past.as_ref().is_some_and(|past| {
                record::ancestors(&file.path).chain([&file.path[..]]).any(|path| past.has_changed_name(path))
                    || needed.is_mapped && changed.contains(&file.id)
            });
            seen.insert((file.id, needed.is_mapped))
                && !is_put_back
                && !if is_copy { regrow_nfs::exists(path) } else { self.is_there(file, path, needed, SEARCH) }
        });
        Ok(missing.map(|it| it.1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::FileExt;

    #[test]
    fn a_large_input_is_known_only_once_every_piece_is_and_by_every_byte() {
        let home = tempfile::tempdir().unwrap();
        let [original, copy] = ["original", "copy"].map(|name| {
            let file = std::fs::File::create_new(home.path().join(name)).unwrap();
            file.write_all_at(b"end", PIECE).map(|()| file).unwrap()
        });
        let mut input = Input::of(original.as_fd(), FileId::of(original.as_fd()).unwrap()).unwrap();
        let is_in_copy = |input: &Input| input.is_in(home.path(), copy.as_fd(), 0, |_| false);
        assert!(input.learn(home.path(), original.as_fd(), 1, || false) && !is_in_copy(&input));
        assert!(!input.learn(home.path(), original.as_fd(), 1, || false) && is_in_copy(&input));
        copy.write_all_at(b"!", PIECE / 2).unwrap();
        assert!(!is_in_copy(&input));
    }
}
