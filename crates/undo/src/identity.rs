//! Tells one file from another, in terms that outlast a rename and are the same on every machine.
//!
//! An inode number is not enough, since it is given out again as soon as its file is gone. Device numbers are left out,
//! since they differ between machines. So only two files of one file system can be told apart.

use rustix::fs::{self, AtFlags, FileType, Mode, OFlags, Statx, StatxFlags};
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};
use std::ffi::CStr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use xxhash_rust::xxh3::xxh3_64;

const ZFS: i64 = 0x2fc1_2fc1;
const LUSTRE: i64 = 0x0bd0_0bd0;
const BCACHEFS: i64 = 0xca45_1a4e;
const JFS: i64 = 0x3153_464a;
const GPFS: i64 = 0x4750_4653;
const GFS2: i64 = 0x0116_1970;
const CEPH: i64 = 0x00c3_6400;

/// The file systems that only one computer has.
const OWN_DISKS: [i64; 10] = [
    libc::EXT4_SUPER_MAGIC,
    libc::XFS_SUPER_MAGIC,
    libc::BTRFS_SUPER_MAGIC,
    libc::F2FS_SUPER_MAGIC,
    libc::TMPFS_MAGIC,
    libc::OVERLAYFS_SUPER_MAGIC,
    ZFS,
    BCACHEFS,
    JFS,
    libc::NILFS_SUPER_MAGIC,
];

/// The same, as a table of mounts calls them.
pub const OWN_DISK_NAMES: [&str; 12] =
    ["ext2", "ext3", "ext4", "xfs", "btrfs", "f2fs", "tmpfs", "overlay", "zfs", "bcachefs", "jfs", "nilfs2"];

/// Those whose file handles come from the server. A FUSE client makes up its own, and BeeGFS puts the directory in.
const SHARED_WITH_HANDLES: [i64; 4] = [libc::NFS_SUPER_MAGIC, LUSTRE, GPFS, CEPH];

/// The other kinds that exist to be shared: BeeGFS, PanFS, GFS2, OCFS2, CIFS and SMB 2.
const OTHER_SHARED: [i64; 6] =
    [0x1983_0326, 0xaad7_aaea, GFS2, libc::OCFS2_SUPER_MAGIC, 0xff53_4d42, 0xfe53_4d42];

/// Those whose clients ask the server for a file's times, or hold a lock that keeps others from changing them.
const SHARED_WITH_TRUE_TIMES: [i64; 5] = [libc::NFS_SUPER_MAGIC, LUSTRE, CEPH, GFS2, libc::OCFS2_SUPER_MAGIC];

/// Whether a client gives a file's true length with no sync first. Lustre and Ceph ask whoever may be writing, GPFS holds a
/// token for it, and ramfs has no other client.
pub fn has_true_sizes(system: i64) -> bool {
    const RAMFS: i64 = 0x8584_58f6;
    [LUSTRE, GPFS, CEPH, RAMFS].contains(&system)
}

/// A kind that is neither this nor an own disk, such as FUSE, may be either.
pub fn is_shared(system: i64) -> bool {
    SHARED_WITH_HANDLES.contains(&system) || OTHER_SHARED.contains(&system)
}

/// GlusterFS shows under this name the random id that its servers know a file by.
const GLUSTER_ID: &CStr = c"glusterfs.gfid";

/// That is a shared kind, which has no `f_type` of its own.
pub fn is_on_glusterfs(system: i64, path: &[u8]) -> bool {
    system == libc::FUSE_SUPER_MAGIC && fs::getxattr(path, GLUSTER_ID, &mut [0; 16]).is_ok()
}

/// Whether `path` is a name under which NFS or FUSE keeps a deleted file until it is closed. This allocates nothing.
#[inline(never)]
pub fn is_hidden(path: &[u8]) -> bool {
    let (directory, name) = path.split_at(path.iter().rposition(|&byte| byte == b'/').map_or(0, |at| at + 1));
    // The kernel adds this in `/proc` once it has dropped the name from its cache.
    let name = name.strip_suffix(b" (deleted)").unwrap_or(name);
    let hiders = [(&b".nfs"[..], libc::NFS_SUPER_MAGIC), (b".fuse_hidden", libc::FUSE_SUPER_MAGIC)];
    hiders.into_iter().any(|(prefix, system)| {
        let number = name.strip_prefix(prefix).unwrap_or_default();
        number.len() >= 16 && number.iter().all(u8::is_ascii_hexdigit) && may_be_on(system, directory)
    })
}

#[inline(never)]
fn may_be_on(system: i64, directory: &[u8]) -> bool {
    let mut path = [0; libc::PATH_MAX as usize];
    path.iter_mut().zip(directory).for_each(|(to, from)| *to = *from);
    let found = CStr::from_bytes_until_nul(&path).ok().and_then(|path| fs::statfs(path).ok());
    found.is_none_or(|it| it.f_type == system)
}

