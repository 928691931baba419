//! What a rank's threads decide among themselves in memory, recorded so that replay decides the same.
//!
//! | Module | What it does |
//! |---|---|
//! | `notes` | carries what follows to the rank's receipts, and back to a successor |
//! | `names` | knows a thread again in replay |
//! | `uses` | keeps the order in which threads use one thing |
//! | `entries` | keeps the order in which they enter MPI under `MPI_THREAD_MULTIPLE` |
//! | `sharing` | says which functions of the libraries use what |
//! | `sums` | orders sums of reals that are made by compare-and-swap |
//! | `regions` | knows of OpenMP's parallel regions |
//! | `draws`, `timers` | repeat second threads' random numbers and readings of clocks |
//!
//! None of this needs a session, or knows of files, clocks or children. They call it.

pub mod draws;
pub mod entries;
pub mod names;
pub mod notes;
pub mod regions;
pub mod sharing;
pub mod sums;
pub mod timers;
pub mod uses;
