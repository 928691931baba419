//! Making and freeing communicators.

use std::rc::Rc;

use super::{Comm, Context, Hints, places};
use crate::abi::Slot;
use crate::collective::{self, Channel, Link, Plan};
use crate::constants::*;
use crate::error::handler::Errhandler;
use crate::error::{Result, bail, ensure, natural};
use crate::group::Group;
use crate::handle::Handle;
use crate::info::Info;
use crate::request::Request;
use crate::{attribute, environment, progress};

/// A fresh context for a child of `parent`. Collective.
pub fn agree_on_context(parent: &Comm) -> Result<Context> {
    collective::run(parent, Context::agree)
}

/// A duplicate that still lacks its own context.
fn duplicate(handle: Handle<Comm>, hints: Handle<Info>) -> Result<Rc<Comm>> {
    let comm = handle.get()?;
    let child = comm.child(comm.context.get(), comm.group.clone()).expect("a member of its own communicator");
    let (remote, topology) = (comm.remote.clone(), comm.topology.clone());
    let child = Comm { remote, topology, hints: Hints::of(hints)?, ..child };
    attribute::copy_all(handle, &child)?;
    Ok(Rc::new(child))
}

pub fn comm_dup(comm: Handle<Comm>, out: Slot<Comm>) -> Result<()> {
    comm_dup_with_info(comm, Handle::NULL, out)
}

pub fn comm_dup_with_info(comm: Handle<Comm>, hints: Handle<Info>, out: Slot<Comm>) -> Result<()> {
    // First, since copying an attribute may fail on some ranks only, and the others must not wait for them.
    let context = agree_on_context(&*comm.get()?)?;
    let child = duplicate(comm, hints)?;
    child.context.set(context);
    Comm::give(Some(child), out)
}

pub fn comm_idup(comm: Handle<Comm>, out: Slot<Comm>, request: Slot<Request>) -> Result<()> {
    comm_idup_with_info(comm, Handle::NULL, out, request)
}

pub fn comm_idup_with_info(
    comm: Handle<Comm>,
    hints: Handle<Info>,
    out: Slot<Comm>,
    request: Slot<Request>,
) -> Result<()> {
    let child = duplicate(comm, hints)?;
    Comm::give(Some(child.clone()), out)?;
    Plan::new(comm.get()?, async move |link| child.context.set(Context::agree(link).await)).start(request)
}

fn subgroup(comm: &Comm, group: Handle<Group>) -> Result<Rc<Group>> {
    let group = group.get()?;
    ensure!(group.is_within(&comm.group), ERR_GROUP, "The group has ranks that are not in the communicator.");
    Ok(group)
}

pub fn comm_create(handle: Handle<Comm>, group: Handle<Group>, out: Slot<Comm>) -> Result<()> {
    let comm = handle.get()?;
    let group = subgroup(&comm, group)?;
    match (&comm.remote, group.rank_of(environment::world_rank())) {
        (None, _) => Comm::give(comm.child(agree_on_context(&comm)?, group), out),
        (Some(_), Some(rank)) => comm_split(handle, 0, rank as i32, out),
        (Some(_), None) => comm_split(handle, UNDEFINED, 0, out),
    }
}

pub fn comm_create_group(comm: Handle<Comm>, group: Handle<Group>, tag: i32, out: Slot<Comm>) -> Result<()> {
    let comm = Comm::intra(comm)?;
    natural(tag, ERR_TAG, "The tag")?;
    let Some(child) = comm.child(comm.context.get(), subgroup(&comm, group)?) else {
        return out.set(Handle::NULL);
    };
    let channel = Channel::new(comm.context.get().construction(), tag);
    child.context.set(progress::block_on(Context::agree(channel.link(&child))));
    channel.outcome()?;
    Comm::give(Some(child), out)
}

