//! Keeps a leg's ranks from changing files once the job has been resumed without them.
//!
//! Machines that were only paused or cut off may still have a quorum, and loggers that grant leases. All that
//! they share with the next leg is the job directory. So once there is anything to resume from, a lease also
//! runs from the last look at that, and `regrow resume` waits for a whole lease before it touches a file.

use crate::blocking::{self, Blocking, Job};
use regrow_protocol::machine::LEASE;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::{self, Thread};
use std::time::Duration;

/// How often a daemon looks while no rank changes files. It only decides how soon a stale one leaves.
const IDLE_LOOK: Duration = Duration::from_secs(5);

/// How long ranks stand still for a job directory that has gone from its path. Then the daemon leaves.
const MISSED_FOR: Duration = Duration::from_secs(300);

pub struct Fence {
    sight: Arc<Sight>,
    looker: Thread,
}

#[derive(Default)]
struct Sight {
    /// A time at which no later leg had begun, in nanoseconds of the machine's clock.
    was_latest: AtomicU64,
    is_superseded: AtomicBool,
    /// Whether a lease has been asked for since the last look.
    is_wanted: AtomicBool,
    /// The key has been missed for a whole lease, and the user has yet to be told.
    is_news: AtomicBool,
}

impl Fence {
    #[expect(clippy::disallowed_methods, reason = "its thread may wait")]
    pub fn spawn(job: &Job) -> io::Result<Fence> {
        let (job, sight) = (job.clone(), Arc::<Sight>::default());
        let seen = sight.clone();
        let look = move |blocking: &Blocking| {
            let mut missed = Duration::ZERO;
            while Arc::strong_count(&seen) > 1 {
                let (before, directory) = (regrow_shm::clock(), job.directory(blocking));
                let is_wanted = seen.is_wanted.swap(false, Relaxed);
                match directory.is_latest() {
                    Ok(Some(true)) => {
                        missed = Duration::ZERO;
                        seen.was_latest.store(before.as_nanos() as u64, Relaxed);
                    }
                    // It may have been resumed under another name.
                    Ok(None) if is_wanted => {
                        if missed.is_zero() {
                            tracing::warn!(
                                "ranks cannot change files while the job directory is not at {}, or lacks its key",
                                job.path().display()
                            );
                        }
                        thread::sleep(LEASE / 4);
                        missed += LEASE / 4;
                        seen.is_news.fetch_or(missed == LEASE, Relaxed);
                        seen.is_superseded.fetch_or(missed > MISSED_FOR, Relaxed);
                    }
                    Ok(None) => {}
                    Ok(Some(false)) => seen.is_superseded.store(true, Relaxed),
                    Err(cause) => {
                        tracing::warn!(
                            "ranks cannot change files while {} cannot be read: {cause}",
                            job.path().display()
                        );
                        thread::sleep(LEASE);
                    }
                }
                thread::park_timeout(IDLE_LOOK);
            }
        };
        Ok(Fence { looker: blocking::spawn("fence", look)?, sight })
    }

    /// Shortens a lease, by the machine's clock. A rank that gets too little asks again.
    pub fn limit(&self, until: Duration) -> Duration {
        let was_latest = Duration::from_nanos(self.sight.was_latest.load(Relaxed));
        if regrow_shm::clock() > was_latest + LEASE / 2 {
            self.sight.is_wanted.store(true, Relaxed);
            self.looker.unpark();
        }
        until.min(was_latest + LEASE)
    }

    /// True once each time that ranks have come to a stand for want of the key.
    pub fn has_begun_to_hold_ranks(&self) -> bool {
        self.sight.is_news.swap(false, Relaxed)
    }

    pub fn is_superseded(&self) -> bool {
        self.sight.is_superseded.load(Relaxed)
    }
}
