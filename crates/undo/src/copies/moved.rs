//! Ranks find a directory that was moved between two legs by its id. The program may also know it by its old absolute path,
//! which another run may have taken. So such paths are made to follow it, for the rest of the job.
//!
//! ```text
//! JOB/undo/moved   each old path, and where it now leads
//! JOB/undo/above/  a mark for each directory that has been above an open one, named by its id and its path then
//! ```

use crate::copies::OpenFile;
use crate::inputs::SEARCH;
use crate::recording::found;
use crate::rollback::past::identify;
use crate::{Error, Undo, as_path, directory, record, undo_log};
use rustix::fs::{FileType, Stat};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Component, Path, PathBuf};

const MOVED: &str = "moved";
const ABOVE: &str = "above";
/// As many as the kernel follows in one path.
const MOST_LINKS: usize = 40;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Moves(BTreeMap<Vec<u8>, Vec<u8>>);

fn read<T: serde::de::DeserializeOwned>(path: &Path) -> rustix::io::Result<Option<T>> {
    regrow_nfs::refresh(path);
    let Some(status) = found(rustix::fs::stat(path))? else { return Ok(None) };
    let bytes = undo_log::read_at(directory::open_unnoticed(path)?, 0, status.st_size as u64)?;
    postcard::from_bytes(&bytes).map(Some).map_err(|_| Errno::BADMSG)
}

/// An absolute path with its first symbolic link or `..` resolved, if it has one.
fn resolve_once(path: &[u8], with_last: bool) -> Option<Vec<u8>> {
    let (mut parts, mut start) = (as_path(path).components(), PathBuf::new());
    loop {
        let part = parts.next()?;
        if part == Component::ParentDir {
            rustix::fs::stat(start.join(part)).ok()?;
            start.pop();
            break;
        } else if !with_last && !path.ends_with(b"/") && parts.clone().next().is_none()
            || start == Path::new("/proc")
        {
            return None;
        } else if let Ok(target) = rustix::fs::readlink(start.join(part), Vec::new()) {
            start.push(as_path(target.as_bytes()));
            break;
        }
        start.push(part);
    }
    start.extend(parts);
    Some(ending_like(path, start))
}

fn ending_like(original: &[u8], path: PathBuf) -> Vec<u8> {
    let mut path = path.into_os_string().into_vec();
    path.extend(original.last().filter(|&&it| it == b'/'));
    path
}

/// Where a directory is, if a link on its file system has taken a place in its path, which had none. A link elsewhere
/// may only be this computer's way to it.
fn behind_link(path: &Path) -> Option<PathBuf> {
    let device = rustix::fs::stat(path).ok()?.st_dev;
    let is_link = |it: Stat| FileType::from_raw_mode(it.st_mode).is_symlink() && it.st_dev == device;
    path.ancestors().any(|it| rustix::fs::lstat(it).is_ok_and(is_link)).then(|| path.canonicalize().ok())?
}

impl Moves {
    /// `undo` is [`Undo::directory`]. This does not call the C library, and needs a descriptor only if there are any.
    pub fn read(undo: &[u8]) -> rustix::io::Result<Option<Moves>> {
        read(&as_path(undo).join(MOVED))
    }

    /// These moves, and then the `later` ones, whose paths are as these have left them.
    fn then(&self, later: &Moves) -> Moves {
        let mut all = later.0.clone();
        for (from, to) in &self.0 {
            for (inner, new) in &later.0 {
                if let Ok(rest) = as_path(inner).strip_prefix(as_path(to)) {
                    all.insert(ending_like(b"", as_path(from).iter().chain(rest).collect()), new.clone());
                }
            }
        }
        all.extend(self.0.iter().map(|(from, to)| (from.clone(), later.follow(to).unwrap_or(to.clone()))));
        all.retain(|from, to| from != to);
        Moves(all)
    }

    /// Whether a directory now lies above or below an old place of its own. A part of a path may then be meant for either.
    pub fn are_nested(&self) -> bool {
        let mut moves = self.0.iter().map(|(from, to)| (as_path(from), as_path(to)));
        moves.any(|(from, to)| from.starts_with(to) || to.starts_with(from))
    }

    /// Where `path` leads.
    pub fn of(&self, path: &Path) -> PathBuf {
        self.follow(path.as_os_str().as_bytes()).map_or_else(|| path.into(), |it| as_path(&it).into())
    }

    /// The same, if that is elsewhere.
    pub fn follow(&self, path: &[u8]) -> Option<Vec<u8>> {
        let (from, to) = self.0.iter().rfind(|(from, _)| as_path(path).starts_with(as_path(from)))?;
        // A directory may have been moved below an old path, and the program may know its new one too.
        if self.0.values().any(|new| new.len() > from.len() && as_path(path).starts_with(as_path(new))) {
            return None;
        }
        let rest = as_path(path).strip_prefix(as_path(from)).ok()?;
        Some(ending_like(path, as_path(to).iter().chain(rest).collect()))
    }

