//! Files that another process has deleted or replaced while a rank has them open, as users do with inputs and logs.
//!
//! No restore could find one. So a capture keeps its contents, and after a resume each rank has a *copy* of its own.
//! That is the same as the one file unless a rank writes what another reads. To know that, each holder says in
//! `JOB/deleted/KEY` what it may do, before its capture. The list is therefore whole by the time of any archive.

use super::claims::{Action, Claim, Log, frame, frames};
use super::scratch::Kept;
use super::table::{File, Found, Kind, State, version};
use crate::outage::patiently;
use crate::session::Session;
use libc::{O_ACCMODE, O_APPEND, O_RDONLY, O_WRONLY};
use regrow_sys::paths::{join, parent, start_of_last};
use regrow_sys::{Role, borrow};
use rustix::fs::{Mode, OFlags};
use serde::{Deserialize, Serialize};
use std::os::fd::{AsRawFd, RawFd};

/// Stands for a script among the holders.
const SCRIPT: u32 = u32::MAX;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Holder {
    rank: u32,
    reads: bool,
    writes: bool,
}

impl Holder {
    fn of(rank: u32, found: &Found) -> Holder {
        let access = found.flags & O_ACCMODE;
        Holder { rank, reads: access != O_WRONLY, writes: access != O_RDONLY }
    }

    fn is_read_by(self, other: Holder) -> bool {
        self.rank != other.rank && self.writes && other.reads
    }
}

/// All the file's holders. `joining` is added first, so that of two who come at once, one sees the other.
fn holders(found: &Found, joining: Option<Holder>) -> Option<Vec<Holder>> {
    let board = Role::Rank.board();
    let (mut log, name) = (Log::of_rank(&board), format!("{:x}", found.at.key()).into_bytes());
    log.directory = join(parent(&board.undo()), b"deleted");
    let read = || Ok(frames::<Holder>(&mut log.read(&name, u64::MAX)?.unwrap_or_default().0));
    let join = |_| match (read()?, joining) {
        (all, Some(own)) if !all.contains(&own) => {
            log.write(log.open(&name, OFlags::APPEND | OFlags::SYNC)?, &frame(&own))?;
            read()
        }
        (all, _) => Ok(all),
    };
    patiently(join).ok()
}

/// Whether it looks like an input, and nobody has changed it since it was opened. Fortran opens those for writing too.
fn is_input(fd: RawFd, found: &Found) -> bool {
    let is_for_reading = found.flags & O_ACCMODE == O_RDONLY
        || found.flags & (O_WRONLY | O_APPEND) == 0 && found.version.0 > 0;
    is_for_reading && version(borrow(fd)) == Some(found.version)
}

/// Whether the kernel vouches that nobody has a name or a description by which to change the file.
pub(super) fn is_final(fd: RawFd, found: &Found) -> bool {
    found.at.host.is_some()
        && rustix::fs::fstat(borrow(fd)).is_ok_and(|it| it.st_nlink == 0)
        && super::scratch::try_lease(fd, libc::F_RDLCK) == 0
}

/// The rank has a file mapped that has been deleted, and may have closed it.
pub(super) fn note_mapped(rank: u32, found: &Found) {
    holders(found, Some(Holder { rank, reads: true, writes: false }));
}

/// What an input holds that a process of the script has open at `link`, if that has been deleted.
pub fn keep_for_script(link: &str, found: &Found) -> Option<Kept> {
    (found.flags & O_ACCMODE == O_RDONLY && matches!(found.kind, Kind::Regular | Kind::Input))
        .then_some(())?;
    // The link tells this without a question to the file server.
    let path = rustix::fs::readlink(link, Vec::new()).ok()?.into_bytes();
    (path != found.at.path && crate::is_deleted(&rustix::fs::stat(link).ok()?, &path)).then_some(())?;
    let file = rustix::fs::open(link, OFlags::CLOEXEC, Mode::empty()).ok()?;
    holders(found, Some(Holder::of(SCRIPT, found))).filter(|_| is_input(file.as_raw_fd(), found))?;
    Kept::of_deleted(file.as_raw_fd())
}

