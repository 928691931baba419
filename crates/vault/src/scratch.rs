//! The nameless file that a fetched checkpoint lands in.
//!
//! It is on disk where there is room, so that the kernel can page it out while the rank is rebuilt
//! beside it. A full, broken or hung disk must not stop a recovery, so otherwise it is in memory.

use crate::room::reserve;
use crate::store_dir::StoreDir;
use regrow_protocol::CheckpointId;
use rustix::fs::{MemfdFlags, Mode, fchmod, memfd_create};
use std::fs::File;
use std::io;

pub fn on_disk(store_dir: &StoreDir, id: CheckpointId, length: u64) -> io::Result<File> {
    let (file, _) = store_dir.create(id)?;
    reserve(&file, length).and_then(|()| file.set_len(length)).map(|()| file)
}

pub fn in_memory(length: u64) -> io::Result<File> {
    let file = memfd_create("regrow-checkpoint", MemfdFlags::CLOEXEC)?;
    fchmod(&file, Mode::RUSR | Mode::WUSR)?;
    let file = File::from(file);
    file.set_len(length).map(|()| file)
}
