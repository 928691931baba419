//! The names and positions that every other module speaks in.

use serde::{Deserialize, Serialize};
use std::fmt;
use std::time::Duration;

/// A rank of `MPI_COMM_WORLD`.
pub type Rank = u32;

/// How many times a rank has been restarted.
pub type Incarnation = u32;

/// Numbers the rounds of checkpoints, from 1.
pub type Round = u64;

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
    pub digest: u32,
}

impl Mark {
    pub const START: Mark = Mark { position: ORIGIN, digest: 0 };

    /// The mark that follows `bytes`.
    #[must_use]
    pub fn after(self, bytes: &[u8]) -> Mark {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.digest);
        hasher.update(bytes);
        Mark { position: self.position + bytes.len() as u64, digest: hasher.finalize() }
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
    /// Its tails leave out what receivers captured in this round. It counts only if that is committed.
    Provisional(Round),
    /// Its tails leave out only what durable checkpoints contain.
    SelfContained,
}
