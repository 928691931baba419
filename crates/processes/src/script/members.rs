//! After a restore, the processes of a script go on knowing each other and the rank by their first ids.
//!
//! The board lists them. A call with such an id is made with the present one, no new process gets one, and a wait for a
//! child that is now the keeper's is answered from the list.

use super::{board, halt};
use crate::identity::script::{id_of, make_with_id};
use libc::*;
use regrow_shm::{Life, Member};
use regrow_sys::limits::lift_limits;
use regrow_sys::masks::without_signals;
use regrow_sys::process::real_pid;
use regrow_sys::{Returned, Syscall, end_incarnation, failure, procfs, role};
use regrow_threads::ids::shown_pid;
use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static ARE_LISTED: AtomicBool = AtomicBool::new(false);

// Whether the call has a present id already.
thread_local!(static IS_TRANSLATED: Cell<bool> = const { Cell::new(false) });

/// Call as a program starts, and after a restore.
pub fn watch() {
    let board = role::find_board();
    ARE_LISTED.store(board.is_some_and(|board| board.members().next().is_some()), Relaxed);
}

/// This process has been restored to go on after the rank.
pub fn note_return() {
    if let Some(place) = board().members().position(|it| it.first == shown_pid() as u32) {
        board().set_life(place, Life::Running(real_pid() as u32));
    }
}

/// Comes before each call by any process of the rank.
#[inline]
pub fn answer(call: Syscall) -> Option<Returned> {
    (ARE_LISTED.load(Relaxed) && !IS_TRANSLATED.take()).then(|| translate(call))?
}

#[inline(never)]
fn translate(call: Syscall) -> Option<Returned> {
    let is_script = role::is_in_script();
    match call.number {
        SYS_clone | SYS_clone3 | SYS_fork | SYS_vfork => {
            let (board, _lifted) = (role::find_board()?, lift_limits());
            let ids = || board.members().map(|it| it.first as i32);
            without_signals(|| regrow_snapshot::revived::skip_ids(ids));
            return None;
        }
        SYS_getppid if is_script => {
            let own = board().members().find(|it| it.life == Life::Running(real_pid() as u32));
            let parent = Life::Running(call.execute() as u32);
            let first =
                own.map(|it| it.parent).or(board().members().find(|it| it.life == parent).map(|it| it.first));
            return first.filter(|&id| id != 0).map(Into::into);
        }
        SYS_waitid if is_script && has_child(-1) => halt(
            "the script that started it cannot be brought back: it calls `waitid` for a restored process",
        ),
        _ => {}
    }
    let id = id_of(call)?;
    let board = role::find_board()?;
    let member = loop {
        match board.members().find(|it| it.first == id.unsigned_abs())? {
            Member { life: Life::Starting, .. } => rustix::thread::sched_yield(),
            member => break member,
        }
    };
    let rank = board.rank_process().or(board.first_process())?;
    let is_rank = member.life == Life::Running(rank);
    let has_path = call.place().is_some();
    let real = match member.life {
        // The rank and its commands have rules of their own for these.
        _ if !is_script && (is_rank || member.life == Life::Absent) => return None,
        Life::Absent if !has_path && (call.number != SYS_kill || call.int(1) != 0) => {
            halt("a process beside it uses the id of its script, which has no process since the restart")
        }
        Life::Absent => rank,
        Life::Running(real) if !is_rank || !board.has_rank_left() => real,
        _ => return Some(failure(if has_path { ENOENT } else { ESRCH })),
    };
    IS_TRANSLATED.set(true);
    let result = make_with_id(call, id, real as i32 * id.signum());
    IS_TRANSLATED.set(false);
    result
}

/// Those for which the first argument of `wait4` asks, with their places.
fn children(wanted: i32) -> Vec<(usize, Member)> {
    let is_wanted = |it: &Member| {
        it.parent == shown_pid() as u32
            && (wanted <= 0 || it.first == wanted as u32)
            && !matches!(it.life, Life::Gone | Life::Absent)
    };
    match ARE_LISTED.load(Relaxed) {
        true => board().members().enumerate().filter(|(_, it)| is_wanted(it)).collect(),
        false => Vec::new(),
    }
}

pub fn has_child(wanted: i32) -> bool {
    !children(wanted).is_empty()
}

pub fn has_ended_child(wanted: i32) -> bool {
    let children = children(wanted);
    if !children.is_empty() {
        require_keeper();
    }
    children.iter().any(|(_, it)| matches!(it.life, Life::Ended(_)))
}

/// A `wait4` that does not wait, and counts the listed children too.
pub fn reap(call: Syscall) -> Returned {
    let children = children(call.int(0));
    for &(place, child) in &children {
        if let Life::Ended(status) = child.life {
            board().set_life(place, Life::Gone);
            call.output(1, status);
            call.output(3, [0u8; size_of::<rusage>()]);
            return child.first.into();
        }
    }
    match call.with(2, (call.int(2) | WNOHANG) as usize).execute() {
        result if result == failure(ECHILD) && !children.is_empty() => 0,
        result => result,
    }
}

/// A keeper that has been killed has taken its processes along, which is a failure of the rank.
pub fn require_keeper() {
    if board().keeper().is_some_and(|keeper| !procfs::is_alive(keeper)) && board().keeper().is_some() {
        end_incarnation(&board());
    }
}
