//! `MPI_Wtime`, which a loop may read in every step and then send at once.
//!
//! No reading can be known ahead, but the runtime may choose it. In a loop that repeats quickly, each
//! reading advances by the interval that was really measured at the same place a few steps before. So
//! every interval is shown, a little late, and totals and percentiles are the true ones. The forecast is
//! used only if it is near the true interval and keeps the clock within its slack of the true time.

use super::{Plan, Serial};
use crate::ORIGIN;
use crate::forecast::{Forecast, Outcomes};
use crate::rank::Spinning;
use std::collections::VecDeque;

// All times are in nanoseconds.

/// An interval is shown only in place of one within this factor of it, give or take `NOISE`.
const FACTOR: u64 = 2;
const NOISE: u64 = 5_000;
/// Steps this `LONG` may be waiting for a slow network, whose delays vary by more than
/// `FACTOR`. Each miss would cost another round trip, so these may also be out by a `JITTER`th of the slack.
const LONG: u64 = 250_000;
const JITTER: u64 = 4;

/// The lag is chosen afresh after this many readings, by how well it would have done on them.
const REVIEW: usize = 64;
const LONGEST_LAG: usize = 256;
/// The most readings in one step of a loop that can be told apart.
const LONGEST_STEP: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reading {
    Foreseen(Serial),
    Exact,
    Unchanged,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Clock {
    pub plan: Plan,
    /// The number of the reading that is being made.
    pub next: u64,
    pub shown: u64,
    /// The true time when `shown` last moved. Unknown after a restart.
    moved: Option<u64>,
    spinning: Spinning,
    /// The latest true intervals.
    past: VecDeque<u32>,
    /// How many readings late intervals are shown, or zero.
    lag: usize,
    /// Intervals for the readings up to `next + lag`, which are not in the plan yet.
    unplanned: Vec<u32>,
    until_review: usize,
    /// Whether anything has been sent since the last review. Otherwise nothing waits for a receipt.
    pub has_sent: bool,
}

impl Clock {
    pub fn new() -> Clock {
        Clock {
            plan: Plan::default(),
            next: ORIGIN,
            shown: 0,
            moved: None,
            spinning: Spinning::default(),
            past: VecDeque::new(),
            lag: 0,
            unplanned: Vec::new(),
            until_review: REVIEW,
            has_sent: false,
        }
    }

    /// Forgets what was measured, in another process.
    pub fn restart(&mut self) {
        *self = Clock {
            plan: std::mem::take(&mut self.plan),
            next: self.next,
            shown: self.shown,
            ..Clock::new()
        };
    }

    pub fn forecast(&mut self) -> Option<(Serial, u64)> {
        let (serial, forecast) = self.plan.at(self.next)?;
        Some((serial, forecast.interval_for(self.next)?.into()))
    }

    /// Makes a reading show `time`, as it did before a restart.
    pub fn repeat(&mut self, time: u64) -> u64 {
        (self.shown, self.next, self.moved) = (self.shown.max(time), self.next + 1, None);
        self.shown
    }

    /// Makes a reading, at the true time `now`.
    pub fn read(&mut self, now: u64, slack: u64) -> Reading {
        self.spinning.note_reading(now);
        let forecast = self.forecast();
        self.next += 1;
        let Some(interval) = self.moved.map(|moved| now.saturating_sub(moved)) else {
            (self.shown, self.moved) = (self.shown.max(now), Some(now));
            return Reading::Exact;
        };
        // Replay tells an unchanged reading from a foreseen one by whether there is a forecast.
        if forecast.is_none() && self.spinning.hides(interval) {
            (self.lag, self.unplanned) = (0, Vec::new());
            return Reading::Unchanged;
        }
        self.moved = Some(now);
        let fits = |&(_, guess): &(Serial, u64)| {
            is_near(guess, interval, slack) && now.abs_diff(self.shown.saturating_add(guess)) < slack
        };
        let reading = match forecast.filter(fits) {
            Some((serial, guess)) => {
                self.shown += guess;
                Reading::Foreseen(serial)
            }
            None => {
                let steered = self.steered(interval, now.saturating_sub(self.shown));
                self.shown = self.shown.saturating_add(steered);
                Reading::Exact
            }
        };
        if slack > 0 {
            self.learn(interval, reading, now, slack);
        }
        reading
    }

    /// A forecast to write after a reading, once there is enough for one.
    pub fn propose(&mut self) -> Option<Forecast> {
        let first = self.next + self.lag as u64 - self.unplanned.len() as u64;
        (self.unplanned.len() >= (self.lag / 4).max(1))
            .then(|| Forecast { first, outcomes: Outcomes::Intervals(std::mem::take(&mut self.unplanned)) })
    }

    /// `interval`, moved by up to a hundredth towards the one that would make the clock true.
    fn steered(&self, interval: u64, truthful: u64) -> u64 {
        truthful.clamp(interval - interval / 100, interval + interval / 100)
    }

    fn learn(&mut self, interval: u64, reading: Reading, now: u64, slack: u64) {
        if self.past.len() == 2 * LONGEST_LAG + REVIEW {
            self.past.pop_front();
        }
        let interval = interval.min(slack).min(u32::MAX as u64 / 2);
        self.past.push_back(interval as u32);
        if self.lag > 0 {
            let next = if reading == Reading::Exact { self.usual(0, self.lag) } else { interval };
            let drift = now.wrapping_sub(self.shown) as i64 / (16 * self.lag as i64);
            self.unplanned.push(self.steered(next, next.saturating_add_signed(drift)) as u32);
        }
        self.until_review -= 1;
        if self.until_review == 0 {
            let lag = if std::mem::take(&mut self.has_sent) { self.best_lag(slack) } else { 0 };
            if lag != self.lag {
                self.unplanned = (0..lag).rev().map(|back| self.usual(back, lag) as u32).collect();
            }
            (self.lag, self.until_review) = (lag, REVIEW);
        }
    }

    /// The true interval `back` readings ago.
    fn ago(&self, back: usize) -> Option<u64> {
        self.past.get(self.past.len().checked_sub(back + 1)?).map(|&interval| interval.into())
    }

    /// Like `ago`, unless that was an odd one out among those at the same place.
    fn usual(&self, back: usize, lag: usize) -> u64 {
        let latest = self.ago(back).expect("a lag is shorter than the past");
        let mut laps = [0, 1, 2].map(|lap| self.ago(back + lap * lag).unwrap_or(latest));
        laps.sort_unstable();
        laps[1]
    }

    /// A whole number of the loop's steps, which last about half the slack: time for forecasts to be saved.
    fn best_lag(&self, slack: u64) -> usize {
        let mean = (0..REVIEW).filter_map(|back| self.ago(back)).sum::<u64>() / REVIEW as u64;
        let most = ((slack / mean.max(1)) as usize).min(LONGEST_LAG);
        if mean < NOISE || most < 2 {
            return 0;
        }
        // How many readings it would have missed, and the sum of its errors.
        let score = |lag: usize| {
            (0..REVIEW).try_fold((0, 0), |(misses, error), back| {
                let (now, then) = (self.ago(back)?, self.ago(back + lag)?);
                Some((
                    misses + usize::from(!is_near(then, now, slack)),
                    error + now.abs_diff(then).min(2 * mean),
                ))
            })
        };
        let candidates = (most / 2).max(2)..=most.min(most / 2 + LONGEST_STEP);
        let scored = candidates.filter_map(|lag| Some((score(lag)?, lag)));
        let Some(((misses, error), best)) = scored.min_by_key(|&((_, error), _)| error) else { return 0 };
        let will_do = (most / 4..=2 * most).contains(&self.lag)
            && self.lag > 0
            && score(self.lag).is_some_and(|(_, own)| own <= 2 * error);
        match (misses <= REVIEW / 2, will_do) {
            (false, _) => 0,
            (true, true) => self.lag,
            (true, false) => best,
        }
    }
}

fn is_near(guess: u64, interval: u64, slack: u64) -> bool {
    guess.max(interval) <= guess.min(interval) * FACTOR + NOISE
        || guess.min(interval) >= LONG && guess.abs_diff(interval) < slack / JITTER
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLACK: u64 = 10_000_000;

    /// For each true interval, the one that was shown and whether it was foreseen.
    fn run(intervals: &[u64], slack: u64) -> Vec<(u64, bool)> {
        let (mut clock, mut now) = (Clock::new(), 1 << 40);
        clock.read(now, slack);
        let read = |&interval: &u64| {
            let before = clock.shown;
            (now, clock.has_sent) = (now + interval, true);
            let reading = clock.read(now, slack);
            clock.propose().into_iter().for_each(|forecast| clock.plan.insert(1, forecast));
            assert!(now.abs_diff(clock.shown) <= slack && is_near(clock.shown - before, interval, slack));
            (clock.shown - before, reading != Reading::Exact)
        };
        intervals.iter().map(read).collect()
    }

    fn jittery(steps: &[u64], count: usize) -> Vec<u64> {
        let jitter = |i: u64| (i * i).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 58;
        (0..).zip(steps.iter().cycle()).take(count).map(|(i, step)| step + step * jitter(i) / 640).collect()
    }

    #[test]
    fn each_timer_in_a_loop_gets_its_own_total_though_nearly_all_readings_are_foreseen() {
        let intervals = jittery(&[100_000, 140_000, 30_000], 30_000);
        let shown = run(&intervals, SLACK);
        assert!(shown.iter().filter(|(_, foreseen)| !foreseen).count() < 300);
        for timer in 0..3 {
            let truth: u64 = intervals.iter().skip(timer).step_by(3).sum();
            let total: u64 = shown.iter().skip(timer).step_by(3).map(|(interval, _)| interval).sum();
            assert!(truth.abs_diff(total) < truth / 500, "timer {timer} shows {total} for {truth}");
        }
    }

    #[test]
    fn a_pause_is_shown_at_once_and_costs_one_correction() {
        let mut intervals = jittery(&[200_000], 2000);
        intervals[1000] = 3_000_000;
        let shown = run(&intervals, SLACK);
        assert!(shown[1000].0.abs_diff(3_000_000) <= 30_000);
        assert_eq!(shown[500..].iter().filter(|(_, foreseen)| !foreseen).count(), 1);
    }

    #[test]
    fn a_slow_networks_jitter_is_foreseen_and_the_same_in_a_fast_loop_is_not() {
        for (unit, is_foreseen) in [(700_000, true), (70_000, false)] {
            let steps = |i: u64| if (i * i).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 61 == 0 { 3 } else { 1 };
            let shown = run(&Vec::from_iter((0..4000).map(|i| unit * steps(i))), SLACK);
            let misses = shown[500..].iter().filter(|(_, foreseen)| !foreseen).count();
            assert_eq!(misses < 70, is_foreseen, "{misses} misses in steps of {unit} ns");
        }
    }

    #[test]
    fn time_that_a_repeated_reading_has_shown_is_not_shown_again() {
        let mut clock = Clock::new();
        clock.read(1_000_000, SLACK);
        clock.repeat(6_000_000);
        clock.read(6_100_000, SLACK);
        assert_eq!(clock.shown, 6_100_000);
    }

    #[test]
    fn slow_loops_and_clocks_without_slack_are_exact() {
        for (step, slack) in [(6_000_000, SLACK), (200_000, 0)] {
            let intervals = jittery(&[step], 1000);
            assert!(run(&intervals, slack).into_iter().eq(intervals.iter().map(|&it| (it, false))));
        }
    }
}