/// Whether `file` is on a file system that only this computer has.
pub fn is_on_own_disk(file: BorrowedFd) -> bool {
    system_of(file).is_ok_and(is_own_disk)
}

pub fn is_own_disk(system: i64) -> bool {
    OWN_DISKS.contains(&system)
}

/// For each class of device numbers, the latest shared file system: its number, and below that its `f_type`.
static SYSTEMS: [AtomicU64; 16] = [const { AtomicU64::new(0) }; 16];

/// This process has been restored, perhaps on a computer with other device numbers.
pub fn forget_systems() {
    regrow_nfs::forget_devices();
    SYSTEMS.iter().for_each(|it| it.store(0, Relaxed));
}

/// The `f_type` of the file system that `file` is on. To ask a shared one is a round trip to its server, so those are remembered.
pub fn system_of(file: BorrowedFd) -> Result<i64> {
    let device = crate::recording::glance(file).map_or(0, |(_, device, _)| device);
    let slot = &SYSTEMS[device as usize % SYSTEMS.len()];
    match slot.load(Relaxed) {
        known if device != 0 && known >> 32 == device => Ok((known as u32).into()),
        _ => ask_system(file).inspect(|system| {
            if SHARED_WITH_HANDLES.contains(system) && device >> 32 == 0 {
                slot.store(device << 32 | *system as u64, Relaxed);
            }
        }),
    }
}

fn ask_system(file: BorrowedFd) -> Result<i64> {
    let system = fs::fstatfs(file).or_else(|errno| {
        // GlusterFS follows a symbolic link, and calls it stale if it leads nowhere on the server.
        fs::readlinkat(file, c"", Vec::new()).map_err(|_| errno)?;
        let path = fs::readlink(format!("/proc/self/fd/{}", file.as_raw_fd()), Vec::new())?.into_bytes();
        fs::statfs(&path[..=path.iter().rposition(|&byte| byte == b'/').ok_or(errno)?])
    });
    Ok(system?.f_type)
}

/// Makes what is read next come from the file server, if there is one, and says how long the file is there.
pub fn refresh(file: impl AsFd) -> Result<u64> {
    let is_remote = !is_on_own_disk(file.as_fd());
    let size = true_size_where(file.as_fd(), is_remote)?;
    if is_remote {
        let _ = fs::fadvise(&file, 0, None, fs::Advice::DontNeed);
        regrow_nfs::bypass_cache(file.as_fd())?;
    }
    Ok(size)
}

/// The status of `file`, for whoever takes its times as proof that it has not changed.
///
/// A node of GPFS may show them as they were minutes ago, until it has used the file itself. So wherever another computer's
/// change is not known to show at once, this first reads the end of the file, or lists the directory.
pub fn status_with_true_times(file: BorrowedFd) -> Result<Statx> {
    let look = |sync| fs::statx(file, c"", AtFlags::EMPTY_PATH | sync, StatxFlags::BASIC_STATS);
    let (status, system) = (look(AtFlags::empty())?, system_of(file));
    let may_lag =
        |it| (is_shared(it) || it == libc::FUSE_SUPER_MAGIC) && !SHARED_WITH_TRUE_TIMES.contains(&it);
    let kind = FileType::from_raw_mode(status.stx_mode.into());
    if !system.is_ok_and(may_lag) || !matches!(kind, FileType::RegularFile | FileType::Directory) {
        return Ok(status);
    }
    let use_through = |table: &str| {
        let path = format!("/proc/{table}/fd/{}", file.as_raw_fd());
        let own = fs::open(path, OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?;
        match kind {
            FileType::Directory => fs::Dir::new(own)?.next().transpose().map(drop),
            _ => rustix::io::pread(own, &mut [0; 2], status.stx_size.saturating_sub(1)).map(drop),
        }
    };
    // To close it among the program's descriptors would drop its locks. A file that cannot be read is no input of the job's.
    let _ = match crate::is_recorders_thread() {
        true => use_through("thread-self"),
        false => crate::run_apart(|| use_through("self")),
    };
    look(AtFlags::STATX_FORCE_SYNC)
}

/// The length of a regular file, as its server has it. GlusterFS answers from its cache until the file has been synced,
/// even if it is opened anew or told to ask.
pub fn true_size(file: BorrowedFd) -> Result<u64> {
    true_size_where(file, !is_on_own_disk(file))
}

/// The same for a caller that knows whether the file is on a file server, which takes a round trip to find out.
pub fn true_size_where(file: BorrowedFd, is_remote: bool) -> Result<u64> {
    if is_remote {
        // A descriptor that was opened with `O_PATH` cannot be synced.
        fs::fsync(file).or_else(|errno| if errno == Errno::BADF { Ok(()) } else { Err(errno) })?;
    }
    Ok(fs::statx(file, c"", AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC, StatxFlags::SIZE)?.stx_size)
}

/// Which file, directory or link this is, among all that its file system has ever held.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId {
    pub inode: u64,
    pub generation: Generation,
}

