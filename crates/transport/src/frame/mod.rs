//! Frames, built and checked in place in the buffers that sockets write from and read into.
//!
//! ```text
//! | length: u32 | its check: u32 | payload | CRC-32 of all that: u32 |      with `--no-encrypt`
//! | length: u32 | its check: u32 | encrypted payload | tag: 16 |            by default
//! ```
//!
//! The length has a check of its own, since a reader that believed a damaged one would wait for bytes that never come.
//!
//! Encryption is AES-256-GCM, with one key for each direction. The nonce counts frames, so one that
//! is dropped, repeated or moved fails like one that is altered.

mod bare;

use crate::socket::moved;
use crate::{Error, Frame, Loan};
use regrow_cipher::Key;
use ring::hmac;
use std::io::{IoSlice, Read, Write};
use std::ops::Range;

const HEADER: usize = 8;

/// What an idle buffer may keep. A machine can have a thousand of each kind.
const SMALL: usize = 4 << 10;

/// The most to read at once, unless one frame is longer. It is a peer's turn among the others.
const TURN: usize = 256 << 10;

/// The kernel takes 1,024 parts in one write, and each loan makes two.
const MOST_LOANS: usize = 511;

/// AES-GCM's margin shrinks with the data under one key, and a link carries petabytes in a long run.
const BYTES_PER_KEY: u64 = 1 << 34;

/// What protects the frames that go one way.
pub(crate) enum Protection {
    Checksum,
    Cipher(Box<Cipher>),
}

pub(crate) struct Cipher {
    chain: hmac::Key,
    key: Key,
    frames: u64,
    bytes: u64,
}

impl Cipher {
    fn new(secret: &[u8]) -> Cipher {
        let chain = hmac::Key::new(hmac::HMAC_SHA256, secret);
        let key =
            Key::new(hmac::sign(&chain, b"frames").as_ref().try_into().expect("SHA-256 gives 32 bytes"));
        Cipher { chain, key, frames: 0, bytes: 0 }
    }

    /// Both ends count the same frames, so they move to the next key without a word.
    fn next_nonce(&mut self, length: usize) -> u64 {
        if self.bytes >= BYTES_PER_KEY {
            *self = Cipher::new(hmac::sign(&self.chain, b"next").as_ref());
        }
        self.frames += 1;
        self.bytes += length as u64;
        self.frames - 1
    }
}

impl Protection {
    pub fn new(encrypt: bool, secret: &[u8; 32]) -> Protection {
        if encrypt { Protection::Cipher(Box::new(Cipher::new(secret))) } else { Protection::Checksum }
    }

    fn trailer(&self) -> usize {
        match self {
            Protection::Checksum => 4,
            Protection::Cipher(_) => 16,
        }
    }

    /// Appends the trailer of the frame that begins at `start`, and includes `loans`.
    fn protect(&mut self, buffer: &mut Vec<u8>, start: usize, loans: &[(usize, Loan)]) {
        match self {
            Protection::Checksum => {
                let mut checksum = crc32fast::Hasher::new();
                parts(buffer, start, loans).for_each(|part| checksum.update(part));
                buffer.extend_from_slice(&checksum.finalize().to_le_bytes());
            }
            Protection::Cipher(cipher) => {
                assert!(loans.is_empty(), "a frame is encrypted in place");
                let frame = &mut buffer[start..];
                let nonce = cipher.next_nonce(frame.len());
                let (header, payload) = frame.split_at_mut(HEADER);
                let tag = cipher.key.seal_in_place(nonce, header, payload);
                buffer.extend_from_slice(&tag);
            }
        }
    }

    fn open(&mut self, frame: &mut [u8]) -> bool {
        let covered = frame.len() - self.trailer();
        match self {
            Protection::Checksum => crc32fast::hash(&frame[..covered]).to_le_bytes() == frame[covered..],
            Protection::Cipher(cipher) => {
                let nonce = cipher.next_nonce(covered);
                let (header, rest) = frame.split_at_mut(HEADER);
                let (payload, tag) = rest.split_last_chunk_mut().expect("a frame ends with its trailer");
                cipher.key.open_in_place(nonce, header, payload, tag).is_ok()
            }
        }
    }
}

/// Frames on their way out.
pub(crate) struct Outbox {
    buffer: Vec<u8>,
    written: usize,
    /// As in a [`Frame`]. None outlasts a write.
    loans: Vec<(usize, Loan)>,
    protection: Protection,
    limit: usize,
    /// The most that the buffer has held since it was last offered the chance to shrink.
    peak: usize,
}

