//! Measures for how long a rank's sends are held: from the rank's own stamp, until this daemon clears them.
//!
//! Holds overlap, and each moment counts once, for the oldest hold that was in force.

use regrow_protocol::lane::Clearance;
use regrow_protocol::lateness::Reason;
use regrow_shm::{Hold, Moment};
use std::collections::VecDeque;
use std::time::Duration;

/// Beyond this many holds, later ones join the last.
const MOST_HOLDS: usize = 4096;
/// A rank does not wake its daemon to say that a forecast holds a send, so that news can come after the clearance.
const CLEARANCES_KEPT: usize = 64;

#[derive(Default)]
pub struct HeldTime {
    holds: VecDeque<Hold>,
    clearances: VecDeque<(Clearance, Moment)>,
    /// While the receipt of some output is unsaved: where it ends, once that is known.
    output: Option<Option<u64>>,
    /// Whether a send is behind that output. One that has a lane never is.
    is_behind_output: bool,
    /// All that came before this has been counted.
    counted: Moment,
    pub held: [Duration; Reason::COUNT],
    /// For how much of that time the rank itself was waiting for a message.
    pub waited: Duration,
    pub sends_behind_output: u64,
}

impl HeldTime {
    pub fn is_holding(&self) -> bool {
        !self.holds.is_empty() || self.is_behind_output
    }

    pub fn begin(&mut self, hold: Hold) {
        self.count_output(hold.since);
        match self.clearances.iter().find(|(cleared, _)| cleared.covers(hold.needs)) {
            Some(&(_, until)) => self.count(hold.reason, hold.since, until),
            None if self.holds.len() < MOST_HOLDS => self.holds.push_back(hold),
            None => self.holds.iter_mut().next_back().into_iter().for_each(|last| last.needs = hold.needs),
        }
    }

    pub fn clear(&mut self, cleared: Clearance, now: Moment) {
        while let Some(hold) = self.holds.pop_front_if(|hold| cleared.covers(hold.needs)) {
            self.count(hold.reason, hold.since, now);
        }
        if self.clearances.len() == CLEARANCES_KEPT {
            self.clearances.pop_front();
        }
        self.clearances.push_back((cleared, now));
    }

    pub fn note_output(&mut self) {
        self.output = Some(None);
    }

    pub fn has_unsaved_output(&self) -> bool {
        self.output.is_some()
    }

    /// Call for a send that the daemon has to ship, while there is unsaved output.
    pub fn note_send_behind_output(&mut self, now: Moment) {
        if self.holds.is_empty() {
            self.sends_behind_output += 1;
            if !std::mem::replace(&mut self.is_behind_output, true) {
                self.counted = now;
            }
        }
    }

    /// The rank's receipts reach `end`, and are saved up to `saved`.
    pub fn settle_output(&mut self, end: u64, saved: u64, now: impl FnOnce() -> Moment) {
        if self.output.take_if(|until| *until.get_or_insert(end) <= saved).is_some() {
            self.count_output(now());
            self.is_behind_output = false;
        }
    }

    /// Counts the holds that are still in force, up to now.
    pub fn count_until(&mut self, now: Moment) {
        match self.holds.front() {
            Some(&Hold { reason, since, .. }) => self.count(reason, since, now),
            None => self.count_output(now),
        }
    }

    fn count_output(&mut self, until: Moment) {
        if self.is_behind_output && self.holds.is_empty() {
            self.count(Reason::Output, self.counted, until);
        }
    }

    /// The rank's part in these moments comes from memory that the program can overwrite.
    fn count(&mut self, reason: Reason, since: Moment, until: Moment) {
        let since = if since.time > self.counted.time { since } else { self.counted };
        if let Some(time) = until.time.checked_sub(since.time) {
            self.held[reason as usize] = self.held[reason as usize].saturating_add(time);
            self.waited = self.waited.saturating_add(until.waited.saturating_sub(since.waited).min(time));
            self.counted = until;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const US: fn(u64) -> Duration = Duration::from_micros;

    /// The rank waits for half of its time.
    fn at(us: u64) -> Moment {
        Moment { time: US(us), waited: US(us / 2) }
    }

    fn needs(holds: u64, forecasts: u64) -> Clearance {
        Clearance { holds, forecasts }
    }

    #[test]
    fn holds_that_overlap_count_once_and_while_they_last() {
        let mut time = HeldTime::default();
        time.begin(Hold { reason: Reason::Clock, needs: needs(1, 0), since: at(100) });
        time.begin(Hold { reason: Reason::Poll, needs: needs(2, 0), since: at(120) });
        time.count_until(at(130));
        assert_eq!(time.held[Reason::Clock as usize], US(30));
        time.clear(needs(1, 0), at(150));
        time.clear(needs(2, 0), at(170));
        time.count_until(at(900));
        assert_eq!([Reason::Clock, Reason::Poll].map(|it| time.held[it as usize]), [US(50), US(20)]);
        assert_eq!(time.waited, US(35));
    }

    #[test]
    fn a_hold_that_is_heard_of_late_ends_when_it_was_cleared() {
        let mut time = HeldTime::default();
        [(1, 50), (2, 140), (3, 500)].into_iter().for_each(|(count, us)| time.clear(needs(0, count), at(us)));
        time.begin(Hold { reason: Reason::Forecast, needs: needs(0, 2), since: at(100) });
        time.count_until(at(900));
        assert_eq!(time.held[Reason::Forecast as usize], US(40));
    }

    #[test]
    fn output_counts_only_from_the_first_send_behind_it() {
        let mut time = HeldTime::default();
        time.note_output();
        time.settle_output(10, 0, || at(100));
        time.settle_output(20, 10, || at(200));
        time.note_output();
        time.settle_output(30, 20, || at(300));
        time.note_send_behind_output(at(320));
        time.note_send_behind_output(at(340));
        time.settle_output(40, 30, || at(400));
        time.count_until(at(900));
        assert_eq!((time.held[Reason::Output as usize], time.sends_behind_output), (US(80), 2));
    }
}
