//! Which machines are crowded or slow, and the moves that the job makes by itself to relieve them.

use super::Roster;
use crate::{Incarnation, MachineId, Rank};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// What a machine had for the job when its daemon started. Zero stands for enough.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Size {
    pub cores: u32,
    pub memory: u64,
    /// What the job's list of machines allows it.
    pub slots: u32,
}

impl Size {
    /// How many ranks it can run at full speed.
    pub fn room(self) -> usize {
        [self.slots, self.cores].into_iter().find(|&room| room > 0).map_or(usize::MAX, |room| room as usize)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pace {
    /// Equal for machines that have the same CPUs of the same computer.
    pub processors: u64,
    /// How many steps of a fixed calculation a rank there would get done in a millisecond.
    pub speed: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Balance {
    /// A *block* is the neighbours that the start dealt to one founder. This is the first of each, and that founder if it came.
    pub blocks: Vec<(Rank, Option<MachineId>)>,
    /// If the list of hosts came back to a founder: the first rank that it then got, and the block that those count to.
    #[serde(default)]
    pub further: BTreeMap<Rank, usize>,
    /// The ranks that are to get ready to move, and where to.
    pub moves: BTreeMap<Rank, MachineId>,
    /// The number of those moves, which no drain has.
    pub order: u64,
    /// The machines that have stayed much slower than the rest, each with its speed in percent of theirs.
    pub slow: BTreeMap<MachineId, u32>,
}

/// The ranks of one machine.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Occupancy {
    /// The block that was dealt to it, or else that it has most of, and those ranks.
    pub block: usize,
    pub residents: Vec<Rank>,
    /// The ranks of other blocks. With any, it is *crowded*.
    pub guests: Vec<Rank>,
}

impl Occupancy {
    pub fn ranks(&self) -> usize {
        self.residents.len() + self.guests.len()
    }
}

impl Balance {
    pub fn block_of(&self, rank: Rank) -> usize {
        let block = self.blocks.partition_point(|&(first, _)| first <= rank).saturating_sub(1);
        let first = self.blocks.get(block).map_or(0, |it| it.0.min(rank));
        self.further.range(first..=rank).next_back().map_or(block, |(_, &block)| block)
    }
}

impl Roster {
    /// The drain or the move for which `rank` is to get ready.
    pub fn order_for(&self, rank: Rank) -> Option<u64> {
        let unasked = self.balance.moves.contains_key(&rank).then_some(self.balance.order);
        self.prepares_for(self.placement(rank)?.machine).or(unasked)
    }

    /// Of each machine that has ranks.
    pub fn occupancies(&self) -> BTreeMap<MachineId, Occupancy> {
        let mut hosted = BTreeMap::<MachineId, Vec<(usize, Rank, Incarnation)>>::new();
        for (ranks, placement) in self.ranks.runs() {
            let described = ranks.map(|rank| (self.balance.block_of(rank), rank, placement.incarnation));
            hosted.entry(placement.machine).or_default().extend(described);
        }
        let occupancy = |id, mut ranks: Vec<(usize, Rank, Incarnation)>| {
            ranks.sort_unstable();
            let most = ranks.chunk_by(|a, b| a.0 == b.0).max_by_key(|part| {
                let was_dealt = self.balance.blocks.get(part[0].0).is_some_and(|block| block.1 == Some(id));
                (was_dealt, part.len(), Reverse(part[0].2))
            });
            let block = most.expect("it has a rank")[0].0;
            let part = |is_own| ranks.iter().filter(|it| (it.0 == block) == is_own).map(|it| it.1).collect();
            Occupancy { block, residents: part(true), guests: part(false) }
        };
        hosted.into_iter().map(|(id, ranks)| (id, occupancy(id, ranks))).collect()
    }
}
