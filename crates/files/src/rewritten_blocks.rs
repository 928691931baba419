//! Classic netCDF reads its header and its last block again for each record, and moves all its data for each new variable.
//! So a rank holds the pages that it has lately read of files which it writes, and applies its writes to them.
//!
//! Replay comes to the same pages. They need not be what the file holds, since a receipt refers to them only if the read found that.

use super::table::Inode;
use std::collections::BTreeMap;
use std::ops::Range;

const MOST_FILES: usize = 16;
const PAGE: u64 = 4096;
const MOST_PAGES: usize = (12 << 20) / PAGE as usize;

#[derive(Default)]
struct Page {
    /// As far as the last byte that is known.
    bytes: Vec<u8>,
    /// The number of the latest read that had room for any of it.
    read: u64,
}

#[derive(Default)]
pub struct RewrittenBlocks {
    written_files: Vec<Inode>,
    /// By their files and their numbers there.
    pages: BTreeMap<(Inode, u64), Page>,
    reads: u64,
}

fn numbers(start: u64, len: usize) -> Range<u64> {
    start / PAGE..(start + len as u64).div_ceil(PAGE)
}

/// Where page `number` and the `len` bytes at `start` overlap: within that page, and within those bytes.
fn overlap(number: u64, start: u64, len: usize) -> [Range<usize>; 2] {
    let (first, end) = (start.max(number * PAGE), (start + len as u64).min((number + 1) * PAGE));
    [number * PAGE, start].map(|base| (first - base) as usize..(end - base) as usize)
}

impl RewrittenBlocks {
    /// The parts of that range, in order. `None` for one that is not held.
    fn parts(
        &self,
        file: Inode,
        start: u64,
        len: usize,
    ) -> impl Iterator<Item = (Option<&[u8]>, Range<usize>)> {
        numbers(start, len).map(move |number| {
            let [in_page, in_range] = overlap(number, start, len);
            (self.pages.get(&(file, number)).and_then(|page| page.bytes.get(in_page)), in_range)
        })
    }

    pub fn has(&self, file: Inode, start: u64, bytes: &[u8]) -> bool {
        self.parts(file, start, bytes.len()).all(|(held, range)| held == Some(&bytes[range]))
    }

    /// Says whether it had enough to fill `buffer`.
    pub fn fill(&self, file: Inode, start: u64, buffer: &mut [u8]) -> bool {
        self.parts(file, start, buffer.len())
            .all(|(held, range)| held.map(|held| buffer[range].copy_from_slice(held)).is_some())
    }

    /// Live and in replay.
    pub fn note_write(&mut self, file: Inode, start: u64, bytes: &[u8]) {
        if !self.written_files.contains(&file) {
            self.written_files.truncate(MOST_FILES - 1);
            self.written_files.insert(0, file);
        }
        let Range { start: first, end } = numbers(start, bytes.len());
        for (&(_, number), page) in self.pages.range_mut((file, first)..(file, end)) {
            let [in_page, in_range] = overlap(number, start, bytes.len());
            if page.bytes.len() < in_page.end {
                page.bytes.reserve_exact(PAGE as usize - page.bytes.len());
                page.bytes.resize(in_page.end, 0);
            }
            page.bytes[in_page].copy_from_slice(&bytes[in_range]);
        }
    }

    /// Likewise. The program had `room` for at least these `bytes`, so later writes are held as far as that.
    pub fn note_read(&mut self, file: Inode, start: u64, bytes: &[u8], room: usize) {
        if bytes.is_empty() || !self.written_files.contains(&file) {
            return;
        }
        self.reads += 1;
        numbers(start, room)
            .for_each(|number| self.pages.entry((file, number)).or_default().read = self.reads);
        self.note_write(file, start, bytes);
        if self.pages.len() > MOST_PAGES {
            // A quarter goes at once, so that few reads pay for the search.
            let mut reads = Vec::from_iter(self.pages.values().map(|page| page.read));
            let (_, &mut last, _) = reads.select_nth_unstable(self.pages.len() - MOST_PAGES * 3 / 4);
            self.pages.retain(|_, page| page.read > last);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: Inode = (1, 1);

    #[test]
    fn a_block_follows_the_writes_to_its_file_as_far_as_the_pages_of_its_room() {
        let (mut blocks, start) = (RewrittenBlocks::default(), PAGE - 2);
        blocks.note_write(FILE, 0, b"-");
        blocks.note_read(FILE, start, b"aaaa", 8);
        blocks.note_write(FILE, start - 2, b"bbb");
        blocks.note_write(FILE, start + 3, b"dd");
        blocks.note_write((2, 2), start, b"other");
        let mut held = [0; 5];
        assert!(
            blocks.fill(FILE, start, &mut held)
                && &held == b"baadd"
                && !blocks.fill(FILE, start, &mut [0; 6])
        );
        assert_eq!([b"baadd", b"baaad"].map(|it| blocks.has(FILE, start, it)), [true, false]);
        blocks.note_write(FILE, 2 * PAGE - 2, b"eee");
        assert_eq!([&b"ee"[..], b"eee"].map(|it| blocks.has(FILE, 2 * PAGE - 2, it)), [true, false]);
    }

    #[test]
    fn no_input_is_held_and_a_header_that_is_read_again_outlasts_the_other_blocks() {
        let mut blocks = RewrittenBlocks::default();
        blocks.note_read(FILE, 0, b"input", 8);
        assert!(blocks.pages.is_empty());
        blocks.note_write(FILE, 0, b"-");
        for record in 1..100 {
            blocks.note_read(FILE, 0, b"header", 1 << 20);
            blocks.note_read(FILE, record << 21, b"tail", 2 << 20);
            assert!(blocks.has(FILE, 0, b"header") && blocks.pages.len() <= MOST_PAGES);
        }
    }

    #[test]
    fn a_file_that_is_moved_in_small_blocks_is_held_whole() {
        let (mut blocks, starts) = (RewrittenBlocks::default(), (0..1000).map(|block| block << 13));
        blocks.note_write(FILE, 0, b"-");
        starts.clone().rev().for_each(|start| blocks.note_read(FILE, start, &[1; 8192], 8192));
        blocks.note_write(FILE, 0, &vec![2; 1000 << 13]);
        assert!(starts.into_iter().all(|start| blocks.has(FILE, start, &[2; 8192])));
    }
}