impl Session<'_> {
    /// The capture has not found this file. It makes no receipt.
    pub(super) fn keep_deleted(&self, fd: RawFd) -> Option<Kept> {
        let files = &self.files;
        let file =
            Some(&files.table[fd]).filter(|it| matches!(it.found.kind, Kind::Regular | Kind::Input))?;
        let own = Holder::of(files.claims.rank, &file.found);
        let is_shared =
            holders(&file.found, Some(own))?.iter().any(|&it| own.is_read_by(it) || it.is_read_by(own));
        // The script would go on writing through a description that it shares.
        let is_own = !is_shared && !files.table.watched.contains_key(&files.table.description(fd));
        let is_whole = !files.run.is_in_doubt || file.written.is_none();
        (is_whole && (is_own || is_input(fd, &file.found))).then(|| Kept::of_deleted(fd))?
    }

    /// This process has just been restored, and not from an archive. Replay may write what a capture has kept.
    pub(super) fn forget_deleted(&mut self) {
        let table = &mut self.files.table;
        let written = Vec::from_iter(table.files().filter(|it| it.is_writable()).map(|it| it.found.shown));
        let stale = table.files().filter(|it| !it.is_copy && written.contains(&it.found.shown));
        stale.for_each(|file| file.remains = None);
    }

    /// Live. An input that the user has deleted or replaced needs no archive to show that its copy is the same.
    pub(super) fn take_up_final_copy(&mut self, fd: RawFd) {
        let file = &self.files.table[fd];
        if file.is_final && file.remains.is_some() && !file.is_copy {
            let (written, path) =
                ([Claim::whole(file.found.at.key(), Action::Write)], file.found.at.path.clone());
            let name = &path[start_of_last(&path)..];
            self.files.table[fd].is_copy =
                !self.is_claimed(&written, 0) && !self.in_job_directory(|log| log.has_another_removed(name));
        }
    }

    /// The rank has been restored from an archive. A copy that it may write, and that nobody else reads, is a scratch file.
    pub(super) fn take_up_copies(&mut self) {
        let is_new = |file: &File| file.state != State::Scratch && file.remains.is_some() && !file.is_copy;
        // A capture that came late may have found it deleted after the cut. The resume has then brought it back for all ranks.
        for fd in self.files.table.select(is_new) {
            let (undo, id) = (Role::Rank.board().undo(), self.files.table[fd].found.at.id);
            if self.in_job_directory(|_| regrow_undo::was_remade(&undo, id)) {
                let file = &mut self.files.table[fd];
                (file.is_lost, file.remains) = (false, None);
            }
        }
        for fd in self.files.table.select(|file| is_new(file) && file.is_writable()) {
            let files = &mut self.files;
            let (own, shown) =
                (Holder::of(files.claims.rank, &files.table[fd].found), files.table[fd].found.shown);
            let descriptions = files.table.select(|file| file.found.shown == shown);
            let is_private = descriptions.iter().all(|&fd| is_new(&files.table[fd]))
                && !files.mappings.values().any(|mapping| mapping.is_of(shown))
                && holders(&files.table[fd].found, None)
                    .is_some_and(|all| all.contains(&own) && !all.iter().any(|&it| own.is_read_by(it)));
            if is_private {
                let kept = descriptions.iter().fold(None, |_, &fd| {
                    let file = &mut files.table[fd];
                    (file.found.kind, file.written) = (Kind::Regular, None);
                    file.remains.take()
                });
                self.become_scratch(Some(shown), kept);
            }
        }
        // Only an archive shows that no other rank has gone on to change it.
        self.files.table.files().for_each(|file| file.is_copy = file.remains.is_some());
    }

    /// Live. Other ranks would not see the change, and no checkpoint would have it.
    pub(super) fn require_unchanged_copies(&mut self) {
        for fd in self.files.table.select(|file| file.is_copy && file.state == State::Attached) {
            if version(borrow(fd)).is_some_and(|now| now != self.files.table[fd].found.version) {
                self.halt_for_copy(fd);
            }
        }
    }

    pub(super) fn halt_for_copy(&mut self, fd: RawFd) -> ! {
        self.recorder.halt(format!(
            "it had {} open, and that cannot be opened again: it had been deleted or replaced before the archive, \
             which has a copy that may only be read",
            self.files.table[fd].name()
        ))
    }
}
