//! One clock as the program sees it: what it shows by its receipts, and when a live rank makes another.
//!
//! A reading at which the clock does not advance is *silent*: it has no receipt, and holds no send. Whatever the
//! rank sends next may then depend on it, and nothing says how many there were. So each receipt of a clock that
//! ticks carries a *permit* for a number of silent readings. A successor that has run out of receipts shows those
//! unmoved too, until the permit ends or it is proved that no predecessor got further.
//!
//! Programs name files by the time, and two names that came out the same would lose one file. So a silent reading still
//! *creeps* on from the one before, and after a rank has made a name its clocks show every interval for a while.
//!
//! All times are in nanoseconds.

use super::call_sites::CallSite;
use super::readings::Source;
use super::resolution;
use super::ticks::{Budget, LONGEST_TICK, Ledger, Must, Reading};
use regrow_protocol::receipt::{Call, GLANCE_BITS, is_glance};
use serde::{Deserialize, Serialize};

/// After this many readings with no send between them, a program may be waiting for the clock to advance.
const PATIENCE: u32 = 256;

/// A program is spinning after this many readings in a row, each within [`resolution::FINEST`] of the one before.
const SPINNING_AFTER: u32 = 16;

/// Replay may take more readings than its predecessor did, so it honours this many times what is permitted.
const MARGIN: u32 = 2;
const LEAST_PERMIT: u32 = 64;
const GREATEST_PERMIT: u32 = 1 << 20;
/// Readings are counted for this long, to see how many a tick may have.
const WINDOW: u64 = 1 << 26;

/// Between receipts a clock creeps on by a nanosecond for each reading, so that a program can divide by any interval.
/// Replay may take more or fewer readings between two other calls, so each such call counts as this many.
const CREEP_PER_CALL: u64 = 32;

const MICROSECOND: u64 = 1000;
const MILLISECOND: u64 = 1000 * MICROSECOND;
const SECOND: u64 = 1000 * MILLISECOND;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Creep {
    /// For each reading and each send.
    #[default]
    Nanosecond,
    /// For each reading, since that is the unit of dates. A reading waits until so much time has passed.
    Microsecond,
    /// The kernel counts processor time in microseconds, so that to creep would be to run ahead.
    Never,
}

/// A receipt's contents.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Advance {
    pub time: u64,
    /// The part of `time` that was spent in the kernel, for the clock that says so.
    pub system: u64,
    pub permit: u32,
    /// The binary logarithm of the resolution, if there is a permit.
    pub resolution: u8,
    /// How many sends the rank had begun, if there is a permit.
    pub sends: u64,
}

/// What a live rank knows at a reading.
pub struct Look {
    pub now: u64,
    /// The kernel's figures for [`Advance::time`] and [`Advance::system`], for this incarnation.
    pub measured: [u64; 2],
    pub hold: u64,
    pub waited: u64,
    /// The caller will add `zero`, and then drop what is finer than `grain`.
    pub zero: u64,
    pub grain: u64,
}

#[derive(Default)]
pub struct Clock {
    // These are the same in replay.
    latest: Advance,
    advanced_in: Call,
    shown: u64,
    sends: u64,
    sleeps: u64,
    has_slept: bool,
    readings_since_advance: u32,
    readings_since_send: u32,
    creep: Creep,
    /// The coarsest unit of this clock in which names are kept apart, and what it must show before it may be silent again.
    unit_of_names: u64,
    ticks_from: u64,

    // These matter only to a live rank.
    /// The processor time, in the program and in the kernel, that earlier incarnations used.
    carried: [u64; 2],
    read_at: u64,
    close_readings: u32,
    /// When the current window began, its readings so far, and those of the longest tick at the last window's rate.
    window_began: u64,
    readings_in_window: u64,
    readings_in_tick: u64,
    budget: Budget,
    is_ticking: bool,
    ledger: Ledger,
    has_replayed: bool,
    was_in_region: bool,
}

impl Clock {
    pub fn new(source: Source) -> Clock {
        let (creep, unit_of_names) = match source {
            Source::Calendar => (Creep::Microsecond, SECOND),
            Source::Usage => (Creep::Never, MILLISECOND),
            Source::Job | Source::Process | Source::Thread => (Creep::Nanosecond, MILLISECOND),
        };
        Clock { creep, unit_of_names, ..Clock::default() }
    }

    pub fn note_naming(&mut self) {
        self.ticks_from = self.shown + self.unit_of_names;
    }

    fn follows_naming(&self) -> bool {
        self.shown.max(self.latest.time) < self.ticks_from
    }

    /// Whether a live reading at `now` would creep further than time has gone.
    pub fn is_too_soon(&self, now: u64) -> bool {
        self.creep == Creep::Microsecond
            && self.latest.permit > 0
            && (self.read_at..self.read_at + MICROSECOND).contains(&now)
    }

