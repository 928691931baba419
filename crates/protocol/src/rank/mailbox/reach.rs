//! How far into a source's stream a forecast reaches.
//!
//! A forecast gives no sequence number. So a restarted rank that followed a false one could wait, and keep all that the
//! source sends, for as long as that source kept sending something else. A message therefore fits its forecast only if it
//! is not far beyond those that the program has taken. Only the program's own calls move that limit, and never back. So
//! replay, where it needs a message, has a limit that is as high as any predecessor's was when it matched that message.

use crate::{ORIGIN, Rank};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Reach {
    /// How many messages of each source the program has waited for, or served.
    collected: Vec<u64>,
    /// How many receives it has posted and not waited for, and the most that there have been.
    open: u64,
    most_open: u64,
    /// How many messages that have no receive a foreseen one may overtake.
    pub slack: u64,
}

impl Reach {
    pub fn new(slack: u64) -> Reach {
        Reach { collected: Vec::new(), open: 0, most_open: 0, slack }
    }

    #[inline]
    pub fn note_posted(&mut self) {
        self.open += 1;
        self.most_open = self.most_open.max(self.open);
    }

    /// A receive that was cancelled has no source.
    #[inline]
    pub fn note_collected(&mut self, source: Option<Rank>) {
        self.open -= 1;
        source.into_iter().for_each(|source| self.note_taken(source));
    }

    /// The program has had a message, with or without a receive.
    #[inline]
    pub fn note_taken(&mut self, source: Rank) {
        let source = source as usize;
        if self.collected.len() <= source {
            self.collected.resize(source + 1, 0);
        }
        self.collected[source] += 1;
    }

    pub fn most_open(&self) -> u64 {
        self.most_open
    }

    #[inline(always)]
    pub fn includes(&self, source: Rank, sequence: u64) -> bool {
        sequence - ORIGIN < self.collected.get(source as usize).unwrap_or(&0) + self.most_open + self.slack
    }
}
