//! The library's own stack, apart from the program's.
//!
//! What Regrow leaves behind on a stack or in registers depends on timing, and on whether it is
//! replaying. Programs send uninitialised local arrays and the padding of structures, and would pick
//! those leavings up. Replay would then send other bytes, and the job would halt for nothing.

use crate::owner_lock::OwnerLock;
use std::arch::asm;
use std::cell::UnsafeCell;

/// The program's callbacks and signal handlers run here too. Pages that are never touched cost nothing.
const SIZE: usize = 64 << 20;

/// About as deep as a send or a receive goes in another MPI.
const WIPED: usize = 2048;

#[repr(C, align(4096))]
struct Stack(UnsafeCell<[u8; SIZE]>);

// SAFETY: only the thread that has `OWNER_LOCK` runs on it.
unsafe impl Sync for Stack {}

static STACK: Stack = Stack(UnsafeCell::new([0; SIZE]));
static OWNER_LOCK: OwnerLock = OwnerLock::new();

/// Runs `action` on the library's stack, or where it is if this thread or another is there already.
#[inline]
pub fn apart<T>(action: impl FnOnce() -> T) -> T {
    let Some(_lock) = OWNER_LOCK.try_take() else { return action() };
    // SAFETY: the stack is aligned and not in use, and a panic aborts rather than unwinds.
    let result = unsafe { psm::on_stack(STACK.0.get().cast(), SIZE, action) };
    wipe_below();
    clear_scratch_registers();
    result
}

/// Starting up has left the loader's timings and this incarnation's number on the program's stack.
#[inline(always)]
pub fn wipe_main() {
    let Some(stack) = apart(regrow_outside::main_stack) else { return };
    // SAFETY: without `nostack`, nothing below the stack pointer is in use. The check shows that it is in that stack.
    unsafe {
        asm!(
            "mov rcx, rsp",
            "sub rcx, rdi",
            "cmp rcx, {len}",
            "ja 2f",
            "rep stosb",
            "2:",
            len = in(reg) stack.len(),
            inout("rdi") stack.start => _,
            in("al") 0u8,
            out("rcx") _,
        );
    }
}

/// Any other MPI overwrites the stack below its caller, and programs that read uninitialised variables
/// have come to rely on not finding their own leavings there. Zeroes are the most harmless thing to find.
#[inline(never)]
fn wipe_below() {
    std::hint::black_box(&mut [0u8; WIPED]);
}

/// The program may save these on its stack without having used them.
#[inline]
fn clear_scratch_registers() {
    // SAFETY: each block writes only registers that any call may, and only those that the processor has.
    unsafe {
        if is_x86_feature_detected!("avx512vl") {
            asm!(
                ".irp n, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31",
                "vpxord xmm\\n, xmm\\n, xmm\\n",
                ".endr",
                clobber_abi("C"),
                options(nomem, nostack),
            );
        }
        asm!(
            ".irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15",
            "pxor xmm\\n, xmm\\n",
            ".endr",
            ".irp r, eax, ecx, edx, esi, edi, r8d, r9d, r10d, r11d",
            "xor \\r, \\r",
            ".endr",
            clobber_abi("C"),
            options(nomem, nostack),
        );
    }
}
