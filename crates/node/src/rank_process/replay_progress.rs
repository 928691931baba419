//! How far a restarted rank has come on its way to where its predecessor was.
//!
//! Receipts alone say little, since one forecast stands for any number of messages. Receivers know how much they were sent.

use regrow_protocol::Rank;
use std::collections::BTreeMap;

pub struct ReplayProgress {
    /// The bytes of the receipts that the rank inherited.
    receipts: u64,
    pub has_used_receipts: bool,
    /// The bytes that it has to write again, for each receiver that has said.
    repeats: BTreeMap<Rank, u64>,
}

impl ReplayProgress {
    pub fn new(receipts: u64) -> ReplayProgress {
        ReplayProgress { receipts, has_used_receipts: false, repeats: BTreeMap::new() }
    }

    pub fn expect(&mut self, to: Rank, len: u64) {
        let repeats = self.repeats.entry(to).or_default();
        *repeats = len.max(*repeats);
    }

    /// Whether the stream is yet to be compared with the first run, and so can have no lane.
    pub fn is_behind(&self, to: Rank, written: impl FnOnce() -> u64) -> bool {
        self.repeats.get(&to).is_some_and(|&len| written() <= len)
    }

    /// The lesser of the shares of its receipts and of its sends that it has replayed.
    pub fn percent(&self, receipts_left: Option<u64>, written: impl Fn(Rank) -> u64) -> u8 {
        let left = if self.has_used_receipts { 0 } else { receipts_left.unwrap_or(self.receipts) };
        let repeated = self.repeats.iter().map(|(&to, &len)| written(to).min(len)).sum();
        let shares =
            [(self.receipts.saturating_sub(left), self.receipts), (repeated, self.repeats.values().sum())];
        shares.into_iter().filter_map(|(done, all)| (100 * done).checked_div(all)).min().unwrap_or(0) as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replay_that_has_used_its_receipts_is_only_as_far_as_its_sends() {
        let mut progress = ReplayProgress::new(200);
        assert_eq!([None, Some(50)].map(|left| progress.percent(left, |_| 0)), [0, 75]);
        progress.has_used_receipts = true;
        progress.expect(1, 100);
        progress.expect(2, 900);
        assert_eq!([0, 50, 400, 2000].map(|len| progress.percent(Some(50), |_| len)), [0, 10, 50, 100]);
    }
}
