//! The records of what files held. An append needs only the old length, and a file made since the cut needs nothing.

use super::UndoRecorder;
use super::looking::{At, Reach, Seen, follow, glance, look, through};
use super::names::Fate;
use super::shares::Length;
use crate::as_path;
use crate::attributes::Attributes;
use crate::directory::open_unnoticed;
use crate::identity::is_hidden;
use crate::record::{BLOCK, Id, Original, Record, Was, key_of_file, parent};
use crate::search::{MOST_ENTRIES, outwards};
use crate::undo_log::read_at;
use rustix::fs::FileType;
use rustix::io::{Errno, Result};
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;

pub const ALL: Range<u64> = 0..u64::MAX;

/// The blocks of a file of `len` bytes that `range` touches.
fn blocks_in(range: &Range<u64>, len: u64) -> Range<u64> {
    let end = range.end.min(len);
    if range.start < end { range.start / BLOCK..end.div_ceil(BLOCK) } else { 0..0 }
}

/// It continues "after the archive".
pub fn cut_short(path: &[u8]) -> String {
    format!("{} was cut short before what it held could be kept", as_path(path).display())
}

impl UndoRecorder {
    /// The bytes in `range` are about to be written, or cut off if it has no end. With an empty one, the attributes change.
    pub fn before_writing(&mut self, file: BorrowedFd, range: Range<u64>) -> Result<()> {
        self.before_changing(file, range.clone(), Length::after(&range))
    }

    /// Anything may be stored in `range` from now on, through a mapping.
    pub fn before_storing(&mut self, file: BorrowedFd, range: Range<u64>) -> Result<()> {
        self.before_changing(file, range, Length::Same)
    }

    /// Up to `len` bytes are about to be appended.
    pub fn before_appending(&mut self, file: BorrowedFd, len: u64) -> Result<()> {
        self.before_changing(file, 0..0, Length::Plus(len))
    }

    /// The bytes in `range` are about to change or go, with this effect on the `length`.
    pub fn before_changing(&mut self, file: BorrowedFd, range: Range<u64>, length: Length) -> Result<()> {
        // Nothing shows when the stores to a mapping have ended.
        let descriptor = Some(file).filter(|_| length != Length::Same || range.is_empty());
        let mut is_kept = |device| {
            let volume = *self.volumes.get(&device)?;
            let id = volume.identify(file).ok()?;
            let has = |record: Record| self.present.contains(&record.key());
            let len = if volume.reach == Reach::Needless { None } else { *self.files.get(&id)? };
            let mut blocks = blocks_in(&range, len.unwrap_or(0));
            let old = len.map(|len| range.start..range.end.min(len));
            let has_bytes =
                blocks.is_empty() || has(Record::Whole(id)) || blocks.all(|it| has(Record::Block(id, it)));
            let may_cut = matches!(length, Length::Exactly(_));
            Some(
                has_bytes
                    && !may_cut
                    && old
                        .is_none_or(|old| self.has_records_for(id, &old) && self.note_range(id, old).is_ok())
                    && (volume.reach != Reach::Within
                        || descriptor.is_some_and(|it| self.goes_on_writing(id, it)))
                    && self.add_to_share(id, file, range.start, length, !volume.outlasts_marks),
            )
        };
        match glance(file) {
            Err(Errno::BADF) => Ok(()),
            Ok((kind, ..)) if !kind.is_file() && !kind.is_dir() => Ok(()),
            Ok((FileType::RegularFile, device, _)) if is_kept(device) == Some(true) => Ok(()),
            _ => self.durably(|recorder| {
                recorder.keep_writing(follow(&At(file, b"").path())?, range, length, descriptor)
            }),
        }
    }

    /// The same for what a path leads to.
    pub fn before_writing_at(&mut self, at: At, range: Range<u64>) -> Result<()> {
        if matches!(at.kind(), Some(FileType::CharacterDevice | FileType::Socket)) {
            return Ok(());
        }
        self.durably(|recorder| {
            if !range.is_empty() {
                recorder
                    .at_names([at], UndoRecorder::follow_links, |recorder, [path]| recorder.meet_at(path))?;
            }
            recorder.keep_writing(follow(&at.path())?, range.clone(), Length::after(&range), None)?;
            // By the time of the call the path may lead to another file. The next write will then find that short.
            recorder.files.clear();
            Ok(())
        })
    }

    /// The attributes of what `at` names are about to change, even if that is a symbolic link.
    pub fn before_touching(&mut self, at: At) -> Result<()> {
        self.durably(|recorder| recorder.keep_writing(look(&at.path())?, 0..0, Length::Same, None))
    }

    /// For a change that gives a file a new time of modification, through the program's `descriptor` or otherwise.
    pub(super) fn keep_writing(
        &mut self,
        seen: Option<Seen>,
        range: Range<u64>,
        length: Length,
        descriptor: Option<BorrowedFd>,
    ) -> Result<()> {
        let Some(seen) = seen else { return Ok(()) };
        self.keep_change(&seen, range, length)?;
        if !seen.kind.is_file() {
            return Ok(());
        }
        // An empty file has nobody's edit in it.
        if descriptor.is_some() || length != Length::Exactly(0) {
            self.mark_writer(&seen, descriptor)?;
        }
        self.volume(&seen).and_then(|volume| self.sync_marks(volume))
    }

    pub(super) fn keep_change(&mut self, seen: &Seen, range: Range<u64>, length: Length) -> Result<()> {
        match seen.kind {
            FileType::RegularFile => self.keep_with_share(seen, range, length),
            FileType::CharacterDevice | FileType::BlockDevice => Ok(()),
            _ if !range.is_empty() => Ok(()),
            _ => self.locate(seen)?.map_or(Ok(()), |path| self.keep_every_name(seen, &path)),
        }
    }

