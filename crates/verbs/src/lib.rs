//! One-sided writes and reads over InfiniBand and RoCE, by libibverbs, in a process that may be captured and restored elsewhere.
//!
//! Nothing here is linked at build time. The libraries are loaded into an [annex], which keeps them out of the program's
//! heap, its record and its checkpoints. There is no connection manager: two ends swap [`Ticket`]s by whatever way they have.
//! See journal/verbs.md.

mod adapter;
pub mod annex;
mod failure;
mod queue_pair;
mod sys;
mod trial;

pub use adapter::{Adapter, Port};
pub use failure::Failure;
pub use queue_pair::{Initiator, Target, Ticket};
pub use trial::try_write;
