//! How [frames](super::frame) cross a lane's sockets. Every write is made by [`Socket::pack`], and every read is [`Socket::receive`].
//!
//! ```text
//! 0        2           3       4          8
//! | length | addressee | check | position | whole frames, encrypted | tag: 16 |      with `--no-encrypt`, in the clear and with no tag
//! ```
//!
//! Encryption is AES-256-GCM. Each direction of each socket has its own secret, from the daemons' handshake. A record's nonce is
//! its position among the bytes that go its way, so one that is dropped or moved fails like one that is altered, and one that
//! [is repeated](super::wire::datagrams) is passed over. Several ranks take turns at a socket, so those positions are in the lane's memory.
//!
//! A long frame has a record to itself, whose addressee is its stream. So the cipher's one pass at each end is also the copy:
//! out of the sender's log, and into the receiver's ring.

use super::frame::{Frame, HEADER, LONGEST_PIECE};
use super::grant::Socket;
use super::memory::LaneMemory;
use crate::Corrupt;
use regrow_cipher::{Key, TAG, Tag};
use ring::hmac;
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags};
use std::cell::{RefCell, RefMut};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

pub const PREFIX: usize = 8;
const LONGEST_FRAME: usize = HEADER + LONGEST_PIECE;
pub const LONGEST_RECORD: usize = PREFIX + LONGEST_FRAME + TAG;
/// Copying a frame of this length at each end costs as much as another record.
pub const LONG_FRAME: usize = 6 << 10;
/// The addressee of a record whose frames may be for any streams.
const ANY: u8 = u8::MAX;
/// That of a reply in a [window](super::window), whose position is its number times this length.
const REPLY: u8 = ANY - 1;
const REPLY_SPAN: u64 = 1 << 10;
/// AES-GCM's margin shrinks with the data under one key.
const BYTES_PER_KEY: u64 = 1 << 34;

/// The secrets of what one end of a socket writes, and of what it reads.
pub type Secrets = [[u8; 32]; 2];

const WRITING: usize = 0;
const READING: usize = 1;

pub struct Cipher {
    /// Which of its lane's sockets this is for.
    socket: usize,
    secrets: Secrets,
    /// For each direction, the key that was last used, with its number.
    keys: [RefCell<(u64, Key)>; 2],
}

fn key(secret: &[u8], number: u64) -> (u64, Key) {
    let bytes = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret), &number.to_le_bytes());
    (number, Key::new(bytes.as_ref().try_into().expect("SHA-256 gives 32 bytes")))
}

fn prefix(len: usize, addressee: u8, position: u64) -> [u8; PREFIX] {
    let ([low, high], [a, b, c, d]) = ((len as u16).to_le_bytes(), (position as u32).to_le_bytes());
    [low, high, addressee, !(low ^ high ^ addressee), a, b, c, d]
}

/// The tag thus covers all that the prefix says.
fn nonce(position: u64, addressee: u8) -> u64 {
    position << 8 | u64::from(addressee)
}

fn addressee_of(stream: Option<usize>) -> u8 {
    stream.filter(|&it| it < super::MOST_STREAMS).map_or(ANY, |it| it as u8)
}

/// That of an encrypted record which begins with this word.
#[inline]
pub fn size_of_record(prefix: u64) -> usize {
    PREFIX + usize::from(prefix as u16) + TAG
}

impl Cipher {
    pub fn new(socket: usize, secrets: Secrets) -> Cipher {
        Cipher { socket, secrets, keys: secrets.map(|secret| RefCell::new(key(&secret, 0))) }
    }

    fn key(&self, way: usize, position: u64) -> RefMut<'_, Key> {
        let mut latest = self.keys[way].borrow_mut();
        if latest.0 != position / BYTES_PER_KEY {
            *latest = key(&self.secrets[way], position / BYTES_PER_KEY);
        }
        RefMut::map(latest, |(_, key)| key)
    }
}

/// Bytes that are to be written. It never shrinks, so that it is not cleared for each record.
#[derive(Default)]
pub struct Packed {
    room: Vec<u8>,
    len: usize,
}

impl Packed {
    pub fn bytes(&self) -> &[u8] {
        &self.room[..self.len]
    }

    pub fn drop_first(&mut self, len: usize) {
        self.room.copy_within(len..self.len, 0);
        self.len -= len;
    }

    fn extend(&mut self, len: usize) -> &mut [u8] {
        self.len += len;
        if self.len > self.room.len() {
            self.room.resize(self.len, 0);
        }
        &mut self.room[self.len - len..self.len]
    }
}

/// A whole record that is next in order. Nothing in it has been checked yet.
pub struct Record<'a> {
    addressee: u8,
    text: &'a mut [u8],
    seal: Option<(&'a Cipher, u64, &'a Tag)>,
}

impl<'a> Record<'a> {
    /// That of its frames.
    pub fn len(&self) -> usize {
        self.text.len()
    }

    /// The stream, if it is one long frame.
    pub fn addressee(&self) -> Option<usize> {
        (self.addressee != ANY).then_some(self.addressee.into())
    }

