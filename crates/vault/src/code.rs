//! The Reed-Solomon code of a checkpoint's shares.
//!
//! ```text
//!               share 0   share 1   share 2   share 3    share 4
//!   stripe 0:   block 0   block 1   block 2   parity 0   parity 1
//!   stripe 1:   block 3   block 4   (empty)   parity 0   parity 1
//!
//!   parity:     | length and CRC-32 of each block of the stripe | padding to 64 | the code |
//! ```
//!
//! Blocks are coded as they are stored, so parity is only as long as the longest of them after compression.
//! Whatever is decoded is checked against the table, which was made from the blocks themselves.

use crate::Failure;
use crate::block::{Blocks, Head, Shape};
use crate::caching_engine::CachingEngine;
use reed_solomon_simd::ReedSolomonEncoder;
use reed_solomon_simd::rate::{DefaultRateDecoder, RateDecoder};
use regrow_protocol::Share;

/// The library works on so many bytes at a time.
const UNIT: usize = 64;
/// So much of each block is encoded at once, which keeps the work in the first cache. The code is the same.
const SLICE: usize = 4096;
const ENTRY: usize = 8;
const ANY_CODE: &str = "the library has a code for every share that is valid";

/// A share is another machine's word.
pub fn is_valid(Share { index, data, parity }: Share) -> bool {
    data > 0 && parity > 0 && data.checked_add(parity).is_some_and(|all| index < all)
}

fn table_len(data: usize) -> usize {
    (data * ENTRY).next_multiple_of(UNIT)
}

/// The length of the parity of `data` blocks.
pub fn parity_len(data: usize, longest: usize) -> usize {
    table_len(data) + longest.max(1).next_multiple_of(UNIT)
}

fn entry(head: Head) -> [u8; ENTRY] {
    (head.len as u64 | u64::from(head.checksum) << 32).to_le_bytes()
}

fn padded<'a>(bytes: &'a [u8], len: usize, buffer: &'a mut Vec<u8>) -> &'a [u8] {
    if bytes.len() == len {
        return bytes;
    }
    bytes.clone_into(buffer);
    buffer.resize(len, 0);
    buffer
}

#[derive(Default)]
pub struct Encoder {
    library: Option<ReedSolomonEncoder>,
    padded: Vec<u8>,
}

impl Encoder {
    /// Replaces each of `parity` with that of the stripe.
    pub fn encode(&mut self, stripe: &[(Head, &[u8])], parity: &mut [Vec<u8>]) {
        let (data, longest) = (stripe.len(), stripe.iter().map(|(head, _)| head.len).max().unwrap_or(0));
        let len = parity_len(data, longest) - table_len(data);
        for block in &mut *parity {
            block.clear();
            block.reserve_exact(table_len(data) + len);
            block.extend(stripe.iter().flat_map(|&(head, _)| entry(head)));
            block.resize(table_len(data), 0);
        }
        let new = || ReedSolomonEncoder::new(data, parity.len(), SLICE).expect(ANY_CODE);
        let library = self.library.get_or_insert_with(new);
        for start in (0..len).step_by(SLICE) {
            let len = SLICE.min(len - start);
            library.reset(data, parity.len(), len).expect(ANY_CODE);
            for (_, bytes) in stripe {
                let slice = &bytes[bytes.len().min(start)..bytes.len().min(start + len)];
                library
                    .add_original_shard(padded(slice, len, &mut self.padded))
                    .expect("all have one length");
            }
            for (block, code) in parity.iter_mut().zip(library.encode().expect("it has all").recovery_iter())
            {
                block.extend_from_slice(code);
            }
        }
    }
}

/// A block that has been checked. Its buffer may be longer than it.
pub struct Owned {
    pub head: Head,
    pub buffer: Vec<u8>,
}

impl Owned {
    pub fn bytes(&self) -> &[u8] {
        &self.buffer[..self.head.len]
    }
}

