//! The daemon is a *subreaper*: the kernel gives it each process of a rank whose parent has ended.
//!
//! So no such process is lost sight of, whatever it has closed. And since the daemon is in its session, the kernel sends no
//! `SIGHUP` to a group that has lost its leader while one of its processes is paused.
//!
//! Orphans become children of the main thread, which starts no process itself.

use rustix::process::{WaitOptions, wait};
use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard};

struct Known {
    /// Those that no rank waits for: the children that this process had before it was a daemon, and what has been given up on.
    dismissed: BTreeSet<u32>,
    /// The process groups that the daemon has made for ranks.
    groups: BTreeSet<u32>,
}

/// Its lock also keeps an orphan from being reaped during a listing, which would then skip another.
static KNOWN: Mutex<Known> = Mutex::new(Known { dismissed: BTreeSet::new(), groups: BTreeSet::new() });

fn known() -> MutexGuard<'static, Known> {
    KNOWN.lock().expect("nothing panics with it")
}

/// Call on the main thread, before any rank is started.
pub fn adopt() -> std::io::Result<()> {
    dismiss(&list());
    Ok(rustix::process::set_child_subreaper(Some(rustix::process::getpid()))?)
}

/// Call on the main thread. The ranks themselves are children of others.
pub fn reap() {
    let (mut known, own) = (known(), WaitOptions::from_bits_retain(libc::__WNOTHREAD as u32));
    while let Ok(Some((pid, _))) = wait(WaitOptions::NOHANG | own) {
        known.dismissed.remove(&(pid.as_raw_pid() as u32));
    }
}

/// One that has ended is listed until it is reaped, by when its own children have taken its place.
#[expect(clippy::disallowed_methods, reason = "the file is in memory")]
pub fn list() -> Vec<u32> {
    let known = known();
    let children = std::fs::read_to_string(format!("/proc/self/task/{}/children", std::process::id()));
    let pids = children.iter().flat_map(|it| it.split_whitespace()).filter_map(|pid| pid.parse().ok());
    pids.filter(|pid| !known.dismissed.contains(pid)).collect()
}

pub fn dismiss(orphans: &[u32]) {
    known().dismissed.extend(orphans);
}

pub fn note_group(group: u32) {
    known().groups.insert(group);
}

pub fn is_ranks_group(group: u32) -> bool {
    known().groups.contains(&group)
}
