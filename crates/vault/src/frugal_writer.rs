//! Writes a large file past the page cache from one small buffer, and waits for the disk each time.

use crate::stored_file::{SECTOR, aligned};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

const BUFFER: usize = 512 << 10;

/// Its file has `O_DIRECT`.
#[derive(Default)]
pub struct FrugalWriter {
    buffer: Vec<u8>,
    filled: usize,
    offset: u64,
}

impl FrugalWriter {
    pub fn write(&mut self, file: &File, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let part = bytes.split_off(..bytes.len().min(BUFFER - self.filled)).expect("it is no longer");
            aligned(&mut self.buffer, BUFFER)[self.filled..][..part.len()].copy_from_slice(part);
            self.filled += part.len();
            if self.filled == BUFFER {
                self.flush(file)?;
            }
        }
        Ok(())
    }

    /// The file may be left up to a sector too long.
    pub fn finish(mut self, file: &File) -> io::Result<()> {
        self.flush(file)
    }

    fn flush(&mut self, file: &File) -> io::Result<()> {
        let len = std::mem::take(&mut self.filled).next_multiple_of(SECTOR);
        file.write_all_at(&aligned(&mut self.buffer, BUFFER)[..len], self.offset)?;
        self.offset += len as u64;
        Ok(())
    }
}
