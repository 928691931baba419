//! What the libraries of the annex call in place of some functions of their C library. Each has that function's contract.

use super::heap::{self, PAGE};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise};
use std::ffi::c_int;
use std::os::fd::BorrowedFd;
use std::ptr::null_mut;

pub fn all() -> [(&'static str, usize); 14] {
    [
        ("malloc", malloc as *const ()),
        ("calloc", calloc as _),
        ("realloc", realloc as _),
        ("free", free as _),
        ("memalign", memalign as _),
        ("aligned_alloc", memalign as _),
        ("posix_memalign", posix_memalign as _),
        ("mmap", mmap as _),
        ("munmap", munmap as _),
        ("dlopen", dlopen as _),
        // These would ask the vdso, whose answers a rank records.
        ("time", plain::<{ libc::SYS_time }> as _),
        ("gettimeofday", plain::<{ libc::SYS_gettimeofday }> as _),
        ("clock_gettime", plain::<{ libc::SYS_clock_gettime }> as _),
        // Some drivers make this call for each post. From here, a rank's gate does not trap it.
        ("write", plain::<{ libc::SYS_write }> as _),
    ]
    .map(|(name, function)| (name, function.addr()))
}

/// # Safety
/// That of the call.
pub unsafe fn system_call(number: i64, [a, b, c, d]: [usize; 4]) -> isize {
    let result;
    // SAFETY: the caller's promise. The kernel changes only these registers.
    unsafe {
        std::arch::asm!(
            "syscall",
            inlateout("rax") number => result, in("rdi") a, in("rsi") b, in("rdx") c, in("r10") d,
            lateout("rcx") _, lateout("r11") _, options(nostack),
        );
    }
    result
}

fn fail(errno: c_int) -> isize {
    // SAFETY: that is this thread's own.
    unsafe { *(super::functions().__errno_location)() = errno };
    -1
}

unsafe extern "C" fn plain<const NUMBER: i64>(a: usize, b: usize, c: usize) -> isize {
    // SAFETY: the caller's arguments are those of the system call.
    match unsafe { system_call(NUMBER, [a, b, c, 0]) } {
        errno @ -4095..0 => fail(-errno as c_int),
        result => result,
    }
}

/// Every driver has been loaded. The loader's state must not change later, since it is the program's too.
extern "C" fn dlopen() -> usize {
    1
}

/// A block from before the stand-ins is not. It stays where it is, in captures too.
fn is_ours(block: *mut u8) -> bool {
    heap::range().contains(&block.addr())
}

extern "C" fn memalign(alignment: usize, size: usize) -> *mut u8 {
    // SAFETY: the alignment is a power of two.
    let block = heap::with(|blocks| unsafe { blocks.c_memalign(alignment.next_power_of_two(), size) });
    if block.is_null() {
        fail(libc::ENOMEM);
    }
    block
}

extern "C" fn malloc(size: usize) -> *mut u8 {
    memalign(16, size)
}

extern "C" fn calloc(count: usize, size: usize) -> *mut u8 {
    let block = malloc(count.saturating_mul(size));
    if !block.is_null() {
        // SAFETY: it has that size.
        unsafe { block.write_bytes(0, count * size) };
    }
    block
}

extern "C" fn posix_memalign(block: &mut *mut u8, alignment: usize, size: usize) -> c_int {
    *block = memalign(alignment, size);
    if block.is_null() { libc::ENOMEM } else { 0 }
}

unsafe extern "C" fn realloc(block: *mut u8, size: usize) -> *mut u8 {
    match block {
        _ if block.is_null() => malloc(size),
        // SAFETY: it came from this allocator.
        _ if is_ours(block) => heap::with(|blocks| unsafe { blocks.c_realloc(block, size) }),
        _ => null_mut(),
    }
}

unsafe extern "C" fn free(block: *mut u8) {
    if is_ours(block) {
        // SAFETY: it came from this allocator.
        heap::with(|blocks| unsafe { blocks.c_free(block) });
    }
}

/// A mapping takes the place of a block of whole pages.
unsafe extern "C" fn mmap(
    at: *mut u8,
    len: usize,
    access: u32,
    flags: u32,
    file: c_int,
    offset: u64,
) -> isize {
    // Huge pages would not fit the block.
    let flags = MapFlags::from_bits_retain(flags) - MapFlags::HUGETLB;
    let block = if flags.contains(MapFlags::FIXED) { at } else { memalign(PAGE, len.next_multiple_of(PAGE)) };
    if !is_ours(block) {
        return fail(libc::ENOMEM);
    }
    // SAFETY: those pages are the caller's. The kernel ignores the file of an anonymous mapping, and checks any other.
    unsafe {
        let (access, file) = (ProtFlags::from_bits_retain(access), BorrowedFd::borrow_raw(file.max(0)));
        match rustix::mm::mmap(block.cast(), len, access, flags | MapFlags::FIXED, file, offset) {
            Ok(made) => {
                let _ = madvise(made, len, Advice::LinuxDontFork);
                made.addr() as isize
            }
            Err(errno) => {
                if block != at {
                    munmap(block, len);
                }
                fail(errno.raw_os_error())
            }
        }
    }
}

unsafe extern "C" fn munmap(block: *mut u8, len: usize) -> c_int {
    // SAFETY: the caller is done with what `mmap` gave it.
    unsafe {
        if !is_ours(block) || heap::fill(block.addr(), len, MapFlags::FIXED).is_err() {
            return fail(libc::EINVAL) as c_int;
        }
        free(block);
    }
    0
}
