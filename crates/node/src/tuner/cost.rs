//! Measures the time that a machine's ranks lose to one checkpoint.
//!
//! The pause is only part of it: storing the checkpoint takes cores and links from the program. So the rate of deliveries
//! meanwhile is compared with the rate since the checkpoint before.

use regrow_protocol::Time;
use std::time::Duration;

/// A machine's totals at one moment.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    pub at: Time,
    pub deliveries: u64,
    /// How long the average rank has been paused for captures.
    pub paused: Duration,
}

#[derive(Default)]
pub struct CostMeter {
    calm_since: Option<Progress>,
    storing_since: Option<Progress>,
    paused: Option<Duration>,
}

impl CostMeter {
    /// Gives the cost when a checkpoint has just become durable.
    pub fn read(&mut self, now: Progress, is_storing: bool) -> Option<Duration> {
        // A small checkpoint can be captured and stored between two readings. Only its pause shows it then.
        // A large one pauses for many readings before anything is stored.
        let has_paused = self.paused.replace(now.paused).is_some_and(|before| before < now.paused);
        if is_storing || has_paused {
            self.storing_since.get_or_insert(now);
            return None;
        }
        let began = self.storing_since.take();
        if began.is_none() && self.calm_since.is_some() {
            return None;
        }
        let (before, began) = self.calm_since.replace(now).zip(began)?;
        let (calm, storing) = (began.at - before.at, now.at - began.at);
        let expected = (began.deliveries - before.deliveries) as f64 * storing.div_duration_f64(calm);
        let lost = match (now.deliveries - began.deliveries) as f64 {
            // Checkpoints that follow each other leave nothing to compare with, and are too frequent in any case.
            _ if calm <= storing / 8 => storing,
            made if made < expected => storing.mul_f64(1.0 - made / expected),
            _ => Duration::ZERO,
        };
        // The deliveries that were lost include those of the pause, from its first reading on.
        let (early, late) =
            (began.paused.saturating_sub(before.paused), now.paused.saturating_sub(began.paused));
        Some((early + lost.max(late)).min(calm + storing))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpoint_between_two_readings_is_measured_by_its_pause() {
        let (mut meter, ms) = (CostMeter::default(), Duration::from_millis);
        let readings = [(0, 0), (29_990, 0), (30_000, 2), (30_010, 2), (30_020, 2)];
        let costs = readings.into_iter().filter_map(|(at, paused)| {
            meter.read(Progress { at: ms(at), deliveries: 0, paused: ms(paused) }, false)
        });
        assert_eq!(Vec::from_iter(costs), [ms(2)]);
    }

    #[test]
    fn a_pause_of_many_readings_and_the_storing_after_it_are_one_cost() {
        let (mut meter, ms) = (CostMeter::default(), Duration::from_millis);
        let mut read = |at, deliveries, paused, is_storing| {
            meter.read(Progress { at: ms(at), deliveries, paused: ms(paused) }, is_storing)
        };
        assert_eq!(read(0, 0, 0, false), None);
        for paused in (100..=900).step_by(100) {
            assert_eq!(read(31_900 + paused, 3200, paused, false), None);
        }
        assert_eq!(read(33_000, 3200, 900, true), None);
        assert_eq!(read(36_000, 3400, 900, false), Some(ms(2100)));
    }

    /// The cost in ms of a pause of 100 ms and 4 s of storing, given the deliveries in the time before and meanwhile.
    fn cost(calm_s: u64, before: u64, meanwhile: u64) -> u128 {
        let mut meter = CostMeter::default();
        let mut read = |s, deliveries, paused, is_storing| {
            let (at, paused) = (Time::from_secs(s), Duration::from_millis(paused));
            meter.read(Progress { at, deliveries, paused }, is_storing)
        };
        assert!(read(0, 0, 0, false).is_none() && read(calm_s, before, 100, true).is_none());
        read(calm_s + 4, before + meanwhile, 100, false).unwrap().as_millis()
    }

    #[test]
    fn a_checkpoint_costs_its_pause_and_the_progress_that_was_lost_while_it_was_stored() {
        assert_eq!([400, 900, 300, 0].map(|made| cost(30, 3000, made)), [100, 100, 1100, 4100]);
        assert_eq!(cost(30, 0, 0), 100);
        assert_eq!(cost(0, 0, 400), 4000);
    }
}