    pub fn open(self) -> Result<&'a [u8], Corrupt> {
        if let Some((cipher, at, tag)) = self.seal {
            let opened =
                cipher.key(READING, at).open_in_place(nonce(at, self.addressee), &[], self.text, tag);
            opened.map_err(|_| Corrupt)?;
        }
        Ok(self.text)
    }

    pub fn open_into(self, frames: &mut [u8]) -> Result<(), Corrupt> {
        let Some((cipher, at, tag)) = self.seal else {
            frames.copy_from_slice(self.text);
            return Ok(());
        };
        cipher
            .key(READING, at)
            .open(nonce(at, self.addressee), &[], self.text, frames, tag)
            .map_err(|_| Corrupt)
    }
}

impl Socket {
    /// Appends records for these frames, each of which is its stream, its header and its bytes. Unless all of that arrives, the lane is broken.
    pub(super) fn pack<'a>(
        &self,
        memory: &LaneMemory,
        frames: impl IntoIterator<Item = (usize, [u8; HEADER], &'a [u8])>,
        out: &mut Packed,
    ) {
        let mut frames = frames.into_iter().peekable();
        while let Some((stream, header, bytes)) = frames.next() {
            let start = out.len;
            out.extend(PREFIX + HEADER)[PREFIX..].copy_from_slice(&header);
            if bytes.len() >= LONG_FRAME {
                out.extend(bytes.len());
                self.seal(memory, Some(stream), bytes, out, start);
                continue;
            }
            out.extend(bytes.len()).copy_from_slice(bytes);
            while let Some((_, header, bytes)) = frames.next_if(|(.., bytes)| {
                bytes.len() < LONG_FRAME && out.len - start - PREFIX + HEADER + bytes.len() <= LONGEST_FRAME
            }) {
                out.extend(HEADER).copy_from_slice(&header);
                out.extend(bytes.len()).copy_from_slice(bytes);
            }
            self.seal(memory, None, &[], out, start);
        }
    }

    /// Makes a record of all in `out` from `start`, which has room for the prefix at its beginning and for `last` at its end.
    fn seal(&self, memory: &LaneMemory, stream: Option<usize>, last: &[u8], out: &mut Packed, start: usize) {
        let end = out.len - start;
        out.extend(TAG);
        out.len = start + self.seal_record(memory, stream, last, &mut out.room[start..], end);
    }

    /// The same for the start of `record`, up to `end`, behind which there is room for a tag. Gives its size.
    #[inline]
    pub(super) fn seal_record(
        &self,
        memory: &LaneMemory,
        stream: Option<usize>,
        last: &[u8],
        record: &mut [u8],
        end: usize,
    ) -> usize {
        let ((room, frames), addressee) = (record[..end].split_at_mut(PREFIX), addressee_of(stream));
        let Some(cipher) = &self.cipher else {
            room.copy_from_slice(&prefix(frames.len(), addressee, 0));
            let at = frames.len() - last.len();
            frames[at..].copy_from_slice(last);
            return end;
        };
        let size = end + TAG;
        let position = memory.socket_positions(cipher.socket)[WRITING].fetch_add(size as u64, Relaxed);
        room.copy_from_slice(&prefix(frames.len(), addressee, position));
        let tag = cipher.key(WRITING, position).seal(nonce(position, addressee), &[], last, frames);
        record[end..size].copy_from_slice(&tag);
        size
    }

