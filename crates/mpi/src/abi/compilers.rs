//! Which gfortran has built a program that has MPICH's module, by the comments that compilers leave in their output.

use super::objects;
use object::read::elf::ElfFile64;
use object::{LittleEndian, Object, ObjectSection};
use rustix::fs::{Mode, OFlags};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use std::ffi::CStr;
use std::sync::Mutex;

/// Whether all that calls `mpi_f08` is known to be from version 12 or later.
pub fn are_all_from_12() -> bool {
    static KNOWN: Mutex<(u64, bool)> = Mutex::new((0, false));
    let (loads, Ok(mut known)) = (objects::loads(), KNOWN.lock()) else { return false };
    if known.0 != loads {
        let mut callers = objects::loaded().into_iter().filter(|it| it.passes_descriptors);
        let path = |it: objects::Object| if it.path.is_empty() { c"/proc/thread-self/exe" } else { it.path };
        *known = (loads, callers.all(|it| oldest_in(path(it)).is_some_and(|major| major >= 12)));
    }
    known.1
}

fn oldest_in(path: &CStr) -> Option<u32> {
    let file = rustix::fs::open(path, OFlags::CLOEXEC, Mode::empty()).ok()?;
    let len = rustix::fs::fstat(&file).ok()?.st_size as usize;
    // SAFETY: the mapping is new, and nothing refers to it once it has been read.
    unsafe {
        let start = mmap(std::ptr::null_mut(), len, ProtFlags::READ, MapFlags::PRIVATE, file, 0).ok()?;
        let elf = ElfFile64::<LittleEndian>::parse(std::slice::from_raw_parts(start.cast::<u8>(), len));
        let oldest = elf.ok().and_then(|elf| oldest(elf.section_by_name(".comment")?.data().ok()?));
        munmap(start, len).ok().and(oldest)
    }
}

/// Of comments such as `GCC: (Debian 12.2.0-14) 12.2.0`.
fn oldest(comments: &[u8]) -> Option<u32> {
    let major = |it: &[u8]| str::from_utf8(it).ok()?.split_once(") ")?.1.split('.').next()?.parse().ok();
    comments.split(|&byte| byte == 0).filter(|it| it.starts_with(b"GCC: ")).map(major).min()?
}
