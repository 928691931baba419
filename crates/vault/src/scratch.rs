//! The nameless file that a fetched checkpoint lands in.
//!
//! It is in memory if that has room for the rank too. Otherwise it is on disk, so that the kernel can page it out while the rank is rebuilt
//! beside it. But a full, broken or hung disk must not stop a recovery.

use crate::room::reserve;
use crate::store_dir::StoreDir;
use regrow_protocol::CheckpointId;
use rustix::fs::{MemfdFlags, Mode, SealFlags, fchmod, fcntl_add_seals, memfd_create};
use std::fs::File;
use std::io;

pub fn on_disk(store_dir: &StoreDir, id: CheckpointId, length: u64) -> io::Result<File> {
    let (file, _) = store_dir.create(id)?;
    reserve(&file, length).and_then(|()| file.set_len(length)).map(|()| file)
}

pub fn in_memory(length: u64) -> io::Result<File> {
    let file = memfd_create("regrow-checkpoint", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
    fchmod(&file, Mode::RUSR | Mode::WUSR)?;
    let file = File::from(file);
    file.set_len(length).map(|()| file)
}

/// Nothing can change a file in memory after this, so a rank may be restored straight from it.
pub fn seal(file: &File) -> io::Result<()> {
    Ok(fcntl_add_seals(file, SealFlags::FUTURE_WRITE | SealFlags::SHRINK | SealFlags::GROW)?)
}