impl Outbox {
    /// `preface` goes out as it is, ahead of the first frame.
    pub fn new(protection: Protection, limit: usize, preface: &[u8]) -> Outbox {
        Outbox { buffer: preface.to_vec(), written: 0, loans: Vec::new(), protection, limit, peak: 0 }
    }

    pub fn queue(&mut self, fill: impl FnOnce(&mut Vec<u8>)) {
        self.gather(false, |frame| fill(frame.bytes));
    }

    /// If it `may_borrow`, the frame's loans are kept until the next write, or [`end_loans`](Self::end_loans).
    pub fn gather(&mut self, may_borrow: bool, fill: impl FnOnce(&mut Frame)) {
        let (start, earlier) = (self.buffer.len(), self.loans.len());
        let loans = (may_borrow && !self.is_encrypted()).then_some(&mut self.loans);
        append(&mut Frame { bytes: &mut self.buffer, loans }, self.limit, fill);
        self.protection.protect(&mut self.buffer, start, &self.loans[earlier..]);
        if self.loans.len() > MOST_LOANS {
            self.end_loans(0);
        }
    }

    /// Copies what was lent, apart from the next `written` bytes of the outbox, which have left.
    pub fn end_loans(&mut self, mut written: usize) {
        let mut rest = Vec::with_capacity(self.queued() - written);
        for part in parts(&self.buffer, self.written, &self.loans) {
            let skipped = written.min(part.len());
            rest.extend_from_slice(&part[skipped..]);
            written -= skipped;
        }
        self.loans.clear();
        self.written = 0;
        self.buffer.clear();
        // Most writes take everything, and then the buffer is worth keeping.
        if !rest.is_empty() {
            self.buffer = rest;
        }
    }

    pub fn queued(&self) -> usize {
        self.buffer.len() - self.written + lent(&self.loans)
    }

    pub fn is_encrypted(&self) -> bool {
        matches!(self.protection, Protection::Cipher(_))
    }

    /// Writes once, and says whether that was everything.
    pub fn write_to(&mut self, mut sink: impl Write) -> Result<bool, Error> {
        self.peak = self.peak.max(self.buffer.len());
        if !self.loans.is_empty() {
            let parts = Vec::from_iter(parts(&self.buffer, self.written, &self.loans).map(IoSlice::new));
            let count = moved(sink.write_vectored(&parts));
            self.end_loans(if let Ok(Some(count)) = count { count } else { 0 });
            count?;
        } else if self.queued() > 0 {
            self.written += moved(sink.write(&self.buffer[self.written..]))?.unwrap_or(0);
        }
        // Moving no more than was written keeps the cost linear, however far behind the peer is.
        if self.written >= self.queued() {
            self.buffer.drain(..self.written);
            self.written = 0;
        }
        Ok(self.buffer.is_empty())
    }

    /// Gives back memory that has not been needed since the last call.
    pub fn shrink(&mut self) {
        let needed = std::mem::take(&mut self.peak).max(self.buffer.len()).max(SMALL);
        if self.buffer.capacity() > 4 * needed {
            self.buffer.shrink_to(needed);
        }
    }
}

/// Appends a length and the payload that `fill` writes.
fn append(frame: &mut Frame, limit: usize, fill: impl FnOnce(&mut Frame)) {
    let (start, earlier) = (frame.bytes.len(), frame.loans.as_ref().map_or(0, |loans| loans.len()));
    frame.bytes.extend_from_slice(&[0; HEADER]);
    fill(frame);
    let copied = frame.bytes.len().checked_sub(start + HEADER).expect("a frame is only appended to");
    let length = copied + frame.loans.as_ref().map_or(0, |loans| lent(&loans[earlier..]));
    assert!(length <= limit, "a frame of {length} bytes is over its channel's limit of {limit}");
    frame.bytes[start..][..HEADER].copy_from_slice(&header(length as u32));
}

/// An odd factor gives each length a check of its own.
fn header(length: u32) -> [u8; HEADER] {
    (u64::from(!length.wrapping_mul(0x9e37_79b1)) << 32 | u64::from(length)).to_le_bytes()
}

fn length_in(frame: &[u8]) -> Option<usize> {
    frame.first_chunk().map(|&length| u32::from_le_bytes(length) as usize)
}

fn lent(loans: &[(usize, Loan)]) -> usize {
    loans.iter().map(|(_, loan)| (**loan).as_ref().len()).sum()
}

/// The bytes of `buffer` from `start` on, with each of `loans` in its place.
fn parts<'a>(
    buffer: &'a [u8],
    mut start: usize,
    loans: &'a [(usize, Loan)],
) -> impl Iterator<Item = &'a [u8]> {
    let last = &buffer[loans.last().map_or(start, |&(at, _)| at)..];
    let with_bytes_before = move |(at, loan): &'a (usize, Loan)| {
        [&buffer[std::mem::replace(&mut start, *at)..*at], (**loan).as_ref()]
    };
    loans.iter().flat_map(with_bytes_before).chain([last])
}

