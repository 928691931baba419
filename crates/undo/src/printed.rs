//! Which bytes of a file the launcher has printed. Ranks may append to the same file, as to a batch job's log.
//!
//! A successor that looks for an append in doubt must not take those bytes for its own. The launcher writes this note beside
//! the ranks' claims, soon after each change of the file's length, so that printing never waits for the job directory.

use crate::identity::FileId;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

/// Earlier ones count as an outsider's.
const MOST_RANGES: usize = 1 << 14;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Printed {
    /// What the launcher prints from now on lands beyond this.
    pub file_len: u64,
    pub ranges: VecDeque<Range<u64>>,
}

impl Printed {
    pub fn name(file: FileId) -> String {
        format!("printed-{:x}", xxh3_64(&postcard::to_stdvec(&file).expect("a Vec has room")))
    }

    pub fn note_len(&mut self, len: u64) {
        self.file_len = len;
        // The file may have been emptied.
        while self.ranges.pop_back_if(|last| last.end > len).is_some() {}
    }

    pub fn add(&mut self, range: Range<u64>) {
        self.note_len(range.start);
        match self.ranges.back_mut().filter(|last| last.end == range.start) {
            Some(last) => last.end = range.end,
            None => self.ranges.push_back(range),
        }
        self.ranges.drain(..self.ranges.len().saturating_sub(MOST_RANGES));
    }

    pub fn encode(&self) -> Vec<u8> {
        let bytes = postcard::to_stdvec(self).expect("a Vec has room");
        [&xxh3_64(&bytes).to_le_bytes()[..], &bytes].concat()
    }

    /// `None` if it is just being written.
    pub fn decode(note: &[u8]) -> Option<Printed> {
        let (digest, bytes) = note.split_first_chunk()?;
        (u64::from_le_bytes(*digest) == xxh3_64(bytes)).then(|| postcard::from_bytes(bytes).ok())?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_has_what_was_printed_since_the_file_was_last_emptied_unless_it_is_torn() {
        let mut printed = Printed::default();
        [10..90, 0..5, 5..9, 12..20].into_iter().for_each(|range| printed.add(range));
        assert_eq!(printed.ranges, [0..9, 12..20]);
        let note = printed.encode();
        assert_eq!(Printed::decode(&note[..note.len() - 1]), None);
        assert_eq!(Printed::decode(&note), Some(printed));
    }
}
