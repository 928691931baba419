//! Tells whether a call may change a file.

use crate::files::{Place, flags_of, path_of};
use crate::outage::others::look_before;
use crate::syscall::{Syscall, borrow};
use crate::unwatched::cannot_be_watched;
use libc::*;
use rustix::fs::{FileType, Stat};
use std::os::fd::RawFd;

/// Whatever the files hold.
pub fn may_change(call: Syscall, place: Option<Place>) -> bool {
    let is_named = |argument| named_file(call.int(argument)).is_some();
    let has_file = || place.is_none_or(|place| is_a_file(call.path(place.argument)));
    match call.number {
        SYS_open | SYS_openat | SYS_creat => {
            let flags = place.and_then(|place| flags_of(call, place));
            flags.is_none_or(|flags| flags & (O_ACCMODE | O_CREAT | O_TRUNC) != 0) && has_file()
        }
        SYS_mkdir | SYS_mkdirat | SYS_mknod | SYS_mknodat | SYS_link | SYS_linkat | SYS_symlink
        | SYS_symlinkat | SYS_unlink | SYS_unlinkat | SYS_rmdir | SYS_rename | SYS_renameat
        | SYS_renameat2 | SYS_truncate | SYS_chmod | SYS_fchmod | SYS_fchmodat | SYS_fchmodat2
        | SYS_chown | SYS_fchown | SYS_lchown | SYS_fchownat | SYS_utime | SYS_utimes | SYS_futimesat
        | SYS_utimensat | SYS_setxattr | SYS_lsetxattr | SYS_fsetxattr | SYS_removexattr
        | SYS_lremovexattr | SYS_fremovexattr | SYS_openat2 | SYS_execveat => true,
        SYS_write | SYS_pwrite64 | SYS_writev | SYS_pwritev | SYS_pwritev2 | SYS_ftruncate
        | SYS_fallocate | SYS_sendfile => is_named(0),
        SYS_copy_file_range | SYS_splice => is_named(2),
        SYS_ioctl => call.args[1] as u64 == FICLONE,
        SYS_mmap => is_shared_and_writable(call) && is_named(4),
        SYS_execve => cannot_be_watched(call),
        // Others may act on seeing a lock.
        _ => crate::files::is_lock_call(call),
    }
}

fn is_shared_and_writable(mmap: Syscall) -> bool {
    mmap.int(2) & PROT_WRITE != 0 && mmap.int(3) & (MAP_SHARED | MAP_ANONYMOUS) == MAP_SHARED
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
