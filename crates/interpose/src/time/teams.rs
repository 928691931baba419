//! Finds out whether the main thread is in a parallel region of OpenMP.
//!
//! There timing may decide its share of the work, and so how often it reads a clock. So receipts say which glances were taken
//! in a region. Replay passes over those that it does not need, and lets the clock run if it needs more.
//!
//! Readings outside regions are always the recorded ones, since they may have left the rank. So the clock stops at the one that
//! directly follows the region. The time of an added reading is thus lost to some interval, so each leaves a doubt.

use regrow_protocol::receipt::{Call, GLANCE_BITS};
use std::arch::asm;
use std::ffi::{c_int, c_void};

/// The numbers from here on are kept for readings outside a region.
const MOST_INSIDE: u64 = GLANCE_BITS + 1 - 8192;

pub fn is_in_region() -> bool {
    type InParallel = extern "C" fn() -> c_int;
    type CountThreads = extern "C" fn(*const c_void) -> c_int;
    let (in_parallel, count_threads): (Option<InParallel>, Option<CountThreads>);
    // SAFETY: the loader has put each function's address there, or zero.
    unsafe {
        let (first, second): (usize, usize);
        asm!(
            ".weak omp_in_parallel", "mov {}, [rip + omp_in_parallel@GOTPCREL]",
            ".weak __kmpc_global_num_threads", "mov {}, [rip + __kmpc_global_num_threads@GOTPCREL]",
            out(reg) first, out(reg) second,
            options(pure, readonly, nostack, preserves_flags),
        );
        in_parallel = std::mem::transmute::<usize, Option<InParallel>>(first);
        count_threads = std::mem::transmute::<usize, Option<CountThreads>>(second);
    }
    // To ask LLVM's or Intel's runtime would start it, and it reads clocks as it starts. One with several threads has started.
    count_threads.is_none_or(|count| count(std::ptr::null()) > 1) && in_parallel.is_some_and(|ask| ask() != 0)
}

/// Whether the next glance has the `latest` number again, so that no count of them overflows into that of another call.
/// Each in a region has a receipt, so their order tells them apart.
pub fn shares_number(latest: Call) -> bool {
    latest & GLANCE_BITS >= MOST_INSIDE && is_in_region()
}
