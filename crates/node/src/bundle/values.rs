//! Looks for a number among the messages of a stream. Those have no types, so it goes by the bits.

use regrow_protocol::rank::envelope::{Header, SIZE, TRAILER};
use std::io;

/// Bytes are read so many at a time. It is a multiple of every number's size.
const WINDOW: u64 = 1 << 20;
/// A stream may begin within a message. So many sound headers in a row show where the next begins.
const PROOF: u32 = 3;

#[derive(Clone, Copy)]
pub enum Wanted {
    /// As the processor makes it, in either precision. Other NaNs are more often integers, such as -1.
    Nan,
    /// In double precision, or rounded to single.
    Number(f64),
}

#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub struct Found {
    /// Counts from 1.
    pub message: u64,
    /// In the whole stream.
    pub messages: u64,
    pub tag: i32,
    /// In that message.
    pub offset: u64,
    pub len: u64,
}

impl Found {
    /// How far through the stream it is, if it had been `more` messages later. Bytes would say less, since a few are long.
    pub fn part(&self, more: u64) -> f64 {
        (self.message + more) as f64 / self.messages as f64
    }
}

impl Wanted {
    /// Its offset in `bytes`, which are part of a message of `len` bytes.
    fn position(self, bytes: &[u8], len: u64) -> Option<usize> {
        let is_double = |bits: u64| match self {
            Wanted::Nan => bits << 1 == f64::NAN.to_bits() << 1,
            Wanted::Number(number) => bits == number.to_bits(),
        };
        let is_single = |bits: u32| match self {
            Wanted::Nan => bits << 1 == f32::NAN.to_bits() << 1,
            Wanted::Number(number) => bits == (number as f32).to_bits(),
        };
        if !len.is_multiple_of(8) {
            return bytes
                .as_chunks()
                .0
                .iter()
                .position(|&it| is_single(u32::from_le_bytes(it)))
                .map(|at| 4 * at);
        }
        // The low half of a double may be anything, so it counts only beside a high half that does.
        let (at, bits) = (bytes.as_chunks().0.iter().map(|&it| u64::from_le_bytes(it)).enumerate())
            .find(|&(_, bits)| is_double(bits) || is_single((bits >> 32) as u32))?;
        Some(8 * at + if is_double(bits) || is_single(bits as u32) { 0 } else { 4 })
    }
}

struct Stream<R> {
    read: R,
    len: u64,
    window: (u64, Vec<u8>),
}

impl<R: Fn(u64, &mut [u8]) -> io::Result<()>> Stream<R> {
    /// Fewer at its end.
    fn bytes(&mut self, at: u64, len: u64) -> io::Result<&[u8]> {
        let (at, (start, window)) = (at.min(self.len), &mut self.window);
        let len = len.min(self.len - at);
        if at < *start || at + len > *start + window.len() as u64 {
            window.resize(WINDOW.min(self.len - at) as usize, 0);
            *start = at;
            (self.read)(at, window)?;
        }
        Ok(&window[(at - *start) as usize..][..len as usize])
    }

    /// The header there, and where the next is.
    fn header(&mut self, at: u64) -> io::Result<Option<(Header, u64)>> {
        let header = self.bytes(at, SIZE as u64)?.first_chunk().and_then(Header::decode);
        Ok(header.map(|header| match header {
            Header::Message(envelope) => (header, at + (SIZE + TRAILER) as u64 + envelope.len),
            Header::Acknowledgement(_) => (header, at + SIZE as u64),
        }))
    }

    fn begins_message(&mut self, mut at: u64) -> io::Result<bool> {
        for _ in 0..PROOF {
            match self.header(at)? {
                Some((_, next)) if next == self.len => break,
                Some((_, next)) if next < self.len => at = next,
                _ => return Ok(false),
            }
        }
        Ok(true)
    }
}

/// The first in a stream of `len` bytes, from which `read` fills a buffer.
pub fn find(
    wanted: Wanted,
    len: u64,
    read: impl Fn(u64, &mut [u8]) -> io::Result<()>,
) -> io::Result<Option<Found>> {
    let (mut stream, mut at, mut message) = (Stream { read, len, window: (0, Vec::new()) }, 0, 0);
    while at < len && !stream.begins_message(at)? {
        at += 1;
    }
    let mut first = None;
    while let Some((header, next)) = stream.header(at)? {
        if let Header::Message(envelope) = header {
            message += 1;
            let mut windows = (0..envelope.len.min(len - at)).step_by(WINDOW as usize);
            while first.is_none()
                && let Some(done) = windows.next()
            {
                let bytes = stream.bytes(at + SIZE as u64 + done, WINDOW.min(envelope.len - done))?;
                first = wanted.position(bytes, envelope.len).map(|offset| Found {
                    message,
                    messages: 0,
                    tag: envelope.tag,
                    offset: done + offset as u64,
                    len: envelope.len,
                });
            }
        }
        at = next;
    }
    Ok(first.map(|found| Found { messages: message, ..found }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use regrow_protocol::rank::envelope::Envelope;

    fn message(tag: i32, payload: &[u8]) -> Vec<u8> {
        let envelope = Envelope { context: 0, tag, len: payload.len() as u64, synchronous: false };
        [&Header::Message(envelope).encode()[..], payload, &[0; TRAILER]].concat()
    }

    fn place(wanted: Wanted, stream: &[u8]) -> Option<(u64, i32, u64)> {
        let read = |at, buffer: &mut [u8]| {
            buffer.copy_from_slice(&stream[at as usize..][..buffer.len()]);
            Ok(())
        };
        find(wanted, stream.len() as u64, read).unwrap().map(|it| (it.message, it.tag, it.offset))
    }

    #[test]
    fn a_nan_is_found_in_either_precision_and_not_in_integers_or_half_a_message() {
        let doubles = |numbers: &[f64]| Vec::from_iter(numbers.iter().flat_map(|it| it.to_le_bytes()));
        let mut long = vec![2.5; 200_000];
        long[150_000] = -f64::NAN;
        let harmless = [
            message(1, &doubles(&[f64::NAN; 3]))[23..].to_vec(),
            message(2, &[0xff; 16]),
            Header::Acknowledgement(9).encode().to_vec(),
            message(3, &doubles(&[f64::from_bits(0x4000_0000_7fc0_0000), 1e30])),
        ]
        .concat();
        assert_eq!(place(Wanted::Nan, &harmless), None);
        assert_eq!(place(Wanted::Number(1e30), &harmless), Some((2, 3, 8)));
        let with = |payload: &[u8]| [&harmless[..], &message(4, payload)].concat();
        assert_eq!(place(Wanted::Nan, &with(&doubles(&long))), Some((3, 4, 1_200_000)));
        assert_eq!(
            place(Wanted::Nan, &with([1.0, 1.0, f32::NAN].map(f32::to_le_bytes).as_flattened())),
            Some((3, 4, 8))
        );
    }
}
