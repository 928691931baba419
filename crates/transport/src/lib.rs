//! Authenticated connections between daemons, and from clients to daemons.
//!
//! A [`Listener`] and [`dial`] make a [`Connection`] once both ends have proved that they hold the
//! job's [`Key`]. An event loop keeps all of its connections in a [`Mesh`], and a daemon's data path
//! sees that as a [`DataNetwork`]. Gossip goes through [`Datagrams`].
//! What this does and does not stop is in `docs/security.md`.
#![deny(unsafe_code)]

mod bare;
mod companion;
mod connection;
mod credentials;
mod datagram;
mod dial;
mod error;
mod frame;
#[cfg(feature = "fuzz")]
pub mod fuzz;
mod handshake;
mod knock;
mod listener;
mod mesh;
mod network;
#[expect(unsafe_code, reason = "asks the kernel for TCP_INFO")]
mod route;
#[expect(unsafe_code, reason = "sets options that rustix lacks")]
mod socket;

pub use companion::Companion;
pub use connection::Connection;
pub use credentials::{Channel, Credentials, Key, MAX_FRAME, random};
pub use datagram::{DATAGRAM_OVERHEAD, Datagrams, Opened, keep_strangers_out};
pub use dial::dial;
pub use error::Error;
pub use knock::{is_port_closed, knock};
pub use listener::{Listener, Serving};
pub use mesh::{Failure, Idleness, MAX_QUEUED, Mesh};
pub use network::{Completion, DataNetwork, Frame, Haste, Loan};
pub use route::Route;
