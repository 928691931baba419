//! What a path or a descriptor is, in terms that every machine shares.

use super::UndoRecorder;
use crate::as_path;
use crate::directory::{list, open_unnoticed};
use crate::identity::{FileId, is_on_own_disk, is_own_disk, true_size};
use crate::record::{Id, ancestors, parent};
use rustix::fs::{self, AtFlags, CWD, FileType, Mode, OFlags, Statx, StatxFlags};
use rustix::io::{Errno, Result};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

/// A path as a program gave it, with the directory that it is relative to. An empty one means that descriptor itself.
#[derive(Clone, Copy)]
pub struct At<'a>(pub BorrowedFd<'a>, pub &'a [u8]);

impl At<'_> {
    /// What it leads to, if the file server says that there is anything. This needs no descriptor.
    pub(super) fn kind(self) -> Option<FileType> {
        let status =
            fs::statx(self.0, self.1, AtFlags::STATX_FORCE_SYNC, StatxFlags::TYPE | StatxFlags::NLINK);
        status.ok().map(|it| FileType::from_raw_mode(it.stx_mode.into()))
    }

    /// What leads to the same place from the recorder's thread.
    pub(super) fn path(self) -> Vec<u8> {
        let directory = format!("/proc/self/fd/{}", self.0.as_raw_fd()).into_bytes();
        match (self.1, self.1.strip_prefix(b"/proc/thread-self/")) {
            (_, Some(rest)) => [b"/proc/self/", rest].concat(),
            ([b'/', ..], _) => self.1.to_vec(),
            _ if self.0.as_raw_fd() == libc::AT_FDCWD => [b"./", self.1].concat(),
            ([], _) => directory,
            _ => [&directory, &b"/"[..], self.1].concat(),
        }
    }
}

/// `None` for an error that the program's own call will meet too. Any other may have passed by then, as when a file
/// server comes back, and must not be taken for there being nothing to keep.
pub fn found<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(
            Errno::NOENT | Errno::NOTDIR | Errno::ACCESS | Errno::LOOP | Errno::NAMETOOLONG | Errno::STALE,
        ) => Ok(None),
        result => result.map(Some),
    }
}

/// Any file server's client believes what it last saw of a name until it has asked about the directory.
pub fn refresh(path: &Path) -> Result<()> {
    found(fs::statx(CWD, path, AtFlags::STATX_FORCE_SYNC, StatxFlags::NLINK)).map(drop)
}

/// A path to this thread's descriptor.
pub fn through(file: BorrowedFd) -> PathBuf {
    format!("/proc/thread-self/fd/{}", file.as_raw_fd()).into()
}

/// The kind, the device and the inode, which never change. Asking for more would make NFS flush the file.
pub fn glance(file: BorrowedFd) -> Result<(FileType, u64, u64)> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let it = fs::statx(file, c"", flags, StatxFlags::TYPE | StatxFlags::INO)?;
    Ok((
        FileType::from_raw_mode(it.stx_mode.into()),
        fs::makedev(it.stx_dev_major, it.stx_dev_minor),
        it.stx_ino,
    ))
}

/// Something that has been looked up, held by a descriptor that gives no access.
pub struct Seen {
    pub file: OwnedFd,
    pub kind: FileType,
    device: u64,
    inode: u64,
}

/// What `path` itself is.
pub fn look(path: &[u8]) -> Result<Option<Seen>> {
    regrow_nfs::refresh(as_path(parent(parent(path))));
    refresh(as_path(parent(path)))?;
    open(path, OFlags::NOFOLLOW)
}

/// What `path` leads to.
pub fn follow(path: &[u8]) -> Result<Option<Seen>> {
    // If the name is remembered for a file that is gone, this makes the kernel look it up again.
    refresh(as_path(path))?;
    open(path, OFlags::empty())
}

fn open(path: &[u8], flags: OFlags) -> Result<Option<Seen>> {
    let opened = found(fs::open(path, flags | OFlags::PATH | OFlags::CLOEXEC, Mode::empty()))?;
    let Some(file) = opened else { return Ok(None) };
    glance(file.as_fd()).map(|(kind, device, inode)| Some(Seen { file, kind, device, inode }))
}

impl Seen {
    /// Asks the file server. `None` if that no longer has it.
    pub fn status(&self) -> Result<Option<Statx>> {
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
        found(fs::statx(&self.file, c"", flags, crate::times::Changed::FIELDS))
    }

    /// The same for a regular file, with a length that includes what other machines have just appended. It costs a sync.
    pub fn true_status(&self) -> Result<Option<Statx>> {
        if !is_on_own_disk(self.file.as_fd()) {
            let path = through(self.file.as_fd());
            let opened = open_unnoticed(&path).or_else(|errno| match errno {
                Errno::ACCESS => fs::open(&path, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty()),
                _ => Err(errno),
            });
            match found(opened.and_then(|file| true_size(file.as_fd()))) {
                // Some file systems have nothing to sync, and say so with an error.
                Ok(_) | Err(Errno::INVAL | Errno::ROFS) => {}
                Err(errno) => return Err(errno),
            }
        }
        self.status()
    }

    /// Where this machine believes it to be. That is out of date if another has renamed it, or a directory above it.
    pub fn path(&self) -> Vec<u8> {
        fs::readlink(through(self.file.as_fd()), Vec::new()).unwrap_or_default().into_bytes()
    }

