//! The checkpoints that a machine keeps, in memory or in its store, and their transfer between machines.
//!
//! A checkpoint is a blob here, of which only the tails are told apart. All work happens on the vault's own threads, and its outcome
//! is an [`Event`]. Which checkpoints count, and when one may go, is for the protocol to decide.
#![deny(unsafe_code)]

mod beats;
mod block;
mod block_writer;
mod caching_engine;
mod calls;
mod checksums;
mod code;
mod copy;
mod deposit;
mod direct_writer;
mod disk_writer;
mod eviction;
mod expansion;
mod feed;
mod fetch;
mod frugal_writer;
mod fullness;
#[cfg(feature = "fuzz")]
pub mod fuzz;
mod gather;
mod loan;
mod message;
#[expect(unsafe_code, reason = "maps memory")]
mod page;
mod pages;
mod pass;
mod patience;
mod pool;
mod preparer;
#[expect(unsafe_code, reason = "sets the scheduling policy")]
mod priority;
mod recycled_files;
mod room;
mod scratch;
mod scrub;
mod store;
mod store_dir;
mod stored_file;
mod tails;
mod thread_pool;
mod throttle;
mod unchanged;
mod vault;
mod waiting;
mod write_queue;

pub use checksums::Checksums;
pub use patience::{Progress, with_patience};
pub use pool::Allowance;
pub use priority::confine_background;
pub use vault::Vault;

use regrow_protocol::{CheckpointId, CopyId, Destination, MachineId, Share};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::ops::Range;

/// The bytes of a checkpoint that is being deposited. They must not change meanwhile.
#[expect(clippy::len_without_is_empty, reason = "nothing treats an empty checkpoint specially")]
pub trait Source: Send + Sync {
    fn len(&self) -> u64;

    /// Fills all of `buf`.
    fn read_at(&self, buf: &mut [u8], offset: u64) -> io::Result<()>;

    /// Lets a vault that has an earlier revision of the same capture do without the image.
    fn capture(&self) -> Option<Capture> {
        None
    }

    /// What its last bytes are, in order. A vault is not sent those that it has from an earlier checkpoint.
    fn tails(&self) -> &[Tail] {
        &[]
    }
}

/// Part of a stream. In all checkpoints of one incarnation, each position of a stream must have the same byte.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tail {
    pub stream: Destination,
    pub range: Range<u64>,
}

/// Two sources with the same of these have the same bytes in `image`. Those before it describe a source, and are counted with its tails.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Capture {
    pub id: u64,
    pub image: Range<u64>,
}

/// What a vault holds, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Holdings {
    pub in_memory: u64,
    /// What each rank's largest copy takes, wherever it is, with about what its next will add.
    pub two_generations: u64,
}

/// What a vault has moved, in bytes as they were on the wire and on the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// The two parts of the checkpoints that it has deposited on other machines, or forwarded to them.
    pub images_sent: u64,
    pub tails_sent: u64,
    /// The copies that it has written, and what they would have been with no block compressed or left out.
    pub stored: u64,
    pub stored_uncompressed: u64,
}

/// Which machine's vault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Place {
    Here,
    There(MachineId, SocketAddr),
}

impl Place {
    /// `None` for this machine.
    pub fn machine(self) -> Option<MachineId> {
        match self {
            Place::Here => None,
            Place::There(machine, _) => Some(machine),
        }
    }
}

/// A vault that has a copy of a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holder {
    pub place: Place,
    /// `None` for a whole copy.
    pub share: Option<Share>,
}

impl From<Place> for Holder {
    fn from(place: Place) -> Holder {
        Holder { place, share: None }
    }
}

/// In `to` and `from`, `None` is this machine.
#[derive(Debug)]
pub enum Event {
    /// This machine now holds the checkpoint: it is in memory, or its bytes and its name are synced. A repeated deposit
    /// replaces the copy, and arrives again.
    Arrived(CopyId),
    /// A deposit, forward or rebuild from this machine failed. If only the last word was lost, it has arrived.
    DepositFailed {
        id: CopyId,
        to: Option<MachineId>,
        reason: String,
    },
    /// This machine's copy was missing or wrong when it was read or scrubbed, and it no longer holds one.
    Damaged {
        id: CopyId,
        reason: String,
    },
    /// `file` held exactly the checkpoint, and nothing that the vault does later affects it. It is only for reading.
    /// Unless it is sealed against writes it may be on a disk, and whatever is read from it must then be checked against `checksums`.
    Fetched {
        id: CheckpointId,
        from: Option<MachineId>,
        file: File,
        checksums: Checksums,
    },
    FetchFailed {
        id: CheckpointId,
        from: Option<MachineId>,
        reason: String,
    },
}

/// Why a transfer ended early. Its text is an event's `reason`.
#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error("cannot read the checkpoint: {0}")]
    Read(io::Error),
    #[error("cannot write to the store: {0}")]
    Write(io::Error),
    #[error("the vault does not hold that checkpoint")]
    NotHeld,
    #[error("the vault's copy was damaged ({0}), and has been deleted")]
    Damaged(io::Error),
    #[error("the vault's copy cannot be read: {0}")]
    Unreadable(io::Error),
    #[error("the checkpoint was damaged on its way")]
    Garbled,
    #[error("the checkpoint cannot be decompressed")]
    Malformed,
    #[error("the shares of the checkpoint do not fit together")]
    Mismatched,
    /// `None` is this machine.
    #[error("{1}")]
    OfHolder(Option<MachineId>, Box<Failure>),
    #[error("the other vault sent something unexpected")]
    Unexpected,
    #[error("the vault has closed")]
    Closed,
    #[error("the transfer was abandoned")]
    Abandoned,
    #[error("cannot start a thread: {0}")]
    NoThread(io::Error),
    #[error("{0}")]
    Reported(String),
    #[error("{start}: {0}", start = regrow_protocol::machine::CONNECTION_FAILED)]
    Wire(#[from] regrow_transport::Error),
}

impl Failure {
    fn of(holder: Holder, failure: Failure) -> Failure {
        Failure::OfHolder(holder.place.machine(), Box::new(failure))
    }
}
