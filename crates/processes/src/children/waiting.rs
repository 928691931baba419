//! `wait4` and `waitid`. How a child ended is a receipt.

use super::zombies::{self, Ending};
use crate::Session;
use libc::*;
use regrow_clocks::Used;
use regrow_files::session::{Layer, Question};
use regrow_protocol::rank::Recalled;
use regrow_sys::family::UNREAPED;
use regrow_sys::limits::lift_limits;
use regrow_sys::paths::show;
use regrow_sys::process::real_pid;
use regrow_sys::{Returned, Syscall, failure, procfs};
use regrow_threads as threads;
use regrow_threads::Patience;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicUsize};

pub(super) const INFO: usize = size_of::<siginfo_t>();
pub(super) const USAGE: usize = size_of::<rusage>();
/// Where a `siginfo_t` has `si_code` and `si_pid`.
pub(super) const CODE: usize = 8;
const PID: usize = 16;

/// How many waits are under way. One may have reaped a child, and be about to record that.
static WAITS: AtomicUsize = AtomicUsize::new(0);

/// Who reaps the children that the program does not wait for.
static REAPER: AtomicU8 = AtomicU8::new(NOBODY);
const NOBODY: u8 = 0;
/// The kernel or libgfortran. Neither leaves a trace in the program, so replay can do without them.
const SILENT: u8 = 1;
/// The program has had a handler of its own, which replay would not run.
const PROGRAM: u8 = 2;
/// The handler that libgfortran sets for `execute_command_line` with `wait=.false.`. It only reaps.
static FORTRANS: AtomicUsize = AtomicUsize::new(0);

/// The program has set this action for `SIGCHLD`.
pub fn note_reaper(handler: usize) {
    if handler == SIG_DFL {
        return;
    } else if handler != SIG_IGN && is_in_fortran(handler) {
        FORTRANS.store(handler, SeqCst);
    }
    let is_silent = [SIG_IGN, FORTRANS.load(SeqCst)].contains(&handler);
    REAPER.fetch_max(if is_silent { SILENT } else { PROGRAM }, SeqCst);
}

fn is_in_fortran(address: usize) -> bool {
    // SAFETY: zeroes are a valid value, and `dladdr` gives the name of a loaded object as a string.
    unsafe {
        let mut info: Dl_info = std::mem::zeroed();
        dladdr(address as *const c_void, &mut info) != 0
            && !info.dli_fname.is_null()
            && std::ffi::CStr::from_ptr(info.dli_fname)
                .to_bytes()
                .rsplit(|&byte| byte == b'/')
                .next()
                .is_some_and(|name| name.starts_with(b"libgfortran"))
    }
}

/// Does the work of that handler, if it is libgfortran's. Its own waits would make receipts where replay has no signal.
pub fn reap_in_place_of(handler: usize) -> bool {
    let is_fortrans = handler == FORTRANS.load(SeqCst);
    let args = [-1isize as usize, 0, WNOHANG as usize, 0, 0, 0];
    while is_fortrans && (Syscall { number: SYS_wait4, args }).execute() > 0 {}
    is_fortrans
}

/// Whether the thread that calls MPI has started every child that is running. Another's start at points that timing decides.
static ARE_ALL_OWN: AtomicBool = AtomicBool::new(false);

/// Call before a new child is counted.
pub fn note_starter() {
    let were_all_own = UNREAPED.load(Relaxed) == 0 || ARE_ALL_OWN.load(Relaxed);
    ARE_ALL_OWN.store(were_all_own && threads::is_recorded_thread(), Relaxed);
}

/// Whether the rank has to look for children that have ended unawaited. The answer is the same in replay.
#[inline]
pub fn may_vanish() -> bool {
    UNREAPED.load(Relaxed) != 0
        && match REAPER.load(Relaxed) {
            NOBODY => ARE_ALL_OWN.load(Relaxed),
            reaper => reaper == SILENT,
        }
}

pub fn wait(call: Syscall) -> Option<Returned> {
    if UNREAPED.load(Relaxed) == 0 && !zombies::are_any() || call.number == SYS_rt_sigsuspend {
        return None;
    }
    WAITS.fetch_add(1, SeqCst);
    let result = wait_and_record(call);
    WAITS.fetch_sub(1, SeqCst);
    result
}

