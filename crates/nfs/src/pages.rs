//! The contents of files.

use crate::{is_regular, refresh_at};
use rustix::fs::{self, Advice, OFlags};
use rustix::io::Result;
use std::os::fd::BorrowedFd;

/// Sends this description's reads and writes straight to the server. Those need no alignment there. Says whether it is
/// on NFS. A read that meets the end of the file may zero three bytes beyond its count.
///
/// The kernel refuses this to a description with `O_APPEND`, which is left as it is.
pub fn bypass_cache(file: BorrowedFd) -> Result<bool> {
    if !is_regular(file)? {
        return Ok(false);
    }
    let flags = fs::fcntl_getfl(file)?;
    if !flags.intersects(OFlags::APPEND | OFlags::PATH | OFlags::DIRECT) {
        fs::fcntl_setfl(file, flags | OFlags::DIRECT)?;
    }
    Ok(true)
}

/// Gives a description on NFS the flags `wanted` in place of `O_APPEND` and `O_DIRECT`, for one call.
pub fn with_flags<T>(file: BorrowedFd, wanted: OFlags, call: impl FnOnce() -> T) -> Result<T> {
    let flags = fs::fcntl_getfl(file)?;
    fs::fcntl_setfl(file, flags.difference(OFlags::APPEND | OFlags::DIRECT) | wanted)?;
    let result = call();
    fs::fcntl_setfl(file, flags).map(|()| result)
}

/// For a file on NFS. A direct read would miss what has been stored through a mapping, and that would undo a direct write.
/// With no dirty page this sends nothing.
pub fn flush_stores(file: BorrowedFd) -> Result<()> {
    // A descriptor that was opened with `O_PATH` cannot be synced.
    fs::fdatasync(file).or_else(|errno| if errno == rustix::io::Errno::BADF { Ok(()) } else { Err(errno) })
}

/// For a file on NFS: learns its length, and drops the pages that no process has mapped.
pub fn drop_pages(file: BorrowedFd) -> Result<()> {
    flush_stores(file)?;
    refresh_at(file, b"")?;
    fs::fadvise(file, 0, None, Advice::DontNeed)
}

/// Comes before any file is mapped. A client takes a file's pages out of all mappings whenever it turns from cached
/// reading to direct reading, and they can then be dropped too.
pub fn drop_mapped_pages(file: BorrowedFd) -> Result<()> {
    if !is_regular(file)? {
        return Ok(());
    }
    let end = fs::fstat(file)?.st_size as u64;
    for flags in [OFlags::empty(), OFlags::DIRECT] {
        with_flags(file, flags, || rustix::io::pread(file, &mut [0u8][..], end.next_multiple_of(1 << 21)))??;
    }
    drop_pages(file)
}
