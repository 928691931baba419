//! How long `Waitany` and `Waitsome` wait for the outcome that was forecast, once they could have another.
//!
//! The unit is what a correction costs, whether it holds the next send or is carried. The engine says how many of those
//! the program has earned. But waiting also puts off the program's work on the requests that are complete, and where that
//! work is long, the wait is no longer than one correction.

use std::ops::Range;
use std::time::Duration;

/// The work on one set of requests is long from this many corrections.
const LONG_WORK: u32 = 8;

#[derive(Default)]
pub struct HoldOut {
    /// When the latest choice was answered, and how many requests it gave.
    answered: (Duration, u32),
    /// The program's usual work on one request.
    work: Duration,
    requests: u32,
    began: Option<Duration>,
}

impl HoldOut {
    /// `is_same_set` says that the program has come back for more of the requests that it last chose among.
    pub fn begin_choice(&mut self, requests: usize, is_same_set: bool) {
        (self.requests, self.began) = (requests as u32, None);
        if is_same_set {
            let work = regrow_shm::clock().saturating_sub(self.answered.0) / self.answered.1.max(1);
            // A rank that has lost its core for a moment must not seem to have worked.
            self.work = (self.work * 3 + work.min(self.work * 4 + Duration::from_micros(1))) / 4;
        }
    }

    /// From when the present choice was first held out for, to when that must end.
    pub fn span(&mut self, correction: Duration, patience: u32) -> Range<Duration> {
        let is_long = self.work * self.requests.saturating_sub(1) >= correction * LONG_WORK;
        let limit = correction * if is_long { 1 } else { patience };
        let began = *self.began.get_or_insert_with(regrow_shm::clock);
        began..began + limit
    }

    pub fn end_choice(&mut self, given: usize) {
        if given < self.requests as usize {
            self.answered = (regrow_shm::clock(), given as u32);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patience_counts_unless_the_work_that_is_put_off_is_long() {
        let correction = Duration::from_millis(1);
        for (work, corrections) in [(correction / 100, 32), (correction * 2, 1)] {
            let mut hold_out = HoldOut { work, ..HoldOut::default() };
            hold_out.begin_choice(8, false);
            let span = hold_out.span(correction, 32);
            assert_eq!(span.end - span.start, correction * corrections);
            assert_eq!(hold_out.span(correction, 32), span, "mail must not put off the end");
        }
    }
}
