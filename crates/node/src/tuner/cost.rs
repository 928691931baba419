//! Measures the time that a machine's ranks lose to one checkpoint.
//!
//! The pause is only part of it: storing the checkpoint takes cores and links from the program, and other machines' shares
//! may still arrive when this one's are stored. So the rate of deliveries until a little after that is compared with the rate
//! since the checkpoint before. A program's pace varies, and the machine with the lowest figure sets its neighbours' interval,
//! so the figure is never less than the time for which the ranks are known to have been without their cores.

use regrow_job::tuning::Sample;
use regrow_protocol::Time;
use std::collections::VecDeque;
use std::time::Duration;

/// The slow steps after a checkpoint are counted for this part of its length.
const AFTERMATH: u32 = 4;
/// A capture is stored only once its receivers have said what they have.
const LONGEST_GAP: Duration = Duration::from_millis(250);
const SAMPLES: usize = 5;

/// A machine's totals at one moment.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    pub at: Time,
    pub deliveries: u64,
    /// How long the average rank has been paused for captures.
    pub paused: Duration,
    /// How long the daemon has had the average rank's core.
    pub displaced: Duration,
}

#[derive(Default)]
pub struct CostMeter {
    calm_since: Option<Progress>,
    last: Option<Progress>,
    /// The last reading before the checkpoint that is under way, and the last moment at which it was seen to be.
    busy: Option<(Progress, Time)>,
    has_stored: bool,
}

impl CostMeter {
    /// Gives the cost soon after a checkpoint has become durable.
    pub fn read(&mut self, now: Progress, is_storing: bool) -> Option<Sample> {
        let last = self.last.replace(now)?;
        // A small checkpoint can be captured and stored between two readings. Only its pause shows it then.
        // A large one pauses for many readings before anything is stored.
        let is_busy = is_storing || last.paused < now.paused;
        let Some((began, seen)) = &mut self.busy else {
            (self.busy, self.has_stored) = (is_busy.then_some((last, now.at)), is_storing);
            self.calm_since = self.calm_since.or((!is_busy).then_some(last));
            return None;
        };
        let length = *seen - began.at;
        let aftermath = if self.has_stored { length / AFTERMATH } else { LONGEST_GAP };
        let is_another = self.has_stored && *seen < last.at;
        if is_busy && !is_another {
            (*seen, self.has_stored) = (now.at, self.has_stored || is_storing);
            return None;
        } else if !is_busy && now.at < *seen + aftermath {
            return None;
        }
        // The next one may cut the aftermath short.
        let (began, end) = (*began, if is_busy { last } else { now });
        (self.busy, self.has_stored) = (is_busy.then_some((last, now.at)), is_storing);
        self.calm_since.replace(end).map(|before| Sample { cost: cost(before, began, end), length })
    }
}

fn cost(before: Progress, began: Progress, end: Progress) -> Duration {
    let (calm, busy) = (began.at - before.at, end.at - began.at);
    // Checkpoints that follow each other leave nothing to compare with, and are too frequent in any case.
    if calm <= busy / 8 {
        return busy;
    }
    let ratio = busy.div_duration_f64(calm);
    let (expected, made) =
        ((began.deliveries - before.deliveries) as f64 * ratio, (end.deliveries - began.deliveries) as f64);
    let lost = if made < expected { busy.mul_f64(1.0 - made / expected) } else { Duration::ZERO };
    let usual = began.displaced.saturating_sub(before.displaced).mul_f64(ratio);
    let displaced = end.displaced.saturating_sub(began.displaced + usual);
    lost.max(end.paused.saturating_sub(began.paused) + displaced).min(busy)
}

/// The costs of the latest checkpoints.
#[derive(Default)]
pub struct Costs(VecDeque<Sample>);

impl Costs {
    pub fn add(&mut self, sample: Sample) {
        self.0.push_front(sample);
        self.0.truncate(SAMPLES);
    }

    /// The lower medians. The first checkpoint takes new pages, and costs about twice as much as later ones.
    pub fn usual(&self) -> Option<Sample> {
        let median = |part: fn(&Sample) -> Duration| {
            let mut parts = Vec::from_iter(self.0.iter().map(part));
            parts.sort();
            parts.get(parts.len().checked_sub(1)? / 2).copied()
        };
        let excess = if self.0.len() == 1 { 2 } else { 1 };
        Some(Sample { cost: median(|it| it.cost)? / excess, length: median(|it| it.length)? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Some tenths of a second, and what each adds: deliveries, and ms of pause and of the daemon's work. Then whether it is storing.
    type Stretch = (u64, u64, u64, u64, bool);

    const CALM: Stretch = (100, 100, 0, 1, false);

    fn costs_ms(stretches: &[Stretch]) -> Vec<u128> {
        let (mut meter, mut now, ms) = (CostMeter::default(), Progress::default(), Duration::from_millis);
        let readings = stretches.iter().flat_map(|&stretch| (0..stretch.0).map(move |_| stretch));
        let costs = readings.filter_map(|(_, deliveries, paused, displaced, is_storing)| {
            (now.at, now.deliveries) = (now.at + ms(100), now.deliveries + deliveries);
            (now.paused, now.displaced) = (now.paused + ms(paused), now.displaced + ms(displaced));
            meter.read(now, is_storing)
        });
        costs.map(|it| (it.cost + Duration::from_micros(500)).as_millis()).collect()
    }

    #[test]
    fn a_checkpoint_between_two_readings_is_measured_by_its_pause() {
        let silent = (100, 0, 0, 0, false);
        assert_eq!(costs_ms(&[silent, (1, 0, 2, 0, false), silent]), [2]);
    }

    #[test]
    fn a_pause_of_many_readings_and_the_storing_after_it_are_one_cost() {
        let (pause, gap) = ((9, 0, 100, 1, false), (1, 100, 0, 1, false));
        assert_eq!(costs_ms(&[CALM, pause, gap, (30, 60, 0, 1, true), CALM]), [2100]);
    }

    #[test]
    fn a_checkpoint_costs_its_pause_and_the_progress_that_was_lost_while_it_was_stored() {
        let cost = |made| costs_ms(&[CALM, (1, 0, 100, 1, false), (40, made, 0, 1, true), CALM])[0];
        assert_eq!([100, 225, 75, 0].map(cost), [100, 100, 1100, 4100]);
    }

    #[test]
    fn slow_steps_after_the_machines_own_checkpoints_are_stored_count_too() {
        assert_eq!(costs_ms(&[CALM, (40, 50, 0, 1, true), (8, 50, 0, 1, false), CALM]), [2400]);
    }

    #[test]
    fn a_program_that_happens_to_speed_up_still_loses_the_time_for_which_the_daemon_had_its_cores() {
        assert_eq!(costs_ms(&[CALM, (1, 0, 40, 1, false), (10, 300, 0, 31, true), CALM]), [340]);
    }

    #[test]
    fn checkpoints_that_follow_each_other_cost_their_whole_length() {
        let (storing, gap) = ((40, 100, 0, 1, true), (1, 100, 0, 1, false));
        assert_eq!(costs_ms(&[CALM, storing, gap, storing, gap, storing]), [0, 4100]);
    }

    #[test]
    fn one_odd_checkpoint_does_not_move_the_usual_cost() {
        let mut costs = Costs::default();
        let usual = [900, 300, 310, 5, 290, 4000].map(|ms| {
            costs.add(Sample { cost: Duration::from_millis(ms), length: Duration::ZERO });
            costs.usual().unwrap().cost.as_millis()
        });
        assert_eq!(usual, [450, 300, 310, 300, 300, 300]);
    }
}
