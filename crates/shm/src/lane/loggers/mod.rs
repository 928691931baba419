//! The real [logger lanes](regrow_protocol::lane::Asks).
//!
//! An ask is a [frame](super::frame) with its number in place of a position, and an answer is the same with no bytes.
//! A rank's lanes to its k-1 loggers are granted together, get the same bytes, and are retired together.

mod alarm;
mod answering;
mod asking;
#[cfg(feature = "fuzz")]
pub mod fuzz;
mod kept;
mod pacing;

pub use alarm::create as create_alarm;
pub(crate) use answering::AnsweringLane;
pub(crate) use asking::AskingLanes;
pub use kept::{CopiedAsks, KeptAsks};

use super::frame::Frame;

/// The most loggers that a rank asks. With more replicas than that allows, it has no logger lanes.
pub const MOST_ASKED: usize = 4;

fn numbered(number: u64, entries: &[u8]) -> Frame<'_> {
    Frame::new(0, number, entries)
}
