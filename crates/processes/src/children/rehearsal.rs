//! Replay has no children, so it would not notice that one of `fork` had put another command together. It finds out by
//! letting a copy of the rank go as far as its first `exec`, and leaves a doubt unless that comes to the same words.
//!
//! Each call that could change something outside the copy only seems to succeed.

use libc::*;
use regrow_shm::Board;
use regrow_sys::loan::own_family;
use regrow_sys::masks::without_signals;
use regrow_sys::{Returned, Role, Syscall, failure, procfs};
use std::io::Write;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// The copy may hold no descriptor or mapping of its own, since other threads would notice. So it answers by its name.
const NAME: &str = "regrow-";
/// After so many seconds of processor time, or feigned calls, a child is taken to have other work than a command.
const PATIENCE: (u64, u32) = (1, 1000);
/// Stands for several commands, or for one that is no longer known. No digest is as large.
const INCOMPARABLE: u64 = u64::MAX;

#[rustfmt::skip]
const HARMLESS: [i64; 15] = [
    SYS_close, SYS_close_range, SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_brk, SYS_mmap, SYS_mprotect,
    SYS_munmap, SYS_prctl, SYS_getpid, SYS_gettid, SYS_getrandom, SYS_clock_gettime, SYS_exit_group,
];

/// In a copy: how many more calls it may feign, plus one.
static CALLS_LEFT: AtomicU32 = AtomicU32::new(0);

fn execute(number: i64, [a, b, c, d]: [usize; 4]) -> Returned {
    Syscall { number, args: [a, b, c, d, 0, 0] }.execute_for_regrow()
}

fn digest(exec: Syscall) -> u32 {
    let words = regrow_files::programs::words(exec, if exec.number == SYS_execve { 1 } else { 2 });
    crc32fast::hash(&words.join(&0))
}

/// In a child that still runs the rank's program, before its `exec`. It may try the same words at many paths.
pub fn note_command(exec: Syscall) {
    let (board, digest) = (Role::Child.board(), digest(exec).into());
    if let Ok(family) = own_family()
        && board.command(family)[0] <= family
    {
        let is_only_one = command_of(&board, family).is_none_or(|first| first == digest);
        board.set_command(family, if is_only_one { digest } else { INCOMPARABLE });
    }
}

/// What that family has noted, unless it has run no command.
pub fn command_of(board: &Board<impl std::os::fd::AsFd>, family: u64) -> Option<u64> {
    let [holder, digest] = board.command(family);
    (holder >= family).then_some(if holder == family { digest } else { INCOMPARABLE })
}

pub enum Rehearsed {
    /// This is the copy, and the call is to return zero.
    InCopy,
    /// The digest of the command that the copy has come to.
    Command(Option<u64>),
}

/// In replay, in place of a `fork` or a `vfork`.
#[inline(never)]
pub fn rehearse(call: Syscall) -> Rehearsed {
    const OF_FORK: i32 = CLONE_CHILD_SETTID | CLONE_CHILD_CLEARTID;
    // It sends no signal as it ends, so the program's waits do not find it.
    let fork = match call.number {
        SYS_fork | SYS_vfork => Syscall { number: SYS_clone, args: [0; 6] },
        SYS_clone if call.int(0) & !CSIGNAL == OF_FORK && call.args[1] == 0 => call.with(0, OF_FORK as usize),
        _ => return Rehearsed::Command(None),
    };
    let copy = without_signals(|| {
        let copy = regrow_sys::fork::fork(fork).map_or(-1, |it| it.0);
        if copy == 0 && !confine() {
            execute(SYS_exit_group, [0; 4]);
        }
        copy
    });
    if copy == 0 {
        return Rehearsed::InCopy;
    }
    let wait = |flags: i32| {
        let args = [P_PID as usize, copy as usize, 0, (WEXITED | __WALL | flags) as usize];
        while copy > 0 && execute(SYS_waitid, args) == failure(EINTR) {}
    };
    wait(WNOWAIT);
    let name = procfs::name(copy as u32);
    wait(0);
    Rehearsed::Command(name.strip_prefix(NAME).and_then(|digits| u64::from_str_radix(digits, 16).ok()))
}

/// False if the kernel refuses.
#[inline(never)]
fn confine() -> bool {
    const X86_64: u32 = 0xc000_003e;
    let step = |code: u32, k: u32, jt: usize| sock_filter { code: code as u16, jt: jt as u8, jf: 0, k };
    let (load, equals) = (BPF_LD | BPF_W | BPF_ABS, BPF_JMP | BPF_JEQ | BPF_K);
    let [kill, allow, feign] =
        [SECCOMP_RET_KILL_PROCESS, SECCOMP_RET_ALLOW, SECCOMP_RET_ERRNO].map(|it| step(BPF_RET, it, 0));
    let mut filter = vec![step(load, 4, 0), step(equals, X86_64, 1), kill, step(load, 0, 0)];
    filter.extend(HARMLESS.iter().enumerate().map(|(at, &it)| step(equals, it as u32, HARMLESS.len() - at)));
    filter.extend([feign, allow]);
    let program = sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };

    CALLS_LEFT.store(PATIENCE.1, Relaxed);
    let set = |option: i32, value: i32, more: usize| {
        execute(SYS_prctl, [option as usize, value as usize, more, 0]) == 0
    };
    let limit = [PATIENCE.0; 2];
    // A handler of the program's must not keep it alive, and its death must leave no core.
    execute(SYS_rt_sigaction, [SIGSEGV as usize, [0usize; 4].as_ptr() as usize, 0, size_of::<u64>()]);
    execute(SYS_prlimit64, [0, RLIMIT_CPU as usize, limit.as_ptr() as usize, 0]) == 0
        && set(PR_SET_DUMPABLE, 0, 0)
        && set(PR_SET_NO_NEW_PRIVS, 1, 0)
        && set(PR_SET_SECCOMP, SECCOMP_MODE_FILTER as i32, &raw const program as usize)
}

pub fn is_copy() -> bool {
    CALLS_LEFT.load(Relaxed) != 0
}

/// A call by the copy. `None` leaves it to the kernel's filter. A feigned start of a process goes on as that process.
pub fn answer(call: Syscall) -> Option<Returned> {
    match call.number {
        SYS_execve | SYS_execveat => {
            let mut name = [0; 16];
            write!(&mut name[..], "{NAME}{:08x}", digest(call)).ok()?;
            execute(SYS_prctl, [PR_SET_NAME as usize, name.as_ptr() as usize, 0, 0]);
        }
        SYS_mmap if call.int(3) & MAP_ANONYMOUS == 0 => return Some(failure(ENODEV)),
        number if HARMLESS.contains(&number) => return None,
        _ if CALLS_LEFT.fetch_sub(1, Relaxed) == 1 => {}
        SYS_write => return Some(call.args[2] as Returned),
        _ => return Some(0),
    }
    Some(execute(SYS_exit_group, [0; 4]))
}
