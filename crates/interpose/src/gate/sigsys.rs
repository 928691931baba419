//! Keeps `SIGSYS` for the gate. A trap is fatal while that signal is blocked or has another handler, so no mask may
//! hold it, and the program's action for it is only remembered.

use libc::*;
use regrow_processes::signals::{self, Action};
use regrow_sys::masks::{set_trap, without_traps};
use regrow_sys::process::real_pid;
use regrow_sys::{Returned, Syscall, raw};
use std::arch::naked_asm;
use std::sync::atomic::{AtomicI32, AtomicUsize, Ordering::Relaxed};

const BIT: u64 = 1 << (SIGSYS - 1);
const SA_RESTORER: c_int = 0x0400_0000;

pub type Handler = extern "C" fn(c_int, &mut siginfo_t, &mut ucontext_t);

/// The words of the [`Action`] that the program believes `SIGSYS` to have.
static ACTION: [AtomicUsize; 4] = [const { AtomicUsize::new(0) }; 4];
/// The process that may change it, which a child of `vfork` may not. Zero until there is a gate.
static OWNER: AtomicI32 = AtomicI32::new(0);

pub fn take_over(handler: Handler) {
    let action = Action {
        handler: handler as usize,
        flags: (SA_SIGINFO | SA_NODEFER | SA_RESTART | SA_RESTORER) as usize,
        restorer: return_from_signal as *const () as usize,
        mask: 0,
    };
    raw(SYS_rt_sigaction, [SIGSYS as usize, &raw const action as usize, ACTION.as_ptr() as usize, 8]);
    raw(SYS_rt_sigprocmask, [SIG_UNBLOCK as usize, [BIT].as_ptr() as usize, 0, 8]);
    set_trap(SIGSYS, true);
    OWNER.store(real_pid(), Relaxed);
}

pub fn note_process() {
    if OWNER.load(Relaxed) != 0 {
        OWNER.store(real_pid(), Relaxed);
    }
}

#[unsafe(naked)]
pub unsafe extern "C" fn return_from_signal() {
    naked_asm!("mov rax, {}", "syscall", const SYS_rt_sigreturn)
}

/// Does with a `SIGSYS` that is no trap of the gate's what the program has asked for.
pub fn pass_on(signal: c_int, info: &mut siginfo_t, context: &mut ucontext_t) {
    match ACTION[0].load(Relaxed) {
        SIG_IGN => {}
        SIG_DFL => signals::die_of(signal),
        _ if signals::is_failure(signal, info) => signals::die_of(signal),
        handler => {
            if ACTION[1].load(Relaxed) as c_int & SA_RESETHAND != 0 {
                ACTION[0].store(SIG_DFL, Relaxed);
            }
            // SAFETY: the program gave this as a handler, and the kernel passes all three arguments to either kind.
            unsafe { std::mem::transmute::<usize, Handler>(handler)(signal, info, context) }
        }
    }
}

/// Deals with a call that would take `SIGSYS` from the gate. `make` gets the call as it has to be.
pub fn keep_apart(call: Syscall, make: impl FnOnce(Syscall) -> Returned) -> Option<Returned> {
    let at = match call.number {
        _ if OWNER.load(Relaxed) == 0 => return None,
        SYS_rt_sigaction if call.int(0) == SIGSYS => {
            let new = call.input::<[usize; 4]>(1).filter(|_| OWNER.load(Relaxed) == real_pid());
            call.output(2, ACTION.each_ref().map(|word| word.load(Relaxed)));
            ACTION.iter().zip(new.into_iter().flatten()).for_each(|(word, new)| word.store(new, Relaxed));
            return Some(0);
        }
        SYS_rt_sigaction => {
            let mut action = call.input::<Action>(1)?;
            action.mask &= !BIT;
            super::cancel::wrap(call.int(0), &mut action);
            let result = make(call.with(1, &raw const action as usize));
            regrow_files::lease::note_action(call.int(0) as usize);
            return Some(result);
        }
        SYS_pselect6 => {
            let [address, len] = call.input::<[usize; 2]>(5)?;
            let set = without_traps(call.with(5, address).input(5)?)?;
            return Some(make(call.with(5, [&raw const set as usize, len].as_ptr() as usize)));
        }
        // Unwinders make this call with another first argument, to learn whether an address can be read.
        SYS_rt_sigprocmask if matches!(call.int(0), SIG_BLOCK | SIG_SETMASK) => 1,
        SYS_rt_sigsuspend => 0,
        SYS_ppoll => 3,
        SYS_epoll_pwait | SYS_epoll_pwait2 => 4,
        _ => return None,
    };
    let set = without_traps(call.input(at)?)?;
    Some(make(call.with(at, &raw const set as usize)))
}
