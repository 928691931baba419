//! C++'s `std::random_device` asks the processor, by `rdseed` or `rdrand`, and no call is made that could be
//! recorded. This takes the place of the function in libstdc++ that does so, and asks the kernel instead.

use std::ffi::{c_uint, c_void};

/// `std::random_device::_M_getval()`
#[unsafe(export_name = "_ZNSt13random_device9_M_getvalEv")]
extern "C" fn next_value(_device: *mut c_void) -> c_uint {
    let mut value: c_uint = 0;
    // SAFETY: the buffer is `value`. This goes through the C library so as to be recorded.
    while unsafe { libc::getrandom((&raw mut value).cast(), size_of_val(&value), 0) } < 0 {
        let error = std::io::Error::last_os_error();
        assert_eq!(
            error.kind(),
            std::io::ErrorKind::Interrupted,
            "the kernel gives no random numbers: {error}"
        );
    }
    value
}
