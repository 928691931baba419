//! The script around a rank: every process that starts before the rank calls `MPI_Init`, but the rank.
//!
//! Its processes run side by side, so one sequence of receipts cannot hold what they do. A rank that has a script is
//! therefore recorded only from `MPI_Init` on (`joining`), and gets no further until it has a durable checkpoint.
//!
//! | A failure | What becomes of the script |
//! |---|---|
//! | before that checkpoint | it starts afresh, unless it has raised a fence (`fences`) |
//! | while the program runs | the processes that wait for the rank come back with it (`waiting`, `keeping`), and so do those beside it (`companions`) |
//! | after the program | its last lines run again, unless they have raised a fence |

mod alarm;
pub mod companions;
mod fences;
pub mod ids;
mod image;
pub mod joining;
mod keeping;
pub mod members;
mod nameless;
mod sharing;
mod tee;
mod waiting;

pub use fences::before_change;
pub use keeping::{Script, awaits_rank, is_awaited, is_lost, leave_unrecorded, note_finalized};
pub use sharing::output_shared_with_rank;
pub use tee::{doubt_log, log_for, refusal_for_log, take_over_from_tee};
pub use waiting::{die_with_parent, drops_interrupt, has_image, outdates_image, withdraw_image};

use crate::Processes;
use libc::*;
use regrow_files::safeguards::{self, Actor, Checks};
use regrow_files::{Files, lease};
use regrow_shm::{Board, fd};
use regrow_sys::limits::lift_limits;
use regrow_sys::process::real_pid;
use regrow_sys::{Returned, Role, Syscall, failure, halt_by, role};
use std::ops::RangeInclusive;
use std::os::fd::{BorrowedFd, RawFd};

const KEPT: RangeInclusive<RawFd> = fd::CODE..=fd::OUTPUTS[1];

pub static CHECKS: Checks =
    Checks { raise_fences, check_ids: ids::check, note_unwatched: crate::unwatched::before };

/// Watches this process, except while it is the rank.
pub fn watch() {
    members::watch();
    if Board::inherited().is_some() {
        role::set_in_script(true);
        fences::require_none();
    }
}

/// For a process that may yet be the rank, and makes no receipts.
pub fn await_lease_of_script() {
    lease::await_on(&board());
}

/// Whether an earlier incarnation may have run this part of the script.
pub fn is_repeating() -> bool {
    board().incarnation() > 0 && board().rank_process().is_none()
}

fn board() -> Board<BorrowedFd<'static>> {
    Role::Script.board()
}

/// A call by a watched process.
pub fn route(call: Syscall) -> Option<Returned> {
    tee::keep_log(call, || answer(call))
}

fn answer(call: Syscall) -> Option<Returned> {
    match call.number {
        // Python closes every descriptor before it starts a program.
        SYS_close if KEPT.contains(&call.int(0)) => Some(failure(EBADF)),
        SYS_close_range => Some(regrow_files::close_range_but(call, KEPT)),
        SYS_kill if call.int(1) != 0 && waiting::ends_lost_child(call) => Some(0),
        SYS_wait4 => Some(waiting::wait(call)),
        SYS_rt_sigsuspend => Some(waiting::suspend(call)),
        _ => safeguards::change(Actor::Unrecorded(Role::Script, &CHECKS), call),
    }
}

fn raise_fences(call: Syscall) {
    waiting::forestall(call);
    companions::before_call(call);
    fences::before_call(call);
    if call.number == SYS_kill && call.int(1) != 0 {
        waiting::note_signal(call);
    }
    nameless::check(call);
}

/// Comes before `prlimit`. A command that dies of the script's own limit has not failed.
pub fn note_limit(call: Syscall) {
    if call.int(1) == RLIMIT_CPU as i32
        && call.args[2] != 0
        && let Some(Ok(seconds)) = call.input(2).map(|limit: rlimit| limit.rlim_max.try_into())
    {
        let _lifted = lift_limits();
        board().note_cpu_limit(seconds);
    }
}

/// Comes last as a process exits or calls `exec`.
pub fn note_leaving() {
    if board().rank_process() == Some(real_pid() as u32) {
        board().note_rank_left();
    }
}

pub fn halt(reason: &str) -> ! {
    halt_by(&board(), reason)
}

impl Processes {
    /// This process is the rank for good, and the children that it starts from now on are recorded.
    pub fn join(&mut self, files: &mut Files, is_in_script: bool) {
        role::set_in_script(false);
        let Some(board) = Board::inherited() else { return };
        board.set_rank_process(real_pid() as u32);
        files.join();
        files.has_had_helpers |= is_in_script || board.has_changed_files();
        if board.has_changed_files() {
            regrow_files::sync_for_others();
        }
        if is_in_script {
            regrow_sys::family::note_running();
            self.script = Script::Running;
        }
    }
}
