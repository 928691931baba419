//! **The one rule for whether a system call changes a file, and which.** The lease, fences, claims, the records for a resume
//! and the waits for a file server all ask here. So a call cannot be a change to one of them and none to another.

#![allow(non_upper_case_globals, reason = "the kernel's names")]

use crate::undoing::calls::is_writable;
use libc::*;
use regrow_sys::{Place, Syscall, opens_for_change};
use std::os::fd::RawFd;

/// What a call does to the file or the name that its path gives.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ByPath {
    /// It opens that with these flags, and so may make it, empty it or go on to write it.
    Open(i32),
    Make,
    Link,
    Remove,
    Move,
    Length,
    /// Its mode or its owner.
    Access,
    ExtendedAttribute,
    Times,
}

pub fn by_path(call: Syscall, _: Place) -> Option<ByPath> {
    Some(match call.number {
        _ if let Some(flags) = call.open_flags() => opens_for_change(flags).then_some(ByPath::Open(flags))?,
        SYS_mkdir | SYS_mkdirat | SYS_mknod | SYS_mknodat | SYS_symlink | SYS_symlinkat => ByPath::Make,
        SYS_link | SYS_linkat => ByPath::Link,
        SYS_unlink | SYS_unlinkat | SYS_rmdir => ByPath::Remove,
        SYS_rename | SYS_renameat | SYS_renameat2 => ByPath::Move,
        SYS_truncate => ByPath::Length,
        SYS_chmod | SYS_fchmodat | SYS_fchmodat2 | SYS_chown | SYS_lchown | SYS_fchownat => ByPath::Access,
        SYS_setxattr | SYS_lsetxattr | SYS_removexattr | SYS_lremovexattr => ByPath::ExtendedAttribute,
        SYS_utime | SYS_utimes | SYS_utimensat | SYS_futimesat => ByPath::Times,
        _ => return None,
    })
}

/// The descriptor whose file the call may change. That may be a pipe or a device too.
pub fn through_descriptor(call: Syscall) -> Option<RawFd> {
    let argument = match call.number {
        _ if sets_attribute(call) => 0,
        SYS_write | SYS_pwrite64 | SYS_writev | SYS_pwritev | SYS_pwritev2 | SYS_sendfile => 0,
        SYS_ftruncate | SYS_fallocate => 0,
        SYS_copy_file_range | SYS_splice => 2,
        // Each file system has requests of its own, and those that change bytes need a descriptor that can write.
        SYS_ioctl if !is_harmless_request(call) && is_writable(call.int(0)) => 0,
        // The mapping may be made writable later, and what is stored there passes no system call.
        SYS_mmap if call.int(3) & (MAP_SHARED | MAP_ANONYMOUS) == MAP_SHARED && is_writable(call.int(4)) => 4,
        _ => return None,
    };
    Some(call.int(argument)).filter(|&fd| fd >= 0)
}

/// Whether that change is to the mode, the owner or an extended attribute.
pub fn sets_attribute(call: Syscall) -> bool {
    matches!(call.number, SYS_fchmod | SYS_fchown | SYS_fsetxattr | SYS_fremovexattr)
}

/// That of an `ioctl`. The kernel ignores the upper half.
pub fn request(ioctl: Syscall) -> Ioctl {
    (ioctl.args[1] as u32).into()
}

/// These ask about a terminal, a pipe or a file's holes, or concern only the descriptor.
pub fn is_harmless_request(ioctl: Syscall) -> bool {
    const FS_IOC_FIEMAP: Ioctl = 0xc020_660b;
    [FS_IOC_FIEMAP, TCGETS, TCGETS2, TIOCGWINSZ, TIOCGPGRP, FIONREAD, FIONBIO, FIOCLEX, FIONCLEX]
        .contains(&request(ioctl))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::script::may_change;
    use crate::undoing::calls::changed_through_descriptor;
    use regrow_sys::table::NUMBERS;
    use std::os::fd::AsRawFd;

    const LOOKS: [i64; 15] = [
        SYS_stat,
        SYS_lstat,
        SYS_newfstatat,
        SYS_statx,
        SYS_statfs,
        SYS_access,
        SYS_faccessat,
        SYS_faccessat2,
        SYS_readlink,
        SYS_readlinkat,
        SYS_getxattr,
        SYS_lgetxattr,
        SYS_listxattr,
        SYS_llistxattr,
        SYS_chdir,
    ];

    #[test]
    fn every_call_with_a_path_is_a_change_or_is_known_to_be_a_look() {
        for number in 0..NUMBERS as i64 {
            let mut call = Syscall { number, args: [O_WRONLY as usize; 6] };
            let Some(place) = call.place() else { continue };
            call.args[place.argument] = c"name".as_ptr() as usize;
            let is_change = !LOOKS.contains(&number);
            assert_eq!(
                [by_path(call, place).is_some(), may_change(call, Some(place))],
                [is_change; 2],
                "{number}"
            );
        }
    }

    #[test]
    fn whatever_a_resume_would_take_back_needs_the_lease() {
        const PUNCH_HOLE_OF_XFS: Ioctl = 0x4030_582b;
        let file = tempfile::NamedTempFile::new().unwrap();
        let fd = file.as_raw_fd() as usize;
        let ioctl = |request: Ioctl| Syscall { number: SYS_ioctl, args: [fd, request as usize, 0, 0, 0, 0] };
        let mapping =
            Syscall { number: SYS_mmap, args: [0, 1, PROT_READ as usize, MAP_SHARED as usize, fd, 0] };
        for call in [FICLONE, FICLONERANGE, FICLONE | 1 << 32, PUNCH_HOLE_OF_XFS]
            .map(ioctl)
            .into_iter()
            .chain([mapping])
        {
            assert!(changed_through_descriptor(call).is_some() && may_change(call, None), "{:x?}", call.args);
        }
        assert!(!may_change(ioctl(TCGETS), None));
        for number in (0..NUMBERS as i64).filter(|&number| number != SYS_flock) {
            let is_copy = matches!(number, SYS_copy_file_range | SYS_splice);
            let call = Syscall { number, args: [fd, 0, if is_copy { fd } else { 0 }, 0, 0, 0] };
            if call.op().takes_descriptor() {
                assert_eq!(changed_through_descriptor(call).is_some(), may_change(call, None), "{number}");
            }
        }
    }
}
