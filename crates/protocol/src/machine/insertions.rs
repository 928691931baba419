//! Where the daemon has put receipts of its own among a rank's.
//!
//! A rank knows nothing of those, and counts only the bytes that it made itself. Carried receipts have such positions.

use crate::message::OwnEnd;
use std::collections::VecDeque;
use std::ops::Range;

/// Each with how many bytes the rank had made before it. The first stands for all that came before it, and is never dropped.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Insertions(VecDeque<(Range<u64>, u64)>);

impl Insertions {
    pub fn after(inherited: u64) -> Insertions {
        Insertions([(inherited..inherited, 0)].into())
    }

    pub fn push(&mut self, receipt: Range<u64>) {
        let made = self.own_end(receipt.start).made;
        self.0.push_back((receipt, made));
    }

    /// Of a copy of the log that ends at `end`.
    pub fn own_end(&self, end: u64) -> OwnEnd {
        let latest = self.0.partition_point(|(receipt, _)| receipt.start <= end).checked_sub(1);
        let Some((receipt, made)) = latest.map(|index| &self.0[index]) else { return OwnEnd::default() };
        match end.checked_sub(receipt.end) {
            Some(since) => OwnEnd { made: made + since, torn: 0 },
            None => OwnEnd { made: *made, torn: end - receipt.start },
        }
    }

    /// No position before `base` will be asked about.
    pub fn trim(&mut self, base: u64) {
        let before = self.0.partition_point(|(receipt, _)| receipt.start <= base);
        self.0.drain(..before.saturating_sub(1));
    }
}
