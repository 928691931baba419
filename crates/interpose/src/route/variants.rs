//! System calls that the C library seldom or never makes. Each is made as the usual one, so that one rule holds for both.

use super::make;
use libc::*;
use regrow_sys::{Returned, Syscall, buffer};

#[inline(never)]
pub fn answer(call: Syscall) -> Returned {
    let [first, second, ..] = call.args;
    let limit = |new, old| make(Syscall { number: SYS_prlimit64, args: [0, first, new, old, 0, 0] });
    match call.number {
        // SAFETY: the kernel would write there.
        SYS_time => unsafe { regrow_clocks::time(first as *mut _) },
        // SAFETY: likewise.
        SYS_gettimeofday => unsafe { regrow_clocks::gettimeofday(first as *mut _, second as *mut _) }.into(),
        SYS_eventfd => make(Syscall { number: SYS_eventfd2, ..call }.with(1, 0)),
        SYS_signalfd => make(Syscall { number: SYS_signalfd4, ..call }.with(3, 0)),
        SYS_getrlimit => limit(0, second),
        SYS_setrlimit => limit(second, 0),
        SYS_pkey_mprotect => match make(Syscall { number: SYS_mprotect, ..call }) {
            0 => call.execute(),
            failed => failed,
        },
        _ => list(call),
    }
}

/// An entry of `getdents` is as long as one of `getdents64`, but has its type last, and not before its name.
fn list(call: Syscall) -> Returned {
    let result = make(Syscall { number: SYS_getdents64, ..call });
    // SAFETY: this much has just been filled.
    let mut rest = unsafe { buffer(call.args[1], result.max(0) as usize) };
    while let Some(&[.., low, high]) = rest.first_chunk::<18>()
        && let Some(entry) = rest.split_off_mut(..usize::from(u16::from_ne_bytes([low, high])))
    {
        entry[18..].rotate_left(1);
    }
    result
}
