//! Regrow's protocol, free of clocks, sockets, threads and randomness.
#![forbid(unsafe_code)]

mod ids;
pub mod message;
pub mod roster;

pub use ids::*;
