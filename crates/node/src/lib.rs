//! The daemon, one for each machine. It gives the protocol real sockets, disks and processes.
//!
//! | Thread | Does |
//! |---|---|
//! | courier | the data path: ranks, payloads, receipts, and every decision about checkpoints |
//! | member | gossip and consensus, apart so that a busy machine is never taken for a dead one |
//! | listener | authenticates callers |
//! | spiller, and the vault's | everything that waits for a disk |
//! | archivist, fence | everything that waits for the job directory on account of archives |
//! | preparer | backs growing sender logs with memory |
//! | metrics | answers Prometheus, if the job has asked for that |
//! | stops | finds ranks that are stopped |
//! | watchdog | ends the daemon if the courier is stuck |
#![deny(unsafe_code)]

mod archivist;
mod checkpoint;
mod clients;
mod clock;
mod cores;
mod counters;
mod courier;
#[cfg(feature = "fuzz")]
pub mod fuzz;
mod gauges;
#[expect(unsafe_code, reason = "tunes malloc")]
mod heap;
mod life;
mod links;
mod log;
mod lookout;
mod loopback;
mod member;
mod metrics;
mod oom;
mod platform;
#[expect(unsafe_code, reason = "runs between fork and exec")]
mod process;
#[expect(unsafe_code, reason = "sets a kernel timer")]
mod rehearsal;
#[expect(unsafe_code, reason = "forks, and takes inherited descriptors")]
mod script;
mod site;
mod start;
mod stops;
mod tenant;
mod time_to_saved;
mod warming;
#[expect(unsafe_code, reason = "reads the clock of another thread")]
mod watchdog;

pub use life::run;
pub use platform::{Linkage, inspect};
pub use process::restore;
pub use script::finish;
pub use start::{NodeOptions, StartError};

/// Ends the name of each file of spilled sender log.
const SPILL_SUFFIX: &str = ".spill";

/// Drops something whose end takes long, such as a gigabyte of memory or a process, off the data path.
fn drop_elsewhere(value: impl Send + 'static) {
    // If no thread can be had, the closure is dropped here, and the value with it.
    let _ = std::thread::Builder::new().name("dropper".into()).spawn(move || drop(value));
}