    /// The same, for a path that may reach an old one through symbolic links. One in its last part counts only `with_last`.
    pub fn follow_through_links(&self, path: &[u8], with_last: bool) -> Option<Vec<u8>> {
        let (mut spelling, mut moved) = (Some(path.to_vec()), None);
        for _ in 0..MOST_LINKS {
            let Some(path) = spelling else { break };
            // A link within the directory may have its old path too.
            let followed = self.follow(&path);
            spelling = resolve_once(followed.as_ref().unwrap_or(&path), with_last);
            moved = followed.or(moved);
        }
        moved
    }

    /// Where the file is that `path` names.
    pub fn through_links(&self, path: &Path) -> PathBuf {
        let moved =
            (!self.0.is_empty()).then(|| self.follow_through_links(path.as_os_str().as_bytes(), true));
        moved.flatten().map_or_else(|| path.into(), |it| as_path(&it).into())
    }
}

impl Undo {
    pub fn moves(&self) -> Result<Moves, Error> {
        let read = Moves::read(self.directory.as_os_str().as_bytes());
        Ok(read.map_err(Error::io("read", self.directory.join(MOVED)))?.unwrap_or_default())
    }

    fn store_moves(&self, moves: &Moves) -> Result<(), Error> {
        self.replace(MOVED, &postcard::to_stdvec(moves).expect("a Vec has room"))
    }

    /// Has paths lead elsewhere, as if the directory had been moved.
    pub fn redirect(&self, from: &Path, to: &Path) -> Result<(), Error> {
        let (mut moves, [from, to]) = (self.moves()?, [from, to].map(|it| it.as_os_str().as_bytes().into()));
        moves.0.insert(from, to);
        self.store_moves(&moves)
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
    fn whole_move<'a>(&self, mut from: &'a Path, mut to: &'a Path) -> Result<[&'a [u8]; 2], Error> {
        while let Some((old, new)) = from.parent().zip(to.parent())
            && old != new
            && from.file_name() == to.file_name()
            && self.has_been_at(new, old)?
        {
            (from, to) = (old, new);
        }
        Ok([from, to].map(|it| it.as_os_str().as_bytes()))
    }

    /// Call once the files are back. Gives each directory among `files` that has been moved since `cut`, or since an earlier
    /// resume from there, from where and to where.
    pub fn note_moves(&self, cut: u64, files: &[OpenFile]) -> Result<Vec<[PathBuf; 2]>, Error> {
        let earlier = self.moves()?;
        let ([known, _], mut new) = (self.as_taken_up(cut, files)?, Moves::default());
        let directories = known
            .iter()
            .filter(|it| it.is_directory_outside_job() && !(it.is_on_own_disk && self.goes_on_remotely));
        for (from, directory) in
            BTreeMap::from_iter(directories.map(|it| (earlier.of(as_path(&it.path)), it)))
        {
            let is_it = |path: &Path| self.is_at(directory, path);
            let expected = new.of(&from);
            let to = if is_it(&expected) {
                behind_link(&expected)
            } else {
                let at_cut = Some(as_path(&directory.path).to_owned()).filter(|it| is_it(it));
                at_cut.or_else(|| self.search_for(&from, directory, SEARCH, is_it))
            };
            if let Some(to) = to {
                self.note_directories_above(&to)?;
                let [from, to] = self.whole_move(&from, &to)?;
                new.0.insert(from.into(), to.into());
            }
        }
        if !new.0.is_empty() {
            self.store_moves(&earlier.then(&new))?;
        }
        Ok(new.0.iter().map(|(from, to)| [from, to].map(|it| as_path(it).into())).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_and_new_paths_both_lead_to_a_directory_that_was_moved_up_or_down() {
        for (from, to) in [("/bay", "/bay/first"), ("/bay/first", "/bay"), ("/bay", "/bay2")] {
            let moves = Moves([(from.into(), to.into())].into());
            for top in [from, to] {
                assert_eq!(moves.of(&Path::new(top).join("log")), Path::new(to).join("log"));
            }
        }
    }

    #[test]
    fn every_path_that_a_directory_has_had_leads_to_it_after_several_moves() {
        let one = |from: &str, to: &str| Moves([(from.into(), to.into())].into());
        let moves = one("/project", "/renamed").then(&one("/renamed/run", "/renamed/first"));
        for old in ["/project/run/log", "/renamed/run/log", "/project/first/log"] {
            assert_eq!(moves.of(old.as_ref()), Path::new("/renamed/first/log"));
        }
        let back = moves.then(&one("/renamed", "/project"));
        for old in ["/project/run/log", "/renamed/run/log", "/renamed/first/log", "/project/first/log"] {
            assert_eq!(back.of(old.as_ref()), Path::new("/project/first/log"));
        }
    }
}
