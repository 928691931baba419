//! Which bytes of a block some rank reads or writes.

use std::ops::Range;

use fixedbitset::{Block, FixedBitSet};

use crate::datatype::Run;

const BITS: usize = Block::BITS as usize;

pub struct Coverage(FixedBitSet);

impl Coverage {
    pub fn new(len: usize, runs: impl Iterator<Item = Run>) -> Self {
        let mut bits = FixedBitSet::with_capacity(len);
        runs.flat_map(pieces).for_each(|piece| bits.insert_range(piece));
        Self(bits)
    }

    /// The covered stretches, in order. Those with at most `widest_gap` between them count as one.
    pub fn stretches(&self, widest_gap: usize) -> impl Iterator<Item = Range<usize>> {
        let mut next = self.find(true, 0);
        std::iter::from_fn(move || {
            let start = next?;
            loop {
                let end = self.find(false, next?).unwrap_or(self.0.len());
                next = self.find(true, end);
                if next.is_none_or(|next| next - end > widest_gap) {
                    return Some(start..end);
                }
            }
        })
    }

    fn find(&self, is_covered: bool, from: usize) -> Option<usize> {
        let mut mask = Block::MAX << (from % BITS);
        self.0.as_slice().iter().enumerate().skip(from / BITS).find_map(|(index, &word)| {
            let wanted = if is_covered { word } else { !word } & std::mem::replace(&mut mask, Block::MAX);
            (wanted != 0).then(|| index * BITS + wanted.trailing_zeros() as usize)
        })
    }
}

/// The bytes of a run that rises from an offset within a block.
pub fn pieces(run: Run) -> impl Iterator<Item = Range<usize>> {
    (0..run.times).map(move |index| {
        let start = run.offset as usize + index * run.stride as usize;
        start..start + run.len
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn stretches_hold_the_covered_bytes_and_only_the_narrow_gaps(
            runs in prop::collection::vec((0..200_i64, 1..70_usize, 0..9_i64, 1..4_usize), 1..5),
            widest_gap in 0..4_usize,
        ) {
            let runs = runs.iter().map(|&(offset, len, gap, times)| Run { offset, len, stride: len as i64 + gap, times });
            let bytes = std::collections::BTreeSet::from_iter(runs.clone().flat_map(pieces).flatten());
            let bytes = Vec::from_iter(bytes);
            let expected = bytes.chunk_by(|a, b| b - a - 1 <= widest_gap).map(|it| it[0]..it[it.len() - 1] + 1);
            let coverage = Coverage::new(bytes[bytes.len() - 1] + 1, runs);
            prop_assert_eq!(Vec::from_iter(coverage.stretches(widest_gap)), Vec::from_iter(expected));
        }
    }
}
