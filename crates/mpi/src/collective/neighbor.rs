//! Collectives among the neighbours in a topology.

use super::blocks::Described::{self, Even, Typed, Varied};
use super::plan::{Plan, Steps};
use crate::abi::{Buffer, Handles, Ints};
use crate::comm::Comm;
use crate::datatype::Datatype;
use crate::error::Result;
use crate::handle::Handle;
use crate::topology::{Neighbors, Topology};

type Type = Handle<Datatype>;

#[derive(Clone, Copy)]
enum Sent {
    FirstBlockToAll,
    OneBlockEach,
}

fn exchange(sent: Sent, from: Described, to: Described, comm: Handle<Comm>) -> Result<Plan<impl Steps>> {
    let comm = comm.get()?;
    let Neighbors { sources, destinations } = Topology::of(&comm)?.neighbors(comm.rank);
    let (from, to) = (from.check(destinations.len())?, to.check(sources.len())?);
    Ok(Plan::new(comm, async move |link| {
        let sources = sources.iter().filter_map(|&(block, source)| Some(link.post(source?, &to.of(block))));
        let posted: Vec<_> = sources.collect();
        for (block, destination) in destinations.iter().enumerate() {
            if let Some(destination) = *destination {
                let block = if matches!(sent, Sent::OneBlockEach) { block } else { 0 };
                link.send_data(destination, &from.of(block));
            }
        }
        link.finish(posted).await;
    }))
}

pub fn neighbor_allgather(
    from: Buffer,
    from_count: i64,
    from_type: Type,
    to: Buffer,
    to_count: i64,
    to_type: Type,
    comm: Handle<Comm>,
) -> Result<Plan<impl Steps>> {
    exchange(Sent::FirstBlockToAll, Even(from, from_count, from_type), Even(to, to_count, to_type), comm)
}

pub fn neighbor_allgatherv(
    from: Buffer,
    from_count: i64,
    from_type: Type,
    to: Buffer,
    to_counts: Ints,
    to_places: Ints,
    to_type: Type,
    comm: Handle<Comm>,
) -> Result<Plan<impl Steps>> {
    exchange(
        Sent::FirstBlockToAll,
        Even(from, from_count, from_type),
        Varied(to, to_counts, to_places, to_type),
        comm,
    )
}

pub fn neighbor_alltoall(
    from: Buffer,
    from_count: i64,
    from_type: Type,
    to: Buffer,
    to_count: i64,
    to_type: Type,
    comm: Handle<Comm>,
) -> Result<Plan<impl Steps>> {
    exchange(Sent::OneBlockEach, Even(from, from_count, from_type), Even(to, to_count, to_type), comm)
}

pub fn neighbor_alltoallv(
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
    let from = Varied(from, from_counts, from_places, from_type);
    exchange(Sent::OneBlockEach, from, Varied(to, to_counts, to_places, to_type), comm)
}

pub fn neighbor_alltoallw(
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
    let from = Typed(from, from_counts, from_places, from_types);
    exchange(Sent::OneBlockEach, from, Typed(to, to_counts, to_places, to_types), comm)
}
