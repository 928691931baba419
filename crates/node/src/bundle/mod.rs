//! Bundles: all that it takes to replay one rank alone, with no job. [`crate::replay`] does that.
//!
//! A bundle is what a daemon would give a restarted rank: a checkpoint, the receipts after it, and each source's bytes.
//! It is collected from the daemons that hold those, which restarts nothing and changes nothing in the protocol.
//!
//! | Module | What it does |
//! |---|---|
//! | `format` | the files of a bundle |
//! | `history` | where a daemon could replay each of its ranks from |
//! | `wire`, `server` | what a daemon is asked, and how it answers |
//! | `collector` | asks, and writes a bundle. It runs in a daemon or in `regrow bundle` |
//! | `failures` | has that done when a rank fails, and keeps the daemons until it is |
//! | `shelf` | `JOB/bundles`, which several daemons may write at once |
//! | `values` | looks for a number among messages |

#[expect(clippy::disallowed_methods, reason = "none of it runs on the event loop")]
mod collector;
mod failures;
#[expect(clippy::disallowed_methods, reason = "none of it runs on the event loop")]
pub(crate) mod format;
mod history;
mod server;
#[expect(clippy::disallowed_methods, reason = "none of it runs on the event loop")]
mod shelf;
pub(crate) mod values;
mod wire;

pub use collector::Collector;
pub use failures::culprit;
pub(crate) use failures::{Bundles, see_written};
pub use format::{Bundle, Fate, Index};
pub(crate) use server::serve;
pub use shelf::Shelf;