/// At least `data` blocks of a stripe, each in its column.
#[derive(Default)]
pub struct Stripe {
    pub data: usize,
    pub blocks: Vec<Option<Owned>>,
}

fn present(blocks: &[Option<Owned>]) -> impl Iterator<Item = (usize, &[u8])> {
    blocks.iter().enumerate().filter_map(|(column, block)| Some((column, block.as_ref()?.bytes())))
}

#[derive(Default)]
pub struct Decoder {
    library: Option<DefaultRateDecoder<CachingEngine>>,
    padded: Vec<u8>,
}

impl Decoder {
    /// Makes the first `data` blocks.
    pub fn complete(&mut self, stripe: &mut Stripe) -> Result<(), Failure> {
        let (blocks, parity) = stripe.blocks.split_at_mut(stripe.data);
        if blocks.iter().all(Option::is_some) {
            return Ok(());
        }
        self.decode(blocks, parity).ok_or(Failure::Mismatched)
    }

    fn decode(&mut self, blocks: &mut [Option<Owned>], parity: &[Option<Owned>]) -> Option<()> {
        let start = table_len(blocks.len());
        let (table, code) = parity.iter().flatten().next()?.bytes().split_at_checked(start)?;
        if self.library.is_none() {
            let engine = CachingEngine::default();
            self.library = DefaultRateDecoder::new(blocks.len(), parity.len(), code.len(), engine, None).ok();
        }
        let library = self.library.as_mut()?;
        library.reset(blocks.len(), parity.len(), code.len()).ok()?;
        for (column, block) in present(blocks) {
            library.add_original_shard(column, padded(block, code.len(), &mut self.padded)).ok()?;
        }
        for (column, block) in present(parity) {
            library.add_recovery_shard(column, block.strip_prefix(table)?).ok()?;
        }
        let decoded = library.decode().ok()?;
        for (column, (block, &listed)) in blocks.iter_mut().zip(table.as_chunks().0).enumerate() {
            if block.is_none() {
                let len = u64::from_le_bytes(listed) as u32 as usize;
                let bytes = decoded.restored_original(column)?.get(..len)?;
                *block = Some(Owned { head: Head::of(bytes), buffer: bytes.to_vec() });
            }
            block.as_ref().filter(|block| entry(block.head) == listed)?;
        }
        Some(())
    }
}

/// One share, made from all the blocks of a checkpoint as they are stored.
pub struct ShareOf<'a> {
    whole: &'a mut dyn Blocks,
    shape: Shape,
    encoder: Encoder,
    stripe: Vec<Vec<u8>>,
}

impl ShareOf<'_> {
    pub fn new(whole: &mut dyn Blocks, share: Share) -> ShareOf<'_> {
        let shape = Shape { share: Some(share), ..whole.shape() };
        let stripe = vec![Vec::new(); usize::from(share.data + share.parity)];
        ShareOf { whole, shape, encoder: Encoder::default(), stripe }
    }
}

impl Blocks for ShareOf<'_> {
    fn shape(&self) -> Shape {
        self.shape
    }

    fn advance(&mut self, number: usize) -> Result<Head, Failure> {
        let ((data, _), column) = (self.shape.code(), self.shape.column());
        let (buffers, parity) = self.stripe.split_at_mut(data);
        let mut blocks = Vec::new();
        for (number, buffer) in (number * data..).zip(buffers) {
            let (head, bytes) = if self.shape.size(number) > 0 {
                self.whole.block(number)?
            } else {
                (Head::of(&[]), &[][..])
            };
            bytes.clone_into(buffer);
            blocks.push((head, &buffer[..]));
        }
        if column < data {
            return Ok(blocks[column].0);
        }
        self.encoder.encode(&blocks, parity);
        Ok(Head::of(&parity[column - data]))
    }

    fn bytes(&mut self, _: Head) -> Result<&[u8], Failure> {
        Ok(&self.stripe[self.shape.column()])
    }
}
