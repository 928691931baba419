//! What goes through a lane's socket, and its rings.
//!
//! ```text
//! 0          8        10                12                 16
//! | position | length | carried, stream | CRC-32 of the rest | bytes ...
//! ```
//!
//! A piece says how many frames of [carried](regrow_protocol::carry) receipts its stream has had, so that it is not taken
//! if one is missing. Such a frame has [`CARRIED`] for its stream, and a bit for each stream that it is for in place of a position.
//!
//! Credit goes the other way, as a frame with no bytes and the stream's new credit in place of a position.

use crate::Corrupt;

pub const HEADER: usize = 16;
pub const LONGEST_PIECE: usize = 32 << 10;
pub const CARRIED: usize = 63;
/// Carried frames are counted modulo this.
const CARRIED_COUNTS: u16 = 1 << 10;

#[derive(Debug, PartialEq, Eq)]
pub struct Frame<'a> {
    pub stream: usize,
    pub position: u64,
    pub carried: u16,
    pub bytes: &'a [u8],
}

impl<'a> Frame<'a> {
    pub fn of_carried(streams: u64, bytes: &'a [u8]) -> Frame<'a> {
        Frame { stream: CARRIED, position: streams, carried: 0, bytes }
    }

    /// A bit for each stream that it is for.
    #[inline]
    pub fn streams(&self) -> u64 {
        if self.stream == CARRIED { self.position } else { 1 << self.stream }
    }

    pub fn header(&self) -> [u8; HEADER] {
        let shape = self.bytes.len() as u32 | u32::from(self.carried) << 16 | (self.stream as u32) << 26;
        // Starting from the other fields is as good as a pass over them, and quicker.
        let mut checksum = crc32fast::Hasher::new_with_initial(fold(self.position, shape));
        checksum.update(self.bytes);
        (u128::from(self.position) | u128::from(shape) << 64 | u128::from(checksum.finalize()) << 96)
            .to_le_bytes()
    }

    /// Takes the first frame off `bytes`, if all of it is there.
    pub fn split_off(bytes: &mut &'a [u8], streams: usize) -> Result<Option<Frame<'a>>, Corrupt> {
        let Some((header, rest)) = bytes.split_first_chunk::<HEADER>() else { return Ok(None) };
        let fields = u128::from_le_bytes(*header);
        let shape = (fields >> 64) as u32;
        let (len, carried) = (usize::from(shape as u16), (shape >> 16) as u16 % CARRIED_COUNTS);
        let frame = Frame { stream: (shape >> 26) as usize, position: fields as u64, carried, bytes: &[] };
        if len > LONGEST_PIECE || frame.streams() >> streams != 0 {
            return Err(Corrupt);
        }
        let Some((body, rest)) = rest.split_at_checked(len) else { return Ok(None) };
        let frame = Frame { bytes: body, ..frame };
        *bytes = rest;
        if frame.header() == *header { Ok(Some(frame)) } else { Err(Corrupt) }
    }
}

#[inline]
pub fn count_carried(carried: &mut u16) {
    *carried = (*carried + 1) % CARRIED_COUNTS;
}

pub(super) fn fold(position: u64, shape: u32) -> u32 {
    let mix = |word: u64| (word ^ word >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mix(mix(mix(position)) ^ u64::from(shape)) >> 32) as u32
}

#[cfg(all(test, not(loom)))]
mod tests {
    use super::*;

    #[test]
    fn a_frame_comes_back_only_when_it_is_whole_and_unchanged() {
        let frame = Frame { stream: 3, position: 5 << 32, carried: 1000, bytes: &[7; 300] };
        let sent = [&frame.header()[..], frame.bytes].concat();
        assert!((0..sent.len()).all(|len| Frame::split_off(&mut &sent[..len], 4) == Ok(None)));
        for bit in 0..8 * sent.len() {
            let mut damaged = sent.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(!matches!(Frame::split_off(&mut &damaged[..], 4), Ok(Some(_))), "bit {bit}");
        }
        assert_eq!(Frame::split_off(&mut &sent[..], 4), Ok(Some(frame)));
    }
}
