//! The unit in which checkpoints are read, checked, sent and written.
//!
//! A block's checksum is computed where the checkpoint is first deposited. It travels with the
//! block, and is checked on every arrival and every read from disk. A block may be compressed there too. The
//! checksum is then of the compressed bytes, so nothing but a fetch has to expand them.

use crate::Failure;
use crate::message::Channel;
use regrow_transport::Bare;

/// Small enough to stay in a core's cache between its copies.
pub const BLOCK: usize = 128 << 10;

#[derive(Clone, Copy)]
pub struct Block<'a> {
    /// In the checkpoint, before any compression.
    pub offset: u64,
    /// They are compressed if they are fewer than were asked for.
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

/// Somewhere that a checkpoint comes from. Blocks are asked for in order.
pub trait Blocks {
    fn length(&self) -> u64;

    /// The block at `offset`, checked. It stands for exactly `size` bytes.
    fn block(&mut self, offset: u64, size: usize) -> Result<Block<'_>, Failure>;

    fn send_block(&mut self, offset: u64, size: usize, channel: &mut Channel) -> Result<(), Failure> {
        let Block { checksum, bytes, .. } = self.block(offset, size)?;
        channel.send_block(checksum, Bare::Memory(bytes))
    }

    /// Hands every block to `sink`, with the size that it stands for.
    fn pour(&mut self, mut sink: impl FnMut(Block<'_>, usize) -> Result<(), Failure>) -> Result<(), Failure> {
        each_block(self.length(), |offset, size| sink(self.block(offset, size)?, size))
    }
}

/// Gives `work` the offset and size of each block in turn.
pub fn each_block(
    length: u64,
    mut work: impl FnMut(u64, usize) -> Result<(), Failure>,
) -> Result<(), Failure> {
    (0..length)
        .step_by(BLOCK)
        .try_for_each(|offset| work(offset, (length - offset).min(BLOCK as u64) as usize))
}