/// Frames for a connection that has no keys yet.
#[derive(Default)]
pub(crate) struct Waiting(Vec<u8>);

impl Waiting {
    pub fn queue(&mut self, limit: usize, fill: impl FnOnce(&mut Vec<u8>)) {
        append(&mut Frame { bytes: &mut self.0, loans: None }, limit, |frame| fill(frame.bytes));
    }

    pub fn queued(&self) -> usize {
        self.0.len()
    }

    pub fn frames(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let length = length_in(rest)?;
            let frame;
            (frame, rest) = rest[HEADER..].split_at(length);
            Some(frame)
        })
    }
}

/// How a read went.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Filled {
    Nothing,
    /// It left room, so the socket is empty, and another read would be wasted.
    Partly,
    Wholly,
}

/// Frames on their way in.
pub(crate) struct Inbox {
    /// Initialised throughout, so that it is zeroed only when it grows.
    buffer: Vec<u8>,
    unread: Range<usize>,
    protection: Protection,
    limit: usize,
    /// The most that the buffer has held since it was last offered the chance to shrink.
    peak: usize,
}

impl Inbox {
    pub fn new(protection: Protection, limit: usize) -> Inbox {
        Inbox { buffer: Vec::new(), unread: 0..0, protection, limit, peak: 0 }
    }

    /// Reads once.
    pub fn read_from(&mut self, mut source: impl Read) -> Result<Filled, Error> {
        self.make_room()?;
        let room = &mut self.buffer[self.unread.end..];
        let Some(count) = moved(source.read(room))? else { return Ok(Filled::Nothing) };
        self.unread.end += count;
        self.peak = self.peak.max(self.unread.end);
        Ok(if count == room.len() { Filled::Wholly } else { Filled::Partly })
    }

    fn make_room(&mut self) -> Result<(), Error> {
        let size = self.buffer.len();
        let eager = if self.unread.end == size { (2 * size).clamp(SMALL, TURN) } else { 0 };
        // With room beyond the frame's end, the read that completes it also shows if more is there.
        let needed = self.next_size()?.unwrap_or(0).max(self.unread.len()) + HEADER;
        self.compact();
        if size < needed.max(eager) {
            self.buffer.resize(needed.max(eager), 0);
        }
        Ok(())
    }

    fn compact(&mut self) {
        if self.unread.start > 0 {
            self.buffer.copy_within(self.unread.clone(), 0);
            self.unread = 0..self.unread.len();
        }
    }

    /// The size of the next frame with its header and trailer, once the header is here.
    fn next_size(&self) -> Result<Option<usize>, Error> {
        let unread = &self.buffer[self.unread.clone()];
        let Some(length) = length_in(unread) else { return Ok(None) };
        if length > self.limit {
            return Err(Error::Oversized { length, limit: self.limit });
        }
        let Some(found) = unread.first_chunk() else { return Ok(None) };
        if *found != header(length as u32) {
            return Err(Error::Damaged);
        }
        Ok(Some(HEADER + length + self.protection.trailer()))
    }

    /// How much more is sure to belong to the next frame, which is not whole yet.
    pub fn missing(&self) -> Result<usize, Error> {
        Ok(self.next_size()?.unwrap_or(HEADER) - self.unread.len())
    }

    pub fn has_frame(&self) -> Result<bool, Error> {
        Ok(self.next_size()?.is_some_and(|size| size <= self.unread.len()))
    }

    /// A frame that fails its check is not passed over: nothing after it is ever returned.
    pub fn next_frame(&mut self) -> Result<Option<&[u8]>, Error> {
        let Some(size) = self.next_size()?.filter(|&size| size <= self.unread.len()) else { return Ok(None) };
        let frame = &mut self.buffer[self.unread.start..][..size];
        if !self.protection.open(frame) {
            // An impossible length, so that every later call fails too.
            frame[..HEADER].fill(0xff);
            return Err(Error::Damaged);
        }
        self.unread.start += size;
        Ok(Some(&frame[HEADER..size - self.protection.trailer()]))
    }

    /// Gives back memory that has not been needed since the last call.
    pub fn shrink(&mut self) {
        let needed = std::mem::take(&mut self.peak).max(self.unread.len()).max(SMALL);
        if self.buffer.len() > 4 * needed {
            self.compact();
            self.buffer.truncate(needed);
            self.buffer.shrink_to_fit();
        }
    }
}

#[cfg(test)]
mod tests;
