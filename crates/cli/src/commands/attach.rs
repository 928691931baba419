//! `regrow attach`: a console that only looks on. Leaving it never affects the job.

use crate::console::Console;
use crate::contact::mismatch;
use crate::words::Result;
use regrow_control::JobState;
use regrow_job::JobDir;
use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

pub fn attach(job: &Path, tag_output: bool) -> Result<i32> {
    // Ctrl-C keeps its default action. The journal is sound however its writer dies.
    let job = JobDir::open(job)?;
    mismatch::rule_out(&job, !job.has_started())?;
    let mut console = Console::from_the_start(&job, tag_output)?;
    let mut told_of_wait = false;
    let ending = loop {
        if let Some(ending) = console.turn(false) {
            break ending;
        }
        match console.printer.failure() {
            Some(ErrorKind::BrokenPipe) => return Ok(128 + libc::SIGPIPE),
            Some(_) => return Ok(1),
            None => {}
        }
        // Once some daemon is up, the others usually follow at once.
        let patience = Duration::from_secs(if console.has_started() { 10 } else { 3 });
        if !told_of_wait && console.view().state == JobState::Starting && console.now() > patience {
            told_of_wait = true;
            console
                .printer
                .say("waiting for the job's machines to start. `regrow status` shows which are up");
        }
    };
    let code = console.conclude(ending, None);
    Ok(console.wait_for_printer(code, None))
}
