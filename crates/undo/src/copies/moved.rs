//! **A path means what is there now.** Ranks find a directory that has been moved by its id, but the program may know it
//! by its old path too, which another run may have taken. So a job goes on only while each path that it has known a
//! directory by leads there. A symbolic link will do.
//!
//! An archive has those paths, but for the ones from before a move that a rank has noticed:
//!
//! ```text
//! JOB/undo/places  where the programs were started, and the links that earlier resumes have relied on
//! JOB/undo/above/  a mark for each directory that has been above an open one, named by its id and its path then
//! ```

use crate::copies::OpenFile;
use crate::identity::FileId;
use crate::inputs::{SEARCH, open_fresh};
use crate::rollback::past::identify;
use crate::{Error, Undo, as_path, directory, record, redirects};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

const PLACES: &str = "places";
const ABOVE: &str = "above";

/// A path that no longer leads to the job's directory.
pub struct Displaced {
    pub old: PathBuf,
    /// Where that is now, if it has been found.
    pub new: Option<PathBuf>,
}

/// The directory to which a path led when the latest leg began.
#[derive(Serialize, Deserialize)]
struct Place {
    id: FileId,
    /// Without links. A copy of the directory is known only by this.
    target: OsString,
}

fn id_at(path: &Path) -> Option<FileId> {
    FileId::of(open_fresh(path, rustix::fs::OFlags::PATH)?.as_fd()).ok()
}

fn links_in<'a>(paths: impl Iterator<Item = &'a Path>) -> impl Iterator<Item = &'a Path> {
    let parts = BTreeSet::from_iter(paths.flat_map(Path::ancestors));
    parts.into_iter().filter(|it| regrow_nfs::read_link(it).is_ok())
}

impl Undo {
    /// The highest directory that is not where the job would seek it. `files` are those of archive `cut`, and the job
    /// directory was at `home`. If they `are_copies`, whatever has a directory's path stands for it.
    pub fn first_displaced(
        &self,
        cut: u64,
        files: &[OpenFile],
        are_copies: bool,
        home: Option<&Path>,
    ) -> Result<Option<Displaced>, Error> {
        let known = if are_copies { files.to_vec() } else { self.as_taken_up(cut, files)?[0].clone() };
        let directories = self.directories_among(&known);
        let is_in_place = |path: &Path, directory| match are_copies {
            true => id_at(path).is_some(),
            false => self.is_at(directory, path),
        };
        let astray = Vec::from_iter(directories.iter().filter(|(path, it)| !is_in_place(path, it)));
        let past = if are_copies || astray.is_empty() { None } else { self.past_at(cut)? };
        for (old, directory) in astray {
            // What the job has renamed or removed since is put back.
            let is_changed = |path: &Path| {
                past.as_ref().is_some_and(|past| past.names.contains_key(path.as_os_str().as_bytes()))
            };
            if old.ancestors().any(is_changed) {
                continue;
            }
            // A daemon makes a directory for temporary files again, and another computer's own disk cannot be seen.
            let is_needed = !self.is_temporary(old) && !directory.is_on_own_disk;
            let search = || self.search_for(old, directory, SEARCH, |it| self.is_at(directory, it));
            let new = match are_copies {
                true => home.and_then(|home| self.copy_beside_job(old, home)),
                false => search(),
            };
            match new {
                Some(new) => return self.whole_move(old, &new).map(Some),
                None if is_needed => return Ok(Some(Displaced { old: old.clone(), new: None })),
                None => {}
            }
        }
        self.first_place_left(directories.keys(), are_copies)
    }

