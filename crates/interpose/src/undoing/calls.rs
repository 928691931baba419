//! What each system call is about to do to files, in the recorder's terms.

use crate::changes::{self, ByPath, request};
use crate::files::parts;
use libc::*;
use regrow_sys::{Place, Syscall, borrow};
use regrow_undo::{Access, At, Length, Move, UndoRecorder};
use rustix::fs::{CWD, OFlags};
use rustix::io::Result;
use std::ops::Range;
use std::os::fd::RawFd;

/// For a change to a file's length or attributes alone.
const NO_BYTES: Range<u64> = 0..0;

pub fn keep_for(recorder: &mut UndoRecorder, call: Syscall) -> Result<()> {
    if call.number == SYS_openat2 {
        let flags = call.input::<u64>(2).unwrap_or(0) as usize;
        return keep_for(recorder, Syscall { number: SYS_openat, ..call.with(2, flags) });
    }
    if matches!(call.number, SYS_execve | SYS_execveat) {
        return recorder.before_loading(borrow(STDERR_FILENO));
    }
    if super::servers::concerns_us(call) {
        super::servers::keep_for(recorder, call)?;
        let path = crate::files::sockets::bound_path(call);
        return path.map_or(Ok(()), |path| recorder.before_making(At(CWD, path)));
    }
    if let Some(place) = call.place() {
        return keep_for_path(recorder, call, place);
    }
    let Some((fd, range)) = changed_through_descriptor(call) else { return Ok(()) };
    if let Some((access, value)) = access_changed_by(call) {
        return recorder.before_granting(At(borrow(fd), b""), true, access, value);
    }
    recorder.before_changing(borrow(fd), range.clone(), length_after(call, range))
}

/// With the permission bits or the group that it asks for. Any extended attribute may be an access control list.
fn access_changed_by(call: Syscall) -> Option<(Access, Option<u32>)> {
    let argument = |index| call.int(index) as u32;
    Some(match call.number {
        SYS_chown | SYS_lchown | SYS_fchown => (Access::Owner, Some(argument(2))),
        SYS_fchownat => (Access::Owner, Some(argument(3))),
        SYS_chmod | SYS_fchmod => (Access::Mode, Some(argument(1) & 0o777)),
        SYS_fchmodat | SYS_fchmodat2 => (Access::Mode, Some(argument(2) & 0o777)),
        SYS_setxattr | SYS_lsetxattr | SYS_fsetxattr | SYS_removexattr | SYS_lremovexattr
        | SYS_fremovexattr => (Access::Mode, None),
        _ => return None,
    })
}

/// What the call does to the length of the file in which it changes `range`.
fn length_after(call: Syscall, range: Range<u64>) -> Length {
    let argument = |index: usize| call.args[index] as u64;
    let copied = |from: RawFd, at: Option<u64>| range.end.min(range.start.saturating_add(left_in(from, at)));
    match call.number {
        SYS_write | SYS_pwrite64 if range.is_empty() => Length::Plus(argument(2)),
        SYS_writev | SYS_pwritev | SYS_pwritev2 if range.is_empty() => {
            Length::Plus(parts(call).map(|part| part.len() as u64).sum())
        }
        SYS_sendfile => Length::AtLeast(copied(call.int(1), call.input(2))),
        SYS_copy_file_range | SYS_splice => Length::AtLeast(copied(call.int(0), call.input(1))),
        SYS_fallocate if call.int(1) & FALLOC_FL_INSERT_RANGE != 0 => Length::Plus(argument(3)),
        SYS_fallocate if call.int(1) & (FALLOC_FL_KEEP_SIZE | FALLOC_FL_COLLAPSE_RANGE) == 0 => {
            Length::AtLeast(argument(2).saturating_add(argument(3)))
        }
        SYS_fallocate | SYS_mmap => Length::Same,
        SYS_ioctl if request(call) == FICLONE => Length::AtLeast(left_in(call.int(2), Some(0))),
        SYS_ioctl if request(call) != FICLONERANGE => Length::Same,
        SYS_ioctl => call.input::<[u64; 4]>(2).map_or(Length::Same, |[from, at, _, to]| {
            Length::AtLeast(to.saturating_add(left_in(from as RawFd, Some(at))))
        }),
        _ => Length::after(&range),
    }
}

/// The most that one call can copy from a descriptor. `cp` asks for all that there could ever be.
fn left_in(fd: RawFd, at: Option<u64>) -> u64 {
    let Some(file) = (fd >= 0).then(|| borrow(fd)) else { return 0 };
    let has_length = |status: &rustix::fs::Stat| {
        status.st_mode & S_IFMT == S_IFREG
            && rustix::fs::fstatfs(file).is_ok_and(|it| it.f_type != PROC_SUPER_MAGIC)
    };
    match rustix::fs::fstat(file).ok().filter(has_length) {
        Some(status) => {
            (status.st_size as u64).saturating_sub(at.or(rustix::fs::tell(file).ok()).unwrap_or(0))
        }
        None => rustix::pipe::fcntl_getpipe_size(file).map_or(u64::MAX, |size| size as u64),
    }
}

