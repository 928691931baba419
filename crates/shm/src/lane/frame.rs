//! What goes through a lane's socket, and its rings.
//!
//! ```text
//! 0          8        10                      12    16     20
//! | position | length | carried, kind, stream | sum | seal | bytes ...
//! ```
//!
//! The seal covers the header. In a *piece* of a stream the sum is the low half of the stream's digest at its end. Sender and receiver
//! both work that out anyway, and only the receiver can check it. In any other frame it is that of the bytes alone.
//!
//! A piece says how many frames of [carried](regrow_protocol::carry) receipts its stream has had, so that it is not taken
//! if one is missing. Such a frame has [`CARRIED`] for its stream, and a bit for each stream that it is for in place of a position.
//!
//! Any other frame that has bytes is a [loan](super::loan), which stands for a piece.
//!
//! A frame with no bytes says that its stream goes on in its wide ring. Going the other way, it has the stream's new
//! credit in place of a position.

use crate::Corrupt;
use regrow_crc::crc;

pub const HEADER: usize = 20;
pub const LONGEST_PIECE: usize = 32 << 10;
pub const CARRIED: usize = 63;
/// Carried frames are counted modulo this.
const CARRIED_COUNTS: u16 = 1 << 9;
const IS_PIECE: u32 = 1 << 25;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frame<'a> {
    pub stream: usize,
    pub position: u64,
    pub carried: u16,
    /// That of a piece, whose bytes must not be believed until they have been found to fit it.
    pub digest: Option<u32>,
    pub bytes: &'a [u8],
}

impl<'a> Frame<'a> {
    /// One that is no piece.
    pub fn new(stream: usize, position: u64, bytes: &'a [u8]) -> Frame<'a> {
        Frame { stream, position, carried: 0, digest: None, bytes }
    }

    pub fn widening(stream: usize) -> Frame<'a> {
        Frame::new(stream, 0, &[])
    }

    #[inline]
    pub fn is_widening(&self) -> bool {
        self.bytes.is_empty()
    }

    /// A bit for each stream that it is for.
    #[inline]
    pub fn streams(&self) -> u64 {
        if self.stream == CARRIED { self.position } else { 1 << self.stream }
    }

    #[inline(always)]
    pub fn header(&self) -> [u8; HEADER] {
        let shape = self.bytes.len() as u32 | u32::from(self.carried) << 16 | (self.stream as u32) << 26;
        match self.digest {
            Some(digest) => sealed(self.position, shape | IS_PIECE, digest),
            None => sealed(self.position, shape, crc(0, self.bytes) as u32),
        }
    }

    /// Takes the first frame off `bytes`, if all of it is there.
    #[inline]
    pub fn split_off(bytes: &mut &'a [u8], streams: usize) -> Result<Option<Frame<'a>>, Corrupt> {
        let Some((header, rest)) = bytes.split_first_chunk::<HEADER>() else { return Ok(None) };
        let fields = u128::from_le_bytes(*header.first_chunk().expect("a header is longer"));
        let (position, shape, sum) = (fields as u64, (fields >> 64) as u32, (fields >> 96) as u32);
        let (len, carried) = (usize::from(shape as u16), (shape >> 16) as u16 % CARRIED_COUNTS);
        let digest = (shape & IS_PIECE != 0).then_some(sum);
        let frame = Frame { stream: (shape >> 26) as usize, position, carried, digest, bytes: &[] };
        if header[16..] != seal(position, (fields >> 64) as u64)
            || len > LONGEST_PIECE
            || frame.streams() >> streams != 0
        {
            return Err(Corrupt);
        }
        let Some((body, rest)) = rest.split_at_checked(len) else { return Ok(None) };
        *bytes = rest;
        if digest.is_none() && crc(0, body) as u32 != sum {
            return Err(Corrupt);
        }
        Ok(Some(Frame { bytes: body, ..frame }))
    }
}

/// Zeros do not pass for a header.
#[inline]
fn seal(position: u64, fields: u64) -> [u8; 4] {
    (!fold(position, fields)).to_le_bytes()
}

#[inline]
fn sealed(position: u64, shape: u32, sum: u32) -> [u8; HEADER] {
    let (mut header, fields) = ([0; HEADER], u64::from(shape) | u64::from(sum) << 32);
    header[..8].copy_from_slice(&position.to_le_bytes());
    header[8..16].copy_from_slice(&fields.to_le_bytes());
    header[16..].copy_from_slice(&seal(position, fields));
    header
}

#[inline]
pub fn count_carried(carried: &mut u16) {
    *carried = (*carried + 1) % CARRIED_COUNTS;
}

#[inline]
pub fn fold(position: u64, fields: u64) -> u32 {
    let mix = |word: u64| (word ^ word >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mix(mix(mix(position)) ^ fields) >> 32) as u32
}

#[cfg(all(test, not(loom)))]
mod tests {
    use super::*;

    #[test]
    fn a_frame_comes_back_only_when_it_is_whole_and_unchanged() {
        let frame = Frame { carried: 500, ..Frame::new(3, 5 << 32, &[7; 300]) };
        // The bytes of a piece are for its receiver to check.
        for (frame, checked) in [(frame, HEADER + 300), (Frame { digest: Some(9), ..frame }, HEADER)] {
            let sent = [&frame.header()[..], frame.bytes].concat();
            assert!((0..sent.len()).all(|len| Frame::split_off(&mut &sent[..len], 4) == Ok(None)));
            for bit in 0..8 * checked {
                let mut damaged = sent.clone();
                damaged[bit / 8] ^= 1 << (bit % 8);
                assert!(!matches!(Frame::split_off(&mut &damaged[..], 4), Ok(Some(_))), "bit {bit}");
            }
            assert_eq!(Frame::split_off(&mut &sent[..], 4), Ok(Some(frame)));
        }
    }
}
