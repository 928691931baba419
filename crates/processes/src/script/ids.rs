//! The process ids of a captured script. From a failure until the program ends the script has no process, and then
//! it has another id. Whoever asks after the old one, as `kill -0` does, would be told that it has finished.
//!
//! So the job directory has a file for each such id, until the script goes on or its restored process has ended.
//! Meanwhile `kill -0` succeeds, and any other question about the id halts the job. A listing of `/proc` would lack the
//! script, and a rank that has moved would ask the wrong computer, so those leave a doubt.

use crate::Session;
use libc::*;
use regrow_files::outage::patiently;
use regrow_files::session::Layer;
use regrow_files::{Log, this_host};
use regrow_shm::{Board, fd};
use regrow_sys::limits::lift_limits;
use regrow_sys::procfs::{self, path_of};
use regrow_sys::{Returned, Syscall, failure, halt_by};
use rustix::fs::OFlags;
use std::os::fd::BorrowedFd;

fn name(pid: u32) -> Vec<u8> {
    format!("scripts/{:x}.{pid}", this_host()).into()
}

/// The file that says that somebody has been told of the end of that process.
fn missed(name: &[u8]) -> Vec<u8> {
    [name, b".missed"].concat()
}

impl Session<'_> {
    /// Returns the names of their files.
    pub(super) fn note_ids(&mut self, pids: &[u32]) -> Vec<Vec<u8>> {
        let names = Vec::from_iter(pids.iter().map(|&pid| name(pid)));
        self.keep_ids(&names);
        names
    }

    pub(super) fn keep_ids(&mut self, names: &[Vec<u8>]) {
        names
            .iter()
            .for_each(|name| drop(self.files().in_job_directory(|log| log.open(name, OFlags::empty()))));
    }

    /// The last lines are about to run again. Says whether the script has been taken to have ended.
    pub(super) fn revive_ids(&mut self, names: &[Vec<u8>]) -> bool {
        self.keep_ids(names);
        names.iter().any(|name| self.files().in_job_directory(|log| log.read(&missed(name), 0)).is_some())
    }

    /// These processes are alive, and about to go on.
    pub(super) fn forget_ids(&mut self, names: &[Vec<u8>]) {
        for name in names {
            self.files().in_job_directory(|log| match rustix::fs::unlink(log.path(name)) {
                Err(rustix::io::Errno::NOENT) => Ok(()),
                removed => removed,
            });
        }
    }
}

/// A restored script still has old ids in `$!` and `$$`. Only a process of its own may answer to those.
/// Nor may it signal the children of a stranger, which it would find with `pgrep -P $$`.
/// Others may have kept the ids of a rank that has failed. Only a process of a job may answer to those.
fn is_strangers(board: &Board<BorrowedFd>, pid: u32, is_signal: bool) -> bool {
    let mut line = procfs::lineage(pid);
    let is_its_child = || procfs::parent(pid).is_some_and(|parent| board.is_former_id(parent));
    let has_board = |fd| procfs::link(pid, &format!("fd/{fd}")).starts_with(b"/memfd:regrow-board");
    let is_unheld = || board.is_failed_id(pid) && !has_board(fd::BOARD) && !has_board(fd::LENT_BOARD);
    let is_member = || board.members().any(|it| it.life == regrow_shm::Life::Running(pid));
    (board.is_former_id(pid) || is_unheld() || is_signal && board.has_former_ids() && is_its_child())
        && !line.any(|pid| Some(pid) == board.first_process())
        && !is_member()
}

fn is_noted(board: &Board<BorrowedFd>, pid: u32) -> bool {
    patiently(|_| Log::of_rank(board).read(&name(pid), 0)) != Ok(None)
}

