//! How [frames](super::frame) cross a lane's socket. Every write is made of what [`Socket::pack`] gives, and every read is [`Socket::receive`].
//!
//! ```text
//! | length: u32 | its complement: u32 | whole frames, encrypted | tag: 16 |      or just the frames, with `--no-encrypt`
//! ```
//!
//! Encryption is AES-256-GCM. Each direction of each socket has its own secret, from the daemons' handshake. A record's nonce is
//! its position among the bytes that go its way, so one that is dropped, repeated or moved fails like one that is altered.
//! Several ranks take turns at a socket, so those positions are in the lane's memory.

use super::frame::{HEADER, LONGEST_PIECE};
use super::grant::Socket;
use super::memory::LaneMemory;
use crate::Corrupt;
use regrow_cipher::{Key, TAG};
use ring::hmac;
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags};
use std::cell::RefCell;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

const PREFIX: usize = 8;
const LONGEST_FRAME: usize = HEADER + LONGEST_PIECE;
pub const LONGEST_RECORD: usize = PREFIX + LONGEST_FRAME + TAG;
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

fn prefix(len: usize) -> [u8; PREFIX] {
    (len as u64 | !(len as u64) << 32).to_le_bytes()
}

impl Cipher {
    pub fn new(socket: usize, secrets: Secrets) -> Cipher {
        Cipher { socket, secrets, keys: secrets.map(|secret| RefCell::new(key(&secret, 0))) }
    }

    fn with_key<T>(&self, way: usize, position: u64, action: impl FnOnce(&mut Key) -> T) -> T {
        let mut latest = self.keys[way].borrow_mut();
        if latest.0 != position / BYTES_PER_KEY {
            *latest = key(&self.secrets[way], position / BYTES_PER_KEY);
        }
        action(&mut latest.1)
    }

    /// Makes a record of all in `out` from `start`, which begins with room for the prefix.
    fn encrypt(&self, memory: &LaneMemory, out: &mut Vec<u8>, start: usize) {
        let (room, frames) = out[start..].split_at_mut(PREFIX);
        room.copy_from_slice(&prefix(frames.len()));
        let size = PREFIX + frames.len() + TAG;
        let position = memory.socket_positions(self.socket)[WRITING].fetch_add(size as u64, Relaxed);
        let tag = self.with_key(WRITING, position, |key| key.seal_in_place(position, &[], frames));
        out.extend_from_slice(&tag);
    }

    /// Moves the frames of all whole records to the start of `bytes`. After a failure, nothing that follows them opens.
    fn decrypt(&self, memory: &LaneMemory, bytes: &mut [u8]) -> Result<Received, Corrupt> {
        let position = &memory.socket_positions(self.socket)[READING];
        let (first, mut clear, mut at) = (position.load(Relaxed), 0, 0);
        while let Some(&found) = bytes[at..].first_chunk::<PREFIX>() {
            let len = u64::from_le_bytes(found) as u32 as usize;
            if found != prefix(len) || len > LONGEST_FRAME {
                return Err(Corrupt);
            }
            let end = at + PREFIX + len + TAG;
            let Some(record) = bytes.get_mut(at + PREFIX..end) else { break };
            let (frames, tag) = record.split_last_chunk_mut().expect("a record ends with its tag");
            let nonce = first.wrapping_add(at as u64);
            self.with_key(READING, nonce, |key| key.open_in_place(nonce, &[], frames, tag))
                .map_err(|_| Corrupt)?;
            bytes.copy_within(at + PREFIX..end - TAG, clear);
            (clear, at) = (clear + len, end);
        }
        position.store(first.wrapping_add(at as u64), Relaxed);
        Ok(Received { clear, encrypted: at..bytes.len() })
    }
}

/// What a buffer has after a read.
pub struct Received {
    /// So many bytes at its start are frames. Without encryption the last may be unfinished.
    pub clear: usize,
    encrypted: Range<usize>,
}

impl Received {
    /// What the next read must begin with, if `left` bytes of the frames could not be taken.
    pub fn unfinished(&self, left: usize) -> Range<usize> {
        self.encrypted.start - left..self.encrypted.end
    }
}

impl Socket {
    /// Appends what must be written for these frames, each of which is a header and its bytes. Unless all of that is written, the lane is broken.
    pub(super) fn pack<'a>(
        &self,
        memory: &LaneMemory,
        frames: impl IntoIterator<Item = [&'a [u8]; 2]>,
        out: &mut Vec<u8>,
    ) {
        let mut frames = frames.into_iter().peekable();
        let Some(cipher) = &self.cipher else {
            return frames.flatten().for_each(|part| out.extend_from_slice(part));
        };
        while let mut next @ Some(_) = frames.next() {
            let start = out.len();
            out.extend_from_slice(&[0; PREFIX]);
            while let Some(frame) = next {
                frame.into_iter().for_each(|part| out.extend_from_slice(part));
                let used = out.len() - start - PREFIX;
                next = frames.next_if(|[header, bytes]| used + header.len() + bytes.len() <= LONGEST_FRAME);
            }
            cipher.encrypt(memory, out, start);
        }
    }

