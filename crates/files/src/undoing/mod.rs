//! Once the job has passed an archive's cut, each change to a file is preceded by what is needed to take it back.
//! `regrow_undo` keeps that. This module tells it what a call is about to do (`calls`), in the rank itself and in the
//! children and scripts around it (`others`).

pub mod calls;
pub mod others;
pub mod redirects;
mod servers;
pub mod shared_offsets;
pub mod times;
pub mod unsynced;

use crate::outage::is_outage;
use crate::session::Session;
use regrow_shm::Board;
use regrow_sys::loan::Loan;
use regrow_sys::paths::parent;
use regrow_sys::{Role, Syscall, borrow};
use regrow_undo::UndoRecorder;
use rustix::io::{Errno, Result};
use std::ops::Range;
use std::os::fd::{BorrowedFd, RawFd};

/// Runs `keep` with the recorder of `cut`. One that has failed is not used again.
fn with_recorder(
    slot: &mut Option<UndoRecorder>,
    board: &Board<BorrowedFd>,
    cut: u64,
    keep: &impl Fn(&mut UndoRecorder) -> Result<()>,
) -> Result<()> {
    let mut recorder = match slot.take().filter(|recorder| recorder.cut() == cut) {
        Some(current) => current,
        // Another job's directory would keep a record, and one day take it for its own.
        None => UndoRecorder::new(&board.undo(), cut, board.spans_hosts())
            .remote(board.has_real_address())
            .checking(crate::check_of_directory(board)?),
    };
    keep(&mut recorder).map(|()| *slot = Some(recorder)).map_err(|errno| as_outage_if_away(board, errno))
}

/// A job directory that is missing has been renamed, or its file system is being mounted again.
pub(crate) fn as_outage_if_away(board: &Board<BorrowedFd>, errno: Errno) -> Errno {
    // An empty directory may be in its place, as a mount point is. Every job directory has this one.
    let is_away = || rustix::fs::stat([parent(&board.undo()), b"/legs"].concat()).is_err();
    if errno != Errno::NOENT || !is_away() {
        return errno;
    }
    // The daemon tells the user of a missing directory only if a lease is wanted.
    board.wish_for_lease();
    Errno::NOTCONN
}

pub fn complaint(errno: Errno) -> String {
    let advice = match errno {
        Errno::NOSPC | Errno::DQUOT => "Make room there",
        Errno::ACCESS | Errno::PERM | Errno::ROFS => "Make it writable",
        Errno::FBIG => "Raise `ulimit -f`",
        Errno::AGAIN => "Raise `ulimit -u`",
        Errno::BADMSG | Errno::NOENT => "Bring back JOB/undo",
        _ if is_outage(errno) => "Restore its server",
        _ => "Check that machine",
    };
    format!(
        "what a file held at the latest archive cannot be kept in the job directory: {errno}. The file was not \
         changed, so the archive is still good. {advice}, and resume"
    )
}

impl Session<'_> {
    /// Waits for a lease, with the archives safe from `call`. To find out again that it `is_on_server` would cost requests.
    pub(crate) fn await_lease_for(&mut self, call: Syscall, is_on_server: bool) {
        match call.changed_descriptor() {
            _ if is_on_server => {}
            // That of a directory is listed as a change by its name is.
            Some(fd) if matches!(call.op(), regrow_sys::Op::Edit(..)) => {
                self.list_before_change(fd);
                self.list_in_inventory(call);
            }
            Some(fd) => self.list_before_change(fd),
            None => self.list_in_inventory(call),
        }
        self.await_lease_keeping(|recorder| calls::keep_for(recorder, call));
    }

    /// The same for writing `range` of a file.
    pub(crate) fn await_lease_to_write(&mut self, fd: RawFd, range: Range<u64>) {
        self.list_before_change(fd);
        self.await_lease_in_run(fd, range);
    }

    /// The same for a file that has been listed.
    pub(crate) fn await_lease_in_run(&mut self, fd: RawFd, range: Range<u64>) {
        self.await_lease_keeping(|recorder| recorder.before_writing(borrow(fd), range.clone()));
    }

    pub(crate) fn await_lease_to_append(&mut self, fd: RawFd, bytes: &[u8]) {
        self.list_before_change(fd);
        self.await_lease_keeping(|recorder| recorder.before_appending(borrow(fd), bytes.len() as u64));
    }

    /// The same for all that may be stored in a mapping of `range`.
    pub(crate) fn await_lease_to_store(&mut self, fd: RawFd, range: Range<u64>) {
        self.list_before_change(fd);
        self.await_lease_keeping(|recorder| recorder.before_storing(borrow(fd), range.clone()));
    }

    /// The same for a call that reaches a server.
    pub fn await_lease_to_ask(&mut self, call: Syscall) {
        self.await_lease_keeping(|recorder| servers::keep_for(recorder, call));
    }

    /// Makes a resume refuse, because of a change that no record can take back.
    pub(crate) fn note_unseen(&mut self, what: String) {
        self.await_lease_keeping(|recorder| recorder.before_unseen(what.clone()));
    }

    /// No cut can pass meanwhile, since a rank is neither captured nor isolated in the middle of a call.
    fn await_lease_keeping(&mut self, keep: impl Fn(&mut UndoRecorder) -> Result<()>) {
        self.recorder.await_lease();
        let cut @ 1.. = self.recorder.cut() else { return };
        let kept = self.patiently("keep what a file held at the latest archive", |session| {
            let kept = with_recorder(&mut session.files.undo_recorder, &Role::Rank.board(), cut, &keep);
            // Copying a large file, or waiting for the server, may have used the lease up.
            session.recorder.await_lease();
            kept
        });
        if let Err(errno) = kept {
            self.recorder.halt(complaint(errno));
        }
    }

    /// Waits for a lease, after which another program is let loose on the files.
    pub fn await_lease_for_others(&mut self) {
        self.catch_up_with_stdin();
        self.recorder.await_lease();
        if let cut @ 1.. = self.recorder.cut() {
            Role::Rank.board().set_cut(cut);
        }
    }

    /// The same for a child. It is watched if it starts while the result is held, even if there is no archive, so that
    /// it meets the same descriptors either way.
    pub fn await_lease_for_child(&mut self) -> Option<Loan> {
        self.await_lease_for_others();
        Some(Loan::begin())
    }
}
