//! Finds out, once a rank has moved, whether a file system of an unknown kind has come along.
//!
//! On a shared one, a name that the job has written is in the same directory on every computer. If it is not, somebody has
//! removed it or a directory above it, which has changed the nearest one that is left. Directories are known by their inodes.

use crate::own_disks::{SLACK, above};
use rustix::fs;
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Where a name was when it was about to be written.
#[derive(Clone, Serialize, Deserialize)]
pub struct Trace {
    host: u32,
    device: u64,
    seconds: i64,
    /// Of the directories above it, from the nearest.
    inodes: Vec<u64>,
}

enum Fate {
    Found,
    Removed,
    Missing,
}

fn status(path: &[u8]) -> Result<Option<fs::Stat>> {
    match fs::lstat(path) {
        Err(Errno::NOENT | Errno::NOTDIR | Errno::ACCESS) => Ok(None),
        status => status.map(Some),
    }
}

impl Trace {
    /// `None` if the name cannot be written for lack of its directory.
    pub fn of(path: &[u8], host: u32, seconds: i64) -> Option<Trace> {
        let statuses = above(path).map(fs::lstat).collect::<Result<Vec<_>>>().ok()?;
        let inodes = statuses.iter().map(|it| it.st_ino).collect();
        Some(Trace { host, device: statuses[0].st_dev, seconds, inodes })
    }

    fn fate(&self, path: &[u8]) -> Result<Fate> {
        for (level, (directory, &inode)) in above(path).zip(&self.inodes).enumerate() {
            match status(directory)? {
                None => {}
                Some(it) if it.st_ino != inode => break,
                Some(_) if level == 0 && status(path)?.is_some() => return Ok(Fate::Found),
                Some(it) if it.st_ctime + SLACK >= self.seconds => return Ok(Fate::Removed),
                Some(_) => break,
            }
        }
        Ok(Fate::Missing)
    }
}

/// One of the names from other computers that is missing on `host`. Any that is found vouches for the rest of its file
/// system, since a failure may have come between a name's trace and its making.
pub fn find_missing(traces: &BTreeMap<Vec<u8>, Trace>, host: u32) -> Result<Option<&[u8]>> {
    let (mut shared, mut missing) = (BTreeSet::new(), BTreeMap::new());
    for (path, trace) in traces.iter().filter(|(_, trace)| trace.host != host) {
        let system = (trace.host, trace.device);
        if !shared.contains(&system) {
            match trace.fate(path)? {
                Fate::Found => _ = shared.insert(system),
                Fate::Missing => _ = missing.insert(system, &path[..]),
                Fate::Removed => {}
            }
        }
    }
    Ok(missing.into_iter().find(|(system, _)| !shared.contains(system)).map(|(_, path)| path))
}

/// It continues a sentence that starts with a rank's name.
pub fn doubt_about(missing: &[u8]) -> String {
    format!(
        "has come to a computer that lacks {}, so that file system may not be shared",
        String::from_utf8_lossy(missing)
    )
}
