//! Huge pages for files that live in memory: sender logs, staging, and fetched checkpoints.
//!
//! With small pages, most of the cost of such a file is the kernel's bookkeeping for each. Few machines
//! give tmpfs huge pages unasked, but since Linux 6.1 a process may ask, with `MADV_COLLAPSE`.

mod allowance;
mod mapped;
mod warm;

pub use allowance::Allowance;
pub use mapped::Mapped;
pub use warm::warm;

pub const HUGE: u64 = 2 << 20;

/// How much is asked for at once. Each call interrupts every core that has lately been given a page, and waits for it.
pub const BATCH: u64 = 16 * HUGE;

/// `madvise`, which says whether it worked. It leaves `errno` alone, since in a rank that is the program's.
///
/// # Safety
/// As for `madvise`.
pub unsafe fn advise(start: *mut u8, len: usize, advice: libc::c_int) -> bool {
    // SAFETY: `errno` is this thread's, and the caller promises the rest.
    unsafe {
        let errno = libc::__errno_location().read();
        let result = libc::madvise(start.cast(), len, advice);
        libc::__errno_location().write(errno);
        result == 0
    }
}
