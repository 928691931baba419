//! Open files under `/proc/self/task`, whose threads have new ids after a restore.
//!
//! The threads do not exist when descriptors are put back, so each such file first comes back as a stand-in that is
//! named after its path. That stays if its thread had ended.

use rustix::fs::{self, CWD, Mode, SeekFrom};
use rustix::io::{FdFlags, Result, fcntl_getfd};
use std::os::fd::{AsRawFd, IntoRawFd};

use crate::image::{IN_MEMORY, OF_THREADS};
use crate::procfs::{self, Lossy, ProcPath};
use crate::sys::{self, syscall};

/// No other thread may run. `present` gives the id that a thread has now.
pub fn reopen(present: impl Fn(i32) -> Option<i32>) -> Result<()> {
    let directory = procfs::open(c"/proc/thread-self/fd")?;
    let listed = procfs::for_each_number(&directory, |fd| {
        reopen_one(fd, &present);
        Ok(())
    });
    close(directory);
    listed
}

fn reopen_one(fd: i32, present: impl Fn(i32) -> Option<i32>) -> Option<()> {
    let mut name = [0; 64];
    let len = fs::readlinkat_raw(CWD, ProcPath::of_fd(fd).as_c_str(), &mut name).ok()?;
    let rest = name[..len].strip_prefix(IN_MEMORY)?.strip_prefix(OF_THREADS)?.strip_suffix(b" (deleted)")?;
    let (former, rest) = rest.split_at(rest.iter().position(|&byte| byte == b'/').unwrap_or(rest.len()));
    let tid = present(procfs::decimal(former).ok()? as i32)?;
    let (path, stand_in) =
        (ProcPath::new(format_args!("/proc/self/task/{tid}{}", Lossy(rest))), sys::borrow(fd));
    let flags = if fcntl_getfd(stand_in).ok()?.contains(FdFlags::CLOEXEC) { libc::O_CLOEXEC } else { 0 };
    let file = fs::open(path.as_c_str(), fs::fcntl_getfl(stand_in).ok()?, Mode::empty()).ok()?;
    let _ = fs::tell(stand_in).and_then(|offset| fs::seek(&file, SeekFrom::Start(offset)));
    // SAFETY: the program gets the file that it had at this number.
    let _ = unsafe { syscall!(SYS_dup3, file.as_raw_fd(), fd, flags) };
    close(file);
    Some(())
}

/// The C library's `close` may be interposed, and the process is not yet fit for that.
fn close(file: impl IntoRawFd) {
    // SAFETY: the descriptor is ours.
    unsafe { rustix::io::close(file.into_raw_fd()) }
}
