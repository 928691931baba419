//! Counters that stand in for the commonest records: more bytes for a lane, more deliveries that were foreseen, and more receipts.
//!
//! A daemon that read a record for each message would take a core from a rank for too long. So the rank only adds to a
//! counter, and repeats the counter in the outbox before any record that must come after it. The daemon reads the counters,
//! then the outbox, and last takes what the counters had beyond that. It thus sees the same order as with a record for each.
//!
//! A counter is one word: what it counts at present, and the sum of all that was ever added to it.

use crate::receipt_ring::Total;
use crate::sync::AtomicU64;
use regrow_protocol::Rank;
use serde::{Deserialize, Serialize};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

/// Receivers share this many. It is a prime, so that the neighbours in a grid seldom meet in one.
const FOR_RECEIVERS: usize = if cfg!(loom) { 1 } else { 61 };
/// It is read last, and taken or repeated first. So the daemon never hears of a send before a receipt that it followed.
const FOR_RECEIPTS: usize = FOR_RECEIVERS + 1;
const COUNTERS: usize = FOR_RECEIPTS + 1;

#[repr(C, align(128))]
pub struct Counters([AtomicU64; COUNTERS]);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Counted {
    BytesFor(Rank),
    ForeseenDeliveries,
    /// Bytes in the [ring of receipts](crate::receipt_ring). It counts nothing else, so its other half is their checksum.
    Receipts,
}

/// The value of one counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    counter: u8,
    word: u64,
}

/// The rank's side.
#[derive(Default)]
pub struct Adder {
    /// A bit for each counter that has grown since it was last repeated.
    grown: u64,
}

/// The daemon's side.
pub struct Follower {
    sums: [u32; COUNTERS],
    /// What was read before the latest look at the outbox, and has yet to be taken.
    ahead: Vec<Reading>,
}

impl Default for Counters {
    fn default() -> Counters {
        Counters(std::array::from_fn(|_| AtomicU64::default()))
    }
}

impl Counters {
    /// For the rank.
    #[inline]
    pub fn receipts(&self) -> Total {
        Reading { counter: FOR_RECEIPTS as u8, word: self.0[FOR_RECEIPTS].load(Relaxed) }.total()
    }
}

impl Reading {
    /// For [`Counted::Receipts`].
    #[inline]
    pub fn total(self) -> Total {
        Total { len: self.word as u32, checksum: (self.word >> 32) as u32 }
    }
}

impl Counted {
    #[inline]
    fn counter_and_key(self) -> (usize, u32) {
        match self {
            Counted::BytesFor(rank) => (rank as usize % FOR_RECEIVERS, rank),
            Counted::ForeseenDeliveries => (FOR_RECEIVERS, 0),
            Counted::Receipts => (FOR_RECEIPTS, 0),
        }
    }
}

impl Adder {
    /// Adds nothing if the counter is in use for something else, and must first be repeated.
    #[inline]
    pub fn add(&mut self, counters: &Counters, counted: Counted, amount: u32) -> bool {
        let (counter, key) = counted.counter_and_key();
        let word = counters.0[counter].load(Relaxed);
        if self.grown >> counter & 1 == 1 && (word >> 32) as u32 != key {
            return false;
        }
        counters.0[counter]
            .store(u64::from(key) << 32 | u64::from(amount.wrapping_add(word as u32)), Release);
        self.grown |= 1 << counter;
        true
    }

    #[inline]
    pub fn set_receipts(&mut self, counters: &Counters, Total { len, checksum }: Total) {
        counters.0[FOR_RECEIPTS].store(u64::from(checksum) << 32 | u64::from(len), Release);
        self.grown |= 1 << FOR_RECEIPTS;
    }

    /// The next counter to repeat before a record, which may be one that concerns `only` one thing.
    #[inline]
    pub fn next_to_repeat(&mut self, counters: &Counters, only: Option<Counted>) -> Option<Reading> {
        let due = self.grown
            & only.map_or(u64::MAX, |counted| 1 << counted.counter_and_key().0 | 1 << FOR_RECEIPTS);
        let counter = due.checked_ilog2()? as u8;
        self.grown &= !(1 << counter);
        Some(Reading { counter, word: counters.0[usize::from(counter)].load(Relaxed) })
    }
}

impl Follower {
    pub fn new() -> Follower {
        Follower { sums: [0; COUNTERS], ahead: Vec::new() }
    }

    /// Call before a look at the outbox. Says whether any counter has grown.
    pub fn read(&mut self, counters: &Counters) -> bool {
        let readings =
            (0..).zip(&counters.0).map(|(counter, it)| Reading { counter, word: it.load(Acquire) });
        self.ahead.clear();
        self.ahead.extend(readings.filter(|it| it.word as u32 != self.sums[usize::from(it.counter)]));
        !self.ahead.is_empty()
    }

    /// Call once the outbox has no more.
    pub fn next_ahead(&mut self) -> Option<Reading> {
        self.ahead.pop()
    }

    /// What a reading adds to those before it.
    pub fn take(&mut self, Reading { counter, word }: Reading) -> Option<(Counted, u32)> {
        let sum = self.sums.get_mut(usize::from(counter))?;
        let amount = Some((word as u32).wrapping_sub(*sum)).filter(|amount| amount.cast_signed() > 0)?;
        *sum = word as u32;
        let counted = match usize::from(counter) {
            FOR_RECEIPTS => Counted::Receipts,
            FOR_RECEIVERS => Counted::ForeseenDeliveries,
            _ => Counted::BytesFor((word >> 32) as Rank),
        };
        Some((counted, amount))
    }
}

#[cfg(all(test, not(loom)))]
mod tests {
    use super::*;
    use Counted::BytesFor;

    #[test]
    fn what_is_both_read_and_repeated_counts_once_and_for_the_right_receiver() {
        let (counters, mut adder, mut follower) = (Counters::default(), Adder::default(), Follower::new());
        let rival = BytesFor(1 + FOR_RECEIVERS as Rank);
        assert!(adder.add(&counters, BytesFor(1), 10) && follower.read(&counters));
        assert!(adder.add(&counters, BytesFor(1), 5) && !adder.add(&counters, rival, 7));
        assert_eq!(adder.next_to_repeat(&counters, Some(BytesFor(2))), None);
        let repeated = adder.next_to_repeat(&counters, Some(rival)).unwrap();
        assert!(adder.add(&counters, rival, 7));

        assert_eq!(follower.take(repeated), Some((BytesFor(1), 15)));
        let stale = follower.next_ahead().unwrap();
        assert_eq!(follower.take(stale), None);
        assert!(follower.read(&counters));
        let fresh = follower.next_ahead().unwrap();
        assert_eq!(follower.take(fresh), Some((rival, 7)));
        assert!(!follower.read(&counters));
    }
}
