//! Syncs [what the job has changed](regrow_undo::unsynced) on this computer's own disks, for an archive or a rank's exit.

use regrow_job::JobDir;
use regrow_shm::Board;
use regrow_undo::unsynced::UnsyncedList;
use std::fs::File;
use std::io;
use std::sync::Mutex;
use std::time::Instant;

/// Whether a process of this incarnation may have changed something without listing it.
pub fn has_unlisted(board: &Board<File>) -> bool {
    board.has_unseen_writes() || board.unwatched().is_some()
}

/// `may_lack` says whether something may have been changed without being listed.
pub fn sync(job: &JobDir, may_lack: bool) -> io::Result<()> {
    /// When the latest sync that succeeded began, and its `may_lack`. Ranks that exit together share one.
    static LATEST: Mutex<Option<(Instant, bool)>> = Mutex::new(None);
    let asked = Instant::now();
    let mut latest = LATEST.lock().expect("a panic ends the process");
    if latest.is_none_or(|(began, was_whole)| began < asked || may_lack && !was_whole) {
        let (began, working) = (Instant::now(), Vec::from_iter(job.description().working_directories()));
        UnsyncedList::of(job.path().as_os_str().as_encoded_bytes(), crate::rank_process::this_host())
            .sync(may_lack, &working)?;
        tracing::debug!("the own disks have been synced, in {:.1} s", began.elapsed().as_secs_f64());
        *latest = Some((began, may_lack));
    }
    Ok(())
}
