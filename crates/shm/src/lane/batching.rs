//! Decides whether a send should wait for the next, so that both share a write to their machine.
//!
//! A write costs as much as copying 30 KiB. But a program may compute for an hour after any send, and nothing of Regrow's
//! runs in the rank meanwhile: the daemon ships what was left at its next tick. So each kind of send has a *balance*, of the
//! writes that waiting saves less the delays that it causes, and waits only while that is well above zero.

use regrow_protocol::Rank;
use std::time::Duration;

/// A delay of up to this costs nothing, since the rank has other sends to make meanwhile.
const SOON: Duration = Duration::from_micros(30);
/// No batch is put off for longer.
const OLDEST: Duration = Duration::from_micros(120);

/// What a write costs. Balances are in nanoseconds.
const WRITE: i32 = 5000;
/// A send costs this if it turns out to be the last for its machine. So where that is a matter of chance, all wait.
const ALONE: i32 = WRITE / 8;
const EVIDENCE: i32 = 4 * WRITE;
/// A balance stays this near zero, so that it soon follows a program that changes. Only a real delay takes it further down.
const MEMORY: i32 = 256 * WRITE;
const MOST_DEBT: i32 = (1 << 14) * WRITE;

pub struct Batching {
    /// A kind is a receiver and a place in the batch.
    balances: [i32; 256],
    sends: usize,
    /// The kind of the latest send, and when it was made.
    latest: Option<(usize, Duration)>,
    put_off_since: Option<Duration>,
}

impl Batching {
    pub fn new() -> Batching {
        Batching { balances: [0; _], sends: 0, latest: None, put_off_since: None }
    }

    /// Call for each send. Says whether it should wait. If not, write, and call [`note_written`](Self::note_written).
    pub fn should_wait(&mut self, to: Rank, now: Duration) -> bool {
        self.judge_latest(|| now, WRITE);
        let kind = (to as usize + 37 * self.sends.min(63)) % self.balances.len();
        (self.latest, self.sends) = (Some((kind, now)), self.sends + 1);
        self.balances[kind] >= EVIDENCE && now < *self.put_off_since.get_or_insert(now) + OLDEST
    }

    /// Call for each part of a send but its last. The send before is judged now, since a write of this part is not its own.
    pub fn note_part(&mut self, now: Duration) {
        self.judge_latest(|| now, WRITE);
    }

    pub fn note_written(&mut self) {
        self.put_off_since = None;
    }

    pub fn is_waiting(&self) -> bool {
        self.put_off_since.is_some()
    }

    /// The rank waits or polls, and all is written.
    pub fn end(&mut self, now: impl FnOnce() -> Duration) {
        self.judge_latest(now, -ALONE);
        (self.sends, self.put_off_since) = (0, None);
    }

    fn judge_latest(&mut self, now: impl FnOnce() -> Duration, gain: i32) {
        let Some((kind, made)) = self.latest.take() else { return };
        let delay = now().saturating_sub(made + SOON).as_nanos().min(MOST_DEBT as u128) as i32;
        let balance = self.balances[kind];
        let least = if self.is_waiting() { -MOST_DEBT } else { balance.min(-MEMORY) };
        self.balances[kind] = (balance + gain - delay).clamp(least, MEMORY);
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
                batching.note_written();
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
    fn bursts_of_random_lengths_take_one_write_each() {
        let (mut batching, mut now) = (Batching::new(), Duration::ZERO);
        let mut burst = |n: u64| {
            let len = 1 + ((n * n).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 61) as usize;
            step(&mut batching, &mut now, &[1; 8][..len])[..len - 1].iter().all(|&waits| waits)
        };
        (0..500).for_each(|n| _ = burst(n));
        assert!((500..5000).all(burst));
    }

    #[test]
    fn a_rank_that_loses_its_core_now_and_then_goes_on_batching() {
        let (mut batching, mut now) = (Batching::new(), Duration::ZERO);
        let waits = |n: &u32| step(&mut batching, &mut now, &[if n % 10_000 == 99 { 2000 } else { 1 }, 1])[0];
        assert!((0..100_000).filter(waits).count() > 98_000);
    }

    #[test]
    fn a_send_that_is_followed_by_computation_in_every_tenth_step_stops_waiting() {
        let (mut batching, mut now) = (Batching::new(), Duration::ZERO);
        let waits = |n: &u32| step(&mut batching, &mut now, &[if n % 10 == 9 { 500 } else { 1 }, 1])[0];
        assert!((0..10_000).filter(waits).count() < 10);
    }

    #[test]
    fn the_end_of_a_long_send_does_not_wait_for_one_that_comes_much_later() {
        let (mut batching, mut now) = (Batching::new(), Duration::ZERO);
        for _ in 0..200 {
            batching.note_part(now);
            batching.note_written();
            assert!(!batching.should_wait(1, now));
            batching.note_written();
            now += Duration::from_millis(10);
        }
    }
}
