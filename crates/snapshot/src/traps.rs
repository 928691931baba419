//! Makes every thread trap invalid floating-point operations, for a debugger.

use std::arch::asm;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

const INVALID_MASK: u32 = 0x80;

/// The bits of MXCSR that code may put back as it had saved them.
pub static KEPT_MASKS: AtomicU32 = AtomicU32::new(!0);

/// Those of SSE and AVX. Threads that are started later inherit it.
pub fn trap_invalid_operations() {
    KEPT_MASKS.store(!INVALID_MASK, SeqCst);
    // A thread that cannot be parked goes without.
    let _ = crate::capture::while_parked(&mut || Ok(()));
    let mut mxcsr = 0u32;
    // SAFETY: this only clears one bit of the register, which nothing here depends on.
    unsafe {
        asm!("stmxcsr [{0}]", "and dword ptr [{0}], {1}", "ldmxcsr [{0}]", in(reg) &raw mut mxcsr, const !INVALID_MASK as i32)
    };
}

/// Call as a thread leaves the handler in which it was parked.
pub(crate) fn apply_to(frame: &mut libc::ucontext_t) {
    // SAFETY: the kernel has put the registers there, and takes them back from there.
    if let Some(registers) = unsafe { frame.uc_mcontext.fpregs.as_mut() } {
        registers.mxcsr &= KEPT_MASKS.load(SeqCst);
    }
}
