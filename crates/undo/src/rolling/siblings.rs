//! Finds another name of a file that has lost one. Without a link on a shelf, only that brings back the file itself.

use super::past::Past;
use crate::record::{FileId, Names, Was};
use crate::shelf::as_path;
use std::collections::BTreeMap;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::DirEntryExt;
use std::path::Path;

/// The paths in a directory, by their inodes.
type Listing = BTreeMap<u64, Vec<Vec<u8>>>;

impl Past {
    /// Takes a name that is in place, or else looks beside the file's own for one that the job has not touched.
    pub fn find_siblings(&mut self) {
        let mut touched = BTreeMap::<FileId, Vec<&Vec<u8>>>::new();
        for (path, name) in &self.names {
            if let Was::File(id) = name.was {
                touched.entry(id).or_default().push(path);
            }
        }
        let mut listings = BTreeMap::new();
        let mut found = Vec::new();
        for (id, paths) in touched {
            let Some(file) = self.files.get(&id).filter(|it| it.is_old) else { continue };
            let Names::Several(all) = file.original.names else { continue };
            let mut sibling = paths.iter().copied().find(|it| self.stays(file, it));
            // If the job has touched them all, the inode may be another file's by now.
            if sibling.is_none()
                && paths.len() < all as usize
                && let Some(directory) = as_path(&file.original.path).parent()
            {
                let listing = listings.entry(directory).or_insert_with(|| list(directory));
                let mut beside = listing.get(&id.inode).into_iter().flatten();
                sibling = beside.find(|it| !self.names.contains_key(*it) && self.stays(file, it));
            }
            found.push((id, sibling.cloned()));
        }
        for (id, sibling) in found {
            self.files.entry(id).and_modify(|file| file.sibling = sibling);
        }
    }
}

/// One that cannot be listed has no siblings to offer.
fn list(directory: &Path) -> Listing {
    let mut listing = Listing::new();
    for entry in std::fs::read_dir(directory).into_iter().flatten().flatten() {
        listing.entry(entry.ino()).or_default().push(entry.path().into_os_string().into_vec());
    }
    listing
}
