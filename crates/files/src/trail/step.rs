//! What one call is to a trail: how it is known again, and what the program learns from it.

use crate::claims::{Key, key};
use crate::is_in_system;
use crate::location::Location;
use crate::paths::origin;
use libc::*;
use regrow_sys::paths::{components, is_within, start_of_last};
use regrow_sys::procfs::path_of;
use regrow_sys::{End, Filled, Made, Op, Place, Returned, Syscall, Target, Transfer, at, borrow, buffer};
use regrow_undo::identity::{is_hidden, is_own_disk, is_shared, status_with_true_times, system_of};
use rustix::fs::{AtFlags, Mode, OFlags, SeekFrom, Statx, StatxFlags};
use serde::{Deserialize, Serialize};
use std::os::fd::{AsFd, BorrowedFd, RawFd};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

/// Of a longer read only a digest is kept, so the file must still have those bytes.
const LONGEST_KEPT: usize = 4095;

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Look,
    /// The program is about to use a file's bytes without reading them. The look is at its length and time, before the call.
    Use,
    /// A clock has been read already, into the call's buffer.
    Reading,
    Change,
}

pub struct Step {
    pub call: Syscall,
    pub kind: Kind,
    pub key: Key,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Answer {
    pub result: Returned,
    /// What the call has filled in.
    bytes: Vec<u8>,
    /// Where it has left its descriptors.
    offsets: Vec<u64>,
    /// Set if it has to be made again, and must then come to the same.
    pub digest: Option<Key>,
    pub opened: Option<Location>,
    pub is_use: bool,
    /// That of the process which got it.
    pub descent: Key,
}

/// A file's length, and when it was last changed.
pub type Stamp = (u64, i64, u32);

pub fn stamp(fd: RawFd) -> Stamp {
    glance(fd, b"").map_or_else(Stamp::default, |it| (it.stx_size, it.stx_ctime.tv_sec, it.stx_ctime.tv_nsec))
}

/// This asks no file server, where the kernel can help it.
pub fn glance(directory: RawFd, path: &[u8]) -> Option<Statx> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    rustix::fs::statx(at(directory), path, flags, StatxFlags::BASIC_STATS).ok()
}

pub fn device_of(status: &Statx) -> u64 {
    makedev(status.stx_dev_major, status.stx_dev_minor)
}

/// As in a rank, what the operating system has is not followed. It differs between computers, and no job changes it.
fn is_followed(path: &[u8]) -> bool {
    crate::is_a_file(path)
        && !is_in_system(path)
        && !is_within(path, &[b"/proc", b"/sys", b"/run/systemd", b"/var/cache", b"/sbin", b"/usr/sbin"])
}

pub fn is_followed_file(fd: RawFd) -> bool {
    let is_file = |it: Statx| matches!(u32::from(it.stx_mode) & S_IFMT, S_IFREG | S_IFDIR);
    fd >= 0
        && glance(fd, b"").is_some_and(is_file)
        && Some(path_of(fd)).is_some_and(|it| is_followed(&it) && !it.starts_with(b"/memfd:"))
}

/// Whether the path may lead to a file that is followed, however it is spelt.
fn leads_to_followed(call: Syscall, place: Place) -> bool {
    match origin(&call, place) {
        (_, path) if components(path).any(|part| part == b"..") => true,
        (None | Some(AT_FDCWD), path) => is_followed(path),
        (Some(fd), _) => is_followed_file(fd),
    }
}

/// Such a file is known by its length and time when it is copied.
fn is_systems_file(fd: RawFd) -> bool {
    let path = path_of(fd);
    is_in_system(&path) && crate::is_a_file(&path)
}

/// That from which the call copies.
pub fn source(call: Syscall) -> Option<End> {
    if let Op::Copy { from, .. } = call.op() { Some(from) } else { None }
}

