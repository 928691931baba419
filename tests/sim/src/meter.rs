//! Counts what each machine sends and receives, and to whom.

use crate::env::Packet;
use crate::network::{Node, end};
use regrow_protocol::message::Message;
use std::collections::BTreeSet;

pub struct Meter {
    /// Indexed by node.
    pub machines: Vec<Traffic>,
    scratch: Vec<u8>,
}

/// Sizes are before sealing and framing. What a machine says to itself, or to the console, is left out.
#[derive(Clone, Debug, Default)]
pub struct Traffic {
    pub payloads: u64,
    /// All that the data path sends, but for the bodies of payloads.
    pub protocol: Flow,
    /// The pieces on lanes to other machines, and the bytes of carried receipts ahead of them.
    pub lanes: Flow,
    /// These are part of `protocol`.
    pub gathers: Flow,
    pub sweeps: Flow,
    pub detours: Flow,
    pub control_sent: Flow,
    pub control_received: Flow,
    pub checkpoints_sent: u64,
    pub checkpoints_received: u64,
    /// Those that it has sent anything to.
    pub peers: BTreeSet<Node>,
    pub connections: BTreeSet<(Channel, Node)>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Flow {
    pub messages: u64,
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Channel {
    Data,
    Vault,
    Control,
}

impl Flow {
    fn add(&mut self, bytes: usize) {
        self.messages += 1;
        self.bytes += bytes as u64;
    }
}

impl Meter {
    pub fn new(machines: usize) -> Meter {
        Meter { machines: vec![Traffic::default(); machines], scratch: Vec::new() }
    }

    pub fn count_packet(&mut self, packet: &Packet) {
        let Some((from, to)) = end(packet.from).zip(end(packet.to)).filter(|(from, to)| from != to) else {
            return;
        };
        self.scratch.clear();
        packet.message.encode(&mut self.scratch);
        let is_payload = matches!(packet.message, Message::Payload { .. });
        let sender = &mut self.machines[from];
        sender.payloads += u64::from(is_payload);
        let len = self.scratch.len() + if is_payload { 0 } else { packet.body.len() };
        sender.protocol.add(len);
        match packet.message {
            Message::Gather { .. } | Message::Gathered { .. } => sender.gathers.add(len),
            Message::Sweep { .. } | Message::Swept { .. } => sender.sweeps.add(len),
            Message::Detour { .. } => sender.detours.add(len),
            _ => {}
        }
        self.connect(Channel::Data, from, to);
    }

    pub fn count_lane_piece(&mut self, from: Node, carried: usize) {
        self.machines[from].payloads += 1;
        self.machines[from].lanes.add(carried);
    }

    pub fn count_control(&mut self, from: Node, to: Node, bytes: usize, is_frame: bool) {
        self.machines[from].control_sent.add(bytes);
        self.machines[to].control_received.add(bytes);
        self.machines[from].peers.insert(to);
        if is_frame {
            self.connect(Channel::Control, from, to);
        }
    }

    pub fn count_checkpoint(&mut self, from: Node, to: Node, bytes: u64) {
        self.machines[from].checkpoints_sent += bytes;
        self.machines[to].checkpoints_received += bytes;
        self.connect(Channel::Vault, from, to);
    }

    fn connect(&mut self, channel: Channel, from: Node, to: Node) {
        for (one, other) in [(from, to), (to, from)] {
            self.machines[one].peers.insert(other);
            self.machines[one].connections.insert((channel, other));
        }
    }
}
