//! The collectives that only move data.

use super::all_to_all::{Source, all_to_all};
use super::blocks::Blocks;
use super::blocks::Described::{self, Even, Typed, Varied};
use super::plan::{Plan, Steps};
use super::{rooted, spread};
use crate::abi::{Buffer, Handles, Ints};
use crate::comm::Comm;
use crate::constants::{ERR_BUFFER, ERR_ROOT, PROC_NULL, ROOT};
use crate::datatype::{Data, Datatype};
use crate::error::{Result, ensure, index};
use crate::handle::Handle;

type Type = Handle<Datatype>;

/// This rank's part in a collective that has a root.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Root,
    Member {
        root: usize,
    },
    /// The root, with the members in the other group of an intercommunicator.
    RemoteRoot,
    RemoteMember {
        root: usize,
    },
    /// In a remote root's group.
    Bystander,
}

impl Role {
    pub fn of(comm: &Comm, root: i32) -> Result<Self> {
        let checked = || index(root, comm.peers().len(), ERR_ROOT, "The root");
        Ok(match (&comm.remote, root) {
            (Some(_), ROOT) => Self::RemoteRoot,
            (Some(_), PROC_NULL) => Self::Bystander,
            (Some(_), _) => Self::RemoteMember { root: checked()? },
            (None, _) if checked()? == comm.rank => Self::Root,
            (None, _) => Self::Member { root: checked()? },
        })
    }

    pub fn is_root(self) -> bool {
        matches!(self, Self::Root | Self::RemoteRoot)
    }

    /// Whether it has a block of its own, apart from what a root has for everyone.
    fn has_block(self, buffer: Buffer) -> bool {
        match self {
            Self::Root => !buffer.is_in_place(),
            Self::Member { .. } | Self::RemoteMember { .. } => true,
            Self::RemoteRoot | Self::Bystander => false,
        }
    }

    /// Those of a gather's or a scatter's buffers that matter on this rank.
    fn check(
        self,
        own: (Buffer, i64, Type),
        all: Described,
        comm: &Comm,
    ) -> Result<(Option<Data>, Option<Blocks>)> {
        let own = self.has_block(own.0).then(|| Data::new(own.0, own.1, own.2)).transpose()?;
        let all = self.is_root().then(|| all.check(comm.peers().len())).transpose()?;
        if let (Some(own), Some(all)) = (&own, &all) {
            all.check_apart(comm.rank, own)?;
        }
        Ok((own, all))
    }
}

pub(super) fn check_in_place(comm: &Comm, in_place: bool) -> Result<bool> {
    ensure!(
        !in_place || comm.remote.is_none(),
        ERR_BUFFER,
        "An intercommunicator does not take MPI_IN_PLACE."
    );
    Ok(in_place)
}

pub fn barrier(comm: Handle<Comm>) -> Result<Plan<impl Steps>> {
    Ok(Plan::new(comm.get()?, async |link| {
        spread::barrier(link).await;
        if link.is_inter() {
            spread::swap_between_groups(link, &[], &mut []).await;
        }
    }))
}

pub fn bcast(
    buffer: Buffer,
    count: i64,
    datatype: Type,
    root: i32,
    comm: Handle<Comm>,
) -> Result<Plan<impl Steps>> {
    let comm = comm.get()?;
    let role = Role::of(&comm, root)?;
    let data = (role != Role::Bystander).then(|| Data::new(buffer, count, datatype)).transpose()?;
    Ok(Plan::new(comm, async move |link| {
        let Some(data) = data.as_ref().filter(|data| data.len() > 0) else { return };
        match role {
            Role::Root => spread::broadcast_from_root(link.rooted_at(link.rank()), &data.packed()),
            Role::RemoteRoot => link.across().send_data(0, data),
            Role::Member { root } => {
                let mut bytes = data.room();
                spread::broadcast(link.rooted_at(root), &mut bytes).await;
                bytes.store();
            }
            Role::RemoteMember { root } => {
                let mut bytes = data.room();
                if link.rank() == 0 {
                    link.across().receive(root, &mut bytes).await;
                }
                spread::broadcast(link, &mut bytes).await;
                bytes.store();
            }
            Role::Bystander => {}
        }
    }))
}

fn gather_blocks(
    own: (Buffer, i64, Type),
    all: Described,
    root: i32,
    comm: Handle<Comm>,
) -> Result<Plan<impl Steps>> {
    let comm = comm.get()?;
    let role = Role::of(&comm, root)?;
    let (own, all) = role.check(own, all, &comm)?;
    Ok(Plan::new(comm, async move |link| match (role, &own, &all) {
        (Role::Root, own, Some(all)) => {
            own.iter().for_each(|own| link.deliver(&own.packed(), &all.of(link.rank())));
            rooted::gather_as_root(link.rooted_at(link.rank()), all).await;
        }
        (Role::Member { root }, Some(own), _) => rooted::gather_as_member(link.rooted_at(root), own).await,
        (Role::RemoteMember { root }, Some(own), _) => link.across().send_data(root, own),
        (Role::RemoteRoot, _, Some(all)) => {
            let members = link.across();
            members.finish((0..members.size()).map(|member| members.post(member, &all.of(member)))).await;
        }
        _ => {}
    }))
}

