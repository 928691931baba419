//! The names and positions that every other module speaks in.

pub use regrow_crc::crc;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::time::Duration;

/// A rank of `MPI_COMM_WORLD`.
pub type Rank = u32;

/// How many times a rank has been restarted.
pub type Incarnation = u32;

/// A reading of one process's monotonic clock. Readings of different machines are never compared.
pub type Time = Duration;

/// Where every position and sequence number starts.
///
/// A real job passes 2^32 after 30 hours. Starting just short of it makes every test pass it too.
pub const ORIGIN: u64 = (1 << 32) - 100;

/// One life of one daemon, drawn at random when it starts, and never zero.
///
/// A machine that restarts is a stranger under its old name. It can never answer, or vote, for
/// what its predecessor promised.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MachineId(pub u64);

impl fmt::Debug for MachineId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "#{:x}", self.0)
    }
}

/// One incarnation of one rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IncarnationId {
    pub rank: Rank,
    pub incarnation: Incarnation,
}

/// Where a rank's bytes go. Each destination has its own stream in the sender log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Destination {
    Rank(Rank),
    Stdout,
    Stderr,
}

/// A position in a stream, with the digest of everything before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mark {
    pub position: u64,
    pub digest: u64,
    /// In stdout, the digest of the unfinished line, which the other leaves out. Elsewhere zero.
    pub line: u64,
}

impl Default for Mark {
    fn default() -> Mark {
        Mark::START
    }
}

impl Mark {
    pub const START: Mark = Mark { position: ORIGIN, digest: 0, line: 0 };

    /// The mark that follows `bytes`.
    #[must_use]
    #[inline]
    pub fn after(self, bytes: &[u8]) -> Mark {
        Mark { position: self.position + bytes.len() as u64, digest: crc(self.digest, bytes), line: 0 }
    }

    /// The same in the stream to `to`. The digest of stdout is a sum over its lines, since threads print in any order.
    #[must_use]
    pub fn after_in(mut self, to: Destination, bytes: &[u8]) -> Mark {
        if to != Destination::Stdout {
            return self.after(bytes);
        }
        self.position += bytes.len() as u64;
        for piece in bytes.split_inclusive(|&byte| byte == b'\n') {
            self.line = crc(self.line, piece);
            if piece.ends_with(b"\n") {
                // A CRC is linear, so a plain sum would often miss that two lines have traded their numbers.
                let stir = |word: u64| word.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32);
                let term = stir(stir(std::mem::take(&mut self.line)));
                self.digest = self.digest.wrapping_add(term);
            }
        }
        self
    }
}

/// Names one checkpoint. Of two checkpoints of a rank, recovery prefers the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CheckpointId {
    pub rank: Rank,
    /// The incarnation that stored it. One that adopts a checkpoint stores it again as its own.
    pub incarnation: Incarnation,
    /// Counts from 1, across incarnations.
    pub number: u64,
    pub basis: Basis,
}

/// What a checkpoint depends on. One capture may be stored in both forms, and the second is then the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Basis {
    /// It [leans](crate::durability) on what its receivers have captured. The number counts its revisions, from 1.
    Provisional(u64),
    /// Its tails leave out only what durable checkpoints contain.
    SelfContained,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stdout(text: &str) -> Mark {
        Mark::START.after_in(Destination::Stdout, text.as_bytes())
    }

    #[test]
    fn the_mark_of_stdout_depends_on_its_lines_and_not_on_their_order_or_pieces() {
        let mark = stdout("ebb\nflood\nebb\nsla");
        assert_eq!(stdout("flood\neb").after_in(Destination::Stdout, b"b\nebb\nsla"), mark);
        for other in ["ebb\nflood\nebb\nsal", "ebb\nflood\nsla\nebb", "beb\nflood\nbeb\nsla"] {
            assert_ne!(stdout(other), mark);
        }
    }

    #[test]
    fn the_mark_of_stdout_shows_that_two_lines_have_traded_their_numbers() {
        let text = |a, b| stdout(&format!("u {a:03}\nv {b:03}\n"));
        assert!((0..300).all(|a| (0..a).all(|b| text(a, b) != text(b, a))));
    }
}
