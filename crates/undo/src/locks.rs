//! The locks that ranks held at an archive, and that they must have again before they can go on.

use crate::copies::OpenFile;
use crate::{Undo, as_path};
use rustix::fs::{self, FlockOperation, Mode, OFlags};
use rustix::io::Errno;
use rustix::process::{Flock, FlockType, fcntl_getlk};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::path::{Path, PathBuf};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldLock {
    /// `None` for one of `flock`.
    pub range: Option<Range<u64>>,
    pub is_exclusive: bool,
}

impl HeldLock {
    fn is_refused(&self, path: &Path) -> bool {
        // NFS grants an exclusive `flock` only to a writer.
        let open = |access| fs::open(path, access | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty());
        let Ok(file) = open(OFlags::RDWR).or_else(|_| open(OFlags::RDONLY)) else { return false };
        let (operation, kind) = match self.is_exclusive {
            true => (FlockOperation::NonBlockingLockExclusive, FlockType::WriteLock),
            false => (FlockOperation::NonBlockingLockShared, FlockType::ReadLock),
        };
        let Some(Range { start, end }) = self.range else {
            return fs::flock(file, operation) == Err(Errno::WOULDBLOCK);
        };
        let length = if end == u64::MAX { 0 } else { end - start };
        matches!(fcntl_getlk(file, &Flock { start, length, ..kind.into() }), Ok(Some(_)))
    }
}

/// That keeps a lost machine's locks for good. Only the ranks can tell those, and go on under them.
fn is_on_nfs_3(path: &std::path::Path) -> bool {
    let Ok(status) = rustix::fs::stat(path) else { return false };
    let device = format!("{}:{}", rustix::fs::major(status.st_dev), rustix::fs::minor(status.st_dev));
    let mounts = regrow_nfs::read("/proc/self/mountinfo").unwrap_or_default();
    String::from_utf8_lossy(&mounts)
        .lines()
        .any(|it| it.split(' ').nth(2) == Some(&device) && it.contains(" - nfs "))
}

impl Undo {
    /// The first of `files` on which another process has a lock that is in a rank's way.
    pub fn first_locked(&self, files: &[OpenFile], sees_own_disks: bool) -> Option<PathBuf> {
        let all =
            files.iter().filter(|it| !it.locks.is_empty()).map(|it| (it, self.job.join(as_path(&it.path))));
        let mut visible =
            all.filter(|(it, path)| !it.is_on_own_disk || sees_own_disks || self.is_at(it, path));
        visible
            .find(|(file, path)| file.locks.iter().any(|lock| lock.is_refused(path)) && !is_on_nfs_3(path))
            .map(|it| it.1)
    }
}

/// Takes or gives up a lock on the whole file, which lasts as long as this description. False if another has one.
/// Unlike that of `flock`, it reaches other computers on GPFS.
pub fn set_lock(file: BorrowedFd, is_wanted: bool) -> Result<bool, Errno> {
    match control(file, libc::F_OFD_SETLK, if is_wanted { libc::F_WRLCK } else { libc::F_UNLCK }) {
        Err(Errno::WOULDBLOCK | Errno::ACCESS) => Ok(false),
        set => set.map(|_| true),
    }
}

/// Whether another description has such a lock.
pub fn is_locked(file: BorrowedFd) -> Result<bool, Errno> {
    Ok(control(file, libc::F_OFD_GETLK, libc::F_WRLCK)? != libc::F_UNLCK)
}

/// Gives the kind of lock that the kernel leaves in the request.
fn control(file: BorrowedFd, command: i32, kind: i32) -> Result<i32, Errno> {
    let mut lock = libc::flock { l_type: kind as i16, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
    let arguments = [file.as_raw_fd() as u64, command as u64, &raw mut lock as u64, 0, 0];
    // SAFETY: these commands read and write one `flock`.
    unsafe { crate::system_call(libc::SYS_fcntl, arguments) }.map(|()| lock.l_type.into())
}
