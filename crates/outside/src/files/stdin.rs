//! The job's stdin is a stored file that stands for a pipe. Whoever opens a pipe again, as `/dev/stdin`, goes on where its
//! readers are. So what such an open gives is replaced by a duplicate, which shares the offset.

use super::late_input::job;
use super::paths::{Place, descriptor_named};
use super::{flags_of, path_of};
use crate::syscall::{Returned, Syscall, borrow};
use libc::*;
use regrow_shm::late_input::DATA;
use regrow_undo::outage::{is_outage, wait_out};
use rustix::fs::{Mode, OFlags};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};

/// The call that puts a duplicate in the place of `opened`, if `call` has opened a descriptor's file again to read it.
pub fn duplication(call: Syscall, place: Place, opened: Returned) -> Option<Syscall> {
    let flags = flags_of(call, place).filter(|flags| opened >= 0 && flags & (O_PATH | O_WRONLY) == 0)?;
    let original = descriptor_named(call, place).filter(|&fd| fd >= 0)?;
    let args = [original as usize, opened as usize, (flags & O_CLOEXEC) as usize, 0, 0, 0];
    Some(Syscall { number: SYS_dup3, args })
}

/// Live.
pub fn is_stored(fd: RawFd) -> bool {
    let path = path_of(fd);
    let Some(name) = ["stdin", DATA].into_iter().find(|name| path.ends_with(name.as_bytes())) else {
        return false;
    };
    let is_same = wait_out(
        |&error| is_outage(error),
        |_| {
            let (open, stored) = (rustix::fs::fstat(borrow(fd))?, rustix::fs::stat(job().join(name))?);
            Ok((open.st_dev, open.st_ino) == (stored.st_dev, stored.st_ino))
        },
    );
    is_same == Ok(true)
}

/// Opens the stored stdin with `O_PATH`, if that is what `path` names. Its checksum vouches for it, so a copy will do.
pub(super) fn stored_at(path: &[u8]) -> Option<OwnedFd> {
    let name = ["stdin", DATA].into_iter().find(|name| path.ends_with(name.as_bytes()))?;
    let open = |_| rustix::fs::open(job().join(name), OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
    wait_out(|&error| is_outage(error), open).ok().filter(|file| path_of(file.as_raw_fd()) == path)
}

/// For a script or a child. `result` is `None` if the call has not been made.
pub fn after_call(call: Syscall, place: Place, result: Option<Returned>) -> Option<Returned> {
    if !duplication(call, place, 0).is_some_and(|it| is_stored(it.int(0))) {
        return result;
    }
    let opened = result.unwrap_or_else(|| call.execute());
    duplication(call, place, opened).map(Syscall::execute_for_regrow);
    Some(opened)
}
