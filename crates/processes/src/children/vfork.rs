//! Whose `vfork` it is. The child of a program's own may store anything in the rank's memory, which replay would lack.
//! An interpreter's child runs none of the program's code, and that of `posix_spawn` stores only to the stack.

use regrow_sys::Syscall;
use regrow_sys::paths::file_name;
use std::ffi::{CStr, c_int, c_void};

/// Lets this thread be parked while `action` waits for another's child, and tells it whether the caller is the C library's
/// `posix_spawn`. Nothing else that starts a child has the signal for that blocked.
pub fn parkable<T>(action: impl FnOnce(bool) -> T) -> T {
    const PARKING: u64 = 1 << (regrow_snapshot::PARK_SIGNAL - 1);
    let change_mask = |how: c_int| {
        let mut mask = PARKING;
        let args = [how as usize, &raw mut mask as usize, &raw mut mask as usize, 8, 0, 0];
        Syscall { number: libc::SYS_rt_sigprocmask, args }.execute();
        mask
    };
    let is_librarys = change_mask(libc::SIG_UNBLOCK) & PARKING != 0;
    let result = action(is_librarys);
    if is_librarys {
        change_mask(libc::SIG_BLOCK);
    }
    result
}

/// Whether this `vfork` is an interpreter's own, and not that of a library which it has loaded.
pub fn is_interpreters(call: Syscall) -> bool {
    let object = |address: usize| {
        // SAFETY: zeroes are a valid value, and `dladdr` only fills it. The name lasts while the object is loaded.
        unsafe {
            let mut info: libc::Dl_info = std::mem::zeroed();
            (libc::dladdr(address as *const c_void, &mut info) != 0 && !info.dli_fname.is_null())
                .then(|| (info.dli_fbase, CStr::from_ptr(info.dli_fname).to_bytes()))
        }
    };
    // The C library keeps the address that it will return to where a first argument would be.
    regrow_threads::python::is_interpreter()
        && object(call.args[0]).is_some_and(|(base, path)| {
            let name = file_name(path);
            let name = name.strip_prefix(b"lib").unwrap_or(name);
            // SAFETY: this only asks.
            let program = object(unsafe { libc::getauxval(libc::AT_ENTRY) } as usize);
            program.is_some_and(|program| program.0 == base)
                || name.starts_with(b"_posixsubprocess")
                || regrow_threads::python::INTERPRETERS
                    .iter()
                    .any(|interpreter| name.starts_with(interpreter))
        })
}
