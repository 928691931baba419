//! The records of what paths named.
//!
//! Moving a directory counts as moving everything in it. That is slow for a large one, and it is what lets a record be
//! found by its path alone, with no history of renames to put in order.

use super::UndoRecorder;
use super::contents::ALL;
use super::looking::{At, Reach, follow, found, look};
use super::shares::{BROUGHT, Length, MADE};
use crate::attributes::Attributes;
use crate::directory::list;
use crate::record::{Record, Times, Was, ancestors, digest_of_names, key_of_name, key_of_times, parent};
use crate::{Changed, as_path};
use rustix::fs::{self, Access, FileType};
use rustix::io::{Errno, Result};
use std::os::fd::AsFd;

/// As many symbolic links as the kernel follows.
const MOST_LINKS: usize = 40;

/// What a rename does to a file that has the new name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Move {
    Replacing,
    NotReplacing,
    Exchanging,
}

/// What is about to become of a name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Made,
    Changed,
    Removed,
}

type Resolve = fn(&mut UndoRecorder, &[u8]) -> Result<Option<Vec<u8>>>;

/// A name that the job tries for in vain may be somebody else's by the time of a roll-back.
fn may_change(path: &[u8]) -> bool {
    !matches!(fs::access(parent(path), Access::WRITE_OK), Err(Errno::ACCESS | Errno::ROFS))
}

/// Whether it is a valid name, in a directory that is there.
fn can_be_made(path: &[u8]) -> Result<bool> {
    let is_too_long = fs::lstat(path).err() == Some(Errno::NAMETOOLONG);
    Ok(!is_too_long && follow(parent(path))?.is_some_and(|it| it.kind.is_dir()))
}

impl UndoRecorder {
    /// A name is about to be made, unless it exists.
    pub fn before_making(&mut self, at: At) -> Result<()> {
        self.durably(|recorder| {
            recorder.at_names([at], UndoRecorder::resolve, |recorder, [path]| recorder.keep_making(path))
        })
    }

    /// The same for `open`, which follows symbolic links.
    pub fn before_creating(&mut self, at: At) -> Result<()> {
        if at.kind().is_some() {
            return Ok(());
        }
        self.durably(|recorder| {
            recorder.at_names([at], UndoRecorder::follow_links, |recorder, [path]| recorder.keep_making(path))
        })
    }

    /// A file is about to be given a second name, under which it must not be taken for a new one.
    pub fn before_linking(&mut self, from: At, to: At) -> Result<()> {
        self.durably(|recorder| {
            recorder.at_names([to], UndoRecorder::resolve, |recorder, [to]| {
                if let Some(seen) = look(&from.path())?.filter(|_| !from.1.is_empty()) {
                    recorder.keep_special(&seen)?;
                }
                if let Some(seen) = follow(&from.path())?
                    && recorder.reach_of(to)? == Reach::Within
                    && recorder.volume(&seen)?.reach == Reach::Within
                {
                    match recorder.keep_range(&seen, 0..0)? {
                        Some(id) => recorder.note(&Record::Moved(id, to.to_vec()))?,
                        None => {
                            recorder.mark_as_new(&seen)?;
                            // It may have been filled, unseen, while it had no name.
                            if let Some(status) = seen.status()?.filter(|it| it.stx_nlink == 0) {
                                recorder.keep_writing(
                                    Some(seen),
                                    0..0,
                                    Length::Plus(status.stx_size),
                                    None,
                                )?;
                            }
                        }
                    }
                }
                recorder.keep_making(to)
            })
        })
    }

    pub fn before_removing(&mut self, at: At) -> Result<()> {
        self.durably(|recorder| {
            recorder.at_names([at], UndoRecorder::resolve, |recorder, [path]| {
                recorder.meet_at(path)?;
                let Some(seen) = look(path)?.filter(|_| may_change(path)) else { return Ok(()) };
                recorder.keep_range(&seen, ALL)?;
                recorder.keep_if_shared(&seen)?;
                recorder.keep_name(path, Fate::Removed)
            })
        })
    }

    pub fn before_moving(&mut self, from: At, to: At, how: Move) -> Result<()> {
        self.durably(|recorder| {
            recorder.at_names([from, to], UndoRecorder::resolve, |recorder, [from, to]| {
                // Between file systems it will fail.
                if recorder.reach_of(from)? != recorder.reach_of(to)? || !may_change(to) {
                    return Ok(());
                }
                recorder.keep_move(from, to, how)?;
                if how == Move::Exchanging { recorder.keep_move(to, from, how) } else { Ok(()) }
            })
        })
    }

