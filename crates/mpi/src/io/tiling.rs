//! Where in a file each byte of a view is. The file type is repeated for ever, and its bytes are counted:
//!
//! ```text
//!  offset    0     start       + extent    + 2 extents
//!  file      |.....|##..##.....|##..##.....|##..##.....|
//!  position         01  23      45  67      89  ..
//! ```

use std::ops::{ControlFlow, Range};

use crate::datatype::{Run, Shape};

pub struct Tiling {
    start: i64,
    extent: i64,
    /// The bytes of one tile that belong to the view.
    size: u64,
    /// One tile's runs, each with the position of its first byte.
    runs: Vec<(u64, Run)>,
}

impl Tiling {
    pub fn new(start: i64, filetype: &Shape) -> Self {
        let (mut runs, mut size) = (Vec::new(), 0);
        let _ = filetype.layout.each_run(0, 1, 0, &mut |run| {
            runs.push((size, run));
            size += (run.len * run.times) as u64;
            ControlFlow::Continue(())
        });
        Self { start, extent: filetype.extent(), size, runs }
    }

    pub fn is_empty(&self) -> bool {
        self.size == 0
    }

    /// The offset of `position`, and how many bytes from there on are adjacent at least. An offset that
    /// no file can have comes out as one that the system refuses.
    pub fn locate(&self, position: u64) -> (u64, u64) {
        if self.is_empty() {
            return (self.start as u64, u64::MAX);
        }
        let (tile, in_tile) = (position / self.size, position % self.size);
        let (first, run) = self.runs[self.runs.partition_point(|&(first, _)| first <= in_tile) - 1];
        let len = run.len as u64;
        let (block, in_block) = ((in_tile - first) / len, (in_tile - first) % len);
        let offset = i128::from(self.start)
            + i128::from(tile) * i128::from(self.extent)
            + i128::from(run.offset + block as i64 * run.stride + in_block as i64);
        let has_no_holes = len == self.size && len as i64 == self.extent;
        (u64::try_from(offset).unwrap_or(u64::MAX), if has_no_holes { u64::MAX } else { len - in_block })
    }

    /// The longest stretches of the file that hold `positions`, in order, as offsets and lengths.
    pub fn stretches(&self, mut positions: Range<u64>) -> impl Iterator<Item = (u64, usize)> {
        std::iter::from_fn(move || {
            let (offset, mut len) = (self.locate(positions.start).0, 0);
            while !positions.is_empty() {
                let (next, adjacent) = self.locate(positions.start);
                if next != offset.saturating_add(len) {
                    break;
                }
                let taken = adjacent.min(positions.end - positions.start);
                len += taken;
                positions.start += taken;
            }
            (len > 0).then_some((offset, len as usize))
        })
    }

    /// The first item of `unit` bytes that starts at or beyond `offset`.
    pub fn first_item_from(&self, offset: u64, unit: u64) -> u64 {
        let (mut low, mut high) = (0, if self.is_empty() { 0 } else { i64::MAX as u64 / unit });
        while low < high {
            let middle = low.midpoint(high);
            if self.locate(middle * unit).0 < offset { low = middle + 1 } else { high = middle }
        }
        low
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::datatype::Element;

    proptest! {
        #[test]
        fn stretches_are_the_views_bytes_with_neighbours_joined(
            blocks in prop::collection::vec((0..3_usize, 1..4_usize, 0..3_usize, 1..4_usize), 1..4),
            (start, padding, from, len) in (0..9_usize, 0..3_usize, 0..60_usize, 0..60_usize),
        ) {
            let (mut parts, mut tile, mut end) = (Vec::new(), Vec::new(), 0);
            for (gap, len, hole, times) in blocks {
                let block = Shape::of(Element::Byte).contiguous(len).unwrap();
                parts.push(block.repeated(times, (len + hole) as i64).unwrap().shifted((end + gap) as i64));
                tile.extend((0..len * times).map(|byte| end + gap + byte + byte / len * hole));
                end = tile[tile.len() - 1] + 1;
            }
            let extent = end + padding;
            let tiling = Tiling::new(start as i64, &Shape::joined(&parts).resized(0, extent as i64));
            let offset_of = |position| (start + position / tile.len() * extent + tile[position % tile.len()]) as u64;

            let stretches: Vec<_> = tiling.stretches(from as u64..(from + len) as u64).collect();
            let bytes = stretches.iter().flat_map(|&(offset, len)| offset..offset + len as u64);
            prop_assert!(bytes.eq((from..from + len).map(offset_of)));
            prop_assert!(stretches.windows(2).all(|pair| pair[0].0 + (pair[0].1 as u64) < pair[1].0));
            prop_assert_eq!(tiling.first_item_from(offset_of(from) + 1, 1), from as u64 + 1);
        }
    }
}
