//! Joining two groups into an intercommunicator, and merging them.

use std::rc::Rc;

use super::{Comm, Context, create, inspect};
use crate::abi::Slot;
use crate::collective::{self, Channel, Link};
use crate::constants::{ERR_COMM, ERR_RANK, ERR_TAG};
use crate::error::handler::Errhandler;
use crate::error::{Result, ensure, index, natural};
use crate::group::Group;
use crate::handle::Handle;
use crate::info::Info;

/// Sends `ours` to the other group's leader, and gives every member of this group what that one sent.
async fn trade(members: Link<'_>, leader: Option<(Link<'_>, usize)>, ours: &[u8], theirs: &mut [u8]) {
    if let Some((bridge, other)) = leader {
        bridge.send(other, ours);
        bridge.receive(other, theirs).await;
    }
    collective::broadcast(members, theirs).await;
}

fn check_disjoint(local: &Group, remote: &Group) -> Result<()> {
    let disjoint = !remote.members().any(|member| local.contains(member));
    ensure!(disjoint, ERR_COMM, "The two groups have a rank in common.");
    Ok(())
}

pub fn intercomm_create(
    local: Handle<Comm>,
    leader: i32,
    bridge: Handle<Comm>,
    other_leader: i32,
    tag: i32,
    out: Slot<Comm>,
) -> Result<()> {
    let local = Comm::intra(local)?;
    let leader = index(leader, local.group.len(), ERR_RANK, "The local leader")?;
    let mut way_out = None;
    if local.rank == leader {
        let bridge = bridge.get()?;
        natural(tag, ERR_TAG, "The tag")?;
        let other = index(other_leader, bridge.peers().len(), ERR_RANK, "The remote leader")?;
        way_out = Some((Channel::new(bridge.context.get().construction(), tag), bridge, other));
    }
    let way_out = way_out.as_ref().map(|(channel, bridge, other)| (channel.link(bridge).across(), *other));

    let (context, remote) = collective::run(&local, async |link: Link<'_>| {
        let link = link.rooted_at(leader);
        let offer = Context::agree(link).await;
        let mut theirs = [[0; 8]; 2];
        let ours = [offer.to_bytes(), (local.group.len() as u64).to_le_bytes()];
        trade(link, way_out, ours.as_flattened(), theirs.as_flattened_mut()).await;

        let mut members = vec![[0; 4]; u64::from_le_bytes(theirs[1]) as usize];
        let ours: Vec<_> = local.group.members().flat_map(u32::to_le_bytes).collect();
        trade(link, way_out, &ours, members.as_flattened_mut()).await;
        (
            offer.min(Context::from_bytes(theirs[0])),
            members.into_iter().map(u32::from_le_bytes).collect::<Group>(),
        )
    })?;
    check_disjoint(&local.group, &remote)?;
    let child = local.child(context, local.group.clone());
    Comm::give(child.map(|child| Comm { remote: Some(Rc::new(remote)), ..child }), out)
}

/// Everyone knows both groups, so the leaders have no part to play.
pub fn intercomm_create_from_groups(
    local: Handle<Group>,
    _leader: i32,
    remote: Handle<Group>,
    _other_leader: i32,
    _tag: String,
    hints: Handle<Info>,
    errhandler: Handle<Errhandler>,
    out: Slot<Comm>,
) -> Result<()> {
    let remote = remote.get()?;
    check_disjoint(&*local.get()?, &remote)?;
    let comm = Comm::orphan(local, errhandler)?.filter(|_| remote.len() > 0);
    create::give_orphan(comm.map(|comm| Comm { remote: Some(remote), ..comm }), hints, out)
}

pub fn intercomm_merge(handle: Handle<Comm>, high: bool, out: Slot<Comm>) -> Result<()> {
    let (comm, remote) = (handle.get()?, inspect::remote_group(handle)?);
    let mut they_are_high = [0];
    let context = collective::run(&comm, async |link: Link<'_>| {
        collective::swap_between_groups(link, &[high.into()], &mut they_are_high).await;
        Context::agree(link).await
    })?;
    let we_are_first = (high, comm.group.world_rank(0)) < (they_are_high == [1], remote.world_rank(0));
    let (first, second) = if we_are_first { (&comm.group, &remote) } else { (&remote, &comm.group) };
    Comm::give(comm.child(context, Rc::new(first.members().chain(second.members()).collect())), out)
}
