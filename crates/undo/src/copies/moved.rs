//! Ranks find a directory that was moved between two legs by its id. The program may also know it by its old absolute path,
//! which another run may have taken. So such paths are made to follow it, for the rest of the job.
//!
//! ```text
//! JOB/undo/moved   each old path, and where it now leads
//! JOB/undo/above   the id of each directory above a working directory, as the latest leg found them
//! ```

use crate::copies::{AtCut, OpenFile};
use crate::identity::FileId;
use crate::inputs::SEARCH;
use crate::recording::found;
use crate::rollback::past::identify;
use crate::{Error, Undo, as_path, directory, undo_log};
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

impl Moves {
    /// `undo` is [`Undo::directory`]. This does not call the C library, and needs a descriptor only if there are any.
    pub fn read(undo: &[u8]) -> rustix::io::Result<Option<Moves>> {
        read(&as_path(undo).join(MOVED))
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

    /// Call as a leg begins. If a working directory is moved later, this tells whether those above it have moved with it.
    pub fn note_directories_above<'a>(&self, working: impl Iterator<Item = &'a Path>) -> Result<(), Error> {
        let (moves, mut ids) = (self.moves()?, BTreeMap::new());
        for path in working.map(|it| it.as_os_str().as_bytes()) {
            let moved = moves.follow_through_links(path, true);
            let path = as_path(moved.as_deref().unwrap_or(path)).canonicalize().unwrap_or_default();
            for above in path.ancestors().skip(1).map(|it| it.as_os_str().as_bytes()) {
                ids.extend(identify(above)?.map(|(_, id)| (above.to_vec(), id)));
            }
        }
        directory::make(&self.directory).map_err(Error::io("create", &self.directory))?;
        self.replace(ABOVE, &postcard::to_stdvec(&ids).expect("a Vec has room"))
    }

    /// The highest directory that has moved, if `from` is now at `to`.
    fn whole_move<'a>(&self, mut from: &'a Path, mut to: &'a Path) -> Result<[&'a [u8]; 2], Error> {
        let path = self.directory.join(ABOVE);
        let ids: BTreeMap<Vec<u8>, FileId> =
            read(&path).map_err(Error::io("read", path))?.unwrap_or_default();
        while let Some((old, new)) = from.parent().zip(to.parent())
            && old != new
            && from.file_name() == to.file_name()
            && let Some((_, id)) = identify(new.as_os_str().as_bytes())?
            && ids.get(old.as_os_str().as_bytes()) == Some(&id)
        {
            (from, to) = (old, new);
        }
        Ok([from, to].map(|it| it.as_os_str().as_bytes()))
    }

    /// Call once the files are back. Gives each directory among `files` that has been moved since `cut`, from where and to where.
    pub fn note_moves(&self, cut: u64, files: &[OpenFile]) -> Result<Vec<[PathBuf; 2]>, Error> {
        let earlier = self.moves()?;
        let ([known, _], mut new) = (self.as_taken_up(cut, files)?, Moves::default());
        let directories = known.iter().filter(|it| {
            [it.at_cut, it.after_cut].contains(&AtCut::Directory)
                && as_path(&it.path).is_absolute()
                && !(it.is_on_own_disk && self.goes_on_remotely)
        });
        for (from, directory) in BTreeMap::from_iter(directories.map(|it| (&it.path, it))) {
            let is_it = |path: &Path| self.is_at(directory, path);
            if !is_it(as_path(new.follow(from).as_ref().unwrap_or(from)))
                && let Some(to) = self.search_for(as_path(from), directory, SEARCH, is_it)
            {
                let [from, to] = self.whole_move(as_path(from), &to)?;
                new.0.insert(from.into(), to.into());
            }
        }
        // An earlier resume from this archive has noted where the same directories were then.
        let kept = earlier.0.iter().filter(|(from, _)| !known.iter().any(|it| it.path == **from));
        let kept = kept.map(|(from, to)| (from.clone(), new.follow(to).unwrap_or_else(|| to.clone())));
        let all = Moves(kept.chain(new.0.clone()).filter(|(from, to)| from != to).collect());
        if all != earlier {
            self.store_moves(&all)?;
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
}