fn scatter_blocks(
    all: Described,
    own: (Buffer, i64, Type),
    root: i32,
    comm: Handle<Comm>,
) -> Result<Plan<impl Steps>> {
    let comm = comm.get()?;
    let role = Role::of(&comm, root)?;
    let (own, all) = role.check(own, all, &comm)?;
    Ok(Plan::new(comm, async move |link| match (role, &own, &all) {
        (Role::Root, own, Some(all)) => {
            rooted::scatter_as_root(link.rooted_at(link.rank()), all);
            own.iter().for_each(|own| link.deliver(&all.of(link.rank()).packed(), own));
        }
        (Role::Member { root }, Some(own), _) => rooted::scatter_as_member(link.rooted_at(root), own).await,
        (Role::RemoteMember { root }, Some(own), _) => link.finish([link.across().post(root, own)]).await,
        (Role::RemoteRoot, _, Some(all)) => {
            (0..link.across().size()).for_each(|member| link.across().send_data(member, &all.of(member)));
        }
        _ => {}
    }))
}

fn allgather_blocks(
    own: (Buffer, i64, Type),
    all: Described,
    comm: Handle<Comm>,
) -> Result<Plan<impl Steps>> {
    let comm = comm.get()?;
    let own =
        (!check_in_place(&comm, own.0.is_in_place())?).then(|| Data::new(own.0, own.1, own.2)).transpose()?;
    let all = all.check(comm.peers().len())?;
    if let (Some(own), None) = (&own, &comm.remote) {
        all.check_apart(comm.rank, own)?;
    }
    Ok(Plan::new(comm, async move |link| match &own {
        Some(own) if link.is_inter() => all_to_all(link, Source::Same(own), &all).await,
        own => spread::allgather(link, own.as_ref(), &all).await,
    }))
}

fn alltoall_blocks(from: Described, to: Described, comm: Handle<Comm>) -> Result<Plan<impl Steps>> {
    let comm = comm.get()?;
    let are_alike = from == to && comm.remote.is_none();
    let from =
        (!check_in_place(&comm, from.is_in_place())?).then(|| from.check(comm.peers().len())).transpose()?;
    let to = to.check(comm.peers().len())?;
    if let Some(from) = from.as_ref().filter(|_| are_alike) {
        (0..comm.group.len()).try_for_each(|peer| from.of(peer).check_apart(&to.of(peer)))?;
    }
    Ok(Plan::new(comm, async move |link| {
        all_to_all(link, from.as_ref().map_or(Source::InPlace, Source::Each), &to).await
    }))
}

pub fn gather(
    from: Buffer,
    from_count: i64,
    from_type: Type,
    to: Buffer,
    to_count: i64,
    to_type: Type,
    root: i32,
    comm: Handle<Comm>,
) -> Result<Plan<impl Steps>> {
    gather_blocks((from, from_count, from_type), Even(to, to_count, to_type), root, comm)
}

pub fn gatherv(
    from: Buffer,
    from_count: i64,
    from_type: Type,
    to: Buffer,
    to_counts: Ints,
    to_places: Ints,
    to_type: Type,
    root: i32,
    comm: Handle<Comm>,
) -> Result<Plan<impl Steps>> {
    gather_blocks((from, from_count, from_type), Varied(to, to_counts, to_places, to_type), root, comm)
}

pub fn scatter(
    from: Buffer,
    from_count: i64,
    from_type: Type,
    to: Buffer,
    to_count: i64,
    to_type: Type,
    root: i32,
    comm: Handle<Comm>,
) -> Result<Plan<impl Steps>> {
    scatter_blocks(Even(from, from_count, from_type), (to, to_count, to_type), root, comm)
}

pub fn scatterv(
    from: Buffer,
    from_counts: Ints,
    from_places: Ints,
    from_type: Type,
    to: Buffer,
    to_count: i64,
    to_type: Type,
    root: i32,
    comm: Handle<Comm>,
) -> Result<Plan<impl Steps>> {
    scatter_blocks(Varied(from, from_counts, from_places, from_type), (to, to_count, to_type), root, comm)
}

pub fn allgather(
    from: Buffer,
    from_count: i64,
    from_type: Type,
    to: Buffer,
    to_count: i64,
    to_type: Type,
    comm: Handle<Comm>,
) -> Result<Plan<impl Steps>> {
    allgather_blocks((from, from_count, from_type), Even(to, to_count, to_type), comm)
}

pub fn allgatherv(
    from: Buffer,
    from_count: i64,
    from_type: Type,
    to: Buffer,
    to_counts: Ints,
    to_places: Ints,
    to_type: Type,
    comm: Handle<Comm>,
) -> Result<Plan<impl Steps>> {
    allgather_blocks((from, from_count, from_type), Varied(to, to_counts, to_places, to_type), comm)
}

pub fn alltoall(
    from: Buffer,
    from_count: i64,
    from_type: Type,
    to: Buffer,
    to_count: i64,
    to_type: Type,
    comm: Handle<Comm>,
) -> Result<Plan<impl Steps>> {
    alltoall_blocks(Even(from, from_count, from_type), Even(to, to_count, to_type), comm)
}

pub fn alltoallv(
    from: Buffer,
    from_counts: Ints,
    from_places: Ints,
    from_type: Type,
    to: Buffer,
    to_counts: Ints,
    to_places: Ints,
    to_type: Type,
    comm: Handle<Comm>,
) -> Result<Plan<impl Steps>> {
    alltoall_blocks(
        Varied(from, from_counts, from_places, from_type),
        Varied(to, to_counts, to_places, to_type),
        comm,
    )
}

pub fn alltoallw(
    from: Buffer,
    from_counts: Ints,
    from_places: Ints,
    from_types: Handles<Datatype>,
    to: Buffer,
    to_counts: Ints,
    to_places: Ints,
    to_types: Handles<Datatype>,
    comm: Handle<Comm>,
) -> Result<Plan<impl Steps>> {
    alltoall_blocks(
        Typed(from, from_counts, from_places, from_types),
        Typed(to, to_counts, to_places, to_types),
        comm,
    )
}
