//! What children and scripts write is made to last by syncing its whole file system, and FUSE tells its server nothing of that.
//! So on FUSE they open files with `O_SYNC`.

use super::{flags_of, parent};
use crate::syscall::{Returned, Syscall, borrow};
use libc::*;
use regrow_shm::Board;
use rustix::fs::{CWD, Mode, OFlags};
use std::os::fd::BorrowedFd;

fn is_on_fuse(directory: BorrowedFd, path: &[u8]) -> rustix::io::Result<bool> {
    let file = rustix::fs::openat(directory, path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    Ok(rustix::fs::fstatfs(file)?.f_type == FUSE_SUPER_MAGIC)
}

/// Makes the call, if it opens such a file for writing.
pub fn open(board: &Board<BorrowedFd>, call: Syscall) -> Option<Returned> {
    let place = crate::route::place_of(call)?;
    let flags = flags_of(call, place).filter(|flags| flags & O_ACCMODE != O_RDONLY)? | O_SYNC;
    let directory = if place.directory < 0 { CWD } else { borrow(place.directory) };
    let path = call.path(place.argument);
    let holder = if path.contains(&b'/') { parent(path) } else { b"." };
    is_on_fuse(directory, path).or_else(|_| is_on_fuse(directory, holder)).ok().filter(|&is| is)?;
    let call = match call.number {
        SYS_creat => Syscall { number: SYS_open, ..call.with(2, call.args[1]) },
        _ => call,
    };
    let call = call.with(place.argument + 1, flags as usize);
    Some(crate::lease::change(board, call, call).unwrap_or_else(|| call.execute()))
}
