//! How long a poll holds out for its forecast success, in a program that has only been polling to wait.
//!
//! While polls hold out, nothing shows what the program would do if one missed, and it may have begun to work between them.
//! So a poll is free to wait only for as long as the correction would take. Longer waits draw on a credit, which is
//! what the program's loops have saved or could have. When that is spent a poll misses, and an idle loop renews it.

use std::time::Duration;

/// A program works between its polls if over one in eight of the gaps there is longer than this. Their mean would
/// also count each time that it lost its core.
const WORK: Duration = Duration::from_micros(1);
/// In the time that a correction takes: the most credit, and the longest that one poll waits.
const MOST_CREDIT: u32 = 1024;
const MOST_PATIENCE: u32 = 32;
/// However slow the loggers are, a poll returns within this.
const LONGEST_POLL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct PollPatience {
    /// Successes that were waited for since the program last worked between polls.
    earned: u32,
    credit: Duration,
    /// When the pending poll began to draw on the credit, and its deadline.
    hold_out: Option<(Duration, Duration)>,
    /// In a loop: when the latest poll returned, and how many of the gaps between polls were short and long.
    missed_at: Option<Duration>,
    gaps: [u64; 2],
}

impl PollPatience {
    #[inline]
    pub fn begin_poll(&mut self) {
        if let Some(missed_at) = self.missed_at {
            self.gaps[usize::from(regrow_shm::clock() > missed_at + WORK)] += 1;
        }
    }

    /// Whether the program worked between the polls of the loop that has just ended, if one has.
    #[inline]
    pub fn take_verdict(&mut self) -> bool {
        let [short, long] = std::mem::take(&mut self.gaps);
        7 * long > short
    }

    pub fn deadline(&mut self, correction: Duration) -> Duration {
        let patience = (correction + self.credit).min(correction * MOST_PATIENCE).min(LONGEST_POLL);
        let now = regrow_shm::clock();
        self.hold_out.get_or_insert((now + correction, now + patience)).1
    }

    /// `is_only_waiting` is the engine's verdict on the program's latest loops.
    #[inline]
    pub fn end_poll(&mut self, has_missed: bool, is_only_waiting: bool, correction: Duration) {
        let hold_out = self.hold_out.take();
        if let Some((free_until, _)) = hold_out {
            self.credit = self.credit.saturating_sub(regrow_shm::clock().saturating_sub(free_until));
        }
        let was_in_loop =
            std::mem::replace(&mut self.missed_at, has_missed.then(regrow_shm::clock)).is_some();
        if !is_only_waiting {
            (self.earned, self.credit) = (0, Duration::ZERO);
        } else if !has_missed && (was_in_loop || hold_out.is_some()) {
            self.earned = MOST_CREDIT.min(self.earned + 1);
            if was_in_loop {
                self.credit = correction * self.earned;
            }
        }
    }
}
