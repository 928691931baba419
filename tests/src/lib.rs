//! Runs real jobs through the `regrow` command, breaks them, and checks what a user would see.
//!
//! ```no_run
//! # use regrow_tests::{Job, Program};
//! let halo = Program::yardstick("-s 1000 -w 200000 -p 125");
//! let mut job = Job::run("-n 32 --machines 8 --checkpoint-every 500ms", &halo);
//! job.wait_for_checkpoints(1);
//! job.kill_machines(&["m2"]).wipe_store("m2");
//! job.finish().assert_same_as(&halo.mpich_answer(32));
//! ```
//!
//! Nothing here links to Regrow: it knows only the documented commands, JSON fields and exit codes.
#![forbid(unsafe_code)]

mod archives;
pub mod chaos;
mod cluster;
mod commands;
mod cores;
mod elsewhere;
mod faults;
mod files;
mod job;
mod lanes;
mod namespaces;
mod orders;
mod outcome;
mod process;
mod program;
mod progress;
pub mod random_files;
mod slurm;
mod sshd;
mod status;
mod usage;
mod user;
mod verbs;
mod workspace;

pub use cluster::{Cluster, DiskCall, Way};
pub use commands::{output_of, succeed};
pub use cores::{Reservation, Turn, cores};
pub use job::Job;
pub use lanes::InLane;
pub use orders::Order;
pub use outcome::{Outcome, assert_no_orphans};
pub use process::Process;
pub use program::{Program, shared_library};
pub use slurm::Slurm;
pub use sshd::Sshd;
pub use status::{Archive, Lateness, Machine, Rank, Status};
pub use usage::Usage;
pub use user::{User, system_libraries};
pub use verbs::over_verbs;

use std::path::{Path, PathBuf};

pub fn repository() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("this package is inside the repository")
}

/// The Regrow under test, as `make` laid it out: `$REGROW_BUILD`, or else `build/`.
pub fn staged_build() -> PathBuf {
    let build = repository().join(std::env::var_os("REGROW_BUILD").unwrap_or("build".into()));
    assert!(
        build.join("bin/regrow").exists(),
        "There is no Regrow in {}. Run `make` first.",
        build.display()
    );
    build.canonicalize().unwrap()
}
