//! The job directory, and the protocol between a daemon and the `regrow` command.
//!
//! The directory may be shared between machines, also over NFS, or each may have a copy. Recovery
//! needs only `code/` of it, and that only if the originals have changed, unless the job has been resumed.
//!
//! ```text
//! JOB/                 mode 0700
//!   job.json           the Description
//!   key                the secret, in hexadecimal
//!   started/NAME       a daemon has run under this name
//!   addresses/ADDRESS  a daemon has listened here
//!   guard-*/           the secret part of the path by which daemons reach the code
//!   launchers/NAME     the `Launcher` on that machine
//!   heartbeat          changes every two seconds while the job runs
//!   sign-of-life       changes while the job runs, once a machine has been lost or while it has no console
//!   farewells/ views/  how each daemon left
//!   end-mark           renamed if the job has finished, and those cannot be written
//!   left-output/       output that no console had collected when its rank exited
//!   crash/             the core file of a rank whose crash has ended the job
//!   output.journal     output that a console has collected, with a second copy in `.spare`
//!   console.lock       held by the console that collects; there may be later ones, numbered
//!   legs/N/            after the N-th resume: its own of all the above. The rest is common to all legs
//!   legs/N/unseen      no console has collected since that resume
//!   legs/N/unready     that resume has not yet put the program's files back
//!   history.jsonl      the events that consoles have seen, of all legs
//!   logs/NAME.log      the stderr of each daemon that `regrow run` started
//!   code/              the programs and libraries that ranks run, and the `regrow` that daemons do
//!   archives/          what `regrow resume` goes on from. For these the directory must be shared
//!   was-archived       there has been one
//!   undo/ set-aside/   the program's files as they were at each archive, and what a resume has moved away
//!   reads/             what ranks have read of large files since their checkpoints
//!   bundles/           what `regrow replay` needs of each rank that has ended the job
//!   replay-check/      `--check-replay` has been done. It has the bundle of the rank that is being checked
//!   tallies/           the names of the records that undo/ must have
//!   holders/           a file that each process of a rank which uses locks keeps locked while it lives
//!   resume.lock        held by the `regrow resume` that is at work; later ones are in legs/
//!   stamps/            the stamps that the job has left on its working directory
//! ```

#![cfg_attr(test, allow(clippy::disallowed_methods, reason = "a test has one client"))]
#![forbid(unsafe_code)]

mod archive;
pub mod binding;
mod client;
mod costs;
mod delays;
mod description;
mod directory;
mod error;
mod exit_record;
mod files;
mod first_votes;
mod history;
mod input;
mod lateness;
mod left_output;
mod legs;
mod lock;
mod ownership;
mod paths;
pub mod room;
mod route;
mod targets;
mod tree;
pub mod tuning;
mod view_summary;
mod waits;

pub use archive::{Archive, ArchiveName, Index, Label, RankState};
pub use client::{RankReport, Reply, Request, Wait};
pub use costs::{Costs, Pauses, Sent, VerbsUse};
pub use delays::Delays;
pub use description::{
    Description, EventHook, FORMAT, LONGEST_TIME, MOST_LOG_MEMORY, MOST_RANKS, Network, Program, Site,
    is_machine_name,
};
pub use directory::{JobDir, Launcher};
pub use error::Error;
pub use exit_record::{ExitRecord, is_finish};
pub use input::{InputCheck, RENEW_EVERY, StoredInput};
pub use lateness::Lateness;
pub use left_output::LeftOutput;
pub use legs::{Draft, LegProbe, Resumed};
pub use lock::{Lock, LockName};
pub use ownership::{check_job_directory, claim_store};
pub use paths::lasting;
pub use route::{Arrival, Route};
pub use targets::targets;
pub use tree::{TRUNK, Tree};
pub use view_summary::ViewSummary;
pub use waits::{Cause, Waits};
