//! Memory and disks stay within bounds that do not depend on how long the job has run.
//!
//! Inboxes and sender logs have fixed sizes, so they show up as hangs. This checks the rest: what is
//! sent ahead of a receiver, at every moment, and all that daemons and vaults keep, once the job is at rest.
//! A lane has a fixed size too, and what is in one needs no room in a daemon, unless a daemon sends it again.

use super::{Common, Fact, Route, Survey, Verdict, ensure};
use regrow_protocol::{Destination, Incarnation, ORIGIN, Rank};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};

/// The bookkeeping for one rank, and for one stream, in bytes.
const PER_RANK: usize = 1500;
const PER_STREAM: usize = 400;

#[derive(Default)]
pub struct Memory {
    /// How far any incarnation of a receiver has had each source's stream in its inbox.
    delivered: BTreeMap<(Rank, Rank), u64>,
    /// The positions beyond that which each incarnation of the source last sent on a lane. Each is judged by what it did itself:
    /// a zombie cannot know what its successor has sent again, and a receiver that has answered the successor drops what it sends.
    by_lane: BTreeMap<(Rank, Rank), BTreeMap<Incarnation, BTreeSet<u64>>>,
    /// What comes for a rank that has ended is dropped at once.
    closed: BTreeSet<Rank>,
}

impl Memory {
    pub fn observe(&mut self, fact: &Fact, common: &Common) -> Verdict {
        match *fact {
            Fact::Delivered { incarnation_id, source, end, .. } => {
                let delivered = self.delivered.entry((source, incarnation_id.rank)).or_default();
                *delivered = end.max(*delivered);
                for by_lane in self.by_lane.entry((source, incarnation_id.rank)).or_default().values_mut() {
                    *by_lane = by_lane.split_off(delivered);
                }
            }
            Fact::Closed(rank) => drop(self.closed.insert(rank)),
            Fact::Shipped { incarnation_id, to: Destination::Rank(to), at, bytes, route }
                if !self.closed.contains(&to) =>
            {
                let delivered = self.delivered.get(&(incarnation_id.rank, to)).map_or(ORIGIN, |&end| end);
                let end = at + bytes.len() as u64;
                let senders = self.by_lane.entry((incarnation_id.rank, to)).or_default();
                let by_lane = senders.entry(incarnation_id.incarnation).or_default();
                if route != Route::Daemon {
                    by_lane.extend(at.max(delivered)..end);
                    return Ok(());
                }
                by_lane.extract_if(at..end, |_| true).for_each(drop);
                let in_lanes = by_lane.range(..end).count() as u64;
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
        for copies in checkpoints.chunk_by(|a, b| a.checkpoint.rank == b.checkpoint.rank) {
            let count = copies.chunk_by(|a, b| a.checkpoint == b.checkpoint).count();
            ensure!(count <= 2, "{machine:?} keeps all of {copies:?}");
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Scenario;
    use crate::checkers::Checkers;
    use crate::workload::Workload;
    use regrow_protocol::IncarnationId;
    use std::ops::Range;

    const WINDOW: u64 = 23;
    const LANE: Route = Route::Lane;

    fn shipped(incarnation: Incarnation, route: Route, range: Range<u64>) -> Fact<'static> {
        let incarnation_id = IncarnationId { rank: 1, incarnation };
        let bytes = &[0; 64][..range.clone().count()];
        Fact::Shipped { incarnation_id, to: Destination::Rank(0), at: ORIGIN + range.start, bytes, route }
    }

    fn delivered(end: u64) -> Fact<'static> {
        let incarnation_id = IncarnationId { rank: 0, incarnation: 0 };
        Fact::Delivered { incarnation_id, source: 1, bytes: &[], end: ORIGIN + end, lane: None }
    }

    /// Rank 1 has put 47 bytes on a lane, and none has arrived. Returns the place of the first of these facts that is refused.
    fn first_refused(facts: &[Fact]) -> Option<usize> {
        let mut scenario = Scenario::calm(Workload::ring(2, 1), 2);
        scenario.limits.window = WINDOW..WINDOW;
        let Checkers { mut memory, common, .. } = Checkers::new(&scenario);
        memory.observe(&shipped(0, LANE, 0..47), &common).expect("a lane needs no window");
        facts.iter().position(|fact| memory.observe(fact, &common).is_err())
    }

    /// Seed 26315 with `--lanes` did this at e09e920.
    #[test]
    fn a_zombie_keeps_its_window_and_no_more_while_its_successor_sends_again() {
        let facts = [
            shipped(1, Route::Daemon, 0..23),
            delivered(23),
            shipped(1, Route::Daemon, 23..46),
            shipped(0, Route::Daemon, 47..70),
            shipped(0, Route::Daemon, 70..71),
        ];
        assert_eq!(first_refused(&facts), Some(4));
    }

    #[test]
    fn what_a_sender_itself_sends_again_counts_against_its_window() {
        let facts = [shipped(0, Route::Daemon, 0..23), shipped(0, Route::Daemon, 47..48)];
        assert_eq!(first_refused(&facts), Some(1));
    }

    #[test]
    fn a_successor_gains_nothing_from_its_predecessors_lane() {
        assert_eq!(first_refused(&[shipped(1, Route::Daemon, 47..48)]), Some(0));
    }
}
