//! A job runs the build that it began with: of its program, of the program's libraries, and of Regrow.

use crate::rights;
use crate::words::{Result, refusal};
use regrow_job::{Error, JobDir};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

/// Returns only if this is the `regrow` that made the job in `path`. Otherwise that one takes over the command.
pub fn become_regrow_of(path: &Path) -> Result<()> {
    if !regrow_job::check_job_directory(path)? {
        return Ok(());
    }
    let cause = match regrow_node::other_command(JobDir::code_in(path)) {
        Ok(None) => return Ok(()),
        Ok(Some(command)) => Command::new(command).args(std::env::args_os().skip(1)).exec(),
        Err(cause) => cause,
    };
    Err(refusal!(
        "the job was made by another build of Regrow, and its copy of that cannot be run: {cause}. Use the `regrow` that made the job."
    ))
}

/// The same, but only for a job that this `regrow` cannot read. Root may look at another user's job, and must not run
/// that user's code to do so.
pub fn hand_over_other_format(path: &Path) -> Result<()> {
    let Err(format @ Error::Format { .. }) = JobDir::open(path) else { return Ok(()) };
    if rights::are_borrowed() || regrow_job::check_job_directory(path).is_err() {
        return Err(refusal!(
            "{format} The job's owner can use this one, which then runs the job's own copy of that."
        ));
    }
    become_regrow_of(path)
}