/// Gives a communicator that has no parent its context. Its members make such communicators in the same
/// order, since the calls block and threads take turns. So the program's string tag is not needed.
pub(super) fn give_orphan(comm: Option<Comm>, hints: Handle<Info>, out: Slot<Comm>) -> Result<()> {
    if let Some(comm) = &comm {
        comm.hints.update(hints)?;
        comm.context.set(agree_on_context(comm)?);
    }
    Comm::give(comm, out)
}

pub fn comm_create_from_group(
    group: Handle<Group>,
    _tag: String,
    hints: Handle<Info>,
    errhandler: Handle<Errhandler>,
    out: Slot<Comm>,
) -> Result<()> {
    give_orphan(Comm::orphan(group, errhandler)?, hints, out)
}

/// The members of `group` that chose `color`, ordered by key and then by rank.
fn of_color(group: &Group, choices: &[u8], color: i32) -> Rc<Group> {
    let numbers: Vec<_> = choices.as_chunks().0.iter().map(|&bytes| i32::from_le_bytes(bytes)).collect();
    let choices = numbers.as_chunks::<2>().0.iter().zip(group.members());
    let mut chosen: Vec<_> =
        choices.filter(|([theirs, _], _)| *theirs == color && color != UNDEFINED).collect();
    chosen.sort_by_key(|([_, key], _)| *key);
    Rc::new(chosen.into_iter().map(|(_, member)| member).collect())
}

pub fn comm_split(comm: Handle<Comm>, color: i32, key: i32, out: Slot<Comm>) -> Result<()> {
    let comm = comm.get()?;
    // MPI forbids negative colors, but MPICH takes them, and programs pass hashes.
    let choice = [color, key].map(i32::to_le_bytes).concat();
    let child = collective::run(&comm, async |link: Link<'_>| {
        let context = Context::agree(link).await;
        let choices = collective::allgather_bytes(link, &choice).await;
        let child = comm.child(context, of_color(&comm.group, &choices, color));
        let Some(remote) = &comm.remote else { return child };
        let mut theirs = vec![0; remote.len() * choice.len()];
        collective::swap_between_groups(link, &choices, &mut theirs).await;
        let remote = Some(of_color(remote, &theirs, color)).filter(|remote| remote.len() > 0)?;
        Some(Comm { remote: Some(remote), ..child? })
    })?;
    Comm::give(child, out)
}

/// Each rank is its own shared-memory domain, wherever it runs: see `crate::window`.
pub fn comm_split_type(
    comm: Handle<Comm>,
    kind: i32,
    _key: i32,
    hints: Handle<Info>,
    out: Slot<Comm>,
) -> Result<()> {
    let comm = comm.get()?;
    // Before MPICH 4.2, the number of a split that is guided by a resource was that of its split by a file system.
    let is_by_files = || Info::hints(hints).is_ok_and(|it| it.value("nbhd_common_dirname").is_some());
    let by_memory = match kind {
        COMM_TYPE_SHARED => true,
        COMM_TYPE_HW_GUIDED | COMM_TYPE_RESOURCE_GUIDED if !is_by_files() => {
            Info::hints(hints)?.value("mpi_hw_resource_type").is_some_and(|name| name == "mpi_shared_memory")
        }
        COMM_TYPE_HW_UNGUIDED | UNDEFINED => false,
        _ => bail!(ERR_ARG, "{kind} is not a type of split."),
    };
    let context = agree_on_context(&comm)?;
    let alone = || comm.child(context, Rc::new(Group::from_iter([environment::world_rank()])));
    // No domain holds ranks of both groups of an intercommunicator.
    let (child, hints) = ((by_memory && comm.remote.is_none()).then(alone).flatten(), Hints::of(hints)?);
    Comm::give(child.map(|child| Comm { hints, ..child }), out)
}

pub fn comm_free(comm: Slot<Comm>) -> Result<()> {
    if !comm.handle()?.is_predefined() {
        attribute::delete_all(comm.handle()?)?;
        places::set(comm.handle()?, None);
    }
    comm.free()
}
