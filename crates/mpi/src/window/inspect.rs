//! What a program can ask of a window, or note on it.

use super::Win;
use crate::abi::{Out, OutText, Slot};
use crate::constants::MAX_OBJECT_NAME;
use crate::error::Result;
use crate::group::Group;
use crate::handle::Handle;
use crate::info::Info;

/// The hints that MPI names, with their defaults. A window keeps these, and none changes anything.
const HINTS: [(&str, &str); 7] = [
    ("no_locks", "false"),
    ("accumulate_ordering", "rar,raw,war,waw"),
    ("accumulate_ops", "same_op_no_op"),
    ("mpi_accumulate_granularity", "0"),
    ("same_size", "false"),
    ("same_disp_unit", "false"),
    ("alloc_shared_noncontig", "false"),
];

pub(super) fn first_hints(given: Handle<Info>) -> Result<Info> {
    let hints = Info::default();
    HINTS.into_iter().for_each(|(key, value)| hints.set(key.into(), value.into()));
    update(&hints, given).map(|()| hints)
}

fn update(hints: &Info, given: Handle<Info>) -> Result<()> {
    let given = Info::hints(given)?;
    for (key, _) in HINTS {
        given.value(key).into_iter().for_each(|value| hints.set(key.into(), value));
    }
    Ok(())
}

/// Only this rank's own memory can be loaded and stored, so that of any other has no size.
pub fn win_shared_query(win: Handle<Win>, rank: i32, size: Out, unit: Out, address: Out) -> Result<()> {
    let win = win.get()?;
    let rank = win.target(rank)?.unwrap_or(win.comm.rank);
    let is_own = rank == win.comm.rank;
    size.set(if is_own { win.memory.extent.len } else { 0 })?;
    unit.set(win.extents.get().expect("the program has its handle")[rank].unit)?;
    address.set(if is_own { win.memory.base } else { 0 })
}

pub fn win_get_group(win: Handle<Win>, group: Slot<Group>) -> Result<()> {
    group.set(Handle::insert(win.get()?.comm.group.clone()))
}

pub fn win_get_info(win: Handle<Win>, hints: Slot<Info>) -> Result<()> {
    hints.create(win.get()?.hints.clone())
}

pub fn win_set_info(win: Handle<Win>, hints: Handle<Info>) -> Result<()> {
    update(&win.get()?.hints, hints)
}

pub fn win_get_name(win: Handle<Win>, name: OutText, len: Out) -> Result<()> {
    name.set_with_len(&win.get()?.name.borrow(), MAX_OBJECT_NAME, len)
}

pub fn win_set_name(win: Handle<Win>, name: String) -> Result<()> {
    win.get()?.name.replace(name);
    Ok(())
}
