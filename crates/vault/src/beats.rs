//! Gathers the work that a slow link hands out bit by bit into moments that all machines have in common.
//!
//! On the ranks' cores, each block that is moved stops a rank, and with it the job. At each machine's own moments, that costs the job
//! nearly all the time that the deposits take. So a thread whose socket is full, or empty, sleeps until a [beat](regrow_beat),
//! and the sockets' buffers keep the link busy meanwhile. See journal/movers.md.

use regrow_beat::{CALM_TICK, until_next};
use regrow_transport::Connection;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// What one socket is asked to hold. Linux lets it by default.
pub const BUFFER: u64 = 3 << 20;
/// What all of a machine's deposits may have waiting in sockets.
pub const ALL_BUFFERS: u64 = 48 << 20;
/// A buffer holds so many beats' worth, since a thread may wake late.
pub const SLACK: f64 = 1.5;
/// Shorter beats than that gain little over none.
const MOST_HALVINGS: u32 = 3;

/// The longest beat that a `buffer` can bridge at this `rate`. The moments of a longer one are those of all shorter ones too.
pub fn longest(buffer: u64, rate: f64) -> Option<Duration> {
    let mut beats = (0..=MOST_HALVINGS).map(|halvings| CALM_TICK / (1 << halvings));
    beats.find(|beat| rate * beat.as_secs_f64() * SLACK <= buffer as f64)
}

/// The beats of a deposit that is arriving.
pub struct Intake {
    is_wanted: Arc<AtomicBool>,
    since: Instant,
    bytes: u64,
    beat: Option<Duration>,
}

impl Intake {
    pub fn new(is_wanted: Arc<AtomicBool>) -> Intake {
        Intake { is_wanted, since: Instant::now(), bytes: 0, beat: None }
    }

    /// Call before reading `len` bytes. A beat that holds the sender back fills the buffer, and so is shortened.
    pub fn prepare(&mut self, connection: &Connection, len: usize) {
        if !self.is_wanted.load(Relaxed) {
            return;
        }
        self.bytes += len as u64;
        if connection.unread() >= len as u64 {
            return;
        }
        let elapsed = self.since.elapsed();
        if elapsed >= CALM_TICK {
            self.beat = longest(BUFFER, self.bytes as f64 / elapsed.as_secs_f64());
            (self.since, self.bytes) = (Instant::now(), 0);
        }
        if let Some(beat) = self.beat {
            connection.let_gather(BUFFER, until_next(beat));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_faster_a_link_or_the_smaller_a_buffer_the_shorter_the_beat() {
        let micros = |(buffer, rate)| longest(buffer, rate).map(|beat| beat.as_micros());
        assert_eq!(
            [(BUFFER, 5e6), (BUFFER, 50e6), (400 << 10, 20e6), (BUFFER, 1e9)].map(micros),
            [Some(100_000), Some(25_000), Some(12_500), None]
        );
    }
}