/// Whether a script that has not finished has an id that `is_meant`, and no process here that a watcher would find.
fn is_missing(board: &Board<BorrowedFd>, is_meant: impl Fn(u32) -> bool) -> bool {
    let is_missing = |note: &String| {
        let (host, pid) = note.split_once('.')?;
        let pid = pid.parse().ok().filter(|&pid| is_meant(pid))?;
        let is_here = u32::from_str_radix(host, 16) == Ok(this_host());
        Some(if is_here { procfs::link(pid, "exe").is_empty() } else { board.incarnation() > 0 })
    };
    let notes = (!board.is_dismissed()).then(|| patiently(|_| Log::of_rank(board).list(b"scripts")));
    notes.is_some_and(|notes| notes.map_or(true, |notes| notes.iter().any(|it| is_missing(it) == Some(true))))
}

/// Comes before each `getdents64`. The last of a listing gives nothing, so it sees a script that has died during the others.
fn check_listing(board: &Board<BorrowedFd>, call: Syscall) -> Option<Returned> {
    if path_of(call.int(0)) == b"/proc" && is_missing(board, |pid| !board.is_former_id(pid)) {
        regrow_sys::doubt::note(
            "has listed the processes of its computer while the script of a restarted rank had none, and may have taken \
             that script to have ended. Wait for a file instead",
        );
    }
    None
}

/// As [`check_listing`], in the rank and for any call.
pub fn list_in_rank(call: Syscall) -> Option<Returned> {
    (call.number == SYS_getdents64).then(|| check_listing(&super::board(), call))?
}

/// Comes before a call by a script or a child. The result is the call's, if it has been made.
pub fn check(board: &Board<BorrowedFd>, call: Syscall) -> Option<Returned> {
    let (pid, result) = match (call.number, call.place()) {
        (SYS_kill | SYS_pidfd_open | SYS_getpgid | SYS_getsid, _) => {
            let pid = call.int(0).unsigned_abs();
            let is_signal = call.number == SYS_kill && call.int(1) != 0;
            (pid, Some(if is_strangers(board, pid, is_signal) { failure(ESRCH) } else { call.execute() }))
        }
        (SYS_getdents64, _) => return check_listing(board, call),
        (_, Some(place)) => {
            let digits =
                call.path(place.argument).strip_prefix(b"/proc/")?.split(|&byte| byte == b'/').next()?;
            (str::from_utf8(digits).ok()?.parse().ok()?, None)
        }
        _ => return None,
    };
    let is_gone =
        result.map_or_else(|| rustix::fs::stat(format!("/proc/{pid}")).is_err(), |it| it == failure(ESRCH));
    if !is_gone && result.is_some() {
        super::companions::note_watcher(board, pid);
    }
    // The script may be in its last lines, which would run again. A successor notes the id before it looks for this.
    if is_gone && board.has_finalized() && !is_noted(board, pid) {
        let (mark, _lifted) = (missed(&name(pid)), lift_limits());
        if let Err(errno) = patiently(|_| Log::of_rank(board).open(&mark, OFlags::SYNC)) {
            halt_by(board, &format!("its script cannot use the job directory: {errno}"));
        }
    }
    // A parent, such as `timeout`, could learn as much by waiting. If the script has failed, its parent is ended too.
    let is_own_child = || procfs::parent(pid) == Some(rustix::process::getpid().as_raw_pid().unsigned_abs());
    if (is_gone || procfs::status_of_zombie(pid).is_some() && !is_own_child()) && is_noted(board, pid) {
        if call.number == SYS_kill && call.int(1) == 0 {
            return Some(0);
        }
        halt_by(
            board,
            &format!(
                "it, its script or a child asks after process {pid}, which was the script of a rank that has been \
                 restarted, and has not finished. Wait with `kill -0`, or for a file"
            ),
        );
    } else if is_gone && board.incarnation() > 0 && is_missing(board, |script| script == pid) {
        regrow_sys::doubt::note(
            "has been restarted, and was then told that a process had gone which may be a script on another computer. Wait \
             for a file instead",
        );
    }
    result
}

/// The same in the rank.
pub fn check_in_rank(call: Syscall) -> Option<Returned> {
    (!regrow_threads::is_inside()).then(|| check(&super::board(), call))?
}
