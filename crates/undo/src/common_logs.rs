//! Files that a launcher prints to, such as a batch job's log, and that the job appends to as well.
//!
//! The launcher's and the scheduler's lines must stay, so such a log cannot be cut back to its length at the archive.
//! Each of the job's appends is noted instead, and a roll-back takes just those bytes out.
//!
//! ```text
//! JOB/common-logs                      the ids of those files
//! JOB/undo/7/marks/FILE.HOST.appends   one computer's appends to one of them
//! JOB/undo/common-log                  the plan by which one is being [rewritten](rewrite)
//! ```

mod rewrite;

use crate::frames::{frame, frames};
use crate::identity::FileId;
use crate::recording::found;
use crate::undo_log::read_at;
use crate::{Error, Undo, directory};
use regrow_nfs::OpenFresh;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::path::Path;
use xxhash_rust::xxh3::xxh3_64;

const COMMON_LOGS: &str = "common-logs";
pub(crate) const APPENDS: &str = "appends";

/// It comes before the append, which may never be made.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Append {
    /// The file had at least this length. Others may get in first.
    after: u64,
    pub len: usize,
    first: Option<u8>,
    /// `None` if the bytes are not known, but begin just there.
    digest: Option<u64>,
}

impl Append {
    pub fn of(bytes: &[u8], after: u64) -> Append {
        Append { after, len: bytes.len(), first: bytes.first().copied(), digest: Some(xxh3_64(bytes)) }
    }

    pub fn at(range: std::ops::Range<u64>) -> Append {
        Append { after: range.start, len: (range.end - range.start) as usize, first: None, digest: None }
    }
}

/// The regular files to which this process prints.
pub(crate) fn own_output() -> BTreeSet<FileId> {
    let (stdout, stderr) = (io::stdout(), io::stderr());
    let is_file = |file: &_| crate::recording::glance(*file).is_ok_and(|(kind, ..)| kind.is_file());
    [stdout.as_fd(), stderr.as_fd()].into_iter().filter(is_file).flat_map(FileId::of).collect()
}

/// This does not call the C library.
pub(crate) fn listed_in(job: &Path) -> rustix::io::Result<BTreeSet<FileId>> {
    let Some(list) = found(directory::open_unnoticed(&job.join(COMMON_LOGS)))? else { return Ok([].into()) };
    Ok(frames(&mut read_at(&list, 0, rustix::fs::fstat(&list)?.st_size as u64)?).into_iter().collect())
}

impl Undo {
    pub(crate) fn common_logs(&self) -> Result<BTreeSet<FileId>, Error> {
        let listed = listed_in(&self.job).map_err(Error::io("read", self.job.join(COMMON_LOGS)))?;
        Ok(&listed | &own_output())
    }

    /// A launcher calls this before it starts the daemons.
    pub fn list_own_output(&self) -> io::Result<()> {
        for id in own_output().difference(&listed_in(&self.job)?) {
            let mut list =
                File::options().create(true).append(true).open_fresh(self.job.join(COMMON_LOGS))?;
            list.write_all(&frame(id)).and_then(|()| list.sync_all())?;
        }
        Ok(())
    }

    /// Takes `appends` out of the log at `path`, which had `start` bytes at `cut`. See [`Undo::rewrite_log`] for `must_save`.
    pub(crate) fn take_out(
        &self,
        path: &Path,
        (cut, start): (u64, u64),
        appends: &[Append],
        must_save: bool,
    ) -> Result<(), Error> {
        let read = |log: File| Ok((FileId::of(log.as_fd())?, rewrite::read_end(&log, start)?));
        let (id, end) = regrow_nfs::open(path).and_then(read).map_err(Error::io("put back", path))?;
        let kept = without(&end, start, appends);
        if kept.len() == end.len() {
            return Ok(());
        }
        self.rewrite_log(rewrite::Plan::new(path, id, cut, start, &end, kept), must_save)
    }
}

/// What is left without `appends` of the `end` of a log, which had `start` bytes at the cut.
fn without(end: &[u8], start: u64, appends: &[Append]) -> Vec<u8> {
    let (mut is_jobs, mut appends) = (vec![false; end.len()], appends.to_vec());
    // A stable sort keeps the order of one process's appends, if the length that it saw was stale.
    appends.sort_by_key(|it| it.after);
    // The last of a run may never have been made. What others have printed in its place would seldom end just there.
    let mut next = end.len();
    for placed in appends.iter().rev().filter(|it| it.digest.is_none()) {
        let [from, to] =
            [placed.after, placed.after + placed.len as u64].map(|it| it.saturating_sub(start) as usize);
        if to == next || end.get(..to).is_some_and(|it| it.ends_with(b"\n")) {
            is_jobs[from..to].fill(true);
            next = from;
        }
    }
    for Append { after, len, first, digest } in appends {
        let Some(digest) = digest else { continue };
        let mut places = (after.saturating_sub(start) as usize..(end.len() + 1).saturating_sub(len))
            .map(|at| at..at + len);
        let place = places.find(|it| {
            end.get(it.start) == first.as_ref()
                && xxh3_64(&end[it.clone()]) == digest
                && !is_jobs[it.clone()].contains(&true)
        });
        place.into_iter().for_each(|place| is_jobs[place].fill(true));
    }
    end.iter().zip(is_jobs).filter(|(_, is_jobs)| !is_jobs).map(|(&byte, _)| byte).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_appends_that_the_job_has_made_since_the_cut_are_taken_out() {
        let log = b"step\nregrow: archived\nstep\nstep\nslurm: node failure\nstep\n";
        let appends = [Append::of(b"step\n", 0), Append::of(b"step\n", 27), Append::of(b"never made\n", 32)];
        assert_eq!(without(&log[5..], 5, &appends), b"regrow: archived\nslurm: node failure\nstep\n");
    }
}
