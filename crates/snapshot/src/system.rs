//! What a computer must have for its processes to be watched and restored. Each is tried, since vendors backport features.

use crate::dispatch;
use crate::sys::syscall;

/// What this computer lacks, if anything. It completes a sentence that ends in "because".
pub fn missing_feature() -> Option<&'static str> {
    // SAFETY: both names end with a NUL.
    let has_threads_in_libc = unsafe {
        !libc::dlvsym(libc::RTLD_DEFAULT, c"pthread_create".as_ptr(), c"GLIBC_2.34".as_ptr()).is_null()
    };
    if !dispatch::is_offered() {
        Some("its kernel lacks Syscall User Dispatch, which came with Linux 5.11, or a sandbox forbids that")
    } else if !can_set_bounds() {
        Some("its kernel was built without CONFIG_CHECKPOINT_RESTORE")
    } else if !has_threads_in_libc {
        // Until then libpthread had calls of its own for reading and writing.
        Some("its C library is older than glibc 2.34")
    } else {
        None
    }
}

/// Whether the kernel can be told where a process's heap and stack are.
fn can_set_bounds() -> bool {
    let mut size = 0u32;
    // SAFETY: the kernel fills `size`.
    unsafe { syscall!(SYS_prctl, libc::PR_SET_MM, libc::PR_SET_MM_MAP_SIZE, &raw mut size) }.is_ok()
}
