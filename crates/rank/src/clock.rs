//! The clock behind `MPI_Wtime`. Each reading that differs from the last is a receipt.

use std::time::Duration;

/// Readings closer together than this are a program spinning on the clock.
const SPINNING: Duration = Duration::from_micros(2);
/// After this many of those in a row, the clock moves only in steps of `COARSE`.
const TOLERATED: u32 = 16;
const COARSE: Duration = Duration::from_micros(20);

pub struct Clock {
    /// The calendar time at which the job was created, and the clock showed zero.
    zero: Duration,
    /// What the program was last told.
    shown: Duration,
    /// When this process first read its machine's clock, and what it showed the program then.
    anchor: Option<(Duration, Duration)>,
    last_read: Duration,
    streak: u32,
}

impl Clock {
    pub fn new(zero: Option<Duration>) -> Clock {
        let zero = zero.unwrap_or_else(calendar);
        Clock { zero, shown: Duration::ZERO, anchor: None, last_read: Duration::ZERO, streak: 0 }
    }

    pub fn shown(&self) -> Duration {
        self.shown
    }

    pub fn show(&mut self, time: Duration) {
        self.shown = time;
    }

    /// The machine's clock is another's now.
    pub fn moved(&mut self) {
        self.anchor = None;
    }

    /// The time to show next, or `None` if the last will do.
    pub fn read(&mut self) -> Option<Duration> {
        let now = regrow_shm::clock();
        // The calendar is all that machines have in common, and it may be wrong by a little.
        let (since, start) =
            *self.anchor.get_or_insert_with(|| (now, calendar().saturating_sub(self.zero).max(self.shown)));
        let time = start + (now - since);
        self.streak =
            if now.saturating_sub(self.last_read) < SPINNING { self.streak.saturating_add(1) } else { 0 };
        self.last_read = now;
        (self.streak < TOLERATED || time >= self.shown + COARSE).then_some(time)
    }
}

fn calendar() -> Duration {
    let now = rustix::time::clock_gettime(rustix::time::ClockId::Realtime);
    Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}
