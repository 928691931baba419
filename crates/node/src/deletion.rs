//! Notices that the job directory has been deleted. Nobody can then collect the job's output, or give it orders.
//!
//! From one that has been moved or unmounted a console still can. Only a descriptor from before tells those apart.

use crate::blocking::Blocking;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::OnceLock;

/// The directory as it was first seen, and its device.
#[derive(Default)]
pub struct DeletionWatch(OnceLock<(OwnedFd, u64)>);

impl DeletionWatch {
    #[expect(clippy::disallowed_methods, reason = "it may wait")]
    pub fn is_deleted(&self, path: &Path, _: &Blocking) -> bool {
        let Some((directory, device)) = self.0.get() else {
            let opened = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
            let _ = opened
                .and_then(|it| Ok((rustix::fs::fstat(&it)?.st_dev, it)))
                .map(|(device, it)| self.0.set((it, device)));
            return false;
        };
        let is_mounted = || {
            path.ancestors()
                .find_map(|it| regrow_nfs::metadata(it).ok())
                .is_some_and(|it| it.dev() == *device)
        };
        matches!(regrow_nfs::try_exists(path), Ok(false))
            && matches!(rustix::fs::fstat(directory).map(|it| it.st_nlink), Ok(0) | Err(Errno::STALE))
            && is_mounted()
    }
}
