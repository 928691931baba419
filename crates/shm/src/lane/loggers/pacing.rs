//! Decides when a rank asks its loggers, and when it wakes its daemon instead. Only time depends on these choices.
//!
//! Ranks that compute cannot answer, and a rank that computes cannot read an answer. So a rank times its answers against
//! its daemon's, and learns after which calls its program comes straight back.

use std::ops::Range;
use std::time::Duration;

/// A program that is back within this has cost a held send no more than staying for its answer would have.
const SOON: Duration = Duration::from_micros(50);
/// A rank stays in a call for an answer that usually takes no longer, and does so for up to twice as long.
const QUICK: Duration = Duration::from_micros(100);
/// What the daemon's path takes beyond its time to saved: the daemon also ships the send, and takes a rank's core.
const SHIPPING: Duration = Duration::from_micros(100);
/// An ask costs a write to each logger, which is most of a busy master's work. So its sends share one for as long as it
/// has mail, up to the first of these times, and while an earlier answer is due, up to the second.
const GATHERING: Duration = Duration::from_micros(300);
const OVERLAP: Duration = Duration::from_micros(100);
/// A rank counts as such a master until this many of its holds in a row have been alone.
const LONE_HOLDS: u8 = 16;
/// The daemon takes over after twice its own usual time, within these bounds.
const PATIENCE: Range<Duration> = Duration::from_micros(400)..Duration::from_millis(10);
/// For how many sends the daemon is used once it has been the quicker. That grows while it stays so.
const REST: Range<u32> = 64..1 << 14;
/// After this many answers in time, earlier rests are forgotten. If they were not quick, the daemon is timed again.
const STINT: u32 = 2048;
/// The most that one late return counts against a kind of call, in prompt ones, and the most that those add up to.
const WORST_LATENESS: i8 = 16;
const MOST_TRUST: i8 = 64;

pub struct Pacing {
    /// How long an answer usually takes. One that is given up counts with the daemon's time too.
    answer: Duration,
    daemon: Duration,
    /// The sends for which the daemon is still to be used, and the length of the next such rest.
    resting: u32,
    rest: u32,
    stint: u32,
    lone_holds: u8,
    /// For each kind of call, which is its number since the last wait or poll: positive if the program soon comes back.
    trust: [i8; 64],
    calls: usize,
    /// The kind of the call that last returned, and when it did.
    left: Option<(usize, Duration)>,
}

impl Pacing {
    pub fn new() -> Pacing {
        Pacing {
            answer: Duration::ZERO,
            daemon: SHIPPING,
            resting: 0,
            rest: REST.start,
            stint: 0,
            lone_holds: LONE_HOLDS,
            trust: [0; _],
            calls: 0,
            left: None,
        }
    }

    pub fn set_time_to_saved(&mut self, time: Duration) {
        self.daemon = time + SHIPPING;
    }

    pub fn usual_answer(&self) -> Duration {
        self.answer
    }

    pub fn patience(&self) -> Duration {
        (2 * self.daemon).clamp(PATIENCE.start, PATIENCE.end)
    }

    pub fn is_resting(&self) -> bool {
        self.resting > 0
    }

    /// Call for each send that is held. Says whether to leave it to the daemon.
    pub fn rests(&mut self) -> bool {
        let rests = self.is_resting();
        self.resting -= u32::from(rests);
        rests
    }

    /// Call for each hold that the rank minds. It `overlaps` if an earlier one is still in force.
    pub fn note_hold(&mut self, overlaps: bool) {
        self.lone_holds = if overlaps { 0 } else { self.lone_holds.saturating_add(1) };
    }

    /// Whether to ask now for sends that have `waited` so long.
    pub fn should_ask(&self, waited: Duration, has_open_ask: bool, is_idle: bool) -> bool {
        self.lone_holds >= LONE_HOLDS
            || waited >= GATHERING
            || is_idle && (!has_open_ask || waited >= OVERLAP)
    }

    pub fn note_answer(&mut self, after: Duration) {
        self.answer = (self.answer * 15 + after.min(self.patience() + self.daemon)) / 16;
        self.stint += 1;
        if self.answer > self.daemon {
            (self.resting, self.rest) = (self.rest, REST.end.min(4 * self.rest));
            (self.answer, self.stint) = (self.daemon / 2, 0);
        } else if self.stint == STINT {
            (self.rest, self.stint) = (REST.start, 0);
            self.resting = if self.answer > QUICK { REST.start } else { 0 };
        }
    }