    /// Makes a window's reply, which is its number and length, then `first` and the frames, encrypted, and a tag. Gives its size.
    pub(super) fn seal_reply<'a>(
        &self,
        memory: &LaneMemory,
        first: [u8; 8],
        frames: impl Iterator<Item = Frame<'a>>,
        reply: &mut [u8],
    ) -> usize {
        let Some(cipher) = &self.cipher else { return 0 };
        let mut end = PREFIX;
        let mut append = |bytes: &[u8]| {
            reply[end..][..bytes.len()].copy_from_slice(bytes);
            end += bytes.len();
        };
        append(&first);
        frames.for_each(|frame| [&frame.header(), frame.bytes].into_iter().for_each(&mut append));
        let number = memory.replies().fetch_add(1, Relaxed).wrapping_add(1);
        let at = number.wrapping_mul(REPLY_SPAN);
        let tag = cipher.key(WRITING, at).seal_in_place(nonce(at, REPLY), &[], &mut reply[PREFIX..end]);
        reply[..PREFIX].copy_from_slice(&(number << 16 | (end - PREFIX) as u64).to_le_bytes());
        reply[end..][..TAG].copy_from_slice(&tag);
        end + TAG
    }

    /// Gives the number and the text of a reply that is whole and true.
    pub(super) fn open_reply<'a>(&self, reply: &'a mut [u8]) -> Option<(u64, &'a [u8])> {
        let (prefix, rest) = reply.split_first_chunk_mut()?;
        let prefix = u64::from_le_bytes(*prefix);
        let (text, rest) = rest.split_at_mut_checked(usize::from(prefix as u16))?;
        // The nonce has no room for the highest bits, which the tag would then not cover.
        let at = Some((prefix >> 16) * REPLY_SPAN).filter(|at| at >> 56 == 0)?;
        let mut key = self.cipher.as_ref()?.key(READING, at);
        key.open_in_place(nonce(at, REPLY), &[], text, rest.first_chunk()?).ok()?;
        Some((prefix >> 16, text))
    }

    /// Says whether the socket took all of them at once.
    pub(super) fn send_frames<'a>(
        &self,
        memory: &LaneMemory,
        frames: impl IntoIterator<Item = Frame<'a>>,
    ) -> bool {
        let mut out = Packed { room: Vec::with_capacity(256), len: 0 };
        self.pack(memory, frames.into_iter().map(|it| (it.stream, it.header(), it.bytes)), &mut out);
        rustix::net::send(self, out.bytes(), SendFlags::DONTWAIT | SendFlags::NOSIGNAL) == Ok(out.len)
    }

    /// Reads once, and says how much came. It fails if the connection has ended.
    #[inline]
    pub(super) fn read(&self, room: &mut [u8]) -> Result<usize, Corrupt> {
        match rustix::net::recv(self, room, RecvFlags::DONTWAIT) {
            Ok((len @ 1.., _)) => Ok(len),
            Err(Errno::AGAIN | Errno::INTR) => Ok(0),
            Ok(_) | Err(_) => Err(Corrupt),
        }
    }

    /// Reads once, behind the `unfinished` bytes that `buffer` begins with, and [unpacks](Self::unpack) that.
    #[inline]
    pub(super) fn receive(
        &self,
        memory: &LaneMemory,
        buffer: &mut [u8],
        unfinished: usize,
        take: impl FnMut(Record) -> Result<(), Corrupt>,
    ) -> Result<Range<usize>, Corrupt> {
        let end = unfinished + self.read(&mut buffer[unfinished..])?;
        self.unpack(memory, &mut buffer[..end], take)
    }

    /// Passes each new record to `take`, which must open it. Returns the part of `bytes` that is not a whole record yet.
    #[inline]
    pub(super) fn unpack(
        &self,
        memory: &LaneMemory,
        bytes: &mut [u8],
        mut take: impl FnMut(Record) -> Result<(), Corrupt>,
    ) -> Result<Range<usize>, Corrupt> {
        let (mut at, cipher) = (0, self.cipher.as_deref());
        while let Some(&found) = bytes[at..].first_chunk::<PREFIX>() {
            let (len, addressee) = (usize::from(u16::from_le_bytes([found[0], found[1]])), found[2]);
            let next = cipher.map_or(0, |it| memory.socket_positions(it.socket)[READING].load(Relaxed));
            let behind = (next as u32).wrapping_sub((u64::from_le_bytes(found) >> 32) as u32) as i32;
            let position = next.checked_sub(u64::try_from(behind).map_err(|_| Corrupt)?).ok_or(Corrupt)?;
            if found != prefix(len, addressee, position) || len > LONGEST_FRAME {
                return Err(Corrupt);
            }
            let size = PREFIX + len + cipher.map_or(0, |_| TAG);
            let Some(rest) = bytes.get_mut(at + PREFIX..at + size) else { break };
            let (text, tag) = rest.split_at_mut(len);
            let seal = cipher.zip(tag.first_chunk()).map(|(cipher, tag)| (cipher, position, tag));
            let record = Record { addressee, text, seal };
            if position < next {
                record.open()?;
            } else {
                take(record)?;
                if let Some(cipher) = cipher {
                    memory.socket_positions(cipher.socket)[READING]
                        .store(next.wrapping_add(size as u64), Relaxed);
                }
            }
            at += size;
        }
        Ok(at..bytes.len())
    }
}

/// How far this machine has written to the one socket of a lane of payloads, if that is encrypted.
pub fn written(memory: &LaneMemory) -> u64 {
    memory.socket_positions(0)[WRITING].load(Relaxed)
}

/// Likewise, how far it has read.
pub fn taken(memory: &LaneMemory) -> u64 {
    memory.socket_positions(0)[READING].load(Relaxed)
}

/// Reads the credit or the answers that come back on a socket which one rank has to itself.
pub struct Replies {
    buffer: Box<[u8; 2 << 10]>,
    unfinished: usize,
}

impl Replies {
    pub fn new() -> Replies {
        Replies { buffer: Box::new([0; _]), unfinished: 0 }
    }

    /// `take` takes the whole frames off its argument.
    pub fn read(
        &mut self,
        socket: &Socket,
        memory: &LaneMemory,
        mut take: impl FnMut(&mut &[u8]) -> Result<(), Corrupt>,
    ) -> Result<(), Corrupt> {
        let unfinished = socket.receive(memory, &mut *self.buffer, self.unfinished, |record| {
            let mut frames = record.open()?;
            take(&mut frames).and(frames.is_empty().then_some(()).ok_or(Corrupt))
        })?;
        self.unfinished = unfinished.len();
        self.buffer.copy_within(unfinished, 0);
        Ok(())
    }
}

#[cfg(all(test, not(loom)))]
mod tests;
