//! Foresees the crash that will end the job, so that only that one costs the time to write a core file.
//!
//! Consensus judges crashes, but a rank that crashes is restarted where it is, so its daemon sees them all too.

use regrow_protocol::Rank;
use std::cell::RefCell;
use std::collections::BTreeMap;

thread_local! {
    /// The event loop's: the furthest that each rank has got before a death, and how often it has died there.
    static DEATHS: RefCell<BTreeMap<Rank, (u64, u32)>> = const { RefCell::new(BTreeMap::new()) };
}

pub fn note(rank: Rank, progress: u64) {
    DEATHS.with_borrow_mut(|deaths| match deaths.entry(rank).or_default() {
        (furthest, count) if progress <= *furthest => *count += u32::from(progress == *furthest),
        entry => *entry = (progress, 1),
    });
}

pub fn may_next_be_last(rank: Rank) -> bool {
    DEATHS.with_borrow(|deaths| {
        deaths.get(&rank).is_some_and(|(_, count)| count + 1 >= regrow_control::MOST_FAULTS)
    })
}
