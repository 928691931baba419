//! Times the calls to a disk, so that another thread can tell that one hangs.

use std::sync::Mutex;
use std::time::{Duration, Instant};

/// Since when a thread has been waiting for the disk, if it is.
#[derive(Default)]
pub struct Waiting(Mutex<Option<Instant>>);

impl Waiting {
    pub fn has_lasted(&self, patience: Duration) -> bool {
        self.0.lock().unwrap().is_some_and(|since| since.elapsed() >= patience)
    }

    /// For a step within [`during`](Self::during) that waits for something else.
    pub fn except<T>(&self, step: impl FnOnce() -> T) -> T {
        *self.0.lock().unwrap() = None;
        let outcome = step();
        *self.0.lock().unwrap() = Some(Instant::now());
        outcome
    }

    pub fn during<T>(&self, call: impl FnOnce() -> T) -> T {
        *self.0.lock().unwrap() = Some(Instant::now());
        let outcome = call();
        *self.0.lock().unwrap() = None;
        outcome
    }
}
