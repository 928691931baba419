//! Finds another name of a file that has lost one. Without a link on a shelf, only that brings back the file itself.

use super::past::{File, Past};
use crate::record::{FileId, Names, Was};
use crate::shelf::as_path;
use std::collections::BTreeMap;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::DirEntryExt;
use std::path::Path;

/// The paths in a directory, by their inodes.
type Listing = BTreeMap<u64, Vec<Vec<u8>>>;

impl Past {
    /// Looks beside each file's own name, for one that the job has not touched.
    pub fn find_siblings(&mut self) {
        let mut touched = BTreeMap::<FileId, u32>::new();
        for name in self.names.values() {
            if let Was::File(id) = name.was {
                *touched.entry(id).or_default() += 1;
            }
        }
        let mut listings = BTreeMap::new();
        let mut found = Vec::new();
        for (id, count) in touched {
            // If the job has touched them all, the inode may be another file's by now.
            let has_more = |file: &&File| matches!(file.original.names, Names::Several(all) if count < all);
            let Some(file) = self.files.get(&id).filter(has_more) else { continue };
            let Some(directory) = as_path(&file.original.path).parent() else { continue };
            let listing = listings.entry(directory).or_insert_with(|| list(directory));
            let mut paths = listing.get(&id.inode).into_iter().flatten();
            found.push((id, paths.find(|it| !self.names.contains_key(*it) && self.stays(file, it)).cloned()));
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
