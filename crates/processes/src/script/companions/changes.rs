//! What a companion does after a checkpoint, it does again after a failure. These deeds bear that:
//!
//! | Deed | Why |
//! |---|---|
//! | reading | a process that had been paused would read the later state too |
//! | using a pipe | all its users go back to the same instant, and the rank only writes |
//! | printing | the console takes each line once, and the job halts if stdout differs |
//! | a filter's write at the end of a file that it had open, at its own offset | the second run is compared with what the file has there, and a file that was emptied halts the job. The keeper sees to it that the second run gets as far |
//!
//! Any other raises [`Fence::Companion`], which the next checkpoint ends.

use crate::script::{await_lease_of_script, board, halt};
use libc::*;
use regrow_files::fence::{self, Fence};
use regrow_files::outage::patiently;
use regrow_files::{may_change, named_file, trail};
use regrow_shm::{Board, fd, is_plain_output};
use regrow_sys::limits::lift_limits;
use regrow_sys::paths::show;
use regrow_sys::process::{real_pid, sleep};
use regrow_sys::procfs::{self, path_of};
use regrow_sys::{Syscall, borrow};
use rustix::fs::{Mode, OFlags};
use std::os::fd::BorrowedFd;
use std::time::Duration;

const NAP: Duration = Duration::from_millis(2);

/// Comes before each call by a script.
pub fn before_call(call: Syscall) {
    let is_in_force = !board().has_rank_left() || super::resting::is_restored() && !board().is_dismissed();
    if board().companions_epoch() == 0 || !is_in_force {
        return;
    }
    if call.place().is_some() && board().is_capture_late() {
        board().note_late_look();
    }
    let opened = call.place().filter(|_| call.open_flags().is_some() && may_change(call));
    let what = patiently(|_| trail::judge(call)).unwrap_or(Some("used a file".into()));
    let Some(what) = what.or(opened.map(|place| format!("changed {}", show(call.path(place.argument)))))
    else {
        return;
    };
    let _lifted = lift_limits();
    if crate::background::is_trusted_to_go(real_pid() as u32) {
        return;
    }
    stand_still_if_rank_has_failed();
    // If the capture was for an archive, a resume has to take this back.
    while board().opened_epoch() < board().companions_epoch() {
        sleep(NAP);
        stand_still_if_rank_has_failed();
    }
    match extends_or_repeats(call) {
        Some(true) if path_of(0).starts_with(b"pipe:") => {}
        Some(false) if board().keeper().is_some() => halt(&format!(
            "`{}`, which runs beside it, has been restored and would write other bytes to {} than it had. Let the \
             program write that file",
            procfs::name(real_pid() as u32),
            show(&path_of(call.int(0)))
        )),
        _ => raise(&what),
    }
}

/// Replay does not send a signal again. One by which the machine shuts down is no part of the job.
pub(super) fn before_signal(signal: i32) {
    let is_strangers = [SIGTERM, SIGHUP, SIGINT].contains(&signal) && board().terminator().is_none();
    if signal != SIGCHLD && signal != SIGCONT && !is_strangers && board().companions_epoch() != 0 {
        let _lifted = lift_limits();
        if !crate::background::is_trusted_to_go(real_pid() as u32) {
            stand_still_if_rank_has_failed();
            raise("been sent a signal");
        }
    }
}

/// A process that has the board `own` has used this id. If that is a companion's of another rank, it would take a failure
/// for that one's end, so no checkpoint of that rank may be restored while it has any.
pub fn note_watcher(own: &Board<BorrowedFd>, pid: u32) -> Option<()> {
    let (link, _lifted) = (format!("fd/{}", fd::BOARD), lift_limits());
    procfs::link(pid, &link).starts_with(b"/memfd:regrow-board").then_some(())?;
    let theirs = Board(
        rustix::fs::open(format!("/proc/{pid}/{link}"), OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())
            .ok()?,
    );
    let is_other = theirs.job_id() == own.job_id() && theirs.rank() != own.rank() && !theirs.has_rank_left();
    let mut line = procfs::lineage(theirs.rank_process()?);
    (is_other && !theirs.is_companion_watched() && !line.any(|it| it == pid)).then_some(())?;
    theirs.note_companion_watched();
    if theirs.companions_epoch() != 0 {
        theirs.set_fence(Fence::Companion as usize, true);
        theirs.ask_for_passing_fence();
    }
    Some(())
}

/// `what` continues "it had". Once the rank has left, the fence of the last lines does this.
fn raise(what: &str) {
    let epoch = board().companions_epoch();
    if board().fenced_epoch() != epoch && !board().has_rank_left() {
        let name = procfs::name(real_pid() as u32);
        fence::raise(
            Fence::Companion,
            &format!(
                "its script runs `{name}` beside the rank, and that had {what} since the last checkpoint. Give \
                 `--trust` with the monitor's name if the job can go on without it"
            ),
        );
        if board().fenced_epoch() == 0 {
            board().set_warning(&format!(
                "has a script that runs `{name}` beside it, which changes files. From each such change until the next \
                 checkpoint, the job will halt if this rank fails. If that only monitors, give `--trust` with its name"
            ));
        }
        board().set_fenced_epoch(epoch);
    }
}

/// A filter would take the rank's death for the end of its input, and a monitor for its cue.
pub(super) fn stand_still_if_rank_has_failed() {
    let has_failed = || {
        board().rank_process().is_some_and(|rank| !procfs::is_alive(rank))
            && !(board().has_rank_left() || board().is_script_ending_rank() || board().abort().is_some())
            && !board().is_dismissed()
    };
    while board().companions_epoch() != 0 && has_failed() {
        if board().first_process().is_some_and(|first| !procfs::is_alive(first)) && has_failed() {
            let _ = rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::KILL);
        }
        sleep(NAP);
    }
}

/// Whether the call leaves every byte that its file has as it is, and no gap. `None` unless it writes at an offset of its own.
fn extends_or_repeats(call: Syscall) -> Option<bool> {
    let fd = matches!(call.number, SYS_write | SYS_writev).then_some(call.int(0))?;
    rustix::fs::fcntl_getfl(borrow(fd)).ok().filter(|&flags| is_plain_output(flags))?;
    // Until then a predecessor may still be writing.
    await_lease_of_script();
    let (size, offset) = (named_file(fd)?.st_size as u64, rustix::fs::tell(borrow(fd)).ok()?);
    if board().keeper().is_none() {
        return Some(offset == size);
    }
    // To open the file makes a client of NFS ask the server.
    let file = patiently(|_| rustix::fs::open(format!("/proc/self/fd/{fd}"), OFlags::CLOEXEC, Mode::empty()));
    let Ok(file) = file else { return Some(offset == size) };
    let bytes = call.bytes_written();
    let Some(ahead) = (rustix::fs::fstat(&file).map_or(size, |it| it.st_size as u64)).checked_sub(offset)
    else {
        return Some(false);
    };
    let mut present = vec![0; bytes.len().min(ahead as usize)];
    let len = rustix::io::pread(&file, &mut present[..], offset);
    Some(len == Ok(present.len()) && bytes.starts_with(&present))
}
