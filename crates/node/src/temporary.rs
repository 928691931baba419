//! A rank keeps the environment that the job began with. A batch system may have made its `TMPDIR` for the first allocation alone.

use crate::blocking::Blocking;
use regrow_job::Description;
use regrow_protocol::Rank;
use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;

/// Makes the directories for temporary files that the rank's environment names, if this machine lacks them.
#[expect(clippy::disallowed_methods, reason = "it may wait")]
pub fn make_directories(job: &Description, rank: Rank, _: &Blocking) {
    let is_temporary = |name: &str| name.ends_with("TMPDIR") || matches!(name, "TMP" | "TEMP");
    for (name, path) in job.environment_of(job.program_of(rank)) {
        if is_temporary(name)
            && path.starts_with('/')
            && let Err(cause) = DirBuilder::new().recursive(true).mode(0o700).create(path)
        {
            tracing::warn!("cannot make {path}, which is the {name} of rank {rank}: {cause}");
        }
    }
}
