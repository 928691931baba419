//! NFS keeps stores to one page, and appends that take no turn, apart only within a computer, and only there does GlusterFS show
//! a change at once. Ranks that began on one may rely on that, and are still shown its name once a recovery or a resume has
//! *parted* them. So these then leave a doubt.

use super::claims::key;
use super::inventory::with_lists;
use regrow_shm::Board;
use regrow_sys::limits::lift_limits;
use regrow_sys::paths::{parent, show};
use regrow_sys::procfs::path_of;
use regrow_sys::{Op, Syscall, borrow, role};
use regrow_undo::identity::is_on_glusterfs;
use regrow_undo::own_disks::Lists;
use rustix::fs::CWD;
use rustix::io::{Errno, Result};
use std::os::fd::BorrowedFd;

const ERASING: &str = "on NFS they can then erase each other's bytes";

/// `is_at_risk` comes before the look at the lists, so of two ranks that race, one sees both the other's deed and its arrival.
fn doubt_if_parted(deed: &str, danger: &str, is_at_risk: impl Fn(&Board<BorrowedFd>) -> Result<bool>) {
    let Some(board) = role::find_board().filter(Board::lists_own_disks) else { return };
    let _lifted = lift_limits();
    let look = |lists: &mut Lists| {
        if !is_at_risk(&board)? || board.ranks_here() == 0 {
            return Ok(false);
        }
        lists.follow().map(|()| lists.is_group_parted())
    };
    if crate::outage::patiently(|_| with_lists(&board, look)).unwrap_or(true) {
        board.note_doubt(&format!("{deed}. The ranks of its first computer have been parted, and {danger}"));
    }
}

/// The rank, its script or a child makes a writable shared mapping of this file on NFS. No archive holds one.
///
/// One link names the group's first rank to do so in this leg, and a second is there once another has.
pub(super) fn note_mapping(path: &[u8], inode: u64) {
    let deed = format!("stores into {} through a mapping, as another rank has done", show(path));
    doubt_if_parted(&deed, ERASING, |board| {
        let (file, rank) = (key(&(board.group(), board.leg(), inode)), board.rank().to_string());
        let [first, other] =
            ["first", "other"].map(|it| [board.claims(), format!("/stores-{file:x}-{it}").into()].concat());
        let link = |path: &[u8]| match rustix::fs::symlink(&rank, path) {
            Err(Errno::EXIST) => Ok(()),
            made => made,
        };
        link(&first)?;
        if rustix::fs::readlink(&first[..], Vec::new())?.as_bytes() != rank.as_bytes() {
            link(&other)?;
        }
        regrow_nfs::refresh_at(CWD, &other)
            .or_else(|it| if it == Errno::NOENT { Ok(()) } else { Err(it) })?;
        Ok(rustix::fs::lstat(&other[..]).is_ok())
    });
}

/// A signal handler that has interrupted Regrow takes no turn to append.
pub(super) fn note_handlers_call(call: Syscall) {
    if matches!(call.op(), Op::Write(_))
        && let Some((fd, range)) = call.changed_bytes()
        && range == (0..0)
        && regrow_nfs::is_regular(borrow(fd)) == Ok(true)
    {
        doubt_if_parted(&format!("appends to {} in a signal handler", show(&path_of(fd))), ERASING, |_| {
            Ok(true)
        });
    }
}

/// Comes before a change to `path`, and says whether that is at risk. Any rank of the group may have it open or cached.
pub(super) fn note_change(board: &Board<BorrowedFd>, path: &[u8]) -> bool {
    let is_there = |it: &[u8]| rustix::fs::statfs(it).is_ok_and(|system| is_on_glusterfs(system.f_type, it));
    let is_at_risk = board.ranks_here() != 0 && is_there(parent(path));
    if is_at_risk {
        let danger = "its caches can then show them stale bytes. Give the job spares, and resume it with as many ranks on a machine";
        doubt_if_parted(&format!("changes {} on GlusterFS", show(path)), danger, |_| Ok(true));
    }
    is_at_risk
}
