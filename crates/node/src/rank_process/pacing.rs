//! When a rank's pipes are next read.
//!
//! Each read wakes the daemon, the loggers and the console, and their cores are taken from ranks. So after a read the pipes
//! *rest*, for as long as they should take to fill by a quarter, or until the next tick. What is written meanwhile wakes nobody.

use regrow_protocol::Time;
use regrow_protocol::machine::TICK;
use std::time::Duration;

/// A quarter of what a pipe holds.
const BATCH: usize = 16 << 10;
/// The event loop cannot sleep for less.
const SHORTEST_REST: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Pacing {
    last_output: Time,
    rests_until: Option<Time>,
}

impl Pacing {
    pub fn note_read(&mut self, len: usize, now: Time) {
        self.rests_until = None;
        if len > 0 {
            let interval = now.saturating_sub(std::mem::replace(&mut self.last_output, now)).min(TICK);
            let rest = interval * BATCH as u32 / len as u32;
            // After a long read the rank may have been waiting for room, so its rate is not known.
            self.rests_until = (len < 2 * BATCH && rest >= SHORTEST_REST).then(|| now + rest);
        }
    }

    pub fn rests_until(&self) -> Option<Time> {
        self.rests_until
    }

    pub fn end_rest(&mut self) {
        self.rests_until = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rest after the last of these reads, each with the microseconds since the one before.
    fn rest_after(reads: &[(u64, usize)]) -> Option<Duration> {
        let (mut pacing, mut now) = (Pacing::default(), Time::ZERO + TICK);
        for &(micros, len) in reads {
            now += Duration::from_micros(micros);
            pacing.note_read(len, now);
        }
        pacing.rests_until().map(|end| end - now)
    }

    #[test]
    fn pipes_rest_until_they_should_hold_a_batch() {
        assert_eq!(rest_after(&[(0, 64), (50, 64)]), Some(Duration::from_micros(12_800)));
    }

    #[test]
    fn a_flood_is_read_without_rest_and_so_is_what_follows_a_silence() {
        assert_eq!(rest_after(&[(0, 64), (25_000, 64 << 10)]), None);
        assert_eq!(rest_after(&[(0, 64 << 10), (50, 4 << 10)]), None);
        assert_eq!(rest_after(&[(0, 64), (25_000, 0)]), None);
    }
}
