//! What a script does before the first checkpoint or after the program is not recorded, so it may be done again only
//! if no other process can have noticed. The first thing that one could notice raises a fence.
//!
//! The daemon saves each such fence as a receipt too, before the script goes on. That one reaches a successor whose job
//! directory is only a copy, and an incarnation that has been replaced can save none. The file has the words.

use super::{board, halt};
use crate::Session;
use libc::*;
use regrow_files::fence::{self, Fence};
use regrow_files::outage::patiently;
use regrow_files::session::{Layer, Question};
use regrow_files::trail;
use regrow_sys::Syscall;
use regrow_sys::limits::lift_limits;
use regrow_sys::process::{command_name, sleep};
use regrow_sys::procfs::path_of;
use std::time::Duration;

const NAP: Duration = Duration::from_millis(1);

/// The fence that a change would need now and that is not saved yet, and its number on the board.
fn due() -> Option<(Fence, u32)> {
    let board = board();
    let due = match () {
        () if board.has_rank_left() => (Fence::LastLines, 2),
        () if board.awaits_checkpoint() => (Fence::Start, 1),
        () => return None,
    };
    (board.saved_fence() < due.1 && !board.is_dismissed()).then_some(due)
}

/// Whether the rank can still start afresh, since nothing has been done that another process could notice.
pub fn can_start_afresh() -> bool {
    let board = board();
    board.rank_process().is_none() && board.glance().wanted_fence == 0 && !board.is_dismissed()
}

/// Comes before a process of the script does something that cannot be repeated. `what` continues "it had".
pub fn before_change(what: &str) {
    let Some((fence, number)) = due() else { return };
    let _lifted = lift_limits();
    let deed = format!("`{}` had {what}", command_name());
    match fence {
        Fence::Start => fence::raise(
            Fence::Start,
            &format!(
                "it failed before its first checkpoint, and {deed}. Start the job again, or do that before `regrow run`"
            ),
        ),
        _ => fence::raise(
            Fence::LastLines,
            &format!(
                "it failed while the lines after the program were running, and {deed}. Run those after `regrow run`"
            ),
        ),
    }
    board().want_fence(number);
    while due().is_some_and(|(_, due)| due == number) {
        super::await_lease_of_script();
        sleep(NAP);
    }
}

/// Comes before each call by a script.
pub fn before_call(call: Syscall) {
    if may_make_code(call) {
        board().note_changed_files();
    }
    let Some((fence, _)) = due() else { return };
    // A fresh start may choose another seed, say. Its stdout is compared with what has been shown, and its stderr is not.
    if fence == Fence::Start && call.stream_written().is_some_and(is_stderr) {
        before_change("printed to stderr");
    } else if fence == Fence::Start && call.number == SYS_tgkill && [SIGKILL, SIGTERM].contains(&call.int(2))
    {
        // Otherwise a `raise` would pass for a failure.
        before_change("sent a signal");
    } else if let Some(what) = patiently(|_| trail::judge(call)).unwrap_or(Some("used a file".into())) {
        before_change(&what);
    }
}

fn is_stderr(fd: i32) -> bool {
    fd >= 0 && path_of(fd) == path_of(regrow_shm::fd::OUTPUTS[1])
}

/// To open a log, make a directory or take a lock leaves every program as it was.
fn may_make_code(call: Syscall) -> bool {
    !matches!(call.number, SYS_mkdir | SYS_mkdirat | SYS_flock | SYS_fcntl | SYS_execve | SYS_execveat)
        && call.place().is_none_or(|place| {
            call.open_flags().is_none() && regrow_files::is_a_file(call.path(place.argument))
        })
        && regrow_files::may_change(call)
}

/// Call as an incarnation begins.
pub fn require_none() {
    if board().is_fenced() {
        // The file of the start's fence outlasts the checkpoint that has ended it.
        let start = (!board().has_checkpoint()).then_some(Fence::Start);
        let words =
            [Fence::LastLines].into_iter().chain(start).chain(Fence::AT_RESTART).find_map(fence::standing);
        halt(words.as_deref().unwrap_or(
            "it or its script had done something that cannot be repeated, and this copy of the job directory does not say what",
        ));
    }
}

impl Session<'_> {
    /// Comes before each call by a program that may yet be the rank. Once it has started another, it is part of a script.
    pub fn before_early_call(call: Syscall) {
        if board().has_script() {
            before_call(call);
        }
    }

    /// A program that has been recorded from its start is about to start a process or call `exec`, before `MPI_Init`.
    /// Replay could not repeat what that does, and it may even be the one to call `MPI_Init`. So replay ends here, and what
    /// follows starts afresh, under the rule for scripts.
    pub(crate) fn become_script(&mut self) {
        // A predecessor that had changed anything since would have left its fence.
        if self.files().intend(Question::about(SYS_clone, 3), |_| ()).in_doubt {
            if self.recorder.peek().is_some() {
                self.recorder.halt(
                    "it failed before its first checkpoint, within MPI_Init, and had started another program before that. \
                     Start the job again"
                        .into(),
                );
            }
            drop(self.files().go_live());
        }
        if !board().has_script() {
            self.recorder.await_lease();
        }
        board().note_script();
        self.recorder.mute();
    }
}
