//! Decides whether a send should wait for the next, so that both share a write to their machine.
//!
//! A write costs as much as copying 30 KiB. But a program may compute for an hour after any send, and nothing of Regrow's
//! runs in the rank meanwhile. So a send waits only if sends like it have always been followed at once by another.
//! If that proves wrong, the daemon ships it at its next tick, and such sends need far more evidence from then on.

use regrow_protocol::Rank;
use std::time::Duration;

/// A send counts as followed if the next to its machine comes within this, and before the rank waits for anything.
const SOON: Duration = Duration::from_micros(30);
/// No batch is put off for longer.
const OLDEST: Duration = Duration::from_micros(120);
/// How often in a row a kind of send must have been followed, and by what that is multiplied each time one has waited in vain.
const EVIDENCE: u32 = 4;
const PENALTY: u32 = 16;
const MOST_EVIDENCE: u32 = 1 << 14;

#[derive(Clone, Copy)]
struct Kind {
    streak: u32,
    needed: u32,
}

pub struct Batching {
    /// By receiver and place in the batch.
    kinds: [Kind; 256],
    sends: usize,
    /// The kind of the latest send, and when it returned.
    latest: Option<(usize, Duration)>,
    put_off_since: Option<Duration>,
}

impl Batching {
    pub fn new() -> Batching {
        Batching {
            kinds: [Kind { streak: 0, needed: EVIDENCE }; 256],
            sends: 0,
            latest: None,
            put_off_since: None,
        }
    }

    /// Call for each send. Says whether it should wait. If not, write, and call [`note_written`](Self::note_written).
    pub fn should_wait(&mut self, to: Rank, now: Duration) -> bool {
        self.judge_latest(now, true);
        let kind = (to as usize + 37 * self.sends.min(63)) % self.kinds.len();
        (self.latest, self.sends) = (Some((kind, now)), self.sends + 1);
        let Kind { streak, needed } = self.kinds[kind];
        streak >= needed && now < *self.put_off_since.get_or_insert(now) + OLDEST
    }

    /// Call for each part of a send but its last. The send before is judged now, since a write of this part is not its own.
    pub fn note_part(&mut self, now: impl FnOnce() -> Duration) {
        if self.latest.is_some() {
            self.judge_latest(now(), true);
        }
    }

    pub fn note_written(&mut self, now: Duration) {
        self.put_off_since = None;
        self.latest.iter_mut().for_each(|(_, returned)| *returned = now);
    }

    pub fn is_waiting(&self) -> bool {
        self.put_off_since.is_some()
    }

    /// The rank waits or polls, and all is written.
    pub fn end(&mut self, now: impl FnOnce() -> Duration) {
        self.judge_latest(if self.is_waiting() { now() } else { Duration::ZERO }, false);
        (self.sends, self.put_off_since) = (0, None);
    }

    fn judge_latest(&mut self, now: Duration, is_send: bool) {
        let Some((kind, returned)) = self.latest.take() else { return };
        let (gap, was_waiting) = (now.saturating_sub(returned), self.is_waiting());
        let Kind { streak, needed } = &mut self.kinds[kind];
        *streak = if is_send && gap < SOON { streak.saturating_add(1) } else { 0 };
        if was_waiting && gap > 8 * OLDEST {
            *needed = MOST_EVIDENCE.min(*needed * PENALTY);
        } else if *streak > *needed * PENALTY * PENALTY {
            // The rank may only have lost its core that time.
            *needed = EVIDENCE.max(*needed / PENALTY);
        }
    }
}

#[cfg(all(test, not(loom)))]
mod tests {
    use super::*;

    /// Which sends of a step wait, if each is followed by that many microseconds of work and the last by a wait.
    fn step(batching: &mut Batching, now: &mut Duration, gaps: &[u64]) -> Vec<bool> {
        let mut send = |(to, &gap)| {
            let waits = batching.should_wait(to, *now);
            if !waits {
                batching.note_written(*now);
            }
            *now += Duration::from_micros(gap);
            waits
        };
        let waited = (0..).zip(gaps).map(&mut send).collect();
        batching.end(|| *now);
        waited
    }

    #[test]
    fn only_a_send_that_has_always_been_followed_at_once_waits() {
        let (mut batching, mut now) = (Batching::new(), Duration::ZERO);
        assert_eq!(step(&mut batching, &mut now, &[1, 1, 500, 1, 1]), [false; 5]);
        (0..10).for_each(|_| drop(step(&mut batching, &mut now, &[1, 1, 500, 1, 1])));
        assert_eq!(step(&mut batching, &mut now, &[1, 1, 500, 1, 1]), [true, true, false, true, false]);
        // The second send finds that its batch has waited long enough.
        assert_eq!(step(&mut batching, &mut now, &[5000, 1, 500, 1, 1]), [true, false, false, true, false]);
        assert!((0..50).all(|_| !step(&mut batching, &mut now, &[1, 1, 500, 1, 1])[0]));
    }

    #[test]
    fn the_end_of_a_long_send_does_not_wait_for_one_that_comes_much_later() {
        let (mut batching, mut now) = (Batching::new(), Duration::ZERO);
        for _ in 0..200 {
            batching.note_part(|| now);
            batching.note_written(now);
            assert!(!batching.should_wait(1, now));
            batching.note_written(now);
            now += Duration::from_millis(10);
        }
    }
}
