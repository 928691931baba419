//! A signal from another process reaches the program at a moment that no receipt holds, so replay would lack it.
//!
//! A rank's handlers are therefore wrapped, and leave a mark (`files::handlers`). So does a signal that is taken without one.
//!
//! The user's signals to the whole job need none, since the rank raises those itself, at a point that it records.
//!
//! `SIGTERM` leaves none, because a machine sends it to every process as it shuts down. However the program takes one from
//! outside the job, it first waits, so that a daemon which gets the signal too ends the rank before that has printed,
//! written or decided anything. If the daemon does not, the sender decides:
//!
//! - The system's signal is a failure of the rank, and the program never sees it.
//! - The user's may be a request that the program understands. It gets that, but the job can no longer end as a success.
//!
//! `SIGHUP` and `SIGINT` end a daemon too, so their mark comes after the same wait. The system's are failures too. In a script
//! they count as `SIGTERM`, since a trap often passes them on as that, except a `SIGINT` that bash drops.
//!
//! The runtimes of Fortran, and libraries such as PETSc, catch every fatal signal in order to report it. A signal from outside
//! is a failure of the rank all the same, so it never reaches such a handler, whose report replay would not repeat.

use crate::{children, core_file, last_words, script};
use libc::*;
use regrow_files::fence::{self, Fence};
use regrow_shm::Board;
use regrow_sys::masks::without_signals;
use regrow_sys::process::{raise, real_pid, sleep, thread_id};
use regrow_sys::procfs::path_of;
use regrow_sys::{Returned, Role, Syscall, end_incarnation, failure, raw, role};
use regrow_threads as threads;
use rustix::fs::{Mode, OFlags};
use rustix::thread::Timespec;
use std::ffi::CStr;
use std::io::Write;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

/// The gate has the first, and the others are the C library's.
const UNWRAPPED: [i32; 3] = [SIGSYS, 32, 33];
/// These say that the rank has crashed, whoever sends them.
const CRASHES: [i32; 7] = [SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE, SIGSEGV, SIGSYS];
/// Handlers of these often only print a line, and raise the signal again.
const DUMPING: [i32; 3] = [SIGQUIT, SIGXCPU, SIGXFSZ];
/// These end a daemon too.
const ENDING: [i32; 4] = [SIGHUP, SIGINT, SIGQUIT, SIGTERM];
/// These ask nothing of the program. They come with a pause of its machine, with a shutdown, or from a terminal.
const UNMARKED: [i32; 3] = [SIGTSTP, SIGCONT, SIGWINCH];
/// A mark needs more room than a program may have given its alternate stack.
const MARKING_STACK: usize = 256 << 10;
/// How much later than a rank its daemon may act on `SIGTERM`. A capture waits for longer for a thread that blocks signals.
const SHUTDOWN: Duration = Duration::from_secs(2);
/// The program's handler for each signal, and whether the wrapper has added `SA_SIGINFO` to its flags.
static HANDLERS: [(AtomicUsize, AtomicBool); 65] =
    [const { (AtomicUsize::new(0), AtomicBool::new(false)) }; 65];

/// Whether the program has had a `SIGTERM` from outside the job since a capture last asked.
static IS_TERMINATING: AtomicBool = AtomicBool::new(false);
/// The board's word of that name, for a checkpoint to hold.
static IS_TERMINATED: AtomicBool = AtomicBool::new(false);
/// The handler of `SIGINT` that the present one has displaced.
pub static BEFORE_INTERRUPT: AtomicUsize = AtomicUsize::new(SIG_ERR);
/// libgfortran's handler.
static BACKTRACE: AtomicUsize = AtomicUsize::new(SIG_ERR);
/// Whether this process has made a `signalfd`.
static HAS_SIGNALFD: AtomicBool = AtomicBool::new(false);

type Handler = extern "C" fn(c_int, *mut siginfo_t, *mut c_void);

/// The kernel's layout.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Action {
    pub handler: usize,
    pub flags: usize,
    pub restorer: usize,
    pub mask: u64,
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

fn is_system((pid, user): Sender) -> bool {
    pid <= 1 || user != rustix::process::getuid().as_raw()
}