    /// If it is a symbolic link or a FIFO, it is about to gain or lose a name, which moves its time of change.
    pub(super) fn keep_special(&mut self, seen: &Seen) -> Result<()> {
        let is_special = matches!(seen.kind, FileType::Symlink | FileType::Fifo);
        let path = if is_special { self.locate(seen)? } else { None };
        path.map_or(Ok(()), |path| self.keep_every_name(seen, &path))
    }

    /// The same for one that loses a name, and so shows that only under its others.
    pub(super) fn keep_if_shared(&mut self, seen: &Seen) -> Result<()> {
        let is_shared =
            !seen.kind.is_file() && !seen.kind.is_dir() && seen.status()?.is_some_and(|it| it.stx_nlink > 1);
        if is_shared { self.keep_special(seen) } else { Ok(()) }
    }

    /// The attributes of anything but a regular file are recorded with its name, and a change shows under all its names.
    fn keep_every_name(&mut self, seen: &Seen, path: &[u8]) -> Result<()> {
        self.keep_name(path, Fate::Changed)?;
        let status = seen.status()?.filter(|it| it.stx_nlink > 1 && !seen.kind.is_dir());
        let Some(status) = status else { return Ok(()) };
        let mut missing = status.stx_nlink;
        for entry in outwards([as_path(parent(path)).into()], []).flatten().take(MOST_ENTRIES) {
            let name = entry.path.as_os_str().as_bytes();
            if entry.inode == status.stx_ino && seen.is_at(name)? {
                self.keep_name(name, Fate::Changed)?;
                missing -= 1;
            }
            if missing == 0 {
                return Ok(());
            }
        }
        let path = as_path(path).display();
        self.note_unseen(format!("the job changed {path}, which has another name that cannot be found"))
    }

    /// Says which file it is, if it is a regular one that was there at the cut.
    pub(super) fn keep_range(&mut self, seen: &Seen, range: Range<u64>) -> Result<Option<Id>> {
        let volume = self.volume(seen)?;
        if !seen.kind.is_file() || volume.reach == Reach::Needless {
            return Ok(None);
        }
        let id = volume.identify(seen.file.as_fd())?;
        if !self.files.contains_key(&id) {
            let len = self.keep_original(seen, id, volume.reach)?;
            self.files.insert(id, len);
        }
        let Some(len) = self.files[&id] else { return Ok(None) };
        self.keep_blocks(seen, id, len, range.clone())?;
        self.note_range(id, range.start..range.end.min(len)).map(|()| Some(id))
    }

    /// The file had `len` bytes at the cut.
    fn keep_blocks(&mut self, seen: &Seen, id: Id, len: u64, range: Range<u64>) -> Result<()> {
        let (blocks, all) = (blocks_in(&range, len), len.div_ceil(BLOCK));
        let mut now = seen.status()?.map_or(len, |status| status.stx_size);
        if now < len {
            now = seen.true_status()?.map_or(len, |status| status.stx_size);
            super::refresh(&self.undo_log.path)?;
        }
        if (now < len || range == ALL || !blocks.is_empty()) && self.has(&Record::Whole(id))? {
            return Ok(());
        }
        for index in blocks_in(&(now..len), len) {
            if !self.has(&Record::Block(id, index))? {
                return self.note_unseen(cut_short(&seen.path()));
            }
        }
        if blocks.is_empty() && range != ALL {
            return Ok(());
        }
        let file = match open_unnoticed(&through(seen.file.as_fd())) {
            Err(Errno::ACCESS) => {
                let path = seen.path();
                let what =
                    format!("the job changed {}, which it was not allowed to read", as_path(&path).display());
                return self.note_unseen(what);
            }
            file => file?,
        };
        regrow_nfs::bypass_cache(file.as_fd())?;
        let read = |index: u64| read_at(&file, index * BLOCK, (len - index * BLOCK).min(BLOCK));
        // One record costs far fewer syncs than one for each block.
        if range == ALL || blocks.end - blocks.start > all / 2 {
            // No record of bytes makes sense without the file's.
            self.sync()?;
            self.put(&Record::Whole(id), (0..all).map(read))?;
            return Ok(());
        }
        for index in blocks {
            if !self.has(&Record::Block(id, index))? {
                self.put(&Record::Block(id, index), [read(index)])?;
            }
        }
        Ok(())
    }

    /// Returns the length that it had at the cut, if it was there. Whoever gives an old file a new name records it
    /// first. So the path is read before the file's record is looked for.
    fn keep_original(&mut self, seen: &Seen, id: Id, reach: Reach) -> Result<Option<u64>> {
        let path = seen.path();
        let is_path_true = seen.is_at(&path)?;
        let is_under_new_name = is_path_true && self.was_at(&path)?.is_some_and(|was| was != Was::File(id));
        if is_under_new_name {
            super::refresh(&self.undo_log.path)?;
        }
        let record = match self.get(key_of_file(id))? {
            Some(record) => record,
            None if is_under_new_name || is_hidden(&path) => return Ok(None),
            None if !is_path_true && self.is_marked_as_new(id)? => return Ok(None),
            None => {
                let Some(status) = seen.true_status()?.filter(|it| it.stx_nlink > 0) else { return Ok(None) };
                if reach == Reach::Beyond {
                    return self.note_on_own_disk(&path, true, Fate::Changed).map(|()| None);
                }
                let attributes = Attributes::of(seen.file.as_fd(), &status)?;
                let (names, len) = (status.stx_nlink, status.stx_size);
                self.propose(Record::File(Original { id, path, is_path_true, names, len, attributes }))?
            }
        };
        let Record::File(original) = record else { return Err(Errno::BADMSG) };
        Ok(Some(original.len))
    }
}