    /// Every reading starts with this.
    pub fn count(&mut self, sends: u64, sleeps: u64) {
        self.has_slept = std::mem::replace(&mut self.sleeps, sleeps) != sleeps;
        let follows_send = std::mem::replace(&mut self.sends, sends) != sends;
        self.readings_since_send = if follows_send { 0 } else { self.readings_since_send.saturating_add(1) };
        self.readings_since_advance = self.readings_since_advance.saturating_add(1);
    }

    /// A long run of glances overflows into the number of an ordinary call, which replay must find in the receipts.
    pub fn may_be_silent(&self, call: Call) -> bool {
        is_glance(call) && self.is_permitted(1)
    }

    /// Whether a predecessor that got this far may have been silent. None was once this incarnation has read the true time.
    pub fn may_have_been_silent(&self, call: Call) -> bool {
        is_glance(call) && self.has_replayed && self.is_permitted(MARGIN)
    }

    fn is_permitted(&self, margin: u32) -> bool {
        !self.has_slept
            && !self.follows_naming()
            && self.readings_since_advance < margin * self.latest.permit
            && self.readings_since_send < margin * PATIENCE
    }

    /// Whether it ticks, and has not advanced at this reading.
    pub fn stands_still(&self) -> bool {
        self.latest.permit > 0 && self.readings_since_advance > 0
    }

    pub fn apply(&mut self, call: Call, advance: Advance) {
        if advance.permit > 0 {
            resolution::widen(1 << advance.resolution);
        }
        (self.latest, self.advanced_in, self.readings_since_advance) = (advance, call, 0);
    }

    pub fn note_replay(&mut self) {
        self.has_replayed = true;
    }

    /// Makes this live reading show the true time, which the program has seen in a reading that was not recorded.
    pub fn catch_up(&mut self) {
        (self.has_replayed, self.has_slept) = (true, true);
    }

    /// Makes this live reading show the interval since the last.
    pub fn show_interval(&mut self) {
        self.has_slept = true;
    }

    /// Says whether this is the first reading since some in a parallel region.
    pub fn note_region(&mut self, is_in_region: bool) -> bool {
        std::mem::replace(&mut self.was_in_region, is_in_region) && !is_in_region
    }

    /// Every reading ends with this.
    pub fn show(&mut self, call: Call) -> u64 {
        self.shown = self.unmoved(call);
        self.shown
    }

    pub fn system(&self) -> u64 {
        self.latest.system
    }

    fn unmoved(&self, call: Call) -> u64 {
        let place =
            |call: Call| call / (GLANCE_BITS + 1) * CREEP_PER_CALL + (call & GLANCE_BITS).min(CREEP_PER_CALL);
        let creep = match self.creep {
            _ if self.latest.permit == 0 => 0,
            Creep::Nanosecond => {
                (place(call) + self.sends).saturating_sub(place(self.advanced_in) + self.latest.sends)
            }
            Creep::Microsecond => u64::from(self.readings_since_advance) * MICROSECOND,
            Creep::Never => 0,
        };
        self.shown.max(self.latest.time + creep)
    }

    /// Whether a live reading advances the clock. `site` is told whether the clock has only now begun to tick.
    pub fn decide(&mut self, call: Call, look: Look, site: impl FnOnce(bool) -> CallSite) -> Option<Advance> {
        let Look { now, hold, zero, .. } = look;
        if std::mem::take(&mut self.has_replayed) {
            // No site is owed the time that recovery took, so the first interval has all of it.
            self.shown = self.shown.max(self.latest.time);
            self.ledger.restart(self.shown);
        }
        self.count_in_window(now);
        let [truth, system] = self.carry(look.measured);
        let unmoved = self.unmoved(call);
        let is_ticking = self.budget.is_spent(now, self.readings_since_send == 0, hold);
        let is_patient = self.readings_since_send < PATIENCE;

        let finest = resolution::FINEST.as_nanos() as u64;
        let is_close = now.saturating_sub(std::mem::replace(&mut self.read_at, now)) < finest;
        self.close_readings = if is_close { self.close_readings.saturating_add(1) } else { 0 };
        let grain = look.grain.max(if self.close_readings < SPINNING_AFTER { 1 } else { finest });
        let grains = |time: u64| (zero + time) / grain;
        let needs_permit = is_ticking && is_patient && !self.may_be_silent(call);
        let would_not_show = grains(self.shown + truth - self.ledger.truth()) == grains(self.shown);
        if would_not_show && unmoved <= truth && !needs_permit && !self.has_slept {
            return None;
        }

        let has_begun = !std::mem::replace(&mut self.is_ticking, is_ticking);
        // It widens only when the receipt is applied, since replay must report the same.
        let resolution = if is_ticking { resolution::if_widened(self.ledger.resolution_wanted()) } else { 0 };
        let site = if is_ticking { site(has_begun) } else { CallSite::default() };
        let time = self.ledger.advance(Reading {
            now,
            truth,
            shown: self.shown,
            unmoved,
            site: site.key,
            variant: site.variant,
            sends: self.sends,
            hold,
            waited: look.waited,
            resolution: resolution::current(),
            must: match () {
                () if is_ticking && self.follows_naming() => Must::Both,
                () if !is_ticking || site.is_new || self.has_slept => Must::Interval,
                () if !self.may_be_silent(call) => Must::Debt,
                () => Must::Nothing,
            },
        })?;

        // The kernel's part of what is shown is its part of what was owed.
        let (paid, owed) = (u128::from(time - self.shown), u128::from(truth - self.shown).max(1));
        let system = self.latest.system + (u128::from(system - self.latest.system) * paid / owed) as u64;
        // A successor's clock stands still for the whole permit, so that must shrink when readings become rare.
        let used = self.readings_since_advance.saturating_mul(2);
        let needed = (2 * self.readings_in_tick).try_into().unwrap_or(u32::MAX);
        let is_used_up = self.readings_since_advance >= self.latest.permit;
        let permit = if is_used_up { used } else { self.latest.permit.max(used).min(needed) };
        Some(Advance {
            time,
            system,
            permit: if is_ticking { permit.clamp(LEAST_PERMIT, GREATEST_PERMIT) } else { 0 },
            resolution: resolution.max(1).ilog2() as u8,
            sends: if is_ticking { self.sends } else { 0 },
        })
    }