/// What tells a file from others that have had its inode number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Generation {
    /// A digest of the file's handle, which the file system gives to no other file.
    Handle(u64),
    /// Seconds and nanoseconds. Two files that are made within one tick of the kernel's clock have the same.
    Birth(i64, u32),
    #[default]
    Unknown,
}

impl FileId {
    /// `file` may have been opened with `O_PATH`, and may have no name. This does not call the C library.
    pub fn of(file: BorrowedFd) -> Result<FileId> {
        FileId::on(system_of(file)?, file)
    }

    /// The same, for a caller that knows the file system's `f_type`.
    pub fn on(system: i64, file: BorrowedFd) -> Result<FileId> {
        // Asking for more would make NFS flush the file.
        let ask = |what, sync| fs::statx(file, c"", AtFlags::EMPTY_PATH | sync, what);
        let inode = ask(StatxFlags::INO, AtFlags::STATX_DONT_SYNC)?.stx_ino;
        let generation = match handle_of(system, file) {
            Ok(digest) => Generation::Handle(digest),
            // A container may forbid the call. Any other error may pass, and must not change the answer.
            Err(
                Errno::OPNOTSUPP
                | Errno::NODATA
                | Errno::NOSYS
                | Errno::PERM
                | Errno::INVAL
                | Errno::OVERFLOW,
            ) => {
                let status = ask(StatxFlags::BTIME, AtFlags::empty())?;
                // An overlay gives a file a new time of birth when it is first written.
                match status.stx_mask & StatxFlags::BTIME.bits() != 0 && system != libc::OVERLAYFS_SUPER_MAGIC
                {
                    true => Generation::Birth(status.stx_btime.tv_sec, status.stx_btime.tv_nsec),
                    false => Generation::Unknown,
                }
            }
            Err(errno) => return Err(errno),
        };
        Ok(FileId { inode, generation })
    }

    /// Whether a file with an equal id is certainly this one. If not, it may be a later file with the same inode number.
    pub fn is_proof(self) -> bool {
        matches!(self.generation, Generation::Handle(_))
    }
}

fn handle_of(system: i64, file: BorrowedFd) -> Result<u64> {
    match system {
        libc::FUSE_SUPER_MAGIC => {
            let (path, mut id) = (format!("/proc/thread-self/fd/{}", file.as_raw_fd()), [0; 16]);
            fs::getxattr(path, GLUSTER_ID, &mut id).map(|len| xxh3_64(&id[..len]))
        }
        // An overlay has no handle that a file can be opened by. Since Linux 6.6 it has one that can be compared.
        libc::OVERLAYFS_SUPER_MAGIC => name_to_handle(system, file, libc::AT_HANDLE_FID),
        _ if OWN_DISKS.contains(&system) || SHARED_WITH_HANDLES.contains(&system) => {
            name_to_handle(system, file, 0)
        }
        _ => Err(Errno::OPNOTSUPP),
    }
}

fn name_to_handle(system: i64, file: BorrowedFd, flags: i32) -> Result<u64> {
    #[repr(C)]
    struct Handle {
        len: u32,
        kind: i32,
        bytes: [u8; libc::MAX_HANDLE_SZ as usize],
    }
    let (mut handle, mut mount) = (Handle { len: libc::MAX_HANDLE_SZ as u32, kind: 0, bytes: [0; _] }, 0i32);
    let (path, flags) = (c"".as_ptr() as u64, (libc::AT_EMPTY_PATH | flags) as u64);
    let arguments = [file.as_raw_fd() as u64, path, &raw mut handle as u64, &raw mut mount as u64, flags];
    // SAFETY: the kernel reads the empty path, and writes the mount's number and no more of the handle than `len` allows.
    unsafe { crate::system_call(libc::SYS_name_to_handle_at, arguments) }?;
    let bytes = &handle.bytes[..handle.len as usize];
    Ok(xxh3_64(without_directory(bytes).filter(|_| system == libc::NFS_SUPER_MAGIC).unwrap_or(bytes)))
}

/// With `subtree_check`, Linux's NFS server ends a file's handle with that of its directory, so a move would make it another
/// file. This is the server's part of a client's handle without that ending, if it has one.
fn without_directory(handle: &[u8]) -> Option<&[u8]> {
    let (len, rest) = handle.get(12..)?.split_first_chunk()?;
    let served @ &[1, 0, volume_kind, file_kind, ..] = rest.get(..u16::from_ne_bytes(*len).into())? else {
        return None;
    };
    let volume = *[8, 4, 12, 8, 8, 8, 16, 24].get(usize::from(volume_kind))?;
    // Those of ext4 and most others, of XFS, and of Btrfs.
    let (file, directory) = match file_kind {
        0x02 => (8, 8),
        0x82 => (12, 12),
        0x4e => (20, 12),
        _ => return None,
    };
    let kept = 4 + volume + file;
    (served.len() == kept + directory).then(|| &served[..kept])
}
