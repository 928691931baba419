//! Times the calls to a disk, so that another thread can tell that one hangs.

use std::sync::Mutex;
use std::time::{Duration, Instant};

/// Since when a thread has been waiting for the disk, if it is, and how many looks have found it so.
#[derive(Default)]
pub struct Waiting(Mutex<Option<(Instant, u32)>>);

impl Waiting {
    pub fn has_lasted(&self, patience: Duration) -> bool {
        self.0.lock().unwrap().is_some_and(|(since, _)| since.elapsed() >= patience)
    }

    /// Gives the number of earlier looks during the same wait. A pause of the whole daemon adds none.
    pub fn look(&self) -> u32 {
        self.0.lock().unwrap().as_mut().map_or(0, |(_, looks)| std::mem::replace(looks, *looks + 1))
    }

    /// For a step within [`during`](Self::during) that waits for something else.
    pub fn except<T>(&self, step: impl FnOnce() -> T) -> T {
        *self.0.lock().unwrap() = None;
        let outcome = step();
        *self.0.lock().unwrap() = Some((Instant::now(), 0));
        outcome
    }

    pub fn during<T>(&self, call: impl FnOnce() -> T) -> T {
        *self.0.lock().unwrap() = Some((Instant::now(), 0));
        let outcome = call();
        *self.0.lock().unwrap() = None;
        outcome
    }
}
