//! Writing files that several machines share, with only what NFS also keeps atomic:
//! exclusive creation, and renaming.

use rustix::io::Errno;
use std::fs::{self, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

/// Makes a directory that only its owner can enter, unless it exists. Its parent must exist,
/// so that a straggler never brings back a job directory that the user has removed.
pub fn private_directory(path: &Path) -> io::Result<()> {
    match regrow_undo::directory::make(path)? {
        true => path.parent().map_or(Ok(()), sync_directory),
        false => Ok(()),
    }
}

/// Makes `bytes` appear whole and synced under `name`, with mode 0600, or not at all.
pub fn publish(directory: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    private_directory(directory)?;
    let mut draft = tempfile::Builder::new().prefix(".draft").tempfile_in(directory)?;
    draft.write_all(bytes)?;
    draft.as_file().sync_all()?;
    draft.persist(directory.join(name))?;
    sync_directory(directory)
}

pub fn sync_directory(directory: &Path) -> io::Result<()> {
    Ok(regrow_undo::directory::sync(directory)?)
}

/// Locks `file` for as long as it is open, and returns `false` if another has the lock. Where there are no locks, all get it:
/// Lustre can be mounted without them, and NFS 3 has none while its lock service is down.
pub fn try_lock(file: &fs::File) -> io::Result<bool> {
    match file.try_lock() {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error))
            if error.kind() == ErrorKind::Unsupported
                || Errno::from_io_error(&error) == Some(Errno::NOLCK) =>
        {
            Ok(true)
        }
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// The names that have been published in `directory`, which need not exist.
pub fn published(directory: &Path) -> impl Iterator<Item = String> + use<> {
    let entries = regrow_nfs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().into_string().ok()).filter(|name| !name.starts_with('.'))
}
