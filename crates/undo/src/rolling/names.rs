//! Makes each path name what it named at the cut.

use super::Rolling;
use super::past::Name;
use crate::record::{FileId, Was};
use crate::shelf::as_path;
use crate::{Error, step};
use rustix::fs::{CWD, FileType, Mode};
use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::Path;

impl<'a> Rolling<'a> {
    /// These would otherwise be set aside, and stay there as second names of files that the job goes on using.
    pub(super) fn remove_later_names(&mut self) -> Result<(), Error> {
        for file in self.past.files.values().filter(|it| it.is_old && !it.is_copied && it.is_kept()) {
            for place in &file.places {
                let was_its =
                    self.past.names.get(place).is_some_and(|it| it.was == Was::File(file.original.id));
                let path = as_path(place);
                // Through a new symbolic link it might be a name that the file has always had.
                if !was_its && file.at(place).is_some() && path.canonicalize().is_ok_and(|it| it == path) {
                    step().map_err(Error::io("remove", path))?;
                    // In a protected directory it is merely set aside with that.
                    let _ = fs::remove_file(path);
                    self.unsynced.extend(path.parent().map(Into::into));
                }
            }
        }
        Ok(())
    }

    /// In the order of their paths, so a directory is there before anything is put in it.
    pub(super) fn restore_names(&mut self) -> Result<(), Error> {
        let mut remade = BTreeMap::new();
        for (bytes, name) in &self.past.names {
            let path = as_path(bytes);
            // Even if it is in place: an earlier roll-back may have put it there, and been cut short.
            self.unsynced.extend(path.parent().map(Into::into));
            self.unsynced.extend(name.was.is_directory().then(|| path.into()));
            let found = match fs::symlink_metadata(path) {
                Err(error)
                    if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) =>
                {
                    None
                }
                found => Some(found.map_err(Error::io("look at", path))?),
            };
            if self.is_in_place(bytes, name, found.as_ref()) {
                if let Some(found) = found.filter(|found| found.is_dir() && found.mode() & 0o700 != 0o700) {
                    let _ = fs::set_permissions(path, Permissions::from_mode(found.mode() | 0o700));
                }
                continue;
            }
            if !path.parent().is_some_and(Path::is_dir) {
                continue;
            }
            step().map_err(Error::io("put back", path))?;
            if found.is_some() {
                self.aside.take(path)?;
                self.report.set_aside.insert(path.into());
            }
            let is_lost = matches!(name.was, Was::File(id) if !self.past.files[&id].is_kept());
            if name.was != Was::Nothing && !is_lost {
                self.make(path, &name.was, &mut remade).map_err(Error::io("put back", path))?;
                self.report.put_back.insert(path.into());
            }
        }
        Ok(())
    }

    fn is_in_place(&self, path: &[u8], name: &Name, found: Option<&fs::Metadata>) -> bool {
        let Some(found) = found else { return name.was == Was::Nothing };
        match &name.was {
            Was::Nothing => false,
            Was::File(id) => self.past.files[id].at(path).is_some(),
            Was::Directory { .. } => found.is_dir() && !name.was_vacated,
            Was::Link { target } => fs::read_link(as_path(path)).is_ok_and(|it| it == as_path(target)),
            Was::Special { mode } => found.mode() == *mode,
        }
    }

    /// `remade` has the copies that have been made so far.
    fn make(&mut self, path: &'a Path, was: &Was, remade: &mut BTreeMap<FileId, &'a Path>) -> io::Result<()> {
        step()?;
        match was {
            Was::Nothing => Ok(()),
            Was::Link { target } => symlink(as_path(target), path),
            &Was::Special { mode } => {
                rustix::fs::mknodat(CWD, path, FileType::from_raw_mode(mode), Mode::empty(), 0)?;
                fs::set_permissions(path, Permissions::from_mode(mode & 0o7777))
            }
            Was::Directory { .. } => fs::create_dir(path).and_then(|()| self.mark_as_remade(path)),
            Was::File(id) => {
                let file = &self.past.files[id];
                if let Some(sibling) = &file.sibling {
                    return fs::hard_link(as_path(sibling), path);
                }
                match (remade.get(id), file.links.first()) {
                    (Some(copy), _) => fs::hard_link(copy, path)?,
                    (None, Some(link)) => return fs::hard_link(as_path(link), path),
                    (None, _) => {
                        self.remake(file, path)?;
                        remade.insert(*id, path);
                    }
                }
                self.mark_as_remade(path)
            }
        }
    }

    /// A rank that had the old one open would otherwise take this for a stranger's.
    fn mark_as_remade(&mut self, path: &Path) -> io::Result<()> {
        let (directory, inode) =
            (self.undo.directory.as_os_str().as_bytes(), fs::symlink_metadata(path)?.ino());
        let mark = crate::remade_mark(directory, path.as_os_str().as_bytes(), inode);
        let marks = as_path(&mark).parent().expect("a mark is in a directory");
        fs::create_dir_all(marks)?;
        self.unsynced.insert(marks.into());
        fs::write(as_path(&mark), [])
    }

    /// Last, since one may have been protected against writing.
    pub(super) fn restore_modes_of_directories(&mut self) -> Result<(), Error> {
        for (path, name) in self.past.names.iter().rev() {
            let (path, &Was::Directory { mode }) = (as_path(path), &name.was) else { continue };
            if fs::symlink_metadata(path).is_ok_and(|found| found.mode() & 0o7777 != mode) {
                fs::set_permissions(path, Permissions::from_mode(mode))
                    .map_err(Error::io("put back", path))?;
            }
        }
        Ok(())
    }
}
