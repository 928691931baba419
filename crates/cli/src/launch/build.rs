//! A job runs the build that it began with: of its program, of the program's libraries, and of Regrow.

use crate::words::{Result, refusal};
use regrow_job::JobDir;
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
