//! Checks sealing, trimming and recovery in every order of events, at a small size.
//!
//! What is checked is the real [`Machine`](regrow_protocol::machine::Machine) under the real
//! [`Ledger`](regrow_control::Ledger). Only ranks, disks and the network are models. Where the
//! simulator samples long runs, this visits every state of short ones. `journal/model-checking.md`
//! says exactly what "every" covers.
#![forbid(unsafe_code)]

mod bug;
pub mod catalogue;
mod node;
mod packet;
mod process;
mod properties;
mod scenario;
mod search;
mod steps;
mod system;
mod table;

pub use bug::Bug;
pub use properties::Property;
pub use scenario::{Fault, Scenario, Step, Victim};
pub use search::{Counterexample, Coverage};
