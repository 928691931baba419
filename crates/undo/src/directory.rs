//! Directories that several machines share. None of this calls the C library, so a rank can use it.

use rustix::fs::{self, Dir, Mode, OFlags};
use rustix::io::{Errno, Result};
use rustix::thread::{Timespec, nanosleep};
use std::os::fd::OwnedFd;
use std::path::Path;

/// Makes a directory that only its owner can enter, and says whether it is new. Its parent must exist.
pub fn make(path: &Path) -> Result<bool> {
    // On a network file system, a directory that another machine is making can be in the way before it can be seen.
    for _ in 0..100 {
        match fs::mkdir(path, Mode::RWXU) {
            Err(Errno::EXIST) => {}
            made => return made.map(|()| true),
        }
        match fs::stat(path.join(".")) {
            Err(Errno::NOENT | Errno::STALE) => _ = nanosleep(&Timespec { tv_sec: 0, tv_nsec: 50_000_000 }),
            found => return found.map(|_| false),
        }
    }
    Err(Errno::EXIST)
}

pub fn sync(path: &Path) -> Result<()> {
    #[cfg(test)]
    crate::tests::power::note_synced(path);
    match fs::fsync(open_unnoticed(path)?) {
        // Some network file systems have nothing to sync, and say so with an error.
        Err(Errno::INVAL) => Ok(()),
        synced => synced,
    }
}

/// The names in a directory. One that is not there has none.
pub(crate) fn list(path: &Path) -> Result<Vec<Vec<u8>>> {
    let opened = match open_unnoticed(&path.join(".")) {
        Err(Errno::NOENT | Errno::NOTDIR) => return Ok(Vec::new()),
        opened => opened?,
    };
    let names = Dir::new(opened)?.map(|entry| Ok(entry?.file_name().to_bytes().to_vec()));
    names.filter(|name| !matches!(name.as_deref(), Ok(b"." | b".."))).collect()
}

/// Opens for reading, and leaves the time of last access alone. Only a file's owner may ask for that.
pub(crate) fn open_unnoticed(path: &Path) -> Result<OwnedFd> {
    let open =
        |flags| regrow_nfs::open_undelegated(path.as_os_str().as_encoded_bytes(), flags, Mode::empty());
    match open(OFlags::NOATIME | OFlags::CLOEXEC) {
        Err(Errno::PERM) => open(OFlags::CLOEXEC),
        opened => opened,
    }
}