    /// The same among the places that no archive need have. Only a move of what is `in_use`, or above that, counts.
    fn first_place_left<'a>(
        &'a self,
        in_use: impl Iterator<Item = &'a PathBuf>,
        are_copies: bool,
    ) -> Result<Option<Displaced>, Error> {
        let in_use = Vec::from_iter(in_use.chain([&self.job]).flat_map(|it| it.canonicalize()));
        let in_use = BTreeSet::from_iter(in_use.iter().flat_map(|it| it.ancestors()));
        for (old, place) in self.places()? {
            let (old, target) = (Path::new(&old), Path::new(&place.target));
            let is_it = |path: &Path| id_at(path).is_some_and(|now| self.stands_for(now, place.id));
            let new = match are_copies {
                _ if is_it(old) => None,
                true => id_at(target).filter(|&it| Some(it) != id_at(old)).map(|_| target),
                false => in_use.iter().copied().find(|it| is_it(it)),
            };
            if let Some(new) = new {
                return self.whole_move(old, new).map(Some);
            }
        }
        Ok(None)
    }

    /// By their paths, as far as this computer can tell.
    fn directories_among<'a>(&self, files: &'a [OpenFile]) -> BTreeMap<PathBuf, &'a OpenFile> {
        let is_seen = |it: &&OpenFile| !(it.is_on_own_disk && self.goes_on_remotely);
        let directories = files.iter().filter(|it| it.is_directory_outside_job()).filter(is_seen);
        directories.map(|it| (as_path(&it.path).to_owned(), it)).collect()
    }

    fn is_temporary(&self, path: &Path) -> bool {
        let around = self.places.iter().filter(|(place, _)| path.starts_with(place));
        around.max_by_key(|(place, is_cwd)| (place.components().count(), is_cwd)).is_some_and(|it| !it.1)
    }

    /// What lies to the job directory as `path` lay to its `home`.
    fn copy_beside_job(&self, path: &Path, home: &Path) -> Option<PathBuf> {
        let (both, job) = (path.ancestors().find(|it| home.starts_with(it))?, self.job.canonicalize().ok()?);
        let top = job.ancestors().nth(home.strip_prefix(both).ok()?.iter().count())?;
        Some(PathBuf::from_iter(top.iter().chain(path.strip_prefix(both).ok()?))).filter(|it| it.is_dir())
    }

    /// Whether `path` is this one's directory, and has only what is put there as a job is made.
    pub fn is_unused_at(&self, path: &Path) -> std::io::Result<bool> {
        let is_places =
            |entry: std::io::Result<std::fs::DirEntry>| entry.is_ok_and(|it| it.file_name() == PLACES);
        Ok(path == self.directory && regrow_nfs::read_dir(path)?.all(is_places))
    }

    fn places(&self) -> Result<BTreeMap<OsString, Place>, Error> {
        let path = self.directory.join(PLACES);
        Ok(redirects::decode(&path).map_err(Error::io("read", &path))?.unwrap_or_default())
    }

    /// Call as a leg begins. Each of these `paths`, each link on their way, and all that has been noted before must go on
    /// leading to what it does now.
    pub fn note_places<'a>(&self, paths: impl Iterator<Item = &'a Path>) -> Result<(), Error> {
        let (mut places, paths) = (self.places()?, Vec::from_iter(paths));
        let new = links_in(paths.iter().copied()).chain(paths.iter().copied());
        for path in BTreeSet::from_iter(places.keys().cloned().chain(new.map(Into::into))) {
            if let (Some(id), Ok(target)) = (id_at(path.as_ref()), Path::new(&path).canonicalize()) {
                places.insert(path, Place { id, target: target.into() });
            }
        }
        directory::make(&self.directory).map_err(Error::io("create", &self.directory))?;
        self.replace(PLACES, &postcard::to_stdvec(&places).expect("a Vec has room"))
    }

    /// Call once the files are back. The next archive will have the paths behind the links.
    pub fn note_links(&self, files: &[OpenFile]) -> Result<(), Error> {
        let directories = self.directories_among(files);
        self.note_places(links_in(directories.keys().map(PathBuf::as_path)))
    }

    /// The mark which says that the directory now at `present` has been at `path`.
    fn mark_of_place(&self, present: &Path, path: &Path) -> Result<Option<PathBuf>, Error> {
        let id = identify(present.as_os_str().as_bytes())?.map(|(_, id)| id);
        Ok(id.map(|id| self.directory.join(format!("{ABOVE}/{:032x}", record::digest(&(id, path))))))
    }

    pub(super) fn has_been_at(&self, present: &Path, path: &Path) -> Result<bool, Error> {
        Ok(self.mark_of_place(present, path)?.is_some_and(regrow_nfs::exists))
    }

    /// If `open` is moved later, this tells whether the directories above it have moved with it.
    pub(super) fn note_directories_above(&self, open: &Path) -> Result<(), Error> {
        let marks = self.directory.join(ABOVE);
        for above in open.ancestors().skip(1) {
            if let Some(mark) = self.mark_of_place(above, above)?.filter(|it| !regrow_nfs::exists(it)) {
                let make = || {
                    directory::make(&self.directory).and_then(|_| directory::make(&marks))?;
                    std::fs::write(&mark, "")?;
                    crate::sync(&marks).and_then(|()| crate::sync(&self.directory))
                };
                make().map_err(Error::io("create", &mark))?;
            }
        }
        Ok(())
    }

    /// The highest directory that has moved, if `from` is now at `to`.
    fn whole_move<'a>(&self, mut from: &'a Path, mut to: &'a Path) -> Result<Displaced, Error> {
        while let Some((old, new)) = from.parent().zip(to.parent())
            && id_at(old) != id_at(new)
            && from.file_name() == to.file_name()
            && self.has_been_at(new, old)?
        {
            (from, to) = (old, new);
        }
        Ok(Displaced { old: from.into(), new: Some(to.into()) })
    }
}