    pub fn note_given_up(&mut self, after: Duration) {
        self.note_answer(after + self.daemon);
    }

    /// How long to stay for an answer, in a call after which the program will compute. `None` if that does not pay.
    pub fn stay(&mut self) -> Option<Duration> {
        // With no more asks, nothing else would show that answers have become quick.
        self.answer -= self.answer / 256;
        (self.answer <= QUICK).then_some(2 * QUICK)
    }

    /// Call as the rank returns to its program. Says whether that is expected to be back soon.
    pub fn leave(&mut self, now: Duration) -> bool {
        let kind = self.calls.min(self.trust.len() - 1);
        (self.left, self.calls) = (Some((kind, now)), kind + 1);
        self.trust[kind] > 0
    }

    /// It has stayed in that call until now.
    pub fn leave_again(&mut self, now: Duration) {
        self.left.iter_mut().for_each(|(_, left)| *left = now);
    }

    /// Call in the rank's next call. Says whether it has been away for long.
    pub fn come_back(&mut self, now: Duration) -> bool {
        let Some((kind, left)) = self.left.take() else { return false };
        let lateness = now.saturating_sub(left).as_nanos() as u64 / SOON.as_nanos() as u64;
        let change = if lateness == 0 { 1 } else { -(lateness.min(WORST_LATENESS as u64) as i8) };
        self.trust[kind] = (self.trust[kind] + change).clamp(-WORST_LATENESS, MOST_TRUST);
        lateness > 0
    }

    /// The rank waits or polls.
    #[inline]
    pub fn note_wait(&mut self) {
        self.calls = 0;
    }
}

#[cfg(all(test, not(loom)))]
mod tests {
    use super::*;

    const US: fn(u64) -> Duration = Duration::from_micros;

    /// The mean time for which 50,000 sends are held, one after the other.
    fn mean_hold(pacing: &mut Pacing, answer: Duration, time_to_saved: Duration) -> Duration {
        pacing.set_time_to_saved(time_to_saved);
        let hold = |_| match pacing.patience() {
            _ if pacing.rests() => time_to_saved + SHIPPING,
            patience if answer > patience => {
                pacing.note_given_up(patience);
                patience + time_to_saved + SHIPPING
            }
            _ => {
                pacing.note_answer(answer);
                answer
            }
        };
        (0..50_000).map(hold).sum::<Duration>() / 50_000
    }

    #[test]
    fn sends_are_held_for_little_longer_than_on_the_quicker_path_however_that_changes() {
        let mut pacing = Pacing::new();
        for (answer, time_to_saved) in [(20, 200), (1_000_000, 200), (500, 200), (1050, 1200), (9000, 1200)] {
            let best = US(answer).min(US(time_to_saved) + SHIPPING);
            let mean = mean_hold(&mut pacing, US(answer), US(time_to_saved));
            assert!(mean <= best * 11 / 10, "{mean:?} with answers after {answer} us");
        }
        mean_hold(&mut pacing, US(20), US(200));
        assert_eq!(mean_hold(&mut pacing, US(20), US(200)), US(20));
    }

    #[test]
    fn a_program_is_expected_back_only_after_the_calls_that_it_does_not_compute_after() {
        let (mut pacing, mut now) = (Pacing::new(), Duration::ZERO);
        let mut step = |gaps: [u64; 3]| {
            pacing.note_wait();
            gaps.map(|gap| {
                let is_expected = pacing.leave(now);
                now += US(gap);
                pacing.come_back(now);
                is_expected
            })
        };
        assert_eq!(step([1, 5000, 1]), [false; 3]);
        (0..100).for_each(|_| assert_eq!(step([1, 5000, 1]), [true, false, true]));
        step([1, 5000, 5000]);
        assert_eq!(step([1, 5000, 1]), [true, false, true], "it may only have lost its core");
        (0..4).for_each(|_| _ = step([1, 5000, 5000]));
        assert_eq!(step([1, 5000, 5000]), [true, false, false]);
    }
}
