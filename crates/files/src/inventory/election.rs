//! Programs elect one rank of each node by a `mkdir` on its own disk. That succeeds once for each group, wherever its ranks are.
//!
//! A group that is parted takes turns, by a link in the job directory. One that shares a computer succeeds though another has
//! made the directory. They then have one directory between them, so to remove that leaves a doubt.

use super::{changes, may_elect_by_mkdir, viewer, with_lists};
use crate::claims::key;
use crate::outage::insist;
use regrow_shm::Board;
use regrow_sys::paths::show;
use regrow_sys::process::sleep;
use regrow_sys::{Made, Op, Returned, Syscall, failure};
use regrow_undo::own_disks::{Change, Lists};
use rustix::io::{Errno, Result};
use std::os::fd::BorrowedFd;
use std::time::Duration;

/// How long a turn is waited for. Its holder may have been killed.
const PATIENCE: (u32, Duration) = (3000, Duration::from_millis(10));

pub struct Election {
    call: Syscall,
    path: Vec<u8>,
    mode: u32,
}

impl Election {
    /// `None` unless the call may be one, and some rank has been restarted.
    pub fn of(board: &Board<BorrowedFd>, call: Syscall) -> Option<Election> {
        let is_mkdir = matches!(call.op(), Op::Make(_, Made::Directory { .. }));
        (is_mkdir && board.lists_own_disks() && board.ranks_here() != 0 && may_elect_by_mkdir())
            .then_some(())?;
        let viewer = viewer(board);
        let (path, Change::Directory { mode, .. }) = changes(call, call.place()?, &viewer).pop()? else {
            return None;
        };
        viewer.is_private(&path).then_some(Election { call, path, mode })
    }

    /// Lists the call, and makes it. If it is `in_doubt`, an earlier incarnation may have won already.
    pub fn hold(&self, board: &Board<BorrowedFd>, cut: u64, in_doubt: bool) -> Returned {
        // Each step is repeated by itself in an outage, since a second listing would pass for a neighbour's.
        let step = |action: &dyn Fn(&mut Lists) -> Result<bool>| {
            let attempt = |_| crate::require_own_directory().and_then(|()| with_lists(board, action));
            insist(board, attempt)
        };
        board.note_own_disk_in_use();
        let (path, is_alone) = (&self.path[..], step(&|lists| Ok(lists.is_group_alone(board.ranks_here()))));
        let is_absent = || rustix::fs::lstat(path).is_err();
        let list = |is_new| {
            step(&|it| it.list(path, Change::Directory { mode: self.mode, is_new }, cut).map(|()| true))
        };
        if is_alone {
            list(is_absent());
            return self.call.execute();
        }
        let name = format!("/disks/turn-{:x}", key(&(board.group(), board.leg(), path)));
        let turn = [&viewer(board).job, name.as_bytes()].concat();
        let take = |_: &mut Lists| {
            rustix::fs::symlink(c"-", &turn[..]).map_or_else(|it| unless(Errno::EXIST, it), |()| Ok(true))
        };
        let has_turn = (0..PATIENCE.0).any(|tries| (sleep(PATIENCE.1 * tries.min(1)), step(&take)).1);
        let is_first = step(&|it| {
            it.follow().and_then(|()| it.make_directories(path, 0, cut)).map(|()| !it.has_directory(path))
        });
        // Whoever has made it has listed that first.
        let is_anothers = || is_first && step(&|it| it.follow().map(|()| it.is_anothers_directory(path)));
        let is_new = is_absent() || is_anothers();
        list(is_new);
        let result = self.call.execute();
        let wins = result == failure(libc::EEXIST) && is_new && is_anothers();
        step(&|_| rustix::fs::unlink(&turn[..]).map_or_else(|it| unless(Errno::NOENT, it), |()| Ok(true)));
        if !has_turn || in_doubt && !is_first {
            regrow_sys::doubt::note(&format!(
                "cannot tell whether another rank of its first machine has made {}",
                show(path)
            ));
        }
        if wins { 0 } else { result }
    }
}

fn unless(harmless: Errno, errno: Errno) -> Result<bool> {
    if errno == harmless { Ok(false) } else { Err(errno) }
}
