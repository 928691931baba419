//! The records of what files held. An append needs only the old length, and a file made since the cut needs nothing.

use super::looking::{At, Volume, birth_of, caches_names, examine, glance, kind_of, parent, path_of};
use super::{Keeper, apart};
use crate::record::{BLOCK, FileId, Names, Original, Record, Subject, Was};
use crate::shelf::{Shelf, cuts, list};
use crate::step;
use rustix::fs::{self, AtFlags, CWD, FileType, Statx};
use rustix::io::{Errno, Result};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

/// Of a larger file that is deleted, only so many blocks are read for their digests.
const MOST_DIGESTS: u64 = 64;

/// Opening a device or a pipe for writing changes no file.
fn is_special(path: &[u8]) -> bool {
    path.starts_with(b"/proc/") || glance(At(CWD, path)).is_ok_and(|it| !kind_of(&it).is_file())
}

impl Keeper {
    /// The bytes in `range` are about to change or go. With an empty one, only the length or the mode is.
    pub fn before_writing(&mut self, file: BorrowedFd, range: Range<u64>) -> Result<()> {
        match glance(At(file, b"")).as_ref().map(kind_of) {
            Ok(FileType::RegularFile) => self.durably(|keeper| keeper.keep_range(file, range).map(drop)),
            Ok(FileType::Directory) => self.durably(|keeper| keeper.keep_name(&path_of(file))),
            _ => Ok(()),
        }
    }

    /// The same for a file that is not open. Symbolic links are followed.
    pub fn before_writing_at(&mut self, at: At, range: Range<u64>) -> Result<()> {
        if let Some(path) = at.follow().filter(|path| !range.is_empty() && !is_special(path)) {
            self.durably(|keeper| keeper.meet_at(&path))?;
        }
        at.open().map_or(Ok(()), |file| self.before_writing(file.as_fd(), range))
    }

    /// The file is about to lose a name. If that is its last it will be written unseen, so no hard link can keep it.
    pub fn before_losing_sight(&mut self, file: BorrowedFd) -> Result<()> {
        self.durably(|keeper| {
            let Some(id) = keeper.keep_range(file, 0..0)? else { return Ok(()) };
            if keeper.count_names(&examine(At(file, b""))?, id)? > 1 || keeper.copy(file)?.is_none() {
                return Ok(());
            }
            // If this process dies before it removes the name, that is the only way to the file itself.
            keeper.keep_name(&path_of(file))?;
            keeper.sync()?;
            cuts(&keeper.directory)?
                .into_iter()
                .try_for_each(|cut| Shelf::new(&keeper.directory, cut).drop_links(&[id]))
        })
    }

    /// Keeps a file that is about to lose a name.
    pub(super) fn keep_whole(&mut self, file: BorrowedFd) -> Result<()> {
        let Some(id) = self.keep_range(file, 0..0)? else { return Ok(()) };
        if self.has(Subject::Copied(id)) {
            return Ok(());
        }
        // Other machines learn that a name has changed hands when its old file is gone. A link would keep them reading that.
        let has_one_name = self.files[&id].as_ref().is_some_and(|it| !matches!(it.names, Names::Several(_)));
        if has_one_name && caches_names(file) {
            return self.copy(file).map(drop);
        }
        step()?;
        self.owes_sync = true;
        let source = format!("/proc/self/fd/{}", file.as_raw_fd());
        match fs::linkat(CWD, source, CWD, self.shelf.link_to(id), AtFlags::SYMLINK_FOLLOW) {
            Ok(()) => {
                self.untallied.push(Subject::Link(id).key());
                self.keep_digests(file, id)
            }
            Err(Errno::EXIST) => self.keep_digests(file, id),
            // It is on another file system, or another user's.
            Err(_) => self.copy(file).map(drop),
        }
    }

    /// So that damage to a file which only a link keeps will show.
    fn keep_digests(&mut self, file: BorrowedFd, id: FileId) -> Result<()> {
        let Some(original) = self.files[&id].clone().filter(|it| it.len > 0) else { return Ok(()) };
        if self.has(Subject::Digests(id)) {
            return Ok(());
        }
        let mut blocks = Vec::new();
        for index in (0..original.blocks()).step_by(original.blocks().div_ceil(MOST_DIGESTS) as usize) {
            let mut bytes = vec![0; original.len_of_block(index)];
            match apart::read(file, &mut bytes, index * BLOCK) {
                Err(Errno::ACCESS | Errno::STALE) => return Ok(()),
                read => read?,
            }
            blocks.push((index, xxhash_rust::xxh3::xxh3_64(&bytes)));
        }
        self.put(&Record::Digests { file: id, len: original.len, blocks }, &[]).map(drop)
    }

    /// Notes where a file is about to go.
    pub(super) fn keep_track(&mut self, file: BorrowedFd, from: &[u8], to: &[u8]) -> Result<()> {
        let Some(id) = self.keep_range(file, 0..0)? else { return Ok(()) };
        if !self.has(Subject::Moved(id, to)) {
            self.put(&Record::Moved { file: id, to: to.to_vec() }, &[])?;
        }
        self.announce(file, from, to)
    }