    fn count_in_window(&mut self, now: u64) {
        self.readings_in_window += 1;
        let elapsed = now.saturating_sub(self.window_began);
        let in_tick = self.readings_in_window * LONGEST_TICK / elapsed.clamp(WINDOW, LONGEST_TICK);
        self.readings_in_tick = if elapsed < WINDOW { self.readings_in_tick.max(in_tick) } else { in_tick };
        if elapsed >= WINDOW {
            (self.window_began, self.readings_in_window) = (now, 0);
        }
    }

    /// Processor time starts again from zero in each incarnation, and the clock goes on from where it was.
    fn carry(&mut self, [time, system]: [u64; 2]) -> [u64; 2] {
        let [user_carried, system_carried] = &mut self.carried;
        *system_carried = self.latest.system.saturating_sub(system).max(*system_carried);
        let (user, system) = (time - system, system + *system_carried);
        let least = (self.shown - self.latest.system).max(self.ledger.truth().saturating_sub(system));
        *user_carried = least.saturating_sub(user).max(*user_carried);
        [user + *user_carried + system, system]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first reading after a send and a wait. Says whether it made a receipt.
    fn read(clock: &mut Clock, step: u64, now: u64, hold: u64) -> bool {
        let call = step * (GLANCE_BITS + 1) + 1;
        clock.count(step, 0);
        let look = Look { now, measured: [now, 0], hold, waited: 0, zero: 0, grain: 0 };
        let advance = clock.decide(call, look, |_| CallSite::default());
        advance.inspect(|&advance| clock.apply(call, advance));
        clock.show(call);
        advance.is_some()
    }

    /// One that has ticked for 10,000 steps of 100 us.
    fn ticking() -> Clock {
        let mut clock = Clock::new(Source::Job);
        (1..=10_000).for_each(|step| _ = read(&mut clock, step, step * 100 * MICROSECOND, 100 * MICROSECOND));
        clock
    }

    /// `MPI_Wtick` may be called after any reading, and replay learns of a wider resolution only from a receipt.
    #[test]
    fn the_resolution_does_not_widen_at_a_silent_reading() {
        let (mut clock, first) = (ticking(), resolution::current());
        for step in 10_001..60_000 {
            let before = resolution::current();
            let has_receipt = read(&mut clock, step, step * 100 * MICROSECOND, 2 * MILLISECOND);
            assert!(has_receipt || resolution::current() == before, "no receipt says so, in step {step}");
        }
        assert!(resolution::current() > first);
    }

    #[test]
    fn the_permit_shrinks_soon_after_readings_have_become_rare() {
        let mut clock = ticking();
        assert!(clock.latest.permit > 4 * LEAST_PERMIT);
        (1..=20).for_each(|step| {
            _ = read(&mut clock, 10_000 + step, SECOND + step * 9 * MILLISECOND, 100 * MICROSECOND)
        });
        assert!(clock.latest.permit <= 2 * LEAST_PERMIT, "{}", clock.latest.permit);
    }

    /// A known issue, with `--clock-slack`. The successor has only the permit of the fast phase, and its readings now come a second apart.
    #[test]
    #[should_panic(expected = "it stands still")]
    fn a_clock_goes_on_in_a_successor_whose_predecessor_died_just_as_readings_became_rare() {
        let mut clock = ticking();
        clock.note_replay();
        let is_still = |step: u64| {
            clock.count(step, 0);
            clock.may_have_been_silent(step * (GLANCE_BITS + 1) + 1)
        };
        assert!(!(10_001..10_100).all(is_still), "it stands still for a hundred seconds");
    }

    /// Such a glance has the number of an ordinary call, so the next successor needs its receipt.
    #[test]
    fn a_successor_is_not_silent_at_a_glance_that_has_overflowed() {
        let (mut clock, overflowed) = (ticking(), 10_001 * (GLANCE_BITS + 1));
        clock.note_replay();
        assert!(clock.may_have_been_silent(overflowed - 1) && !clock.may_have_been_silent(overflowed));
    }
}
