//! What a program may ask about a communicator.

use std::rc::Rc;

use super::{Comm, places};
use crate::abi::{Out, OutText, Slot};
use crate::constants::{CONGRUENT, ERR_COMM, IDENT, MAX_OBJECT_NAME, UNEQUAL};
use crate::error::{Error, Result};
use crate::group::Group;
use crate::handle::Handle;
use crate::info::Info;

pub fn comm_size(comm: Handle<Comm>, size: Out) -> Result<()> {
    size.set(places::get(comm).ok_or_else(|| comm.invalid())?.1)
}

pub fn comm_rank(comm: Handle<Comm>, rank: Out) -> Result<()> {
    rank.set(places::get(comm).ok_or_else(|| comm.invalid())?.0)
}

pub fn comm_group(comm: Handle<Comm>, group: Slot<Group>) -> Result<()> {
    group.set(Handle::insert(comm.get()?.group.clone()))
}

pub fn comm_compare(first: Handle<Comm>, second: Handle<Comm>, result: Out) -> Result<()> {
    let (first, second) = (first.get()?, second.get()?);
    let remotes = match (&first.remote, &second.remote) {
        (None, None) => CONGRUENT,
        (Some(first), Some(second)) => first.compare(second),
        _ => UNEQUAL,
    };
    // The constants rise with the difference.
    result.set(if Rc::ptr_eq(&first, &second) {
        IDENT
    } else {
        first.group.compare(&second.group).max(remotes)
    })
}

pub fn comm_test_inter(comm: Handle<Comm>, flag: Out) -> Result<()> {
    flag.set(comm.get()?.remote.is_some())
}

pub fn remote_group(comm: Handle<Comm>) -> Result<Rc<Group>> {
    comm.get()?
        .remote
        .clone()
        .ok_or_else(|| Error::new(ERR_COMM, "This call takes only an intercommunicator."))
}

pub fn comm_remote_size(comm: Handle<Comm>, size: Out) -> Result<()> {
    size.set(remote_group(comm)?.len())
}

pub fn comm_remote_group(comm: Handle<Comm>, group: Slot<Group>) -> Result<()> {
    group.set(Handle::insert(remote_group(comm)?))
}

pub fn comm_get_name(comm: Handle<Comm>, name: OutText, len: Out) -> Result<()> {
    name.set_with_len(&comm.get()?.name.borrow(), MAX_OBJECT_NAME, len)
}

pub fn comm_set_name(comm: Handle<Comm>, name: String) -> Result<()> {
    comm.get()?.name.replace(name);
    Ok(())
}

pub fn comm_get_info(comm: Handle<Comm>, hints: Slot<Info>) -> Result<()> {
    hints.create(comm.get()?.hints.to_info())
}

pub fn comm_set_info(comm: Handle<Comm>, hints: Handle<Info>) -> Result<()> {
    comm.get()?.hints.update(hints)
}

/// No job is ever spawned.
pub fn comm_get_parent(parent: Slot<Comm>) -> Result<()> {
    parent.set(Handle::NULL)
}
