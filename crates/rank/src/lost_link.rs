//! An MPI program that a job's script has started with its inherited descriptors closed, as Python's `subprocess` does.
//!
//! Without its link to the daemon each copy would be rank 0 of a job of one, and all would write the same files.

use regrow_shm::{Board, fd};
use rustix::fs::OFlags;

const ADVICE: &str = "an MPI program has been started without the descriptors that link it to the job. Have \
                      whatever starts it leave inherited descriptors open: in Python, pass `close_fds=False` to \
                      `subprocess`";

const SECOND: &str = "its script has started a second MPI program. Give each program a job of its own";

/// Call in `MPI_Init`. A script that has never been restored still has the link, and hands it to any program.
pub fn refuse_second() {
    if let Some(board) = Board::inherited()
        && board.rank_process().is_some_and(|rank| rank != crate::runtime::own_pid())
    {
        regrow_interpose::halt_by(&board, SECOND);
    }
}

/// Ends this process if it is such a program. Call it only in one that has no link.
pub fn refuse() {
    if let Some(board) = Board::inherited() {
        // The script may not look at the exit code.
        regrow_interpose::halt_by(&board, ADVICE);
    } else if Board::lent().is_none() && was_to_be_a_rank() {
        crate::link::die(ADVICE);
    }
}

/// For a process that has no board. The nearest ancestor that has a link is a rank, a script or a daemon.
fn was_to_be_a_rank() -> bool {
    let read = |pid: u32, name: &str, field: &str| {
        let text = std::fs::read(format!("/proc/{pid}/{name}")).ok()?;
        String::from_utf8_lossy(&text).lines().find_map(|it| Some(it.strip_prefix(field)?.trim().to_owned()))
    };
    let link_of = |pid: u32| {
        // A link that is open only for reading is another rank's, whose log is lent.
        let is_own = |it: &std::fs::DirEntry| it.metadata().is_ok_and(|it| !it.permissions().readonly());
        let mut entries = std::fs::read_dir(format!("/proc/{pid}/fd")).ok()?.flatten().filter(is_own);
        let is_link = |it: std::path::PathBuf| it.to_string_lossy().starts_with("/memfd:regrow-link");
        entries.find(|it| std::fs::read_link(it.path()).is_ok_and(is_link)).map(|it| it.file_name())
    };
    // A rank keeps its link from its children, from `MPI_Init` on.
    let is_rank = |pid| {
        let flags = read(pid, &format!("fdinfo/{}", fd::LINK), "flags:");
        let flags = flags.and_then(|flags| u32::from_str_radix(&flags, 8).ok());
        link_of(pid).is_some_and(|it| it == *fd::LINK.to_string())
            && flags.is_some_and(|flags| flags & OFlags::CLOEXEC.bits() != 0)
    };
    let parent = |&pid: &u32| read(pid, "status", "PPid:")?.parse().ok();
    let mut line = std::iter::successors(Some(crate::runtime::own_pid()), parent);
    line.find(|&pid| link_of(pid).is_some()).is_some_and(|pid| !is_rank(pid))
}
