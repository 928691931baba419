//! The lines before the program, and those after it, each leave a [trail], as a command does. If they have to run again,
//! they go on where the first run stopped.
//!
//! A successor must not miss a trail because its job directory is only a copy. So the first change is preceded by a fence's
//! receipt, and then by a *waiver* in the job directory. A successor goes on only if it finds a waiver for each such receipt.
//!
//! ```text
//! claims/fences/waiver-STAGE-RANK.INCARNATION
//! ```

use super::{board, halt};
use crate::fence::Fence;
use crate::files::{Log, trail};
use crate::outage::patiently;
use regrow_shm::clock;
use rustix::fs::OFlags;
use rustix::thread::Timespec;
use std::time::Duration;

/// How long processes that run side by side with the last one are given to catch up.
const PATIENCE: Duration = Duration::from_secs(10);
const NAP: Timespec = Timespec { tv_sec: 0, tv_nsec: 2_000_000 };

fn waiver(stage: Fence, incarnation: u32) -> Vec<u8> {
    format!("fences/waiver-{}-{}.{incarnation}", stage as usize, board().rank()).into()
}

fn in_job_directory<T>(action: impl Fn(&Log) -> rustix::io::Result<T>) -> T {
    let _lifted = crate::lift_limits();
    patiently(|_| action(&Log::of_rank(&board())))
        .unwrap_or_else(|errno| halt(&format!("its script cannot use the job directory: {errno}")))
}

/// Call once the receipt is saved.
pub fn waive(stage: Fence) {
    in_job_directory(|log| log.write(log.open(&waiver(stage, board().incarnation()), OFlags::SYNC)?, b"\n"));
}

/// How many predecessors are seen to have left a trail of this stage.
pub fn count_waivers(stage: Fence) -> u32 {
    let is_there = |&earlier: &u32| in_job_directory(|log| log.read(&waiver(stage, earlier), 0)).is_some();
    (0..board().incarnation()).filter(is_there).count() as u32
}

/// Call while one process of the stage runs, and before it uses a file.
pub fn begin(stage: Fence) {
    let id = u64::MAX - stage as u64;
    if count_waivers(stage) == 0 {
        // Without a trail, the first change raises the fence.
        let _ = trail::begin(&board(), trail::SCRIPT, id, false);
        return;
    }
    super::await_lease_of_script();
    let is_in_doubt = in_job_directory(|_| trail::begin(&board(), trail::SCRIPT, id, true));
    let is_on_nfs = |path: &[u8]| rustix::fs::statfs(path).is_ok_and(|it| it.f_type == libc::NFS_SUPER_MAGIC);
    if !trail::is_behind(&board()) {
        halt("its script cannot use the job directory: the record of what it had changed has gone");
    } else if is_in_doubt && (is_on_nfs(&board().claims()) || is_on_nfs(b".")) {
        crate::doubt::note("failed while its script was changing a file on NFS, and that call may yet land");
    }
}

/// The stage is over, so a second run must have asked for all that the first did. Later changes are left to the fence.
pub fn end() {
    let deadline = clock() + PATIENCE;
    while trail::is_behind(&board()) && clock() < deadline {
        let _ = rustix::thread::nanosleep(&NAP);
    }
    trail::give_up(&board(), trail::SCRIPT);
}
