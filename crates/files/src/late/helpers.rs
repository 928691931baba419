//! The calls that children and scripts have under way. A resume has to know of them, and so has a successor
//! that runs a command again (`in_flight`).
//!
//! ```text
//! claims/helping/7.1f3a.4711    thread 4711 of that host, which belongs to rank 7, is changing the file that this names
//! ```
//!
//! A note lasts until its thread closes a descriptor, starts or awaits a program, or exits. So a run of writes needs one.

use crate::claims::{Action, Claim, Key, Log, Origin, Unended, key};
use crate::file_times::calendar;
use crate::location::{Location, open_path};
use crate::names::{Name, unless_absent};
use crate::outage::{halt_unless_dismissed, patiently};
use crate::this_host;
use libc::*;
use regrow_nfs::Process;
use regrow_shm::Board;
use regrow_sys::limits::lift_limits;
use regrow_sys::process::thread_id;
use regrow_sys::{Op, Syscall, at, borrow, role};
use regrow_undo::identity::FileId;
use rustix::fs::{AtFlags, OFlags, StatxFlags};
use rustix::io::Result;
use std::cell::Cell;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

thread_local! {
    /// The thread that has a note, and what of. A child begins with its parent's.
    static NOTED: Cell<(i32, Key)> = const { Cell::new((0, 0)) };
}

fn own_name(board: &Board<BorrowedFd>) -> Vec<u8> {
    format!("helping/{}.{:x}.{}", board.rank(), this_host(), thread_id()).into()
}

/// The path that the call changes, whether that is on an own disk, and the file if it has that open.
fn subject(call: Syscall) -> Option<(Vec<u8>, bool, Option<FileId>)> {
    let Some(place) = call.place() else {
        let fd = call.changed_descriptor()?;
        let at = is_stored(borrow(fd)).then(|| Location::of(borrow(fd)).ok())??;
        return Some((at.path, at.host.is_some(), Some(at.id)));
    };
    let path = call.path(place.argument);
    let name = Name::of(place.directory, path).ok()?;
    let is_file = || open_path(at(place.directory), path).is_ok_and(|it| !is_special(it.as_fd()));
    let changes =
        |flags| if name.file.is_some() { flags & O_TRUNC != 0 && is_file() } else { flags & O_CREAT != 0 };
    let is_change = !name.directory.path.is_empty() && call.open_flags().is_none_or(changes);
    is_change.then(|| (name.path(), name.directory.host.is_some(), None))
}

fn is_special(file: BorrowedFd) -> bool {
    rustix::fs::fstat(file).is_ok_and(|it| ![S_IFREG, S_IFLNK].contains(&(it.st_mode & S_IFMT)))
}

/// Whether it is a regular file that has a name.
fn is_stored(file: BorrowedFd) -> bool {
    let status =
        rustix::fs::statx(file, c"", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE);
    status.is_ok_and(|it| u32::from(it.stx_mode) & S_IFMT == S_IFREG && it.stx_nlink > 0)
}

/// In a script or a child: comes before a change.
pub fn note_helpers_change(board: &Board<BorrowedFd>, call: Syscall) {
    crate::trail::keep_before_removal(board, call);
    let subject = (!role::is_rank()).then(|| subject(call)).flatten();
    // A successor on another computer does not have that file.
    let Some((path, is_on_own_disk, file)) = subject.filter(|it| !it.1 || !board.has_real_address()) else {
        return;
    };
    let noted = (thread_id(), key(&(&path, file)));
    // The calls that write the new note must not end it.
    if NOTED.take() == noted {
        return NOTED.set(noted);
    }
    let by = Unended {
        was_in_doubt: false,
        incarnation: board.incarnation(),
        origin: Origin::here(Process::this(), path, is_on_own_disk),
        time: calendar(),
        claims: vec![Claim::whole(noted.1, Action::Write)],
    };
    let (log, bytes) = (Log::of_rank(board), postcard::to_stdvec(&(by, file)).expect("a Vec has room"));
    let _lifted = lift_limits();
    let flags = if is_on_own_disk { OFlags::empty() } else { OFlags::SYNC };
    halt_unless_dismissed(board, patiently(|_| log.write(log.open(&own_name(board), flags)?, &bytes)));
    NOTED.set(noted);
}

/// Comes before each call by any process of the job.
pub fn end_helpers_change(call: Syscall) {
    let ends =
        call.closed().is_some() || call.op() == Op::Start || matches!(call.number, SYS_wait4 | SYS_waitid);
    if ends
        && NOTED.get().0 != 0
        && NOTED.take().0 == thread_id()
        && let Some(board) = role::find_board()
    {
        // If this fails the note stays, which is safe.
        let _ = rustix::fs::unlink(Log::of_rank(&board).path(&own_name(&board)));
    }
}

impl Log {
    /// A trail has shown that those of this rank's predecessors had no call under way.
    pub(crate) fn forget_helpers(&self) -> Result<()> {
        let mut own =
            self.list(b"helping")?.into_iter().filter(|it| it.starts_with(&format!("{}.", self.rank)));
        own.try_for_each(|name| {
            unless_absent(rustix::fs::unlink(self.path(format!("helping/{name}").as_bytes()))).map(drop)
        })
    }

    /// What this rank's had under way. A file that the resume has taken away is in no danger.
    pub(super) fn unended_of_helpers(&self) -> Result<Vec<Unended>> {
        let mut all = Vec::new();
        for name in self.list(b"helping")?.iter().filter(|it| it.starts_with(&format!("{}.", self.rank))) {
            let (bytes, _) = self.read(format!("helping/{name}").as_bytes(), u64::MAX)?.unwrap_or_default();
            let Ok((by, file)) = postcard::from_bytes::<(Unended, Option<FileId>)>(&bytes) else { continue };
            let is_there =
                |id| Location { id, host: None, path: by.origin.path.clone() }.find(Duration::ZERO).is_some();
            if file.is_none_or(is_there) {
                all.push(by);
            }
        }
        Ok(all)
    }
}
