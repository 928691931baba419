//! What precedes each payload in the stream from one rank to another.
//!
//! ```text
//! 0        4       8                16               24
//! | kind   | tag   | context        | length         | payload ...
//! ```
//!
//! An acknowledgement has no payload, and holds a sequence number in place of the length.

pub const SIZE: usize = 24;

const STANDARD: u32 = u32::from_le_bytes(*b"send");
const SYNCHRONOUS: u32 = u32::from_le_bytes(*b"sync");
const ACKNOWLEDGEMENT: u32 = u32::from_le_bytes(*b"ackd");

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

impl Header {
    #[inline]
    pub fn encode(self) -> [u8; SIZE] {
        let (kind, tag, context, len) = match self {
            Header::Message(e) => {
                (if e.synchronous { SYNCHRONOUS } else { STANDARD }, e.tag, e.context, e.len)
            }
            Header::Acknowledgement(sequence) => (ACKNOWLEDGEMENT, 0, 0, sequence),
        };
        let mut bytes = [0; SIZE];
        bytes[..4].copy_from_slice(&kind.to_le_bytes());
        bytes[4..8].copy_from_slice(&tag.to_le_bytes());
        bytes[8..16].copy_from_slice(&context.to_le_bytes());
        bytes[16..].copy_from_slice(&len.to_le_bytes());
        bytes
    }

    #[inline]
    pub fn decode(bytes: &[u8; SIZE]) -> Option<Header> {
        let (kind, rest) = bytes.split_first_chunk()?;
        let (tag, rest) = rest.split_first_chunk()?;
        let (context, rest) = rest.split_first_chunk()?;
        let len = u64::from_le_bytes(*rest.first_chunk()?);
        match u32::from_le_bytes(*kind) {
            ACKNOWLEDGEMENT => Some(Header::Acknowledgement(len)),
            kind @ (STANDARD | SYNCHRONOUS) => Some(Header::Message(Envelope {
                context: u64::from_le_bytes(*context),
                tag: i32::from_le_bytes(*tag),
                len,
                synchronous: kind == SYNCHRONOUS,
            })),
            _ => None,
        }
    }
}
