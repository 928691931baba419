//! What protection has cost so far. Each counter only grows, so a rate is a subtraction.

use regrow_protocol::message::Message;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The bytes that one daemon has sent to other machines, by kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sent {
    /// Those sent again for a replay count again.
    pub payloads: u64,
    /// With the answers that it has given as a logger.
    pub receipts: u64,
    /// Every other message of the protocol, flow control included.
    pub notices: u64,
    /// The two parts of the checkpoints that it has begun to deposit.
    pub images: u64,
    pub tails: u64,
}

/// How long one incarnation of a rank has stood still for its captures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pauses {
    pub count: u64,
    pub total_us: u64,
    pub longest_us: u64,
}

impl Sent {
    /// `len` is that of the whole frame.
    pub fn count(&mut self, message: &Message, len: usize) {
        *match message {
            Message::Payload { .. } => &mut self.payloads,
            Message::Receipts { .. } | Message::Saved { .. } | Message::Excerpt { .. } => &mut self.receipts,
            _ => &mut self.notices,
        } += len as u64;
    }
}

impl Pauses {
    /// The length comes from memory that the program can overwrite, so it may be anything.
    pub fn add(&mut self, pause: Duration) {
        let us = pause.as_micros().try_into().unwrap_or(u64::MAX);
        self.count += 1;
        self.total_us = self.total_us.saturating_add(us);
        self.longest_us = self.longest_us.max(us);
    }
}
