//! Ranks find a directory that was moved between two legs by its id. The program may also know it by its old absolute path,
//! which another run may have taken. So such paths are made to follow it, for the rest of the job.
//!
//! ```text
//! JOB/undo/moved   each old path, and where it now leads
//! ```

use crate::copies::{AtCut, OpenFile};
use crate::inputs::SEARCH;
use crate::recording::found;
use crate::{Error, Undo, as_path, directory, undo_log};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

const MOVED: &str = "moved";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Moves(BTreeMap<Vec<u8>, Vec<u8>>);

impl Moves {
    /// `undo` is [`Undo::directory`]. This does not call the C library, and needs a descriptor only if there are any.
    pub fn read(undo: &[u8]) -> rustix::io::Result<Option<Moves>> {
        let path = as_path(undo).join(MOVED);
        regrow_nfs::refresh(&path);
        let Some(status) = found(rustix::fs::stat(&path))? else { return Ok(None) };
        let bytes = undo_log::read_at(directory::open_unnoticed(&path)?, 0, status.st_size as u64)?;
        postcard::from_bytes(&bytes).map(Some).map_err(|_| Errno::BADMSG)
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
        let mut moved = PathBuf::from_iter(as_path(to).iter().chain(rest)).into_os_string().into_vec();
        moved.extend(path.last().filter(|&&it| it == b'/'));
        Some(moved)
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
                new.0.insert(from.clone(), to.into_os_string().into_vec());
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
