//! Boehm's collector stops each thread by `SIGPWR`, and scans from that handler's frame up to the top of the thread's stack.
//!
//! So the handler must not run on a stack of Regrow's. It runs on the thread's own instead, below a copy of Regrow's frames,
//! which hold the program's registers.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Room for the red zone, and for the frames of the move itself.
const GAP: usize = 4096;

/// Each is used by one thread at a time.
#[derive(Clone, Copy)]
pub enum SideStack {
    ForSystemCalls,
    ForMpi,
}

/// The bottom and the size of each, and the stack pointer from which it was last entered.
static STACKS: [[AtomicUsize; 3]; 2] = [const { [const { AtomicUsize::new(0) }; 3] }; 2];

impl SideStack {
    /// This thread is about to move there.
    #[inline(always)]
    pub fn note_entry(self, bottom: *mut u8, size: usize) {
        let pointer: usize;
        // SAFETY: this only reads a register.
        unsafe { std::arch::asm!("mov {}, rsp", out(reg) pointer, options(nomem, nostack, preserves_flags)) };
        STACKS[self as usize]
            .iter()
            .zip([bottom as usize, size, pointer])
            .for_each(|(word, it)| word.store(it, Relaxed));
    }
}

/// Runs the program's handler of `signal`.
pub fn run_handler(signal: i32, handler: impl FnOnce()) {
    let (mut pointer, mut frames) = (psm::stack_pointer() as usize, [0..0, 0..0]);
    for part in frames.iter_mut().filter(|_| signal == libc::SIGPWR) {
        let mut stacks = STACKS.iter().map(|it| it.each_ref().map(|word| word.load(Relaxed)));
        if let Some([bottom, size, from]) = stacks.find(|it| (it[0]..it[0] + it[1]).contains(&pointer)) {
            (*part, pointer) = (pointer & !15..bottom + size, from);
        }
    }
    if frames[0].is_empty() {
        return handler();
    }
    let mut top = (pointer - GAP) & !15;
    // SAFETY: nothing below the point at which the thread left its stack is in use, and a panic aborts rather than unwinds.
    unsafe {
        for part in frames {
            top -= part.len();
            (top as *mut u8).copy_from(part.start as *const u8, part.len());
        }
        psm::on_stack((top - GAP) as *mut u8, GAP, handler)
    }
}
