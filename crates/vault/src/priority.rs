//! How the vault's threads share cores with ranks.
//!
//! A step ends only when every rank has done its part, so work that takes one rank's core stops the job. All machines
//! ship a round's checkpoints together, and the job loses least if they are soon done. So background threads have the
//! same weight as ranks, and no limit.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Priority {
    /// A thread that wakes takes nobody's core. So what a slow link or disk hands it bit by bit is done while ranks wait.
    Background,
    /// For what a recovering rank, and so the whole job, is waiting for.
    Normal,
}

impl Priority {
    /// Gives it to the calling thread. Failing to harms nothing else.
    pub fn apply(self) {
        if let Priority::Background = self {
            let parameter = libc::sched_param { sched_priority: 0 };
            // SAFETY: the kernel only reads the parameter. On Linux the call affects this thread alone.
            unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &parameter) };
        }
    }
}
