//! The calls that children and scripts have under way on NFS. A resume has to know of them, and so has a successor
//! that runs a command again (`in_flight`).
//!
//! ```text
//! claims/helping/7.1f3a.4711    thread 4711 of that host, which belongs to rank 7, is changing the file that this names
//! ```
//!
//! A note lasts until its thread closes a descriptor, starts or awaits a program, or exits. So a run of writes needs one.

use crate::files::claims::{Action, Claim, Key, Log, Origin, Unended, key};
use crate::files::file_times::calendar;
use crate::files::location::Location;
use crate::files::names::{Name, unless_absent};
use crate::files::{path_of, this_host};
use crate::outage::patiently;
use crate::syscall::{Syscall, borrow};
use crate::undoing::calls::changed_through_descriptor;
use libc::*;
use regrow_shm::Board;
use regrow_undo::identity::FileId;
use rustix::fs::OFlags;
use rustix::io::Result;
use std::cell::Cell;
use std::os::fd::BorrowedFd;
use std::time::Duration;

thread_local! {
    /// The thread that has a note, and what of. A child begins with its parent's.
    static NOTED: Cell<(i32, Key)> = const { Cell::new((0, 0)) };
}

fn thread() -> i32 {
    rustix::thread::gettid().as_raw_pid()
}

fn own_name(board: &Board<BorrowedFd>) -> Vec<u8> {
    format!("helping/{}.{:x}.{}", board.rank(), this_host(), thread()).into()
}

/// The path that the call changes on NFS, and the file if it has that open.
fn subject(call: Syscall) -> Option<(Vec<u8>, Option<FileId>)> {
    let Some(place) = crate::route::place_of(call) else {
        let (fd, _) = changed_through_descriptor(call).filter(|it| it.0 >= 0)?;
        return regrow_nfs::is_regular(borrow(fd)).ok()?.then(|| (path_of(fd), FileId::of(borrow(fd)).ok()));
    };
    let path = call.path(place.argument);
    regrow_nfs::is_at(crate::files::change::at(place.directory), path).then_some(())?;
    let name = Name::of(place.directory, path).ok()?;
    let is_void = |flags| flags & O_TRUNC == 0 && (flags & O_CREAT == 0 || name.file.is_some());
    (!crate::files::flags_of(call, place).is_some_and(is_void)).then(|| (name.path(), None))
}

/// In a script or a child: comes before a change.
pub fn note_helpers_change(board: &Board<BorrowedFd>, call: Syscall) {
    crate::files::trail::keep_before_removal(board, call);
    let may_be_lost = board.has_real_address() && !crate::threads::is_rank();
    let Some((path, file)) = may_be_lost.then(|| subject(call)).flatten() else { return };
    let noted = (thread(), key(&(&path, file)));
    // The calls that write the new note must not end it.
    if NOTED.take() == noted {
        return NOTED.set(noted);
    }
    let by = Unended {
        incarnation: board.incarnation(),
        origin: Origin { computer: regrow_nfs::this_computer(), host: this_host(), path },
        time: calendar(),
        claims: vec![Claim::whole(noted.1, Action::Write)],
    };
    let (log, bytes) = (Log::of_rank(board), postcard::to_stdvec(&(by, file)).expect("a Vec has room"));
    let _lifted = crate::lift_limits();
    if let Err(errno) = patiently(|_| log.write(log.open(&own_name(board), OFlags::SYNC)?, &bytes))
        && !board.is_dismissed()
    {
        crate::script::halt_by(board, &format!("a command cannot use the job directory: {errno}"));
    }
    NOTED.set(noted);
}

/// Comes before each call by any process of the job.
pub fn end_helpers_change(call: Syscall) {
    let ends =
        matches!(call.number, SYS_close | SYS_dup2 | SYS_dup3 | SYS_execve | SYS_execveat | SYS_exit_group)
            || matches!(call.number, SYS_wait4 | SYS_waitid | SYS_clone | SYS_clone3 | SYS_fork | SYS_vfork);
    if ends
        && NOTED.get().0 != 0
        && NOTED.take().0 == thread()
        && let Some(board) = Board::lent().or_else(Board::inherited)
    {
        // If this fails the note stays, which is safe.
        let _ = rustix::fs::unlink(Log::of_rank(&board).path(&own_name(&board)));
    }
}

impl Log {
    /// A trail has shown that those of this rank's predecessors had no call under way.
    pub(in crate::files) fn forget_helpers(&self) -> Result<()> {
        let mut own =
            self.list(b"helping")?.into_iter().filter(|it| it.starts_with(&format!("{}.", self.rank)));
        own.try_for_each(|name| {
            unless_absent(rustix::fs::unlink(self.path(format!("helping/{name}").as_bytes()))).map(drop)
        })
    }

    /// What this rank's had under way on other computers. A file that the resume has taken away is in no danger.
    pub(super) fn unended_of_helpers(&self) -> Result<Vec<Unended>> {
        let mut all = Vec::new();
        for name in self.list(b"helping")?.iter().filter(|it| it.starts_with(&format!("{}.", self.rank))) {
            let (bytes, _) = self.read(format!("helping/{name}").as_bytes(), u64::MAX)?.unwrap_or_default();
            let Ok((by, file)) = postcard::from_bytes::<(Unended, Option<FileId>)>(&bytes) else { continue };
            let is_there =
                |id| Location { id, host: None, path: by.origin.path.clone() }.find(Duration::ZERO).is_some();
            if by.origin.computer != regrow_nfs::this_computer() && file.is_none_or(is_there) {
                all.push(by);
            }
        }
        Ok(all)
    }
}
