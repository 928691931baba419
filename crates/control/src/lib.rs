//! Membership, placement and incarnations, free of clocks, sockets, threads and hidden randomness.
//!
//! A [`Ledger`] holds the roster and the rules that change it, and can be used alone. A [`Control`] is
//! one machine's part in agreeing on the ledger: gossip suspects, and consensus decides.
//!
//! ```text
//!  SWIM, watchers, hints --reports--> voters' inquests --verdict--+
//!  the data path ---------proposals-------------------------------+--> Raft --> tree --> every ledger
//!  new daemons -----------hellos----------------------------------+
//! ```
#![forbid(unsafe_code)]

mod config;
mod consensus;
mod control;
mod electing;
mod event;
mod founding;
#[cfg(feature = "fuzz")]
pub mod fuzz;
mod history;
mod inquest;
mod message;
mod pace;
mod pulse;
mod rules;
mod swim;
mod view;
mod watch;

pub use config::{Config, Founder, Order, deal_ranks};
pub use control::{Control, PAUSE_PER_MACHINE};
pub use event::{Event, What, explain_stop};
pub use founding::first_voters;
pub use message::{MAX_DATAGRAM, Output};
pub use rules::{
    Berth, Command, LEAST_ARCHIVES_KEPT, Ledger, MOST_FAULTS, Past, STOPPED, Silence, USUAL_CALM, is_fault,
};
pub use view::{JobState, Standing, View};

/// Warnings that differ only after this count as one.
pub const FIGURES: &str = ". In figures: ";
/// Begins the reason for a restart that is part of a recovery, and no failure of its own.
pub const JUMPS: &str = "a sender was lost too, and has left out what is in its checkpoint";
