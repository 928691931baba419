//! Nothing interrupts a call to a disk that hangs. So it is made on a thread that can be left behind.

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

/// Time is counted in these, so that a pause of the whole daemon counts as only one.
const SLICE: Duration = Duration::from_millis(100);

/// The slices since the work last got further, and the patience.
pub struct Progress(Weak<AtomicU32>, Duration);

impl Progress {
    /// Fails once nobody waits for the work any more.
    pub fn note(&self) -> io::Result<()> {
        self.note_and_allow(self.1)
    }

    /// The next step is given no more than `limit`.
    pub fn note_and_allow(&self, limit: Duration) -> io::Result<()> {
        let spent = self.1.saturating_sub(limit).div_duration_f64(SLICE) as u32;
        self.0.upgrade().map(|idle| idle.store(spent, Relaxed)).ok_or(ErrorKind::TimedOut.into())
    }
}

/// Waits for `work`, until that has noted no progress for `patience`.
pub fn with_patience<T: Send + 'static>(
    patience: Duration,
    work: impl FnOnce(&Progress) -> T + Send + 'static,
) -> io::Result<T> {
    let (idle, (reply, outcome)) = (Arc::new(AtomicU32::new(0)), channel());
    let progress = Progress(Arc::downgrade(&idle), patience);
    thread::Builder::new().spawn(move || drop(reply.send(work(&progress))))?;
    while SLICE * idle.fetch_add(1, Relaxed) <= patience {
        match outcome.recv_timeout(SLICE) {
            Err(RecvTimeoutError::Timeout) => {}
            outcome => return outcome.map_err(io::Error::other),
        }
    }
    Err(io::Error::new(
        ErrorKind::TimedOut,
        format!("the disk has not answered for {} s", patience.as_secs()),
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_that_is_allowed_less_is_given_up_before_the_patience_ends() {
        let outcome = with_patience(Duration::from_secs(3600), |progress| {
            progress.note_and_allow(SLICE).unwrap();
            thread::sleep(Duration::from_secs(120));
        });
        assert_eq!(outcome.unwrap_err().kind(), ErrorKind::TimedOut);
    }
}
