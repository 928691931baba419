//! The files that launchers print to, such as a batch job's log. They go on growing whatever the job does.
//!
//! ```text
//! JOB/common-logs   their ids
//! ```

use crate::frames::{frame, frames};
use crate::identity::FileId;
use crate::recording::found;
use crate::undo_log::read_at;
use crate::{Error, Undo, directory};
use regrow_nfs::OpenFresh;
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;

const COMMON_LOGS: &str = "common-logs";

/// The regular files to which this process prints.
pub(crate) fn own_output() -> BTreeSet<FileId> {
    let (stdout, stderr) = (io::stdout(), io::stderr());
    let is_file = |file: &_| crate::recording::glance(*file).is_ok_and(|(kind, ..)| kind.is_file());
    [stdout.as_fd(), stderr.as_fd()].into_iter().filter(is_file).flat_map(FileId::of).collect()
}

impl Undo {
    fn listed_logs(&self) -> rustix::io::Result<BTreeSet<FileId>> {
        let list = found(directory::open_unnoticed(&self.job.join(COMMON_LOGS)))?;
        let Some(list) = list else { return Ok([].into()) };
        Ok(frames(&mut read_at(&list, 0, rustix::fs::fstat(&list)?.st_size as u64)?).into_iter().collect())
    }

    pub(crate) fn common_logs(&self) -> Result<BTreeSet<FileId>, Error> {
        let listed = self.listed_logs().map_err(Error::io("read", self.job.join(COMMON_LOGS)))?;
        Ok(&listed | &own_output())
    }

    /// A launcher calls this before it starts the daemons.
    pub fn list_own_output(&self) -> io::Result<()> {
        for id in own_output().difference(&self.listed_logs()?) {
            let mut list =
                File::options().create(true).append(true).open_fresh(self.job.join(COMMON_LOGS))?;
            list.write_all(&frame(id)).and_then(|()| list.sync_all())?;
        }
        Ok(())
    }
}
