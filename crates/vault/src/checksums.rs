//! What a file is meant to hold, for those who read it after the vault has let go of it.

use std::fmt;
use std::ops::Range;

/// The bytes that each checksum is of, except the last.
const PIECE: u64 = 64 << 10;

/// The CRC-32 of each piece of a file, taken from bytes that were known to be right and never from the disk.
#[derive(Default)]
pub struct Checksums {
    pieces: Vec<u32>,
    len: u64,
}

impl Checksums {
    /// Takes the next bytes of the file.
    pub fn update(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let begun = self.len % PIECE;
            let so_far = self.pieces.pop_if(|_| begun > 0).unwrap_or(0);
            let (part, rest) = bytes.split_at(bytes.len().min((PIECE - begun) as usize));
            let mut hasher = crc32fast::Hasher::new_with_initial(so_far);
            hasher.update(part);
            self.pieces.push(hasher.finalize());
            (self.len, bytes) = (self.len + part.len() as u64, rest);
        }
    }

    /// Takes those of the next bytes. Those so far must end with a whole piece.
    pub(crate) fn append(&mut self, next: Checksums) {
        assert!(self.len.is_multiple_of(PIECE));
        self.pieces.extend(next.pieces);
        self.len += next.len;
    }

    /// How many bytes they are of.
    pub fn covered(&self) -> u64 {
        self.len
    }

    pub fn pieces(&self) -> impl Iterator<Item = (Range<u64>, u32)> {
        let ranges = (0..self.len).step_by(PIECE as usize).map(|start| start..self.len.min(start + PIECE));
        ranges.zip(self.pieces.iter().copied())
    }
}

impl fmt::Debug for Checksums {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "those of {} bytes", self.len)
    }
}
