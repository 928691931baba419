//! How long `Waitany` and `Waitsome` wait for the outcome that was forecast, once they could have another.
//!
//! Waiting saves a receipt, but puts off the program's work on the requests that are complete. So a program that
//! works for long on each is not kept waiting. Replay follows the receipts, so none of this need be repeatable.

use std::time::Duration;

/// The forecast outcome may depend on what this rank does next, and then it never comes.
const LONGEST: Duration = Duration::from_millis(2);
/// Work on one request that is worth more than the daemons' round trip for a receipt.
const LONG_WORK: Duration = Duration::from_micros(25);
/// One long gap may be only the scheduler's doing.
const EVIDENCE: u8 = 3;

#[derive(Default)]
pub struct HoldOut {
    answered: Duration,
    /// How many more of the latest gaps were long than short.
    long_gaps: u8,
}

impl HoldOut {
    pub fn note_answer(&mut self, now: Duration) {
        self.answered = now;
    }

    /// The program is back for more of the requests that it last chose among.
    pub fn note_return(&mut self, now: Duration) {
        self.long_gaps = match now.saturating_sub(self.answered) > LONG_WORK {
            true => (self.long_gaps + 1).min(2 * EVIDENCE),
            false => self.long_gaps.saturating_sub(1),
        };
    }

    pub fn limit(&self) -> Duration {
        if self.long_gaps < EVIDENCE { LONGEST } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_program_that_does_little_with_each_request_is_kept_waiting() {
        let (mut hold_out, mut now) = (HoldOut::default(), Duration::ZERO);
        let mut waits_after = |gaps: &[u64]| {
            for &gap in gaps {
                hold_out.note_answer(now);
                now += Duration::from_micros(gap);
                hold_out.note_return(now);
            }
            !hold_out.limit().is_zero()
        };
        assert!(waits_after(&[1, 2, 4000, 1, 3000]));
        assert!(!waits_after(&[100; 1000]));
        assert!(!waits_after(&[1, 100, 1]));
        assert!(waits_after(&[1; 5]));
    }
}
