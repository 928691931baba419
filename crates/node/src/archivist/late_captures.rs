//! Has a rank capture after the others, once one of them has deleted a file of its between its capture and an archive's cut.
//!
//! A capture keeps an open file only if that is gone already. A program that replaces such a file in every step would
//! otherwise spoil every attempt in the same way.

use regrow_protocol::roster::Archives;
use regrow_protocol::{IncarnationId, Rank, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// Less than the time after which a rank counts as away.
const DELAY: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub struct LateCaptures {
    pub ranks: BTreeSet<Rank>,
    waiting: Vec<(Time, IncarnationId)>,
}

impl LateCaptures {
    /// Says whether the request for a capture has to wait for [`LateCaptures::take_due`].
    pub fn put_off(&mut self, id: IncarnationId, archives: &Archives, now: Time) -> bool {
        let is_late = self.ranks.contains(&id.rank) && archives.attempt.is_some() && archives.failures > 0;
        self.waiting.extend(is_late.then_some((now + DELAY, id)));
        is_late
    }

    pub fn take_due(&mut self, id: IncarnationId, now: Time) -> bool {
        self.waiting.extract_if(.., |&mut (due, of)| of == id && now >= due).count() > 0
    }
}
