//! An NFS 4 server *delegates* a file to a client that reads it. If that machine is lost, whoever changes the file waits for
//! its lease of 90 s. A client declines that for a file which is opened with `O_DIRECT`, but not if that is set afterwards.

use rustix::fs::{self, CWD, Mode, OFlags};
use rustix::io::Result;
use std::os::fd::{BorrowedFd, OwnedFd};

/// Whether this opening needs `O_DIRECT` for that, and may have it.
pub fn may_be_delegated(directory: BorrowedFd, path: &[u8], flags: OFlags) -> bool {
    !flags.intersects(OFlags::APPEND | OFlags::PATH | OFlags::DIRECTORY | OFlags::DIRECT)
        && crate::is_regular_at(directory, path)
}

/// The description has only the flags that were asked for.
pub fn open_undelegated(path: &[u8], flags: OFlags, mode: Mode) -> Result<OwnedFd> {
    if !may_be_delegated(CWD, path, flags) {
        return fs::open(path, flags, mode);
    }
    let file = fs::open(path, flags | OFlags::DIRECT, mode)?;
    fs::fcntl_setfl(&file, flags).map(|()| file)
}
