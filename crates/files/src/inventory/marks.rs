//! A change to the attributes of a directory or a link does not follow a rank. A look that could miss one leaves a doubt.

use super::{append, counts, viewer, with_lists};
use crate::claims::key;
use libc::{S_IFDIR, S_IFMT};
use regrow_shm::Board;
use regrow_sys::paths::show;
use regrow_sys::process::is_command;
use regrow_sys::procfs::path_of;
use regrow_sys::{Edited, Look, Op, Syscall, Target, borrow};
use regrow_undo::identity::{is_shared, system_of};
use regrow_undo::own_disks::{Change, Lists, Mark};
use rustix::io::Result;
use std::os::fd::BorrowedFd;

pub(super) fn change(call: Syscall, edited: Edited) -> Change {
    let attribute: &[u8] = match edited {
        Edited::Attribute { .. } => call.path(1),
        Edited::Mode(mode) => return Change::Marked(Mark::of_mode(mode)),
        Edited::Times => b"times",
        // Either may be left as it is.
        Edited::Owner { user: u32::MAX, .. } => b"group",
        Edited::Owner { group: u32::MAX, .. } => b"user",
        _ => b"user and group",
    };
    Change::Marked(Mark { attribute: key(&attribute), value: key(&call.operands()) })
}

/// Comes before a call that has no path.
pub(super) fn list_through_descriptor(board: &Board<BorrowedFd>, cut: u64, call: Syscall) -> Result<()> {
    if let Op::Edit(Target::Open(fd @ 0..), edited) = call.op()
        && edited.is_attribute()
        && board.lists_own_disks()
        && system_of(borrow(fd)).is_ok_and(|it| !is_shared(it))
        && rustix::fs::fstat(borrow(fd)).is_ok_and(|it| it.st_mode & S_IFMT == S_IFDIR)
        && let Some(path) = Some(path_of(fd)).filter(|it| counts(it) && viewer(board).may_be_own(it))
    {
        return append(board, cut, vec![(path, change(call, edited))]);
    }
    Ok(())
}

/// Comes before a call that depends on `path`, which is on an own disk.
pub(super) fn doubt_if_missed(board: &Board<BorrowedFd>, call: Syscall, path: &[u8]) -> Result<()> {
    let is_look = matches!(call.op(), Op::Look { at: Look::Status | Look::Access | Look::Attributes, .. });
    let missed = |it: &Lists| {
        (is_look && it.has_lost_mark(path) && !is_command(&["mkdir", "rm", "rmdir"]))
            .then_some(path)
            .or_else(|| it.lost_closure(path))
    };
    let look_again = |it: &mut Lists| missed(it).map_or(Ok(None), |_| it.follow().map(|()| missed(it)));
    if let Some(path) = with_lists(board, look_again)? {
        regrow_sys::doubt::note(&format!(
            "has examined {}, whose mode, owner or times the job had set on another machine's own disk",
            show(path)
        ));
    }
    Ok(())
}
