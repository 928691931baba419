//! The library's own stack, apart from the program's.
//!
//! What Regrow leaves behind on a stack or in registers depends on timing, and on whether it is
//! replaying. Programs send uninitialised local arrays and the padding of structures, and would pick
//! those leavings up. Replay would then send other bytes, and the job would halt for nothing.

use crate::owner_lock::{OwnerLock, Taken};
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect};
use rustix::process::{Resource, getrlimit};
use std::arch::asm;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicUsize};

/// The program's callbacks and signal handlers run here too, so between these sizes it is as large as the program's
/// own may become. Pages that are never touched cost nothing.
const SMALLEST: u64 = 64 << 20;
const LARGEST: u64 = 1 << 30;

/// As large as the gap that the kernel keeps below a stack.
const GUARD: usize = 1 << 20;

/// About as deep as a send or a receive goes in another MPI.
const WIPED: usize = 2048;

/// Far from where the kernel puts the program's mappings, since timing decides how many further stacks there are.
const FURTHER_FROM: usize = 0x2300 << 32;

/// Only the thread that has `lock` sets the others, or runs on it.
struct Stack {
    lock: OwnerLock,
    bottom: AtomicPtr<u8>,
    size: AtomicUsize,
}

static FIRST: Stack = Stack::new();
/// For threads that are in MPI at once.
static FURTHER: [Stack; 256] = [const { Stack::new() }; _];

impl Stack {
    const fn new() -> Stack {
        Stack { lock: OwnerLock::new(), bottom: AtomicPtr::new(null_mut()), size: AtomicUsize::new(0) }
    }

    /// Says whether there was room.
    #[cold]
    #[inline(never)]
    fn map(&self, near: usize) -> bool {
        let limit = |resource| getrlimit(resource).current.unwrap_or(u64::MAX);
        // These limits count pages that are never touched, and the program needs most of what they allow.
        let affordable = limit(Resource::As).min(limit(Resource::Data)) / 16;
        for size in [limit(Resource::Stack).min(affordable).clamp(SMALLEST, LARGEST), SMALLEST] {
            let size = (size as usize).next_multiple_of(GUARD);
            let (access, flags) =
                (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
            // SAFETY: the kernel chooses an address that is not in use.
            if let Ok(start) = unsafe { mmap_anonymous(near as _, GUARD + size, access, flags) } {
                // SAFETY: this is the lowest part of that mapping, which nothing uses yet.
                let _ = unsafe { mprotect(start, GUARD, MprotectFlags::empty()) };
                self.bottom.store(start.cast::<u8>().wrapping_add(GUARD), Relaxed);
                self.size.store(size, Relaxed);
                return true;
            }
        }
        false
    }

    /// # Safety
    /// It must be mapped, and this thread must have its lock.
    #[inline(always)]
    unsafe fn run<T>(&self, action: impl FnOnce() -> T) -> T {
        // SAFETY: the stack is aligned and not in use, and a panic aborts rather than unwinds.
        let result = unsafe { psm::on_stack(self.bottom.load(Relaxed), self.size.load(Relaxed), action) };
        wipe_below();
        clear_scratch_registers();
        result
    }

    /// `None` if this thread is on one already, or can get none.
    #[cold]
    #[inline(never)]
    fn take_further() -> Option<(&'static Stack, Taken<'static>)> {
        let mut in_use = FURTHER.iter().take_while(|it| it.size.load(Relaxed) != 0);
        if !crate::threads::is_multiple() || FIRST.lock.is_mine() || in_use.any(|it| it.lock.is_mine()) {
            return None;
        }
        let (place, lock) =
            FURTHER.iter().enumerate().find_map(|(place, it)| Some((place, it.lock.try_take()?)))?;
        let stack = &FURTHER[place];
        if stack.size.load(Relaxed) == 0 {
            stack.map(FURTHER_FROM + place * 2 * LARGEST as usize).then(|| stack.permit_code())?;
        }
        Some((stack, lock))
    }

    fn permit_code(&self) {
        if NEEDS_TRAMPOLINES.load(Relaxed) {
            let all = MprotectFlags::READ | MprotectFlags::WRITE | MprotectFlags::EXEC;
            // SAFETY: the stack only gains an access.
            let _ = unsafe { mprotect(self.bottom.load(Relaxed).cast(), self.size.load(Relaxed), all) };
        }
    }
}

static NEEDS_TRAMPOLINES: AtomicBool = AtomicBool::new(false);

#[cold]
#[inline(never)]
fn map_first() {
    if !FIRST.map(0) {
        crate::link::die("this rank has no memory for the library's stack")
    }
    allow_trampolines();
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
    // SAFETY: `asks` only reads.
    if unsafe { libc::dl_iterate_phdr(Some(asks), null_mut()) } != 0 {
        NEEDS_TRAMPOLINES.store(true, Relaxed);
        [&FIRST]
            .into_iter()
            .chain(&FURTHER)
            .filter(|it| it.size.load(Relaxed) != 0)
            .for_each(Stack::permit_code);
    }
}

/// Runs `action` on the library's stack, or where it is if this thread or another is there already.
#[inline]
pub fn apart<T>(action: impl FnOnce() -> T) -> T {
    let Some(_lock) = FIRST.lock.try_take() else { return action() };
    on_first(action)
}

/// The same for a call to MPI, whose thread gets a further stack if another is there.
#[inline]
pub fn apart_for_call<T>(action: impl FnOnce() -> T) -> T {
    #[cold]
    #[inline(never)]
    fn further(action: &mut dyn FnMut()) {
        let Some((stack, _lock)) = Stack::take_further() else { return action() };
        // SAFETY: it has just been taken.
        unsafe { stack.run(action) }
    }
    let Some(_lock) = FIRST.lock.try_take() else {
        let (mut action, mut result) = (Some(action), None);
        further(&mut || result = action.take().map(|action| action()));
        return result.expect("it has run");
    };
    on_first(action)
}

/// This thread must have its lock.
#[inline(always)]
fn on_first<T>(action: impl FnOnce() -> T) -> T {
    if FIRST.size.load(Relaxed) == 0 {
        map_first();
    }
    regrow_interpose::SideStack::ForMpi.note_entry(FIRST.bottom.load(Relaxed), FIRST.size.load(Relaxed));
    // SAFETY: it is mapped now, and the callers have its lock.
    unsafe { FIRST.run(action) }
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
            // With only zeros there, timing decides whether the loader's `xsavec` stores them and MXCSR on the program's stack.
            "mov eax, 1",
            "movd xmm15, eax",
            ".irp r, eax, ecx, edx, esi, edi, r8d, r9d, r10d, r11d",
            "xor \\r, \\r",
            ".endr",
            clobber_abi("C"),
            options(nomem, nostack),
        );
    }
}
