//! `MPI_Wtime` keeps to the bounds in `docs/limits.md`, and is replayed. All times are in nanoseconds.

use crate::solo::{ANY, SLACK, Solo};
use regrow_protocol::ORIGIN;
use regrow_protocol::forecast::Outcomes;
use regrow_protocol::rank::Timing;

const START: u64 = 1 << 40;

/// A loop that reads the clock and sends.
#[derive(Clone)]
struct Timed {
    rank: Solo,
    now: u64,
    shown: u64,
}

impl Timed {
    fn new() -> Timed {
        let mut rank = Solo::new(Timing::Ahead);
        let shown = rank.time(START);
        Timed { rank, now: START, shown }
    }

    /// Lets `interval` pass, and returns the one that is shown.
    fn read_after(&mut self, interval: u64) -> u64 {
        self.now += interval;
        let before = std::mem::replace(&mut self.shown, self.rank.time(self.now));
        self.rank.send(1);
        assert!(self.now.abs_diff(self.shown) <= SLACK);
        self.shown - before
    }

    /// Runs a loop whose step has these timers, and returns the total that each of them is shown.
    fn run(&mut self, timers: &[u64], steps: u64) -> Vec<u64> {
        let mut totals = vec![0; timers.len()];
        for _ in 0..steps {
            for (total, &interval) in totals.iter_mut().zip(timers) {
                let shown = self.read_after(interval);
                let (short, long) = (shown.min(interval), shown.max(interval));
                assert!(
                    long <= 2 * short + 5_000 || short >= 250_000 && long - short <= SLACK / 4,
                    "{interval} is shown as {shown}"
                );
                *total += shown;
            }
        }
        totals
    }

    /// Leaves the clock some milliseconds off, by changing the pace while forecasts of the old one last.
    fn drifted(from: u64, to: u64) -> Timed {
        let mut timed = Timed::new();
        timed.run(&[from], 500);
        timed.run(&[to], 30);
        assert!(timed.now.abs_diff(timed.shown) > 1_000_000);
        timed
    }
}

#[test]
fn timers_of_like_length_are_not_mixed_up_when_the_loop_changes_its_shape() {
    const TIMERS: [u64; 7] = [100_000, 160_000, 120_000, 180_000, 110_000, 140_000, 170_000];
    let mut timed = Timed::new();
    for count in [2, 3, 5, 7, 4, 6, 5, 3] {
        let timers = &TIMERS[..count];
        timed.run(timers, 200);
        for (total, interval) in timed.run(timers, 300).into_iter().zip(timers) {
            let truth = 300 * interval;
            assert!(total.abs_diff(truth) <= truth / 50, "{total} for {truth}, among {count} timers");
        }
    }
}

#[test]
fn a_clock_that_is_off_comes_back_to_the_true_time_with_no_interval_out_of_bounds() {
    for (from, to) in [(100_000, 180_000), (180_000, 100_000)] {
        let mut timed = Timed::drifted(from, to);
        timed.run(&[10_000], 5);
        timed.run(&[50_000_000], 100);
        assert_eq!(timed.shown, timed.now);
    }
}

#[test]
fn a_pause_among_long_intervals_is_not_taken_for_jitter() {
    let mut timed = Timed::new();
    timed.run(&[300_000], 500);
    assert!(timed.read_after(3_000_000).abs_diff(3_000_000) <= SLACK / 4);
}

#[test]
fn a_restored_clock_jumps_to_the_true_time() {
    let mut timed = Timed::drifted(100_000, 180_000);
    // Replaces the forecasts in force, which would be shown first.
    let [.., reading] = timed.rank.engine.next_numbers();
    timed.rank.forecast(reading, Outcomes::Intervals(Vec::new()));
    let checkpoint = timed.rank.checkpoint();

    let now = timed.now + 20_000_000;
    assert_eq!(timed.rank.successor_from(checkpoint).time(now), now);
}

#[test]
fn short_intervals_are_each_shown_unless_the_program_spins() {
    let mut timed = Timed::new();
    assert_eq!(timed.run(&[1_000], 10), [10_000]);
    for _ in 0..200 {
        assert_eq!(timed.read_after(3_000), 3_000);
    }
}

#[test]
fn a_program_that_spins_on_the_clock_sees_it_move_and_makes_few_receipts() {
    let mut rank = Solo::new(Timing::Ahead);
    for now in (START..).step_by(100).take(10_000) {
        assert!(now - rank.time(now) <= 20_000);
    }
    assert!(rank.receipts().count() < 200);
}

#[test]
fn a_reading_beyond_the_forecasts_does_not_end_the_following_of_other_forecasts() {
    for foreseen_readings in [0, 1] {
        let mut first = Solo::plain();
        first.forecast(ORIGIN, Outcomes::Intervals(vec![100_000; foreseen_readings]));
        first.foresee(1, ORIGIN);
        first.hear_from([1, 2]);
        assert_eq!(first.receive(ANY), 1);
        first.send(3);

        // It glances more often, as a thread may that waits for a lock.
        let mut second = first.successor();
        for now in (START..).step_by(100_000).take(3) {
            second.time(now);
        }
        second.hear_from([2, 1]);
        assert_eq!(second.receive(ANY), 1, "rank 3 has been told so");
    }
}

#[test]
fn forecasts_beyond_a_gap_are_checked_against_the_true_time() {
    let mut first = Solo::plain();
    first.time(START);
    first.forecast(ORIGIN + 2, Outcomes::Intervals(vec![100_000]));

    let mut second = first.successor();
    assert_eq!(second.time(2 * START), START);
    assert_eq!(second.time(2 * START), 2 * START);
    assert_eq!(second.time(3 * START), 3 * START);
}
