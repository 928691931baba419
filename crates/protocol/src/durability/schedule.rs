//! When a rank captures. Nothing here bears on safety.
//!
//! Ranks that talk should pause together, and then their tails are short too. So a rank captures at multiples of its interval on
//! the calendar's clock, and takes that interval from a ladder of halvings, whose beats coincide. It also follows a sender that
//! has just captured, if that keeps much for it. It never hears of a rank that it does not talk to, on any machine.

use crate::Time;
use std::time::Duration;

/// A rank follows any sender in this last fraction of its interval.
const NEARLY_DUE: u32 = 8;
const MOST_HALVINGS: u32 = 6;
/// After so many captures that no log has asked for, it tries twice the interval.
const CALM_CAPTURES: u32 = 8;

/// All times are by the calendar, on which machines should agree within some milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Schedule {
    /// Of its latest capture, or else its start.
    last: Time,
    halvings: u32,
    calm_captures: u32,
}

impl Schedule {
    pub fn new(now: Time) -> Schedule {
        Schedule { last: now, ..Schedule::default() }
    }

    /// `longest` is the interval that the job was given.
    pub fn is_due(&self, longest: Duration, now: Time) -> bool {
        now >= self.due(longest)
    }

    /// Whether to capture for a sender that has. `is_busy` says that senders keep much for this rank.
    pub fn follows_sender(&self, longest: Duration, is_busy: bool, now: Time) -> bool {
        let nearly = self.interval(longest) / NEARLY_DUE;
        now.saturating_add(nearly) >= self.due(longest) || is_busy
    }

    /// The rank has been asked to capture. If that was `for_a_log` that is filling, the next beat is to come before it fills again.
    pub fn handle_capture(&mut self, longest: Duration, for_a_log: bool, now: Time) {
        let lasted = now.saturating_sub(std::mem::replace(&mut self.last, now));
        self.calm_captures = if for_a_log { 0 } else { (self.calm_captures + 1) % CALM_CAPTURES };
        if for_a_log {
            self.halvings += u32::from(self.halvings < MOST_HALVINGS && lasted < self.interval(longest));
        } else if self.calm_captures == 0 {
            self.halvings = self.halvings.saturating_sub(1);
        }
    }

    fn interval(&self, longest: Duration) -> Duration {
        longest / (1 << self.halvings)
    }

    /// The first beat that is at least half an interval after the last capture.
    fn due(&self, longest: Duration) -> Time {
        let interval = self.interval(longest);
        let earliest = self.last.saturating_add(interval / 2);
        let past_beat = Duration::from_nanos_u128(earliest.as_nanos() % interval.as_nanos().max(1));
        (earliest - past_beat).saturating_add(interval)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EVERY: Duration = Duration::from_secs(80);

    fn next_capture(schedule: &Schedule) -> u64 {
        (0..).find(|&second| schedule.is_due(EVERY, Time::from_secs(second))).expect("one is due")
    }

    #[test]
    fn ranks_that_began_apart_fall_due_on_the_same_beat() {
        let dues = [805, 822, 839].map(|start| next_capture(&Schedule::new(Time::from_secs(start))));
        assert_eq!(dues, [880; 3]);
    }

    #[test]
    fn a_filling_log_halves_the_interval_until_captures_have_long_been_calm() {
        let mut schedule = Schedule::new(Time::ZERO);
        schedule.handle_capture(EVERY, true, Time::from_secs(50));
        let beats = [(); 10].map(|()| {
            let beat = next_capture(&schedule);
            schedule.handle_capture(EVERY, false, Time::from_secs(beat));
            beat
        });
        assert_eq!(beats, [80, 120, 160, 200, 240, 280, 320, 360, 480, 560]);
    }

    #[test]
    fn a_quiet_rank_follows_a_sender_only_when_nearly_due() {
        let follows =
            |is_busy, now| Schedule::new(Time::ZERO).follows_sender(EVERY, is_busy, Time::from_secs(now));
        assert_eq!([follows(false, 69), follows(false, 70), follows(true, 5)], [false, true, true]);
    }
}
