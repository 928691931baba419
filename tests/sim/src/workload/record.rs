//! A program's own account of what it has sent, received and printed.

use regrow_protocol::rank::Pattern;
use regrow_protocol::{Mark, Rank};

/// What a message was, to the program that sent or received it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Letter {
    pub peer: Rank,
    pub context: u64,
    pub tag: i32,
    pub payload: Mark,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Received {
    /// Still open, or forgotten.
    Unseen,
    Cancelled,
    Letter(Letter),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Record {
    pub state: u64,
    pub steps: u64,
    pub sent: Vec<Letter>,
    /// In the order of posting.
    pub receives: Vec<(Pattern, Received)>,
    /// One-sided messages, in the order of serving.
    pub served: Vec<Letter>,
    pub stdout: Vec<u8>,
    pub stderr: Vec<u8>,
}
