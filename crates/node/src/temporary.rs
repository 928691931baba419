//! A rank keeps the environment that the job began with. A batch system may have made its `TMPDIR` for the first allocation alone.
//!
//! So a rank's first start marks each such directory in `JOB/temporary`, and a later start makes it if it is missing.

#![expect(clippy::disallowed_methods, reason = "all that it offers needs a `Blocking`")]

use crate::blocking::Blocking;
use regrow_job::Description;
use regrow_protocol::Rank;
use regrow_undo::Undo;
use std::fs::{DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;

pub fn mark_directories(job: &Description, rank: Rank, _: &Blocking) {
    for (path, mark) in job.temporary_directories(job.program_of(rank)).filter(|(path, _)| path.is_dir()) {
        let _ = mark.parent().map(regrow_undo::directory::make);
        if let Err(cause) = File::create(mark) {
            tracing::warn!("cannot note that rank {rank} has had {}: {cause}", path.display());
        }
    }
}

pub fn make_directories(job: &Description, rank: Rank, _: &Blocking) {
    let named = job.temporary_directories(job.program_of(rank));
    for (path, _) in named.filter(|(path, mark)| !path.is_dir() && File::open(mark).is_ok()) {
        let redirects = job.home.as_ref().and_then(|home| Undo::in_job(home).redirects().ok());
        let path = &redirects.unwrap_or_default().of(path);
        if let Err(cause) = DirBuilder::new().recursive(true).mode(0o700).create(path) {
            tracing::warn!("cannot make {} for the temporary files of rank {rank}: {cause}", path.display());
        }
    }
}
