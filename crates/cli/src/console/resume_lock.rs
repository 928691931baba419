//! The lock of a resume that is starting the job, as that keeps it, and as the console of an ending leg sees it.

use regrow_job::{JobDir, Lock};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// A resume that is going to refuse has done so by then.
const PATIENCE: Duration = Duration::from_secs(20);

static OWN: Mutex<Option<Lock>> = Mutex::new(None);

fn own() -> MutexGuard<'static, Option<Lock>> {
    OWN.lock().expect("nothing panics with it")
}

/// This process has the lock until this is dropped, or it is [released](release).
pub struct Held(());

impl Drop for Held {
    fn drop(&mut self) {
        release();
    }
}

pub fn hold(lock: Lock) -> Held {
    *own() = Some(lock);
    std::thread::spawn(|| {
        // A resume that is overtaken learns of that by its lease.
        while own().as_mut().map(Lock::keep).is_some() {
            std::thread::sleep(Duration::from_secs(1));
        }
    });
    Held(())
}

pub fn release() {
    *own() = None;
}

/// Call once the job's end is on disk. Says whether a resume that may not have seen that is still about to begin a leg.
pub fn is_anothers(job: &JobDir) -> bool {
    release();
    let deadline = Instant::now() + PATIENCE;
    while job.resume_lock().is_held() && matches!(job.is_superseded(), Ok(false)) {
        if Instant::now() >= deadline {
            return true;
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    false
}
