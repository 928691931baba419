//! Adds one-sided messages to any program. Their targets serve them in whichever wait or poll they are, and answer some.

use super::{Op, Workload};
use crate::rng::Rng;
use regrow_protocol::Rank;
use regrow_protocol::rank::{ONE_SIDED, Pattern};

/// The context of the answers.
pub const ANSWERS: u64 = ONE_SIDED - 1;

/// Whether a one-sided message of this length is answered. A program may add up to 3 to the length that it was given.
pub fn is_answered(len: usize) -> bool {
    len & 4 != 0
}

impl Workload {
    /// An origin waits for an answer at once, as for a lock, and no rank ends until it has served all.
    pub(crate) fn add_one_sided(&mut self, rng: &mut Rng) {
        let ranks = self.ranks();
        let end = |workload: &Workload, rank: Rank| {
            workload.ops[rank as usize].iter().position(|&op| op == Op::Finish).expect("every program has it")
        };
        let (mut due, busiest) = (vec![0; ranks as usize], rng.below(ranks as usize) as Rank);
        let mut places = Vec::new();
        for origin in 0..ranks {
            let end = end(self, origin);
            places.extend((0..rng.scale(1, 2 + end / 8)).map(|_| (origin, rng.below(end + 1))));
        }
        places.sort_unstable();
        for (origin, at) in places.into_iter().rev() {
            let target = if rng.one_in(2) { busiest } else { rng.below(ranks as usize) as Rank };
            let mut ops = Vec::new();
            for _ in 0..rng.pick(&[1, 1, 2, 5]) {
                let len = 4 * rng.below(24);
                due[target as usize] += 1;
                ops.push(Op::send(target, ONE_SIDED, len));
                if is_answered(len) {
                    ops.extend([
                        Op::Post(Pattern { source: Some(target), context: ANSWERS, tag: None }),
                        Op::Wait,
                    ]);
                }
            }
            ops.extend(rng.one_in(3).then_some(Op::Serve { until: 0 }));
            ops.into_iter().rev().for_each(|op| self.insert(origin, at, op));
        }
        for (rank, until) in (0..).zip(due) {
            self.insert(rank, end(self, rank), Op::Serve { until });
        }
        self.sensitive = true;
    }
}