#[inline(never)]
fn is_slurm((pid, _): Sender) -> bool {
    const NAME: &[u8] = b"(slurmstepd)";
    start_of_stat(pid as u32).is_some_and(|stat| stat.windows(NAME.len()).any(|name| name == NAME))
}

/// It allocates nothing, since handlers ask.
fn start_of_stat(pid: u32) -> Option<[u8; 128]> {
    let (mut path, mut stat) = ([0; 32], [0; 128]);
    write!(&mut path[..], "/proc/{pid}/stat").ok()?;
    let path = CStr::from_bytes_until_nul(&path).ok()?;
    let file = rustix::fs::open(path, OFlags::CLOEXEC, Mode::empty()).ok()?;
    rustix::io::read(file, &mut stat[..]).ok().map(|_| stat)
}

/// Whether the rank is to die of this signal, though it has a handler.
#[inline(never)]
pub fn is_failure(signal: c_int, info: &siginfo_t) -> bool {
    let handler_of = |signal: c_int| HANDLERS[signal as usize].0.load(SeqCst);
    // A handler that serves for `SIGSEGV` too is there to report a death.
    let is_fatal = CRASHES.contains(&signal)
        || (ENDING.contains(&signal) || DUMPING.contains(&signal))
            && handler_of(signal) == handler_of(SIGSEGV);
    let is_outsider = |(pid, _)| Board::inherited().is_some_and(|board| !is_of_job(&board, pid));
    let is_memory_error = signal == SIGBUS && matches!(info.si_code, BUS_MCEERR_AR | BUS_MCEERR_AO);
    (is_memory_error || is_fatal && sender(info).is_some_and(is_outsider)) && role::is_rank()
}

pub fn die_of(signal: c_int) {
    let (default, set) = (Action::default(), 1u64 << (signal - 1));
    raw(SYS_rt_sigaction, [signal as usize, &raw const default as usize, 0, size_of::<u64>()]);
    raw(SYS_rt_sigprocmask, [SIG_UNBLOCK as usize, &raw const set as usize, 0, size_of::<u64>()]);
    raise(signal);
}

extern "C" fn wrapper(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel has filled it.
    let details = unsafe { &*info };
    if is_failure(signal, details) {
        return die_of(signal);
    }
    core_file::before_handler(signal);
    let sender = sender(details).filter(|&(pid, _)| pid != real_pid());
    // Slurm signals every process of a step, so the daemon has it too, and passes it on in a way that can be replayed.
    if regrow_shm::USER_SIGNALS.contains(&signal) && sender.is_some_and(is_slurm) && role::is_rank() {
        return;
    }
    match sender {
        Some(sender) if signal == SIGTERM || ENDING.contains(&signal) && !role::is_rank() => {
            admit_termination(signal, sender)
        }
        // A batch system may give notice with any signal, and a trap may then end the program before it is done.
        Some((pid, _)) if is_wrapped_in_script(signal) && Role::of_helper() == Some(Role::Script) => {
            if let Some(board) = Board::inherited().filter(|board| !is_of_job(board, pid)) {
                board.note_script_signalled();
            }
        }
        _ if !DUMPING.contains(&signal) && !CRASHES.contains(&signal) => mark(signal, sender),
        _ => {}
    }
    if !is_forgiven(signal) && script::outdates_image(signal) {
        with_room(script::withdraw_image);
    }
    let handler = slot(signal).expect("it is wrapped").0.load(SeqCst);
    if signal == SIGCHLD && children::reap_in_place_of(handler) {
        return;
    }
    regrow_threads::unplaced_output::note();
    let may_end = signal == SIGTERM || DUMPING.contains(&signal);
    let is_held = may_end && sender.is_some() && role::is_rank();
    if is_held {
        last_words::hold();
    }
    // Any other handler is the program's own code again, and may never come back to a lookup that it has interrupted.
    // SAFETY: the program gave this as a handler, and the kernel passes all three arguments to either kind.
    threads::lookups::with(is_backtrace(signal, handler), || unsafe {
        regrow_threads::collectors::run_handler(signal, || {
            std::mem::transmute::<usize, Handler>(handler)(signal, info, context)
        })
    });
    if is_held {
        let is_dying = is_about_to_die_of(signal);
        if signal != SIGTERM && !is_dying {
            mark(signal, sender);
        }
        last_words::release(is_dying);
    }
}

