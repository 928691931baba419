//! Draws a program that cannot deadlock on any correct MPI with enough buffering.
//!
//! It is a series of phases, each with its own context. In a phase every rank sends before it waits,
//! and posts exactly the receives that its messages need, in one of many manners.

mod halo;
mod timed;

use super::{Op, Prediction, Workload};
use crate::rng::Rng;
use regrow_protocol::rank::{Address, HowMany, Pattern, Timing};
use regrow_protocol::{Destination, Rank};

#[derive(Clone, Copy)]
struct Letter {
    from: Rank,
    to: Rank,
    tag: i32,
    len: usize,
}

impl Letter {
    fn send(&self, context: u64, synchronous: bool) -> Op {
        Op::Send { address: Address { to: self.to, context, tag: self.tag }, len: self.len, synchronous }
    }
}

struct Author<'a> {
    rng: &'a mut Rng,
    ops: Vec<Vec<Op>>,
    /// The ranks that have not finished early.
    active: Vec<Rank>,
    context: u64,
    log_size: usize,
    /// The longest that a rank usually computes, in milliseconds.
    pace: usize,
    has_effects: bool,
}

impl Workload {
    pub(crate) fn draw(rng: &mut Rng, ranks: u32, phases: usize, pace: usize, log_size: usize) -> Workload {
        let mut author = Author { has_effects: rng.one_in(3), ..Author::new(rng, ranks, pace, log_size) };
        for left in (0..phases).rev() {
            if author.rng.one_in(if left + 1 == phases { 3 } else { 24 }) {
                author.halo();
            } else {
                author.phase();
            }
            if author.active.len() > 2 && left < 10 && author.rng.one_in(8) {
                author.active.remove(author.rng.below(author.active.len()));
            }
        }
        author.finish()
    }

    /// A few halos, with other phases between them.
    pub(crate) fn draw_halos(rng: &mut Rng, ranks: u32) -> Workload {
        let pace = rng.scale(5, 200);
        let mut author = Author::new(rng, ranks, pace, 64);
        for _ in 0..author.rng.between(1, 3) {
            (0..author.rng.below(4)).for_each(|_| author.phase());
            author.halo();
        }
        let workload = author.finish();
        let prediction = Prediction { timing: Timing::Ahead, ..workload.prediction };
        Workload { sensitive: true, prediction, ..workload }
    }
}

