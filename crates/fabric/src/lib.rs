//! Lanes over libfabric. A *proxy* process on each machine has the one endpoint, and joins pairs of
//! [tunnels](regrow_shm::lane::Tunnel), which ranks use in place of sockets.
//!
//! ```text
//!   rank --> tunnel --> proxy ==== FI_EP_RDM ====> proxy --> tunnel --> ranks
//!                         |                          |
//!                       daemon ------- TCP ------- daemon       the handshake, and the lane's end
//! ```
//!
//! No rank or daemon loads the library. So a provider is in no checkpoint, and one that crashes or hangs costs only lanes,
//! which may be lost at any moment. No memory is open to remote access. See `journal/libfabric.md`.
#![deny(unsafe_code)]

mod abi;
mod control;
#[expect(unsafe_code, reason = "calls libfabric")]
mod endpoint;
mod flow;
#[expect(unsafe_code, reason = "loads libfabric")]
mod library;
mod proxy;
#[expect(unsafe_code, reason = "runs between fork and exec")]
mod supervisor;

pub use control::Offer;
pub use proxy::serve;
pub use supervisor::{Proxy, Settings, Supervisor, probe};

use std::time::Duration;

/// The argument with which `regrow` must call [`serve`].
pub const COMMAND: &str = "__fabric";

/// A proxy looks over its tunnels this often, and shows its daemon that it is alive.
const SWEEP: Duration = regrow_beat::CALM_TICK.saturating_mul(2);
/// A tunnel or a proxy that has been stuck for this many is given up. To be wrong about that costs a few handshakes.
const MOST_STUCK_SWEEPS: u32 = 10;
const PATIENCE: Duration = SWEEP.saturating_mul(MOST_STUCK_SWEEPS);
