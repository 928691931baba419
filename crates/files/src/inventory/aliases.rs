//! Gives each call the [aliases](regrow_undo::own_disks::plain_name) of the files that it names.

use super::{counts, named, viewer, with_lists};
use crate::is_in_system;
use regrow_sys::process::is_command;
use regrow_sys::{Made, Op, Syscall, at, role};
use regrow_undo::own_disks::Lists;
use std::ffi::CString;

/// The call to make in the place of this one. `paths` keeps what that points to.
#[inline(never)]
pub fn with_aliases(mut call: Syscall, paths: &mut Vec<CString>) -> Syscall {
    if call.place().is_none() {
        return call;
    }
    let board = role::find_board();
    let Some(board) = board.filter(|it| it.ranks_here() != 0 && it.lists_own_disks()) else { return call };
    for place in call.places() {
        let given = call.path(place.argument);
        // `rm -r` means the names that it has found.
        if matches!(call.op(), Op::Make(_, Made::Directory { .. }))
            || matches!(given, [] | [.., b'/'])
            || is_in_system(given)
            || place.directory != libc::AT_FDCWD && is_command(&["rm"])
            || regrow_nfs::is_at(at(place.directory), given)
        {
            continue;
        }
        let name = named(call, place, false);
        if !counts(&name) || name.starts_with(b"/sys/") || !viewer(&board).is_private(&name) {
            continue;
        }
        let find = |lists: &mut Lists| {
            let is_known = lists.is_group_alone(board.ranks_here()) && lists.alias(&name).is_none();
            if is_known { Ok(None) } else { lists.follow().map(|()| lists.alias(&name)) }
        };
        // The call's own look at the lists meets an error too.
        if let Ok(Some(alias)) = crate::outage::patiently(|_| with_lists(&board, find)) {
            let alias = CString::new(alias).expect("a path has no zero");
            call = call.with(place.argument, paths.push_mut(alias).as_ptr() as usize);
        }
    }
    call
}
