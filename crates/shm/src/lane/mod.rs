//! The real [lanes](regrow_protocol::lane). One lane carries a rank's streams to its busy receivers on one machine.
//!
//! ```text
//!  within a machine    sender's log --copy--> ring --> receiver, which reads a long piece from the log itself
//!
//!  between machines    sender's log --one write for all--> socket --any receiver that waits--> rings --> receivers
//!                                   <-------------------- credit --------------------------------------'
//! ```
//!
//! With `--network verbs`, a lane between machines soon moves from its socket to a [window].
//!
//! The daemons make a lane, authenticate its socket, and hand it to the ranks in a [`Grant`]. A lane never changes.
//! When anything about it is wrong, or another receiver is wanted, they retire it and make another with new memory.
//! So no lock is ever taken from a process that holds it, and one that wakes up late can damage only a dead lane.

mod adapter;
mod batching;
mod ends;
mod frame;
#[cfg(feature = "fuzz")]
pub mod fuzz;
mod grant;
mod loan;
mod loggers;
mod memory;
mod receiving;
mod records;
mod sending;
pub mod window;
mod wire;

pub use adapter::ADAPTER_DESCRIPTORS;
pub(crate) use adapter::OwnAdapter;
#[cfg(all(test, loom))]
pub(crate) use ends::Inlet;
pub use ends::{FURTHEST, Outlet};
pub(crate) use frame::fold;
pub use grant::{Grant, Role};
pub(crate) use grant::{Granted, Socket, receive as receive_grant, send as send_grant};
pub(crate) use loan::is_worth_lending;
pub(crate) use loggers::{AnsweringLane, AskingLanes};
pub use loggers::{CopiedAsks, KeptAsks, MOST_ASKED, create_alarm};
pub use memory::{LaneMemory, MOST_STREAMS, Stream};
pub(crate) use receiving::IncomingLanes;
pub use records::Secrets;
pub(crate) use sending::{Cargo, LONG_MESSAGE, OutgoingLanes};

/// The most streams that reach one rank by lanes, which bounds its rings.
pub const MOST_INLETS: usize = 32;
/// The most lanes from and to other machines that one rank has. Each takes one of [`fd::LANES`](crate::fd::LANES).
pub const MOST_SOCKETS_IN: usize = 26;
pub const MOST_SOCKETS_OUT: usize = 12;
/// Logger lanes have what those leave of this.
pub const MOST_SOCKETS: usize = MOST_SOCKETS_IN + MOST_SOCKETS_OUT;

const _: () = assert!(MOST_SOCKETS == (crate::fd::LANES.end - crate::fd::LANES.start) as usize);
