//! What surrounds each payload in the stream from one rank to another.
//!
//! ```text
//! 0     4         12       18     20
//! | tag | context | length | seal | payload ... | trailer |
//! ```
//!
//! A message lies in its sender's memory for as long as a replay may need it, within reach of a wild pointer. So the
//! receiver checks it. The seal gives its kind, and covers the fields that are acted on before the payload has come.
//! The trailer follows from the stream's [digest](crate::Mark), which both ends need anyway, so it costs no pass over the payload.
//!
//! An acknowledgement is a header alone. It holds a sequence number in place of the context, and a check of that for a tag.

use regrow_crc::crc_of_word;

pub const SIZE: usize = 20;
pub const TRAILER: usize = 8;

const STANDARD: u16 = u16::from_le_bytes(*b"se");
const SYNCHRONOUS: u16 = u16::from_le_bytes(*b"sy");
const ACKNOWLEDGEMENT: u16 = u16::from_le_bytes(*b"ac");
/// No process has a longer payload.
const LENGTH_BITS: u32 = 48;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Envelope {
    pub context: u64,
    pub tag: i32,
    pub len: u64,
    pub synchronous: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Header {
    Message(Envelope),
    /// The synchronous send with this sequence number has been matched.
    Acknowledgement(u64),
}

/// What follows a payload at whose end the stream has this digest.
///
/// The digest itself would cancel out in the stream's later digests, which would then hide all earlier differences.
/// This is the digest times x^64. It leaves them the digest times 1 + x^64, from which nothing is lost.
#[inline]
pub fn trailer(digest: u64) -> [u8; TRAILER] {
    (!crc_of_word(!digest, 0)).to_le_bytes()
}

/// Whether this is the right [`trailer`], judged by the stream's digest *after* it. That is at hand where a piece ends.
#[inline]
pub fn is_trailer(trailer: [u8; TRAILER], digest: u64) -> bool {
    let trailer = u64::from_le_bytes(trailer);
    digest == trailer ^ crc_of_word(0, trailer)
}

/// The envelope and the payload, if `bytes` are exactly one sound message, after which the stream has this digest.
#[inline]
pub fn whole_message(bytes: &[u8], digest: u64) -> Option<(Envelope, &[u8])> {
    let (header, rest) = bytes.split_first_chunk()?;
    let (payload, &trailer) = rest.split_last_chunk()?;
    let Header::Message(envelope) = Header::decode(header)? else { return None };
    (envelope.len == payload.len() as u64 && is_trailer(trailer, digest)).then_some((envelope, payload))
}

#[inline]
fn mix(tag: i32, context: u64, len: u64) -> u32 {
    let mix = |word: u64| (word ^ word >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mix(mix(mix(mix(context) ^ len) ^ tag as u64)) >> 32) as u32
}

/// What the kind is mixed with in the seal.
#[inline]
fn mask(tag: i32, context: u64, len: u64) -> u16 {
    (mix(tag, context, len) >> 16) as u16
}

impl Header {
    #[inline]
    pub fn encode(self) -> [u8; SIZE] {
        let (kind, tag, context, len) = match self {
            Header::Message(e) => {
                (if e.synchronous { SYNCHRONOUS } else { STANDARD }, e.tag, e.context, e.len)
            }
            Header::Acknowledgement(sequence) => (ACKNOWLEDGEMENT, mix(0, sequence, 0) as i32, sequence, 0),
        };
        let seal = kind ^ mask(tag, context, len);
        let mut bytes = [0; SIZE];
        bytes[..4].copy_from_slice(&tag.to_le_bytes());
        bytes[4..12].copy_from_slice(&context.to_le_bytes());
        bytes[12..].copy_from_slice(&(len | u64::from(seal) << LENGTH_BITS).to_le_bytes());
        bytes
    }

    /// `None` if it is damaged.
    #[inline]
    pub fn decode(bytes: &[u8; SIZE]) -> Option<Header> {
        let (tag, rest) = bytes.split_first_chunk()?;
        let (context, rest) = rest.split_first_chunk()?;
        let (tag, context) = (i32::from_le_bytes(*tag), u64::from_le_bytes(*context));
        let last = u64::from_le_bytes(*rest.first_chunk()?);
        let len = last & ((1 << LENGTH_BITS) - 1);
        match (last >> LENGTH_BITS) as u16 ^ mask(tag, context, len) {
            ACKNOWLEDGEMENT if (tag, len) == (mix(0, context, 0) as i32, 0) => {
                Some(Header::Acknowledgement(context))
            }
            kind @ (STANDARD | SYNCHRONOUS) => {
                Some(Header::Message(Envelope { context, tag, len, synchronous: kind == SYNCHRONOUS }))
            }
            _ => None,
        }
    }
}
