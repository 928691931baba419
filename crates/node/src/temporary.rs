//! A rank keeps the environment that the job began with. A batch system may have made its `TMPDIR` for the first allocation alone.
//!
//! So a rank's first start marks each such directory in `JOB/temporary`, and a later start makes it if it is missing.

#![expect(clippy::disallowed_methods, reason = "all that it offers needs a `Blocking`")]

use crate::blocking::Blocking;
use regrow_job::Description;
use regrow_protocol::Rank;
use std::fs::{DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

/// What the rank's environment names for temporary files, each with its mark.
fn named(job: &Description, rank: Rank) -> impl Iterator<Item = (&Path, PathBuf)> {
    job.environment_of(job.program_of(rank)).into_iter().filter_map(|(name, path)| {
        let is_temporary = name.ends_with("TMPDIR") || matches!(name, "TMP" | "TEMP");
        let home = job.home.as_ref().filter(|_| is_temporary && path.starts_with('/'))?;
        Some((Path::new(path), home.join(format!("temporary/{:08x}", crc32fast::hash(path.as_bytes())))))
    })
}

pub fn mark_directories(job: &Description, rank: Rank, _: &Blocking) {
    for (path, mark) in named(job, rank).filter(|(path, _)| path.is_dir()) {
        let _ = mark.parent().map(regrow_undo::directory::make);
        if let Err(cause) = File::create(mark) {
            tracing::warn!("cannot note that rank {rank} has had {}: {cause}", path.display());
        }
    }
}

pub fn make_directories(job: &Description, rank: Rank, _: &Blocking) {
    for (path, _) in named(job, rank).filter(|(path, mark)| !path.is_dir() && File::open(mark).is_ok()) {
        if let Err(cause) = DirBuilder::new().recursive(true).mode(0o700).create(path) {
            tracing::warn!("cannot make {} for the temporary files of rank {rank}: {cause}", path.display());
        }
    }
}
