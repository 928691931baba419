//! Notices that the store can take no copy, because it is nearly full, fails or hangs, and that it can again.
//! That does not matter while the memory has room for them.

use crate::store::Store;
use crate::waiting::Waiting;
use rustix::fs::StatVfs;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::channel;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A store is nearly full once less than a twentieth of it is free, or less than this if it is large.
const AMPLE: u64 = 1 << 30;
/// How long a store counts as full at least. It doubles each time, since each change gives up a round of checkpoints.
const FIRST_REST: Duration = Duration::from_secs(5);
/// The length of the file by which a store that is in use shows that it takes any.
const TRIAL: u64 = 4096;
const HUNG: &str = "its disk does not answer";

/// What deposits and trials have found.
#[derive(Default)]
pub struct Fullness {
    /// The room that the largest deposit has needed.
    largest: AtomicU64,
    /// Why a write failed. The free space shows neither a quota nor a disk that has gone bad.
    refusal: Mutex<Option<String>>,
    writes: Mutex<Vec<Weak<Waiting>>>,
}

impl Fullness {
    pub fn note_need(&self, bytes: u64) {
        self.largest.fetch_max(bytes, Relaxed);
    }

    pub fn note_failure(&self, error: &io::Error) {
        *self.refusal.lock().unwrap() = Some(error.to_string());
    }

    /// For the writer of one file to time its calls by.
    pub fn watch_writer(&self) -> Arc<Waiting> {
        let (waiting, mut writes) = (Arc::default(), self.writes.lock().unwrap());
        writes.retain(|write| write.strong_count() > 0);
        writes.push(Arc::downgrade(&waiting));
        waiting
    }

    fn is_any_write_stuck(&self, patience: Duration) -> bool {
        let writes = Vec::from_iter(self.writes.lock().unwrap().iter().filter_map(Weak::upgrade));
        writes.iter().map(|write| LOOK_EVERY * write.look()).max() >= Some(patience)
    }

    fn look(&self, store: &Store, is_in_use: bool) -> Result<(), String> {
        let store_dir = &store.store_dir;
        if self.is_any_write_stuck(store.patience / 2) {
            return Err(HUNG.into());
        }
        self.refusal.lock().unwrap().take().map_or(Ok(()), Err)?;
        if store.pool.has_room(self.largest.load(Relaxed)) {
            return Ok(());
        }
        let space = store_dir.space().ok().filter(|space| space.f_blocks > 0);
        let free = space.as_ref().map_or(u64::MAX, |space| space.f_bavail.saturating_mul(space.f_frsize));
        let least = space.as_ref().map_or(TRIAL, margin).max(self.largest.load(Relaxed));
        // The copies that have left a store make some room, which they would fill again.
        let (needed, trial) = if is_in_use { (least, TRIAL) } else { (least.saturating_mul(4), least) };
        if free < needed {
            return Err(format!("only {} MiB are free", free >> 20));
        }
        store_dir.try_room(trial).map_err(|error| error.to_string())
    }
}

/// Until the store closes, reports each change: why it is of no use, or `None` if it is again.
pub fn watch(store: &Store, report: impl Fn(Option<String>)) {
    let (mut full_until, mut rest) = (None, FIRST_REST);
    while !store.store_dir.is_closed() {
        let is_in_use = full_until.is_none();
        let mut give_up = |trouble| {
            if full_until.replace(Instant::now() + if is_in_use { rest } else { FIRST_REST }).is_none() {
                rest *= 2;
                report(Some(trouble));
            }
        };
        let found = std::thread::scope(|scope| {
            let (reply, found) = channel();
            let look = move || reply.send(store.fullness.look(store, is_in_use));
            std::thread::Builder::new().spawn_scoped(scope, look).ok()?;
            // A pause of the whole daemon counts as only one of these waits.
            let waits = (store.patience / 2).div_duration_f64(LOOK_EVERY).ceil() as u32;
            let found = (0..waits).find_map(|_| found.recv_timeout(LOOK_EVERY).ok());
            if found.is_none() {
                give_up(HUNG.into());
            }
            found
        });
        match found {
            Some(Err(trouble)) => give_up(trouble),
            Some(Ok(())) if full_until.take().is_some() => report(None),
            _ => {}
        }
        let rest = full_until.map_or(LOOK_EVERY, |until| until.saturating_duration_since(Instant::now()));
        let looks = rest.div_duration_f64(LOOK_EVERY).ceil() as u64;
        (0..looks).take_while(|_| !store.store_dir.is_closed()).for_each(|_| std::thread::sleep(LOOK_EVERY));
        if full_until.is_some() {
            store.fullness.refusal.lock().unwrap().take();
        }
    }
}

fn margin(space: &StatVfs) -> u64 {
    AMPLE.min(space.f_blocks.saturating_mul(space.f_frsize) / 20)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_is_not_stuck_for_the_time_in_which_the_daemon_was_paused() {
        let (fullness, patience) = (Fullness::default(), Duration::from_millis(1));
        fullness.watch_writer().during(|| {
            std::thread::sleep(2 * patience);
            assert_eq!([(); 2].map(|()| fullness.is_any_write_stuck(patience)), [false, true]);
        });
    }
}
