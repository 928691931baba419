//! Graph topologies: those that every rank knows whole, and distributed ones.

use super::Topology;
use crate::abi::{Ints, Out, Slot};
use crate::collective::{self, Link};
use crate::comm::Comm;
use crate::constants::{ERR_ARG, ERR_RANK, ERR_TOPOLOGY};
use crate::error::{Result, bail, ensure, index, natural};
use crate::handle::Handle;
use crate::info::Info;

pub struct Graph {
    /// Where each rank's neighbours end in `edges`.
    ends: Vec<usize>,
    edges: Vec<usize>,
}

/// One rank's part of a distributed graph.
#[derive(Default)]
pub struct Adjacent {
    pub(super) sources: Edges,
    pub(super) destinations: Edges,
    weighted: bool,
}

#[derive(Default)]
pub(super) struct Edges {
    pub ranks: Vec<usize>,
    weights: Vec<i64>,
}

fn read_ranks(ranks: Ints, count: impl TryInto<i64>, size: usize) -> Result<Vec<usize>> {
    ranks.read(count)?.into_iter().map(|rank| index(rank, size, ERR_RANK, "A neighbour")).collect()
}

/// Writes as many as there is room for.
fn write_some<T: Copy + TryInto<i64>>(values: &[T], room: i32, out: Ints) -> Result<()> {
    out.write(values.iter().copied().take(natural(room, ERR_ARG, "The length of an array")?))
}

impl Graph {
    fn read(comm: &Comm, size: i32, ends: Ints, edges: Ints) -> Result<Self> {
        let size = index(size, comm.group.len() + 1, ERR_ARG, "The number of nodes")?;
        let ends = ends.read(size)?.into_iter().map(|end| natural(end, ERR_ARG, "An index"));
        let ends = ends.collect::<Result<Vec<_>>>()?;
        ensure!(ends.is_sorted(), ERR_ARG, "The index counts edges so far, so it may not fall.");
        Ok(Self { edges: read_ranks(edges, ends.last().copied().unwrap_or(0), size)?, ends })
    }

    fn of(comm: &Comm) -> Result<&Self> {
        match Topology::of(comm)? {
            Topology::Graph(graph) => Ok(graph),
            _ => bail!(ERR_TOPOLOGY, "The communicator's topology did not come from MPI_Graph_create."),
        }
    }

    pub(super) fn neighbors(&self, rank: usize) -> &[usize] {
        &self.edges[rank.checked_sub(1).map_or(0, |previous| self.ends[previous])..self.ends[rank]]
    }

    fn checked_neighbors(&self, rank: i32) -> Result<&[usize]> {
        Ok(self.neighbors(index(rank, self.ends.len(), ERR_RANK, "The rank")?))
    }
}

impl Adjacent {
    fn of(comm: &Comm) -> Result<&Self> {
        match Topology::of(comm)? {
            Topology::Distributed(adjacent) => Ok(adjacent),
            _ => bail!(ERR_TOPOLOGY, "The communicator's topology is not a distributed graph."),
        }
    }
}

impl Edges {
    fn read(comm: &Comm, count: i64, ranks: Ints, weights: Option<Ints>) -> Result<Self> {
        let ranks = read_ranks(ranks, count, comm.group.len())?;
        Ok(Self { weights: weights.map_or(Ok(vec![1; ranks.len()]), |weights| weights.read(count))?, ranks })
    }

    fn write(&self, room: i32, ranks: Ints, weights: Option<Ints>) -> Result<()> {
        write_some(&self.ranks, room, ranks)?;
        weights.map_or(Ok(()), |weights| write_some(&self.weights, room, weights))
    }
}

pub fn graph_create(
    comm: Handle<Comm>,
    size: i32,
    ends: Ints,
    edges: Ints,
    _reorder: bool,
    out: Slot<Comm>,
) -> Result<()> {
    let comm = Comm::intra(comm)?;
    Topology::Graph(Graph::read(&comm, size, ends, edges)?).create(&comm, size as usize, out)
}

pub fn graph_map(comm: Handle<Comm>, size: i32, ends: Ints, edges: Ints, rank: Out) -> Result<()> {
    let comm = Comm::intra(comm)?;
    super::map(&comm, Graph::read(&comm, size, ends, edges)?.ends.len(), rank)
}

pub fn graphdims_get(comm: Handle<Comm>, nodes: Out, edges: Out) -> Result<()> {
    let comm = comm.get()?;
    nodes.set(Graph::of(&comm)?.ends.len())?;
    edges.set(Graph::of(&comm)?.edges.len())
}