    /// Says whether the socket took all of them at once.
    pub(super) fn send_frames<'a>(
        &self,
        memory: &LaneMemory,
        frames: impl IntoIterator<Item = [&'a [u8]; 2]>,
    ) -> bool {
        let mut out = Vec::with_capacity(256);
        self.pack(memory, frames, &mut out);
        rustix::net::send(self, &out, SendFlags::DONTWAIT | SendFlags::NOSIGNAL) == Ok(out.len())
    }

    /// Reads once, behind the `unfinished` bytes that `buffer` begins with. It also fails if the connection has ended.
    #[inline]
    pub(super) fn receive(
        &self,
        memory: &LaneMemory,
        buffer: &mut [u8],
        unfinished: usize,
    ) -> Result<Received, Corrupt> {
        let end = match rustix::net::recv(self, &mut buffer[unfinished..], RecvFlags::DONTWAIT) {
            Ok((len @ 1.., _)) => unfinished + len,
            Err(Errno::AGAIN | Errno::INTR) => unfinished,
            Ok(_) | Err(_) => return Err(Corrupt),
        };
        match &self.cipher {
            Some(cipher) => cipher.decrypt(memory, &mut buffer[..end]),
            None => Ok(Received { clear: end, encrypted: end..end }),
        }
    }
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
        take: impl FnOnce(&mut &[u8]) -> Result<(), Corrupt>,
    ) -> Result<(), Corrupt> {
        let received = socket.receive(memory, &mut *self.buffer, self.unfinished)?;
        let mut frames = &self.buffer[..received.clear];
        take(&mut frames)?;
        let unfinished = received.unfinished(frames.len());
        self.unfinished = unfinished.len();
        self.buffer.copy_within(unfinished, 0);
        Ok(())
    }
}

#[cfg(all(test, not(loom)))]
mod tests {
    use super::*;

    /// An end of a socket that has carried so many bytes each way.
    fn end(secrets: Secrets, position: u64) -> (std::mem::ManuallyDrop<Socket>, LaneMemory) {
        let (memory, file) = LaneMemory::create(1).unwrap();
        memory.socket_positions(0).iter().for_each(|it| it.store(position, Relaxed));
        let mut socket = Socket::leak(file.into());
        socket.cipher = Some(Box::new(Cipher::new(0, secrets)));
        (std::mem::ManuallyDrop::new(socket), memory)
    }

    const OURS: Secrets = [[1; 32], [2; 32]];
    const THEIRS: Secrets = [OURS[1], OURS[0]];

    fn write(position: u64, writes: &[&[&[u8]]]) -> Vec<u8> {
        let ((socket, memory), mut wire) = (end(OURS, position), Vec::new());
        for frames in writes {
            socket.pack(&memory, frames.iter().map(|&bytes| [&[][..], bytes]), &mut wire);
        }
        wire
    }

    fn read(secrets: Secrets, position: u64, wire: &[u8], step: usize) -> Result<Vec<u8>, Corrupt> {
        let ((socket, memory), mut buffer, mut frames) = (end(secrets, position), Vec::new(), Vec::new());
        for part in wire.chunks(step) {
            buffer.extend_from_slice(part);
            let received = socket.cipher.as_ref().unwrap().decrypt(&memory, &mut buffer)?;
            frames.extend_from_slice(&buffer[..received.clear]);
            buffer = buffer[received.unfinished(0)].to_vec();
            assert!(buffer.len() < LONGEST_RECORD);
        }
        Ok(frames)
    }

    #[test]
    fn frames_are_hidden_and_outlast_any_fragmentation_and_a_change_of_key() {
        let frames: [&[u8]; 5] = [&[3; 20], &[4; LONGEST_FRAME], &[5; 900], &[6; 20_000], &[7; 20_000]];
        for position in [0, BYTES_PER_KEY - 40_000] {
            let wire = write(position, &[&frames[..4], &frames[4..]]);
            assert!(!wire.windows(8).any(|it| it == [it[0]; 8]));
            for step in [7, 1448, usize::MAX] {
                assert_eq!(read(THEIRS, position, &wire, step), Ok(frames.concat()));
            }
        }
    }

    #[test]
    fn a_record_that_is_altered_dropped_repeated_or_sent_back_is_refused() {
        let wire = write(0, &[&[&[8; 20]], &[&[8; 20]]]);
        for bit in 0..8 * wire.len() {
            let mut altered = wire.clone();
            altered[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(read(THEIRS, 0, &altered, 10), Err(Corrupt), "bit {bit}");
        }
        let (first, second) = wire.split_at(wire.len() / 2);
        assert_eq!(read(THEIRS, 0, second, 10), Err(Corrupt));
        assert_eq!(read(THEIRS, 0, &first.repeat(2), 10), Err(Corrupt));
        assert_eq!(read(OURS, 0, first, 10), Err(Corrupt));
    }
}
