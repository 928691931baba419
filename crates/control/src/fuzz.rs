//! Feeds arbitrary bytes to the decoders of the control plane. See `regrow-fuzz-targets`.

use crate::consensus::RaftMessage;
use crate::message::{decode, encode};
use crate::swim::Swim;
use regrow_protocol::MachineId;

pub fn message(bytes: &[u8]) {
    if let Some((header, body)) = decode(bytes) {
        assert!(decode(&encode(&header, &body)).is_some());
    }
}

pub fn raft(bytes: &[u8]) {
    RaftMessage::decode(bytes);
}

pub fn gossip(bytes: &[u8]) {
    let mut swim = Swim::new(MachineId(1), (2..4).map(MachineId).collect(), 0);
    for packet in bytes.split(|&byte| byte == 0xfe) {
        swim.handle(packet);
        swim.tick();
    }
}
