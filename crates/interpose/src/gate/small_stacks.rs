//! A diverted call needs over 8 KiB of stack, which is all that a handler, a coroutine or a thread may have.
//!
//! What it leaves there also differs in replay, and programs send uninitialised arrays. So the recorded thread's calls move to
//! a stack of Regrow's as soon as the registers are saved.
//!
//! A small stack for signals is replaced by a larger one of Regrow's. A call could not leave it for another, since the
//! kernel would start the next handler at its top. Once a rank has made a small stack of any other kind, its other
//! threads' calls move to spare ones.

use libc::{SS_DISABLE, SS_ONSTACK, SYS_clone3, SYS_sigaltstack, stack_t, ucontext_t};
use regrow_sys::{Returned, Syscall, failure, raw, role};
use regrow_threads as threads;
use rustix::mm::{MprotectFlags, mprotect};
use std::alloc::{Layout, alloc, dealloc};
use std::arch::naked_asm;
use std::cell::Cell;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicUsize, Ordering::Relaxed, Ordering::SeqCst};

/// A stack of less than this is small. So much is added to one for signals.
const ROOMY: usize = 64 << 10;
/// The handler of a signal that interrupts a call runs there too.
const SPARE: Layout = Layout::new::<[u128; 1 << 16]>();
const FOR_SIGNALS: Layout = Layout::new::<[u128; 2 * ROOMY / size_of::<u128>()]>();
const NONE: stack_t = stack_t { ss_sp: null_mut(), ss_flags: SS_DISABLE, ss_size: 0 };

/// The recorded thread's is as large as a main stack usually is, for the sake of handlers.
const OWN_SIZE: usize = 8 << 20;
const GUARD: usize = 1 << 20;

static OWN: AtomicPtr<u8> = AtomicPtr::new(null_mut());
/// It stays set if a handler leaves by `longjmp`. Calls are then made as another thread's are.
static IS_OWN_IN_USE: AtomicBool = AtomicBool::new(false);
static HAS_ANY_FOR_SIGNALS: AtomicBool = AtomicBool::new(false);
static HAS_ANY: AtomicBool = AtomicBool::new(false);
static SPARES: [AtomicPtr<u8>; 16] = [const { AtomicPtr::new(null_mut()) }; 16];

thread_local! {
    /// This thread's own stack for signals, and the program's that it stands for.
    static REPLACED: Cell<(*mut u8, stack_t)> = const { Cell::new((null_mut(), NONE)) };
}

/// Runs `action` on a stack of Regrow's, unless this one will do.
#[inline]
pub fn elsewhere<T>(action: impl FnOnce() -> T) -> Option<T> {
    if let Some(own) = threads::is_recorded_thread().then(take_own).flatten() {
        regrow_threads::collectors::SideStack::ForSystemCalls.note_entry(own, OWN_SIZE);
        // SAFETY: the stack is aligned and not in use, and a panic aborts rather than unwinds.
        let result = unsafe { psm::on_stack(own, OWN_SIZE, action) };
        IS_OWN_IN_USE.store(false, SeqCst);
        return Some(result);
    }
    let spare = HAS_ANY.load(Relaxed).then(take_spare)??;
    // SAFETY: the stack is aligned and not in use, and a panic aborts rather than unwinds.
    let result = unsafe { psm::on_stack(spare, SPARE.size(), action) };
    if !SPARES.iter().any(|slot| slot.compare_exchange(null_mut(), spare, SeqCst, SeqCst).is_ok()) {
        // SAFETY: it was allocated so, and nothing runs on it any more.
        unsafe { dealloc(spare, SPARE) };
    }
    Some(result)
}

fn may_leave() -> bool {
    let mut present = NONE;
    if HAS_ANY_FOR_SIGNALS.load(Relaxed) {
        raw(SYS_sigaltstack, [0, &raw mut present as usize, 0, 0]);
    }
    present.ss_flags & SS_ONSTACK == 0 && !threads::is_inside() && role::is_rank()
}

#[inline(never)]
fn take_own() -> Option<*mut u8> {
    Some(OWN.load(Relaxed)).filter(|own| !own.is_null() && may_leave() && !IS_OWN_IN_USE.swap(true, SeqCst))
}

/// Call as the process becomes the rank.
pub fn make_own() {
    let layout = Layout::from_size_align(GUARD + OWN_SIZE, 4096).expect("it is small");
    // SAFETY: the layout has a size, and its lowest pages are never used or freed.
    unsafe {
        let start = if OWN.load(Relaxed).is_null() { alloc(layout) } else { return };
        if !start.is_null() && mprotect(start.cast(), GUARD, MprotectFlags::empty()).is_ok() {
            OWN.store(start.add(GUARD), Relaxed);
        }
    }
}