pub fn graph_get(comm: Handle<Comm>, max_ends: i32, max_edges: i32, ends: Ints, edges: Ints) -> Result<()> {
    let comm = comm.get()?;
    write_some(&Graph::of(&comm)?.ends, max_ends, ends)?;
    write_some(&Graph::of(&comm)?.edges, max_edges, edges)
}

pub fn graph_neighbors_count(comm: Handle<Comm>, rank: i32, count: Out) -> Result<()> {
    count.set(Graph::of(&*comm.get()?)?.checked_neighbors(rank)?.len())
}

pub fn graph_neighbors(comm: Handle<Comm>, rank: i32, room: i32, neighbors: Ints) -> Result<()> {
    write_some(Graph::of(&*comm.get()?)?.checked_neighbors(rank)?, room, neighbors)
}

pub fn dist_graph_create_adjacent(
    comm: Handle<Comm>,
    in_degree: i32,
    sources: Ints,
    source_weights: Option<Ints>,
    out_degree: i32,
    destinations: Ints,
    destination_weights: Option<Ints>,
    _hints: Handle<Info>,
    _reorder: bool,
    out: Slot<Comm>,
) -> Result<()> {
    let comm = Comm::intra(comm)?;
    let adjacent = Adjacent {
        sources: Edges::read(&comm, in_degree.into(), sources, source_weights)?,
        destinations: Edges::read(&comm, out_degree.into(), destinations, destination_weights)?,
        weighted: source_weights.is_some(),
    };
    Topology::Distributed(adjacent).create(&comm, comm.group.len(), out)
}

pub fn dist_graph_create(
    comm: Handle<Comm>,
    count: i32,
    sources: Ints,
    degrees: Ints,
    destinations: Ints,
    weights: Option<Ints>,
    _hints: Handle<Info>,
    _reorder: bool,
    out: Slot<Comm>,
) -> Result<()> {
    let comm = Comm::intra(comm)?;
    let mut starts = Vec::new();
    for (source, degree) in
        read_ranks(sources, count, comm.group.len())?.into_iter().zip(degrees.read(count)?)
    {
        starts.extend(std::iter::repeat_n(source, natural(degree, ERR_ARG, "A degree")?));
    }
    let Edges { ranks: ends, weights: costs } =
        Edges::read(&comm, starts.len() as i64, destinations, weights)?;

    // Both ends of an edge are told: whether it leaves them, the rank at the other end, and its weight.
    let mut news = vec![Vec::new(); comm.group.len()];
    for ((start, end), cost) in starts.into_iter().zip(ends).zip(costs) {
        news[start].extend([1, end as i64, cost].map(i64::to_le_bytes).as_flattened());
        news[end].extend([0, start as i64, cost].map(i64::to_le_bytes).as_flattened());
    }
    let heard = collective::run(&comm, async |link: Link<'_>| collective::exchange_bytes(link, &news).await)?
        .concat();
    let heard: Vec<_> = heard.as_chunks().0.iter().map(|&bytes| i64::from_le_bytes(bytes)).collect();
    let mut adjacent = Adjacent { weighted: weights.is_some(), ..Adjacent::default() };
    for &[leaves, other, cost] in heard.as_chunks().0 {
        let edges = if leaves == 1 { &mut adjacent.destinations } else { &mut adjacent.sources };
        edges.ranks.push(other as usize);
        edges.weights.push(cost);
    }
    Topology::Distributed(adjacent).create(&comm, comm.group.len(), out)
}

pub fn dist_graph_neighbors_count(
    comm: Handle<Comm>,
    in_degree: Out,
    out_degree: Out,
    weighted: Out,
) -> Result<()> {
    let comm = comm.get()?;
    let adjacent = Adjacent::of(&comm)?;
    in_degree.set(adjacent.sources.ranks.len())?;
    out_degree.set(adjacent.destinations.ranks.len())?;
    weighted.set(adjacent.weighted)
}

pub fn dist_graph_neighbors(
    comm: Handle<Comm>,
    max_sources: i32,
    sources: Ints,
    source_weights: Option<Ints>,
    max_destinations: i32,
    destinations: Ints,
    destination_weights: Option<Ints>,
) -> Result<()> {
    let comm = comm.get()?;
    let adjacent = Adjacent::of(&comm)?;
    adjacent.sources.write(max_sources, sources, source_weights.filter(|_| adjacent.weighted))?;
    adjacent.destinations.write(
        max_destinations,
        destinations,
        destination_weights.filter(|_| adjacent.weighted),
    )
}
