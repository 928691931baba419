//! The daemon, one for each machine. It gives the protocol real sockets, disks and processes.
//!
//! | Thread | Does |
//! |---|---|
//! | event loop | the data path: ranks, payloads, receipts, and every decision about checkpoints |
//! | member | gossip and consensus, apart so that a busy machine is never taken for a dead one |
//! | listener | authenticates callers |
//! | spiller, and the vault's | write and read the store |
//! | workers | whatever else the event loop needs that may wait: see `blocking` |
//! | archivist, fence | everything that waits for the job directory on account of archives |
//! | code | tells the processes of ranks where the kept copies of their programs and libraries are |
//! | metrics | answers Prometheus, if the job has asked for that |
//! | stops | finds ranks that are stopped |
//! | pace | measures how fast this machine is, and looks at its mounts |
//! | leftovers | waits for what a rank has left running at its exit |
//! | bundle | collects a failed rank's bundle, or answers whoever does |
//! | watchdog | ends the daemon if the event loop is stuck |
#![deny(unsafe_code)]

mod abandoned_stores;
mod archivist;
mod binding;
mod blocking;
pub mod bundle;
mod checkpoint;
mod clients;
mod clock;
#[expect(clippy::disallowed_methods, reason = "none of it runs on the event loop")]
mod code;
mod companions;
mod console;
mod cores;
mod counters;
mod daemon_state;
mod deletion;
mod detours;
mod divergence;
mod event_loop;
mod exits;
#[cfg(feature = "fuzz")]
#[expect(clippy::disallowed_methods, reason = "has no event loop")]
pub mod fuzz;
mod gauges;
#[expect(unsafe_code, reason = "runs between fork and exec")]
mod handover;
mod health;
#[expect(unsafe_code, reason = "tunes malloc")]
mod heap;
mod held_time;
mod kept_reads;
mod lanes;
mod late_close;
mod left_output;
mod leftovers;
mod life;
#[expect(clippy::disallowed_methods, reason = "runs in commands other than the daemon")]
mod linkage;
mod links;
mod log;
mod lookout;
mod loopback;
mod member;
mod memfd;
mod metrics;
mod mounts;
mod notice;
mod oom;
mod orphans;
mod outages;
mod pace;
#[expect(unsafe_code, reason = "runs between fork and exec")]
mod process;
mod rank_process;
mod rank_variables;
#[expect(unsafe_code, reason = "sets a kernel timer")]
mod rehearsal;
mod relay;
#[expect(clippy::disallowed_methods, reason = "runs in a command other than the daemon")]
pub mod replay;
#[expect(unsafe_code, reason = "locks memory")]
mod resident;
mod rings;
#[expect(unsafe_code, reason = "forks, and takes inherited descriptors")]
mod script;
mod staging;
mod start;
#[expect(clippy::disallowed_methods, reason = "it reads on a thread of its own")]
mod stops;
mod store_report;
mod temporary;
mod ticker;
mod time_to_saved;
mod timeouts;
mod tokens;
mod tuner;
mod unsynced;
mod user_signals;
#[expect(unsafe_code, reason = "reads the clock of another thread")]
mod watchdog;

pub use binding::Topology;
pub use code::{check_build, clear_store_after_daemon, keep_build, other_command, start as start_rank};
pub use companions::keep;
pub use lanes::windows::open_adapter;
pub use life::run;
pub use linkage::{Linkage, inspect};
pub use process::restore;
pub use script::finish;
pub use start::{NodeOptions, StartError};
pub use tuner::available_memory;
pub use user_signals::SignalRelay;
