//! What a path or a descriptor is, in terms that every machine shares.

use super::Keeper;
use crate::is_on_own_disk;
use crate::record::{FileId, Time, ancestors};
use rustix::fs::{self, AtFlags, CWD, FileType, Mode, OFlags, Statx, StatxFlags};
use rustix::io::Result;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

/// As many symbolic links as the kernel follows.
const MOST_LINKS: usize = 40;

/// A path as a program gave it, with the directory that it is relative to.
#[derive(Clone, Copy)]
pub struct At<'a>(pub BorrowedFd<'a>, pub &'a [u8]);

impl At<'_> {
    /// A descriptor that gives no access, so that closing it drops no lock.
    pub(super) fn open(self) -> Option<OwnedFd> {
        fs::openat(self.0, self.1, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()
    }

    /// Absolute, and without symbolic links before its last part. `None` if no name can be changed there.
    pub(super) fn resolve(self) -> Option<Vec<u8>> {
        let path = &self.1[..=self.1.iter().rposition(|&byte| byte != b'/')?];
        let (directory, last) =
            path.split_at(path.iter().rposition(|&byte| byte == b'/').map_or(0, |at| at + 1));
        let prefix = path_of(At(self.0, &[directory, b"."].concat()).open()?.as_fd());
        let path = [prefix.strip_suffix(b"/").unwrap_or(&prefix), b"/", last].concat();
        (!matches!(last, b"." | b"..")).then_some(path)
    }

    /// The same for the name that creating a file here would make, at the end of any dangling links.
    pub(super) fn follow(self) -> Option<Vec<u8>> {
        let mut path = self.resolve()?;
        for _ in 0..MOST_LINKS {
            let Ok(target) = fs::readlink(&path[..], Vec::new()) else { return Some(path) };
            let directory = At(CWD, parent(&path)).open()?;
            path = At(directory.as_fd(), target.as_bytes()).resolve()?;
        }
        None
    }
}

pub fn parent(path: &[u8]) -> &[u8] {
    ancestors(path).last().unwrap_or(b"/")
}

pub fn path_of(file: BorrowedFd) -> Vec<u8> {
    fs::readlink(format!("/proc/self/fd/{}", file.as_raw_fd()), Vec::new()).unwrap_or_default().into_bytes()
}

/// Asks the file server, and follows no symbolic link. An empty path means the directory itself.
pub fn examine(at: At) -> Result<Statx> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_FORCE_SYNC;
    fs::statx(at.0, at.1, flags, StatxFlags::BASIC_STATS | StatxFlags::BTIME)
}

/// Only the kind, the device and the inode, which never change. Asking for more would make NFS flush the file.
pub fn glance(at: At) -> Result<Statx> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    fs::statx(at.0, at.1, flags, StatxFlags::TYPE | StatxFlags::INO)
}

pub fn kind_of(status: &Statx) -> FileType {
    FileType::from_raw_mode(status.stx_mode.into())
}

pub fn birth_of(status: &Statx) -> Option<Time> {
    (status.stx_mask & StatxFlags::BTIME.bits() != 0)
        .then_some((status.stx_btime.tv_sec, status.stx_btime.tv_nsec))
}

fn device_of(status: &Statx) -> u64 {
    fs::makedev(status.stx_dev_major, status.stx_dev_minor)
}

/// Whether `file` is on a file system whose machines remember what a name stood for, and are not told when that changes.
pub(super) fn caches_names(file: BorrowedFd) -> bool {
    const CIFS: i64 = 0xff53_4d42;
    const SMB2: i64 = 0xfe53_4d42;
    const BEEGFS: i64 = 0x1983_0326;
    let caching = [libc::NFS_SUPER_MAGIC, libc::FUSE_SUPER_MAGIC, CIFS, SMB2, BEEGFS];
    fs::fstatfs(file).is_ok_and(|system| caching.contains(&system.f_type))
}

/// Whether a roll-back could get at a file system.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    Within,
    /// It is one machine's own, in a job of several.
    Beyond,
    /// It is the kernel's, and holds no files.
    Needless,
}

/// A file system.
#[derive(Clone, Copy)]
pub struct Volume {
    id: u64,
    pub reach: Reach,
    /// An overlay gives a file a new one when it is first written.
    pub keeps_births: bool,
}

impl Keeper {
    /// The file system of what `status` describes, which is or was at `path`. `None` for a file in memory.
    pub(super) fn volume(
        &mut self,
        status: &Statx,
        path: impl FnOnce() -> Vec<u8>,
    ) -> Result<Option<Volume>> {
        let device = device_of(status);
        if let Some(&volume) = self.volumes.get(&device) {
            return Ok(Some(volume));
        }
        let is_on_device = |path: &[u8]| glance(At(CWD, path)).is_ok_and(|it| device_of(&it) == device);
        let path = path();
        let top =
            [&b"/"[..]].into_iter().chain(ancestors(&path)).chain([&path[..]]).find(|it| is_on_device(it));
        // What is under no directory is a file in memory.
        let Some((top, opened)) = top.and_then(|top| Some((top, At(CWD, top).open()?))) else {
            return Ok(None);
        };
        let kind = fs::fstatfs(&opened)?.f_type;
        let is_with_job = is_on_device(&self.directory);
        let is_elsewhere = self.spans_hosts && !is_with_job && is_on_own_disk(opened.as_fd());
        let is_kernel =
            [libc::PROC_SUPER_MAGIC, libc::SYSFS_MAGIC, libc::CGROUP2_SUPER_MAGIC].contains(&kind);
        let volume = Volume {
            id: if is_with_job { 0 } else { xxhash_rust::xxh3::xxh3_64(top) },
            reach: match (is_elsewhere, is_kernel) {
                (true, _) => Reach::Beyond,
                (_, true) => Reach::Needless,
                _ => Reach::Within,
            },
            keeps_births: kind != libc::OVERLAYFS_SUPER_MAGIC,
        };
        self.volumes.insert(device, volume);
        Ok(Some(volume))
    }
}

impl Volume {
    pub fn identify(self, status: &Statx) -> FileId {
        FileId { volume: self.id, inode: status.stx_ino }
    }
}
