//! How any machine knows that a quorum is alive, without talking to one.
//!
//! The leader counts up on each tick, and Raft deposes a leader that has lost its quorum. Every message
//! carries the highest count that its sender has seen.

use regrow_protocol::MachineId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Pulse {
    /// Compared first, so that a group that has not started the job never passes for the one that has.
    pub started: bool,
    pub term: u64,
    pub count: u64,
    pub leader: Option<MachineId>,
}

#[derive(Default)]
pub(crate) struct Contact {
    pub pulse: Pulse,
    /// Ticks since the pulse last rose.
    pub silence: u64,
}

impl Contact {
    pub fn hear(&mut self, pulse: Pulse) {
        if pulse > self.pulse {
            *self = Contact { pulse, silence: 0 };
        }
    }
}
