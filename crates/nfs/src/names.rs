//! Names, absences and attributes.

use rustix::fs::{self, AtFlags, CWD, FileType, NFS_SUPER_MAGIC, StatxFlags};
use rustix::io::{Errno, Result};
use rustix::time::{ClockId, clock_gettime};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The kernel's limit on a chain of symbolic links.
const MOST_LINKS: u32 = 40;
/// An automounter gives the number of a device that it has unmounted to the next.
const REMEMBERED_SECONDS: i64 = 10;

/// To ask a file system for its kind is a round trip. For each class of devices, this has the latest: its minor number,
/// when it was asked, and in the lowest bit whether it is NFS. Two of one class on a path would cost a round trip at each walk.
/// The kernel gives out the lowest free number, so few computers have any such two.
static DEVICES: [AtomicU64; 512] = [const { AtomicU64::new(0) }; 512];

/// This process has been restored, perhaps on a computer with other device numbers.
pub fn forget_devices() {
    DEVICES.iter().for_each(|it| it.store(0, Relaxed));
}

const ITSELF: AtFlags = AtFlags::EMPTY_PATH.union(AtFlags::SYMLINK_NOFOLLOW).union(AtFlags::NO_AUTOMOUNT);

/// The kind of file, and whether it is a regular file or a directory on NFS.
fn glance(directory: BorrowedFd, path: &[u8]) -> Result<(FileType, bool)> {
    glance_with(directory, path, ITSELF)
}

fn glance_with(directory: BorrowedFd, path: &[u8], flags: AtFlags) -> Result<(FileType, bool)> {
    let it = fs::statx(directory, path, flags | AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE)?;
    let kind = FileType::from_raw_mode(it.stx_mode.into());
    if it.stx_dev_major != 0 || !matches!(kind, FileType::RegularFile | FileType::Directory) {
        return Ok((kind, false));
    }
    let period = clock_gettime(ClockId::MonotonicCoarse).tv_sec / REMEMBERED_SECONDS;
    let key = u64::from(it.stx_dev_minor) << 32 | (period as u64) << 1;
    let slot = &DEVICES[it.stx_dev_minor as usize % DEVICES.len()];
    let known = slot.load(Relaxed);
    if known & !1 == key {
        return Ok((kind, known & 1 == 1));
    }
    let system = match path {
        [] if directory.as_raw_fd() >= 0 => fs::fstatfs(directory),
        [] => fs::statfs("."),
        _ if path.starts_with(b"/") || directory.as_raw_fd() < 0 => fs::statfs(path),
        _ => {
            fs::statfs([format!("/proc/thread-self/fd/{}/", directory.as_raw_fd()).as_bytes(), path].concat())
        }
    };
    let is_nfs = system?.f_type == NFS_SUPER_MAGIC;
    slot.store(key | u64::from(is_nfs), Relaxed);
    Ok((kind, is_nfs))
}

/// Whether `file` is a regular file on NFS.
pub fn is_regular(file: BorrowedFd) -> Result<bool> {
    glance(file, b"").map(|it| it == (FileType::RegularFile, true))
}

/// Whether a regular file or a directory on NFS is at `path`, or would be if it were made.
pub fn is_at(directory: BorrowedFd, path: &[u8]) -> bool {
    kind_at(directory, path).is_some()
}

/// The same for a regular file alone.
pub fn is_regular_at(directory: BorrowedFd, path: &[u8]) -> bool {
    kind_at(directory, path) == Some(FileType::RegularFile)
}

fn kind_at(directory: BorrowedFd, path: &[u8]) -> Option<FileType> {
    let above = &path[..path.iter().rposition(|&byte| byte == b'/').map_or(0, |slash| slash + 1)];
    let look = |path| glance_with(directory, path, ITSELF - AtFlags::SYMLINK_NOFOLLOW);
    // A link that leads nowhere yet may lead to another file system.
    let if_absent = || glance(directory, path).map_or(FileType::RegularFile, |it| it.0);
    let (kind, is_nfs) = look(path).or_else(|_| look(above).map(|it| (if_absent(), it.1))).ok()?;
    is_nfs.then_some(kind)
}

/// After this, `path` leads where it does on the server, and that file's attributes are the server's. An empty one means
/// `directory` itself. The error is that of the first part which could not be looked at.
///
/// A client believes a name, or its absence, until it learns that the directory has changed. So this asks about each, from the top.
pub fn refresh_at(directory: BorrowedFd, path: &[u8]) -> Result<()> {
    walk(directory, path, 0, &mut { MOST_LINKS })
}

/// The same for a caller whose next call will meet any error too.
pub fn refresh(path: impl AsRef<Path>) {
    let _ = refresh_at(CWD, path.as_ref().as_os_str().as_encoded_bytes());
}

/// The first `known` bytes of `path` have been walked.
fn walk(directory: BorrowedFd, path: &[u8], known: usize, links: &mut u32) -> Result<()> {
    let ask = |path: &[u8]| match glance(directory, path)? {
        // To ask only for the type sends no request.
        (_, true) => fs::statx(
            directory,
            path,
            ITSELF | AtFlags::STATX_FORCE_SYNC,
            StatxFlags::TYPE | StatxFlags::SIZE,
        )
        .map(|it| FileType::from_raw_mode(it.stx_mode.into())),
        (kind, false) => Ok(kind),
    };
    if known == 0 {
        ask(&path[..path.starts_with(b"/").into()])?;
    }
    let mut start = known;
    for name in path[known..].split(|&byte| byte == b'/') {
        let here = &path[..start + name.len()];
        if !matches!(name, b"" | b".") && ask(here)? == FileType::Symlink {
            *links = links.checked_sub(1).ok_or(Errno::LOOP)?;
            let target = fs::readlinkat(directory, here, Vec::new())?.into_bytes();
            let above = if target.starts_with(b"/") { &[][..] } else { &path[..start] };
            match walk(directory, &[above, &target].concat(), above.len(), links) {
                // A link in `/proc` leads on, whatever it says.
                Ok(()) | Err(Errno::NOENT | Errno::ACCESS) => {}
                failed => return failed,
            }
        }
        start += name.len() + 1;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_walk_ends_at_a_missing_name_and_in_a_ring_of_links() {
        let home = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink("ring", home.path().join("ring")).unwrap();
        std::os::unix::fs::symlink(".", home.path().join("here")).unwrap();
        let walk = |path| refresh_at(CWD, home.path().join(path).as_os_str().as_encoded_bytes());
        assert_eq!(
            ["here//here/.", "here/absent/x", "ring"].map(walk),
            [Ok(()), Err(Errno::NOENT), Err(Errno::LOOP)]
        );
    }
}
