//! A program that does not load this library is traced by a process that does, which makes its calls for it (`proxy`).
//!
//! That *tracer* is a shell that gets no further than loading the library. It lives as long as the program and its
//! descendants, unless one of those does something that it cannot follow. It then marks the computer, and lets them go.

use super::proxy::{self, Verdict};
use super::tracee::Tracee;
use libc::*;
use regrow_files::trail;
use regrow_shm::{Board, fd};
use regrow_sys::masks::without_signals;
use regrow_sys::process::{is_command, real_pid, thread_id};
use regrow_sys::{Op, Syscall, borrow, procfs, raw, role};
use rustix::io::retry_on_intr;
use rustix::net::{AddressFamily, SendFlags, SocketFlags, SocketType};
use std::collections::BTreeMap;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

const SHELL: &std::ffi::CStr = c"/bin/sh";
/// A tracer's first arguments. The name of its program follows.
const WORDS: &[u8] = b"regrow-tracer\0-c\0:\0";
const OPTIONS: i32 = PTRACE_O_TRACESYSGOOD
    | PTRACE_O_EXITKILL
    | PTRACE_O_TRACEEXEC
    | PTRACE_O_TRACECLONE
    | PTRACE_O_TRACEFORK
    | PTRACE_O_TRACEVFORK;

fn send(socket: BorrowedFd, id: i32) -> Option<()> {
    rustix::net::send(socket, &id.to_ne_bytes(), SendFlags::NOSIGNAL).ok().map(drop)
}

fn receive(socket: BorrowedFd) -> Option<i32> {
    let mut id = [0; 4];
    (retry_on_intr(|| rustix::io::read(socket, &mut id)) == Ok(id.len())).then(|| i32::from_ne_bytes(id))
}

fn has_lent_board(tracee: Tracee) -> bool {
    procfs::link(tracee.0 as u32, &format!("fd/{}", fd::LENT_BOARD)).starts_with(b"/memfd:regrow-board")
}

fn exit() -> ! {
    loop {
        raw(SYS_exit_group, [0; 4]);
    }
}

/// Comes before an `exec`. `None` unless this process is traced from now on.
pub fn summon(program: &[u8]) -> Option<()> {
    (!regrow_code::unwatched::ignores_preload(SHELL.to_bytes())).then_some(())?;
    let words = [WORDS, program, b"\0"].concat();
    let arguments = Vec::from_iter(
        words.split_inclusive(|&byte| byte == 0).map(<[u8]>::as_ptr).chain([std::ptr::null()]),
    );
    // The library is put into that list, as into any other that lacks it.
    let environment = [c"LD_PRELOAD=".as_ptr(), std::ptr::null()];
    let args = [SHELL.as_ptr() as usize, arguments.as_ptr() as usize, environment.as_ptr() as usize, 0, 0, 0];
    let exec = Some(Syscall { number: SYS_execve, args }).filter(|&it| !super::cannot_be_watched(it))?;
    let (ours, theirs) =
        rustix::net::socketpair(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None).ok()?;
    without_signals(|| {
        // Neither sends a signal as it ends. The second is an orphan, so that no wait of the program's finds it.
        let fork =
            || regrow_sys::fork::fork(Syscall { number: SYS_clone, args: [0; 6] }).map_or(-1, |it| it.0);
        match fork() {
            0 if fork() == 0 => {
                raw(SYS_dup2, [theirs.as_raw_fd() as usize, 0, 0, 0]);
                let _ = rustix::io::fcntl_setfd(borrow(0), rustix::io::FdFlags::empty());
                // It must keep no pipe open for the program.
                regrow_files::close_range_but(
                    Syscall { number: SYS_close_range, args: [1, u32::MAX as usize, 0, 0, 0, 0] },
                    fd::CODE..=fd::LENT_BOARD,
                );
                crate::code::before_kernel(exec);
                exit()
            }
            0 => exit(),
            child @ 1.. => _ = raw(SYS_wait4, [child as usize, 0, __WALL as usize, 0]),
            _ => {}
        }
        raw(SYS_close, [std::os::fd::IntoRawFd::into_raw_fd(theirs) as usize, 0, 0, 0]);
        // Where Yama rules, only an ancestor may trace a process unasked.
        raw(SYS_prctl, [PR_SET_PTRACER as usize, receive(ours.as_fd())? as usize, 0, 0]);
        send(ours.as_fd(), thread_id())?;
        receive(ours.as_fd()).map(drop)
    })
}

/// Call as a program starts, once it is watched. A tracer does not return.
pub fn serve_if_summoned() {
    let words = is_command(&["sh"]).then(|| procfs::read(real_pid() as u32, "cmdline"));
    let Some(program) = words.as_ref().and_then(|it| it.strip_prefix(WORDS)?.strip_suffix(b"\0")) else {
        return;
    };
    let Some(board) = role::find_board() else { exit() };
    let seize = || {
        send(borrow(0), real_pid())?;
        let tracee = Tracee(receive(borrow(0))?);
        (tracee.request(PTRACE_SEIZE, 0, OPTIONS as usize) == 0).then_some(())?;
        tracee.request(PTRACE_INTERRUPT, 0, 0);
        send(borrow(0), 0).map(|()| tracee)
    };
    if let Some(first) = seize() {
        Tracer {
            board,
            program: program.into(),
            stage: Stage::BeforeExec,
            threads: BTreeMap::from([(first.0, Verdict::Pass)]),
        }
        .run();
    }
    exit()
}

