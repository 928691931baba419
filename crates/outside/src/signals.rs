//! A signal from another process reaches the program at a moment that no receipt holds, so replay would lack it.
//!
//! The handlers of the two signals by which users talk to a program are therefore wrapped, and leave a mark
//! (`files::handlers`). Those that end a process are left alone: a machine sends them as it shuts down.

use crate::files::handlers::{Deed, mark_deed};
use crate::syscall::{Returned, Syscall};
use crate::threads;
use libc::*;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

const SIGNALS: [i32; 2] = [SIGUSR1, SIGUSR2];
/// The program's handler for each, and whether it asked for `SA_SIGINFO`.
static HANDLERS: [(AtomicUsize, AtomicBool); 2] =
    [const { (AtomicUsize::new(0), AtomicBool::new(false)) }; 2];

type Handler = extern "C" fn(c_int, *mut siginfo_t, *mut c_void);

/// The kernel's layout.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Action {
    handler: usize,
    flags: usize,
    restorer: usize,
    mask: u64,
}

extern "C" fn wrapper(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel has filled it, and with these codes it names a sender.
    let is_from_outside = unsafe {
        matches!((*info).si_code, SI_USER | SI_QUEUE | SI_TKILL) && (*info).si_pid() != threads::real_pid()
    };
    if is_from_outside && threads::is_rank() {
        mark_deed(Deed::Signal);
    }
    let handler = HANDLERS[usize::from(signal == SIGUSR2)].0.load(SeqCst);
    // SAFETY: the program gave this as a handler, and the kernel passes all three arguments to either kind.
    unsafe { std::mem::transmute::<usize, Handler>(handler)(signal, info, context) }
}

/// `rt_sigaction`, in the rank.
pub fn set_action(call: Syscall) -> Option<Returned> {
    let (handler, wants_info) = &HANDLERS[SIGNALS.iter().position(|&signal| signal == call.int(0))?];
    let (own, before) = (wrapper as Handler as usize, (handler.load(SeqCst), wants_info.load(SeqCst)));
    let (mut new, mut old) = (call.input::<Action>(1), Action::default());
    if let Some(new) = new.as_mut().filter(|new| ![SIG_DFL, SIG_IGN, own].contains(&new.handler)) {
        handler.store(std::mem::replace(&mut new.handler, own), SeqCst);
        wants_info.store(new.flags & SA_SIGINFO as usize != 0, SeqCst);
        new.flags |= SA_SIGINFO as usize;
    }
    let address = new.as_ref().map_or(0, |new| std::ptr::from_ref(new) as usize);
    let result = call.with(1, address).with(2, &raw mut old as usize).execute();
    if old.handler == own {
        (old.handler, old.flags) = (before.0, old.flags & !if before.1 { 0 } else { SA_SIGINFO as usize });
    }
    if result == 0 {
        call.output(2, old);
    }
    Some(result)
}
