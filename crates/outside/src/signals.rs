//! A signal from another process reaches the program at a moment that no receipt holds, so replay would lack it.
//!
//! The handlers of the two signals by which users talk to a program are therefore wrapped, and leave a mark
//! (`files::handlers`).
//!
//! `SIGTERM` leaves none, because a machine sends it to every process as it shuts down. However the program takes one from
//! outside the job, it first waits, so that a daemon which gets the signal too ends the rank before that has printed,
//! written or decided anything. If the daemon does not, the sender decides:
//!
//! - The system's signal is a failure of the rank, and the program never sees it.
//! - The user's may be a request that the program understands. It gets that, but the job can no longer end as a success.

#![allow(non_upper_case_globals, reason = "the kernel's names")]

use crate::files::handlers::{Deed, mark_deed};
use crate::syscall::{Returned, Syscall};
use crate::{script, threads};
use libc::*;
use regrow_shm::Board;
use rustix::thread::Timespec;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

const SIGNALS: [i32; 3] = [SIGUSR1, SIGUSR2, SIGTERM];
/// How much later than a rank its daemon may act on `SIGTERM`. A capture waits for longer for a thread that blocks signals.
const SHUTDOWN: Timespec = Timespec { tv_sec: 2, tv_nsec: 0 };
/// The program's handler for each, and whether it asked for `SA_SIGINFO`.
static HANDLERS: [(AtomicUsize, AtomicBool); SIGNALS.len()] =
    [const { (AtomicUsize::new(0), AtomicBool::new(false)) }; SIGNALS.len()];

/// Whether the program has had a `SIGTERM` from outside the job since a capture last asked.
static IS_TERMINATING: AtomicBool = AtomicBool::new(false);
/// The board's word of that name, for a checkpoint to hold.
static IS_TERMINATED: AtomicBool = AtomicBool::new(false);
/// Whether this process has made a `signalfd` for `SIGTERM`.
static HAS_SIGNALFD: AtomicBool = AtomicBool::new(false);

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

/// The process and the user that have sent a signal.
type Sender = (pid_t, uid_t);

fn is_sent(code: c_int) -> bool {
    matches!(code, SI_USER | SI_QUEUE | SI_TKILL)
}

fn sender(info: &siginfo_t) -> Option<Sender> {
    // SAFETY: with these codes it names a sender.
    is_sent(info.si_code).then(|| unsafe { (info.si_pid(), info.si_uid()) })
}

extern "C" fn wrapper(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel has filled it.
    match sender(unsafe { &*info }).filter(|&(pid, _)| pid != threads::real_pid()) {
        Some(sender) if signal == SIGTERM => admit_termination(Some(sender)),
        Some(_) if threads::is_rank() => mark_deed(Deed::Signal),
        _ => {}
    }
    let handler = slot(signal).expect("it is wrapped").0.load(SeqCst);
    // SAFETY: the program gave this as a handler, and the kernel passes all three arguments to either kind.
    unsafe { std::mem::transmute::<usize, Handler>(handler)(signal, info, context) }
}

/// True once for each `SIGTERM` from outside the job.
pub fn take_termination() -> bool {
    IS_TERMINATING.swap(false, SeqCst)
}

/// Call before a capture, and in a process restored from it. What the signal has set in motion is in the checkpoint too.
pub fn carry_termination() {
    let Some(board) = Board::inherited() else { return };
    if IS_TERMINATED.load(SeqCst) || board.is_terminated() {
        IS_TERMINATED.store(true, SeqCst);
        board.note_terminated();
    }
}

/// Returns if the program may act on this `SIGTERM`. The sender of one that is only seen to be pending is not known.
fn admit_termination(sender: Option<Sender>) {
    let Some(board) = Board::inherited().filter(|_| threads::is_rank() || script::is_watched()) else {
        return;
    };
    let call = |number, [a, b, c, d]: [usize; 4]| Syscall { number, args: [a, b, c, d, 0, 0] }.execute();
    let group_of = |pid: pid_t| call(SYS_getpgid, [pid as usize, 0, 0, 0]);
    // A script may end a helper of its own, and give it little time. A sender in another namespace has no id.
    let is_from_job = match sender {
        Some((pid, _)) => {
            pid != 0 && (board.terminator() == Some(pid as u32) || group_of(pid) == group_of(0))
        }
        None => board.terminator().is_some() || board.is_terminated(),
    };
    if is_from_job {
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
    if sender.is_some_and(|(pid, user)| pid <= 1 || user != rustix::process::getuid().as_raw()) {
        script::end_incarnation(&board);
    }
    // A shutdown would reach a running rank too, which answers for itself.
    if threads::is_rank() || board.rank_process().is_none() || board.has_rank_left() {
        board.note_terminated();
    }
    set_mask(&raw const before, std::ptr::null_mut());
}

/// Notes a `SIGTERM` that this call sends, and makes the call if the program may take one by it without a handler.
pub fn watch_termination(call: Syscall) -> Option<Returned> {
    let has_term = |at| call.input::<u64>(at).is_some_and(|set| set >> (SIGTERM - 1) & 1 == 1);
    let is_watched = || threads::is_rank() || script::is_watched();
    match call.number {
        SYS_kill | SYS_tkill | SYS_rt_sigqueueinfo if call.int(1) == SIGTERM => note_terminator(),
        SYS_tgkill | SYS_rt_tgsigqueueinfo if call.int(2) == SIGTERM => note_terminator(),
        SYS_signalfd4 if has_term(1) => HAS_SIGNALFD.store(true, SeqCst),
        SYS_rt_sigpending if is_watched() => {
            let result = call.execute();
            if result == 0 && has_term(0) {
                admit_termination(None);
            }
            return Some(result);
        }
        SYS_rt_sigtimedwait if has_term(0) && is_watched() => {
            // SAFETY: zeroes are a valid value.
            let mut info: siginfo_t = unsafe { std::mem::zeroed() };
            let result = crate::time::wait_through_checkpoints(call.with(1, &raw mut info as usize))?;
            if result > 0 {
                call.output(1, info);
            }
            if result == SIGTERM.into() && sender(&info).is_some() {
                admit_termination(sender(&info));
            }
            return Some(result);
        }
        SYS_read if HAS_SIGNALFD.load(SeqCst) && is_signalfd(call.int(0)) && is_watched() => {
            let result = call.execute();
            for at in (0..result.max(0) as usize).step_by(size_of::<signalfd_siginfo>()) {
                let info: signalfd_siginfo = call.with(1, call.args[1] + at).input(1)?;
                if info.ssi_signo == SIGTERM as u32 && is_sent(info.ssi_code) {
                    admit_termination(Some((info.ssi_pid as pid_t, info.ssi_uid)));
                }
            }
            return Some(result);
        }
        _ => {}
    }
    None
}

fn note_terminator() {
    if let Some(board) = Board::inherited().or_else(Board::lent) {
        board.set_terminator(threads::real_pid() as u32);
    }
}

fn is_signalfd(fd: c_int) -> bool {
    crate::files::path_of(fd) == b"anon_inode:[signalfd]"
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
    // `SA_RESETHAND` takes the wrapper away, and leaves its flags.
    let was_reset = old.handler == SIG_DFL && old.flags & SA_RESETHAND as u32 as usize != 0 && before.0 != 0;
    if (old.handler == own || was_reset) && !before.1 {
        old.flags &= !(SA_SIGINFO as usize);
    }
    if old.handler == own {
        old.handler = before.0;
    }
    if result == 0 {
        call.output(2, old);
    }
    Some(result)
}
