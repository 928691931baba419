//! A seeded, single-threaded simulator of a whole job, running the real protocol and control plane.
//!
//! A seed draws a [`Scenario`]: a cluster, a program, bad weather and a list of faults. The simulator
//! breaks things, then heals them and demands progress. The same seed always gives the same run.
//!
//! ```text
//!  workload --> Engine <--Port--> daemon <--World--> Machine <--> network, vaults, console, consensus
//!                                    |                                  ^
//!                                  facts --> one checker per promise    +-- faults, deliberate bugs
//! ```
#![forbid(unsafe_code)]

mod agenda;
mod bugs;
mod checkers;
mod consensus;
mod console;
mod daemon;
mod env;
mod faults;
mod meter;
mod network;
mod resuming;
mod rng;
pub mod scale;
mod scenario;
mod sim;
mod story;
mod sweep;
pub mod workload;

pub use bugs::Bug;
pub use checkers::{Promise, Violation};
pub use daemon::{CarrySettings, LaneSettings};
pub use faults::{Fault, Moment, Trigger};
pub use network::{Cut, Weather};
pub use scenario::{Focus, Layout, Scenario};
pub use sim::{Outcome, Sim};
pub use story::{Ending, Story};
pub use sweep::{Summary, sweep};
