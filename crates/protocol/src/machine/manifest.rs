//! What a checkpoint holds besides the rank's memory.

use super::{Unrepeated, Verdict};
use crate::durability::Positions;
use crate::{Destination, Mark, Rank};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Manifest {
    /// Replay starts at this position in the rank's receipts.
    pub receipts: u64,
    pub deliveries: u64,
    /// How much of each source's stream the checkpoint contains.
    pub taken: Vec<(Rank, Mark)>,
    pub tails: Vec<Tail>,
    /// The end of its stdout.
    pub printed: Mark,
    /// Of its stderr.
    pub unrepeated: Box<Unrepeated>,
    /// The size of the process image.
    pub image_len: u64,
    pub verdict: Box<Verdict>,
    /// Set if the rank had exited. There is then no image.
    pub exit: Option<Exit>,
}

/// What a rank had sent and its receiver might still need. Replay would not produce it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tail {
    pub stream: Destination,
    pub base: Mark,
    pub end: u64,
}

/// How a rank's program ended of its own accord.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Exit {
    /// After `MPI_Finalize`, or without ever calling `MPI_Init`.
    Orderly(i32),
    /// Without `MPI_Finalize`. Other ranks may be waiting for it.
    Early(i32),
    Abort(i32),
}

impl Tail {
    /// `None` for output.
    pub fn receiver(&self) -> Option<Rank> {
        if let Destination::Rank(rank) = self.stream { Some(rank) } else { None }
    }

    pub fn bytes(&self) -> u64 {
        self.end - self.base.position
    }
}

/// `taken` is in order of rank.
pub(super) fn taken_from(taken: &[(Rank, Mark)], sender: Rank) -> Mark {
    taken.binary_search_by_key(&sender, |&(from, _)| from).map_or(Mark::START, |at| taken[at].1)
}

impl Manifest {
    pub fn taken_from(&self, sender: Rank) -> Mark {
        taken_from(&self.taken, sender)
    }

    pub fn taken_ends(&self) -> Positions {
        self.taken.iter().map(|&(sender, mark)| (sender, mark.position)).collect()
    }

    /// How many bytes of its tails an earlier checkpoint has too.
    pub fn tails_shared_with(&self, earlier: &Manifest) -> u64 {
        let ends = BTreeMap::from_iter(earlier.tails.iter().map(|tail| (tail.stream, tail.end)));
        self.tails.iter().filter_map(|tail| ends.get(&tail.stream)?.checked_sub(tail.base.position)).sum()
    }

    /// The size of the image and the tails.
    pub fn bytes(&self) -> u64 {
        self.image_len + self.tails.iter().map(Tail::bytes).sum::<u64>()
    }
}
