//! The main thread's readings in a parallel region of OpenMP.
//!
//! There timing may decide its share of the work, and so how often it reads a clock. So receipts say which glances were taken
//! in a region. Replay passes over those that it does not need, and lets the clock run if it needs more.
//!
//! Readings outside regions are always the recorded ones, since they may have left the rank. So the clock stops at the one that
//! directly follows the region. The time of an added reading is thus lost to some interval, so each leaves a doubt.

use regrow_protocol::receipt::{Call, GLANCE_BITS};
pub use regrow_threads::order::regions::is_in_region;

/// The numbers from here on are kept for readings outside a region.
const MOST_INSIDE: u64 = GLANCE_BITS + 1 - 8192;

/// Whether the next glance has the `latest` number again, so that no count of them overflows into that of another call.
/// Each in a region has a receipt, so their order tells them apart.
pub fn shares_number(latest: Call) -> bool {
    latest & GLANCE_BITS >= MOST_INSIDE && is_in_region()
}
