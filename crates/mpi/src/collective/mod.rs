//! Collectives, built from ordinary logged messages.
//!
//! `calls`, `reductions` and `neighbor` check arguments and return a [`Plan`], which serves the blocking,
//! nonblocking and persistent forms alike. The other modules are algorithms. Which messages they send
//! depends on ranks and sizes alone, never on timing or placement, and every receive names its source.

mod all_to_all;
mod blocks;
pub mod calls;
mod link;
pub mod neighbor;
mod plan;
mod reduce;
pub mod reductions;
mod relay;
mod rooted;
mod spread;

pub use all_to_all::exchange_bytes;
pub use link::{Channel, Link};
pub use plan::{Plan, run};
pub use spread::{allgather_bytes, broadcast, highest, swap_between_groups};

/// How many peers a rank hears from at once, when it must hear from many.
const WINDOW: usize = 16;

/// How many members pool what they know in one round of a barrier or a short allreduce. A round's messages
/// to one machine share a write, so a few more of them cost far less than another round. A power of two.
const RADIX: usize = 8;

/// 1, 2, 4 and so on, below `limit`.
fn powers_of_two_below(limit: usize) -> impl DoubleEndedIterator<Item = usize> {
    (0..limit.next_power_of_two().trailing_zeros()).map(|exponent| 1 << exponent)
}
