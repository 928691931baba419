//! A checkpoint's source, lent to one deposit.
//!
//! The deposits of one source share its checksums. So only the first to reach a block has to read it,
//! and the kernel sends it to the other vaults straight from the source's file.

use crate::block::{BLOCK, Block, Blocks};
use crate::message::Channel;
use crate::tails::{self, LEAST_SHARED, MOST_LISTED};
use crate::{Failure, Source, Stretch, Tail};
use regrow_transport::Bare;
use std::sync::{Arc, Mutex, OnceLock};

type Checksums = Arc<[OnceLock<u32>]>;

/// It can be taken back at any moment, whatever its transfer is stuck in.
#[derive(Default)]
pub struct Loan {
    source: Mutex<Option<Arc<dyn Source>>>,
    checksums: Checksums,
    /// Empty if they are so short, or so many, that they are sent and stored with the rest.
    pub tails: Vec<Tail>,
    /// The bytes of the tails that are.
    pub unshared: u64,
    /// The bytes before `tails`.
    length: u64,
}

impl Loan {
    pub fn of<'a>(source: Arc<dyn Source>, mut others: impl Iterator<Item = &'a Loan>) -> Loan {
        let checksums = match others.find(|other| other.source().is_ok_and(|it| Arc::ptr_eq(&it, &source))) {
            Some(other) => Arc::clone(&other.checksums),
            None => (0..source.len().div_ceil(BLOCK as u64)).map(|_| OnceLock::new()).collect(),
        };
        let bytes =
            tails::total(source.tails().iter().map(|tail| &tail.range)).expect("they are in the source");
        let (tails, unshared) = if bytes < LEAST_SHARED || source.tails().len() > MOST_LISTED {
            (Vec::new(), bytes)
        } else {
            (source.tails().to_vec(), 0)
        };
        let length = source.len() - (bytes - unshared);
        Loan { source: Mutex::new(Some(source)), checksums, tails, unshared, length }
    }

    pub fn take_back(&self) -> Option<Arc<dyn Source>> {
        self.source.lock().unwrap().take()
    }

    pub fn is_taken_back(&self) -> bool {
        self.source.lock().unwrap().is_none()
    }

    /// All but the [`tails`](Self::tails).
    pub fn blocks(&self) -> Result<Borrowed<'_>, Failure> {
        Ok(Borrowed { loan: self, stretch: self.source()?.stretch(), buffer: Vec::new() })
    }

    pub fn read_tails(&self, buffer: &mut [u8], offset: u64) -> Result<(), Failure> {
        self.read(buffer, self.length + offset)
    }

    fn read(&self, buffer: &mut [u8], offset: u64) -> Result<(), Failure> {
        self.source()?.read_at(buffer, offset).map_err(Failure::Read)?;
        // Its owner may have begun to reuse the bytes as soon as it cancelled.
        self.source().map(drop)
    }

    fn source(&self) -> Result<Arc<dyn Source>, Failure> {
        self.source.lock().unwrap().clone().ok_or(Failure::Abandoned)
    }

    fn checksum(&self, offset: u64) -> &OnceLock<u32> {
        &self.checksums[offset as usize / BLOCK]
    }
}

/// Holds its source only while reading a block, and ends the loan when dropped.
pub struct Borrowed<'a> {
    loan: &'a Loan,
    stretch: Option<Stretch>,
    buffer: Vec<u8>,
}

impl Blocks for Borrowed<'_> {
    fn length(&self) -> u64 {
        self.loan.length
    }

    fn block(&mut self, offset: u64, size: usize) -> Result<Block<'_>, Failure> {
        self.buffer.resize(size, 0);
        self.loan.read(&mut self.buffer, offset)?;
        let known = self.loan.checksum(offset);
        let checksum = known.get().copied().unwrap_or_else(|| Block::new(offset, &self.buffer).checksum);
        let _ = known.set(checksum);
        Ok(Block { offset, bytes: &self.buffer, checksum })
    }

    /// A checksum is of bytes that were read before any cancelling. If the file is reused while the
    /// kernel still has its pages to send, they no longer match, and the other vault refuses them.
    fn send_block(&mut self, offset: u64, size: usize, channel: &mut Channel) -> Result<(), Failure> {
        self.loan.source()?;
        let checksum = match self.loan.checksum(offset).get() {
            Some(&known) if self.in_file(offset, size).is_some() => known,
            _ => self.block(offset, size)?.checksum,
        };
        channel.send_block(checksum, self.in_file(offset, size).unwrap_or(Bare::Memory(&self.buffer)))
    }
}

impl Borrowed<'_> {
    fn in_file(&self, offset: u64, len: usize) -> Option<Bare<'_>> {
        let Stretch { range, file } = self.stretch.as_ref()?;
        let is_within = range.start <= offset && offset + len as u64 <= range.end;
        is_within.then(|| Bare::File { file, offset: offset - range.start, len })
    }
}

impl Drop for Borrowed<'_> {
    fn drop(&mut self) {
        self.loan.take_back();
    }
}
