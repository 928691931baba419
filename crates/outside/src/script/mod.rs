//! The script around a rank: every process that starts before the rank calls `MPI_Init`, but the rank.
//!
//! Its processes run side by side, so one sequence of receipts cannot hold what they do, and an incarnation
//! that starts from nothing runs them again. They are watched instead. The first time they may do anything.
//! After that they may do whatever leaves every file as it is (`changes`), and all else halts the job
//! before it is done. They must not see what they changed the first time (`history`), and must hand the
//! program what they did then (`input`).
//!
//! Their variables cannot be checked, so no program gets past `MPI_Init` until the rank has a durable checkpoint.
//! After a checkpoint they are not run again. Those that wait for the rank are part of it (`waiting`, `keeping`).

#![allow(non_upper_case_globals, reason = "the kernel's names")]

mod changes;
mod family;
mod history;
pub mod ids;
mod input;
mod keeping;
mod kills;
mod last_lines;
pub mod lengths;
mod nameless;
mod sharing;
mod tee;
mod waiting;
mod witness;

pub use crate::unwatched::cannot_be_watched;
pub use changes::{is_a_file, may_change, named_file};
pub use family::{link, read};
pub use history::{has_read_beside_rank, is_command, require_same_changes};
pub use keeping::{Script, awaits_rank, is_awaited, is_lost, leave_unrecorded, note_finalized};
pub use kills::{note_candidate, note_target};
pub use nameless::is_deleted;
pub use tee::take_over_from_tee;
pub use waiting::{die_with_parent, drops_interrupt};

pub use family::name as name_of;

use crate::Outside;
use crate::files::Place;
use crate::syscall::{Returned, Syscall, failure};
use libc::*;
use regrow_shm::{Board, Turn, fd};
use rustix::process::Signal;
use std::ops::RangeInclusive;
use std::os::fd::{BorrowedFd, RawFd};
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};

const KEPT: RangeInclusive<RawFd> = fd::CODE..=fd::OUTPUTS[1];

static IS_WATCHED: AtomicBool = AtomicBool::new(false);
/// The board's turn when this process began, or last saw a child end. So a filter on the rank's output
/// goes on repeating itself after the rank has ended, while the shell passes on to what is new.
static TURN: AtomicU8 = AtomicU8::new(Turn::First as u8);

/// This process would have been the rank, but for another that runs beside it. It has yet to change a file.
static IS_RIVAL: AtomicBool = AtomicBool::new(false);

/// Call in a process that has found the rank's place taken by `holder`. An ancestor would take it first again.
/// One that has gone may have left only just now, or have been killed, and might leave in good time when it runs again.
pub fn note_holder(holder: u32) {
    IS_RIVAL.store(!descends_from(holder), Relaxed);
}

/// Comes before a change by a process that has lost the rank's place in the middle of its call, and so has no receipt for it.
pub fn await_lease_as_rival() {
    let Some(board) = Board::inherited() else { return };
    history::note_rival();
    crate::undoing::others::await_any_lease(&board);
}

/// Or is that process.
fn descends_from(ancestor: u32) -> bool {
    let own = crate::threads::real_pid() as u32;
    std::iter::successors(Some(own), |&pid| family::parent(pid)).any(|pid| pid == ancestor)
}

/// Watches this process, except while it is the rank.
pub fn watch() {
    if let Some(board) = Board::inherited() {
        TURN.store(board.turn() as u8, Relaxed);
        IS_WATCHED.store(true, Relaxed);
    }
}

/// In the rank: whether its script has left a process running beside it.
pub fn has_detached() -> bool {
    keeping::has_script() && family::detached(crate::threads::real_pid() as u32).is_some()
}

pub fn is_watched() -> bool {
    IS_WATCHED.load(Relaxed)
}

/// Whether an earlier incarnation may have run this part of the script.
pub fn is_repeating() -> bool {
    turn() != Turn::First
}

fn turn() -> Turn {
    [Turn::First, Turn::Repeated, Turn::InDoubt][usize::from(TURN.load(Relaxed))]
}

fn board() -> Board<BorrowedFd<'static>> {
    Board(crate::syscall::borrow(fd::BOARD))
}

/// A call by a watched process. `place` is where its path is, if it has one.
pub fn route(call: Syscall, place: Option<Place>) -> Option<Returned> {
    match call.number {
        // Python closes every descriptor before it starts a program.
        SYS_close if KEPT.contains(&call.int(0)) => Some(failure(EBADF)),
        SYS_close_range => Some(crate::files::close_range_but(call, KEPT)),
        SYS_wait4 => Some(waiting::wait(call)),
        SYS_rt_sigsuspend => Some(waiting::suspend(call)),
        SYS_getrandom | SYS_clock_gettime => history::repeat_seed(call),
        _ => {
            waiting::forestall(call, place);
            if call.number == SYS_exit_group {
                history::before_end_of_process();
            }
            if call.number == SYS_kill && call.int(1) != 0 {
                last_lines::give_up();
                waiting::note_signal(call);
            }
            if let Some(result) = ids::check(&board(), call, place) {
                return Some(result);
            }
            nameless::check(call, place);
            if IS_RIVAL.load(Relaxed)
                && may_change(call, place)
                && place.is_none_or(|place| is_a_file(call.path(place.argument)))
            {
                history::note_rival();
                IS_RIVAL.store(false, Relaxed);
            }
            let answer = |call| {
                changes::check(call, place)
                    .or_else(|| crate::undoing::others::prepare(&board(), call))
                    .or_else(|| crate::files::writing_through::open(&board(), call))
                    .or_else(|| crate::files::lock_for_child(&board(), call))
                    .or_else(|| crate::lease::change(&board(), call, call))
            };
            last_lines::follow(call, place, || history::follow(call, place, answer))
        }
    }
}

/// Comes before a watched process runs another program. If that is the first process, it was a script.
pub fn note_exec() {
    if board().first_process().is_none_or(|first| first == crate::threads::real_pid() as u32) {
        board().note_script();
    }
}

/// Comes last as a process exits or calls `exec`.
pub fn note_leaving() {
    if is_watched() {
        history::before_end_of_process();
    }
    if board().rank_process() == Some(crate::threads::real_pid() as u32) {
        board().note_rank_left();
    }
}

pub fn halt(reason: &str) -> ! {
    halt_by(&board(), reason)
}

/// Halts the job from a process that is not the rank.
pub fn halt_by(board: &Board<BorrowedFd>, reason: &str) -> ! {
    board.complain(reason);
    end_incarnation(board)
}

/// The daemon ends all the others when it sees the first process go.
pub fn end_incarnation(board: &Board<BorrowedFd>) -> ! {
    loop {
        if board.kill_first_process() {
            let _ = rustix::process::kill_process(rustix::process::getpid(), Signal::KILL);
        }
        rustix::thread::sched_yield();
    }
}

impl Outside {
    /// This process is the rank for good, and the children that it starts from now on are recorded.
    pub fn join(&mut self, is_in_script: bool) {
        IS_WATCHED.store(false, Relaxed);
        let Some(board) = Board::inherited() else { return };
        board.set_rank_process(crate::threads::real_pid() as u32);
        self.files.join();
        self.has_had_helpers |= is_in_script || board.has_changed_files();
        if board.has_changed_files() {
            crate::files::sync_for_others();
        }
        if is_in_script {
            board.note_script();
            keeping::note_running();
            self.script = Script::Running;
        }
    }
}