#[derive(PartialEq)]
enum Stage {
    /// The process still has the library.
    BeforeExec,
    Tracing,
    /// Each thread is let go as it next stops.
    Over,
}

struct Tracer {
    board: Board<BorrowedFd<'static>>,
    program: Vec<u8>,
    stage: Stage,
    /// What is left to do as each comes out of its call.
    threads: BTreeMap<i32, Verdict>,
}

impl Tracer {
    fn run(mut self) {
        // SAFETY: zeroes are a valid value.
        let (mut info, mut status): (siginfo_t, i32) = (unsafe { std::mem::zeroed() }, 0);
        let flags = (WEXITED | WSTOPPED | WNOWAIT | __WALL) as usize;
        while raw(SYS_waitid, [P_ALL as usize, 0, &raw mut info as usize, flags]) == 0 {
            // SAFETY: the kernel has described a child.
            let tracee = Tracee(unsafe { info.si_pid() });
            // A parent learns of an end only after this wait, and must then find no descendant left.
            let has_ended = matches!(info.si_code, CLD_EXITED | CLD_KILLED | CLD_DUMPED);
            if has_ended {
                self.forget(tracee);
            }
            if raw(SYS_wait4, [tracee.0 as usize, &raw mut status as usize, (__WALL | WNOHANG) as usize, 0])
                <= 0
            {
                continue;
            }
            if WIFSTOPPED(status) { self.handle_stop(tracee, status) } else { self.forget(tracee) }
        }
    }

    fn forget(&mut self, tracee: Tracee) {
        if self.threads.remove(&tracee.0).is_some() && self.threads.is_empty() {
            self.leave_job();
        }
    }

    fn give_up(&mut self) {
        super::note_program(&self.board, &self.program);
        self.leave_job();
    }

    fn leave_job(&mut self) {
        if std::mem::replace(&mut self.stage, Stage::Over) != Stage::Over {
            proxy::end_changes();
            raw(SYS_close_range, [0, u32::MAX as usize, 0, 0]);
        }
    }

    fn handle_stop(&mut self, tracee: Tracee, status: i32) {
        let (mut request, mut signal) = (PTRACE_SYSCALL, 0);
        match (WSTOPSIG(status), status >> 16) {
            (stop, _) if stop == SIGTRAP | 0x80 => self.handle_call(tracee),
            (_, PTRACE_EVENT_CLONE | PTRACE_EVENT_FORK | PTRACE_EVENT_VFORK) => {
                // It may have come and gone already.
                let (new, flags) = (tracee.event(), WEXITED | WSTOPPED | WNOWAIT | WNOHANG | __WALL);
                if raw(SYS_waitid, [P_PID as usize, new as usize, 0, flags as usize]) == 0 {
                    self.threads.entry(new).or_insert(Verdict::Pass);
                }
            }
            (_, PTRACE_EVENT_EXEC) => {
                let verdict = self.threads.remove(&tracee.event());
                self.threads.insert(tracee.0, Verdict::Pass);
                match (&self.stage, verdict) {
                    (Stage::BeforeExec, _) => self.stage = Stage::Tracing,
                    (Stage::Tracing, Some(Verdict::Release)) if has_lent_board(tracee) => {
                        request = PTRACE_DETACH;
                        self.forget(tracee);
                    }
                    // Behind a script this may be the rank, whose parent no checkpoint can bring back.
                    (Stage::Tracing, Some(Verdict::Release)) => self.give_up(),
                    _ => {}
                }
                // It would read the date there unseen.
                if request != PTRACE_DETACH && self.stage == Stage::Tracing && trail::is_repeating() {
                    tracee.hide_vdso().unwrap_or_else(|| trail::halt_for_look());
                }
            }
            (SIGSTOP | SIGTSTP | SIGTTIN | SIGTTOU, PTRACE_EVENT_STOP) => request = PTRACE_LISTEN,
            (delivered, 0) => signal = delivered,
            _ => {}
        }
        tracee.request(if self.stage == Stage::Over { PTRACE_DETACH } else { request }, 0, signal as usize);
    }

    fn handle_call(&mut self, tracee: Tracee) {
        let Some(call) = tracee.entered_call() else {
            match self.threads.insert(tracee.0, Verdict::Pass) {
                Some(Verdict::Answer(result)) => tracee.set_result(result),
                Some(Verdict::Replace { argument, old, .. }) => tracee.set_argument(argument, old),
                // Its `exec` has failed.
                Some(Verdict::Release) if self.stage == Stage::BeforeExec => self.leave_job(),
                _ => {}
            }
            return;
        };
        let verdict = match self.stage {
            Stage::BeforeExec if matches!(call.op(), Op::Exec(_)) => Verdict::Release,
            Stage::Tracing => match proxy::judge(&self.board, tracee, call, &|id| {
                id == tracee.0 || self.threads.contains_key(&id)
            }) {
                Some(verdict) => verdict,
                // It has been killed, and will make no call.
                None if tracee.entered_call().is_none() => return,
                None => {
                    crate::script::doubt_log(tracee.0 as u32, &self.program);
                    return self.give_up();
                }
            },
            _ => Verdict::Pass,
        };
        match verdict {
            Verdict::Answer(_) => tracee.set_number(-1),
            Verdict::Replace { argument, new, .. } => {
                // That one has no flags.
                tracee.set_number(if call.number == SYS_creat { SYS_open } else { call.number });
                tracee.set_argument(argument, new)
            }
            _ => {}
        }
        self.threads.insert(tracee.0, verdict);
    }
}
