//! Walks a thread out of the vdso before it parks.
//!
//! The kernel patches the vdso for each CPU, so on the next machine the same address may be the middle
//! of another instruction. Asking again later does not work: a thread that spins on the clock is almost
//! never caught outside. So the thread sets the trap flag on itself, and steps until it has left.

use std::sync::Mutex;

use crate::sys::{self, SignalAction, syscall};

const TRAP_FLAG: i64 = 1 << 8;
/// Ample for reading a clock. A longer call is left to run, and is asked again.
const MOST_STEPS: u32 = 2000;

/// One thread steps at a time.
struct Walk {
    tid: i32,
    steps: u32,
    signal_mask: u64,
    displaced: SignalAction,
    then: fn(),
}

/// Taken only in handlers that block every signal, and never held while parked.
static WALK: Mutex<Option<Walk>> = Mutex::new(None);

pub fn is_in_vdso(frame: &libc::ucontext_t) -> bool {
    crate::vdso::contains(frame.uc_mcontext.gregs[libc::REG_RIP as usize] as u64)
}

/// Has the interrupted thread call `then`, from a signal handler, just outside the vdso. It may also
/// do nothing, so the caller must keep asking.
pub fn begin(frame: &mut libc::ucontext_t, then: fn()) {
    let Ok(mut walk) = WALK.lock() else { return };
    if walk.is_none() {
        let signal_mask = swap_signal_mask(frame, !(1 << (libc::SIGTRAP - 1) | sys::TRAPS));
        let displaced = SignalAction::of(libc::SIGTRAP);
        *walk = Some(Walk { tid: sys::tid(), steps: 0, signal_mask, displaced, then });
        // SAFETY: `step` is async-signal-safe.
        unsafe { SignalAction::calling(step).install(libc::SIGTRAP) };
        frame.uc_mcontext.gregs[libc::REG_EFL as usize] |= TRAP_FLAG;
    }
}

extern "C" fn step(_: i32, _: &libc::siginfo_t, frame: &mut libc::ucontext_t) {
    let Ok(mut slot) = WALK.lock() else { return };
    let Some(walk) = slot.as_mut().filter(|walk| walk.tid == sys::tid()) else {
        // SAFETY: this trap is the program's own. It comes round again until its own action is back.
        let _ = unsafe { syscall!(SYS_tgkill, sys::pid(), sys::tid(), libc::SIGTRAP) };
        return;
    };
    walk.steps += 1;
    let outside = !is_in_vdso(frame);
    if outside || walk.steps == MOST_STEPS {
        frame.uc_mcontext.gregs[libc::REG_EFL as usize] &= !TRAP_FLAG;
        swap_signal_mask(frame, walk.signal_mask);
        // SAFETY: it is the action that was there before.
        unsafe { walk.displaced.install(libc::SIGTRAP) };
        let then = walk.then;
        *slot = None;
        drop(slot);
        if outside {
            then();
        }
    }
}

/// Changes the mask that the thread will have when the handler returns.
fn swap_signal_mask(frame: &mut libc::ucontext_t, mask: u64) -> u64 {
    // SAFETY: the kernel's signal set is the first word of libc's.
    unsafe { (&raw mut frame.uc_sigmask).cast::<u64>().replace(mask) }
}
