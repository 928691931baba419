//! Once the job has passed an archive's cut, each change to a file is preceded by what is needed to take it back.
//! `regrow_undo` keeps that. This module tells it what a call is about to do (`calls`), in the rank itself and in the
//! children and scripts around it (`others`).

#![allow(non_upper_case_globals, reason = "the kernel's names")]

mod calls;
pub mod others;

use crate::Session;
use crate::syscall::{Syscall, borrow};
use regrow_shm::{Board, fd};
use regrow_undo::Keeper;
use rustix::io::{Errno, Result};
use std::ops::Range;
use std::os::fd::{BorrowedFd, RawFd};

/// Runs `keep` with the keeper of `cut`. One that has failed is not used again.
fn with_keeper(
    slot: &mut Option<Keeper>,
    board: &Board<BorrowedFd>,
    cut: u64,
    keep: impl FnOnce(&mut Keeper) -> Result<()>,
) -> Result<()> {
    let current = slot.take().filter(|keeper| keeper.cut() == cut);
    let mut keeper = current.unwrap_or_else(|| Keeper::new(&board.undo(), cut, board.spans_hosts()));
    keep(&mut keeper).map(|()| *slot = Some(keeper))
}

fn complaint(errno: Errno) -> String {
    format!(
        "what a file held at the latest archive cannot be kept in the job directory: {errno}. The file was not \
         changed, so the archive is still good. Make room there, and resume"
    )
}

/// Whether `regrow resume` put the file at `path` there, as a copy of the one that was there at the archive.
pub fn was_remade(path: &[u8], inode: u64) -> bool {
    Board::inherited().is_some_and(|board| regrow_undo::was_remade(&board.undo(), path, inode))
}

impl Session<'_> {
    /// Waits for a lease, with the archives safe from `call`.
    pub(crate) fn await_lease_for(&mut self, call: Syscall) {
        self.await_lease_keeping(|keeper| calls::keep_for(keeper, call));
    }

    /// The same for writing `range` of a file. An append has an empty one.
    pub(crate) fn await_lease_to_write(&mut self, fd: RawFd, range: Range<u64>) {
        self.await_lease_keeping(|keeper| keeper.before_writing(borrow(fd), range));
    }

    /// The same for a file that is about to become scratch.
    pub(crate) fn await_lease_to_lose_sight(&mut self, fd: RawFd) {
        self.await_lease_keeping(|keeper| keeper.before_losing_sight(borrow(fd)));
    }

    /// No cut can pass meanwhile, since that needs a capture of this rank.
    fn await_lease_keeping(&mut self, keep: impl FnOnce(&mut Keeper) -> Result<()>) {
        self.recorder.await_lease();
        let cut @ 1.. = self.recorder.cut() else { return };
        if let Err(errno) = with_keeper(&mut self.outside.keeper, &Board(borrow(fd::BOARD)), cut, keep) {
            self.recorder.halt(complaint(errno));
        }
        // Copying a large file may have used the lease up.
        self.recorder.await_lease();
    }

    /// Waits for a lease, after which another program is let loose on the files.
    pub(crate) fn await_lease_for_others(&mut self) {
        self.recorder.await_lease();
        if let cut @ 1.. = self.recorder.cut() {
            Board(borrow(fd::BOARD)).set_cut(cut);
        }
    }

    /// The same for a child. It keeps its own records if it starts while the result is held.
    pub(crate) fn await_lease_for_child(&mut self) -> Option<others::Loan> {
        self.await_lease_for_others();
        (self.recorder.cut() > 0 || crate::files::writing_through::is_needed_here()).then(others::Loan::begin)
    }
}
