//! What precedes each payload in the stream from one rank to another.
//!
//! ```text
//! 0          4       8                16           22     24
//! | checksum | tag   | context        | length     | seal | payload ...
//! ```
//!
//! A message lies in its sender's memory for as long as a replay may need it, within reach of a wild pointer. So the
//! receiver checks it. The seal gives its kind, and covers the fields that are acted on before the payload has come.
//!
//! An acknowledgement has no payload, and holds a sequence number in place of the context.

pub const SIZE: usize = 24;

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

/// That of a payload which is arriving.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Checksum {
    so_far: u32,
    expected: u32,
}

impl Checksum {
    #[inline]
    pub fn add(&mut self, bytes: &[u8]) {
        self.so_far = crc(self.so_far, bytes);
    }

    pub fn is_right(self) -> bool {
        self.so_far == self.expected
    }
}

/// It has to come before the payload. After it, the two would cancel out in the stream's digest, which is a CRC too.
#[inline]
fn crc(so_far: u32, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(so_far);
    hasher.update(bytes);
    hasher.finalize()
}

/// What the kind is mixed with in the seal, and what the checksum starts from.
#[inline]
fn digest(tag: i32, context: u64, len: u64) -> (u16, u32) {
    let mix = |word: u64| (word ^ word >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let mixed = mix(mix(mix(mix(context) ^ len) ^ tag as u64));
    ((mixed >> 48) as u16, (mixed >> 16) as u32)
}

impl Header {
    #[inline]
    pub fn encode(self, payload: &[u8]) -> [u8; SIZE] {
        let (kind, tag, context, len) = match self {
            Header::Message(e) => {
                (if e.synchronous { SYNCHRONOUS } else { STANDARD }, e.tag, e.context, e.len)
            }
            Header::Acknowledgement(sequence) => (ACKNOWLEDGEMENT, 0, sequence, 0),
        };
        let (mask, seed) = digest(tag, context, len);
        let mut bytes = [0; SIZE];
        bytes[..4].copy_from_slice(&crc(seed ^ u32::from(kind), payload).to_le_bytes());
        bytes[4..8].copy_from_slice(&tag.to_le_bytes());
        bytes[8..16].copy_from_slice(&context.to_le_bytes());
        bytes[16..].copy_from_slice(&(len | u64::from(kind ^ mask) << LENGTH_BITS).to_le_bytes());
        bytes
    }

    /// `None` if it is damaged.
    #[inline]
    pub fn decode(bytes: &[u8; SIZE]) -> Option<(Header, Checksum)> {
        let (expected, rest) = bytes.split_first_chunk()?;
        let (tag, rest) = rest.split_first_chunk()?;
        let (context, rest) = rest.split_first_chunk()?;
        let (tag, context) = (i32::from_le_bytes(*tag), u64::from_le_bytes(*context));
        let last = u64::from_le_bytes(*rest.first_chunk()?);
        let len = last & ((1 << LENGTH_BITS) - 1);
        let (mask, seed) = digest(tag, context, len);
        let kind = (last >> LENGTH_BITS) as u16 ^ mask;
        let checksum = Checksum { so_far: seed ^ u32::from(kind), expected: u32::from_le_bytes(*expected) };
        let header = match kind {
            ACKNOWLEDGEMENT if checksum.is_right() => Header::Acknowledgement(context),
            STANDARD | SYNCHRONOUS => {
                Header::Message(Envelope { context, tag, len, synchronous: kind == SYNCHRONOUS })
            }
            _ => return None,
        };
        Some((header, checksum))
    }
}
