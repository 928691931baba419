//! Looks at the world outside the process, and at the clock of `MPI_Wtime`.

use super::retracing::Recorded;
use super::{Engine, OTHER_CALLS};
use crate::rank::foresight::{Reading, Timing};
use crate::rank::{Buffer, Port, Recalled, Stall};
use crate::receipt::{Outcome, Receipt};

impl<B: Buffer> Engine<B> {
    /// Records what `read` finds outside the process, or repeats what it found the first time.
    /// Finding nothing new costs no receipt of its own.
    pub fn poll_read(
        &mut self,
        port: &mut impl Port,
        read: impl FnOnce() -> Option<Outcome>,
    ) -> Result<Option<Outcome>, Stall> {
        Ok(match self.poll_recall(port)? {
            Recalled::Missed => None,
            Recalled::Found(outcome) => Some(outcome),
            Recalled::Live => {
                let found = read();
                self.note(port, found.clone());
                found
            }
        })
    }

    /// The first half of `poll_read`. If the call is live, `note` or `pass` must come next.
    pub fn poll_recall(&mut self, port: &mut impl Port) -> Result<Recalled, Stall> {
        match self.recorded(port)? {
            Recorded::Missed => Ok(Recalled::Missed),
            Recorded::Decided(outcome @ (Outcome::Number(_) | Outcome::Bytes(_) | Outcome::Time(_))) => {
                self.pop_and_replay(port)?;
                Ok(Recalled::Found(outcome))
            }
            Recorded::Decided(_) => Err(OTHER_CALLS),
            Recorded::Nothing => Ok(Recalled::Live),
        }
    }

    pub fn note(&mut self, port: &mut impl Port, found: Option<Outcome>) {
        match found {
            Some(outcome) => self.record(port, Receipt::Decided { call: self.call, outcome }),
            None => self.miss(port),
        }
    }

    /// A miss that timing did not decide, so that nothing need wait for it to be saved.
    pub fn pass(&mut self) {
        self.missed = Some(self.call);
    }

    /// Glances at `MPI_Wtime`, which may differ from the true time `now` by `slack`. All are nanoseconds.
    pub fn poll_time(&mut self, port: &mut impl Port, now: u64, slack: u64) -> Result<u64, Stall> {
        if self.retracing.is_some() {
            if !self.has_correction(port)?
                && let Some((_, interval)) = self.clock.forecast()
            {
                return Ok(self.clock.repeat(self.clock.shown.saturating_add(interval)));
            }
            match self.poll_recall(port)? {
                Recalled::Found(Outcome::Time(time)) => return Ok(self.clock.repeat(time)),
                Recalled::Found(_) | Recalled::Missed => return Ok(self.clock.repeat(0)),
                // A gap in the forecasts. They are made only where the number of readings is fixed, so no
                // predecessor got past it, and those beyond it must be checked against the true time.
                Recalled::Live if self.is_retracing() && self.clock.plan.end() > self.clock.next => {
                    self.break_new_ground(port);
                }
                Recalled::Live => {}
            }
        }
        match self.clock.read(now, if self.timing == Timing::After { 0 } else { slack }) {
            Reading::Foreseen(serial) => self.reliance.rely_on(serial),
            Reading::Exact => self.note(port, Some(Outcome::Time(self.clock.shown))),
            Reading::Unchanged => self.note(port, None),
        }
        if let Some(forecast) = self.clock.propose() {
            self.forecast(port, forecast);
        }
        Ok(self.clock.shown)
    }
}
