//! Forecasts what `Waitany` and `Waitsome` return, by choosing it.
//!
//! A program that completes all of its requests before it sends again cannot be much delayed by the
//! order in which it gets them. So it gets them in order, if they come soon enough. One that answers each
//! request as it completes, like a master with its workers, is never kept waiting. Nor is one that replaces each.
//!
//! Each set of requests that was held out for, and then used up, has saved a correction or could have. That earns the right
//! to wait for as long as one more takes. A wait that delayed the program forfeits all of it.

use super::{Plan, Serial};
use crate::ORIGIN;
use crate::forecast::{Forecast, Outcomes};

/// How many choices each forecast is for.
const HORIZON: u32 = 1 << 14;
/// A request that is later than this makes a correction, which then adds a thirtieth to the wait.
const MOST_PATIENCE: u32 = 32;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Choices {
    pub plan: Plan,
    /// The number of the choice that is being made.
    pub next: u64,
    /// Choices since the program last sent with requests left over.
    streak: u32,
    /// How many of the latest choice's requests have not been used up.
    pub left: usize,
    /// How long it may hold out, in the time that a correction takes.
    pub patience: u32,
    has_held_out: bool,
    pub is_holding_out: bool,
    /// Whether it has waited in vain since the program last used up all its requests. The late one may never come.
    has_given_up: bool,
}

impl Choices {
    pub fn new() -> Choices {
        Choices {
            plan: Plan::default(),
            next: ORIGIN,
            streak: 0,
            left: 0,
            patience: 1,
            has_held_out: false,
            is_holding_out: false,
            has_given_up: false,
        }
    }

    #[inline]
    pub fn forecast(&mut self) -> Option<Serial> {
        self.plan.at(self.next).map(|(serial, _)| serial)
    }

    /// Whether the forecast outcome is worth waiting for, when another of these requests could be had now.
    pub fn is_worth_waiting(&self, requests: usize, evidence: u32) -> bool {
        let has_added = self.left > 0 && requests > self.left;
        !has_added && !self.has_given_up && self.streak >= 2 * evidence
    }

    /// Counts a choice among this many requests.
    #[inline]
    pub fn made(&mut self, requests: usize) {
        if self.has_given_up && self.left > 0 && requests > self.left {
            self.forfeit();
        }
        (self.next, self.streak) = (self.next + 1, self.streak.saturating_add(1));
        self.has_held_out |= self.is_holding_out;
        (self.left, self.is_holding_out) = (requests, false);
    }

    /// Counts a choice that returned no request: a probe.
    #[inline]
    pub fn pass(&mut self) {
        (self.next, self.streak) = (self.next + 1, self.streak.saturating_add(1));
    }

    #[inline]
    pub fn propose(&self, evidence: u32) -> Option<Forecast> {
        let first = self.plan.end().max(self.next);
        (self.streak >= evidence && first < self.next + u64::from(HORIZON / 2))
            .then_some(Forecast { first, outcomes: Outcomes::Choices { count: HORIZON } })
    }

    pub fn note_wait(&mut self) {
        if self.left == 1 {
            self.patience = MOST_PATIENCE.min(self.patience + u32::from(self.has_held_out));
            (self.has_held_out, self.has_given_up) = (false, false);
        }
        self.left = self.left.saturating_sub(1);
    }

    #[inline]
    pub fn note_send(&mut self) {
        if std::mem::take(&mut self.left) > 0 {
            self.forfeit();
        }
    }

    pub fn give_up(&mut self) {
        (self.is_holding_out, self.has_held_out, self.has_given_up) = (false, true, true);
    }

    fn forfeit(&mut self) {
        (self.streak, self.patience, self.has_held_out) = (0, 1, false);
    }
}
