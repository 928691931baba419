//! Masks of signals. The kernel kills a process that traps while the trap's signal is blocked, so no mask may hold one.

use crate::{Syscall, raw};
use libc::{SIG_SETMASK, SYS_rt_sigprocmask};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static TRAPS: AtomicU64 = AtomicU64::new(0);

/// While it `is_trap`, no call that is made through this crate blocks `signal`.
pub fn set_trap(signal: i32, is_trap: bool) {
    let bit = 1 << (signal - 1);
    _ = if is_trap { TRAPS.fetch_or(bit, Relaxed) } else { TRAPS.fetch_and(!bit, Relaxed) };
}

/// `None` if the set has no trap's signal.
#[inline]
pub fn without_traps(set: u64) -> Option<u64> {
    let traps = TRAPS.load(Relaxed);
    (set & traps != 0).then_some(set & !traps)
}

/// No handler of the program's runs meanwhile, nor in a process that starts meanwhile.
pub fn without_signals<T>(action: impl FnOnce() -> T) -> T {
    let mut mask = u64::MAX;
    let mut swap =
        || raw(SYS_rt_sigprocmask, [SIG_SETMASK as usize, &raw mut mask as usize, &raw mut mask as usize, 8]);
    swap();
    let result = action();
    swap();
    result
}

/// Gives the former mask.
pub fn mask_signals(how: i32, set: u64) -> u64 {
    let mut former = 0u64;
    let args = [how as usize, &raw const set as usize, &raw mut former as usize, size_of::<u64>(), 0, 0];
    Syscall { number: SYS_rt_sigprocmask, args }.execute();
    former
}
