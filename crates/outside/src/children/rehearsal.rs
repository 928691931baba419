//! Finds out in replay what a child of `fork` would run, by letting a copy of the rank go as far as its first `exec`.
//!
//! The kernel ends that copy at any call which could change something outside it, or tell it what the first child was told and
//! nobody recorded: its id, the time, or the contents of a file. Nothing is compared then.

#![allow(non_upper_case_globals, reason = "the kernel's names")]

use super::without_signals;
use crate::syscall::{Returned, Syscall};
use libc::*;
use std::io::Write;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};

/// The copy may hold no descriptor or mapping of its own, since other threads would notice. So it answers by its name.
const NAME: &str = "regrow-";
/// The processor time, in seconds, after which a child is taken to have other work than a command.
const PATIENCE: u64 = 1;

const HARMLESS: [i64; 13] = [
    SYS_eventfd2,
    SYS_close,
    SYS_close_range,
    SYS_dup,
    SYS_dup2,
    SYS_dup3,
    SYS_rt_sigaction,
    SYS_rt_sigprocmask,
    SYS_set_robust_list,
    SYS_brk,
    SYS_munmap,
    SYS_prctl,
    SYS_exit_group,
];
/// These are not made, and seem to succeed.
const FEIGNED: [i64; 2] = [SYS_chdir, SYS_setpgid];

/// In a copy: the id of the child that it stands for.
static COPY_OF: AtomicI64 = AtomicI64::new(0);
/// The ids of children, each with the digest of what its copy has come to.
static COMMANDS: [AtomicU64; 256] = [const { AtomicU64::new(0) }; 256];

fn execute(number: i64, [a, b, c, d]: [usize; 4]) -> Returned {
    Syscall { number, args: [a, b, c, d, 0, 0] }.execute_for_regrow()
}

/// `call` has started the child `pid` the first time. Returns what it is to return now, which is zero in the copy.
#[inline(never)]
pub fn rehearse(call: Syscall, pid: Returned) -> Returned {
    const OF_FORK: i32 = CLONE_CHILD_SETTID | CLONE_CHILD_CLEARTID | SIGCHLD;
    if pid <= 0 || call.number != SYS_clone || call.int(0) != OF_FORK || call.args[1] != 0 {
        return pid;
    }
    // It sends no signal as it ends, so the program's waits do not find it.
    let copy = without_signals(|| {
        let copy = crate::fork::fork(call.with(0, (OF_FORK & !CSIGNAL) as usize)).map_or(-1, |it| it.0);
        if copy == 0 && !confine(pid) {
            execute(SYS_exit_group, [0; 4]);
        }
        copy
    });
    if copy == 0 {
        return 0;
    }
    let wait = |flags: i32| {
        let args = [P_PID as usize, copy as usize, 0, (WEXITED | __WALL | flags) as usize];
        while copy > 0 && execute(SYS_waitid, args) == crate::syscall::failure(EINTR) {}
    };
    wait(WNOWAIT);
    let name = crate::script::name_of(copy as u32);
    wait(0);
    let digest = name.strip_prefix(NAME).and_then(|digits| u32::from_str_radix(digits, 16).ok());
    COMMANDS[pid as usize % COMMANDS.len()]
        .store(digest.map_or(0, |it| (pid as u64) << 32 | u64::from(it)), Relaxed);
    pid
}

/// The digest of the command that the copy of this child has come to.
pub fn take_command(pid: i32) -> Option<u32> {
    let slot = &COMMANDS[pid as usize % COMMANDS.len()];
    (slot.load(Relaxed) >> 32 == pid as u64).then(|| slot.swap(0, Relaxed) as u32)
}

/// False if the kernel refuses.
#[inline(never)]
fn confine(pid: Returned) -> bool {
    const X86_64: u32 = 0xc000_003e;
    let step = |code: u32, k: u32, jt: usize| sock_filter { code: code as u16, jt: jt as u8, jf: 0, k };
    let (load, equals) = (BPF_LD | BPF_W | BPF_ABS, BPF_JMP | BPF_JEQ | BPF_K);
    let [kill, allow, feign] =
        [SECCOMP_RET_KILL_PROCESS, SECCOMP_RET_ALLOW, SECCOMP_RET_ERRNO].map(|it| step(BPF_RET, it, 0));
    const CALLS: usize = HARMLESS.len() + FEIGNED.len();
    let mut filter = [kill; 4 + CALLS + 3];
    filter[..4].copy_from_slice(&[step(load, 4, 0), step(equals, X86_64, 1), kill, step(load, 0, 0)]);
    for (index, &number) in HARMLESS.iter().chain(&FEIGNED).enumerate() {
        filter[4 + index] = step(equals, number as u32, CALLS - index + usize::from(index >= HARMLESS.len()));
    }
    filter[4 + CALLS + 1..].copy_from_slice(&[allow, feign]);
    let program = sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };

    COPY_OF.store(pid, Relaxed);
    let set = |option: i32, value: i32, more: usize| {
        execute(SYS_prctl, [option as usize, value as usize, more, 0]) == 0
    };
    let limit = [PATIENCE; 2];
    // A handler of the program's must not keep it alive, and its death must leave no core.
    execute(SYS_rt_sigaction, [SIGSEGV as usize, [0usize; 4].as_ptr() as usize, 0, size_of::<u64>()]);
    execute(SYS_prlimit64, [0, RLIMIT_CPU as usize, limit.as_ptr() as usize, 0]) == 0
        && set(PR_SET_DUMPABLE, 0, 0)
        && set(PR_SET_TSC, PR_TSC_SIGSEGV, 0)
        && set(PR_SET_NO_NEW_PRIVS, 1, 0)
        && set(PR_SET_SECCOMP, SECCOMP_MODE_FILTER as i32, &raw const program as usize)
}

pub fn is_copy() -> bool {
    COPY_OF.load(Relaxed) != 0
}

fn is_redirection(call: Syscall) -> bool {
    call.number == SYS_openat && call.int(2) & (O_CREAT | O_EXCL) == O_CREAT
}

/// Whether a copy is told that this call has succeeded, without making it.
pub fn is_feigned(call: Syscall) -> bool {
    FEIGNED.contains(&call.number) || call.number == SYS_setsid || is_redirection(call)
}

/// A call by the copy. `None` leaves it to the kernel's filter.
pub fn answer(call: Syscall) -> Option<Returned> {
    match call.number {
        SYS_execve => {
            let mut name = [0; 16];
            write!(&mut name[..], "{NAME}{:08x}", super::words::digest(call)).ok()?;
            execute(SYS_prctl, [PR_SET_NAME as usize, name.as_ptr() as usize, 0, 0]);
            Some(execute(SYS_exit_group, [0; 4]))
        }
        // The child redirects its output. Any descriptor will do, since nothing can be written.
        _ if is_redirection(call) => Some(execute(SYS_eventfd2, [0; 4])),
        SYS_setsid => Some(COPY_OF.load(Relaxed)),
        _ => None,
    }
}
