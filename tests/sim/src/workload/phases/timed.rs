//! A program in which most of what timing decides is readings, which can be carried. A few ranks also poll or choose, which holds their sends.

use super::Author;
use crate::rng::Rng;
use crate::workload::{Op, Prediction, Workload};
use regrow_protocol::rank::{HowMany, Pattern};
use regrow_protocol::{Destination, Rank};

impl Workload {
    /// Every payload and line holds a hash of each outcome before it. With `polls`, any rank that observes may poll or choose.
    pub(crate) fn draw_timed(rng: &mut Rng, ranks: u32, polls: bool) -> Workload {
        let pace = rng.scale(2, 100);
        let mut author = Author { has_effects: rng.one_in(3), ..Author::new(rng, ranks, pace, 64) };
        for _ in 0..author.rng.between(1, 2) {
            author.timed_steps(polls);
            (0..author.rng.below(2)).for_each(|_| author.phase());
        }
        let workload = author.finish();
        let prediction = Prediction {
            evidence: rng.scale(1, 4) as u32,
            wild: rng.pick(&[0, 0, 0, 0, 1]),
            ..Prediction::USUAL
        };
        Workload { sensitive: true, prediction, ..workload }
    }
}

impl Author<'_> {
    fn timed_steps(&mut self, polls: bool) {
        self.context += 1;
        let mut letters = Vec::new();
        let (ranks, is_mutual) = (self.active.len() as Rank, self.rng.one_in(2));
        // A chain lets its first rank run far ahead, and a ring brings each rank's receipts back to it.
        for from in 0..ranks - Rank::from(self.rng.one_in(4)) {
            let chord = self.rng.one_in(6).then(|| self.anyone());
            for to in chord.into_iter().chain([(from + 1) % ranks]) {
                letters.push(self.letter(from, to));
                letters.extend(is_mutual.then(|| self.letter(to, from)));
            }
        }
        let (steps, time) = (self.rng.scale(12, 60), self.rng.micros(100, 1000 * self.pace));
        for rank in 0..ranks {
            // A rank that observes nothing only passes on what others did.
            let is_observant = !self.rng.one_in(3);
            let chooses = is_observant && (polls || self.rng.one_in(3));
            let how_many = if chooses {
                self.rng.pick(&[HowMany::One, HowMany::Several, HowMany::All])
            } else {
                HowMany::All
            };
            let (blocking, rarely) = (!chooses || self.rng.one_in(2), self.rng.pick(&[4, 16, 64, 1000]));
            for _ in 0..steps {
                self.push(rank, Op::Compute(time));
                for letter in letters.iter().filter(|letter| letter.from == rank) {
                    if is_observant {
                        self.observe(rank);
                    }
                    self.push(rank, letter.send(self.context, false));
                }
                for letter in letters.iter().filter(|letter| letter.to == rank) {
                    let pattern = Pattern { source: Some(letter.from), context: self.context, tag: None };
                    let is_probed = !blocking && self.rng.one_in(8);
                    self.push(
                        rank,
                        if is_probed { Op::Probe { pattern, blocking } } else { Op::Post(pattern) },
                    );
                }
                self.ops[rank as usize].extend([Op::Complete { how_many, blocking }, Op::Fold]);
                match self.rng.below(3 * rarely) {
                    0 | 1 => self.push(rank, Op::Print(Destination::Stdout)),
                    2 => self.push(rank, Op::Print(Destination::Stderr)),
                    3 if self.has_effects => self.push(rank, Op::Effect),
                    _ => {}
                }
            }
        }
    }

    fn observe(&mut self, rank: Rank) {
        let readings = if self.rng.one_in(64) { 24 } else { self.rng.below(3) };
        let op = self.rng.pick(&[Op::Reading, Op::Peek { stray: false }]);
        (0..readings).for_each(|_| self.push(rank, op));
    }
}