/// gfortran's handler reads the program's files for a backtrace, prints that to stderr and lets the rank die. A successor that
/// has no fault would not repeat those reads, so they go unrecorded. A write to a file must not.
fn is_backtrace(signal: c_int, handler: usize) -> bool {
    CRASHES.contains(&signal)
        && BACKTRACE.load(SeqCst) == handler
        && regrow_files::is_unrecorded(STDERR_FILENO)
        && !children::pipes::is_copied_to_logs(STDERR_FILENO)
}

/// Whether a restored script may lack this signal. Those that may be a shutdown's are forgiven with the failure that follows.
fn is_forgiven(signal: c_int) -> bool {
    ENDING.contains(&signal) || [SIGCHLD, SIGWINCH].contains(&signal)
}

fn mark(signal: c_int, sender: Option<Sender>) {
    let is_anothers = sender.is_some_and(|(pid, _)| pid != real_pid());
    if is_anothers && !UNMARKED.contains(&signal) && role::is_rank() {
        if matches!(signal, SIGHUP | SIGINT) {
            without_signals(|| {
                sleep(SHUTDOWN);
                if sender.is_some_and(is_system)
                    && let Some(board) = Board::inherited()
                {
                    end_incarnation(&board);
                }
            });
        }
        with_room(|| {
            fence::raise(
                Fence::Signal,
                "it had handled a signal from another process, which cannot be replayed. Have the program look for \
                     a file instead",
            )
        });
    }
}

/// Leaves the alternate stack meanwhile, if this thread is on it. The kernel would then start another handler at its top.
#[inline(never)]
fn with_room(action: fn()) {
    let mut alternate = stack_t { ss_sp: std::ptr::null_mut(), ss_flags: 0, ss_size: 0 };
    Syscall { number: SYS_sigaltstack, args: [0, &raw mut alternate as usize, 0, 0, 0, 0] }.execute();
    if alternate.ss_flags & SS_ONSTACK == 0 {
        return std::hint::black_box(action)();
    }
    without_signals(|| {
        let mut stack = Vec::<u128>::with_capacity(MARKING_STACK / size_of::<u128>());
        // SAFETY: the stack is aligned and not in use, and a panic aborts rather than unwinds.
        unsafe { psm::on_stack(stack.as_mut_ptr().cast(), MARKING_STACK, action) }
    });
}

