//! Measures how long each receipt that holds sends takes to be saved, from when its rank wrote it.
//! One that did not wake the daemon counts from when that found it.

use hdrhistogram::Histogram;
use regrow_job::Delays;
use std::collections::VecDeque;
use std::time::Duration;

/// Beyond this many groups, receipts join the last. They then seem older than they are.
const MOST_GROUPS: usize = 4096;
const FIRST_GUESS: Duration = Duration::from_millis(1);
const LONGEST_US: u64 = 3600 * 1_000_000;

/// Receipts that a rank wrote in one go.
struct Group {
    /// By [`regrow_shm::clock`].
    written: Duration,
    /// Whether they woke the daemon. Others are saved in bulk, which says nothing of what a send would wait.
    is_stamped: bool,
    count: u64,
    /// The position that they are saved with, once that is known.
    end: Option<u64>,
}

/// One rank's receipts that are being timed, oldest first.
#[derive(Default)]
pub struct Unsaved {
    stamp: Option<Duration>,
    groups: VecDeque<Group>,
    /// It moves an eighth of the way to each time, or by an eighth of itself if that is less. So a stall hardly counts.
    pub usual: Duration,
}

/// For all of a machine's ranks, since its daemon started. Each time is rounded up by a sixteenth at most.
pub struct TimeToSaved(Histogram<u64>);

impl Unsaved {
    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    /// The receipts that follow were written at this time, or just after. `None` for those that woke nobody.
    pub fn stamp(&mut self, written: Option<Duration>) {
        self.stamp = written;
        if written.is_some() {
            self.add(0);
        }
    }

    pub fn add(&mut self, count: u64) {
        self.add_written(self.stamp, count);
    }

    /// Adds receipts that never have a stamp.
    pub fn add_found(&mut self, count: u64) {
        self.add_written(None, count);
    }

    fn add_written(&mut self, stamp: Option<Duration>, count: u64) {
        let is_full = self.groups.len() >= MOST_GROUPS;
        match self.groups.back_mut() {
            Some(last)
                if is_full || last.end.is_none() && last.is_stamped.then_some(last.written) == stamp =>
            {
                (last.count, last.end) = (last.count + count, None);
            }
            _ => {
                let written = stamp.unwrap_or_else(regrow_shm::clock);
                self.groups.push_back(Group { written, is_stamped: stamp.is_some(), count, end: None });
            }
        }
    }

    /// The rank's receipts, with all that have been added here, reach `end` and are saved up to `saved`.
    pub fn settle(&mut self, end: u64, saved: u64, now: Duration, times: &mut TimeToSaved) {
        for group in self.groups.iter_mut().rev().take_while(|group| group.end.is_none()) {
            group.end = Some(end);
        }
        while let Some(group) = self.groups.pop_front_if(|group| group.end <= Some(saved)) {
            let time = now.saturating_sub(group.written);
            times.0.saturating_record_n(time.as_micros() as u64, group.count);
            let time = time.min((self.usual * 2).max(FIRST_GUESS));
            if group.is_stamped {
                self.usual = if self.usual.is_zero() { time } else { (self.usual * 7 + time) / 8 };
            }
        }
    }
}

impl TimeToSaved {
    pub fn delays(&self) -> Delays {
        Delays(self.0.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value())).collect())
    }
}

impl Default for TimeToSaved {
    fn default() -> TimeToSaved {
        TimeToSaved(Histogram::new_with_max(LONGEST_US, 1).expect("these bounds are valid"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_receipt_is_timed_from_its_own_stamp_until_its_position_is_saved() {
        let (mut unsaved, mut times, us) =
            (Unsaved::default(), TimeToSaved::default(), Duration::from_micros);
        unsaved.stamp(Some(us(100)));
        unsaved.add(1);
        unsaved.add(1);
        unsaved.settle(20, 0, us(101), &mut times);
        unsaved.stamp(Some(us(105)));
        unsaved.add(1);
        unsaved.settle(30, 19, us(106), &mut times);
        assert_eq!(times.delays(), Delays::default());
        unsaved.settle(30, 20, us(110), &mut times);
        unsaved.settle(30, 30, us(112), &mut times);
        assert_eq!(times.delays(), Delays(vec![(7, 1), (10, 2)]));
        assert!(unsaved.is_empty());
    }
}
