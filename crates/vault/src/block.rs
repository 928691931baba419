//! The unit in which checkpoints are read, checked, sent and written.
//!
//! A block's checksum is computed once, where the checkpoint is first deposited. It travels with the
//! block, and is checked on every arrival and every read from disk.

use crate::Failure;

pub const BLOCK: usize = 1 << 20;

#[derive(Clone, Copy)]
pub struct Block<'a> {
    pub offset: u64,
    pub bytes: &'a [u8],
    pub checksum: u32,
}

impl<'a> Block<'a> {
    /// The checksum covers the offset, so that the right bytes in the wrong place are wrong.
    pub fn new(offset: u64, bytes: &'a [u8]) -> Block<'a> {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&offset.to_le_bytes());
        hasher.update(bytes);
        Block { offset, bytes, checksum: hasher.finalize() }
    }
}

/// Somewhere that a checkpoint comes from.
pub trait Blocks {
    fn length(&self) -> u64;

    /// The block at `offset`, checked, and of exactly `size` bytes. Blocks are asked for in order.
    fn block(&mut self, offset: u64, size: usize) -> Result<Block<'_>, Failure>;

    /// Hands every block to `sink`.
    fn pour(&mut self, mut sink: impl FnMut(Block<'_>) -> Result<(), Failure>) -> Result<(), Failure> {
        let length = self.length();
        (0..length)
            .step_by(BLOCK)
            .try_for_each(|offset| sink(self.block(offset, (length - offset).min(BLOCK as u64) as usize)?))
    }
}
