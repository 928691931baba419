//! Membership, placement and incarnations, free of clocks, sockets, threads and hidden randomness.
#![forbid(unsafe_code)]

mod config;
mod event;
mod view;

pub use config::{Config, Founder, deal_ranks};
pub use event::{Event, What};
pub use view::{JobState, Standing, View};
