//! Numbers the glances of a program that has OpenMP threads.
//!
//! In a parallel region timing may decide the main thread's share of the work, and so how often it reads a clock. So a
//! reading outside one takes the next of some numbers that are far apart, and those inside take the numbers between.

use regrow_protocol::receipt::{Call, GLANCE_BITS};
use std::arch::asm;
use std::ffi::c_int;

/// The first 32 readings since another call are this far apart, and the next 128 that far.
const WIDE: Call = 1024;
const NARROW: Call = 128;
const END_OF_WIDE: Call = 32 * WIDE;
const END_OF_NARROW: Call = END_OF_WIDE + 128 * NARROW;
/// The numbers from here on are kept for readings outside a region.
const MOST_INSIDE: Call = END_OF_NARROW + 8192;

/// `None` in a program without GNU's runtime. LLVM's is not asked, since that would start it, and it reads clocks as it starts.
pub fn is_in_region() -> Option<bool> {
    let (in_parallel, of_llvm): (usize, usize);
    // SAFETY: the loader has put each symbol's address there, or zero. The function takes nothing, and reads a variable of this thread's.
    unsafe {
        asm!(
            ".weak omp_in_parallel", "mov {}, [rip + omp_in_parallel@GOTPCREL]",
            ".weak __kmpc_fork_call", "mov {}, [rip + __kmpc_fork_call@GOTPCREL]",
            out(reg) in_parallel, out(reg) of_llvm,
            options(pure, readonly, nostack, preserves_flags),
        );
        (in_parallel != 0 && of_llvm == 0)
            .then(|| std::mem::transmute::<usize, extern "C" fn() -> c_int>(in_parallel)() != 0)
    }
}

/// How far the next glance's number is from that of `call`.
pub fn stride(call: Call) -> Call {
    let glances = call & GLANCE_BITS;
    match is_in_region() {
        Some(false) if glances < END_OF_WIDE => WIDE - glances % WIDE,
        Some(false) if glances < END_OF_NARROW => NARROW - glances % NARROW,
        _ => 1,
    }
}

/// Whether a reading has to go unrecorded, like another thread's, because so many could overflow into the number of a call.
pub fn is_out_of_numbers(call: Call) -> bool {
    call & GLANCE_BITS >= MOST_INSIDE && is_in_region() == Some(true)
}

/// How many glances have led to this one, as far as that is under 32.
pub fn ordinal(call: Call) -> u64 {
    let glances = call & GLANCE_BITS;
    glances / WIDE + glances % WIDE
}