fn is_about_to_die_of(signal: c_int) -> bool {
    let (mut action, mut pending) = (Action::default(), 0u64);
    let args = [signal as usize, 0, &raw mut action as usize, size_of::<u64>(), 0, 0];
    Syscall { number: SYS_rt_sigaction, args }.execute();
    let args = [&raw mut pending as usize, size_of::<u64>(), 0, 0, 0, 0];
    Syscall { number: SYS_rt_sigpending, args }.execute();
    action.handler == SIG_DFL && pending >> (signal - 1) & 1 == 1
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

/// Returns if the program may act on this `SIGTERM`, or on what counts as one.
fn admit_termination(signal: c_int, (pid, user): Sender) {
    let Some(board) = Board::inherited().filter(|_| role::is_rank() || role::is_in_script()) else {
        return;
    };
    // A script may end a helper of its own, and give it little time.
    if is_of_job(&board, pid) {
        return;
    }
    IS_TERMINATING.store(true, SeqCst);
    // Another signal would cut the wait short.
    without_signals(|| {
        sleep(SHUTDOWN);
        if is_system((pid, user)) {
            end_incarnation(&board);
        }
        if signal == SIGINT && script::drops_interrupt() {
            return;
        }
        // A wrapper may pass the signal on as its own, or skip its last lines. A helper beside a running rank can do neither.
        if role::is_rank() || board.has_rank_left() || board.rank_process().is_none_or(is_descendant) {
            board.note_terminated();
        }
    });
}

/// Whether the sender of a signal is known to belong to the job. One in another namespace has no id.
fn is_of_job(board: &Board<BorrowedFd>, pid: pid_t) -> bool {
    let group_of = |pid: pid_t| raw(SYS_getpgid, [pid as usize, 0, 0, 0]);
    pid != 0 && (board.terminator() == Some(pid as u32) || group_of(pid) == group_of(0))
}

/// Whether `pid` descends from this process.
fn is_descendant(pid: u32) -> bool {
    let parent = |&pid: &u32| {
        let stat = start_of_stat(pid)?;
        // The state and the parent follow the name, which is in brackets and may contain anything.
        let rest = stat.rsplit(|&byte| byte == b')').next()?;
        str::from_utf8(rest).ok()?.split_whitespace().nth(1)?.parse().ok()
    };
    std::iter::successors(Some(pid), parent).any(|pid| pid == real_pid() as u32)
}

/// Only taking a pending `SIGTERM` shows who has sent it, so it is taken and queued again.
fn sender_of_pending() -> Option<Sender> {
    // SAFETY: zeroes are a valid value.
    let mut info: siginfo_t = unsafe { std::mem::zeroed() };
    let (set, at_once, mut is_taken) = (1u64 << (SIGTERM - 1), Timespec::default(), false);
    without_signals(|| {
        let (at, signal) = (&raw mut info as usize, SIGTERM as usize);
        is_taken =
            raw(SYS_rt_sigtimedwait, [&raw const set as usize, at, &raw const at_once as usize, 8]) > 0;
        // The kernel lets a thread name any sender if it names itself as the receiver.
        let thread = thread_id() as usize;
        if is_taken && info.si_code == SI_TKILL {
            raw(SYS_rt_tgsigqueueinfo, [real_pid() as usize, thread, signal, at]);
        } else if is_taken {
            raw(SYS_rt_sigqueueinfo, [thread, signal, at, 0]);
        }
    });
    sender(&info).filter(|_| is_taken)
}

/// Notes a signal of [`ENDING`] that this call sends, and makes the call if the program may take a signal by it without a handler.
pub fn watch_termination(call: Syscall) -> Option<Returned> {
    let has_term = |at| call.input::<u64>(at).is_some_and(|set| set >> (SIGTERM - 1) & 1 == 1);
    let is_watched = || role::is_rank() || role::is_in_script();
    match call.number {
        SYS_kill | SYS_tkill | SYS_rt_sigqueueinfo if ENDING.contains(&call.int(1)) => note_terminator(),
        SYS_tgkill | SYS_rt_tgsigqueueinfo if ENDING.contains(&call.int(2)) => note_terminator(),
        SYS_signalfd4 => HAS_SIGNALFD.store(true, SeqCst),
        SYS_rt_sigpending if is_watched() => {
            let result = call.execute();
            if result == 0
                && has_term(0)
                && Board::inherited().is_some_and(|board| !board.is_terminated())
                && let Some(sender) = sender_of_pending()
            {
                admit_termination(SIGTERM, sender);
            }
            return Some(result);
        }
        SYS_rt_sigtimedwait if is_watched() => {
            // SAFETY: zeroes are a valid value.
            let mut info: siginfo_t = unsafe { std::mem::zeroed() };
            let result = regrow_clocks::wait_through_checkpoints(call.with(1, &raw mut info as usize))?;
            if result > 0 {
                call.output(1, info);
                if !is_forgiven(result as c_int) && script::has_image() {
                    script::withdraw_image();
                }
            }
            if let Some(sender) = sender(&info).filter(|_| result == SIGTERM.into()) {
                admit_termination(SIGTERM, sender);
            } else if result > 0 {
                mark(result as c_int, sender(&info));
            }
            return Some(result);
        }
        SYS_read if HAS_SIGNALFD.load(SeqCst) && is_signalfd(call.int(0)) && is_watched() => {
            let result = call.execute();
            for at in (0..result.max(0) as usize).step_by(size_of::<signalfd_siginfo>()) {
                let info: signalfd_siginfo = call.with(1, call.args[1] + at).input(1)?;
                let sender = is_sent(info.ssi_code).then_some((info.ssi_pid as pid_t, info.ssi_uid));
                if let Some(sender) = sender.filter(|_| info.ssi_signo == SIGTERM as u32) {
                    admit_termination(SIGTERM, sender);
                } else {
                    mark(info.ssi_signo as c_int, sender);
                }
            }
            return Some(result);
        }
        _ => {}
    }
    None
}

/// The result of a sleep that ends before it has begun: for a signal that the user has sent to the whole job, or in replay.
pub fn interrupt_sleep(call: Syscall) -> Option<Returned> {
    /// A longer one may be meant to let a timer run out.
    const LONGEST_NAP: std::time::Duration = std::time::Duration::from_millis(100);
    let length = match call.number {
        SYS_nanosleep => Some(0),
        SYS_clock_nanosleep => (call.int(1) & TIMER_ABSTIME == 0).then_some(2),
        _ => return None,
    };
    match role::is_rank().then(threads::before_sleep)? {
        threads::Sleep::Interrupted => {}
        threads::Sleep::Needless
            if call.number == SYS_clock_nanosleep
                && matches!(call.int(0), CLOCK_REALTIME | CLOCK_MONOTONIC) =>
        {
            let nap = std::time::Duration::try_from(call.input::<Timespec>(length?)?).ok()?;
            // The clocks count it all the same.
            return (nap <= LONGEST_NAP).then(|| regrow_clocks::wait(call).unwrap_or(0));
        }
        threads::Sleep::Needless | threads::Sleep::AsAsked => return None,
    }
    if let Some(at) = length {
        call.output(at + 1, call.input::<Timespec>(at)?);
    }
    Some(failure(EINTR))
}

fn note_terminator() {
    if let Some(board) = Board::inherited().or_else(Board::lent) {
        board.set_terminator(real_pid() as u32);
    }
}

fn is_signalfd(fd: c_int) -> bool {
    path_of(fd) == b"anon_inode:[signalfd]"
}

fn slot(signal: i32) -> Option<&'static (AtomicUsize, AtomicBool)> {
    HANDLERS.get(signal as usize).filter(|_| !UNWRAPPED.contains(&signal))
}

