//! Checks [durability among neighbours](regrow_protocol::durability) on more machines than whole `Machine`s would allow.
//!
//! Every decision is the real code's: each machine has a `Durability`, each rank an `Heir`, and the job its `Repairs`. The rest is
//! plain numbers. Each stream has one byte for each step. Ranks capture whenever they like, and lean on whom they like. Machines are
//! lost, and their ranks go to any others. Any number of ranks crash, ranks are drained, and the job goes on from archives.
//!
//! Taken as given, since the other scenarios and the simulator check it: what is on k replicas outlasts those failures.

mod shapes;
mod world;

pub use shapes::*;
pub use world::Bug;

use crate::explore::{self, Explored};
use world::World;

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub k: u32,
    /// The rack of each machine.
    pub racks: &'static [u8],
    /// The machine that each rank begins on.
    pub homes: &'static [u8],
    /// From sender to receiver.
    pub streams: &'static [(u32, u32)],
    pub steps: u8,
    /// Whether a lost machine's ranks may go to any survivors. Otherwise a new machine in its rack takes them all.
    pub spreads: bool,
    /// How many of each there may be in all. However many losses, those that are unrepaired stay within the promise.
    pub losses: u8,
    pub crashes: u8,
    pub drains: u8,
    pub archives: u8,
    /// Lets losses go beyond the promise, and the job then halt.
    pub may_halt: bool,
    pub bug: Option<Bug>,
}

impl Shape {
    #[must_use]
    pub const fn with(self, bug: Bug) -> Shape {
        Shape { bug: Some(bug), ..self }
    }

    /// Visits every state.
    pub fn search(&self) -> Result<Explored, String> {
        explore::search(self, World::new(self), self.bug.is_some())
    }

    pub fn walk(&self, walks: u64) -> Result<Explored, String> {
        explore::walk(self, &World::new(self), walks)
    }
}
