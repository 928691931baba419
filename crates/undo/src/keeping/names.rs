//! The records of what paths named.
//!
//! Moving a directory counts as moving everything in it. That is slow for a large one, and it is what lets a record be
//! found by its path alone, with no history of renames to put in order.

use super::Keeper;
use super::looking::{At, Reach, examine, glance, kind_of, parent};
use crate::record::{Record, Subject, Was, ancestors};
use crate::shelf::list;
use rustix::fs::{self, Access, CWD, FileType, Mode, OFlags, Statx};
use rustix::io::{Errno, Result};
use std::os::fd::{AsFd, OwnedFd};

/// A name that the job tries for in vain may be somebody else's by the time of a roll-back.
fn may_change(path: &[u8]) -> bool {
    !matches!(fs::access(parent(path), Access::WRITE_OK), Err(Errno::ACCESS | Errno::ROFS))
}

/// What `path` itself is, with a descriptor that gives no access.
pub(super) fn look(path: &[u8]) -> Result<(FileType, Statx, OwnedFd)> {
    // An NFS client believes what it last saw of a name until it has asked about the directory.
    let _ = examine(At(CWD, parent(path)));
    let file = fs::open(path, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?;
    let status = examine(At(file.as_fd(), b""))?;
    Ok((kind_of(&status), status, file))
}

impl Keeper {
    /// A name is about to be made, unless it exists.
    pub fn before_making(&mut self, at: At) -> Result<()> {
        self.before_making_at(at.resolve())
    }

    /// The same for `open`, which follows symbolic links.
    pub fn before_creating(&mut self, at: At) -> Result<()> {
        self.before_making_at(at.follow())
    }

    fn before_making_at(&mut self, path: Option<Vec<u8>>) -> Result<()> {
        match path.filter(|path| look(path).is_err() && may_change(path)) {
            Some(path) => self.durably(|keeper| keeper.keep_name(&path)),
            None => Ok(()),
        }
    }

    pub fn before_removing(&mut self, at: At) -> Result<()> {
        match at.resolve().filter(|path| may_change(path)) {
            Some(path) => self.durably(|keeper| {
                keeper.meet_at(&path)?;
                if look(&path).is_ok() { keeper.keep_loss(&path) } else { Ok(()) }
            }),
            None => Ok(()),
        }
    }

    pub fn before_moving(&mut self, from: At, to: At) -> Result<()> {
        match from.resolve().zip(to.resolve()) {
            Some((from, to)) => self.durably(|keeper| keeper.keep_move(from, to)),
            None => Ok(()),
        }
    }

    fn keep_loss(&mut self, path: &[u8]) -> Result<()> {
        if let Ok((FileType::RegularFile, _, file)) = look(path) {
            self.keep_whole(file.as_fd())?;
        }
        self.keep_name(path)
    }

    /// There is nothing to move there, unless another process supplies it at the last moment.
    fn keep_in_case(&mut self, to: &[u8]) -> Result<()> {
        if !may_change(to) || self.reach_of(to)? != Reach::Within {
            return Ok(());
        }
        if let Ok((FileType::RegularFile, _, file)) = look(to) {
            self.keep_unnoticed(file.as_fd())?;
        }
        self.keep_name(to)
    }

    fn keep_move(&mut self, from: Vec<u8>, to: Vec<u8>) -> Result<()> {
        let mut moves = vec![(from, to)];
        while let Some((from, to)) = moves.pop() {
            self.meet_at(&from)?;
            self.meet_at(&to)?;
            let source = look(&from);
            if source.is_err() {
                self.keep_in_case(&to)?;
                continue;
            }
            self.keep_loss(&to)?;
            let under =
                |name: Vec<u8>| ([&from, &b"/"[..], &name].concat(), [&to, &b"/"[..], &name].concat());
            match source {
                Ok((FileType::RegularFile, _, file)) => self.keep_track(file.as_fd(), &from, &to)?,
                Ok((FileType::Directory, ..)) => match list(&from) {
                    Ok(names) => moves.extend(names.into_iter().map(under)),
                    Err(_) => {
                        let from = String::from_utf8_lossy(&from);
                        self.note_unseen(format!("the job moved {from}, which it could not list"))?;
                    }
                },
                _ => {}
            }
            self.keep_name(&from)?;
        }
        Ok(())
    }

    /// What the records say that `path` named at the cut. `None` if it has not been changed.
    pub(super) fn was_at(&mut self, path: &[u8]) -> Result<Option<Was>> {
        for ancestor in ancestors(path) {
            if self.recorded(ancestor)?.is_some_and(|was| !was.is_directory()) {
                return Ok(Some(Was::Nothing));
            }
        }
        self.recorded(path)
    }

    fn recorded(&mut self, path: &[u8]) -> Result<Option<Was>> {
        if !self.names.contains_key(path)
            && let Some(Record::Name { was, .. }) = self.get(Subject::Name(path))?
        {
            self.names.insert(path.to_vec(), was);
        }
        Ok(self.names.get(path).cloned())
    }

    pub(super) fn keep_name(&mut self, path: &[u8]) -> Result<()> {
        if self.was_at(path)?.is_some() {
            return Ok(());
        }
        // What is moved with a directory has no directory to go to yet.
        let directory = ancestors(path).filter_map(|it| Some((glance(At(CWD, it)).ok()?, it))).last();
        let (status, directory) =
            directory.map_or_else(|| glance(At(CWD, parent(path))).map(|it| (it, path)), Ok)?;
        let volume = self.volume(&status, || directory.to_vec())?;
        if self.admit(volume, || path.to_vec())?.is_none() {
            return Ok(());
        }
        let Some(was) = self.look_and_keep(path)? else { return Ok(()) };
        let Record::Name { was, .. } = self.put(&Record::Name { path: path.to_vec(), was }, &[])? else {
            return Err(Errno::BADMSG);
        };
        self.names.insert(path.to_vec(), was);
        Ok(())
    }

    /// `None` if the program will not be able to change it either.
    fn look_and_keep(&mut self, path: &[u8]) -> Result<Option<Was>> {
        let (kind, status, file) = match look(path) {
            Err(Errno::NOENT | Errno::NOTDIR | Errno::STALE) => return Ok(Some(Was::Nothing)),
            Err(Errno::ACCESS | Errno::NAMETOOLONG | Errno::LOOP) => return Ok(None),
            found => found?,
        };
        let mode = u32::from(status.stx_mode);
        Ok(match kind {
            FileType::RegularFile => {
                self.keep_range(file.as_fd(), 0..0)?;
                // The name's record makes no sense without the file's.
                self.sync()?;
                let volume = self.volume(&status, || path.to_vec())?;
                self.admit(volume, || path.to_vec())?.map(|volume| Was::File(volume.identify(&status)))
            }
            FileType::Directory => Some(Was::Directory { mode: mode & 0o7777 }),
            FileType::Symlink => {
                Some(Was::Link { target: fs::readlinkat(&file, c"", Vec::new())?.into_bytes() })
            }
            _ => Some(Was::Special { mode }),
        })
    }
}
