//! Collectives, built from ordinary logged messages.
//!
//! `calls`, `reductions` and `neighbor` check arguments and return a [`Plan`], which serves the blocking,
//! nonblocking and persistent forms alike. The other modules are algorithms. Which messages they send
//! depends on ranks, sizes and the job's first placement, never on timing, and every receive names its source.

mod all_to_all;
mod blocks;
pub mod calls;
mod hierarchy;
mod link;
pub mod neighbor;
mod parting;
mod plan;
mod reduce;
pub mod reductions;
mod relay;
mod rooted;
mod shares;
mod spread;

pub use all_to_all::exchange_bytes;
pub use hierarchy::Hierarchy;
pub use link::{Channel, Link};
pub use parting::{part, parting_addresses};
pub use plan::{Plan, run};
pub use spread::{allgather_bytes, barrier, broadcast, highest, swap_between_groups};

/// How many peers a rank hears from at once, when it must hear from many.
const WINDOW: usize = 16;

/// How many groups pool what they know in one round. A round's messages to one machine share a write, so
/// a few more of them cost far less than another round.
const RADIX: usize = 8;

/// 1, 2, 4 and so on, below `limit`.
fn powers_of_two_below(limit: usize) -> impl DoubleEndedIterator<Item = usize> {
    (0..limit.next_power_of_two().trailing_zeros()).map(|exponent| 1 << exponent)
}
