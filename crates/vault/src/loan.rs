//! A checkpoint's source, lent to one deposit.
//!
//! The deposits of one source share a [window](crate::window). So only the first to reach a block has to read it,
//! and the kernel sends one that is not compressed to the other vaults straight from the source's file.

use crate::block::{Block, Blocks};
use crate::message::Channel;
use crate::tails::{self, LEAST_SHARED, MOST_LISTED};
use crate::window::{Cursor, Prepared, Preparer};
use crate::{Failure, Source, Stretch, Tail};
use regrow_transport::Bare;
use std::sync::{Arc, Mutex};

/// It can be taken back at any moment, whatever its transfer is stuck in.
#[derive(Default)]
pub struct Loan {
    source: Mutex<Option<Arc<dyn Source>>>,
    cursor: Cursor,
    /// Empty if they are so short, or so many, that they are sent and stored with the rest.
    pub tails: Vec<Tail>,
    /// The bytes of the tails that are, and of the head.
    pub unshared: u64,
    /// The bytes before `tails`.
    length: u64,
}

impl Loan {
    pub fn of<'a>(source: Arc<dyn Source>, mut others: impl Iterator<Item = &'a Loan>) -> Loan {
        let bytes =
            tails::total(source.tails().iter().map(|tail| &tail.range)).expect("they are in the source");
        let (tails, unshared) = if bytes < LEAST_SHARED || source.tails().len() > MOST_LISTED {
            (Vec::new(), bytes)
        } else {
            (source.tails().to_vec(), 0)
        };
        let length = source.len() - (bytes - unshared);
        let unshared = unshared + source.head_len();
        let sibling = others.find(|other| other.source().is_ok_and(|it| Arc::ptr_eq(&it, &source)));
        let cursor = sibling.map_or_else(|| Cursor::first(length), |other| other.cursor.sibling());
        Loan { source: Mutex::new(Some(source)), cursor, tails, unshared, length }
    }

    pub fn take_back(&self) -> Option<Arc<dyn Source>> {
        self.cursor.leave();
        self.source.lock().unwrap().take()
    }

    pub fn is_taken_back(&self) -> bool {
        self.source.lock().unwrap().is_none()
    }

    /// All but the [`tails`](Self::tails).
    pub fn blocks(&self) -> Result<Borrowed<'_>, Failure> {
        Ok(Borrowed {
            loan: self,
            stretch: self.source()?.stretch(),
            preparer: self.cursor.preparer(),
            compressed: Arc::default(),
        })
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
}

/// Holds its source only while reading a block, and ends the loan when dropped.
pub struct Borrowed<'a> {
    loan: &'a Loan,
    stretch: Option<Stretch>,
    preparer: Preparer<'a>,
    compressed: Arc<[u8]>,
}

impl Blocks for Borrowed<'_> {
    fn length(&self) -> u64 {
        self.loan.length
    }

    fn block(&mut self, offset: u64, size: usize) -> Result<Block<'_>, Failure> {
        self.loan.source()?;
        let read = |buffer: &mut [u8], at| self.loan.read(buffer, at);
        match self.preparer.prepare(offset, size, read)? {
            Prepared::AsItIs { checksum } => {
                Ok(Block { offset, bytes: self.preparer.original(offset, size, read)?, checksum })
            }
            Prepared::Compressed { checksum, bytes } => {
                self.compressed = bytes;
                Ok(Block { offset, bytes: &self.compressed, checksum })
            }
        }
    }

    /// A checksum is of bytes that were read before any cancelling. If the file is reused while the
    /// kernel still has its pages to send, they no longer match, and the other vault refuses them.
    fn send_block(&mut self, offset: u64, size: usize, channel: &mut Channel) -> Result<(), Failure> {
        self.loan.source()?;
        let read = |buffer: &mut [u8], at| self.loan.read(buffer, at);
        match self.preparer.prepare(offset, size, read)? {
            Prepared::Compressed { checksum, bytes } => channel.send_block(checksum, Bare::Memory(&bytes)),
            Prepared::AsItIs { checksum } => match self.in_file(offset, size) {
                Some(bytes) => channel.send_block(checksum, bytes),
                None => {
                    channel.send_block(checksum, Bare::Memory(self.preparer.original(offset, size, read)?))
                }
            },
        }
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
