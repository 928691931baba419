//! Which gfortran has built the program, by the comments that compilers leave in their output.

use super::objects;
use object::read::elf::ElfFile64;
use object::{LittleEndian, Object, ObjectSection};
use rustix::fs::{Mode, OFlags};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use std::ffi::CStr;
use std::sync::Mutex;

/// Whether all that calls `mpi_f08` is known to be from version 12 or later.
pub fn are_all_from_12() -> bool {
    versions().is_some_and(|(oldest, _)| oldest >= 12)
}

/// Whether it is known to be from the one version that sets every span that it passes.
pub fn are_all_12() -> bool {
    versions() == Some((12, 12))
}

/// The oldest and the newest.
type Versions = Option<(u32, u32)>;

fn versions() -> Versions {
    static KNOWN: Mutex<(u64, Versions)> = Mutex::new((0, None));
    let (loads, mut known) = (objects::loads(), KNOWN.lock().ok()?);
    if known.0 != loads {
        let callers = objects::loaded().into_iter().filter(|it| it.passes_descriptors);
        let paths = callers.map(|it| if it.path.is_empty() { c"/proc/thread-self/exe" } else { it.path });
        let all = paths.map(versions_in).collect::<Option<Vec<_>>>().unwrap_or_default().concat();
        *known = (loads, all.iter().copied().min().zip(all.iter().copied().max()));
    }
    known.1
}

fn versions_in(path: &CStr) -> Option<Vec<u32>> {
    let file = rustix::fs::open(path, OFlags::CLOEXEC, Mode::empty()).ok()?;
    let len = rustix::fs::fstat(&file).ok()?.st_size as usize;
    // SAFETY: the mapping is new, and nothing refers to it once it has been read.
    unsafe {
        let start = mmap(std::ptr::null_mut(), len, ProtFlags::READ, MapFlags::PRIVATE, file, 0).ok()?;
        let elf = ElfFile64::<LittleEndian>::parse(std::slice::from_raw_parts(start.cast::<u8>(), len));
        let all = elf.ok().and_then(|elf| majors(elf.section_by_name(".comment")?.data().ok()?));
        munmap(start, len).ok().and(all).filter(|all| !all.is_empty())
    }
}

/// Of comments such as `GCC: (Debian 12.2.0-14) 12.2.0`.
fn majors(comments: &[u8]) -> Option<Vec<u32>> {
    let major = |it: &[u8]| str::from_utf8(it).ok()?.split_once(") ")?.1.split('.').next()?.parse().ok();
    comments.split(|&byte| byte == 0).filter(|it| it.starts_with(b"GCC: ")).map(major).collect()
}
