//! What a driver needs of a hosted rank, beside its checkpoint, to have it replayed outside the job.

use super::{Context, Machine, RankSlot, World, context};
use crate::{Mark, Rank, Time};
use std::ops::Range;

pub struct Recollection {
    /// The receipts that no durable checkpoint covers, saved or not, and their position.
    pub base: u64,
    pub receipts: Vec<u8>,
    /// How much has come from each source.
    pub received: Vec<(Rank, Mark)>,
}

impl Machine {
    pub fn recollect(&mut self, rank: Rank, now: Time, world: &mut impl World) -> Option<Recollection> {
        let (_, RankSlot::Hosted(hosted_rank)) = self.slots.get_mut(&rank)? else { return None };
        Some(hosted_rank.recollect(context!(self, now, world)))
    }

    /// `None` if a durable checkpoint covers any of them.
    pub fn receipts(&self, rank: Rank, range: Range<u64>) -> Option<Vec<u8>> {
        self.hosted_rank(rank)?.receipts(range)
    }
}