impl Session<'_> {
    /// Buries the children that have gone with no receipt, and says whether there were any. A program may ignore
    /// `SIGCHLD`, or wait in a handler that interrupts Regrow, as libgfortran does.
    ///
    /// So are those that have ended and not been waited for, including any from before `MPI_Init`.
    ///
    /// Timing decides when this is called. That is safe only because a replay from an earlier checkpoint halts at its receipts.
    pub fn bury_vanished_children(&mut self) -> bool {
        let (own, children) = (real_pid() as u32, &mut self.processes.children);
        let listed = procfs::read(own, &format!("task/{own}/children"));
        for pid in show(&listed).split_whitespace().filter_map(|it| it.parse().ok()) {
            let is_unknown = !children.unreaped.contains_key(&pid) && REAPER.load(Relaxed) == NOBODY;
            if let (true, Ok(Some(ending))) = (is_unknown, zombies::look_at(pid)) {
                children.zombies.insert(pid, ending);
            }
        }
        let vanished = self.vanished_children();
        self.bury_all(vanished)
    }

    /// The same at a point that replay finds again: call before each send and each receive.
    pub fn look_for_vanished_children(&mut self) {
        let question = Question::about(SYS_waitid, usize::MAX);
        let vanished = match self.recorder.recall() {
            Recalled::Missed => return,
            Recalled::Found(outcome) => {
                question.decode(&outcome, &mut []).unwrap_or_else(|| self.files().stray())
            }
            Recalled::Live => {
                let vanished = self.vanished_children();
                // Nothing need wait for this miss. A successor that lacks it also lacks the child's end, and halts.
                if vanished.is_empty() {
                    return self.recorder.pass();
                }
                self.recorder.note(Some(question.encode(&vanished, &[])));
                vanished
            }
        };
        let _lifted = lift_limits();
        self.bury_all(vanished);
    }

    fn bury_all(&mut self, vanished: Vec<(i32, Option<Ending>)>) -> bool {
        if vanished.is_empty() {
            return false;
        }
        for (pid, ending) in vanished {
            self.bury_child(pid);
            if let Some(ending) = ending {
                self.processes.children.zombies.insert(pid, ending);
            }
        }
        self.files().prepare_to_communicate();
        true
    }

    fn vanished_children(&self) -> Vec<(i32, Option<Ending>)> {
        let if_ended = |pid: i32| match zombies::look_at(pid) {
            Err(()) => Some((pid, None)),
            // A handler could reap it unseen.
            Ok(ending) => ending.filter(|_| REAPER.load(Relaxed) == NOBODY).map(|it| (pid, Some(it))),
        };
        let own = self.processes.children.unreaped.iter().filter(|(_, child)| child.printed.is_some());
        let vanished = Vec::from_iter(own.filter_map(|(&pid, _)| if_ended(pid)));
        if WAITS.load(SeqCst) == 0 { vanished } else { Vec::new() }
    }
}

fn wait_and_record(call: Syscall) -> Option<Returned> {
    let is_wait4 = call.number == SYS_wait4;
    let (status_at, usage_at) = if is_wait4 { (1, 3) } else { (2, 4) };
    let has_news = |result: Returned| result > 0 || result == 0 && !is_wait4;
    let mut filled = [0; INFO + USAGE];

    let (is_replayed, known) = Session::enter(Patience::Endless, |session| {
        let children = &session.processes.children;
        (children.has_replayed(), children.zombies.answer(call, &mut filled))
    })?;
    // This may wait for long, and another thread may need a session before the child can end.
    let made = known.or_else(|| {
        (!is_replayed).then(|| {
            let start = filled.as_mut_ptr() as usize;
            crate::identity::translate_wait(call)
                .with(status_at, start)
                .with(usage_at, start + INFO)
                .execute()
        })
    });
    Session::enter(Patience::Endless, |session| {
        let question = Question::about(call.number, call.args[0] as u32 as usize);
        let result = session.remember_filling(question, &mut filled, |session, filled| {
            let result = made.unwrap_or_else(|| session.files().halt_for_child());
            (result, if has_news(result) { filled.len() } else { 0 })
        });
        if result == failure(ECHILD) && is_wait4 {
            // A program that ignores `SIGCHLD` learns in this way that its children have ended.
            let is_meant = |&pid: &i32| [-1, pid].contains(&call.int(0));
            let ended = Vec::from_iter(session.processes.children.unreaped.keys().copied().filter(is_meant));
            ended.into_iter().for_each(|pid| session.bury_child(pid));
        }
        if !has_news(result) {
            return result;
        }
        let (info, usage) = filled.split_first_chunk::<INFO>().expect("it has room");
        let int = |at: usize| i32::from_ne_bytes(*info[at..].first_chunk().expect("it has room"));
        let usage = usage.first_chunk::<USAGE>().expect("it has room");
        call.output(usage_at, *usage);
        let (pid, has_ended) = if is_wait4 {
            call.output(status_at, int(0));
            (result as i32, WIFEXITED(int(0)) || WIFSIGNALED(int(0)))
        } else {
            call.output(status_at, *info);
            (
                int(PID),
                matches!(int(CODE), CLD_EXITED | CLD_KILLED | CLD_DUMPED) && call.int(3) & WNOWAIT == 0,
            )
        };
        if has_ended {
            session.clocks.reaped.add(Used::from_bytes(usage));
            session.bury_child(pid);
            session.processes.children.zombies.reap(pid);
        }
        result
    })
}