pub fn is_wrapped_in_script(signal: i32) -> bool {
    signal != SIGCHLD && slot(signal).is_some()
}

/// `rt_sigaction`, in the rank, and for a signal that [`is_wrapped_in_script`].
pub fn set_action(call: Syscall) -> Option<Returned> {
    regrow_files::semaphores::before_action(call);
    exchange_action(call, true)
}

/// The same in any other process. It wraps nothing, since it may share the rank's memory, but it may have inherited the wrapper.
pub fn set_bare_action(call: Syscall) -> Option<Returned> {
    slot(call.int(0)).filter(|(handler, _)| handler.load(SeqCst) != 0)?;
    exchange_action(call, false)
}

fn exchange_action(call: Syscall, wraps: bool) -> Option<Returned> {
    let (handler, has_added_info) = slot(call.int(0))?;
    let (own, before) = (wrapper as Handler as usize, (handler.load(SeqCst), has_added_info.load(SeqCst)));
    let (mut new, mut old) = (call.input::<Action>(1), Action::default());
    if let Some(new) = new.as_mut().filter(|new| wraps && new.handler != own) {
        if call.int(0) == SIGCHLD {
            children::note_reaper(new.handler);
        }
        let is_handler = ![SIG_DFL, SIG_IGN].contains(&new.handler);
        has_added_info.store(is_handler && new.flags & SA_SIGINFO as usize == 0, SeqCst);
        if is_handler
            && call.int(0) == SIGSEGV
            && regrow_sys::loaded::is_in_library(new.handler, b"libgfortran")
        {
            BACKTRACE.store(new.handler, SeqCst);
        }
        if is_handler {
            handler.store(std::mem::replace(&mut new.handler, own), SeqCst);
            new.flags |= SA_SIGINFO as usize;
        }
        *new = core_file::in_place_of(call.int(0), *new);
    }
    let address = new.as_ref().map_or(0, |new| std::ptr::from_ref(new) as usize);
    let result = call.with(1, address).with(2, &raw mut old as usize).execute();
    // `SA_RESETHAND` takes the wrapper away, and leaves its flags.
    if before.1 && (old.handler == own || old.handler == SIG_DFL && old.flags as i32 & SA_RESETHAND != 0) {
        old.flags &= !(SA_SIGINFO as usize);
    }
    if old.handler == own {
        old.handler = before.0;
    }
    if result == 0 {
        if call.int(0) == SIGINT && new.is_some() {
            BEFORE_INTERRUPT.store(old.handler, SeqCst);
        }
        call.output(2, core_file::as_shown(old));
    }
    Some(result)
}
