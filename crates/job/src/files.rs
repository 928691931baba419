//! Writing files that several machines share, with only what NFS also keeps atomic:
//! exclusive creation, and renaming.

use std::io::{self, Write};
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

/// The names that have been published in `directory`, which need not exist.
pub fn published(directory: &Path) -> impl Iterator<Item = String> + use<> {
    let entries = regrow_nfs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().into_string().ok()).filter(|name| !name.starts_with('.'))
}
