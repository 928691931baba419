//! The nameless file that a fetched checkpoint lands in.
//!
//! It is on disk where there is room, so that the kernel can page it out while the rank is rebuilt
//! beside it. A full or broken disk must not stop a recovery, so otherwise it is in memory.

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
    length: u64,
}

impl Scratch {
    pub fn create(shelf: &Shelf, id: CheckpointId, length: u64) -> io::Result<Scratch> {
        let nameless = shelf.create(id).map(|(file, _name)| file);
        match nameless.ok().filter(|file| reserve(file, length).and_then(|()| file.set_len(length)).is_ok()) {
            Some(file) => Ok(Scratch { file, on_disk: true, length }),
            None => Ok(Scratch { file: in_memory(length)?, on_disk: false, length }),
        }
    }

    /// Offsets must rise. What is never written is zeroes.
    pub fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        match self.file.write_all_at(bytes, offset) {
            Err(_) if self.on_disk => {
                let mut file = in_memory(self.length)?;
                io::copy(&mut (&self.file).take(offset), &mut file)?;
                file.rewind()?;
                (self.file, self.on_disk) = (file, false);
                self.write(offset, bytes)
            }
            result => result,
        }
    }

    pub fn into_file(self) -> File {
        self.file
    }
}

fn in_memory(length: u64) -> io::Result<File> {
    let file = memfd_create("regrow-checkpoint", MemfdFlags::CLOEXEC)?;
    fchmod(&file, Mode::RUSR | Mode::WUSR)?;
    let file = File::from(file);
    file.set_len(length).map(|()| file)
}
