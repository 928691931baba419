//! A checkpoint's source, lent to one deposit.
//!
//! The deposits of one source share a [window](crate::window). So only the first to reach a block has to read it,
//! and the kernel sends one that is not compressed to the other vaults straight from the source's file.

use crate::block::{Blocks, Digest, Head, Shape};
use crate::message::Channel;
use crate::preparer::{Body, History, Preparer, Profile, Seat};
use crate::tails::{self, LEAST_SHARED, MOST_LISTED};
use crate::window::Cursor;
use crate::{Failure, Source, Stretch, Tail};
use regrow_compress::at_least;
use regrow_protocol::Share;
use regrow_transport::Bare;
use std::sync::{Arc, Mutex};

/// It can be taken back at any moment, whatever its transfer is stuck in.
pub struct Loan {
    source: Mutex<Option<Arc<dyn Source>>>,
    seat: Seat,
    /// Empty for a share, and if they are so short or so many that they are sent and stored with the rest.
    pub tails: Vec<Tail>,
    /// The bytes of the tails that are, and of the head.
    pub unshared: u64,
}

impl Loan {
    /// `history` is that of the rank's last checkpoint, and is replaced unless one of `others` has the same source.
    pub fn of<'a>(
        source: Arc<dyn Source>,
        share: Option<Share>,
        others: impl Iterator<Item = &'a Loan>,
        history: &mut History,
        is_frugal: bool,
    ) -> Loan {
        let bytes =
            tails::total(source.tails().iter().map(|tail| &tail.range)).expect("they are in the source");
        let tails_at =
            (bytes >= LEAST_SHARED && source.tails().len() <= MOST_LISTED).then(|| source.len() - bytes);
        let (shape, tails, unshared) = match tails_at {
            Some(length) if share.is_none() => (Shape::whole(length), source.tails().to_vec(), 0),
            _ => (Shape { length: source.len(), share }, Vec::new(), bytes),
        };
        let (data, parity) = shape.code();
        let unshared = (unshared + source.head_len()) / data as u64;

        let is_sibling = |other: &&Loan| other.source().is_ok_and(|it| Arc::ptr_eq(&it, &source));
        let siblings: Vec<&Seat> = others.filter(is_sibling).map(|other| &other.seat).collect();
        let new = || Arc::new(Profile::new(source.len(), tails_at, Arc::clone(history)));
        let profile = siblings.first().map_or_else(new, |seat| Arc::clone(&seat.profile));
        *history = Arc::clone(&profile.history);
        let alike = siblings.iter().find(|seat| seat.shape.code() == shape.code());
        let cursor =
            alike.map_or_else(|| Cursor::first(data + parity, is_frugal), |seat| seat.cursor.sibling());
        Loan { source: Mutex::new(Some(source)), seat: Seat { shape, profile, cursor }, tails, unshared }
    }

    pub fn leave_window(&self) {
        self.seat.cursor.leave();
    }

    pub fn take_back(&self) -> Option<Arc<dyn Source>> {
        self.leave_window();
        self.source.lock().unwrap().take()
    }

    pub fn is_taken_back(&self) -> bool {
        self.source.lock().unwrap().is_none()
    }

    /// All but the [`tails`](Self::tails).
    pub fn blocks(&self) -> Result<Borrowed<'_>, Failure> {
        let stretch = self.source()?.stretch();
        let in_file = stretch.as_ref().map_or(0..0, |stretch| stretch.range.clone());
        Ok(Borrowed {
            loan: self,
            stretch,
            preparer: Preparer::new(&self.seat, in_file, &|buffer, at| self.read(buffer, at))?,
            buffer: Vec::new(),
        })
    }

    pub fn read_tails(&self, buffer: &mut [u8], offset: u64) -> Result<(), Failure> {
        self.read(buffer, self.seat.shape.length + offset)
    }

    fn read(&self, buffer: &mut [u8], offset: u64) -> Result<(), Failure> {
        if !buffer.is_empty() {
            self.source()?.read_at(buffer, offset).map_err(Failure::Read)?;
        }
        // Its owner may have begun to reuse the bytes as soon as it cancelled.
        self.source().map(drop)
    }

    fn source(&self) -> Result<Arc<dyn Source>, Failure> {
        self.source.lock().unwrap().clone().ok_or(Failure::Abandoned)
    }
}

/// Holds its source only while reading a block.
pub struct Borrowed<'a> {
    loan: &'a Loan,
    stretch: Option<Stretch>,
    preparer: Preparer<'a>,
    buffer: Vec<u8>,
}

impl Blocks for Borrowed<'_> {
    fn shape(&self) -> Shape {
        self.loan.seat.shape
    }

    fn skip_if(&mut self, number: usize, digest: Digest) -> Result<bool, Failure> {
        self.loan.source()?;
        Ok(self.preparer.digest(number, &|buffer, at| self.loan.read(buffer, at))? == Some(digest))
    }

    fn advance(&mut self, number: usize) -> Result<Head, Failure> {
        self.loan.source()?;
        self.preparer.pack(number, &|buffer, at| self.loan.read(buffer, at))
    }

    fn bytes(&mut self, head: Head) -> Result<&[u8], Failure> {
        match self.preparer.body() {
            Body::Memory(bytes) => Ok(bytes),
            Body::Source(offset) => {
                let place = at_least(&mut self.buffer, head.len);
                self.loan.read(place, offset).map(|()| &*place)
            }
        }
    }

    fn fill(&mut self, head: Head, place: &mut [u8]) -> Result<(), Failure> {
        match self.preparer.body() {
            Body::Source(offset) => self.loan.read(place, offset),
            Body::Memory(_) => self.bytes(head).map(|bytes| place.copy_from_slice(bytes)),
        }
    }

    /// A checksum is of bytes that were read before any cancelling. If the file is reused while the
    /// kernel still has its pages to send, they no longer match, and the other vault refuses them.
    fn send(&mut self, head: Head, channel: &mut Channel) -> Result<(), Failure> {
        if let (Body::Source(offset), Some(Stretch { range, file })) = (self.preparer.body(), &self.stretch)
            && head.len > 0
        {
            return channel
                .send_block(head, Bare::File { file, offset: offset - range.start, len: head.len });
        }
        channel.send_block(head, Bare::Memory(self.bytes(head)?))
    }
}
