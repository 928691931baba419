//! Bytes that may need several frames, and count only once all have come.
//!
//! Carried receipts travel so, since a part of them may depend on the rest.

use crate::message::Part;
use std::collections::BTreeMap;

/// At least one part, each of up to `most` bytes.
pub fn parts(bytes: &[u8], most: u64) -> impl Iterator<Item = (Part, &[u8])> {
    let (len, digest) = (bytes.len() as u64, crate::crc(0, bytes));
    let part = move |at| (Part { at, len, digest }, &bytes[at as usize..len.min(at + most) as usize]);
    (0..len.max(1)).step_by(most as usize).map(part)
}

/// The parts that have come of the latest parcel from one sender.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Parcel {
    /// Its length and digest, which tell it from the one before.
    whole: (u64, u64),
    parts: BTreeMap<u64, Vec<u8>>,
}

impl Parcel {
    /// Gives the whole, if this completes it.
    pub fn add(&mut self, part: Part, body: &[u8]) -> Option<Vec<u8>> {
        if std::mem::replace(&mut self.whole, (part.len, part.digest)) != self.whole {
            self.parts.clear();
        }
        self.parts.insert(part.at, body.to_vec());
        let is_whole = self.parts.values().map(|part| part.len() as u64).sum::<u64>() == part.len;
        is_whole.then(|| Vec::from_iter(std::mem::take(self).parts.into_values()).concat())
    }
}
