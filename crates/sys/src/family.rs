//! Which processes are above the rank, and which beside it.

use crate::process::real_pid;
use crate::{Role, procfs};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

/// Whether the rank has a script that is to go on after it. An exit that gets no session must know.
static HAS_SCRIPT: AtomicBool = AtomicBool::new(false);
/// How many children have not been waited for. Any thread may ask, without a lock.
pub static UNREAPED: AtomicUsize = AtomicUsize::new(0);

/// From its parent to the process that the daemon started. Empty if it does not descend from that.
pub fn ancestors(pid: u32) -> Vec<u32> {
    let line: Vec<u32> = procfs::lineage(pid).collect();
    let first = line.iter().position(|&pid| Some(pid) == Role::Script.board().first_process());
    line[1..=first.unwrap_or(0)].to_vec()
}

/// In the rank: its script's and its own live processes that are not above it, nor below it unless `with_children`. One whose
/// parent has gone is known by its process group, or by the board, which no watched process can close.
pub fn beside(with_children: bool) -> Vec<u32> {
    let rank = real_pid() as u32;
    let line = |pid| Vec::from_iter(procfs::lineage(pid));
    let board_of = |pid| {
        let names = [regrow_shm::fd::BOARD, regrow_shm::fd::LENT_BOARD].map(|fd| format!("fd/{fd}"));
        let name = names.iter().find(|name| procfs::link(pid, name).starts_with(b"/memfd:regrow-board"))?;
        rustix::fs::stat(format!("/proc/{pid}/{name}")).ok().map(|status| status.st_ino)
    };
    let (above, own_board) = (line(rank), board_of(rank));
    let groups = [procfs::group(rank), Role::Script.board().first_process().and_then(procfs::group)];
    let pids = procfs::list("/proc");
    let keeper = Role::Script.board().keeper();
    pids.filter(|&pid| !above.contains(&pid) && Some(pid) != keeper)
        .filter(|&pid| {
            procfs::group(pid).is_some_and(|it| groups.contains(&Some(it)))
                || board_of(pid).is_some_and(|it| Some(it) == own_board)
        })
        .filter(|&pid| !procfs::link(pid, "exe").is_empty() && (with_children || !line(pid).contains(&rank)))
        .collect()
}

/// Whether this ancestor of the `rank` traces it or counts its events, as strace, gdb and perf do. No checkpoint can
/// hold that, and a tracer that waited for the rank would wait for ever.
pub fn observes(pid: u32, rank: u32) -> bool {
    let tracer = format!("\nTracerPid:\t{pid}\n");
    let has_counter = |fd| procfs::link(pid, &format!("fd/{fd}")) == b"anon_inode:[perf_event]";
    String::from_utf8_lossy(&procfs::read(rank, "status")).contains(&tracer)
        || procfs::list(&format!("/proc/{pid}/fd")).any(has_counter)
}

pub fn has_script() -> bool {
    HAS_SCRIPT.load(Relaxed)
}

pub fn note_running() {
    HAS_SCRIPT.store(true, Relaxed);
}

/// In the rank: whether its script has left a process running beside it.
pub fn has_detached() -> bool {
    has_script() && !beside(false).is_empty()
}
