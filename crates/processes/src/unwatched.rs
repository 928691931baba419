//! Code that runs without this library, or that the library can no longer follow.
//!
//! A command or a script's program is traced instead, if it can be (`tracer`). Any other counts as a change to every file,
//! makes a resume from an earlier archive refuse, and marks its computer ([`regrow_code::unwatched`]).

mod paths;
mod proxy;
pub mod relaunch;
mod tracee;
mod tracer;

pub use tracer::serve_if_summoned;

use libc::*;
use regrow_code::unwatched::{gains_privilege, is_trusted, mark_computer};
use regrow_files::programs::{cannot_be_watched, program_of, words};
use regrow_files::this_host;
use regrow_files::undoing::others::keep_unseen;
use regrow_shm::{Board, fd};
use regrow_sys::limits::lift_limits;
use regrow_sys::paths::show;
use regrow_sys::process::real_pid;
use regrow_sys::{Syscall, halt_by, procfs, role};
use rustix::fs::{Access, Mode, OFlags};
use rustix::io::Errno;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;

/// Comes before each call by a script or a child, and before the rank's own `exec`.
pub fn before(board: &Board<BorrowedFd>, call: Syscall) {
    match call.number {
        SYS_io_setup | SYS_io_uring_setup => begin("used asynchronous I/O"),
        SYS_execve | SYS_execveat => {
            // Without the board the library would be loaded, and do nothing.
            let _ = rustix::io::fcntl_setfd(board.0, rustix::io::FdFlags::empty());
            let (own, program) = (real_pid() as u32, program_of(call));
            if cannot_be_watched(call) {
                if !may_be_traced(board, call, &program) || tracer::summon(&program).is_none() {
                    crate::script::doubt_log(own, &program);
                    note_program(board, &program);
                }
            } else if role::is_rank() && rustix::fs::access(&program[..], Access::EXEC_OK).is_ok() {
                crate::script::doubt_log(own, &program);
            }
        }
        _ => {}
    }
}

fn may_be_traced(board: &Board<BorrowedFd>, exec: Syscall, program: &[u8]) -> bool {
    let mut head = [0; 5];
    let _ = rustix::fs::open(program, OFlags::CLOEXEC, Mode::empty())
        .and_then(|it| rustix::io::read(it, &mut head));
    let has_32_bits = head == *b"\x7fELF\x01";
    if exec.number != SYS_execve || has_32_bits {
        return false;
    }
    let environment = words(exec, 2);
    let has = |name: &str| environment.iter().any(|it| it.starts_with(name.as_bytes()));
    // Only a tracer can copy what a trusted program prints to the log of `tee`.
    let is_logged = |fd| crate::script::log_for(real_pid() as u32, fd).is_some();
    // To remove that one variable is how a user asks Regrow to keep out of a program.
    let is_left_alone = has("REGROW_RANK=") && !has("LD_PRELOAD=")
        || is_trusted(board, program) && !is_logged(1) && !is_logged(2);
    let is_first = board.first_process() == Some(real_pid() as u32);
    !(is_left_alone || is_first || role::is_rank() || board.is_dismissed() || gains_privilege(program))
}

fn note_program(board: &Board<BorrowedFd>, program: &[u8]) {
    note(board, program, &format!("the job ran {}", show(program)));
}

/// This process is unwatched from now on, be it the rank, its script or a child. `deed` follows the program's name.
pub fn begin(deed: &str) {
    let Some(board) = Board::lent().filter(|_| role::is_child()).or_else(Board::inherited) else { return };
    note_deed(&board, deed);
}

pub fn note_deed(board: &Board<BorrowedFd>, deed: &str) {
    let path = procfs::link(real_pid() as u32, "exe");
    let kept = regrow_code::Name::in_path(&path);
    let program = kept.as_ref().map_or(&path[..], |name| name.origin().as_os_str().as_bytes());
    note(board, program, &format!("{} {deed}", show(program)));
}

fn note(board: &Board<BorrowedFd>, program: &[u8], what: &str) {
    let _lifted = lift_limits();
    if board.0.as_raw_fd() == fd::BOARD {
        crate::script::before_change(&format!("run {}, which cannot be watched", show(program)));
    }
    board.set_unseen_writes(true);
    let mark = |_| {
        regrow_files::require_own_directory()?;
        if board.0.as_raw_fd() == fd::LENT_BOARD {
            regrow_files::claim_everything()?;
        }
        mark_computer(board, this_host(), program)
    };
    match regrow_files::outage::patiently(mark) {
        Err(Errno::NOENT) if is_trusted(board, program) => {}
        // The process is in a container that lacks the job directory, so no restart would learn of it.
        Err(Errno::NOENT) => board.note_doubt(&format!(
            "has run {} unwatched, and out of sight of the job directory. Give `--trust` with that program if a restart \
             cannot affect what it does",
            show(program)
        )),
        Err(errno) if !board.is_dismissed() => {
            halt_by(board, &format!("it cannot use the job directory: {errno}"))
        }
        _ => {}
    }
    keep_unseen(board, &format!("{what}, whose changes to files cannot be seen"));
}
