//! Looks for the files that no record leads to: those with a hard link that the job has not used, or whose path was
//! out of date. It goes outwards from where each was last seen, and believes nothing but a file's id.

use super::past::{File, Past, identify};
use crate::identity::Generation;
use crate::record::{Id, parent};
use crate::search::{Entry, MOST_ENTRIES, outwards};
use crate::{Error, Undo, as_path};
use rustix::fs::FileType;
use std::collections::BTreeMap;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

impl Past {
    pub fn search(&self, undo: &Undo, files: &mut BTreeMap<Id, File>) -> Result<(), Error> {
        let is_wanted = |file: &File| match file.places.is_empty() {
            // If it had a name that the job has not touched, somebody else has moved it.
            _ if file.names.iter().any(|path| self.is_untouched(path)) => false,
            _ if file.names.is_empty() => true,
            true => file.whole.is_none() || file.has_other_names(),
            false => file.has_other_names() && file.original.id.volume != 0 && self.anchor(file).is_none(),
        };
        // An inode number alone may be a stranger's by now, unless the file is known to exist.
        let can_be_known =
            |file: &File| file.original.id.file.generation != Generation::Unknown || !file.places.is_empty();
        let wanted = files.values_mut().filter(|file| is_wanted(file) && can_be_known(file));
        let mut by_inode = BTreeMap::<u64, Vec<&mut File>>::new();
        let mut starts = Vec::new();
        for file in wanted {
            let start =
                as_path(&file.original.path).ancestors().skip(1).find_map(|it| it.canonicalize().ok());
            starts.extend(start);
            by_inode.entry(file.original.id.file.inode).or_default().push(file);
        }
        let (mut directories, mut seen) = (around(undo, starts), 0);
        while seen < MOST_ENTRIES
            && !by_inode.is_empty()
            && let Some(entries) = directories.next()
        {
            seen += entries.len();
            for Entry { path, inode } in entries {
                for file in by_inode.get_mut(&inode).into_iter().flatten() {
                    let path = path.clone().into_os_string().into_vec();
                    // With no name to spare at the cut, an untouched one is where somebody else has put it.
                    let is_old_name = self.is_untouched(&path);
                    if (!is_old_name || file.has_other_names()) && file.is_at(&path)? {
                        file.names.extend(is_old_name.then(|| path.clone()));
                        file.places.insert(path);
                    }
                }
            }
            by_inode.retain(|_, files| files.iter().any(|file| is_wanted(file)));
        }
        Ok(())
    }

    /// The new names that somebody has moved away with their directory, whatever has its path now. A rank that works in
    /// that directory would find it by its id, and them in it.
    pub fn carried_off(&self, undo: &Undo) -> Result<Vec<Vec<u8>>, Error> {
        let mut wanted = Vec::new();
        for (path, id) in self.entered.iter().filter(|(path, _)| self.is_untouched(path)) {
            // With the dot, a link that was left in its place is followed.
            if identify(&[path, &b"/."[..]].concat())? != Some((FileType::Directory, *id)) {
                wanted.push((&path[..], *id));
            }
        }
        let start = |(path, _): &(&[u8], _)| as_path(path).ancestors().find_map(|it| it.canonicalize().ok());
        let entries = around(undo, wanted.iter().filter_map(start).collect()).flatten();
        let mut names = Vec::new();
        for Entry { path: place, inode } in entries.take(MOST_ENTRIES) {
            let place = place.into_os_string().into_vec();
            let Some(index) = wanted.iter().position(|(_, id)| id.inode == inode) else { continue };
            if identify(&place)? == Some((FileType::Directory, wanted[index].1)) {
                let (directory, _) = wanted.swap_remove(index);
                for path in self.names.keys().filter(|path| parent(path) == directory) {
                    let there = identify(&[&place, &path[directory.len()..]].concat())?;
                    names.extend(there.map(|_| path.clone()));
                }
                if wanted.is_empty() {
                    break;
                }
            }
        }
        Ok(names)
    }
}

/// What Regrow itself has put away is no name of the program's.
fn around(undo: &Undo, starts: Vec<PathBuf>) -> impl Iterator<Item = Vec<Entry>> {
    let own = [undo.directory.clone(), undo.job.join(super::aside::TOP)];
    outwards(starts, own.into_iter().flat_map(|it| it.canonicalize()))
}
