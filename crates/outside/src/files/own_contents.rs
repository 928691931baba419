//! Says, in an extended attribute, what a rank's own calls have left in a file (`own_calls`). A successor may write over
//! that again, and over nothing else.
//!
//! It is set before each change, to the contents before and after it, so it is true wherever the rank fails. The file
//! is not read for that. After any change whose result is not known without reading, it no longer fits.

use super::location::{proc_path, reopen};
use crate::syscall::{Syscall, borrow};
use libc::*;
use regrow_shm::{Board, fd};
use rustix::fs::{OFlags, XattrFlags};
use rustix::io::{Errno, Result};
use std::os::fd::{AsRawFd, RawFd};

const ATTRIBUTE: &str = "user.regrow.written";

/// A length and a checksum.
type Contents = (u64, u32);

fn noted(fd: RawFd) -> Result<[Contents; 2]> {
    let mut value = [0; 64];
    let len = rustix::fs::getxattr(proc_path(fd), ATTRIBUTE, &mut value[..])?;
    match postcard::from_bytes::<(u32, _)>(&value[..len]) {
        Ok((rank, contents)) if rank == Board(borrow(fd::BOARD)).rank() => Ok(contents),
        _ => Err(Errno::NODATA),
    }
}

fn note(fd: RawFd, contents: [Contents; 2]) -> Result<()> {
    let value = postcard::to_stdvec(&(Board(borrow(fd::BOARD)).rank(), contents)).expect("a Vec has room");
    rustix::fs::setxattr(proc_path(fd), ATTRIBUTE, &value, XattrFlags::empty())
}

fn extend((len, sum): Contents, bytes: &[u8]) -> Contents {
    let mut hasher = crc32fast::Hasher::new_with_initial(sum);
    hasher.update(bytes);
    (len + bytes.len() as u64, hasher.finalize())
}

/// `bytes` are about to be written at `start` in a file of that `size`. With none, the file is about to be emptied.
pub fn before_change(fd: RawFd, size: u64, start: u64, bytes: &[u8]) {
    let last = if size == 0 { Some((0, 0)) } else { noted(fd).ok().map(|it| it[1]) };
    let after = if start == 0 && (bytes.is_empty() || bytes.len() as u64 >= size) {
        Some(extend((0, 0), bytes))
    } else {
        last.filter(|last| last.0 == size && start == size).map(|last| extend(last, bytes))
    };
    if let Some(after) = after {
        let _ = note(fd, [last.unwrap_or(after), after]);
    }
}

/// Whether the file may hold anything else. A file system without such attributes cannot tell, and this then says no.
pub fn may_be_anothers(fd: RawFd) -> bool {
    // A predecessor that has been cut off may still be writing.
    (0..3).all(|_| match noted(fd) {
        Ok(noted) => contents_of(fd).filter(|it| noted.contains(it)).map(|it| note(fd, [it; 2])).is_none(),
        Err(errno) => errno != Errno::NOTSUP,
    })
}

fn contents_of(fd: RawFd) -> Option<Contents> {
    let file = reopen(fd, OFlags::RDONLY).ok()?;
    let (mut contents, mut piece) = ((0, 0), vec![0; 1 << 16]);
    while let len @ 1.. = rustix::io::read(&file, &mut piece[..]).ok()? {
        contents = extend(contents, &piece[..len]);
    }
    let mut lock = flock { l_type: F_WRLCK as i16, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
    let args = [file.as_raw_fd() as usize, F_OFD_GETLK as usize, &raw mut lock as usize, 0, 0, 0];
    Syscall { number: SYS_fcntl, args }.execute_for_regrow();
    // To close it would drop the program's locks.
    if lock.l_type != F_UNLCK as i16 {
        std::mem::forget(file);
    }
    Some(contents)
}
