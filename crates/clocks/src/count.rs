//! Notices a replay that takes other readings than its predecessor did, and leaves a doubt.
//!
//! Readings are handed out in their order, so one more or fewer shifts the rest. One that replay leaves out shows by its
//! outcome. One that it adds has none, but nor has a reading that found nothing new. So a rank with threads gives those an
//! outcome too, until it seems to spin on the clock.

use super::readings::Source;
use regrow_protocol::receipt::{Call, GLANCE_BITS};
use std::time::Duration;

/// After this many between two other calls, only the first of each run has an outcome.
const MOST_UNCHANGED: u32 = 16;

#[derive(Default)]
pub(super) struct Count {
    /// The latest glance that has an outcome, and whether that says only that nothing was new.
    latest: Call,
    is_unchanged: bool,
    /// How many have said so since the last other call.
    unchanged: u32,
    /// The clock that the current glance has advanced.
    pub source: Option<Source>,
    /// The running time at the first of the added readings that have come in a row.
    added_since: Option<Duration>,
    has_doubted: bool,
}

impl Count {
    pub fn note_outcome(&mut self, call: Call) {
        if !self.is_beside_latest(call) {
            self.unchanged = 0;
        }
        (self.latest, self.is_unchanged) = (call, false);
    }

    pub fn note_unchanged(&mut self) {
        (self.unchanged, self.is_unchanged) = (self.unchanged + 1, true);
    }

    fn is_beside_latest(&self, call: Call) -> bool {
        call | GLANCE_BITS == self.latest | GLANCE_BITS
    }

    pub fn may_lack_outcome(&self, call: Call) -> bool {
        self.is_beside_latest(call) && self.is_unchanged && self.unchanged >= MOST_UNCHANGED
    }

    /// Whether this glance would have had an outcome, had a predecessor with threads taken it.
    pub fn lacks(&self, call: Call) -> bool {
        self.latest != call && !self.may_lack_outcome(call)
    }

    pub fn require_source(&mut self, source: Source) {
        if self.source.is_some_and(|advanced| advanced != source) {
            self.doubt();
        }
    }

    /// The nanoseconds to add to a reading. Clocks run through those that replay adds, or a wait for one would never end.
    pub fn time_in_added(&mut self, is_added: bool) -> u64 {
        self.added_since = is_added.then(|| self.added_since.unwrap_or_else(regrow_snapshot::running_time));
        self.added_since.map_or(0, |since| (regrow_snapshot::running_time() - since).as_nanos() as u64)
    }

    /// Readings that replay adds take their time from the intervals that follow, and no bound on that is safe.
    pub fn doubt_region(&mut self) {
        if !std::mem::replace(&mut self.has_doubted, true) {
            regrow_sys::doubt::note(
                "has timed more work in a parallel region in replay than the first time, so a timing may be wrong. Use a \
                 static schedule",
            );
        }
    }

    /// The thread has been shown the present in a reading that could not be recorded, and then its predecessor's past.
    pub fn doubt_order(&mut self) {
        if !std::mem::replace(&mut self.has_doubted, true) {
            regrow_sys::doubt::note(
                "has seen a clock run backwards in replay, so a timing may be wrong. That comes of reading it in a signal \
                 handler, or while another thread is in MPI",
            );
        }
    }

    pub fn doubt(&mut self) {
        if !std::mem::replace(&mut self.has_doubted, true) {
            regrow_sys::doubt::note(
                "has read a clock more or less often in replay than the first time, so a timing may be wrong. That comes \
                 of waiting for another thread with a time limit. Wait without one",
            );
        }
    }
}
