//! Finds what somebody else has added to a file that the job has appended to, or to a directory that it has made.

use super::past::{Past, identify};
use crate::identity::FileId;
use crate::keeping::shares::{APPENDED, BROUGHT, GROWN, LOADING, MADE, appended, key_of_share};
use crate::record::{Key, Was, key_of_name};
use crate::{Error, Undo, as_path, directory};
use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt};

/// What the marks of every shelf say, by the keys of files and of names.
#[derive(Default)]
struct Shares {
    growth: BTreeMap<Key, u64>,
    /// Where the dynamic loader may have begun to write.
    loading: BTreeMap<Key, BTreeSet<u64>>,
    made: BTreeSet<Key>,
    brought: BTreeSet<Key>,
}

impl Shares {
    fn add(&mut self, mark: &[u8]) -> Option<()> {
        let parts = Vec::from_iter(str::from_utf8(mark).ok()?.split('.'));
        let key = Key::from_str_radix(parts[0], 16).ok()?;
        match parts[1..] {
            [_, len, APPENDED] => {
                let sum = self.growth.entry(key).or_default();
                *sum = sum.saturating_add(len.parse().ok()?);
            }
            [GROWN] => _ = self.growth.insert(key, u64::MAX),
            [_, len, LOADING] => _ = self.loading.entry(key).or_default().insert(len.parse().ok()?),
            [MADE] => _ = self.made.insert(key),
            [BROUGHT] => _ = self.brought.insert(key),
            _ => {}
        }
        Some(())
    }

    /// Its mark also stays if `exec` fails, or if somebody else appends just then.
    fn has_loader_written(&self, id: FileId, path: &[u8]) -> bool {
        let words = [
            "ld.so",
            "no version information",
            "(required by",
            "while loading shared",
            "symbol lookup",
            "re-linking",
        ];
        let has_words = |&at: &u64| {
            let mut bytes = vec![0; 1 << 16];
            let len = std::fs::File::open(as_path(path)).and_then(|file| file.read_at(&mut bytes, at));
            let text = String::from_utf8_lossy(&bytes[..len.unwrap_or(0)]).to_lowercase();
            words.iter().any(|word| text.contains(word))
        };
        self.loading.get(&key_of_share(id)).is_some_and(|starts| starts.iter().any(has_words))
    }
}

/// The kernel or a file system's client makes these for the job, with no call.
fn is_made_by_system(path: &[u8]) -> bool {
    let name = path.rsplit(|&byte| byte == b'/').next().unwrap_or_default();
    crate::keeping::is_hidden(path) || name == b"core" || name.starts_with(b"core.")
}

impl Past {
    /// A file that has come back with another inode is a new one to the records, and all that it holds is the job's.
    pub fn mark_remade(&self) -> Result<(), Error> {
        let marks = self.shelves[0].marks();
        for (old, file) in &self.files {
            for path in &file.names {
                if let Some((_, id)) = identify(path)?.filter(|it| it.1 != old.file) {
                    let mark = format!("{:032x}.{}", key_of_share(id), appended(0, file.original.len));
                    // Without it a later resume may be refused, which is no reason to refuse this one.
                    let _ = directory::make(&marks).and_then(|_| rustix::fs::symlink("-", marks.join(mark)));
                }
            }
        }
        Ok(())
    }

    /// Each continues "after the archive".
    pub fn added_by_others(&self, undo: &Undo) -> Result<BTreeSet<String>, Error> {
        let (mut shares, mut doubts) = (Shares::default(), BTreeSet::new());
        for shelf in &self.shelves {
            let marks = directory::list(&shelf.marks()).map_err(Error::io("read", shelf.marks()))?;
            marks.iter().for_each(|mark| _ = shares.add(mark));
        }
        // A launcher leaves no marks. The last one has probably printed where this one does, as in a batch job.
        for output in [std::io::stdout().as_fd(), std::io::stderr().as_fd()] {
            shares.growth.extend(FileId::of(output).map(|id| (key_of_share(id), u64::MAX)));
        }
        // A file server has a mark before the change is made, and so has one disk's journal. Another disk may not.
        let job = std::fs::File::open(&undo.job).map_err(Error::io("look at", &undo.job))?;
        let device = job.metadata().ok().filter(|_| crate::is_on_own_disk(job.as_fd())).map(|it| it.dev());
        let look = |path: &[u8]| {
            as_path(path).symlink_metadata().ok().filter(|it| device.is_none_or(|device| device == it.dev()))
        };
        for (&id, file) in &self.files {
            // One that is kept whole may have been written anew.
            let Some(place) = file.places.first().filter(|_| file.whole.is_none()) else { continue };
            let most =
                file.original.len.saturating_add(*shares.growth.get(&key_of_share(id.file)).unwrap_or(&0));
            if look(place).is_some_and(|it| it.len() > most) && !shares.has_loader_written(id.file, place) {
                let path = as_path(&file.original.path).display();
                doubts.insert(format!(
                    "something other than the job seems to have appended to {path}, which goes back to its first {} bytes",
                    file.original.len
                ));
            }
        }
        let old = BTreeSet::from_iter(self.files.keys().map(|id| id.file));
        let new = self.names.iter().filter(|(path, name)| name.was == Was::Nothing && !self.is_doomed(path));
        let mut paths = Vec::from_iter(new.map(|(path, _)| path.clone()));
        while let Some(path) = paths.pop() {
            let (Some(found), key) = (look(&path), key_of_name(&path)) else { continue };
            let is_own =
                || shares.made.contains(&key) || self.shelves.iter().any(|it| it.has(key) != Ok(false));
            if found.is_dir() && !shares.brought.contains(&key) {
                let names = directory::list(as_path(&path)).unwrap_or_default();
                paths.extend(names.iter().map(|name| [&path, &b"/"[..], name].concat()));
            } else if found.is_file() && !is_own() && !is_made_by_system(&path) {
                let path = as_path(&path).display();
                doubts.insert(format!(
                    "something other than the job seems to have made {path}, which is set aside with the job's new directory"
                ));
            } else if found.is_file()
                && let Some((_, id)) = identify(&path)?.filter(|it| !old.contains(&it.1))
                // With no mark at all, the job has written it in a way that is not seen, or not at all.
                && shares.growth.get(&key_of_share(id)).is_some_and(|&most| found.len() > most)
                && !shares.has_loader_written(id, &path)
            {
                let path = as_path(&path).display();
                doubts.insert(format!(
                    "something other than the job seems to have appended to {path}, which is set aside"
                ));
            }
        }
        Ok(doubts)
    }
}
