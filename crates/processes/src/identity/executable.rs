//! `/proc/self/exe` has the program's own bytes, though the kept copy that runs names another loader.

use crate::code;
use libc::{O_ACCMODE, O_CLOEXEC, O_DIRECTORY, O_NOFOLLOW, O_PATH};
use regrow_code::Alteration;
use regrow_sys::limits::lift_limits;
use regrow_sys::procfs::path_of;
use regrow_sys::{Returned, Syscall, failure, upcalls};
use rustix::fs::{MemfdFlags, Mode, OFlags};
use std::mem::offset_of;
use std::os::fd::{IntoRawFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static HAS_OPENED: AtomicBool = AtomicBool::new(false);

fn is_named(call: Syscall) -> bool {
    call.place().is_some_and(|place| code::is_kept_executable(call.path(place.argument)))
}

fn open_kept() -> rustix::io::Result<(OwnedFd, Alteration)> {
    // A restore may have had to leave the link as it was.
    let kept = rustix::fs::open(
        code::kept_program().unwrap_or(b"/proc/thread-self/exe".into()),
        OFlags::CLOEXEC,
        Mode::empty(),
    )?;
    Alteration::of(&kept).map(|alteration| (kept, alteration)).ok_or(rustix::io::Errno::NOEXEC)
}

#[inline(never)]
pub fn open(call: Syscall) -> Option<Returned> {
    let flags = call.open_flags()?;
    (flags & (O_ACCMODE | O_PATH | O_DIRECTORY | O_NOFOLLOW) == 0 && is_named(call)).then_some(())?;
    HAS_OPENED.store(true, Relaxed);
    let _lifted = lift_limits();
    let flags = if flags & O_CLOEXEC == 0 { MemfdFlags::empty() } else { MemfdFlags::CLOEXEC };
    let copy = rustix::fs::memfd_create([super::home::COPY_OF, b"exe"].concat(), flags).and_then(|copy| {
        let (kept, Alteration { at, bytes, original_len }) = open_kept()?;
        let mut done = 0;
        while rustix::fs::sendfile(&copy, &kept, Some(&mut done), 1 << 30)? > 0 {}
        rustix::io::pwrite(&copy, &bytes, at)?;
        rustix::fs::ftruncate(&copy, original_len)?;
        rustix::fs::seek(&copy, rustix::fs::SeekFrom::Start(0)).map(|_| copy)
    });
    Some(copy.map_or_else(|errno| failure(errno.raw_os_error()), |copy| copy.into_raw_fd().into()))
}

/// An open one has the status that its path has, and not that of a new file in memory.
#[inline(never)]
pub fn examine(call: Syscall) -> Option<Returned> {
    let by_path = match call.number {
        _ if !HAS_OPENED.load(Relaxed) => return None,
        libc::SYS_fstat => Syscall { number: libc::SYS_newfstatat, ..call }.with(2, call.args[1]).with(3, 0),
        libc::SYS_newfstatat if call.path(1).is_empty() => call.with(3, 0),
        libc::SYS_statx if call.path(1).is_empty() => call.with(2, 0),
        _ => return None,
    };
    (path_of(call.int(0)) == [b"/memfd:", super::home::COPY_OF, b"exe (deleted)"].concat()).then(|| {
        upcalls::make(by_path.with(0, libc::AT_FDCWD as usize).with(1, c"/proc/self/exe".as_ptr() as usize))
    })
}

/// Comes after a call that may ask for its length. `result` is the call's, if that has been made.
#[inline(never)]
pub fn show_length(call: Syscall, result: Option<Returned>) -> Option<Returned> {
    let (argument, offset) = match call.number {
        libc::SYS_stat => (1, offset_of!(libc::stat, st_size)),
        libc::SYS_newfstatat => (2, offset_of!(libc::stat, st_size)),
        libc::SYS_statx => (4, offset_of!(libc::statx, stx_size)),
        _ => return result,
    };
    if !is_named(call) {
        return result;
    }
    let (result, size) =
        (result.unwrap_or_else(|| call.execute()), call.with(0, call.args[argument] + offset));
    // The link itself has no length.
    if result == 0
        && size.input::<u64>(0) != Some(0)
        && let Ok((_, alteration)) = open_kept()
    {
        size.output(0, alteration.original_len);
    }
    Some(result)
}