#[inline(never)]
fn take_spare() -> Option<*mut u8> {
    may_leave().then_some(())?;
    // SAFETY: the layout has a size.
    let new = std::iter::once_with(|| unsafe { alloc(SPARE) });
    SPARES.iter().map(|slot| slot.swap(null_mut(), SeqCst)).chain(new).find(|spare| !spare.is_null())
}

/// Comes before any diverted call. The result is the call's, if it has been made.
pub fn before_call(call: &Syscall) -> Option<Returned> {
    const STACK_SIZE: usize = 6;
    const MADV_GUARD_INSTALL: i32 = 102;
    // No checkpoint holds such a guard. Older kernels refuse it too, so the C library goes on to `mprotect`.
    if call.number == libc::SYS_madvise
        && call.int(2) == MADV_GUARD_INSTALL
        && (role::is_rank() || role::is_in_script())
    {
        return Some(failure(libc::EINVAL));
    }
    if call.number == SYS_clone3
        && call.input::<[usize; 8]>(0).is_some_and(|it| {
            (1..ROOMY).contains(&it[STACK_SIZE]) && it[0] & libc::CLONE_THREAD as usize != 0
        })
    {
        HAS_ANY.store(true, Relaxed);
    }
    (call.number == SYS_sigaltstack).then(|| set_for_signals(call))
}

#[inline(never)]
fn set_for_signals(call: &Syscall) -> Returned {
    let ((mut own, shown), asked, mut old) = (REPLACED.get(), call.input::<stack_t>(0), NONE);
    HAS_ANY_FOR_SIGNALS.fetch_or(asked.is_some(), Relaxed);
    // With `SS_AUTODISARM` a handler may keep its stack for as long as it likes, so that is treated as a coroutine's.
    let small =
        asked.filter(|it| it.ss_flags & SS_DISABLE == 0 && (libc::MINSIGSTKSZ..ROOMY).contains(&it.ss_size));
    let is_replaced = small.is_some_and(|it| it.ss_flags & !SS_ONSTACK == 0);
    HAS_ANY.fetch_or(small.is_some() && !is_replaced, Relaxed);
    if is_replaced && own.is_null() {
        // SAFETY: the layout has a size.
        own = unsafe { alloc(FOR_SIGNALS) };
    }
    let larger = (is_replaced && !own.is_null()).then_some(stack_t {
        ss_sp: own.cast(),
        ss_flags: 0,
        ss_size: FOR_SIGNALS.size(),
    });
    let new = larger.or(asked);
    let result = raw(
        SYS_sigaltstack,
        [new.as_ref().map_or(0, |it| &raw const *it as usize), &raw mut old as usize, 0, 0],
    );
    if result == 0 {
        let was_replaced = !own.is_null() && old.ss_sp == own.cast();
        call.output(1, if was_replaced { stack_t { ss_flags: old.ss_flags, ..shown } } else { old });
        // A child of `vfork` has its parent's.
        if was_replaced && asked.is_some() && !is_replaced && role::is_rank() {
            // SAFETY: it was allocated so, and the kernel would have refused to change a stack that is in use.
            unsafe { dealloc(std::mem::replace(&mut own, null_mut()), FOR_SIGNALS) };
        }
    }
    REPLACED.set((own, asked.filter(|_| result == 0 && is_replaced).unwrap_or(shown)));
    result
}

/// Its further arguments are integers, of any number.
#[unsafe(naked)]
#[unsafe(no_mangle)]
unsafe extern "C" fn makecontext(context: *mut ucontext_t) {
    naked_asm!(
        "push rdi", "push rsi", "push rdx", "push rcx", "push r8", "push r9", "push rax",
        "call {}",
        "mov r11, rax",
        "pop rax", "pop r9", "pop r8", "pop rcx", "pop rdx", "pop rsi", "pop rdi",
        "jmp r11",
        sym note_context,
    )
}

/// Returns the C library's `makecontext`.
extern "C" fn note_context(context: &ucontext_t) -> usize {
    static HIDDEN: AtomicUsize = AtomicUsize::new(0);
    HAS_ANY.fetch_or(context.uc_stack.ss_size < ROOMY, Relaxed);
    regrow_snapshot::owners::hidden_definition(c"makecontext", &HIDDEN)
}
