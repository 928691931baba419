//! A phase that repeats for long enough to be learnt, and that other phases break into.

use super::{Author, Letter};
use crate::workload::Op;
use regrow_protocol::rank::HowMany;

impl Author<'_> {
    pub(super) fn halo(&mut self) {
        let letters = self.edges();
        let (is_plain, is_timed) = (!self.rng.one_in(3), self.rng.one_in(2));
        // Messages go both ways, so no neighbour is two steps ahead, and two contexts keep steps apart.
        // One that forgets its receives may run ahead, but then no receive has a wildcard.
        let forgetful = self.rng.one_in(10);
        let steps = [(); 2].map(|()| {
            let starts: Vec<usize> = self.ops.iter().map(Vec::len).collect();
            self.context += 1;
            if is_plain {
                self.plain_exchange(&letters);
            } else {
                self.exchange_with(&letters, forgetful);
            }
            self.ops.iter_mut().zip(starts).map(|(ops, start)| ops.split_off(start)).collect::<Vec<_>>()
        });
        let count = self.rng.scale(4, 24);
        let time = self.rng.micros(20, 200 * self.pace);
        for step in steps.iter().cycle().take(count) {
            for rank in self.active.clone() {
                let timer = is_timed.then_some(Op::Peek { stray: false });
                let around = timer.into_iter().chain([Op::Compute(time)]).chain(timer);
                self.ops[rank as usize].extend(around.chain(step[rank as usize].iter().copied()));
                self.push(rank, Op::Fold);
            }
            if self.rng.one_in(16) {
                self.phase();
            }
        }
    }

    /// A message each way between some neighbours in a ring, and along a few chords.
    fn edges(&mut self) -> Vec<Letter> {
        let (active, mut letters) = (self.active.clone(), Vec::new());
        for (&one, &next) in active.iter().zip(active.iter().cycle().skip(1)) {
            let other = if self.rng.one_in(5) { self.anyone() } else { next };
            letters.extend([self.letter(one, other), self.letter(other, one)]);
        }
        letters
    }

    /// Posts, sends and drains, with nothing in between that needs a receipt of its own.
    fn plain_exchange(&mut self, letters: &[Letter]) {
        for rank in self.active.clone() {
            let incoming: Vec<_> = letters.iter().copied().filter(|letter| letter.to == rank).collect();
            let is_exact = self.rng.one_in(2);
            for pattern in self.patterns(&incoming, self.context, is_exact) {
                self.push(rank, Op::Post(pattern));
            }
            for letter in letters.iter().filter(|letter| letter.from == rank) {
                self.push(rank, letter.send(self.context, false));
            }
            let how_many = self.rng.pick(&[HowMany::One, HowMany::Several, HowMany::All]);
            let blocking = !self.rng.one_in(3);
            self.push(rank, Op::Complete { how_many, blocking });
        }
    }
}