fn version(directory: RawFd, path: &[u8]) -> Key {
    let look =
        |file: BorrowedFd| regrow_nfs::refresh_at(file, b"").and_then(|()| status_with_true_times(file));
    let open = || rustix::fs::openat(at(directory), path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
    let status =
        if path.is_empty() { look(at(directory)) } else { open().and_then(|it| look(it.as_fd())) }.ok();
    // An open file has been identified. Two programs of one package may have the same length and time, and each computer its own inodes.
    let mut head = vec![0; if path.is_empty() { 0 } else { 1024 }];
    if !path.is_empty() && status.is_some_and(|it| u32::from(it.stx_mode) & S_IFMT == S_IFREG) {
        let file = rustix::fs::openat(at(directory), path, OFlags::CLOEXEC, Mode::empty());
        let _ = file.and_then(|file| rustix::io::read(file, &mut head[..]));
    }
    key(&(
        status.map(|it| {
            (
                it.stx_size,
                it.stx_mode * u16::from(!path.is_empty()),
                it.stx_mtime.tv_sec,
                it.stx_mtime.tv_nsec,
            )
        }),
        head,
    ))
}

/// The file that the call runs, maps or copies.
fn used(call: &Syscall) -> Option<(RawFd, &[u8])> {
    let open = |fd| is_followed_file(fd).then_some((fd, &[][..]));
    match call.op() {
        Op::Exec(place) => {
            leads_to_followed(*call, place).then(|| (place.directory, call.path(place.argument)))
        }
        Op::Map { fd: Some(fd), flags } if flags & MAP_DENYWRITE == 0 => open(fd),
        Op::Copy { from, .. } => open(from.fd),
        _ => None,
    }
}

fn is_look(call: Syscall) -> bool {
    match call.op() {
        Op::Open { place, flags, .. } => flags & (O_CREAT | O_TRUNC) == 0 && leads_to_followed(call, place),
        Op::Look { file: Target::Name(place), .. } | Op::Enter(Target::Name(place)) => {
            leads_to_followed(call, place)
        }
        Op::WorkingDirectory => true,
        Op::Read(Transfer { fd, .. })
        | Op::Look { file: Target::Open(fd), .. }
        | Op::List(fd)
        | Op::Seek { fd, whence: SEEK_END.. } => is_followed_file(fd),
        Op::Lock { fd, .. } => call.number == SYS_flock && is_followed_file(fd),
        _ => false,
    }
}

/// Whether a trail can hold such a change.
fn can_be_held(call: Syscall) -> bool {
    match call.op() {
        _ if matches!(call.number, SYS_pwritev2 | SYS_splice | SYS_utime | SYS_utimes | SYS_futimesat) => {
            false
        }
        Op::Make(_, Made::Node { .. }) => false,
        Op::Open { flags, .. } => flags & (O_CREAT | O_TRUNC) != 0,
        Op::Copy { from, .. } => is_followed_file(from.fd) || is_systems_file(from.fd),
        Op::Write(_) | Op::Edit(..) | Op::Request { request: FICLONE, .. } => true,
        _ => call.changes_by_path(),
    }
}

/// What tells that change from others of its number and files.
fn details(call: Syscall) -> Vec<u64> {
    match call.op() {
        Op::Write(write) => write.at.into_iter().chain(call.parts().map(|it| xxh3_64(it))).collect(),
        Op::Copy { from, to, len } => {
            vec![call.args[len] as u64, key(&(from.at(call), to.at(call))), version(from.fd, b"")]
        }
        Op::Request { .. } => vec![call.args[2] as u64],
        _ => vec![xxh3_64(&call.operands())],
    }
}

/// Whose disk the call changes: zero for a shared one, and otherwise this computer's since its last boot. `None` unless a
/// change that has returned is sure to be there for a successor.
fn disk(call: Syscall, job: u64) -> Option<u32> {
    let of = |file: BorrowedFd, is_written: bool| match system_of(file).ok()? {
        NFS_SUPER_MAGIC => Some(0),
        system if is_shared(system) => (!is_written).then_some(0),
        system if !is_own_disk(system) => None,
        _ if rustix::fs::fstat(file).ok()?.st_dev == job => Some(0),
        _ => Some(crate::this_host()),
    };
    let is_regular = |it: &Statx| u32::from(it.stx_mode) & S_IFMT == S_IFREG;
    let Some(place) = call.place().filter(|place| !call.path(place.argument).is_empty()) else {
        let fd = call.changed_descriptor().unwrap_or(call.int(0));
        let status = glance(fd, b"")
            .filter(|it| it.stx_nlink > 0 && is_followed_file(fd) && !is_hidden(&path_of(fd)))?;
        return of(borrow(fd), is_regular(&status)).filter(|_| !path_of(fd).ends_with(b" (deleted)"));
    };
    let path = Some(call.path(place.argument)).filter(|it| is_followed(it))?;
    if call.open_flags().is_some() && glance(place.directory, path).is_some_and(|it| !is_regular(&it)) {
        return None;
    }
    let (above, flags) = ([&path[..start_of_last(path)], b"."].concat(), OFlags::PATH | OFlags::CLOEXEC);
    match rustix::fs::openat(at(place.directory), above, flags, Mode::empty()) {
        Err(rustix::io::Errno::NOENT) => Some(0),
        directory => of(directory.ok()?.as_fd(), false),
    }
}

impl Step {
    /// `job` is the device of the job directory.
    pub fn of(call: Syscall, job: impl FnOnce() -> u64) -> Option<Step> {
        let mut words = vec![call.number as u64];
        let kind = if is_look(call) {
            words.extend(
                match call.number {
                    SYS_lseek => [call.args[1], call.int(2) as usize],
                    SYS_read | SYS_getdents64 => [call.args[2], 0],
                    SYS_getcwd => [call.args[1], 0],
                    SYS_pread64 | SYS_preadv | SYS_preadv2 => [call.args[2], call.args[3]],
                    SYS_access => [call.int(1) as usize, 0],
                    SYS_faccessat | SYS_faccessat2 | SYS_statx => [call.int(2) as usize, 0],
                    SYS_newfstatat => [call.int(3) as usize, 0],
                    SYS_getxattr | SYS_lgetxattr | SYS_fgetxattr => {
                        [xxh3_64(call.path(1)) as usize, call.args[3]]
                    }
                    _ => [0; 2],
                }
                .map(|it| it as u64),
            );
            Kind::Look
        } else if can_be_held(call)
            && let Some(disk) = disk(call, job())
        {
            words.extend(details(call).into_iter().chain([disk.into()]));
            words.extend(call.changed_bytes().map(|it| it.1.start));
            Kind::Change
        } else {
            words.push(xxh3_64(used(&call)?.1));
            return Some(Step { call, kind: Kind::Use, key: key(&words) });
        };
        let inode = |fd| glance(fd, b"").map_or(0, |it| it.stx_ino);
        for place in call.places() {
            let path = call.path(place.argument);
            let from = origin(&call, place).0.map_or(0, inode);
            words.extend([from, xxh3_64(path), call.open_flags().unwrap_or(0) as u64]);
        }
        if call.place().is_none() {
            let first = if call.number == SYS_getcwd { AT_FDCWD } else { call.int(0) };
            let target = call.changed_descriptor().unwrap_or(first);
            words.extend([Some(target), source(call).map(|it| it.fd)].into_iter().flatten().map(inode));
        }
        if matches!(call.number, SYS_read | SYS_readv | SYS_getdents64) {
            words.extend(rustix::fs::tell(borrow(call.int(0))));
        }
        Some(Step::of_program(call, kind, &words))
    }

    /// `call` is a `clock_gettime` that has succeeded.
    pub fn reading(call: Syscall) -> Step {
        Step::of_program(call, Kind::Reading, &[call.number as u64, call.int(0) as u64])
    }

    /// Two programs of a pipeline may make the same call, and get different answers.
    fn of_program(call: Syscall, kind: Kind, words: &[u64]) -> Step {
        Step { call, kind, key: key(&(words, rustix::thread::name().unwrap_or_default().as_bytes())) }
    }

    pub fn opening(&self) -> Option<(Place, i32)> {
        self.call.place().zip(self.call.open_flags())
    }

    /// The descriptors whose offsets the call may move.
    fn moved(&self) -> Vec<RawFd> {
        match self.call.op() {
            Op::Read(Transfer { at: Some(_), .. }) | Op::Write(Transfer { at: Some(_), .. }) => Vec::new(),
            op @ (Op::Read(_) | Op::Write(_) | Op::Copy { .. } | Op::List(_) | Op::Seek { .. }) => {
                op.descriptors().collect()
            }
            _ => Vec::new(),
        }
    }

    /// The memory that the call fills if it gives `result`.
    fn filled<'call>(&self, result: Returned) -> &'call mut [u8] {
        let call = self.call;
        let filled = match call.op() {
            Op::Read(Transfer { is_vector: false, .. }) | Op::List(_) => Some(Filled::Counted(1)),
            Op::Look { filled, .. } => Some(filled),
            Op::WorkingDirectory => Some(Filled::Counted(0)),
            Op::Clock => Some(Filled::Whole(1, size_of::<timespec>())),
            _ => None,
        };
        let (argument, len) = match filled.filter(|_| result >= 0) {
            Some(Filled::Whole(argument, len)) => (argument, len),
            Some(Filled::Counted(argument)) => (argument, call.args[argument + 1].min(result as usize)),
            None => (0, 0),
        };
        // SAFETY: the kernel would fill this buffer.
        unsafe { buffer(call.args[argument], len) }
    }

    /// The call has given `result`. `None` if what it has opened cannot be identified.
    pub fn observe(&self, result: Returned) -> Option<Answer> {
        let (call, mut answer) =
            (self.call, Answer { result, is_use: self.kind == Kind::Use, ..Answer::default() });
        answer.descent = super::descent::own();
        match call.number {
            _ if self.kind == Kind::Use => answer.digest = used(&call).map(|(fd, path)| version(fd, path)),
            _ if result < 0 => {}
            _ if self.opening().is_some() && is_followed_file(result as RawFd) => {
                answer.opened = Some(Location::of(borrow(result as RawFd)).ok()?)
            }
            // A link has led to a device, or to a file of the operating system's.
            _ if self.opening().is_some() => {
                answer.digest = Some(0).filter(|_| self.kind == Kind::Look).map(Some)?
            }
            SYS_flock => answer.digest = Some(0),
            SYS_chdir => answer.digest = Some(glance(AT_FDCWD, b"")?.stx_ino),
            _ if let Op::Read(read) = call.op()
                && (read.is_vector || result as usize > LONGEST_KEPT) =>
            {
                let (mut hasher, mut left) = (Box::new(Xxh3::new()), result as usize);
                for part in call.parts() {
                    hasher.update(&part[..left.min(part.len())]);
                    left = left.saturating_sub(part.len());
                }
                answer.digest = Some(hasher.digest());
            }
            _ => {
                answer.bytes = self.filled(result).to_vec();
                answer.offsets = self
                    .moved()
                    .into_iter()
                    .map(|fd| rustix::fs::tell(borrow(fd)).ok())
                    .collect::<Option<_>>()?;
            }
        }
        Some(answer)
    }

    /// Leaves the process as the call would have, without making it.
    pub fn feign(&self, answer: &Answer) -> Option<Returned> {
        let (call, filled) = (self.call, self.filled(answer.result));
        (filled.len() == answer.bytes.len()).then(|| filled.copy_from_slice(&answer.bytes))?;
        for (fd, &offset) in self.moved().into_iter().zip(&answer.offsets) {
            rustix::fs::seek(borrow(fd), SeekFrom::Start(offset)).ok()?;
        }
        if let Op::Copy { from, to, .. } = call.op() {
            for (pointer, at) in [from, to].into_iter().filter_map(|end| end.offset.zip(end.at(call))) {
                call.output(pointer, at + answer.result.max(0) as u64);
            }
        }
        if answer.result == 0 {
            self.renumber_device();
        }
        Some(answer.result)
    }

    /// Another computer has other numbers, and a program may compare this answer with a live one.
    fn renumber_device(&self) -> Option<()> {
        let (call, (argument, _)) = (self.call, self.call.status()?);
        let (directory, path) =
            call.place().map_or((call.int(0), &[][..]), |it| (it.directory, call.path(it.argument)));
        let mut upwards =
            std::iter::successors(Some(path), |it| (!it.is_empty()).then(|| &it[..start_of_last(it)]));
        let now = upwards.find_map(|path| glance(directory, path))?;
        if call.number == SYS_statx {
            let mut status = call.input::<statx>(argument)?;
            (status.stx_dev_major, status.stx_dev_minor) = (now.stx_dev_major, now.stx_dev_minor);
            call.output(argument, status);
        } else {
            // It is the first field.
            call.output(argument, device_of(&now));
        }
        Some(())
    }
}
