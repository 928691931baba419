//! Whether the files that the ranks had open or mapped at an archive are still there.

use super::choice::Choice;
use super::files::Files;
use crate::contact::address;
use crate::words::{Result, refusal};
use regrow_job::JobDir;

/// Says what is wrong, if a rank would halt the job for one. Only the program knows whether it will use that again.
pub fn finding(job: &JobDir, files: &Files, choice: &Choice) -> Result<Option<String>> {
    let open = Vec::from_iter(choice.labels.iter().flat_map(|it| it.state.open_files.clone()));
    let ran_here = job.description().hosts.iter().all(|host| address::is_local(host.address.ip()));
    let missing = files.undo.first_missing(choice.archive.name.number, &open, files.are_copies(), ran_here);
    Ok(missing.map_err(|cause| refusal!("{cause}"))?.map(|path| {
        format!(
            "the job had {}, which is gone, or is not known to hold what it did. The job halts when it next uses that file. Put it back, or an identical copy",
            path.display()
        )
    }))
}
