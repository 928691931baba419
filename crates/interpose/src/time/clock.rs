//! One clock as the program sees it: what it shows by its receipts, and when a live rank makes another.
//!
//! Every reading that shows a new time is a receipt. All times are in nanoseconds.

use super::RESOLUTION;

/// A program is spinning after this many readings in a row, each within [`RESOLUTION`] of the one before.
const SPINNING_AFTER: u32 = 16;

/// A receipt's contents.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Advance {
    pub time: u64,
    /// The part of `time` that was spent in the kernel, for the clock that says so.
    pub system: u64,
}

/// What a live rank knows at a reading.
pub struct Look {
    pub now: u64,
    /// The kernel's figures for [`Advance::time`] and [`Advance::system`], for this incarnation.
    pub measured: [u64; 2],
    /// The caller will add `zero`, and then drop what is finer than `grain`.
    pub zero: u64,
    pub grain: u64,
    /// The reading needs a receipt even if the caller would see no change.
    pub must_advance: bool,
}

#[derive(Default)]
pub struct Clock {
    // These are the same in replay.
    latest: Advance,
    sleeps: u64,
    was_in_region: bool,

    // These matter only to a live rank.
    /// The processor time, in the program and in the kernel, that earlier incarnations used.
    carried: [u64; 2],
    read_at: u64,
    close_readings: u32,
}

impl Clock {
    /// Says whether this is the first reading since a sleep.
    pub fn note_sleeps(&mut self, sleeps: u64) -> bool {
        std::mem::replace(&mut self.sleeps, sleeps) != sleeps
    }

    /// Says whether this is the first reading since some in a parallel region.
    pub fn note_region(&mut self, is_in_region: bool) -> bool {
        std::mem::replace(&mut self.was_in_region, is_in_region) && !is_in_region
    }

    pub fn apply(&mut self, advance: Advance) {
        if advance.time >= self.latest.time {
            self.latest = advance;
        }
    }

    pub fn shown(&self) -> Advance {
        self.latest
    }

    /// Whether a live reading advances the clock.
    pub fn decide(&mut self, look: Look) -> Option<Advance> {
        let [time, system] = self.carry(look.measured);
        let finest = RESOLUTION.as_nanos() as u64;
        let is_close = look.now.saturating_sub(std::mem::replace(&mut self.read_at, look.now)) < finest;
        self.close_readings = if is_close { self.close_readings.saturating_add(1) } else { 0 };
        let grain = look.grain.max(if self.close_readings < SPINNING_AFTER { 1 } else { finest });
        let grains = |time: u64| (look.zero + time) / grain;
        (look.must_advance || grains(time) != grains(self.latest.time)).then_some(Advance { time, system })
    }

    /// Processor time starts again from zero in each incarnation, and the clock goes on from where it was.
    fn carry(&mut self, [time, system]: [u64; 2]) -> [u64; 2] {
        let [user_carried, system_carried] = &mut self.carried;
        *system_carried = self.latest.system.saturating_sub(system).max(*system_carried);
        let (user, system) = (time - system, system + *system_carried);
        *user_carried = (self.latest.time - self.latest.system).saturating_sub(user).max(*user_carried);
        [user + *user_carried + system, system]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(clock: &mut Clock, now: u64, measured: [u64; 2]) -> Option<[u64; 2]> {
        let advance = clock.decide(Look { now, measured, zero: 0, grain: 0, must_advance: false })?;
        clock.apply(advance);
        Some([clock.shown().time, clock.shown().system])
    }

    #[test]
    fn every_reading_of_a_fast_loop_is_exact() {
        let mut clock = Clock::default();
        for now in (1..100_000).map(|step| step * 1001) {
            assert_eq!(read(&mut clock, now, [now, 0]), Some([now, 0]));
        }
    }

    #[test]
    fn a_spin_makes_a_receipt_in_each_microsecond() {
        let mut clock = Clock::default();
        let receipts = (1..=10_000).filter_map(|step| read(&mut clock, step * 50, [step * 50, 0])).count();
        assert!((500..500 + SPINNING_AFTER as usize).contains(&receipts), "{receipts}");
    }

    #[test]
    fn a_successors_processor_time_goes_on_from_the_last_receipt() {
        let mut clock = Clock::default();
        clock.apply(Advance { time: 9000, system: 2000 });
        assert_eq!(read(&mut clock, 10_000, [300, 100]), None);
        assert_eq!(read(&mut clock, 20_000, [800, 200]), Some([9500, 2100]));
    }
}
