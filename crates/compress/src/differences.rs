//! Keeps of each double how far its bits are from the line through the two before it.
//!
//! In a smooth field that is a small number. Of each tile of sixteen, only the planes of bytes that are not all zero are kept,
//! after a byte that says which those are. Bytes after the last whole tile stay as they are.

use crate::shuffle::{Tile, from_planes, to_planes};
use std::array::from_fn;

const TILE: usize = size_of::<Tile>();

pub fn most_bytes(len: usize) -> usize {
    len + len / TILE
}

/// Gives the length of what it has put in `to`.
pub fn encode(from: &[u8], to: &mut [u8]) -> usize {
    let ((tiles, rest), mut words, mut end) = (from.as_chunks::<TILE>(), [0i64; 18], 0);
    for tile in tiles {
        words.copy_within(16.., 0);
        words[2..]
            .iter_mut()
            .zip(tile.as_chunks().0)
            .for_each(|(word, &bytes)| *word = i64::from_le_bytes(bytes));
        let errors: [_; 16] = from_fn(|at| {
            let error = words[at + 2].wrapping_sub(words[at + 1] << 1).wrapping_add(words[at]);
            // The sign goes to the lowest bit.
            (error << 1 ^ error >> 63).to_le_bytes()
        });
        let (kept, rows) = to[end..=end + TILE].split_first_mut().expect("it is not empty");
        let (rows, mut count) = (rows.as_chunks_mut().0, 0);
        *kept = 0;
        for (plane, row) in
            to_planes(from_fn(|at| errors.as_flattened().as_chunks().0[at])).into_iter().enumerate()
        {
            rows[count] = row;
            *kept |= u8::from(row != [0; 16]) << plane;
            count += usize::from(row != [0; 16]);
        }
        end += 1 + 16 * count;
    }
    to[end..][..rest.len()].copy_from_slice(rest);
    end + rest.len()
}

/// Fails unless `from` is just enough to fill `to`.
pub fn decode(mut from: &[u8], to: &mut [u8]) -> Option<()> {
    let ((tiles, rest), mut word, mut slope) = (to.as_chunks_mut::<TILE>(), 0u64, 0u64);
    for tile in tiles {
        let (kept, mut planes) = (*from.split_off_first()?, Tile::default());
        for (_, row) in planes.iter_mut().enumerate().filter(|(plane, _)| kept >> plane & 1 == 1) {
            row.copy_from_slice(from.split_off(..16)?);
        }
        let errors = from_planes(planes);
        for (bytes, &error) in tile.as_chunks_mut().0.iter_mut().zip(errors.as_flattened().as_chunks().0) {
            let error = u64::from_le_bytes(error);
            slope = slope.wrapping_add(error >> 1 ^ (error & 1).wrapping_neg());
            word = word.wrapping_add(slope);
            *bytes = word.to_le_bytes();
        }
    }
    (from.len() == rest.len()).then(|| rest.copy_from_slice(from))
}
