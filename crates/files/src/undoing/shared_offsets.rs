//! A rank, its children and its scripts that write through one inherited descriptor move each other's offset. The records name the bytes at the
//! offset that a process has seen, so its write must land there. Those that write over a file's bytes therefore take turns.

use crate::session::Session;
use libc::*;
use regrow_shm::fd;
use regrow_sys::{Op, Syscall, Transfer, borrow, failure, role};
use std::ops::Range;
use std::os::fd::{AsRawFd, RawFd};

/// A lock on the last byte of the board, which all processes of one rank have.
pub struct OffsetTurn(RawFd);

impl OffsetTurn {
    /// `None` if the call needs none.
    pub fn take(call: Syscall) -> Option<OffsetTurn> {
        let target = match call.op() {
            Op::Write(Transfer { fd, at: None, .. }) => fd,
            // Not `splice`, which may wait for a process that needs a turn itself.
            Op::Copy { to, .. } if call.number != SYS_splice => to.fd,
            _ => return None,
        };
        if target < 0 || role::is_rank() {
            return None;
        }
        let board = role::find_board().filter(|board| board.cut() > 0)?;
        let (_, range) = call.changed_bytes().filter(|it| !it.1.is_empty())?;
        let status = rustix::fs::fstat(borrow(target)).ok()?;
        (status.st_mode & S_IFMT == S_IFREG && range.start < status.st_size as u64)
            .then(|| OffsetTurn::on(board.0.as_raw_fd()))
    }

    fn on(board: RawFd) -> OffsetTurn {
        let turn = OffsetTurn(board);
        turn.lock(F_WRLCK);
        turn
    }

    fn lock(&self, kind: i32) {
        let lock = flock { l_type: kind as i16, l_whence: 0, l_start: i64::MAX, l_len: 1, l_pid: 0 };
        let args = [self.0 as usize, F_SETLKW as usize, &raw const lock as usize, 0, 0, 0];
        while (Syscall { number: SYS_fcntl, args }).execute() == failure(EINTR) {}
    }
}

impl Session<'_> {
    /// Waits for a lease to write `range`. If that `is_at_offset`, others may have moved it since the rank looked.
    pub(crate) fn await_lease_in_turn(
        &mut self,
        file: RawFd,
        range: Range<u64>,
        is_at_offset: bool,
    ) -> Option<OffsetTurn> {
        let may_share = is_at_offset && (self.files.has_had_helpers || self.helpers.has_unreaped());
        let turn = (may_share && self.recorder.cut() > 0).then(|| OffsetTurn::on(fd::BOARD));
        let start = turn.as_ref().and_then(|_| rustix::fs::tell(borrow(file)).ok()).unwrap_or(range.start);
        self.await_lease_in_run(file, start..start + (range.end - range.start));
        turn
    }
}

impl Drop for OffsetTurn {
    fn drop(&mut self) {
        self.lock(F_UNLCK);
    }
}
