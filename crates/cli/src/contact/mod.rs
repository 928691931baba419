//! Reaching a job's daemons: to ask what they know, or to give them an order.

pub mod address;
pub mod client;
pub mod mismatch;
pub mod news;
pub mod orders;
pub mod survey;