    /// Runs `keep` with the true paths of these names, and again if a directory above one has been moved meanwhile.
    pub(super) fn at_names<const N: usize>(
        &mut self,
        names: [At; N],
        resolve: Resolve,
        mut keep: impl FnMut(&mut UndoRecorder, [&[u8]; N]) -> Result<()>,
    ) -> Result<()> {
        let mut kept = Vec::new();
        loop {
            let paths: Result<Option<Vec<_>>> = names.iter().map(|at| resolve(self, &at.path())).collect();
            let Some(paths) = paths?.filter(|paths| *paths != kept) else { return Ok(()) };
            keep(self, std::array::from_fn(|index| &paths[index][..]))?;
            kept = paths;
        }
    }

    /// The name that opening `path` would find or make, at the end of any symbolic links.
    pub(super) fn follow_links(&mut self, path: &[u8]) -> Result<Option<Vec<u8>>> {
        let mut path = path.to_vec();
        for _ in 0..MOST_LINKS {
            let Some(name) = self.resolve(&path)? else { break };
            path = match fs::readlink(&name[..], Vec::new()) {
                Ok(target) if target.as_bytes().starts_with(b"/") => target.into_bytes(),
                Ok(target) => [parent(&name), b"/", target.as_bytes()].concat(),
                Err(Errno::INVAL) => return Ok(Some(name)),
                failed => return found(failed).map(|_| Some(name)),
            };
        }
        Ok(None)
    }

    fn keep_making(&mut self, path: &[u8]) -> Result<()> {
        if look(path)?.is_none() && may_change(path) { self.keep_name(path, Fate::Made) } else { Ok(()) }
    }

    fn keep_move(&mut self, from: &[u8], to: &[u8], how: Move) -> Result<()> {
        self.meet_at(from)?;
        self.meet_at(to)?;
        // Even with nothing to move, another process may supply it at the last moment.
        let source = look(from)?;
        if source.is_none() && self.reach_of(to)? != Reach::Within {
            return Ok(());
        }
        if let Some(replaced) = look(to)?.filter(|_| how == Move::Replacing) {
            self.keep_range(&replaced, ALL)?;
            self.keep_if_shared(&replaced)?;
        }
        self.keep_name(to, Fate::Made)?;
        if source.as_ref().is_none_or(|it| it.kind.is_dir()) {
            self.mark_name(to, BROUGHT)?;
        }
        let Some(source) = source else {
            // What is supplied may be a directory, with names that get no record here. They are known to be new only if
            // the one that it replaces has been listed.
            let may_be_replaced = how == Move::Replacing && look(to)?.is_some_and(|it| it.kind.is_dir());
            return if may_be_replaced { self.keep_move(to, to, Move::NotReplacing) } else { Ok(()) };
        };
        self.keep_if_shared(&source)?;
        if let Some(id) = self.keep_range(&source, 0..0)? {
            self.note(&Record::Moved(id, to.to_vec()))?;
            self.announce(&source, from, to)?;
        } else {
            self.mark_as_new(&source)?;
        }
        self.keep_name(from, if how == Move::Exchanging { Fate::Changed } else { Fate::Removed })?;
        if source.kind.is_dir() && self.reach_of(from)? == Reach::Within {
            let names = match list(&super::through(source.file.as_fd())) {
                Err(Errno::ACCESS) => {
                    let from = as_path(from).display();
                    return self.note_unseen(format!("the job moved {from}, which it could not list"));
                }
                names => names?,
            };
            for name in names {
                let [from, to] = [from, to].map(|directory| [directory, b"/", &name].concat());
                self.keep_move(&from, &to, Move::NotReplacing)?;
            }
            if self.was_at(from)?.is_some_and(|was| was.is_directory()) {
                self.sync()?;
                self.note(&Record::Listed(from.to_vec()))?;
            }
        }
        Ok(())
    }

    /// What the records say that `path` named at the cut. `None` if it has not been changed.
    pub(super) fn was_at(&mut self, path: &[u8]) -> Result<Option<Was>> {
        let (mut was, mut above) = (None, &b"/"[..]);
        for name in ancestors(path).chain([path]) {
            // In a directory that has been listed, a name without a record is new.
            let is_listed = was.is_some() && self.has(&Record::Listed(above.to_vec()))?;
            (was, above) = (self.recorded(name)?.or(is_listed.then_some(Was::Nothing)), name);
            if name != path && was.as_ref().is_some_and(|was| !was.is_directory()) {
                return Ok(Some(Was::Nothing));
            }
        }
        Ok(was)
    }

    fn recorded(&mut self, path: &[u8]) -> Result<Option<Was>> {
        if !self.names.contains_key(path)
            && let Some(Record::Name(_, was)) = self.get(key_of_name(path))?
        {
            self.names.insert(path.to_vec(), was);
        }
        Ok(self.names.get(path).cloned())
    }