    /// While it is held, no other file can have its inode number.
    pub fn is_at(&self, path: &[u8]) -> Result<bool> {
        Ok(look(path)?.is_some_and(|there| (there.device, there.inode) == (self.device, self.inode)))
    }
}

/// Whether a roll-back could get at a file system.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    Within,
    /// It is one machine's own, in a job of several.
    Beyond,
    /// It is the kernel's, or in memory, and holds no files.
    Needless,
}

/// A file system.
#[derive(Clone, Copy)]
pub struct Volume {
    id: u64,
    kind: i64,
    pub reach: Reach,
    /// The job directory is on an own disk, and this is another that lasts. A power cut could keep a change and lose its mark.
    pub outlasts_marks: bool,
}

impl Volume {
    /// Whether only this computer has it. That of the job directory is shared, whatever its kind.
    pub fn is_own_disk(self) -> bool {
        self.id != 0 && is_own_disk(self.kind)
    }

    pub fn identify(self, file: BorrowedFd) -> Result<Id> {
        Ok(Id { volume: self.id, file: FileId::on(self.kind, file)? })
    }
}

impl UndoRecorder {
    /// Absolute, and without symbolic links before its last part. `None` if no name can be changed there.
    pub(super) fn resolve(&mut self, path: &[u8]) -> Result<Option<Vec<u8>>> {
        let Some(end) = path.iter().rposition(|&byte| byte != b'/') else { return Ok(None) };
        let (directory, last) =
            path[..=end].split_at(path[..end].iter().rposition(|&it| it == b'/').map_or(0, |at| at + 1));
        let prefix = match follow(directory)? {
            _ if matches!(last, b"." | b"..") => None,
            Some(directory) => self.locate(&directory)?,
            // Another process may be about to move a directory there.
            None => self.resolve(directory)?,
        };
        Ok(prefix.map(|prefix| [prefix.strip_suffix(b"/").unwrap_or(&prefix), b"/", last].concat()))
    }

    /// The true path of a directory, a link or the like. `None` if it has none.
    pub(super) fn locate(&mut self, seen: &Seen) -> Result<Option<Vec<u8>>> {
        if self.volume(seen)?.reach == Reach::Needless {
            return Ok(None);
        }
        for above in [0, 0, 0, 1, 2, 3, 0] {
            let path = seen.path();
            if seen.is_at(&path)? {
                return Ok(Some(path));
            }
            if seen.status()?.is_none_or(|status| status.stx_nlink == 0) {
                return Ok(None);
            }
            // The kernel learns of a rename on another machine when it comes across the new name.
            let Some(directory) = as_path(&path).ancestors().nth(above).filter(|_| above > 0) else {
                continue;
            };
            for name in found(list(directory))?.unwrap_or_default() {
                refresh(&directory.join(as_path(&name)))?;
            }
        }
        let path = seen.path();
        self.note_unseen(format!(
            "the job changed a directory that cannot be found at {}",
            as_path(&path).display()
        ))?;
        Ok(None)
    }

    pub(super) fn volume(&mut self, seen: &Seen) -> Result<Volume> {
        if let Some(&volume) = self.volumes.get(&seen.device) {
            return Ok(volume);
        }
        let is_on_device = |path: &[u8]| Ok(follow(path)?.is_some_and(|it| it.device == seen.device));
        let path = seen.path();
        let mut top = None;
        for above in [&b"/"[..]].into_iter().chain(ancestors(&path)).chain([&path[..]]) {
            if top.is_none() && is_on_device(above)? {
                top = Some(above);
            }
        }
        // GlusterFS calls a file stale when it is asked this of one that is open and has lost its last name.
        let kind = crate::identity::system_of(seen.file.as_fd())
            .or_else(|errno| fs::statfs(top.ok_or(errno)?).map(|it| it.f_type))?;
        let is_with_job = is_on_device(self.undo_log.path.as_os_str().as_bytes())?;
        let is_kernel =
            [libc::PROC_SUPER_MAGIC, libc::SYSFS_MAGIC, libc::CGROUP2_SUPER_MAGIC].contains(&kind);
        let reach = match is_kernel
            || top.is_none() && !matches!(seen.kind, FileType::RegularFile | FileType::Directory)
        {
            true => Reach::Needless,
            _ if self.spans_hosts && !is_with_job && is_on_own_disk(seen.file.as_fd()) => Reach::Beyond,
            _ => Reach::Within,
        };
        let id = if is_with_job { 0 } else { xxhash_rust::xxh3::xxh3_64(top.unwrap_or_default()) };
        let is_other_server = reach == Reach::Within && !is_with_job && !is_own_disk(kind);
        if let Some(top) = top.filter(|_| is_other_server) {
            self.note(&crate::record::Record::Mounted(top.to_vec()))?;
        }
        let is_other_disk = reach == Reach::Within && !is_with_job && kind != libc::TMPFS_MAGIC;
        let outlasts_marks = is_other_disk && is_own_disk(fs::statfs(&self.undo_log.path)?.f_type);
        let volume = Volume { id, kind, reach, outlasts_marks };
        self.volumes.insert(seen.device, volume);
        Ok(volume)
    }

    /// That of the nearest directory above `path` that exists.
    pub(super) fn reach_of(&mut self, path: &[u8]) -> Result<Reach> {
        match open(parent(path), OFlags::empty())? {
            Some(directory) => Ok(self.volume(&directory)?.reach),
            None if path == b"/" => Ok(Reach::Needless),
            None => self.reach_of(parent(path)),
        }
    }
}
