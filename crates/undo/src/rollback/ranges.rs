//! Tells the bytes that the job [has written over](crate::recording::ranges) from those that somebody else has edited.

use super::past::{File, Past};
use crate::record::{Access, BLOCK, Key, Record, key_of_access};
use crate::recording::ranges::DATED_EVERY;
use crate::undo_log::read_at;
use crate::{Error, as_path};
use rangemap::RangeSet;
use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

/// A power cut can leave one file system further back than another, by less than this.
const UNWRITTEN_FOR: Duration = Duration::from_secs(60);

/// What the job has done to one file's old bytes.
#[derive(Default)]
pub struct Overwritten {
    pub surely: RangeSet<u64>,
    /// The blocks in which it may have written more, since marks may have been lost.
    pub perhaps: BTreeSet<u64>,
    /// About when it last changed the file.
    pub date: Option<SystemTime>,
    /// The records that say so on the cut's own undo log.
    pub keys: Vec<Key>,
}

/// A block of a file as it is, as it was at the cut, and with what the job has surely written taken back.
pub struct Versions {
    pub now: Vec<u8>,
    pub old: Vec<u8>,
    edited: Vec<u8>,
    is_sure: bool,
}

impl Versions {
    pub fn wanted(&self) -> &[u8] {
        if self.is_sure { &self.edited } else { &self.old }
    }
}

impl File {
    /// Whether it was modified after the job had last done so. The date may be older than it should be by `lag`.
    pub fn is_edited_later(&self, path: &Path, lag: Duration) -> bool {
        let modified = regrow_nfs::metadata(path).and_then(|it| it.modified()).ok();
        modified > self.overwritten.date.map(|it| it + 2 * DATED_EVERY + lag)
    }
}

impl Past {
    /// A record must have the block. A file that may not be read counts as empty.
    pub fn versions(&self, file: &File, path: &Path, index: u64) -> io::Result<Versions> {
        let (old, start) = (self.block(file, index)?, index * BLOCK);
        let now = match regrow_nfs::open(path) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Vec::new(),
            opened => read_at(opened?, start, old.len() as u64)?,
        };
        let (mut edited, end) = (old.clone(), start + now.len() as u64);
        for others in file.overwritten.surely.gaps(&(start..end)) {
            let within = (others.start - start) as usize..(others.end - start) as usize;
            edited[within.clone()].copy_from_slice(&now[within]);
        }
        Ok(Versions { now, old, edited, is_sure: !file.overwritten.perhaps.contains(&index) })
    }

    /// Each continues "after the archive".
    pub fn unclear_edits(&self) -> Result<BTreeSet<String>, Error> {
        let mut doubts = BTreeSet::new();
        for file in self.files.values().filter(|it| !it.overwritten.perhaps.is_empty()) {
            let lag = if file.original.id.volume == 0 { Duration::ZERO } else { UNWRITTEN_FOR };
            let place = file.places.first().map(|it| as_path(it));
            let Some(path) = place.filter(|it| !self.shares.is_interrupted && file.is_edited_later(it, lag))
            else {
                continue;
            };
            for &index in file.overwritten.perhaps.iter().filter(|&&it| file.has_old_block(it)) {
                let versions = self.versions(file, path, index).map_err(Error::io("read", path))?;
                if versions.edited != versions.old {
                    doubts.insert(format!(
                        "something other than the job seems to have edited {} among bytes that the job wrote as it lost its power, and that edit would be set aside",
                        path.display()
                    ));
                    break;
                }
            }
        }
        Ok(doubts)
    }

    /// Call once the files are back. The job has then changed nothing, and the old bytes of an `edited` file are out of date.
    pub fn forget_writes(&self, edited: &BTreeSet<PathBuf>) -> Result<(), Error> {
        let mut keys = Vec::new();
        for (&id, file) in &self.files {
            if file.names.iter().any(|it| edited.contains(as_path(it))) {
                let blocks = file.blocks.keys().map(|&index| Record::Block(id, index));
                keys.extend([Record::Whole(id)].into_iter().chain(blocks).map(|it| it.key()));
            }
            keys.extend(&file.overwritten.keys);
            keys.extend(Access::ALL.map(|access| key_of_access(id, access)));
        }
        self.undo_logs[0].remove_records(&keys)
    }
}
