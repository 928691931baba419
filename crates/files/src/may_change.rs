//! Tells whether a call may make a [change](regrow_sys::changes) that another process can notice.

use crate::outage::others::look_before;
use crate::programs::cannot_be_watched;
use libc::*;
use regrow_sys::procfs::path_of;
use regrow_sys::{Op, Syscall, borrow};
use rustix::fs::{FileType, Stat};
use std::os::fd::RawFd;

/// Whatever the files hold.
pub fn may_change(call: Syscall) -> bool {
    match call.op() {
        Op::Open { place, .. } => call.changes_by_path() && is_a_file(call.path(place.argument)),
        op if let Some(fd) = call.changed_descriptor() => {
            matches!(op, Op::Edit(_, edited) if edited.is_attribute()) || named_file(fd).is_some()
        }
        Op::Exec(_) => call.number == SYS_execveat || cannot_be_watched(call),
        // Others may act on seeing a lock.
        Op::Lock { .. } => true,
        Op::Network => crate::sockets::bound_path(call).is_some(),
        _ => call.changes_by_path() || call.number == SYS_openat2,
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

#[cfg(test)]
mod tests {
    use super::*;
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
            assert_eq!([call.changes_by_path(), may_change(call)], [is_change; 2], "{number}");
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
            assert!(call.changed_descriptor().is_some() && may_change(call), "{:x?}", call.args);
        }
        assert!(!may_change(ioctl(TCGETS)));
        for number in (0..NUMBERS as i64).filter(|&number| number != SYS_flock) {
            let is_copy = matches!(number, SYS_copy_file_range | SYS_splice);
            let call = Syscall { number, args: [fd, 0, if is_copy { fd } else { 0 }, 0, 0, 0] };
            if call.op().takes_descriptor() {
                assert_eq!(call.changed_descriptor().is_some(), may_change(call), "{number}");
            }
        }
    }
}
