//! Tells whether a call by a script would change a file, and halts the job if it may have been made before.
//!
//! Much that scripts do changes nothing the second time: `mkdir -p`, `ln -s`, or copying an input again.

use super::{board, halt, history, lengths, turn};
use crate::files::{Place, flags_of, path_of};
use crate::outage::others::look_before;
use crate::syscall::{Returned, Syscall, borrow, failure};
use crate::unwatched::{cannot_be_watched, program_of};
use libc::*;
use regrow_shm::Turn;
use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, Stat};
use std::os::fd::RawFd;

pub fn check(call: Syscall, place: Option<Place>) -> Option<Returned> {
    let is_first = turn() == Turn::First;
    match (call.number, place) {
        (SYS_execve | SYS_execveat, _) if !is_first => check_program(call),
        (_, Some(place)) if is_a_file(call.path(place.argument)) => return check_path(call, place),
        (SYS_write | SYS_pwrite64 | SYS_writev | SYS_pwritev | SYS_pwritev2, _) => check_write(call),
        (SYS_ftruncate | SYS_fallocate | SYS_sendfile, _) if is_first => history::note_written(call.int(0)),
        (SYS_copy_file_range | SYS_splice, _) if is_first => history::note_written(call.int(2)),
        (SYS_ftruncate | SYS_fallocate, _) => {
            let size =
                call.args[1] + if call.number == SYS_fallocate { call.args[2] + call.args[3] } else { 0 };
            if named_file(call.int(0)).is_some_and(|status| status.st_size as usize != size) {
                refuse("resize", &path_of(call.int(0)));
            }
            lengths::give_up(call.int(0));
            // `cp` ends a sparse file so. A length that is set first says nothing of the bytes.
            if rustix::fs::tell(borrow(call.int(0).max(0))) == Ok(size as u64) {
                history::note_filled(call.int(0));
            }
        }
        // Whoever uses these falls back on reading and writing.
        (SYS_sendfile | SYS_copy_file_range | SYS_splice, _) => return Some(failure(EINVAL)),
        (SYS_ioctl, _) if !is_first && call.args[1] as u64 == FICLONE => return Some(failure(EOPNOTSUPP)),
        (SYS_mmap, _) if !is_first && is_shared_and_writable(call) && named_file(call.int(4)).is_some() => {
            refuse("map", &path_of(call.int(4)));
        }
        _ => {}
    }
    None
}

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

fn check_path(call: Syscall, place: Place) -> Option<Returned> {
    let path = call.path(place.argument);
    let directory = if place.directory < 0 { CWD } else { borrow(place.directory) };
    let exists =
        || look_before(call, || rustix::fs::statat(directory, path, AtFlags::SYMLINK_NOFOLLOW)).is_ok();
    let verb = match call.number {
        SYS_open | SYS_openat | SYS_creat => return check_open(call, place),
        SYS_mkdir | SYS_mkdirat | SYS_mknod | SYS_mknodat | SYS_link | SYS_linkat | SYS_symlink
        | SYS_symlinkat => (!exists()).then_some("create")?,
        SYS_unlink | SYS_unlinkat | SYS_rmdir => exists().then_some("delete")?,
        SYS_rename | SYS_renameat | SYS_renameat2 => exists().then_some("rename")?,
        SYS_truncate => "resize",
        _ => return None,
    };
    match turn() {
        // An empty directory harms nobody, and another machine's own disk will not have it yet.
        _ if matches!(call.number, SYS_mkdir | SYS_mkdirat) => {}
        Turn::First => board().note_changed_files(),
        _ => refuse(verb, path),
    }
    None
}

fn check_open(call: Syscall, place: Place) -> Option<Returned> {
    let (path, flags) = (call.path(place.argument), flags_of(call, place)?);
    if flags & (O_ACCMODE | O_CREAT | O_TRUNC) == 0 {
        return None;
    }
    let directory = if place.directory < 0 { CWD } else { borrow(place.directory) };
    match (turn(), look_before(call, || rustix::fs::statat(directory, path, AtFlags::empty()))) {
        (_, Ok(status)) if !is_regular(&status) => {}
        (Turn::First, _) => {}
        (Turn::Repeated, Err(_)) if flags & O_CREAT != 0 => refuse("create", path),
        (_, Err(_)) => {}
        (_, Ok(_)) if flags & O_TRUNC == 0 => {}
        // Its time would move, and the rank would take that for a stranger's change to a file that it has locked.
        (Turn::Repeated, Ok(status)) if status.st_size == 0 && call.number != SYS_creat => {
            return Some(call.with(place.argument + 1, (flags & !O_TRUNC) as usize).execute());
        }
        (_, Ok(status)) if status.st_size == 0 => {}
        (Turn::Repeated, Ok(_)) if !history::has_emptied_before(call, place) => {}
        // It was emptied the first time, and what it holds has been written since.
        (Turn::Repeated, Ok(_)) if call.number != SYS_creat => {
            return Some(call.with(place.argument + 1, (flags & !O_TRUNC) as usize).execute());
        }
        (_, Ok(_)) => refuse("empty", path),
    }
    None
}

/// A write may repeat what the file holds. A filter on the rank's output may also go on from there.
fn check_write(call: Syscall) {
    let fd = call.int(0);
    let Some(status) = named_file(fd) else { return };
    if turn() == Turn::First {
        history::note_written(fd);
        return board().note_changed_files();
    }
    let bytes = crate::files::bytes_written_by(call);
    let has_offset = !matches!(call.number, SYS_write | SYS_writev) && call.args[3] as i64 != -1;
    let at = if has_offset { call.args[3] as u64 } else { rustix::fs::tell(borrow(fd)).unwrap_or(0) };
    if rustix::fs::fcntl_getfl(borrow(fd)).is_ok_and(|flags| flags.contains(OFlags::APPEND)) {
        refuse("append to", &path_of(fd));
    }
    let mut held = vec![0; bytes.len()];
    let len = rustix::fs::open(format!("/proc/self/fd/{fd}"), OFlags::CLOEXEC, Mode::empty())
        .and_then(|file| rustix::io::pread(file, &mut held[..], at));
    let may_go_on = turn() == Turn::Repeated && board().rank_process().is_some();
    if !len.is_ok_and(|len| held[..len] == bytes[..len] && (len == bytes.len() || may_go_on)) {
        refuse("write other bytes to", &path_of(fd));
    }
    lengths::extend(fd, at, bytes.len() as u64);
    if at + bytes.len() as u64 >= status.st_size as u64 {
        history::note_filled(fd);
    }
}

fn check_program(call: Syscall) {
    if cannot_be_watched(call) {
        halt(&format!(
            "the script that starts it had to run again, and would have run {}, whose effects on files \
             cannot be seen. Run that before or after `regrow run` instead",
            String::from_utf8_lossy(&program_of(call))
        ));
    }
}

fn refuse(verb: &str, path: &[u8]) -> ! {
    let name = rustix::thread::name().unwrap_or_default();
    halt(&format!(
        "the script that starts it had to run again, and `{}` was about to {verb} {}, perhaps for the second \
         time. Do that before or after `regrow run`, or in the program itself",
        name.to_string_lossy(),
        String::from_utf8_lossy(path)
    ))
}
