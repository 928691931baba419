//! The library's own stack, apart from the program's.
//!
//! What Regrow leaves behind on a stack or in registers depends on timing, and on whether it is
//! replaying. Programs send uninitialised local arrays and the padding of structures, and would pick
//! those leavings up. Replay would then send other bytes, and the job would halt for nothing.

use crate::owner_lock::OwnerLock;
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect};
use rustix::process::{Resource, getrlimit};
use std::arch::asm;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicPtr, AtomicUsize};

/// The program's callbacks and signal handlers run here too, so between these sizes it is as large as the program's
/// own may become. Pages that are never touched cost nothing.
const SMALLEST: u64 = 64 << 20;
const LARGEST: u64 = 1 << 30;

/// As large as the gap that the kernel keeps below a stack.
const GUARD: usize = 1 << 20;

/// About as deep as a send or a receive goes in another MPI.
const WIPED: usize = 2048;

/// Only the thread that has `OWNER_LOCK` sets these, or runs on the stack.
static BOTTOM: AtomicPtr<u8> = AtomicPtr::new(null_mut());
static SIZE: AtomicUsize = AtomicUsize::new(0);
static OWNER_LOCK: OwnerLock = OwnerLock::new();

#[cold]
#[inline(never)]
fn map() {
    let limit = |resource| getrlimit(resource).current.unwrap_or(u64::MAX);
    // These limits count pages that are never touched, and the program needs most of what they allow.
    let affordable = limit(Resource::As).min(limit(Resource::Data)) / 16;
    for size in [limit(Resource::Stack).min(affordable).clamp(SMALLEST, LARGEST), SMALLEST] {
        let size = (size as usize).next_multiple_of(GUARD);
        let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
        // SAFETY: the kernel chooses an address that is not in use.
        if let Ok(start) = unsafe { mmap_anonymous(null_mut(), GUARD + size, access, flags) } {
            // SAFETY: this is the lowest part of that mapping, which nothing uses yet.
            let _ = unsafe { mprotect(start, GUARD, MprotectFlags::empty()) };
            BOTTOM.store(start.cast::<u8>().wrapping_add(GUARD), Relaxed);
            SIZE.store(size, Relaxed);
            return allow_trampolines();
        }
    }
    crate::link::die("this rank has no memory for the library's stack")
}

/// Lets callbacks run code on this stack if the program has loaded anything that asks for that, as the loader does for the
/// program's own. gfortran puts code there to pass an internal procedure.
pub fn allow_trampolines() {
    unsafe extern "C" fn asks(object: *mut libc::dl_phdr_info, _: usize, _: *mut libc::c_void) -> i32 {
        // SAFETY: the loader describes an object.
        let segments =
            unsafe { std::slice::from_raw_parts((*object).dlpi_phdr, (*object).dlpi_phnum.into()) };
        segments.iter().any(|it| it.p_type == libc::PT_GNU_STACK && it.p_flags & libc::PF_X != 0).into()
    }
    // SAFETY: `asks` only reads, and the stack only gains an access.
    unsafe {
        if libc::dl_iterate_phdr(Some(asks), null_mut()) != 0 {
            let all = MprotectFlags::READ | MprotectFlags::WRITE | MprotectFlags::EXEC;
            let _ = mprotect(BOTTOM.load(Relaxed).cast(), SIZE.load(Relaxed), all);
        }
    }
}

/// Runs `action` on the library's stack, or where it is if this thread or another is there already.
#[inline]
pub fn apart<T>(action: impl FnOnce() -> T) -> T {
    let Some(_lock) = OWNER_LOCK.try_take() else { return action() };
    if SIZE.load(Relaxed) == 0 {
        map();
    }
    regrow_interpose::SideStack::ForMpi.note_entry(BOTTOM.load(Relaxed), SIZE.load(Relaxed));
    // SAFETY: the stack is aligned and not in use, and a panic aborts rather than unwinds.
    let result = unsafe { psm::on_stack(BOTTOM.load(Relaxed), SIZE.load(Relaxed), action) };
    wipe_below();
    clear_scratch_registers();
    result
}

/// Starting up has left the loader's timings and this incarnation's number on the program's stack.
#[inline(always)]
pub fn wipe_main() {
    let Some(stack) = apart(regrow_interpose::main_stack) else { return };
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

/// Call before a reduction of the program's, which runs on the library's stack, and may send what it finds there.
#[inline(never)]
pub fn wipe_for_callback() {
    std::hint::black_box(&mut [0u8; 8 * WIPED]);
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
                ".irp n, 0, 1, 2, 3, 4, 5, 6, 7",
                "kxorw k\\n, k\\n, k\\n",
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
