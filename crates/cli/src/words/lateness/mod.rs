//! Why a job waits: what made its ranks late, what that cost, and what to do.

mod json;

pub use json::by_name;
