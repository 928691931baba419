//! A batch system may give each allocation a `TMPDIR` that nobody else can make. The job's then leads into the resume's own.

use super::files::Files;
use crate::contact::address;
use crate::random;
use crate::words::{Result, refusal, say};
use regrow_job::JobDir;
use rustix::fs::Access;
use std::collections::BTreeMap;
use std::path::Path;

/// Only a computer that runs ranks can tell. Their daemons make the new directory.
pub fn replace_unmakeable(job: &JobDir, files: &Files) -> Result<()> {
    let description = job.description();
    if !description.hosts.iter().any(|host| address::is_local(host.address.ip())) {
        return Ok(());
    }
    let named =
        BTreeMap::from_iter(description.programs.iter().flat_map(|it| description.temporary_directories(it)));
    for (path, _) in named.iter().filter(|(path, mark)| regrow_nfs::exists(mark) && !can_be_had(path)) {
        let redirected = files.undo.redirects().map_err(|cause| refusal!("{cause}"))?.of(path);
        if redirected.is_dir() {
            continue;
        }
        let other = std::env::temp_dir().join(format!("regrow-tmp-{:016x}", random::new_id()?));
        files
            .undo
            .redirect(path, &crate::launch::describe::absolute(&other)?)
            .map_err(|cause| refusal!("{cause}"))?;
        say(format_args!(
            "{} cannot be made here, so the job's temporary files go to {}",
            path.display(),
            other.display()
        ));
    }
    Ok(())
}

fn can_be_had(path: &Path) -> bool {
    let nearest = path.ancestors().find(|it| regrow_nfs::exists(it)).filter(|it| it.is_dir());
    nearest.is_some_and(|it| rustix::fs::access(it, Access::WRITE_OK).is_ok())
}
