//! Tells a program that polls only to wait from one that does something else when a poll misses.
//!
//! A poll that misses begins a *loop*, which lasts until one succeeds. Only a poll outside a loop is a [choice](super::Choices),
//! forecast to succeed. In a program whose loops only repeat one poll, that poll holds out like a wait with a time limit.
//!
//! Nor is a poll a choice unless it succeeded the last time that it was made. Replay waits for a forecast outcome, and
//! a program that looks for news in every step would stand still until some came.

use crate::rank::Pattern;
use std::collections::VecDeque;

const MOST_REMEMBERED: usize = 64;

/// Enough of a query to tell it from others in the same loop: its first request's name, how many it has, and its probe.
type Gist = (Option<u32>, usize, Option<Pattern>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Polls {
    /// The poll that began the current loop. Whether there is one decides how choices are numbered, so replay must agree.
    in_loop: Option<Gist>,
    /// The latest of the polls that have succeeded, and not missed since. Replay must agree on these too.
    succeeding: VecDeque<Gist>,
    /// Whether the program has done anything else in that loop.
    has_worked: bool,
    /// How many loops in a row did nothing else.
    idle_loops: u32,
    /// Whether the pending poll would miss now, and whether its time is up.
    pub is_holding_out: bool,
    has_given_up: bool,
}

impl Polls {
    #[inline]
    pub fn is_in_loop(&self) -> bool {
        self.in_loop.is_some()
    }

    #[inline]
    pub fn is_choice(&self, gist: Gist) -> bool {
        !self.is_in_loop() && self.succeeding.contains(&gist)
    }

    pub fn is_only_waiting(&self, evidence: u32) -> bool {
        self.idle_loops >= evidence && !self.has_given_up
    }

    #[inline]
    pub fn note_poll(&mut self, gist: Gist, has_missed: bool) {
        (self.is_holding_out, self.has_given_up) = (false, false);
        match self.succeeding.iter().rposition(|&succeeding| succeeding == gist) {
            Some(place) if has_missed => _ = self.succeeding.remove(place),
            None if !has_missed => {
                self.succeeding.push_back(gist);
                self.succeeding.drain(..self.succeeding.len().saturating_sub(MOST_REMEMBERED));
            }
            _ => {}
        }
        match self.in_loop {
            None => (self.in_loop, self.has_worked) = (has_missed.then_some(gist), false),
            Some(first) => {
                if first != gist {
                    self.note_work();
                }
                if !has_missed {
                    self.idle_loops = self.idle_loops.saturating_add(u32::from(!self.has_worked));
                    self.in_loop = None;
                }
            }
        }
    }

    #[inline]
    pub fn note_work(&mut self) {
        if self.is_in_loop() {
            self.distrust();
        }
    }

    pub fn distrust(&mut self) {
        (self.has_worked, self.idle_loops) = (true, 0);
    }

    pub fn give_up(&mut self) {
        (self.is_holding_out, self.has_given_up) = (false, true);
    }
}
