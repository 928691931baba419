//! Notices that the store is full or nearly so, and that it has room again.

use crate::store_dir::StoreDir;
use rustix::fs::StatVfs;
use std::io::{self, ErrorKind};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A store is nearly full once less than a twentieth of it is free, or less than this if it is large.
const AMPLE: u64 = 1 << 30;
/// How long a store counts as full at least. It doubles each time, since each change gives up a round of checkpoints.
const FIRST_REST: Duration = Duration::from_secs(5);

/// What deposits have found.
#[derive(Default)]
pub struct Fullness {
    /// The room that the largest has needed.
    largest: AtomicU64,
    /// Why one was refused. The free space shows neither a quota nor a disk that has become read-only.
    refusal: Mutex<Option<String>>,
}

impl Fullness {
    pub fn note_need(&self, bytes: u64) {
        self.largest.fetch_max(bytes, Relaxed);
    }

    pub fn note_failure(&self, error: &io::Error) {
        if let ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::ReadOnlyFilesystem =
            error.kind()
        {
            *self.refusal.lock().unwrap() = Some(error.to_string());
        }
    }

    /// Until the store directory closes, reports each change: why the store is of no use, or `None` if it is again.
    pub fn watch(&self, store_dir: &StoreDir, report: impl Fn(Option<String>)) {
        let (mut full_until, mut rest) = (None, FIRST_REST);
        while !store_dir.is_closed() {
            let refusal = self.refusal.lock().unwrap().take();
            let space = store_dir.space().ok().filter(|space| space.f_blocks > 0);
            let free = space.as_ref().map_or(u64::MAX, |space| space.f_bavail.saturating_mul(space.f_frsize));
            let least = space.as_ref().map_or(0, margin).max(self.largest.load(Relaxed));
            let trouble =
                refusal.or_else(|| (free < least).then(|| format!("only {} MiB are free", free >> 20)));
            match full_until {
                None if trouble.is_some() => {
                    (full_until, rest) = (Some(Instant::now() + rest), rest * 2);
                    report(trouble);
                }
                // The copies that have left it make some room, which they would fill again.
                Some(until) if Instant::now() >= until && trouble.is_none() && free / 4 >= least => {
                    if store_dir.try_room(least).is_ok() {
                        full_until = None;
                        report(None);
                    } else {
                        full_until = Some(Instant::now() + rest);
                    }
                }
                _ => {}
            }
            std::thread::sleep(LOOK_EVERY);
        }
    }
}

fn margin(space: &StatVfs) -> u64 {
    AMPLE.min(space.f_blocks.saturating_mul(space.f_frsize) / 20)
}
