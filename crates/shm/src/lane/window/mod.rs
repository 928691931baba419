//! Windows: the part of a lane's memory that its sender writes by RDMA, and that its receivers only read.
//!
//! ```text
//! | reply | slot | slot | ... | overhang |        a slot: | stamp | record | stamp |
//! ```
//!
//! A lane begins on its socket. Its daemons then [arrange](Stage) a window, and the same [records](super::records) go on there,
//! in the same order. The bytes of a write land in any order, so the stamps only say when to look. The receiver copies the record,
//! and takes a tag that fails for "not yet". A stamp follows from the slot's position, so nothing is ever cleared.
//!
//! Receivers post nothing. What they would write on the socket they leave as the *reply*, which the sender reads when it needs to.
//! Each reply replaces the last, since credit and answers only grow. The sender prepares each slot in the same place of its own memory.

mod exposed;
mod reader;
mod writer;

pub use exposed::Exposed;
pub(super) use reader::Reader;
pub(super) use writer::Writer;

use super::memory::{RING, WIDE_RING};
use super::records::LONGEST_RECORD;
use crate::sync::{AtomicU32, AtomicU64};
use regrow_verbs::{Failure, Port, Ticket};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

/// A lane of payloads has the first and the wide one. An asker has one for each of its loggers.
pub const WINDOWS: usize = super::MOST_ASKED + 1;
pub const WIDE: usize = WINDOWS - 1;
/// All of a window is pinned, at both ends.
pub const NARROW_SIZE: usize = RING;
pub const WIDE_SIZE: usize = WIDE_RING;

const STAMP: usize = 8;
/// The sender's trial write lands just behind the reply.
const REPLY: usize = 1 << 10;
const FIRST_SLOT: usize = 4 << 10;

const fn slot_for(record: usize) -> usize {
    (STAMP + record + STAMP).next_multiple_of(64)
}

const fn stamp(position: u64) -> u64 {
    !position
}

/// Where a window lies in the room for all. No lane has both the wide one and more than one other.
pub(super) const fn place(index: usize) -> Range<usize> {
    if index == WIDE { RING..RING + WIDE_RING } else { index * RING..(index + 1) * RING }
}

/// Slots begin within this many bytes. The last may overhang, so none is ever split.
const fn capacity(index: usize) -> u64 {
    (place(index).end - place(index).start - FIRST_SLOT - slot_for(LONGEST_RECORD)) as u64
}

#[inline]
const fn offset(index: usize, position: u64) -> usize {
    FIRST_SLOT + if index == WIDE { position % capacity(WIDE) } else { position % capacity(0) } as usize
}

/// How far a window has got. The rank and the daemon take turns to move it on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// The daemon's first word to a sender.
    Offered(Port),
    /// The sender has a queue pair. Its daemon takes this to the receivers', and brings back the next.
    Asked(Ticket),
    Answered(Ticket),
    InUse,
    Failed(Failure),
}

/// What a lane's header has for each window.
#[repr(C, align(128))]
pub struct Window {
    /// On the receivers' machine: [`EXPECTED`] or [`OPEN`], how far slots have been taken, and one more than the latest reply said of that.
    state: AtomicU32,
    taken: AtomicU64,
    told: AtomicU64,
    /// On the sender's: counts the changes of its stage, and is odd during one.
    changes: AtomicU32,
    stage: [AtomicU64; 16],
}

const EXPECTED: u32 = 1;
const OPEN: u32 = 2;

impl Window {
    pub fn set_stage(&self, stage: &Stage) {
        let mut bytes = [0; 8 * 16];
        if postcard::to_slice(stage, &mut bytes).is_err() {
            // Only what the loader says can be so long.
            return self.set_stage(&Stage::Failed(Failure::NoLibrary("in a rank".into())));
        }
        self.changes.fetch_add(1, Acquire);
        self.stage
            .iter()
            .zip(bytes.as_chunks().0)
            .for_each(|(word, it)| word.store(u64::from_le_bytes(*it), Release));
        self.changes.fetch_add(1, Release);
    }

    pub fn stage(&self) -> Option<Stage> {
        let changes = Some(self.changes.load(Acquire)).filter(|&it| it > 0 && it.is_multiple_of(2))?;
        let words = self.stage.each_ref().map(|word| word.load(Acquire).to_le_bytes());
        postcard::from_bytes(words.as_flattened()).ok().filter(|_| self.changes.load(Relaxed) == changes)
    }
}
