//! Tells whether a call may make a [change](crate::changes) that another process can notice.

use crate::changes::{self, ByPath};
use crate::outage::others::look_before;
use crate::unwatched::cannot_be_watched;
use libc::*;
use regrow_sys::procfs::path_of;
use regrow_sys::{Op, Place, Syscall, borrow};
use rustix::fs::{FileType, Stat};
use std::os::fd::RawFd;

/// Whatever the files hold.
pub fn may_change(call: Syscall, place: Option<Place>) -> bool {
    match (call.number, place) {
        (_, Some(place)) => match changes::by_path(call, place) {
            Some(ByPath::Open(_)) => is_a_file(call.path(place.argument)),
            change => change.is_some(),
        },
        _ if let Some(fd) = changes::through_descriptor(call) => {
            changes::sets_attribute(call) || named_file(fd).is_some()
        }
        (SYS_openat2 | SYS_execveat, _) => true,
        (SYS_execve, _) => cannot_be_watched(call),
        // Others may act on seeing a lock.
        _ => matches!(call.op(), Op::Lock { .. }) || crate::files::sockets::bound_path(call).is_some(),
    }
}

/// Python's caches are no part of any result.
pub fn is_a_file(path: &[u8]) -> bool {
    let is_device = path.starts_with(b"/dev/") && !path.starts_with(b"/dev/shm/");
    !(is_device || path.starts_with(b"/proc/") || path.windows(11).any(|part| part == b"__pycache__"))
}

/// For a descriptor that a call is about to use. A script or a child waits out an outage here.
pub fn named_file(fd: RawFd) -> Option<Stat> {
    let asking = (fd >= 0).then_some(Syscall { number: SYS_fstat, args: [fd as usize, 0, 0, 0, 0, 0] })?;
    look_before(asking, || rustix::fs::fstat(borrow(fd))).ok().filter(|status| has_name(fd, status))
}

fn has_name(fd: RawFd, status: &Stat) -> bool {
    is_regular(status) && status.st_nlink > 0 && is_a_file(&path_of(fd))
}

fn is_regular(status: &Stat) -> bool {
    FileType::from_raw_mode(status.st_mode) == FileType::RegularFile
}
