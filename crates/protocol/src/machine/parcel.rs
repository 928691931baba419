//! Bytes that may need several frames, and count only once all have come.
//!
//! Carried receipts travel so, since a part of them may depend on the rest.

use super::{Context, Peer, World};
use crate::MachineId;
use crate::message::{Message, Part};
use std::collections::BTreeMap;

pub fn send(to: MachineId, bytes: &[u8], message: impl Fn(Part) -> Message, cx: &mut Context<impl World>) {
    let (len, digest) = (bytes.len() as u64, crc32fast::hash(bytes));
    let most = cx.config.limits.parcel;
    for at in (0..len.max(1)).step_by(most as usize) {
        let body = &bytes[at as usize..len.min(at + most) as usize];
        cx.world.send(Peer::Machine(to), &message(Part { at, len, digest }), body);
    }
}

/// The parts that have come of the latest parcel from one sender.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Parcel {
    digest: u32,
    parts: BTreeMap<u64, Vec<u8>>,
}

impl Parcel {
    /// Gives the whole, if this completes it.
    pub fn add(&mut self, part: Part, body: &[u8]) -> Option<Vec<u8>> {
        if std::mem::replace(&mut self.digest, part.digest) != part.digest {
            self.parts.clear();
        }
        self.parts.insert(part.at, body.to_vec());
        if self.parts.values().map(|part| part.len() as u64).sum::<u64>() < part.len {
            return None;
        }
        let whole = Vec::from_iter(std::mem::take(self).parts.into_values()).concat();
        (crc32fast::hash(&whole) == part.digest).then_some(whole)
    }
}
