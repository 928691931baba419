//! One clock as the program sees it: what it shows by its receipts, and when a live rank makes another.
//!
//! Every reading that shows a new time is a receipt. All times are in nanoseconds.

use super::RESOLUTION;
use super::readings::Glance;
use regrow_protocol::receipt::Call;

/// A program is spinning after this many readings in a row, each within [`RESOLUTION`] of the one before.
const SPINNING_AFTER: u32 = 16;

/// A receipt's contents.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Advance {
    pub time: u64,
    /// The part of `time` that was spent in the kernel, for the clock that says so.
    pub system: u64,
}

impl Advance {
    /// The time in the program and in the kernel.
    fn parts(self) -> [u64; 2] {
        [self.time - self.system, self.system]
    }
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

/// A reading in a parallel region. The pairs are as in [`Advance::parts`].
#[derive(Clone, Copy)]
struct InRegion {
    /// The latest call that was no glance.
    call: Call,
    measured: [u64; 2],
    /// How far the readings that replay has added have taken the clock beyond the record.
    lead: [u64; 2],
}

#[derive(Default)]
pub struct Clock {
    // These are the same in replay.
    latest: Advance,
    sleeps: u64,
    was_in_region: bool,

    /// The latest reading. Only in a parallel region can it differ from `latest`.
    shown: Advance,
    in_region: Option<InRegion>,
    /// `latest` is the reading that follows the region.
    is_overrun: bool,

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

    pub fn note_overrun(&mut self) {
        self.is_overrun = true;
    }

    pub fn shown(&self) -> Advance {
        self.shown
    }

    /// Ends a reading that is live, or outside parallel regions.
    pub fn show(&mut self) {
        (self.shown, self.in_region, self.is_overrun) = (self.latest, None, false);
    }

    /// Ends any other. The clock runs through readings that replay adds, and keeps that lead until the next call at least.
    /// It stops at the reading that follows the region, if that is known.
    pub(super) fn show_in_region(&mut self, glance: Glance, call: Call, [time, system]: [u64; 2]) {
        let (measured, recorded) = (Advance { time, system }.parts(), self.latest.parts());
        let (shown, before) = (self.shown.parts(), self.in_region);
        let before = before.unwrap_or(InRegion { call, measured, lead: [0; 2] });
        let wanted = [0, 1].map(|it| match glance {
            Glance::Added => shown[it] + measured[it].saturating_sub(before.measured[it]),
            _ if before.call == call => shown[it].max(recorded[it] + before.lead[it]),
            _ => shown[it].max(recorded[it]),
        });
        self.is_overrun &= glance == Glance::Added;
        let most = if self.is_overrun { recorded } else { wanted };
        let parts @ [user, system] = [0, 1].map(|it| wanted[it].min(most[it]).max(shown[it]));
        let lead = [0, 1].map(|it| parts[it].saturating_sub(recorded[it]));
        self.shown = Advance { time: user + system, system };
        self.in_region = Some(InRegion { call, measured, lead });
    }

    /// For processor time. If the next reading is live, it counts the work since the one that was just shown.
    pub(super) fn go_on_from(&mut self, [time, system]: [u64; 2]) {
        let (shown, measured) = (self.shown.parts(), Advance { time, system }.parts());
        self.carried = [0, 1].map(|it| shown[it].saturating_sub(measured[it]));
    }

    /// For processor time. The work from the last reading to the capture counts too.
    pub(super) fn note_restore(&mut self, captured: [u64; 2], measured: [u64; 2]) {
        let [captured, measured] =
            [captured, measured].map(|[time, system]| Advance { time, system }.parts());
        self.carried = [0, 1].map(|it| (self.carried[it] + captured[it]).saturating_sub(measured[it]));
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
        let [least_user, least_system] = [0, 1].map(|it| self.latest.parts()[it].max(self.shown.parts()[it]));
        *system_carried = least_system.saturating_sub(system).max(*system_carried);
        let (user, system) = (time - system, system + *system_carried);
        *user_carried = least_user.saturating_sub(user).max(*user_carried);
        [user + *user_carried + system, system]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(clock: &mut Clock, now: u64, measured: [u64; 2]) -> Option<[u64; 2]> {
        let advance = clock.decide(Look { now, measured, zero: 0, grain: 0, must_advance: false })?;
        clock.apply(advance);
        clock.show();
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
    fn a_region_keeps_the_lengths_of_added_and_recorded_intervals_and_later_ones_are_as_recorded() {
        let mut clock = Clock::default();
        let mut read = |glance, call, time, now| {
            clock.apply(Advance { time, system: 0 });
            clock.show_in_region(glance, call, [now, 0]);
            clock.shown().time
        };
        assert_eq!(read(Glance::Replayed, 1, 100, 9000), 100);
        assert_eq!(read(Glance::Added, 1, 100, 9050), 150);
        assert_eq!(read(Glance::Replayed, 2, 120, 9060), 150);
        assert_eq!(read(Glance::Replayed, 2, 127, 9070), 157);
        assert_eq!(read(Glance::Replayed, 3, 200, 9080), 200);
    }

    #[test]
    fn added_readings_stop_at_the_one_after_the_region() {
        let mut clock = Clock::default();
        clock.apply(Advance { time: 100, system: 0 });
        clock.show_in_region(Glance::Replayed, 1, [9000, 0]);
        clock.apply(Advance { time: 130, system: 0 });
        clock.note_overrun();
        let mut add = |now| {
            clock.show_in_region(Glance::Added, 1, [now, 0]);
            clock.shown().time
        };
        assert_eq!([add(9020), add(9050), add(9060)], [120, 130, 130]);
    }

    #[test]
    fn a_successors_processor_time_goes_on_from_the_last_receipt() {
        let mut clock = Clock::default();
        clock.apply(Advance { time: 9000, system: 2000 });
        assert_eq!(read(&mut clock, 10_000, [300, 100]), None);
        assert_eq!(read(&mut clock, 20_000, [800, 200]), Some([9500, 2100]));
    }

    #[test]
    fn a_block_in_which_replay_ends_is_shown_the_processor_time_that_it_took() {
        let mut clock = Clock::default();
        clock.apply(Advance { time: 900, system: 0 });
        clock.show_in_region(Glance::Replayed, 1, [100, 0]);
        clock.go_on_from([100, 0]);
        let look = Look { now: 0, measured: [150, 0], zero: 0, grain: 1, must_advance: true };
        assert_eq!(clock.decide(look), Some(Advance { time: 950, system: 0 }));
    }
}
