//! Forecasts what `Waitany` and `Waitsome` return, by choosing it.
//!
//! A program that completes all of its requests before it sends again cannot be much delayed by the
//! order in which it gets them. So it gets them in order, if they come soon enough. One that answers each
//! request as it completes, like a master with its workers, is never kept waiting.

use super::{Plan, Serial};
use crate::ORIGIN;
use crate::forecast::{Forecast, Outcomes};

/// How many choices each forecast is for.
const HORIZON: u32 = 1 << 14;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Choices {
    pub plan: Plan,
    /// The number of the choice that is being made.
    pub next: u64,
    /// Choices since the program last sent with requests left over, or waited in vain.
    streak: u32,
    /// How many of the latest choice's requests have not been used up.
    left: usize,
    pub is_holding_out: bool,
}

impl Choices {
    pub fn new() -> Choices {
        Choices { plan: Plan::default(), next: ORIGIN, streak: 0, left: 0, is_holding_out: false }
    }

    #[inline]
    pub fn forecast(&mut self) -> Option<Serial> {
        self.plan.at(self.next).map(|(serial, _)| serial)
    }

    /// Whether the forecast outcome is worth waiting for, when another could be had now.
    pub fn is_worth_waiting(&self, evidence: u32) -> bool {
        self.streak >= 2 * evidence
    }

    /// Counts a choice among this many requests.
    #[inline]
    pub fn made(&mut self, requests: usize) {
        (self.next, self.streak) = (self.next + 1, self.streak.saturating_add(1));
        (self.left, self.is_holding_out) = (requests, false);
    }

    #[inline]
    pub fn propose(&self, evidence: u32) -> Option<Forecast> {
        let first = self.plan.end().max(self.next);
        (self.streak >= evidence && first < self.next + u64::from(HORIZON / 2))
            .then_some(Forecast { first, outcomes: Outcomes::Choices { count: HORIZON } })
    }

    pub fn note_wait(&mut self) {
        self.left = self.left.saturating_sub(1);
    }

    #[inline]
    pub fn note_send(&mut self) {
        if std::mem::take(&mut self.left) > 0 {
            self.streak = 0;
        }
    }

    pub fn give_up(&mut self) {
        (self.streak, self.is_holding_out) = (0, false);
    }
}
