//! Every incarnation has the first one's stack canary, and the bytes at `AT_RANDOM` from which that is made.
//!
//! Functions leave copies of it on the stack, where uninitialised arrays pick them up and programs send them.
//! A checkpoint brings the canary back. A rank that starts from nothing has been given a new one by the kernel.

use crate::Session;
use regrow_files::areas::main_stack;
use regrow_files::session::{Layer, Question};
use std::arch::asm;

impl Session<'_> {
    /// The process must have one thread, which must be running on the library's stack.
    pub fn learn_canary(&mut self) {
        let own: usize;
        // SAFETY: the x86-64 ABI keeps the canary at this offset of the thread's control block.
        unsafe { asm!("mov {}, fs:0x28", out(reg) own, options(nostack, readonly, preserves_flags)) };
        // SAFETY: the kernel has put so many bytes on the main stack, and nothing else is using them.
        let drawn = unsafe { &mut *(libc::getauxval(libc::AT_RANDOM) as *mut [u8; 16]) };
        let first;
        (first, *drawn) = self.remember(Question::about(libc::SYS_arch_prctl, 0), |_| (own, *drawn));
        let Some(stack) = main_stack().filter(|_| first != own) else { return };
        // SAFETY: the stack is mapped, and nothing runs on it now. Each function there that will compare its
        // copy with the canary finds both changed. Another word has 56 random bits to match by chance.
        unsafe {
            for word in stack.step_by(size_of::<usize>()).map(|address| address as *mut usize) {
                if word.read_volatile() == own {
                    word.write_volatile(first);
                }
            }
            asm!("mov fs:0x28, {}", in(reg) first, options(nostack, preserves_flags));
        }
    }
}
