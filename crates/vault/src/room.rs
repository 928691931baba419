//! Whether a store has room for a file.

use rustix::fs::{FallocateFlags, fallocate, fstatfs};
use rustix::io::Errno;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;

pub fn is_in_memory(file: &File) -> io::Result<bool> {
    Ok(fstatfs(file)?.f_type == libc::TMPFS_MAGIC)
}

/// Fails if `file` cannot grow to `length`. Success is no promise: writes may yet find the store full.
pub fn reserve(file: &File, length: u64) -> io::Result<()> {
    // Reserving in memory would take small pages, and all at once.
    if is_in_memory(file)? {
        let system = fstatfs(file)?;
        let room = system.f_bavail.saturating_mul(system.f_bsize as u64);
        let fits = system.f_blocks == 0 || length.saturating_sub(file.metadata()?.blocks() * 512) <= room;
        return if fits { Ok(()) } else { Err(Errno::NOSPC.into()) };
    }
    match rustix::io::retry_on_intr(|| fallocate(file, FallocateFlags::empty(), 0, length)) {
        Ok(()) | Err(Errno::OPNOTSUPP | Errno::NOSYS | Errno::INVAL) => Ok(()),
        Err(errno) => Err(errno.into()),
    }
}
