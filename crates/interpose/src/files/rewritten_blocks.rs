//! Classic netCDF reads its header and its last block again for each record, and on a file server those are a MiB each.
//! So a rank holds the latest blocks that it has read of files which it writes, and applies its writes to them.
//!
//! Replay comes to the same blocks. They need not be what the file holds, since a receipt refers to one only if the read found that.

use super::table::Inode;

const MOST_FILES: usize = 16;
/// How many are held, and their room in all.
const MOST_BLOCKS: (usize, usize) = (32, 12 << 20);

struct Block {
    file: Inode,
    start: u64,
    bytes: Vec<u8>,
    /// How much the program asked for, and so how far writes may lengthen it.
    room: usize,
}

impl Block {
    fn at(&self, file: Inode, start: u64, len: usize) -> Option<&[u8]> {
        self.bytes.get(start.checked_sub(self.start).filter(|_| file == self.file)? as usize..)?.get(..len)
    }

    fn apply(&mut self, start: u64, bytes: &[u8]) {
        let (first, end) =
            (start.max(self.start), (start + bytes.len() as u64).min(self.start + self.room as u64));
        let at = (first - self.start) as usize;
        if first < end && at <= self.bytes.len() {
            let new = &bytes[(first - start) as usize..(end - start) as usize];
            let (within, beyond) = new.split_at(new.len().min(self.bytes.len() - at));
            self.bytes[at..][..within.len()].copy_from_slice(within);
            self.bytes.extend_from_slice(beyond);
        }
    }
}

#[derive(Default)]
pub struct RewrittenBlocks {
    written_files: Vec<Inode>,
    /// The one that was read last is last.
    all: Vec<Block>,
}

impl RewrittenBlocks {
    pub fn find(&self, file: Inode, start: u64, len: usize) -> Option<&[u8]> {
        self.all.iter().rev().find_map(|block| block.at(file, start, len))
    }

    /// Live and in replay.
    pub fn note_write(&mut self, file: Inode, start: u64, bytes: &[u8]) {
        if !self.written_files.contains(&file) {
            self.written_files.truncate(MOST_FILES - 1);
            self.written_files.insert(0, file);
        }
        self.all.iter_mut().filter(|block| block.file == file).for_each(|block| block.apply(start, bytes));
    }

    /// Likewise. The program had `room` for at least these `bytes`.
    pub fn note_read(&mut self, file: Inode, start: u64, bytes: &[u8], room: usize) {
        if bytes.is_empty() || !self.written_files.contains(&file) {
            return;
        }
        self.note_write(file, start, bytes);
        match self.all.iter().rposition(|block| block.at(file, start, bytes.len()).is_some()) {
            Some(index) => self.all[index..].rotate_left(1),
            None => self.all.push(Block { file, start, bytes: bytes.to_vec(), room }),
        }
        while self.all.len() > MOST_BLOCKS.0
            || self.all.iter().map(|it| it.room).sum::<usize>() > MOST_BLOCKS.1
        {
            self.all.remove(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: Inode = (1, 1);

    #[test]
    fn a_block_follows_the_writes_to_its_file_as_far_as_its_room_and_never_across_a_gap() {
        let mut blocks = RewrittenBlocks::default();
        blocks.note_write(FILE, 0, b"-");
        blocks.note_read(FILE, 10, b"aaaa", 8);
        for (start, bytes) in [(8, "bbb"), (15, "c"), (13, "dd")] {
            blocks.note_write(FILE, start, bytes.as_bytes());
        }
        blocks.note_write((2, 2), 10, b"other");
        assert_eq!([5, 6].map(|len| blocks.find(FILE, 10, len)), [Some(&b"baadd"[..]), None]);
        blocks.note_write(FILE, 15, b"eeeee");
        assert_eq!([4, 5].map(|len| blocks.find(FILE, 14, len)), [Some(&b"deee"[..]), None]);
    }

    #[test]
    fn no_input_is_held_and_a_header_that_is_read_again_outlasts_the_other_blocks() {
        let mut blocks = RewrittenBlocks::default();
        blocks.note_read(FILE, 0, b"input", 8);
        assert!(blocks.all.is_empty());
        blocks.note_write(FILE, 0, b"-");
        for record in 1..100 {
            blocks.note_read(FILE, 0, b"header", 1 << 20);
            blocks.note_read(FILE, record << 21, b"tail", 2 << 20);
            assert!(blocks.find(FILE, 0, 6).is_some() && blocks.all.len() <= 6);
        }
    }
}
