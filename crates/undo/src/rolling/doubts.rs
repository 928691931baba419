//! What a roll-back would leave otherwise than at the cut, found before anything is touched.

use super::past::{File, Past};
use crate::Error;
use crate::record::{FileId, Names, Was};
use crate::shelf::as_path;
use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::ffi::OsStrExt;

/// What to do about changes that cannot be taken back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OnDoubt {
    Refuse,
    /// The user has accepted that the job may meet files from its future.
    GoOn,
}

impl Past {
    pub fn check_doubts(&self, on_doubt: OnDoubt) -> Result<(), Error> {
        let doubts = self.doubts();
        if doubts.is_empty() || on_doubt == OnDoubt::GoOn { Ok(()) } else { Err(Error::Doubtful(doubts)) }
    }

    /// Each continues "after the archive".
    pub fn doubts(&self) -> BTreeSet<String> {
        let mut doubts = self.unseen.clone();
        let mut gone = BTreeSet::new();
        let mut displaced = BTreeMap::<FileId, u32>::new();
        for (path, name) in self.names.iter().filter(|(_, name)| name.was != Was::Nothing) {
            if !self.will_have_directory(path) {
                gone.insert(path);
            }
            if let Was::File(id) = name.was
                && !self.stays(&self.files[&id], path)
            {
                *displaced.entry(id).or_default() += 1;
                if !self.files[&id].is_kept() && self.files[&id].find().is_none() {
                    gone.insert(path);
                }
            }
        }
        for (id, file) in &self.files {
            let (home, path) = (&file.original.path, as_path(&file.original.path).display());
            if file.is_old && !self.names.contains_key(home) && file.at(home).is_none() {
                gone.insert(home);
            }
            match (file.original.names, displaced.get(id)) {
                (Names::Unknown, _) => doubts.insert(format!(
                    "the job changed a file that had been moved from {path} while it was open"
                )),
                (Names::Several(all), Some(&some)) if some < all && comes_back_as_copy(file) => doubts
                    .insert(format!(
                        "the job parted {path} from its other hard links, which cannot be found"
                    )),
                _ => false,
            };
        }
        doubts.extend(gone.into_iter().map(|path| {
            format!("the job changed {}, which has since been moved or deleted", as_path(path).display())
        }));
        doubts
    }

    fn will_have_directory(&self, path: &[u8]) -> bool {
        as_path(path)
            .parent()
            .is_none_or(|it| self.names.contains_key(it.as_os_str().as_bytes()) || it.is_dir())
    }
}

/// Only on the job directory's file system can a link hold it meanwhile.
fn comes_back_as_copy(file: &File) -> bool {
    file.sibling.is_none() && (file.is_copied || file.original.id.volume != 0)
}
