//! From 2.41 on, glibc gets random numbers from the vdso if the kernel offers that, and makes no call that could be recorded.

use crate::gate::loader_state;
use regrow_sys::failure;
use rustix::mm::{MprotectFlags, mprotect};
use std::ffi::{c_uint, c_void};

/// Replaces the loader's pointer to that function, if it has one. The process must have one thread.
pub fn divert() -> rustix::io::Result<()> {
    let Some(function) = regrow_snapshot::vdso::function(b"__vdso_getrandom") else { return Ok(()) };
    let mut words = loader_state().step_by(size_of::<u64>()).map(|address| address as *mut u64);
    // SAFETY: the words are aligned, and the loader made their pages read-only once it had filled them.
    unsafe {
        let Some(pointer) = words.find(|word| word.read() == function) else { return Ok(()) };
        let page = pointer.map_addr(|address| address & !0xfff).cast();
        mprotect(page, 1, MprotectFlags::READ | MprotectFlags::WRITE)?;
        pointer.write(by_system_call as *const () as u64);
        mprotect(page, 1, MprotectFlags::READ)
    }
}

extern "C" fn by_system_call(buffer: *mut c_void, len: usize, flags: c_uint) -> i64 {
    // SAFETY: the arguments are the program's. This goes through the C library so as to be recorded.
    match unsafe { libc::syscall(libc::SYS_getrandom, buffer, len, flags) } {
        -1 => failure(std::io::Error::last_os_error().raw_os_error().unwrap_or(libc::EIO)),
        count => count,
    }
}
