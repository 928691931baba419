//! What protection has cost so far. Each total only grows, so a rate is a subtraction.

use crate::tuning::Tuning;
use crate::{Delays, Waits};
use regrow_protocol::message::Message;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// What one daemon reports of its machine as a whole.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Costs {
    /// The job's age when this was counted, by that machine's clock.
    pub age_ms: u64,
    /// Of all the ranks that have run under this daemon. A replay counts some of its own again.
    pub deliveries: u64,
    pub waits: Waits,
    pub sent: Sent,
    /// The copies of checkpoints that it has written to its store, and what they would have been without compression.
    pub stored_bytes: u64,
    pub stored_bytes_uncompressed: u64,
    /// From the writing of each receipt that holds sends, for the ranks on this machine.
    pub time_to_saved: Delays,
    /// The receipts that it keeps as a logger: now, and the most so far.
    pub logger_bytes: u64,
    pub most_logger_bytes: u64,
    #[serde(default)]
    pub tuning: Tuning,
    /// `None` without `--network verbs`.
    #[serde(default)]
    pub verbs: Option<VerbsUse>,
}

/// How the lanes from one machine to others go now.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerbsUse {
    /// Such as `mlx5_0:1`.
    pub port: Option<String>,
    pub lanes: u32,
    /// Those of them that have wide windows.
    pub wide_lanes: u32,
    /// Every lane begins there.
    pub lanes_on_tcp: u32,
    /// Why some will stay there for now.
    pub trouble: Option<String>,
}

/// The bytes that one daemon has sent to other machines, by kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sent {
    /// Those sent again for a replay count again.
    pub payloads: u64,
    /// With the answers that it has given as a logger.
    pub receipts: u64,
    /// Every other message of the protocol, flow control included.
    pub notices: u64,
    /// The two parts of the checkpoints that it has deposited or forwarded, after compression. Tails that a vault had already are not sent.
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
            Message::Receipts { .. }
            | Message::Saved { .. }
            | Message::Excerpt { .. }
            | Message::Carried { .. }
            | Message::Peers { .. }
            | Message::PeersSaved { .. }
            | Message::Gathered { .. } => &mut self.receipts,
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