    pub(super) fn copy(&mut self, file: BorrowedFd) -> Result<Option<FileId>> {
        let Some(id) = self.keep_range(file, 0..u64::MAX)? else { return Ok(None) };
        let blocks = self.files[&id].as_ref().map_or(0, Original::blocks);
        if !(0..blocks).all(|index| self.has(Subject::Block(id, index))) {
            return Ok(None);
        }
        if !self.has(Subject::Copied(id)) {
            self.sync()?;
            self.put(&Record::Copied(id), &[])?;
        }
        Ok(Some(id))
    }

    /// Says which file it is, if it was there at the cut.
    pub(super) fn keep_range(&mut self, file: BorrowedFd, range: Range<u64>) -> Result<Option<FileId>> {
        let status = glance(At(file, b""))?;
        let volume = self.volume(&status, || path_of(file))?;
        let Some(volume) = self.admit(volume, || path_of(file))? else { return Ok(None) };
        let id = volume.identify(&status);
        if !self.files.contains_key(&id) {
            let original = self.find_original(file, volume, id)?;
            self.files.insert(id, original);
        }
        let Some(len) = self.files[&id].as_ref().map(|original| original.len) else { return Ok(None) };
        let end = range.end.min(len);
        for index in if range.start < end { range.start / BLOCK..end.div_ceil(BLOCK) } else { 0..0 } {
            if self.has(Subject::Block(id, index)) {
                continue;
            }
            let mut bytes = vec![0; (len - index * BLOCK).min(BLOCK) as usize];
            match apart::read(file, &mut bytes, index * BLOCK) {
                Err(Errno::ACCESS) => {
                    let path = String::from_utf8_lossy(&path_of(file)).into_owned();
                    self.note_unseen(format!("the job changed {path}, which it was not allowed to read"))?;
                    break;
                }
                read => read?,
            }
            self.put(&Record::Block { file: id, index }, &bytes)?;
        }
        Ok(Some(id))
    }

    /// Whoever moves an old file records it first. So the path is read before the file's record is looked for.
    fn find_original(&mut self, file: BorrowedFd, volume: Volume, id: FileId) -> Result<Option<Original>> {
        let path = path_of(file);
        let is_under_new_name = self.was_at(&path)?.is_some_and(|was| was != Was::File(id));
        let record = match self.get(Subject::File(id))? {
            Some(record) => record,
            None if is_under_new_name => return Ok(None),
            None => {
                let status = examine(At(file, b""))?;
                if status.stx_nlink == 0 {
                    return Ok(None);
                }
                let (path, names) = self.name(path, &status, id)?;
                let original = Original {
                    id,
                    birth: birth_of(&status).filter(|_| volume.keeps_births),
                    path,
                    names,
                    len: status.stx_size,
                    mode: u32::from(status.stx_mode) & 0o7777,
                    modified: (status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec),
                };
                self.put(&Record::File(original), &[])?
            }
        };
        let Record::File(original) = record else { return Err(Errno::BADMSG) };
        Ok(Some(original))
    }

    /// How many names it has, apart from the links that keep it.
    fn count_names(&self, status: &Statx, id: FileId) -> Result<usize> {
        let keeps = |&cut: &u64| fs::stat(Shelf::new(&self.directory, cut).link_to(id)).is_ok();
        Ok((status.stx_nlink as usize)
            .saturating_sub(cuts(&self.directory)?.into_iter().filter(keeps).count()))
    }

    /// Checks the path of an open file. On a network file system it is out of date if another machine has renamed that.
    fn name(&self, path: Vec<u8>, status: &Statx, id: FileId) -> Result<(Vec<u8>, Names)> {
        let is_its = |path: &Vec<u8>| examine(At(CWD, path)).is_ok_and(|it| it.stx_ino == id.inode);
        let count = match status.stx_nlink {
            1 if is_its(&path) => return Ok((path, Names::One)),
            _ => self.count_names(status, id)?,
        };
        let beside = || {
            let names = list(parent(&path)).ok()?.into_iter();
            names.map(|name| [parent(&path), b"/", &name].concat()).find(is_its)
        };
        Ok(match (count, Some(path.clone()).filter(is_its).or_else(|| (count > 0).then(beside)?)) {
            (..=1, Some(found)) => (found, Names::One),
            (_, Some(found)) => (found, Names::Several(count as u32)),
            (0, None) => (path, Names::None),
            (_, None) => (path, Names::Unknown),
        })
    }

    /// The file is about to be given a second name, under which it must not be taken for a new one.
    pub fn before_linking(&mut self, at: At) -> Result<()> {
        match at.open() {
            Some(file) if glance(At(file.as_fd(), b"")).is_ok_and(|it| kind_of(&it).is_file()) => {
                self.before_writing(file.as_fd(), 0..0)
            }
            _ => Ok(()),
        }
    }
}
