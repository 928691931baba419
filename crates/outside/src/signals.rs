//! A signal from another process reaches the program at a moment that no receipt holds, so replay would lack it.
//!
//! The handlers of the two signals by which users talk to a program are therefore wrapped, and leave a mark
//! (`files::handlers`).
//!
//! `SIGTERM` leaves none, because a machine sends it to every process as it shuts down. Its handler waits instead, so
//! that a daemon which gets the signal too ends the rank before the handler has printed, written or decided anything.

use crate::files::handlers::{Deed, mark_deed};
use crate::syscall::{Returned, Syscall};
use crate::{script, threads};
use libc::*;
use rustix::thread::Timespec;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

const SIGNALS: [i32; 3] = [SIGUSR1, SIGUSR2, SIGTERM];
/// How much later than a rank its daemon may act on `SIGTERM`. A capture waits for longer for a thread that blocks signals.
const SHUTDOWN: Timespec = Timespec { tv_sec: 2, tv_nsec: 0 };
/// The program's handler for each, and whether it asked for `SA_SIGINFO`.
static HANDLERS: [(AtomicUsize, AtomicBool); SIGNALS.len()] =
    [const { (AtomicUsize::new(0), AtomicBool::new(false)) }; SIGNALS.len()];

/// Whether a handler of `SIGTERM` from another process is waiting or running.
static IS_TERMINATING: AtomicBool = AtomicBool::new(false);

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
    let sender =
        unsafe { matches!((*info).si_code, SI_USER | SI_QUEUE | SI_TKILL).then(|| (*info).si_pid()) };
    match sender.filter(|&sender| sender != threads::real_pid()) {
        Some(sender) if signal == SIGTERM => await_shutdown(sender),
        Some(_) if threads::is_rank() => mark_deed(Deed::Signal),
        _ => {}
    }
    let handler = slot(signal).expect("it is wrapped").0.load(SeqCst);
    // SAFETY: the program gave this as a handler, and the kernel passes all three arguments to either kind.
    unsafe { std::mem::transmute::<usize, Handler>(handler)(signal, info, context) }
    IS_TERMINATING.fetch_and(signal != SIGTERM, SeqCst);
}

/// True once for each handler of `SIGTERM`, while it runs. It may leave by a jump, and then never returns.
pub fn take_termination() -> bool {
    IS_TERMINATING.swap(false, SeqCst)
}

fn await_shutdown(sender: pid_t) {
    let call = |number, [a, b, c, d]: [usize; 4]| Syscall { number, args: [a, b, c, d, 0, 0] }.execute();
    let group_of = |pid: pid_t| call(SYS_getpgid, [pid as usize, 0, 0, 0]);
    // A script may end a helper of its own, and give it little time. A sender in another namespace has no id.
    if !threads::is_rank() && !script::is_watched() || sender != 0 && group_of(sender) == group_of(0) {
        return;
    }
    IS_TERMINATING.store(true, SeqCst);
    // Another signal would cut the wait short.
    let (all, mut before) = (u64::MAX, 0u64);
    let set_mask = |new: *const u64, old: *mut u64| {
        call(SYS_rt_sigprocmask, [SIG_SETMASK as usize, new as usize, old as usize, size_of::<u64>()])
    };
    set_mask(&raw const all, &raw mut before);
    let _ = rustix::thread::nanosleep(&SHUTDOWN);
    set_mask(&raw const before, std::ptr::null_mut());
}

fn slot(signal: i32) -> Option<&'static (AtomicUsize, AtomicBool)> {
    SIGNALS.iter().position(|&it| it == signal).map(|index| &HANDLERS[index])
}

/// `rt_sigaction`, in the rank, and for `SIGTERM` in its script.
pub fn set_action(call: Syscall) -> Option<Returned> {
    exchange_action(call, true)
}

/// The same in any other process. It wraps nothing, since it may share the rank's memory, but it may have inherited the wrapper.
pub fn set_bare_action(call: Syscall) -> Option<Returned> {
    slot(call.int(0)).filter(|(handler, _)| handler.load(SeqCst) != 0)?;
    exchange_action(call, false)
}

fn exchange_action(call: Syscall, wraps: bool) -> Option<Returned> {
    let (handler, wants_info) = slot(call.int(0))?;
    let (own, before) = (wrapper as Handler as usize, (handler.load(SeqCst), wants_info.load(SeqCst)));
    let (mut new, mut old) = (call.input::<Action>(1), Action::default());
    if let Some(new) = new.as_mut().filter(|new| wraps && ![SIG_DFL, SIG_IGN, own].contains(&new.handler)) {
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
