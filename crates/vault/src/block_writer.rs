//! Writes blocks into a file, in the way that is cheapest where the file lives.

use crate::room::is_in_memory;
use regrow_huge_pages::{BATCH, HUGE, Mapped};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{FileExt, MetadataExt};

/// How much the disk is given at a time.
const STRIDE: u64 = 1 << 20;

/// How far writing may run ahead of the disk. A whole checkpoint of dirty pages would make the
/// kernel throttle every writer on the machine, the ranks included.
const MAX_DIRTY: u64 = 16 << 20;

pub struct BlockWriter<'a> {
    file: &'a File,
    /// Only for a file in memory. On a disk, a mapping would turn errors into signals.
    mapped: Option<Mapped<'a>>,
    /// Below this the file has pages already.
    backed: u64,
    /// How much has been written.
    pub end: u64,
}

impl BlockWriter<'_> {
    pub fn new(file: &File, length: u64) -> io::Result<BlockWriter<'_>> {
        let mapped = is_in_memory(file)?.then(|| Mapped::new(file.as_fd(), length).ok()).flatten();
        Ok(BlockWriter { file, mapped, backed: file.metadata()?.blocks() * 512, end: 0 })
    }

    pub fn append(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let (piece, rest) = bytes.split_at(bytes.len().min((STRIDE - self.end % STRIDE) as usize));
            self.write(self.end, piece)?;
            (self.end, bytes) = (self.end + piece.len() as u64, rest);
        }
        Ok(())
    }

    /// The bytes lie within one stride.
    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let Some(mapped) = &mut self.mapped else {
            self.file.write_all_at(bytes, offset)?;
            return self.write_back(offset + bytes.len() as u64);
        };
        // New small pages are better made by a plain write, which need not zero them first.
        if offset.is_multiple_of(HUGE) {
            if offset + HUGE > self.backed && mapped.make_huge(offset..offset + BATCH) {
                self.backed = offset + BATCH;
            }
            if offset + HUGE <= self.backed {
                mapped.prepare(offset);
            }
        }
        if mapped.write(offset, bytes) { Ok(()) } else { self.file.write_all_at(bytes, offset) }
    }

    /// Keeps the disk busy, and close behind `end`.
    fn write_back(&self, end: u64) -> io::Result<()> {
        let Some(start) = end.checked_sub(STRIDE).filter(|start| start.is_multiple_of(STRIDE)) else {
            return Ok(());
        };
        self.sync_stride(start, libc::SYNC_FILE_RANGE_WRITE)?;
        let wait = libc::SYNC_FILE_RANGE_WAIT_BEFORE;
        start.checked_sub(MAX_DIRTY).map_or(Ok(()), |old| self.sync_stride(old, wait))
    }

    /// Its errors count: `fsync` would not repeat them.
    fn sync_stride(&self, offset: u64, flags: libc::c_uint) -> io::Result<()> {
        // SAFETY: the call takes no pointers, and the descriptor is open.
        if unsafe { libc::sync_file_range(self.file.as_raw_fd(), offset as i64, STRIDE as i64, flags) } == 0 {
            return Ok(());
        }
        let error = io::Error::last_os_error();
        if error.kind() == ErrorKind::Unsupported { Ok(()) } else { Err(error) }
    }
}
