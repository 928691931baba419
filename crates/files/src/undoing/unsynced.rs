//! Puts what a rank, a command or a script is about to change on an own disk on the [list of what to sync](regrow_undo::unsynced).

use crate::inventory::{counts, viewer};
use regrow_shm::Board;
use regrow_sys::limits::lift_limits;
use regrow_sys::paths::parent;
use regrow_undo::unsynced::{Unsynced, UnsyncedList};
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Digests of the paths and the disks that this process has listed lately.
static LISTED: [AtomicU64; 512] = [const { AtomicU64::new(0) }; 512];

/// The change goes ahead even if it cannot be listed. The daemon then syncs whole disks.
pub fn note(board: &Board<BorrowedFd>, path: &[u8], is_moved_directory: bool) {
    let viewer = viewer(board);
    let digest =
        |bytes: &[u8]| xxh3_64_with_seed(bytes, u64::from(viewer.host) << 32 | u64::from(viewer.leg));
    let slot = |digest: u64| &LISTED[digest as usize % LISTED.len()];
    let is_listed = |digest: u64| slot(digest).load(Relaxed) == digest;
    if is_listed(digest(path)) && !is_moved_directory || !counts(path) || viewer.disk_of(path).is_none() {
        return;
    }
    let disk = rustix::fs::stat(parent(path)).ok().map(|it| digest(&it.st_dev.to_le_bytes()));
    if disk.is_some_and(is_listed) {
        return;
    }
    let _lifted = lift_limits();
    let entry = if is_moved_directory { Unsynced::Disk } else { Unsynced::Path }(path.into());
    if board.has_real_address() {
        board.note_own_disk_in_use();
    }
    match crate::require_own_directory().and_then(|()| UnsyncedList::of(&viewer.job, viewer.host).add(&entry))
    {
        Ok(needs_more) => {
            let listed = disk.filter(|_| !needs_more).unwrap_or(digest(path));
            slot(listed).store(listed, Relaxed);
        }
        Err(_) => board.set_unseen_writes(true),
    }
}
