//! Regrow's protocol, free of clocks, sockets, threads and randomness.
//!
//! It has two halves. [`rank`] runs inside each rank, and matches messages, makes receipts and
//! replays them. [`machine`] runs in each daemon, and saves receipts, ships payloads, stores
//! checkpoints and recovers ranks. The library, the daemon and the simulator drive the same code.
#![forbid(unsafe_code)]

pub mod carry;
pub mod durability;
mod first_placement;
pub mod forecast;
pub mod halt;
mod ids;
pub mod lane;
pub mod lateness;
pub mod machine;
pub mod message;
pub mod rank;
pub mod receipt;
pub mod roster;
mod shares;
pub mod short_receipt;

pub use first_placement::FirstPlacement;
pub use ids::*;
pub use shares::{Copies, CopyId, Holder, Share, redundancy};
