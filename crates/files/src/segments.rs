//! System V segments that no other process can have had, such as the one with which UCX tests its hooks as it is loaded.
//!
//! A segment of `IPC_PRIVATE` is found only by its id. If it has gone before the rank next communicates, changes something
//! or starts a child, then nobody has learnt that. It was plain memory, and replay makes another.

use crate::session::{Layer, Question, Session};
use libc::*;
use regrow_sys::process::real_pid;
use regrow_sys::{Op, Returned, Syscall, raw};
use regrow_threads::Patience;
use std::collections::BTreeMap;

/// The ids that nobody can have been told, and whether each has been attached.
pub type Untold = BTreeMap<i32, bool>;

/// Whether the segment exists, has no key, and was made by this process.
pub fn is_private(id: i32) -> bool {
    // SAFETY: zeroes are a valid value.
    let mut status: shmid_ds = unsafe { std::mem::zeroed() };
    raw(SYS_shmctl, [id as usize, IPC_STAT as usize, &raw mut status as usize, 0]) == 0
        && status.shm_perm.__key == IPC_PRIVATE
        && status.shm_cpid == real_pid()
}

/// In the rank. The result is the call's, if that concerns such a segment.
pub fn answer(call: Syscall) -> Option<Returned> {
    let is_making = call.number == SYS_shmget && call.int(0) == IPC_PRIVATE;
    (is_making || call.number == SYS_shmat && is_private(call.int(0))).then_some(())?;
    Session::enter(Patience::Endless, |session| {
        let untold = &mut session.files.untold_segments;
        if !is_making {
            *untold.get_mut(&call.int(0))? = true;
            return Some(call.execute());
        }
        let result = call.execute();
        if result >= 0 {
            untold.insert(result as i32, false);
            session.files.note_unannounced_segment(result as u64);
        }
        Some(result)
    })?
}

/// Lets the call be made, and halts the job if replay comes to it.
#[inline(never)]
pub fn use_only_once(call: Syscall, what: &'static str) {
    Session::enter(Patience::Endless, |session| session.use_only_once(call.number, what));
}

impl Session<'_> {
    fn use_only_once(&mut self, number: i64, what: &'static str) {
        if self.intend(Question::about(number, 0), |_| ()).in_doubt {
            self.recorder.halt(format!("it used {what}, and what passed through that was not recorded"));
        }
        self.files.has_used_ipc = true;
        self.warn_once(what, || format!("uses {what}. The job will halt if that has to be replayed"));
        self.recorder.await_lease();
    }

    /// Comes before the rank can tell another process anything.
    pub(crate) fn disclose_segments(&mut self) {
        let untold = std::mem::take(&mut self.files.untold_segments);
        if untold.into_iter().any(|(id, is_attached)| is_attached && is_private(id)) {
            self.use_only_once(SYS_shmat, regrow_sys::table::SHARED_MEMORY);
        }
    }
}

/// Whether the call reaches something that others share, in a way that nothing here can follow.
pub fn is_unseen(call: Syscall) -> bool {
    matches!(call.op(), Op::Ipc(_) | Op::Refused(_)) && !(call.number == SYS_shmat && is_private(call.int(0)))
}
