//! NFS keeps stores to one page, and appends that take no turn, apart only within a computer. Ranks that began on one may
//! rely on that, and are still shown its name once a recovery or a resume has *parted* them. So these then leave a doubt.

use super::claims::key;
use super::inventory::with_lists;
use super::{path_of, show};
use crate::syscall::{Syscall, borrow};
use crate::undoing::calls::changed_through_descriptor;
use libc::{SYS_pwrite64, SYS_pwritev, SYS_pwritev2, SYS_write, SYS_writev};
use regrow_shm::Board;
use rustix::io::{Errno, Result};
use std::os::fd::BorrowedFd;

/// `is_at_risk` comes before the look at the lists, so of two ranks that race, one sees both the other's deed and its arrival.
fn doubt_if_parted(deed: &str, is_at_risk: impl Fn(&Board<BorrowedFd>) -> Result<bool>) {
    let board = Board::lent().or_else(Board::inherited);
    let Some(board) = board.filter(|it| it.ranks_here() != 0 && it.lists_own_disks()) else { return };
    let _lifted = crate::lift_limits();
    let look =
        |_| with_lists(&board, |it| Ok(is_at_risk(&board)? && it.follow().map(|()| it.is_group_parted())?));
    if crate::outage::patiently(look).unwrap_or(true) {
        board.note_doubt(&format!(
            "{deed}. The ranks of its first computer have been parted, and on NFS they can then erase each other's bytes"
        ));
    }
}

/// The rank, its script or a child has a writable shared mapping of this file on NFS.
pub(super) fn note_mapping(path: &[u8], inode: u64) {
    doubt_if_parted(
        &format!("stores into {} through a mapping, as another rank does", show(path)),
        |board| {
            let name = format!("/stores-{:x}", key(&(board.group(), board.leg(), inode)));
            let (link, rank) = ([&board.claims(), name.as_bytes()].concat(), board.rank().to_string());
            match rustix::fs::symlink(&rank, &link[..]) {
                Err(Errno::EXIST) => {
                    Ok(rustix::fs::readlink(&link[..], Vec::new())?.as_bytes() != rank.as_bytes())
                }
                made => made.map(|()| false),
            }
        },
    );
}

/// A signal handler that has interrupted Regrow takes no turn to append.
pub(super) fn note_handlers_call(call: Syscall) {
    if matches!(call.number, SYS_write | SYS_writev | SYS_pwrite64 | SYS_pwritev | SYS_pwritev2)
        && let Some((fd, range)) = changed_through_descriptor(call)
        && range == (0..0)
        && regrow_nfs::is_regular(borrow(fd)) == Ok(true)
    {
        doubt_if_parted(&format!("appends to {} in a signal handler", show(&path_of(fd))), |_| Ok(true));
    }
}
