//! Memory and disks stay within bounds that do not depend on how long the job has run.
//!
//! Inboxes and sender logs have fixed sizes, so they show up as hangs. This checks the rest: what is
//! sent ahead of a receiver, at every moment, and all that daemons and vaults keep, once the job is at rest.
//! A lane has a fixed size too, and what is in one needs no room in a daemon, unless a daemon sends it again.

use super::{Common, Fact, Route, Survey, Verdict, ensure};
use regrow_protocol::{Destination, ORIGIN, Rank};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};

/// The bookkeeping for one rank, and for one stream, in bytes.
const PER_RANK: usize = 1500;
const PER_STREAM: usize = 400;

#[derive(Default)]
pub struct Memory {
    /// How far any incarnation of a receiver has had each source's stream in its inbox.
    delivered: BTreeMap<(Rank, Rank), u64>,
    /// The positions beyond that which were last sent on a lane.
    by_lane: BTreeMap<(Rank, Rank), BTreeSet<u64>>,
    /// What comes for a rank that has ended is dropped at once.
    closed: BTreeSet<Rank>,
}

impl Memory {
    pub fn observe(&mut self, fact: &Fact, common: &Common) -> Verdict {
        match *fact {
            Fact::Delivered { incarnation_id, source, end, .. } => {
                let delivered = self.delivered.entry((source, incarnation_id.rank)).or_default();
                *delivered = end.max(*delivered);
                if let Some(by_lane) = self.by_lane.get_mut(&(source, incarnation_id.rank)) {
                    *by_lane = by_lane.split_off(delivered);
                }
            }
            Fact::Closed(rank) => drop(self.closed.insert(rank)),
            Fact::Shipped { incarnation_id, to: Destination::Rank(to), at, bytes, route }
                if !self.closed.contains(&to) =>
            {
                let delivered = self.delivered.get(&(incarnation_id.rank, to)).map_or(ORIGIN, |&end| end);
                let end = at + bytes.len() as u64;
                if route != Route::Daemon {
                    self.by_lane.entry((incarnation_id.rank, to)).or_default().extend(at.max(delivered)..end);
                    return Ok(());
                }
                let in_lanes = self.by_lane.get_mut(&(incarnation_id.rank, to)).map_or(0, |by_lane| {
                    by_lane.extract_if(at..end, |_| true).for_each(drop);
                    by_lane.range(..end).count() as u64
                });
                let ahead = end.saturating_sub(delivered + in_lanes);
                ensure!(
                    ahead <= common.scenario.limits.window.end,
                    "{incarnation_id:?} has sent {ahead} bytes that rank {to} has no room for"
                );
            }
            _ => {}
        }
        Ok(())
    }
}

pub fn inspect(survey: &Survey, common: &Common) -> Verdict {
    let (limits, ranks) = (&common.scenario.limits, survey.roster.ranks.len());
    for (machine, memory, checkpoints) in &survey.machines {
        let hosted = survey.roster.ranks.iter().filter(|placement| placement.machine == *machine).count();
        let receipts = limits.receipts_per_checkpoint as usize + PER_RANK;
        let streams = (ranks + 2) * PER_STREAM + ranks * limits.window.end as usize;
        let bound = PER_RANK + ranks * receipts + hosted * (receipts + streams);
        ensure!(*memory <= bound, "{machine:?} keeps {memory} bytes, where {bound} should do");
        for copies in checkpoints.chunk_by(|a, b| a.rank == b.rank) {
            ensure!(copies.len() <= 2, "{machine:?} keeps all of {copies:?}");
        }
    }
    Ok(())
}

/// The size of everything in a value, found by hashing it. This needs no access to its fields.
pub fn weigh(value: &impl Hash) -> usize {
    struct Scales(usize);
    impl Hasher for Scales {
        fn write(&mut self, bytes: &[u8]) {
            self.0 += bytes.len();
        }

        fn finish(&self) -> u64 {
            self.0 as u64
        }
    }
    let mut scales = Scales(0);
    value.hash(&mut scales);
    scales.0
}
