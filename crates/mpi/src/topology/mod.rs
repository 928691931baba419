//! Topologies. Ranks are never reordered: placement changes when machines fail, and results must not.

pub mod cartesian;
pub mod graph;

use std::rc::Rc;

use crate::abi::{Out, Slot};
use crate::comm::{Comm, create};
use crate::constants::{CART, DIST_GRAPH, ERR_TOPOLOGY, GRAPH, UNDEFINED};
use crate::error::{Error, Result};
use crate::handle::Handle;

pub enum Topology {
    Cartesian(cartesian::Grid),
    Graph(graph::Graph),
    Distributed(graph::Adjacent),
}

/// One rank's partners in a neighbourhood collective. `None` is beyond the edge of a grid.
pub struct Neighbors {
    /// Each with its block of the receive buffer, in the order in which one rank's messages arrive.
    pub sources: Vec<(usize, Option<usize>)>,
    pub destinations: Vec<Option<usize>>,
}

impl Neighbors {
    fn listed(sources: &[usize], destinations: &[usize]) -> Self {
        Self {
            sources: sources.iter().copied().map(Some).enumerate().collect(),
            destinations: destinations.iter().copied().map(Some).collect(),
        }
    }
}

impl Topology {
    pub fn of(comm: &Comm) -> Result<&Self> {
        comm.topology.as_deref().ok_or_else(|| Error::new(ERR_TOPOLOGY, "The communicator has no topology."))
    }

    pub fn neighbors(&self, rank: usize) -> Neighbors {
        match self {
            Self::Cartesian(grid) => grid.neighbors(rank),
            Self::Graph(graph) => Neighbors::listed(graph.neighbors(rank), graph.neighbors(rank)),
            Self::Distributed(adjacent) => {
                Neighbors::listed(&adjacent.sources.ranks, &adjacent.destinations.ranks)
            }
        }
    }

    /// Makes a communicator with this topology from the first `size` members of `parent`. Collective.
    fn create(self, parent: &Comm, size: usize, out: Slot<Comm>) -> Result<()> {
        let group = Rc::new(parent.group.members().take(size).collect());
        let child = parent.child(create::agree_on_context(parent)?, group);
        Comm::give(child.map(|child| child.with_topology(self)), out)
    }
}

/// This rank's place in a topology of `size` members.
fn map(comm: &Comm, size: usize, rank: Out) -> Result<()> {
    if comm.rank < size { rank.set(comm.rank) } else { rank.set(UNDEFINED) }
}

pub fn topo_test(comm: Handle<Comm>, kind: Out) -> Result<()> {
    kind.set(match comm.get()?.topology.as_deref() {
        Some(Topology::Cartesian(_)) => CART,
        Some(Topology::Graph(_)) => GRAPH,
        Some(Topology::Distributed(_)) => DIST_GRAPH,
        None => UNDEFINED,
    })
}
