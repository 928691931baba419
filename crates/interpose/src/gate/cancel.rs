//! Lets `pthread_cancel` end a thread that waits in a diverted call.
//!
//! From 2.41 on, glibc's handler acts only if the thread is at the library's own `syscall` instruction. It never is, but
//! to an unwinder it seems to have been called from there. So the handler is shown each caller in turn.

use super::sigsys::Handler;
use libc::{REG_RIP, c_int, siginfo_t, ucontext_t};
use regrow_processes::signals::Action;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const SIGCANCEL: c_int = 32;
/// More than Regrow has between a stub and the kernel.
const MOST_FRAMES: usize = 64;

static LIBRARYS_HANDLER: AtomicUsize = AtomicUsize::new(0);

/// Comes before `action` is given to the kernel.
pub fn wrap(signal: c_int, action: &mut Action) {
    let own = show_callers as Handler as usize;
    if signal == SIGCANCEL && ![libc::SIG_DFL, libc::SIG_IGN, own].contains(&action.handler) {
        LIBRARYS_HANDLER.store(std::mem::replace(&mut action.handler, own), Relaxed);
    }
}

/// The library's handler does not return if it cancels the thread.
extern "C" fn show_callers(signal: c_int, info: &mut siginfo_t, context: &mut ucontext_t) {
    // SAFETY: the library gave this as a handler.
    let handler = unsafe { std::mem::transmute::<usize, Handler>(LIBRARYS_HANDLER.load(Relaxed)) };
    handler(signal, info, context);
    let mut callers = [std::ptr::null_mut(); MOST_FRAMES];
    // SAFETY: it fills at most `callers`. `pthread_cancel` has loaded the unwinder before it sent the signal.
    let count = unsafe { libc::backtrace(callers.as_mut_ptr(), MOST_FRAMES as c_int) } as usize;
    let interrupted = context.uc_mcontext.gregs[REG_RIP as usize];
    let mut shown = *context;
    // The interrupted address itself is no return address, and the handler has seen it.
    for &caller in callers[..count].iter().filter(|&&it| it as i64 != interrupted) {
        shown.uc_mcontext.gregs[REG_RIP as usize] = caller as i64 - 1;
        handler(signal, info, &mut shown);
    }
}