impl Author<'_> {
    fn new(rng: &mut Rng, ranks: u32, pace: usize, log_size: usize) -> Author<'_> {
        let (ops, active) = (vec![Vec::new(); ranks as usize], (0..ranks).collect());
        Author { rng, ops, active, context: 0, log_size, pace, has_effects: false }
    }

    fn finish(self) -> Workload {
        let (workload, rng) = (Workload::of(self.ops), self.rng);
        let prediction = Prediction {
            evidence: rng.scale(1, 8) as u32,
            wild: rng.pick(&[0, 0, 0, 2, 10, 30]),
            ..if rng.one_in(8) { Prediction::NONE } else { Prediction::USUAL }
        };
        Workload { sensitive: !rng.one_in(3), unexpected_limit: rng.scale(64, 8192), prediction, ..workload }
    }

    fn phase(&mut self) {
        self.context += 1;
        match self.rng.below(12) {
            0 => self.serve(),
            1 => self.flood(),
            2 => {
                let len = self.log_size + self.rng.below(self.log_size);
                let (from, to) = (self.anyone(), self.anyone());
                self.exchange(&[Letter { from, to, tag: 0, len }]);
            }
            3..=6 => {
                let (active, shift) = (self.active.clone(), self.rng.between(1, 2));
                let neighbours = active.iter().zip(active.iter().cycle().skip(shift));
                let letters: Vec<_> = neighbours.map(|(&from, &to)| self.letter(from, to)).collect();
                self.exchange(&letters);
            }
            7 => {
                let root = self.anyone();
                let letters: Vec<_> =
                    self.active.clone().iter().map(|&from| self.letter(from, root)).collect();
                self.exchange(&letters);
            }
            _ => {
                let mut letters = Vec::new();
                for _ in 0..self.rng.scale(1, 3 * self.active.len()) {
                    let (from, to) = (self.anyone(), self.anyone());
                    letters.push(self.letter(from, to));
                }
                self.exchange(&letters);
            }
        }
        for rank in self.active.clone() {
            self.push(rank, Op::Fold);
            if self.rng.one_in(2) {
                let time = self.rng.millis(1, self.pace);
                self.push(rank, Op::Compute(time));
            }
        }
    }

    fn anyone(&mut self) -> Rank {
        self.rng.pick(&self.active)
    }

    fn letter(&mut self, from: Rank, to: Rank) -> Letter {
        let len = if self.rng.one_in(5) { 0 } else { self.rng.scale(1, 120) };
        Letter { from, to, tag: self.rng.below(3) as i32, len }
    }

    /// A server answers requests in the order in which they happen to come.
    fn serve(&mut self) {
        let (server, context) = (self.anyone(), self.context);
        self.context += 1;
        for client in self.active.clone().into_iter().filter(|&client| client != server) {
            for _ in 0..self.rng.below(3) {
                self.push(client, Op::send(server, context, 8));
                self.push(
                    client,
                    Op::Post(Pattern { source: Some(server), context: context + 1, tag: None }),
                );
                self.push(client, Op::Wait);
                self.push(server, Op::Post(Pattern { source: None, context, tag: None }));
                self.push(server, Op::Wait);
                self.push(server, Op::Reply { context: context + 1, len: 16 });
            }
        }
    }

    /// One rank sends much, to one that is computing, or is waiting for what comes after.
    fn flood(&mut self) {
        let (from, to, context) = (self.anyone(), self.anyone(), self.context);
        let letters: Vec<_> = (0..self.rng.scale(5, 40)).map(|_| self.letter(from, to)).collect();
        for letter in &letters {
            self.push(from, letter.send(context, false));
        }
        if self.rng.one_in(2) {
            let time = self.rng.millis(20, 1500);
            self.push(to, Op::Compute(time));
        }
        if self.rng.one_in(2) {
            // The flooded rank waits for a third, which waits for the end of the flood.
            let third = self.anyone();
            for (from, to) in [(from, third), (third, to)] {
                self.context += 1;
                self.push(from, Op::send(to, self.context, 4));
                self.push(to, Op::Post(Pattern { source: Some(from), context: self.context, tag: None }));
                self.push(to, Op::Wait);
            }
        }
        let patterns = self.patterns(&letters, context, false);
        self.receive_each(to, &patterns);
    }

    fn exchange(&mut self, letters: &[Letter]) {
        let forgetful = self.rng.one_in(10);
        self.exchange_with(letters, forgetful);
    }

    fn exchange_with(&mut self, letters: &[Letter], forgetful: bool) {
        // A forgotten receive may never be matched, so nobody may wait for its acknowledgement.
        let synchronous = !forgetful && self.rng.one_in(3);
        for rank in self.active.clone() {
            let incoming: Vec<_> = letters.iter().copied().filter(|letter| letter.to == rank).collect();
            let mut later = self.patterns(&incoming, self.context, forgetful);
            let early = if self.rng.one_in(2) { self.rng.between(0, later.len()) } else { 0 };
            for pattern in later.drain(..early) {
                self.push(rank, Op::Post(pattern));
                if forgetful && self.rng.one_in(2) {
                    self.push(rank, Op::Forget);
                }
            }
            for letter in letters.iter().filter(|letter| letter.from == rank) {
                self.distract(rank);
                let synchronous = synchronous && self.rng.one_in(2);
                self.push(rank, letter.send(self.context, synchronous));
                if synchronous && self.rng.one_in(6) {
                    self.push(rank, Op::Forget);
                }
            }
            if self.rng.one_in(2) {
                self.receive_each(rank, &later);
            } else {
                later.into_iter().for_each(|pattern| self.push(rank, Op::Post(pattern)));
            }
            self.distract(rank);
            let how_many = self.rng.pick(&[HowMany::One, HowMany::Several, HowMany::All]);
            let blocking = self.rng.one_in(2);
            self.push(rank, Op::Complete { how_many, blocking });
        }
    }

    /// A receive for each letter, in an order in which each finds a message.
    fn patterns(&mut self, letters: &[Letter], context: u64, exact: bool) -> Vec<Pattern> {
        if exact || !self.rng.one_in(3) {
            return self.alike(letters, context, exact);
        }
        let mut letters = letters.to_vec();
        self.rng.shuffle(&mut letters);
        let mut patterns = Vec::new();
        let mut add = |source, tag| patterns.push(Pattern { source, context, tag });
        if self.rng.one_in(2) {
            // Wildcards take all of one tag, from under the receives that name their source.
            let tag = self.rng.below(3) as i32;
            letters.extract_if(.., |letter| letter.tag == tag).for_each(|_| add(None, Some(tag)));
        } else {
            letters
                .drain(..self.rng.between(0, letters.len()))
                .for_each(|it| add(Some(it.from), Some(it.tag)));
        }
        // Once a single source is left, it makes no difference whether a receive names it.
        let named = self.rng.between(0, letters.len());
        for (index, letter) in letters.iter().enumerate() {
            let is_alone = letters[index.min(named)..].iter().all(|other| other.from == letter.from);
            add((index < named || is_alone && self.rng.one_in(2)).then_some(letter.from), None);
        }
        patterns
    }

    /// All have the same wildcards, so any order will do.
    fn alike(&mut self, letters: &[Letter], context: u64, exact: bool) -> Vec<Pattern> {
        let (named, tagged) = (exact || self.rng.one_in(2), exact || self.rng.one_in(2));
        let pattern = |letter: &Letter| Pattern {
            source: named.then_some(letter.from),
            context,
            tag: tagged.then_some(letter.tag),
        };
        let mut patterns: Vec<_> = letters.iter().map(pattern).collect();
        self.rng.shuffle(&mut patterns);
        patterns
    }

    fn receive_each(&mut self, rank: Rank, patterns: &[Pattern]) {
        for &pattern in patterns {
            self.distract(rank);
            match self.rng.below(6) {
                0 => self.push(rank, Op::Probe { pattern, blocking: true }),
                1 => self.push(rank, Op::Probe { pattern, blocking: false }),
                2 => {
                    self.push(rank, Op::Post(pattern));
                    self.distract(rank);
                    self.push(rank, Op::Cancel);
                    continue;
                }
                _ => self.push(rank, Op::Post(pattern)),
            }
            if self.rng.one_in(16) {
                self.push(rank, Op::Peek { stray: true });
            }
            self.push(rank, Op::Wait);
        }
    }

    /// Sometimes adds something that leaves the open requests alone.
    fn distract(&mut self, rank: Rank) {
        match self.rng.below(28) {
            0 => self.push(rank, Op::Clock { coarse: false }),
            1 => self.push(rank, Op::Clock { coarse: true }),
            2 => self.push(rank, Op::Print(Destination::Stdout)),
            3 => self.push(rank, Op::Print(Destination::Stderr)),
            4 | 5 => {
                self.push(rank, Op::Glance(Pattern { source: None, context: self.context, tag: None }));
                if self.rng.one_in(2) {
                    self.push(rank, Op::Print(Destination::Stdout));
                }
            }
            6 => {
                let time = self.rng.micros(10, 1000 * self.pace);
                self.push(rank, Op::Compute(time));
            }
            7 if self.has_effects => self.push(rank, Op::Effect),
            8 => self.push(rank, Op::Peek { stray: false }),
            9 | 10 => {
                let readings = if self.rng.one_in(16) { 24 } else { 1 };
                (0..readings).for_each(|_| self.push(rank, Op::Peek { stray: false }));
            }
            _ => {}
        }
    }

    fn push(&mut self, rank: Rank, op: Op) {
        self.ops[rank as usize].push(op);
    }
}
