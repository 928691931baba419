//! Asks OpenMP's runtime about the calling thread, if the program is linked with one.

use std::arch::asm;
use std::ffi::{c_int, c_void};

/// Whether the runtime has started this thread. To ask does not start the runtime.
pub fn is_team_member() -> bool {
    // SAFETY: the loader has put the function's address there, or zero.
    let number = unsafe {
        let address: usize;
        asm!(
            ".weak omp_get_thread_num", "mov {}, [rip + omp_get_thread_num@GOTPCREL]",
            out(reg) address,
            options(pure, readonly, nostack, preserves_flags),
        );
        std::mem::transmute::<usize, Option<extern "C" fn() -> c_int>>(address)
    };
    number.is_some_and(|number| number() != 0)
}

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
