//! Keeps a restore from taking memory that is not there, for which the kernel would kill any of the machine's ranks.

use crate::blocking::Blocking;
use crate::tuner::available_memory;
use std::io;
use std::sync::Weak;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// How long logs and staging get to make room.
const PATIENCE: Duration = Duration::from_secs(15);
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// An image that is no larger takes less than starting any process may.
const SMALL: u64 = 16 << 20;

/// What this daemon's restores may still take.
static PROMISED: AtomicU64 = AtomicU64::new(0);

/// The part of that for one restore. Drop it when the process is whole.
#[derive(Default)]
pub struct Promise(AtomicU64);

impl Drop for Promise {
    fn drop(&mut self) {
        PROMISED.fetch_sub(*self.0.get_mut(), Relaxed);
    }
}

/// Waits until the machine has room for an image of `len` bytes.
#[expect(clippy::disallowed_methods, reason = "it may wait")]
pub fn wait_for_memory(promise: &Weak<Promise>, len: u64, _: &Blocking) -> io::Result<()> {
    let mut deadline = Instant::now() + PATIENCE;
    while let Some(promise) = promise.upgrade() {
        let free = available_memory();
        let fits = |promised| (len <= SMALL || promised + len <= free).then_some(promised + len);
        match PROMISED.fetch_update(Relaxed, Relaxed, fits) {
            Ok(_) => {
                promise.0.store(len, Relaxed);
                return Ok(());
            }
            Err(0) if Instant::now() >= deadline => {
                let (len, free) = (len >> 20, free >> 20);
                return Err(io::Error::other(format!(
                    "it needs {len} MiB of memory, and only {free} MiB are free"
                )));
            }
            Err(0) => {}
            // What those have taken already is counted twice until they end.
            Err(_) => deadline = Instant::now() + PATIENCE,
        }
        std::thread::sleep(LOOK_EVERY);
    }
    Err(io::Error::other("it is no longer wanted"))
}
