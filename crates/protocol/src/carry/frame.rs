//! What a lane carries ahead of a payload.
//!
//! ```text
//! 0                  2               6
//! | sender's machine | sender's rack | entries ...
//! ```

use super::{Entry, Holder, Malformed};

pub(super) const HEADER: usize = 6;

pub(super) fn begin(sender: Holder, frame: &mut Vec<u8>) {
    frame.clear();
    frame.extend_from_slice(&sender.machine.to_le_bytes());
    frame.extend_from_slice(&sender.rack.to_le_bytes());
}

/// Its sender, and its list of entries.
#[inline]
pub(super) fn split(frame: &[u8]) -> Result<(Holder, &[u8]), Malformed> {
    let (machine, rest) = frame.split_first_chunk().ok_or(Malformed)?;
    let (rack, list) = rest.split_first_chunk().ok_or(Malformed)?;
    Ok((Holder { machine: u16::from_le_bytes(*machine), rack: u32::from_le_bytes(*rack) }, list))
}

/// Each entry in a frame, up to the first that is malformed. An empty frame has none.
pub fn entries_of(frame: &[u8]) -> impl Iterator<Item = Result<Entry<'_>, Malformed>> {
    Entry::all(frame.get(HEADER..).unwrap_or_default())
}
