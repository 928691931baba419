//! Forecasts what `Waitany` and `Waitsome` return, by choosing it.
//!
//! A program that completes all of its requests before it sends again cannot be much delayed by the
//! order in which it gets them. So it gets them in order, if they come soon enough. One that answers each
//! request as it completes, like a master with its workers, is never kept waiting. Nor is one that replaces each.

use super::{Plan, Serial};
use crate::ORIGIN;
use crate::forecast::{Forecast, Outcomes};

/// How many choices each forecast is for.
const HORIZON: u32 = 1 << 14;
/// Waiting in vain costs this much of a streak. So a long one outlasts a few neighbours that are late by chance.
const PENALTY: u32 = 16;
const LONGEST_STREAK: u32 = 32 * PENALTY;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Choices {
    pub plan: Plan,
    /// The number of the choice that is being made.
    pub next: u64,
    /// Choices since the program last sent with requests left over, less the penalties.
    streak: u32,
    /// How many of the latest choice's requests have not been used up.
    left: usize,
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
        (self.next, self.streak) = (self.next + 1, LONGEST_STREAK.min(self.streak + 1));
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
        self.has_given_up &= self.left > 0;
    }

    #[inline]
    pub fn note_send(&mut self) {
        if std::mem::take(&mut self.left) > 0 {
            self.streak = 0;
        }
    }

    pub fn give_up(&mut self) {
        self.streak = self.streak.saturating_sub(PENALTY);
        (self.is_holding_out, self.has_given_up) = (false, true);
    }
}
