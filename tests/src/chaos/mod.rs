//! Long runs of faults against real jobs. `tests/chaos` is their command.

mod endurance;
mod faults;
mod random;

pub use endurance::endure;
pub use random::{Settings, Tally, run};
