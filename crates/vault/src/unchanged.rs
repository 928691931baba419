//! A block that has not changed since a rank's last checkpoint is not sent again, and soon not written again either.
//!
//! ```text
//!   copy 1:  own file  | a | B | C | d |
//!   copy 2:  own file  | e | f |     segment  | B | C |     B and C were copied within the store
//!   copy 3:  own file  | g | h |     the same segment
//! ```
//!
//! A vault begins a deposit with the digests of the blocks that it has, and the sender leaves out those that match. So
//! the sender needs to remember nothing. A copy's own file is soon written over, and so is shared only with its *revisions*:
//! the same capture with other tails.

use crate::Failure;
use crate::block::{Blocks, Digest};
use crate::block_writer::BlockWriter;
use crate::copy::{Entry, Reading, Synced};
use crate::stored_file::StoredFile;
use std::sync::Arc;

/// Less than one block in so many is not worth looking for, nor a file of its own.
const FEW: usize = 16;

/// The digests that a vault with this copy offers.
pub fn offer(earlier: &Synced) -> Option<Vec<Option<Digest>>> {
    let digests: Vec<_> = earlier.entries.iter().map(|entry| entry.digest).collect();
    let are_many = digests.iter().flatten().count() > digests.len() / FEW;
    (are_many && !earlier.is_in_doubt() && earlier.files.iter().all(|file| file.seems_sound()))
        .then_some(digests)
}

/// How a new copy gets the blocks that it was not sent.
#[derive(Default)]
pub struct Inheritance {
    /// The segments that it has in common with the earlier copy.
    pub segments: Vec<Arc<StoredFile>>,
    /// The numbers of the blocks that have to be copied.
    pub to_copy: Vec<usize>,
    /// Their bytes, if they are to be a new segment. Otherwise they go to the end of the copy's own file.
    pub segment_len: Option<u64>,
}

impl Inheritance {
    /// Fills in the entries of the blocks that stay where they are. A segment is kept only while three quarters of it
    /// are needed, which bounds the room that is wasted.
    pub fn new(earlier: &Synced, is_revision: bool, entries: &mut [Option<Entry>]) -> Inheritance {
        let len = |entry: &Entry| earlier.files[entry.file].index.head(entry.number).len as u64;
        let mut needed = vec![0; earlier.files.len()];
        for (_, old) in entries.iter().zip(&earlier.entries).filter(|(new, _)| new.is_none()) {
            needed[old.file] += len(old);
        }
        let (mut inheritance, mut places) = (Inheritance::default(), vec![None; needed.len()]);
        for (old, segment) in earlier.files.iter().enumerate().skip(usize::from(!is_revision)) {
            if needed[old] > segment.index.end() / 4 * 3 {
                inheritance.segments.push(Arc::clone(segment));
                places[old] = Some(inheritance.segments.len());
            }
        }
        for (number, (new, old)) in entries.iter_mut().zip(&earlier.entries).enumerate() {
            *new = new.or(places[old.file].map(|file| Entry { file, ..*old }));
            if new.is_none() {
                inheritance.to_copy.push(number);
            }
        }
        let bytes = inheritance.to_copy.iter().map(|&number| len(&earlier.entries[number])).sum();
        inheritance.segment_len = (inheritance.to_copy.len() > entries.len() / FEW).then_some(bytes);
        inheritance
    }

    /// Fills in the other entries. `writer` is that of the new copy's file with the number `file`.
    pub fn copy(
        &self,
        mut earlier: Reading,
        writer: &mut BlockWriter,
        file: usize,
        entries: &mut [Option<Entry>],
    ) -> Result<(), Failure> {
        self.to_copy.iter().try_for_each(|&number| {
            let head = earlier.advance_without_tails(number)?;
            entries[number] = Some(Entry { file, number: writer.blocks(), digest: head.digest });
            writer.append(head, |place| earlier.fill(head, place))
        })
    }
}
