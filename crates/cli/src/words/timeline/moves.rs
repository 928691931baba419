//! The moves that the job has made by itself, and how long they took.

use regrow_control::{Event, What};
use regrow_protocol::Rank;
use std::collections::BTreeSet;

#[derive(Debug, Default)]
pub struct Moves {
    pub ranks: usize,
    /// From the beginning of each until its ranks ran again. They work on until their checkpoints, so less was lost.
    pub took_ms: u64,
    under_way: BTreeSet<Rank>,
    counted_ms: u64,
}

impl Moves {
    pub fn follow(&mut self, &Event { unix_ms: at, ref what, .. }: &Event) {
        if matches!(what, What::Resumed { .. }) {
            self.under_way.clear();
        }
        let passed = at.saturating_sub(std::mem::replace(&mut self.counted_ms, at));
        self.took_ms += if self.under_way.is_empty() { 0 } else { passed };
        match what {
            What::MoveBegun { ranks, .. } => self.under_way.extend(ranks),
            What::MoveCalledOff { ranks, .. } => {
                ranks.iter().for_each(|rank| _ = self.under_way.remove(rank))
            }
            What::RankMoved { rank, .. } => self.ranks += usize::from(self.under_way.contains(rank)),
            What::RankCaughtUp { rank, .. } | What::RankRestarted { rank, .. } => {
                _ = self.under_way.remove(rank)
            }
            _ => {}
        }
    }
}
