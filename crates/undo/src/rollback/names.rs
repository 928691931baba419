//! Makes each path name what it named at the cut.

use super::Rolling;
use super::past::{Name, identify};
use crate::attributes::Time;
use crate::identity::FileId;
use crate::record::{Id, Was, digest_of_names, parent};
use crate::{Error, as_path, step};
use regrow_nfs::OpenFresh;
use rustix::fs::{CWD, FileType, Mode};
use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, symlink};
use std::path::Path;

impl Rolling<'_> {
    /// These would otherwise be set aside, and stay there as further names of files that the job goes on using.
    pub(super) fn remove_later_names(&mut self) -> Result<(), Error> {
        for (&id, file) in &self.past.files {
            for place in file.places.iter().filter(|it| !self.past.stays(file, it)) {
                let path = as_path(place);
                // Through a new symbolic link it might be a name that the file has always had.
                if path != self.undo.held(id)
                    && !self.past.is_untouched(place)
                    && path.canonicalize().is_ok_and(|it| it == path)
                {
                    step().map_err(Error::io("remove", path))?;
                    // The job may have protected the directory. If somebody else has, the name is merely set aside.
                    if !self.past.is_untouched(parent(place)) {
                        let _ = super::aside::unprotect(as_path(parent(place)));
                    }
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
            let (path, found) = (as_path(bytes), identify(bytes)?.map(|(kind, _)| kind));
            // Even if it is in place: an earlier roll-back may have put it there, and been cut short.
            self.unsynced.extend(path.parent().map(Into::into));
            self.unsynced.extend(name.was.is_directory().then(|| path.into()));
            if self.is_in_place(bytes, name, found) {
                let _ = name.was.is_directory().then(|| super::aside::unprotect(path));
            } else if path.parent().is_some_and(Path::is_dir) {
                step().map_err(Error::io("put back", path))?;
                if found.is_some() {
                    self.aside.take(path)?;
                    self.report.set_aside.insert(path.into());
                }
                if self.make(path, &name.was, &mut remade).map_err(Error::io("put back", path))? {
                    self.report.put_back.insert(path.into());
                }
            }
        }
        Ok(())
    }

    fn is_in_place(&self, path: &[u8], name: &Name, found: Option<FileType>) -> bool {
        match &name.was {
            Was::Nothing => found.is_none(),
            Was::File(id) => self.past.stays(&self.past.files[id], path) && found.is_some(),
            Was::Directory(..) => found == Some(FileType::Directory) && !name.is_cleared,
            Was::Other(target, attributes) => {
                // Its other names may have had another owner.
                let is_shared = |it: fs::Metadata| it.nlink() > 1 && (it.uid(), it.gid()) != attributes.owner;
                found == Some(attributes.kind())
                    && !regrow_nfs::symlink_metadata(as_path(path)).is_ok_and(is_shared)
                    && regrow_nfs::read_link(as_path(path)).unwrap_or_default().as_os_str().as_bytes()
                        == target
            }
        }
    }

    /// Says whether there was anything to make. `remade` has the copies that have been made so far.
    fn make<'a>(&self, path: &'a Path, was: &Was, remade: &mut BTreeMap<Id, &'a Path>) -> io::Result<bool> {
        step()?;
        match was {
            Was::Nothing => return Ok(false),
            // A directory or a file gets its mode last. Whoever could open one meanwhile would keep it open.
            Was::Directory(..) => fs::DirBuilder::new().mode(0o700).create(path)?,
            Was::Other(target, _) if !target.is_empty() => symlink(as_path(target), path)?,
            Was::Other(_, attributes) => rustix::fs::mknodat(CWD, path, attributes.kind(), Mode::empty(), 0)?,
            Was::File(id) => {
                let (file, held) = (&self.past.files[id], self.undo.held(*id));
                let held = Some(&*held).filter(|_| !file.places.is_empty());
                match self.past.anchor(file).map(as_path).or(held).or(remade.get(id).copied()) {
                    Some(itself) => fs::hard_link(itself, path)?,
                    None if file.whole.is_none() => return Ok(false),
                    None => {
                        let made =
                            fs::File::options().write(true).create_new(true).mode(0o600).open_fresh(path)?;
                        self.fill(file, &made)?;
                        remade.insert(*id, path);
                    }
                }
            }
        }
        Ok(true)
    }

    /// Last and from the bottom up, since a directory may have been protected against writing.
    pub(super) fn finish_names(&mut self) -> Result<(), Error> {
        for (path, name) in self.past.names.iter().rev() {
            let Some((_, now)) = identify(path)? else { continue };
            let path = as_path(path);
            match name.was {
                Was::File(Id { file: then, .. }) | Was::Directory(then, _) if then != now => {
                    self.mark_as_remade(then, now).map_err(Error::io("put back", path))?;
                }
                _ => {}
            }
            if let Was::Directory(_, attributes) | Was::Other(_, attributes) = &name.was {
                attributes.restore(path).map_err(Error::io("put back", path))?;
                self.changed.insert(path, attributes.changed);
            }
        }
        Ok(())
    }

    /// Whether a file was born in the directory after that time, under a name that the job has not changed.
    fn has_strangers_file(&self, directory: &Path, (seconds, nanoseconds): Time) -> bool {
        let since = std::time::UNIX_EPOCH + std::time::Duration::new(seconds.max(0) as u64, nanoseconds);
        regrow_nfs::read_dir(directory).into_iter().flatten().flatten().any(|entry| {
            !self.past.names.contains_key(entry.path().as_os_str().as_bytes())
                && entry
                    .metadata()
                    .is_ok_and(|it| it.is_file() && it.created().is_ok_and(|born| born > since))
        })
    }

    /// After every name in them is back. One in which somebody else has made, removed or replaced a name must still show that.
    pub(super) fn restore_times_of_directories(&mut self) -> Result<(), Error> {
        for (bytes, times) in &self.past.modified {
            let (path, names) = (as_path(bytes), || digest_of_names(bytes));
            if identify(bytes)?.is_some_and(|(kind, _)| kind.is_dir())
                && (times.names.is_none() || times.names == names().map_err(Error::io("read", path))?)
                && !(times.names.is_some() && self.has_strangers_file(path, times.changed.time))
            {
                step().map_err(Error::io("put back", path))?;
                crate::attributes::set_modified(path, times.modified);
                self.unsynced.insert(path.into());
                self.changed.insert(path, times.changed);
            }
        }
        Ok(())
    }

    /// A rank that had the old one open would otherwise take this for a stranger's.
    fn mark_as_remade(&mut self, then: FileId, now: FileId) -> io::Result<()> {
        let mark = crate::remade_mark(&self.undo.directory, now);
        let marks = mark.parent().expect("a mark is in a directory");
        fs::create_dir_all(marks)?;
        self.unsynced.extend([marks.into(), self.undo.directory.clone()]);
        fs::File::create(
            crate::remade_mark(&self.undo.directory, then).with_extension(crate::HAS_SUCCESSOR),
        )?;
        fs::write(&mark, postcard::to_stdvec(&then).expect("a Vec has room"))?;
        crate::sync(&mark)
    }
}
