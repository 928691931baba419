//! The nameless file that a fetched checkpoint lands in.
//!
//! It is on disk where there is room, so that the kernel can page it out while the rank is rebuilt
//! beside it. A full or broken disk must not stop a recovery, so otherwise it is in memory.

use crate::block::Block;
use crate::room::reserve;
use crate::shelf::Shelf;
use regrow_protocol::CheckpointId;
use rustix::fs::{MemfdFlags, Mode, fchmod, memfd_create};
use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::unix::fs::FileExt;

pub struct Scratch {
    file: File,
    on_disk: bool,
}

impl Scratch {
    pub fn create(shelf: &Shelf, id: CheckpointId, length: u64) -> io::Result<Scratch> {
        let nameless = shelf.create(id).map(|(file, _name)| file);
        match nameless.ok().filter(|file| reserve(file, length).is_ok()) {
            Some(file) => Ok(Scratch { file, on_disk: true }),
            None => Ok(Scratch { file: in_memory()?, on_disk: false }),
        }
    }

    pub fn write(&mut self, block: Block<'_>) -> io::Result<()> {
        match self.file.write_all_at(block.bytes, block.offset) {
            Err(_) if self.on_disk => {
                let mut file = in_memory()?;
                io::copy(&mut (&self.file).take(block.offset), &mut file)?;
                file.rewind()?;
                *self = Scratch { file, on_disk: false };
                self.write(block)
            }
            result => result,
        }
    }

    pub fn into_file(self) -> File {
        self.file
    }
}

fn in_memory() -> io::Result<File> {
    let file = memfd_create("regrow-checkpoint", MemfdFlags::CLOEXEC)?;
    fchmod(&file, Mode::RUSR | Mode::WUSR)?;
    Ok(file.into())
}
