//! Holds a rank's exit back until it is plain that no shutdown caused it.
//!
//! A reboot or a time limit sends SIGTERM to a daemon and its ranks, in any order. A program may exit or abort from its
//! handler, with any code. That is the loss of a machine, and must not be taken for the program's own end.
//!
//! Nor does the time of a failure or a pause count against ranks that have yet to follow one that omitted `MPI_Finalize`.

use regrow_control::{JobState, View};
use regrow_protocol::machine::{Exit, RankEvent};
use regrow_protocol::{IncarnationId, Time};
use std::time::Duration;

/// How much later than a rank its daemon may get the signal.
const HOLD: Duration = Duration::from_secs(1);
/// Every good run pays this. A handler gets so far only through `MPI_Finalize`, which takes time of its own.
const HOLD_OF_SUCCESS: Duration = Duration::from_millis(100);

/// A daemon that has had no tick for this long has been paused.
const PAUSE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct HeldExits {
    held: Vec<(Time, IncarnationId, Exit)>,
    ticked: Time,
    era: u64,
}

impl HeldExits {
    /// What to tell every rank here, before the machine's tick.
    pub fn tick(&mut self, view: &View, now: Time) -> Option<RankEvent> {
        let was_paused = now >= std::mem::replace(&mut self.ticked, now) + PAUSE;
        let is_new_era = std::mem::replace(&mut self.era, view.roster.era) != view.roster.era;
        let has_restarts = is_new_era || view.state == JobState::Recovering;
        (was_paused || has_restarts || !view.has_quorum || !view.suspects.is_empty())
            .then_some(RankEvent::JobIsDisrupted { has_restarts })
    }

    pub fn hold(&mut self, incarnation_id: IncarnationId, exit: Exit, now: Time) {
        let hold = if exit == Exit::Orderly(0) { HOLD_OF_SUCCESS } else { HOLD };
        self.held.push((now + hold, incarnation_id, exit));
    }

    pub fn take_due(&mut self, now: Time) -> Vec<(IncarnationId, Exit)> {
        self.held
            .extract_if(.., |(due, ..)| now >= *due)
            .map(|(_, incarnation_id, exit)| (incarnation_id, exit))
            .collect()
    }
}
