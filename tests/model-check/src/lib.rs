//! Checks sealing, trimming, recovery, forecasts, lanes and carrying in every order of events, at a small size.
//!
//! What is checked is the real [`Machine`](regrow_protocol::machine::Machine) under the real
//! [`Ledger`](regrow_control::Ledger). Disks and the network are models, and so are ranks, except
//! that those which forecast run the real [`Engine`](regrow_protocol::rank::Engine). Where the
//! simulator samples long runs, this visits every state of short ones. `journal/model-checking.md`
//! says exactly what "every" covers.
#![forbid(unsafe_code)]

mod bug;
mod carrying;
pub mod catalogue;
mod engine;
mod explore;
mod fetches;
mod guesses;
mod lanes;
pub mod neighbours;
mod node;
mod packet;
pub mod peers;
mod process;
mod properties;
mod scenario;
mod search;
mod steps;
mod system;
mod table;

pub use bug::Bug;
pub use explore::Explored;
pub use properties::Property;
pub use scenario::{Fault, Scenario, Step, Victim};
pub use search::{Counterexample, Coverage};
