//! Puts the first bytes of all doubles together, then the second bytes, and so on.
//!
//! Neighbours in a smooth field share their sign, exponent and first digits, which then make long runs.

use std::arch::x86_64::{__m128i, _mm_unpackhi_epi8, _mm_unpacklo_epi8};
use std::array::from_fn;
use std::mem::transmute;

/// Sixteen doubles, or sixteen bytes of each of the eight planes.
type Tile = [[u8; 16]; 8];

/// Both have the same length. Bytes after the last whole tile stay where they are.
pub fn shuffle(from: &[u8], to: &mut [u8]) {
    let tiles = from.as_chunks::<16>().0.as_chunks::<8>().0;
    let rows = to.as_chunks_mut::<16>().0;
    for (index, tile) in tiles.iter().enumerate() {
        for (plane, row) in interleave::<4>(*tile).into_iter().enumerate() {
            rows[plane * tiles.len() + index] = row;
        }
    }
    to[size_of_val(tiles)..].copy_from_slice(&from[size_of_val(tiles)..]);
}

pub fn unshuffle(from: &[u8], to: &mut [u8]) {
    let tiles = to.as_chunks_mut::<16>().0.as_chunks_mut::<8>().0;
    let (rows, count, end) = (from.as_chunks::<16>().0, tiles.len(), size_of_val(tiles));
    for (index, tile) in tiles.iter_mut().enumerate() {
        *tile = interleave::<3>(from_fn(|plane| rows[plane * count + index]));
    }
    to[end..].copy_from_slice(&from[end..]);
}

/// Each round interleaves the halves of the tile, which rotates the seven bits of every byte's index by one.
#[inline(always)]
fn interleave<const ROUNDS: usize>(tile: Tile) -> Tile {
    // SAFETY: any bits are valid for both types, and every x86-64 has these instructions.
    unsafe {
        let mut rows = transmute::<Tile, [__m128i; 8]>(tile);
        for _ in 0..ROUNDS {
            let low = |row: usize| _mm_unpacklo_epi8(rows[row], rows[row + 4]);
            let high = |row: usize| _mm_unpackhi_epi8(rows[row], rows[row + 4]);
            rows = [low(0), high(0), low(1), high(1), low(2), high(2), low(3), high(3)];
        }
        transmute::<[__m128i; 8], Tile>(rows)
    }
}
