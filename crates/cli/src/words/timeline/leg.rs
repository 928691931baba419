//! One leg of a job, as its events tell it.

use super::{Failure, Present};
use crate::words::way_on;
use regrow_protocol::roster::End;

/// How long one SIGTERM for the whole job may take to end it.
pub(super) const ENDING_MS: u64 = 10_000;

/// From a start or a resumption.
#[derive(Debug)]
pub struct Leg {
    pub began_ms: u64,
    /// Without an `end`, the last that is known of it.
    pub ended_ms: u64,
    pub end: Option<End>,
    /// What it did from here on was done again, by a leg that went on from an archive.
    pub undone_ms: Option<u64>,
}

impl Leg {
    /// Slurm ends a job by sending SIGTERM to all of its processes. The ranks or daemons that die of it first seem to have failed.
    pub(super) fn was_ended_by(&self, failure: &Failure, present: Present) -> bool {
        let was_cut_short = match (&self.end, present) {
            (Some(end), _) => way_on::is_interruption(end),
            (None, Present::RunningAt(now_ms)) => self.ended_ms < now_ms,
            (None, _) => true,
        };
        let last_moments = self.ended_ms.saturating_sub(ENDING_MS).max(self.began_ms)..=self.ended_ms;
        was_cut_short && !failure.is_accident && last_moments.contains(&failure.began_ms)
    }
}
