//! A launcher that can no longer be followed starts again from its own path, if it has done nothing yet.
//!
//! It has been started from its kept copy, and only Regrow's answers have hidden that. Without them it would look for its
//! files beside the copy. Every program in Go comes here before its `main`.

use crate::code;
use regrow_sys::{Op, Syscall, Transfer, role};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static IS_TOO_LATE: AtomicBool = AtomicBool::new(false);

/// A rank must run its kept copy.
pub fn rule_out() {
    IS_TOO_LATE.store(true, Relaxed);
}

/// Comes before each call of a script's. Only what a second start may simply do again is let pass.
pub fn note(call: Syscall, op: &Op) {
    let is_harmless = match op {
        Op::Control { command, .. } => [libc::F_GETFD, libc::F_GETFL].contains(command),
        Op::Open { .. } => !call.changes_by_path(),
        Op::Read(Transfer { fd, .. }) | Op::Close(fd) | Op::List(fd) => is_own(*fd),
        Op::Look { .. } | Op::WorkingDirectory | Op::Map { .. } | Op::Memory | Op::Loader => true,
        Op::Signal | Op::Clock | Op::Machine => true,
        Op::Identity if call.number == libc::SYS_prlimit64 => call.args[2] == 0,
        Op::Identity => {
            [libc::SYS_getpid, libc::SYS_gettid, libc::SYS_sched_getaffinity].contains(&call.number)
        }
        _ => false,
    };
    if !is_harmless {
        rule_out();
    }
}

/// Whether this process has opened it itself. One that it has inherited has outlasted an `exec`, and has a place that others share.
fn is_own(fd: i32) -> bool {
    let path = || regrow_sys::procfs::path_of(fd);
    fd >= 0
        && (rustix::io::fcntl_getfd(regrow_sys::borrow(fd)).is_ok_and(|flags| !flags.is_empty())
            || [&b"/sys/"[..], b"/proc/"].iter().any(|top| path().starts_with(top)))
}

/// Returns only if that cannot be done. `mask` has the signals that the program had blocked.
pub fn attempt(mask: &libc::sigset_t) {
    if role::is_in_script() && !IS_TOO_LATE.load(Relaxed) {
        let set_mask = |to: usize, was: usize| {
            regrow_sys::raw(libc::SYS_rt_sigprocmask, [libc::SIG_SETMASK as usize, to, was, 8])
        };
        let mut in_handler = 0u64;
        set_mask(&raw const *mask as usize, &raw mut in_handler as usize);
        code::become_original_program();
        set_mask(&raw const in_handler as usize, 0);
    }
}
