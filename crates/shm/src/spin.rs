//! Decides how long a waiting rank keeps looking before it sleeps.
//!
//! Being woken delays a rank, and all that wait for it. But one that only looks keeps the scheduler from seeing where there is
//! room, which is dear if other work needs the cores: a network that runs in software, a checkpoint, or another job. Such
//! work shows as gaps between a rank's looks.

use std::time::Duration;

/// After one in this many parts of its spin, a waiting rank offers its core to others between looks.
const KEEPS_CORE: u32 = 100;
/// A longer time between two looks means that something else has had the core.
const GAP: Duration = Duration::from_micros(15);
/// The cores are crowded if gaps take one in this many parts of so much spinning. One gap alone never shows that.
const CROWDED: u32 = 40;
const SAMPLE: Duration = Duration::from_millis(30);
/// That must be so this often in a row.
const SAMPLES: u32 = 2;
/// Shorter waits are always worth spinning for. This is several times what it costs to be woken.
const LONG_WAIT: Duration = Duration::from_micros(150);
/// For this long a rank then spins only while it keeps its core. That doubles while the cores stay crowded.
const RESPITE: std::ops::Range<Duration> = Duration::from_millis(256)..Duration::from_millis(2048);
/// Ranks that sleep and wake crowd those that spin. So all end their respites together, at a multiple of that time on the
/// machine's clock, and then give the scheduler this long to spread them out.
const GRACE: Duration = Duration::from_millis(150);
const SHORTEST_SPIN: Duration = Duration::from_micros(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pause {
    Spin,
    Yield,
    Sleep,
}

#[derive(Default)]
pub struct Spin {
    looked: Duration,
    waits: u32,
    spun: Duration,
    lost: Duration,
    crowded_samples: u32,
    respite: Duration,
    crowded_until: Duration,
}

impl Spin {
    /// What to do after a look in vain at `now`, in a wait that `began` then and may spin for `most`.
    #[inline]
    pub fn pause(&mut self, began: Duration, now: Duration, most: Duration) -> Pause {
        let waited = now.saturating_sub(began);
        let is_new_wait = self.looked < began;
        let gap = now.saturating_sub(std::mem::replace(&mut self.looked, now).max(began));
        let is_crowded = now < self.crowded_until;
        if waited.saturating_sub(gap) < most && now >= self.crowded_until + GRACE {
            self.waits += u32::from(is_new_wait);
            self.note(gap, now);
        }
        if waited >= if is_crowded { most.min(SHORTEST_SPIN) } else { most } {
            Pause::Sleep
        } else if waited < most / KEEPS_CORE && !is_crowded {
            Pause::Spin
        } else {
            Pause::Yield
        }
    }

    /// The look that ended at `now` had work to do, so its length says nothing about the cores.
    #[inline]
    pub fn note_work(&mut self, began: Duration, now: Duration) {
        self.waits += u32::from(self.looked < began && now >= self.crowded_until + GRACE);
        self.looked = now;
    }

    #[inline]
    fn note(&mut self, gap: Duration, now: Duration) {
        let gap = gap.min(SAMPLE / CROWDED / 3);
        self.spun += gap;
        self.lost += if gap >= GAP { gap } else { Duration::ZERO };
        if self.spun >= SAMPLE {
            self.crowded_samples += 1;
            if self.lost < self.spun / CROWDED || self.spun < LONG_WAIT * self.waits {
                (self.crowded_samples, self.respite) = (0, self.respite / 2);
            } else if self.crowded_samples == SAMPLES {
                self.crowded_samples = 0;
                self.respite = (self.respite * 2).clamp(RESPITE.start, RESPITE.end);
                let end = (now.as_millis() + 1).next_multiple_of(self.respite.as_millis());
                self.crowded_until = Duration::from_millis(end as u64);
            }
            (self.spun, self.lost, self.waits) = (Duration::ZERO, Duration::ZERO, 0);
        }
    }
}

#[cfg(all(test, not(loom)))]
mod tests {
    use super::*;

    const US: fn(u64) -> Duration = Duration::from_micros;

    /// How many of ten thousand waits of a millisecond end in sleep, if every `nth` look comes `late`.
    fn sleeps(nth: u64, late: Duration) -> usize {
        let (mut spin, mut now, mut looks) = (Spin::default(), Duration::ZERO, 0);
        let mut sleeps = |_: &u32| {
            let began = now;
            while now < began + US(1000) {
                looks += 1;
                now += if looks % nth == 0 { late } else { US(1) };
                if spin.pause(began, now, US(5000)) == Pause::Sleep {
                    now = began + US(1000);
                    return true;
                }
            }
            false
        };
        (0..10_000).filter(&mut sleeps).count()
    }

    #[test]
    fn a_rank_stops_spinning_only_if_others_often_need_its_core() {
        assert_eq!(sleeps(20_000, US(3000)), 0);
        assert!(sleeps(200, US(100)) > 8000);
    }

    #[test]
    fn ranks_that_find_the_cores_crowded_at_different_times_spin_again_together() {
        let end_of_respite = |start| {
            let (mut spin, mut now) = (Spin::default(), US(start));
            while spin.crowded_until.is_zero() {
                spin.pause(now, now + US(200), US(5000));
                now += US(201);
            }
            spin.crowded_until
        };
        assert_eq!(end_of_respite(1_030_000), end_of_respite(1_170_000));
    }
}
