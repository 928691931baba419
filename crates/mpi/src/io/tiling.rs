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

/// What decides how some bytes of a view are best moved.
pub struct Outline {
    pub len: u64,
    pub stretches: u64,
    /// Whether each byte lies beyond the one before it, and within what a file can hold.
    pub is_rising: bool,
    /// From the first byte's offset to the end of the last.
    pub span: Range<u64>,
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

    /// The offset of `position`. One that no file can have comes out as one that the system refuses.
    pub fn locate(&self, position: u64) -> u64 {
        if self.is_empty() { self.start as u64 } else { self.run_from(position, 1, &mut 0).offset as u64 }
    }

    /// The longest run that begins at `position`, of at most `most` bytes. `index` is where to look for it first.
    fn run_from(&self, position: u64, most: u64, index: &mut usize) -> Run {
        let (tile, in_tile) = (position / self.size, position % self.size);
        if self.runs.get(*index).is_none_or(|&(first, _)| first != in_tile) {
            *index = self.runs.partition_point(|&(first, _)| first <= in_tile) - 1;
        }
        let (first, run) = self.runs[*index];
        *index += 1;
        let whole = run.len as u64;
        let (block, in_block) = ((in_tile - first) / whole, (in_tile - first) % whole);
        let offset = i128::from(self.start)
            + i128::from(tile) * i128::from(self.extent)
            + i128::from(run.offset + block as i64 * run.stride + in_block as i64);
        // Tiles of one block make one run.
        let (stride, times) =
            if whole == self.size { (self.extent, u64::MAX) } else { (run.stride, run.times as u64 - block) };
        let (len, times) = if stride == whole as i64 {
            (most.min(whole.saturating_mul(times) - in_block), 1)
        } else if in_block > 0 || most < whole {
            (most.min(whole - in_block), 1)
        } else {
            (whole, times.min(most / whole))
        };
        let offset = i64::try_from(offset).ok().filter(|offset| *offset >= 0).unwrap_or(i64::MIN);
        Run { offset, len: len as usize, stride, times: times as usize }
    }

    /// The runs of the file that hold `positions`, in order.
    pub fn runs(&self, mut positions: Range<u64>) -> impl Iterator<Item = Run> {
        let mut index = 0;
        std::iter::from_fn(move || {
            let most = Some(positions.end - positions.start).filter(|&most| most > 0)?;
            let run = self.run_from(positions.start, most, &mut index);
            positions.start += (run.len * run.times) as u64;
            Some(run)
        })
    }

    /// The longest stretches of the file that hold `positions`, in order, as offsets and lengths.
    pub fn stretches(&self, positions: Range<u64>) -> impl Iterator<Item = (u64, usize)> {
        let blocks = |run: Run| {
            (0..run.times as i64)
                .map(move |at| (run.offset.saturating_add(at.saturating_mul(run.stride)) as u64, run.len))
        };
        let mut blocks = self.runs(positions).flat_map(blocks).peekable();
        std::iter::from_fn(move || {
            let (offset, mut len) = blocks.next()?;
            while let Some((_, more)) = blocks.next_if(|next| next.0 == offset.saturating_add(len as u64)) {
                len += more;
            }
            Some((offset, len))
        })
    }

    /// `None` if there are no `positions`.
    pub fn outline(&self, positions: Range<u64>) -> Option<Outline> {
        let (len, start) = (positions.end - positions.start, self.locate(positions.start));
        let (mut end, mut stretches, mut is_rising) = (None, 0, true);
        for Run { offset, len, stride, times } in self.runs(positions) {
            let offset = i128::from(offset);
            is_rising &= offset >= end.unwrap_or(0) && (times == 1 || stride >= len as i64);
            stretches += times as u64 - u64::from(end == Some(offset));
            end = Some(offset + (times as i128 - 1) * i128::from(stride) + len as i128);
        }
        let end = end?;
        Some(Outline {
            len,
            stretches,
            is_rising: is_rising && end <= i64::MAX.into(),
            span: start..end as u64,
        })
    }

    /// The first item of `unit` bytes that starts at or beyond `offset`.
    pub fn first_item_from(&self, offset: u64, unit: u64) -> u64 {
        self.first_from(offset, 0..if self.is_empty() { 0 } else { i64::MAX as u64 / unit }, unit)
    }

    /// The same among `items`, which must rise. It is their end if there is none.
    pub fn first_from(&self, offset: u64, items: Range<u64>, unit: u64) -> u64 {
        let Range { start: mut low, end: mut high } = items;
        while low < high {
            let middle = low.midpoint(high);
            if self.locate(middle * unit) < offset { low = middle + 1 } else { high = middle }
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
            let outline = tiling.outline(from as u64..(from + len) as u64);
            let span = (len > 0).then(|| offset_of(from)..offset_of(from + len - 1) + 1);
            let expected = span.map(|span| (span, stretches.len() as u64, true));
            prop_assert_eq!(outline.map(|it| (it.span, it.stretches, it.is_rising)), expected);
            prop_assert_eq!(tiling.first_item_from(offset_of(from) + 1, 1), from as u64 + 1);
        }
    }
}
