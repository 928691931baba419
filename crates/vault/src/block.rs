//! The unit in which checkpoints are read, checked, sent and written.
//!
//! A block's checksum is computed where the checkpoint is first deposited. It travels with the
//! block, and is checked on every arrival and every read from disk. A block may be compressed there too. The
//! checksum is then of the compressed bytes, so nothing but a fetch has to expand them.

use crate::Failure;
use crate::code::{self, Owned, Stripe};
use regrow_compress::at_least;
use regrow_protocol::Share;
use serde::{Deserialize, Serialize};

/// Small enough to stay in a core's cache between its copies.
pub const BLOCK: usize = 128 << 10;

/// Two blocks with the same digest are stored as the same bytes.
pub type Digest = [u8; 16];

/// What goes with the bytes of a block.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Head {
    /// It is compressed if this is less than its size.
    pub len: usize,
    pub checksum: u32,
    /// It is of the bytes only if they are likely to be [unchanged](crate::unchanged) next time, and otherwise just a name.
    pub digest: Option<Digest>,
}

impl Head {
    pub fn of(bytes: &[u8]) -> Head {
        Head { len: bytes.len(), checksum: crc32fast::hash(bytes), digest: None }
    }
}

/// Which blocks a copy has.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Shape {
    /// Of the checkpoint.
    pub length: u64,
    pub share: Option<Share>,
}

impl Shape {
    pub fn whole(length: u64) -> Shape {
        Shape { length, share: None }
    }

    /// How many blocks of the checkpoint make a stripe, and how many of parity go with them.
    /// A copy has one block for each stripe.
    pub fn code(self) -> (usize, usize) {
        self.share.map_or((1, 0), |share| (share.data.into(), share.parity.into()))
    }

    /// Which block of each stripe the copy has.
    pub fn column(self) -> usize {
        self.share.map_or(0, |share| share.index.into())
    }

    pub fn blocks(self) -> usize {
        self.length.div_ceil((self.code().0 * BLOCK) as u64) as usize
    }

    /// The size of the checkpoint's block with this number. Those beyond its end are empty.
    pub fn size(self, number: usize) -> usize {
        self.length.saturating_sub((number * BLOCK) as u64).min(BLOCK as u64) as usize
    }

    /// The most that one of the copy's blocks can take.
    pub fn longest_block(self) -> usize {
        let (data, _) = self.code();
        if self.column() < data { self.size(0) } else { code::parity_len(data, self.size(0)) }
    }

    /// The most that the copy can take.
    pub fn room(self) -> u64 {
        self.share.map_or(self.length, |_| (self.blocks() as u64).saturating_mul(self.longest_block() as u64))
    }
}

/// Somewhere that a copy comes from. Each block is advanced to in turn, and then used once.
pub trait Blocks: Send {
    fn shape(&self) -> Shape;

    /// Whether the block is the one with this digest. It is then passed over, in place of being advanced to.
    fn skip_if(&mut self, _number: usize, _digest: Digest) -> Result<bool, Failure> {
        Ok(false)
    }

    fn advance(&mut self, number: usize) -> Result<Head, Failure>;

    /// They have been checked.
    fn bytes(&mut self, head: Head) -> Result<&[u8], Failure>;

    /// Puts the bytes in `place`, with no copy on the way if it can.
    fn fill(&mut self, head: Head, place: &mut [u8]) -> Result<(), Failure> {
        self.bytes(head).map(|bytes| place.copy_from_slice(bytes))
    }

    /// Hands over the blocks from `number` on that are checked and decoded together. It may keep the buffers that `stripe` had.
    fn take_stripe(&mut self, number: usize, stripe: &mut Stripe) -> Result<(), Failure> {
        let mut buffer = stripe.blocks.pop().flatten().map(|block| block.buffer).unwrap_or_default();
        let head = self.advance(number)?;
        self.fill(head, at_least(&mut buffer, head.len))?;
        *stripe = Stripe { data: 1, blocks: vec![Some(Owned { head, buffer })] };
        Ok(())
    }

    /// Gives `None` for a block that has the digest which is listed for it.
    fn advance_if_changed(
        &mut self,
        number: usize,
        digests: &[Option<Digest>],
    ) -> Result<Option<Head>, Failure> {
        match digests.get(number) {
            Some(&Some(digest)) if self.skip_if(number, digest)? => Ok(None),
            _ => self.advance(number).map(Some),
        }
    }

    fn block(&mut self, number: usize) -> Result<(Head, &[u8]), Failure> {
        let head = self.advance(number)?;
        Ok((head, self.bytes(head)?))
    }
}
