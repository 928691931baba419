//! Leaves a core file when the rank crashes for the last time.
//!
//! The kernel's own will not do. Most sites forbid it or pipe it to a service, and when every rank crashes they all write
//! to one name, until the job's end kills the last. Here ranks take turns, and none dies while another is writing.
//!
//! ```text
//! crash/core.RANK       beside the leg's claims
//! crash/program.RANK    a link to the kept program
//! crash/unfinished      the core file that is being written
//! ```

use crate::signals::{self, Action};
use libc::*;
use regrow_shm::Board;
use regrow_sys::limits::lift_limits;
use regrow_sys::process::sleep;
use regrow_sys::{raw, role};
use rustix::fs::{Mode, OFlags};
use rustix::io::{Errno, Result};
use std::ffi::{CStr, CString};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicPtr, Ordering::SeqCst};
use std::time::Duration;

const FAULTS: [i32; 5] = [SIGILL, SIGABRT, SIGBUS, SIGFPE, SIGSEGV];
const SA_RESTORER: c_int = 0x0400_0000;
/// For a thread that has overrun its own stack. The program's handlers run there too.
const STACK: usize = 8 << 20;
/// After so many pauses in which another rank's core file has not grown, that rank is taken for lost.
const PATIENCE: (u32, Duration) = (300, Duration::from_millis(100));

/// Made beforehand, since the crash may be inside the allocator. Null unless a core file is wanted.
static PATHS: AtomicPtr<Paths> = AtomicPtr::new(std::ptr::null_mut());

struct Paths {
    directory: CString,
    unfinished: CString,
    core: CString,
    link: CString,
    program: CString,
}

/// Call when the rank has been restarted or restored.
pub fn prepare() {
    let paths = Board::inherited().filter(Board::wants_core).and_then(|board| {
        let claims = board.claims();
        let leg = &claims[..claims.iter().rposition(|&byte| byte == b'/')?];
        let path = |name: &str| CString::new([leg, b"/crash/", name.as_bytes()].concat()).ok();
        Some(Box::into_raw(Box::new(Paths {
            directory: path("")?,
            unfinished: path("unfinished")?,
            core: path(&format!("core.{}", board.rank()))?,
            link: path(&format!("program.{}", board.rank()))?,
            program: CString::new(crate::code::kept_program()?).ok()?,
        })))
    });
    // A checkpoint may hold what was prepared for an earlier incarnation.
    if PATHS.swap(paths.unwrap_or_default(), SeqCst).is_null() && paths.is_none() {
        return;
    }
    provide_stack();
    FAULTS.into_iter().for_each(renew_action);
}

/// Call before a handler of the program's, since `SA_RESETHAND` has the kernel put the default action back.
pub fn before_handler(signal: c_int) {
    if is_wanted_for(signal) {
        renew_action(signal);
    }
}

fn is_wanted_for(signal: c_int) -> bool {
    FAULTS.contains(&signal) && !PATHS.load(SeqCst).is_null()
}

fn renew_action(signal: c_int) {
    let mut action = Action::default();
    raw(SYS_rt_sigaction, [signal as usize, 0, &raw mut action as usize, 8]);
    let action = in_place_of(signal, as_shown(action));
    raw(SYS_rt_sigaction, [signal as usize, &raw const action as usize, 0, 8]);
}

fn provide_stack() {
    let mut stack = stack_t { ss_sp: std::ptr::null_mut(), ss_flags: 0, ss_size: 0 };
    raw(SYS_sigaltstack, [0, &raw mut stack as usize, 0, 0]);
    if stack.ss_flags & SS_DISABLE != 0 {
        let stack = stack_t {
            ss_sp: Box::into_raw(Box::<[u8]>::new_uninit_slice(STACK)).cast(),
            ss_flags: 0,
            ss_size: STACK,
        };
        raw(SYS_sigaltstack, [&raw const stack as usize, 0, 0, 0]);
    }
}

/// What the kernel is to have when the program asks for `action`.
pub fn in_place_of(signal: c_int, action: Action) -> Action {
    match action.handler {
        _ if !is_wanted_for(signal) => action,
        SIG_DFL => {
            let handler = on_fault as *const () as usize;
            // It never returns.
            Action {
                handler,
                flags: (SA_SIGINFO | SA_ONSTACK | SA_RESTORER) as usize,
                restorer: handler,
                mask: u64::MAX,
            }
        }
        _ => Action { flags: action.flags | SA_ONSTACK as usize, ..action },
    }
}

/// What the program is to see when the kernel has `action`.
pub fn as_shown(action: Action) -> Action {
    if action.handler == on_fault as *const () as usize { Action::default() } else { action }
}

extern "C" fn on_fault(signal: c_int, info: &siginfo_t, context: &ucontext_t) {
    // SAFETY: it is null, or was leaked.
    if let Some(paths) = unsafe { PATHS.load(SeqCst).as_ref() }.filter(|_| role::is_rank()) {
        let _lifted = lift_limits();
        let _ = leave(paths, info, context);
        Board::inherited().inspect(|board| board.set_fault(signal));
    }
    signals::die_of(signal);
}

fn leave(paths: &Paths, info: &siginfo_t, context: &ucontext_t) -> Result<()> {
    let _ = rustix::fs::mkdir(&paths.directory, Mode::RWXU);
    let file = take_turn(&paths.unfinished)?;
    let _ = rustix::fs::symlink(&paths.program, &paths.link);
    regrow_snapshot::write_core(file.as_fd(), info, context)
        .and_then(|()| rustix::fs::fsync(&file))
        .and_then(|()| rustix::fs::rename(&paths.unfinished, &paths.core))
        .or_else(|_| rustix::fs::unlink(&paths.unfinished))
}

/// Fails once another rank has finished its own, since one is enough.
fn take_turn(unfinished: &CStr) -> Result<OwnedFd> {
    let create = || {
        rustix::fs::open(unfinished, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL, Mode::RUSR | Mode::WUSR)
    };
    match create() {
        Err(Errno::EXIST) => {}
        created => return created,
    }
    let (mut size, mut pauses) = (0, 0);
    while pauses < PATIENCE.0 {
        sleep(PATIENCE.1);
        // Opening it makes NFS ask the server.
        let now =
            rustix::fs::open(unfinished, OFlags::RDONLY, Mode::empty()).and_then(rustix::fs::fstat)?.st_size;
        pauses = if std::mem::replace(&mut size, now) == now { pauses + 1 } else { 0 };
    }
    rustix::fs::unlink(unfinished).and_then(|()| create())
}
