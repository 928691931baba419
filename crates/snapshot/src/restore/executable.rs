//! Makes the captured program this process's executable, which is where debuggers look for its symbols.
//!
//! Without a privilege only `exec` can do that. It is possible for a program whose loader is `/proc/self/fd/NUMBER`: the
//! script is put at that number, so the kernel starts it in the loader's place, and none of the program's code runs.

use std::fs::File;
use std::io::Write;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};

use object::LittleEndian as LE;
use object::elf::{FileHeader64, PT_INTERP};
use object::read::elf::FileHeader;
use rustix::fs::MemfdFlags;
use rustix::io::{FdFlags, fcntl_dupfd_cloexec, fcntl_setfd, pread};

use crate::procfs::{self, ProcPath};
use crate::sys::{self, syscall};

/// Returns if that cannot be done, as where files in memory may not be run. The script then has to run in this executable.
pub fn run_as(program: &OwnedFd, script: impl FnOnce() -> Vec<u8>) -> Option<()> {
    let number = descriptor_of_loader(program)?;
    let _loader = place(&script(), number)?;
    let keep_open = |fd| if fd == number { Ok(()) } else { fcntl_setfd(sys::borrow(fd), FdFlags::empty()) };
    procfs::for_each_number(&procfs::open(c"/proc/self/fd").ok()?, keep_open).ok()?;
    let words = [c"regrow".as_ptr(), std::ptr::null()];
    // SAFETY: both lists end with a null pointer.
    unsafe {
        syscall!(
            SYS_execveat,
            program.as_raw_fd(),
            c"".as_ptr(),
            words.as_ptr(),
            &raw const words[1],
            libc::AT_EMPTY_PATH
        )
    }
    .ok()
    .map(drop)
}

fn descriptor_of_loader(program: &OwnedFd) -> Option<RawFd> {
    let (mut head, mut path) = (vec![0; 1 << 16], [0; 32]);
    let len = pread(program, &mut head[..], 0).ok()?;
    let segments = FileHeader64::<LE>::parse(&head[..len]).ok()?.program_headers(LE, &head[..len]).ok()?;
    let request = segments.iter().find(|it| it.p_type.get(LE) == PT_INTERP)?;
    pread(program, &mut path, request.p_offset.get(LE)).ok()?;
    let digits = path.strip_prefix(b"/proc/self/fd/")?.split(|&byte| byte == 0).next()?;
    procfs::decimal(digits).ok()?.try_into().ok()
}

fn place(script: &[u8], number: RawFd) -> Option<OwnedFd> {
    let mut file = File::from(rustix::fs::memfd_create("restore-script", MemfdFlags::CLOEXEC).ok()?);
    file.write_all(script).ok()?;
    // A file that is open for writing cannot be run.
    let readable = procfs::open(ProcPath::of_fd(file.as_raw_fd()).as_c_str()).ok()?;
    fcntl_dupfd_cloexec(readable, number).ok().filter(|placed| placed.as_raw_fd() == number)
}