    pub(super) fn keep_name(&mut self, path: &[u8], fate: Fate) -> Result<()> {
        let seen = look(path)?;
        self.note_computer(path, seen.is_some(), fate)?;
        match self.reach_of(path)? {
            Reach::Within if self.was_at(path)?.is_none() => {}
            Reach::Within if fate == Fate::Made => return self.mark_name(path, MADE),
            Reach::Beyond => return self.note_on_own_disk(path, seen.is_some(), fate),
            _ => return Ok(()),
        }
        let was = match (&seen, seen.as_ref().map(|it| it.status()).transpose()?.flatten()) {
            (Some(seen), Some(status)) => {
                let (file, volume) = (seen.file.as_fd(), self.volume(seen)?);
                match seen.kind {
                    FileType::RegularFile => {
                        self.keep_range(seen, 0..0)?;
                        // The name's record makes no sense without the file's.
                        self.sync()?;
                        Was::File(volume.identify(file)?)
                    }
                    FileType::Directory => {
                        Was::Directory(volume.identify(file)?.file, Attributes::of(file, &status)?)
                    }
                    FileType::Symlink => Was::Other(
                        fs::readlinkat(file, c"", Vec::new())?.into_bytes(),
                        Attributes::of(file, &status)?,
                    ),
                    _ => Was::Other(Vec::new(), Attributes::of(file, &status)?),
                }
            }
            _ => {
                let directory = follow(parent(path))?;
                if self.was_at(parent(path))?.is_none() {
                    // The call will fail, unless its directory is made first. That then has a record.
                    let Some(directory) = directory else { return self.mark_name(path, MADE) };
                    if directory.kind.is_dir() {
                        let id = self.volume(&directory)?.identify(directory.file.as_fd())?;
                        self.note(&Record::Entered(parent(path).to_vec(), id.file))?;
                    }
                }
                Was::Nothing
            }
        };
        self.keep_times(parent(path))?;
        let Record::Name(path, was) = self.propose(Record::Name(path.to_vec(), was))? else {
            return Err(Errno::BADMSG);
        };
        self.names.insert(path, was);
        Ok(())
    }

    /// Whoever sets a directory's time gives it a record of its own first. So it is read before that is looked for.
    fn keep_times(&mut self, directory: &[u8]) -> Result<()> {
        if self.has_key(key_of_times(directory))? || self.was_at(directory)?.is_some() {
            return Ok(());
        }
        let seen = look(directory)?.filter(|it| it.kind.is_dir());
        let Some(status) = seen.map(|it| it.status()).transpose()?.flatten() else { return Ok(()) };
        let modified = (status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec);
        let times = Times { modified, changed: Changed::of(&status), names: digest_of_names(directory)? };
        super::refresh(&self.undo_log.path)?;
        if self.was_at(directory)?.is_none() {
            self.put(&Record::Modified(directory.to_vec(), times), [])?;
        }
        Ok(())
    }

    /// In a job of one computer, a roll-back reaches its disks only if it runs there.
    fn note_computer(&mut self, path: &[u8], exists: bool, fate: Fate) -> Result<()> {
        if !self.may_be_remote || self.spans_hosts {
            return Ok(());
        }
        let Some(directory) = follow(parent(path))? else { return Ok(()) };
        if !self.volume(&directory)?.is_own_disk() {
            return Ok(());
        }
        let record = Record::OnComputer(path.to_vec(), crate::computer());
        match (self.undo_log.has(record.key())?, exists, fate) {
            (true, _, Fate::Removed) => found(fs::unlink(self.undo_log.path_of(record.key()))).map(drop),
            (false, false, Fate::Made) if can_be_made(path)? => {
                self.owes_sync = true;
                self.undo_log.put(&record, []).map(drop)
            }
            _ => Ok(()),
        }
    }

    /// A roll-back cannot reach a machine's own disk, and a rank that is resumed on that machine would meet what was
    /// done there. Only what the job has made and removed again does no harm.
    pub(super) fn note_on_own_disk(&mut self, path: &[u8], exists: bool, fate: Fate) -> Result<()> {
        // One such file is enough for a refusal.
        if self.has_noted_own_disk {
            return Ok(());
        }
        let stray = Record::Stray(path.to_vec(), crate::boot_id()?);
        match (self.undo_log.has(stray.key())?, exists, fate) {
            (true, _, Fate::Removed) => found(fs::unlink(self.undo_log.path_of(stray.key()))).map(drop),
            (false, true, _) => {
                self.has_noted_own_disk = true;
                self.note_unseen(format!(
                    "the job changed {} on a machine's own disk",
                    as_path(path).display()
                ))
            }
            // Without its directory the call will fail, unless that is made first. That then has a record.
            (false, false, Fate::Made) if can_be_made(path)? => {
                self.owes_sync = true;
                self.undo_log.put(&stray, []).map(drop)
            }
            _ => Ok(()),
        }
    }
}
