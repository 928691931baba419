//! Whether the files that the ranks had open or mapped at an archive are still there, and their locks free, and whether
//! those that they had read have been edited.

use super::choice::Choice;
use super::files::Files;
use crate::contact::address;
use crate::words::{Result, refusal, say};
use regrow_job::JobDir;
use std::time::{Duration, Instant, UNIX_EPOCH};

/// As long as a rank would wait for it.
pub const LOCKS_FREED_WITHIN: Duration = Duration::from_secs(300);

fn ran_here(job: &JobDir) -> bool {
    job.description().hosts.iter().all(|host| address::is_local(host.address.ip()))
}

/// Says what is wrong, if a rank would halt the job for one. Only the program knows whether it will use that again.
pub fn finding(job: &JobDir, files: &Files, choice: &Choice) -> Result<Option<String>> {
    let cut = choice.archive.name.number;
    let missing = files.undo.first_missing(cut, &files.open, files.are_copies(), ran_here(job));
    Ok(missing.map_err(|cause| refusal!("{cause}"))?.map(|path| {
        format!(
            "the job had {}, which is gone, or is not known to hold what it did. The job halts when it next uses that file. Put it back, or an identical copy",
            path.display()
        )
    }))
}

pub fn tell_of_edits(job: &JobDir, choice: &Choice) {
    const MOST_NAMED: usize = 3;
    let archived = UNIX_EPOCH + Duration::from_millis(choice.index.archived.unix_ms + 1);
    let edited = regrow_undo::edits::edited(job.path(), job.description().created, archived);
    let names =
        Vec::from_iter(edited.iter().take(MOST_NAMED).map(|path| path.display().to_string())).join(", ");
    let subject = match edited.len() {
        0 => return,
        1 => format!("{names} has changed since the ranks read it"),
        2..=MOST_NAMED => format!("{names} have changed since the ranks read them"),
        all => format!("{names} and {} more have changed since the ranks read them", all - MOST_NAMED),
    };
    say(format_args!(
        "{subject}. That has no effect unless the program reads its input again, since a resume does not start it anew"
    ));
}

/// Only for a job that was stopped. Otherwise its own ranks may still have them, until they learn of the next leg.
pub fn await_locks(job: &JobDir, files: &Files, patience: Duration) -> Result<()> {
    let (began, mut has_told) = (Instant::now(), false);
    while let Some(path) = files.undo.first_locked(&files.open, ran_here(job)) {
        let finding = format!(
            "the job needs its lock on {}, and another process has one there, as a reader of HDF5 or netCDF-4 has",
            path.display()
        );
        if began.elapsed() >= patience {
            return Err(refusal!(
                "{finding}. Nothing was changed. Have that close the file, and resume again."
            ));
        } else if !std::mem::replace(&mut has_told, true) {
            say(format_args!("{finding}. Waiting for that to close the file"));
        }
        std::thread::sleep(Duration::from_millis(200));
    }
    Ok(())
}
