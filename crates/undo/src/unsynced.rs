//! What a job has changed on a computer's own disks, where it stays in the cache until the power fails.
//!
//! Every process of the job lists a path in `JOB/unsynced/HOST` before it changes what is there. A daemon syncs them all
//! before it confirms an archive, or the exit of a rank. A sync of a whole disk also waits for all that other programs have
//! written there, which has taken minutes. So that is done only where the paths do not tell enough.

use crate::frames::{frame, frames};
use crate::{as_path, directory, is_on_own_disk};
use rustix::fs::{self, FileType, Mode, OFlags};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};

/// In the job directory. Nothing needs it once a leg has ended.
pub const UNSYNCED: &str = "unsynced";
/// Beyond this length a list only tells the disks, since a sync for each path would take longer.
const LONGEST: usize = 256 << 10;

#[derive(Serialize, Deserialize)]
pub enum Unsynced {
    /// What is at this path, and its name.
    Path(Vec<u8>),
    /// Anything on its disk. When a directory moves, the paths within it go out of date.
    Disk(Vec<u8>),
}

pub struct UnsyncedList(PathBuf);

impl UnsyncedList {
    /// `host` stands for the computer's boot id.
    pub fn of(job: &[u8], host: u32) -> UnsyncedList {
        UnsyncedList(as_path(job).join(format!("{UNSYNCED}/{host:x}")))
    }

    /// Says whether other paths on the same disk still need entries. This does not call the C library.
    pub fn add(&self, entry: &Unsynced) -> rustix::io::Result<bool> {
        let flags = OFlags::CREATE | OFlags::WRONLY | OFlags::APPEND | OFlags::CLOEXEC;
        let open = || fs::open(&self.0, flags, Mode::RUSR | Mode::WUSR);
        let list =
            open().or_else(|_| directory::make(self.0.parent().unwrap_or(&self.0)).and_then(|_| open()))?;
        let bytes = frame(entry);
        if rustix::io::write(&list, &bytes)? != bytes.len() {
            return Err(Errno::NOSPC);
        }
        Ok(matches!(entry, Unsynced::Path(_)) && fs::tell(&list)? <= LONGEST as u64)
    }

    /// If the list `may_lack` something, all of its disks are synced whole, and so are those of the `working` directories.
    pub fn sync(&self, may_lack: bool, working: &[&Path]) -> io::Result<()> {
        let (mut bytes, is_whole) = match regrow_nfs::read(&self.0) {
            Ok(bytes) => (bytes, !may_lack),
            Err(error) => (Vec::new(), !may_lack && error.kind() == io::ErrorKind::NotFound),
        };
        let tells_paths = is_whole && bytes.len() <= LONGEST;
        let (entries, mut paths) = (frames::<Unsynced>(&mut bytes), BTreeSet::new());
        let mut on_disks = BTreeSet::from_iter(working.iter().copied().filter(|_| !is_whole));
        for entry in &entries {
            match entry {
                Unsynced::Path(path) if tells_paths => paths.extend(as_path(path).ancestors().take(2)),
                Unsynced::Path(path) | Unsynced::Disk(path) => _ = on_disks.insert(as_path(path)),
            }
        }
        let failed = |path: &Path, errno: Errno| io::Error::other(format!("{}: {errno}", path.display()));
        for path in paths {
            match open_to_sync(path).and_then(fs::fsync) {
                Ok(())
                | Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP | Errno::NAMETOOLONG | Errno::INVAL) => {}
                Err(Errno::ACCESS | Errno::AGAIN) => _ = on_disks.insert(path),
                Err(errno) => return Err(failed(path, errno)),
            }
        }
        let mut disks = BTreeMap::new();
        for path in on_disks {
            let nearest = path.ancestors().find_map(|it| open_to_sync(it).ok());
            if let Some(opened) = nearest.filter(|it| is_on_own_disk(it.as_fd())) {
                disks.insert(fs::fstat(&opened)?.st_dev, (path, opened));
            }
        }
        disks
            .into_values()
            .try_for_each(|(path, opened)| fs::syncfs(opened).map_err(|errno| failed(path, errno)))
    }
}

/// To open a pipe or a device would have effects, and neither holds anything.
fn open_to_sync(path: &Path) -> rustix::io::Result<OwnedFd> {
    match FileType::from_raw_mode(fs::stat(path)?.st_mode) {
        FileType::RegularFile | FileType::Directory => {
            fs::open(path, OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())
        }
        _ => Err(Errno::INVAL),
    }
}