/// Which file the call changes, and which of its bytes. An append has none.
pub fn changed_through_descriptor(call: Syscall) -> Option<(RawFd, Range<u64>)> {
    let (fd, argument) = (changes::through_descriptor(call)?, |index: usize| call.args[index] as u64);
    let total = || parts(call).map(|part| part.len() as u64).sum();
    let range = match call.number {
        _ if changes::sets_attribute(call) => NO_BYTES,
        SYS_write => written(fd, None, argument(2), 0),
        SYS_pwrite64 => written(fd, Some(argument(3)), argument(2), 0),
        SYS_writev => written(fd, None, total(), 0),
        SYS_pwritev => written(fd, Some(argument(3)), total(), 0),
        SYS_pwritev2 => written(fd, Some(argument(3)).filter(|&at| at != u64::MAX), total(), call.int(5)),
        SYS_sendfile => written(fd, None, argument(3), 0),
        SYS_copy_file_range | SYS_splice => written(fd, call.input(3), argument(4), 0),
        SYS_ftruncate => argument(1)..u64::MAX,
        SYS_fallocate if call.int(1) & !FALLOC_FL_KEEP_SIZE == 0 => NO_BYTES,
        SYS_fallocate if call.int(1) & (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE) != 0 => {
            argument(2)..argument(2).saturating_add(argument(3))
        }
        SYS_fallocate => argument(2)..u64::MAX,
        // What is stored there passes no system call, so all of it is kept now.
        SYS_mmap => argument(5)..argument(5).saturating_add(argument(1)),
        _ => 0..u64::MAX,
    };
    Some((fd, range))
}

fn flags(fd: RawFd) -> OFlags {
    (fd >= 0).then(|| rustix::fs::fcntl_getfl(borrow(fd)).ok()).flatten().unwrap_or(OFlags::empty())
}

pub fn is_writable(fd: RawFd) -> bool {
    flags(fd).intersects(OFlags::ACCMODE)
}

/// `how` is the flags of `pwritev2`, which overrule those of the descriptor.
fn written(fd: RawFd, at: Option<u64>, len: u64, how: i32) -> Range<u64> {
    if how & RWF_APPEND != 0 || how & RWF_NOAPPEND == 0 && flags(fd).contains(OFlags::APPEND) {
        return NO_BYTES;
    }
    let start = at.unwrap_or_else(|| rustix::fs::tell(borrow(fd)).unwrap_or(0));
    start..start.saturating_add(len)
}

fn keep_for_path(recorder: &mut UndoRecorder, call: Syscall, place: Place) -> Result<()> {
    let at = |directory: RawFd, path| At(regrow_sys::at(directory), call.path(path));
    let path = at(place.directory, place.argument);
    let Some(change) = changes::by_path(call, place) else { return Ok(()) };
    if let ByPath::Open(flags) = change {
        if flags & O_CREAT != 0 {
            recorder.before_creating(path)?;
        }
        let empties = flags & O_TRUNC != 0 && flags & (O_CREAT | O_EXCL) != O_CREAT | O_EXCL;
        return if empties { recorder.before_writing_at(path, 0..u64::MAX) } else { Ok(()) };
    }
    let stops_at_link = |flags: usize| call.int(flags) & AT_SYMLINK_NOFOLLOW != 0 && !path.1.is_empty();
    let follows = match call.number {
        SYS_lchown | SYS_lsetxattr | SYS_lremovexattr => false,
        SYS_utimensat | SYS_fchmodat2 => !stops_at_link(3),
        SYS_fchownat => !stops_at_link(4),
        _ => true,
    };
    if let Some((access, value)) = access_changed_by(call) {
        return recorder.before_granting(path, follows, access, value);
    }
    match (change, call.number) {
        (ByPath::Make, _) => recorder.before_making(path),
        (ByPath::Link, SYS_link) => recorder.before_linking(at(AT_FDCWD, 0), path),
        (ByPath::Link, _) => recorder.before_linking(at(call.int(0), 1), path),
        (ByPath::Remove, _) => recorder.before_removing(path),
        (ByPath::Move, SYS_rename) => recorder.before_moving(path, at(AT_FDCWD, 1), Move::Replacing),
        (ByPath::Move, number) => {
            let how = match (number, call.args[4] as u32) {
                (SYS_renameat2, RENAME_EXCHANGE) => Move::Exchanging,
                (SYS_renameat2, RENAME_NOREPLACE) => Move::NotReplacing,
                _ => Move::Replacing,
            };
            recorder.before_moving(path, at(call.int(2), 3), how)
        }
        (ByPath::Length, _) => recorder.before_writing_at(path, call.args[1] as u64..u64::MAX),
        _ if !follows => recorder.before_touching(path),
        _ => recorder.before_writing_at(path, NO_BYTES),
    }
}
