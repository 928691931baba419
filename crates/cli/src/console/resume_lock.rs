//! The lock of a resume that is starting the job, as the console of an ending leg sees it.

use regrow_job::JobDir;
use std::fs::File;
use std::sync::Mutex;
use std::time::{Duration, Instant};

/// A resume that is going to refuse has done so by then.
const PATIENCE: Duration = Duration::from_secs(20);

static OWN: Mutex<Option<File>> = Mutex::new(None);

/// Keeps this process's own lock, or gives it up.
pub fn hold(lock: Option<File>) {
    *OWN.lock().expect("nothing panics with it") = lock;
}

/// Call once the job's end is on disk. Says whether a resume that may not have seen that is still about to begin a leg.
pub fn is_anothers(job: &JobDir) -> bool {
    hold(None);
    let deadline = Instant::now() + PATIENCE;
    while matches!((job.lock_for_resuming(), job.is_superseded()), (Ok(None), Ok(false))) {
        if Instant::now() >= deadline {
            return true;
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    false
}
