//! Loops on a simulated clock. `--nocapture` prints their figures, beside those of plain sampling with as many holds.

use super::*;
use crate::time::call_sites::CallSites;

const US: u64 = 1000;
const RUN: u64 = 20_000_000 * US;

struct Interval {
    site: u64,
    timer: usize,
    length: u64,
    /// Whether a send follows it.
    sends: bool,
}

struct Rng(u64);

impl Rng {
    fn below(&mut self, limit: u64) -> u64 {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.0 >> 33) % limit
    }

    /// Within a fifth of `mean`, but ten times as long once in 200 times.
    fn around(&mut self, mean: u64) -> u64 {
        (mean * 4 / 5 + self.below(mean * 2 / 5)) * if self.below(200) == 0 { 10 } else { 1 }
    }
}

/// Runs a loop ten times for 20 s. Returns the worst error of a total, and the share of the time that holds would take.
fn run(name: &str, hold: u64, is_told: bool, step: impl Fn(&mut Rng, u64) -> Vec<Interval>) -> (f64, f64) {
    run_showing(name, hold, is_told, false, step)
}

/// If `shows_timer`, the program has the number of its timer in a register, beside that of its step.
fn run_showing(
    name: &str,
    hold: u64,
    is_told: bool,
    shows_timer: bool,
    step: impl Fn(&mut Rng, u64) -> Vec<Interval>,
) -> (f64, f64) {
    let (mut worst, mut worst_sampled, mut cost, mut worst_lag) = (0f64, 0f64, 0f64, 0);
    for seed in 0..10 {
        let (mut rng, mut ledger, mut ends) = (Rng(seed), Ledger::default(), Vec::new());
        let (mut now, mut shown, mut sends, mut holds, mut is_held) = (0, 0, 0, 0, false);
        let (mut totals, mut resolution) = ([[0; 3]; 32], 1 << 26);
        let mut sites = CallSites::default();
        for number in 0.. {
            for Interval { site, timer, length, sends: is_sending } in step(&mut rng, number) {
                now += length;
                if !is_told {
                    resolution = ledger.resolution_wanted().max(resolution);
                }
                let found =
                    shows_timer.then(|| sites.with_registers(site, [number as usize, 0, timer, 0, 0, 0]));
                let must = if found.is_some_and(|it| it.is_new) { Must::Interval } else { Must::Nothing };
                let (truth, unmoved, variant) = (now, shown, found.map_or(0, |it| it.variant));
                let advance = ledger.advance(Reading {
                    now,
                    truth,
                    shown,
                    unmoved,
                    site,
                    variant,
                    sends,
                    hold,
                    waited: 0,
                    resolution,
                    must,
                });
                let time = advance.unwrap_or(shown);
                assert!(shown <= time && time <= now && now - time <= resolution);
                totals[timer][0] += length;
                totals[timer][1] += time - shown;
                (shown, worst_lag) = (time, worst_lag.max(now - time));
                ends.push((now, timer));
                is_held |= advance.is_some();
                sends += u64::from(is_sending);
                holds += u64::from(is_sending && std::mem::take(&mut is_held));
            }
            if now >= RUN {
                break;
            }
        }
        let (tick, mut sampled) = (RUN / holds, 0);
        for (end, timer) in ends {
            if end / tick > sampled / tick {
                totals[timer][2] += end - std::mem::replace(&mut sampled, end);
            }
        }
        for [truth, shown, sampled] in
            totals.map(|it| it.map(|it| it as f64)).into_iter().filter(|it| it[0] > 0.0)
        {
            worst = worst.max((shown / truth - 1.0).abs());
            worst_sampled = worst_sampled.max((sampled / truth - 1.0).abs());
        }
        cost = cost.max((holds * hold) as f64 / RUN as f64);
    }
    let [percent, sampled, costs] = [worst, worst_sampled, cost].map(|it| it * 100.0);
    let (hold, lag) = (hold / US, worst_lag / US / 1000);
    println!(
        "{name}, holds of {hold} us, told {is_told}: {percent:.1}% (sampled {sampled:.1}%), cost {costs:.2}%, lag {lag} ms"
    );
    (worst, cost)
}

#[test]
fn twenty_timers_around_ten_exchanges_have_the_right_totals_however_small_their_shares() {
    let step = |rng: &mut Rng, _| {
        let lengths = [200, 2 * US, 4 * US, 10 * US, 30 * US];
        let interval = |timer: usize| Interval {
            site: timer as u64,
            timer,
            length: rng.around(lengths[timer % 5]),
            sends: timer.is_multiple_of(2),
        };
        (0..20).map(interval).collect()
    };
    let (error, cost) = run("ten exchanges", 125 * US, false, step);
    assert!(error < 0.02 && cost < 0.012, "{error} {cost}");
    assert!(run("ten exchanges", 125 * US, true, step).0 < 0.02);
    assert!(run("ten exchanges", 2000 * US, false, step).0 < 0.02);
}

#[test]
fn so_have_kernels_that_are_chosen_at_random_and_timed_at_one_place() {
    for lengths in [&[300, 1500][..], &[100, 200, 600]] {
        let (error, cost) = run_kernels(lengths, 125 * US, false);
        assert!(error < 0.05 && cost < 0.02, "{error} {cost}");
        assert!(run_kernels(lengths, 125 * US, true).0 < 0.05);
    }
    assert!(run_kernels(&[300, 1500], 2000 * US, false).0 < 0.05);
}

#[test]
fn so_have_such_kernels_of_any_lengths_if_a_register_says_which_is_timed() {
    for (lengths, hold) in
        [(&[200; 2][..], 125), (&[200; 10], 125), (&[100, 200, 600], 2000), (&[100, 200, 600], 1125)]
    {
        let (error, _) = run_showing(
            &format!("known kernels of {lengths:?} us"),
            hold * US,
            false,
            true,
            kernels(lengths),
        );
        assert!(error < 0.05, "{lengths:?}: {error}");
    }
}

/// These miss the aim of 5%, as `docs/limits.md` says.
#[test]
fn such_kernels_are_only_sampled_if_nothing_but_their_lengths_tells_them_apart() {
    for (lengths, hold, percent) in [
        (&[200; 2][..], 125, 7.0),
        (&[200; 10], 125, 29.0),
        (&[100, 200, 600], 2000, 19.0),
        (&[100, 200, 600], 1125, 13.0),
    ] {
        let (error, _) = run_kernels(lengths, hold * US, false);
        assert!((error * 100.0).round() <= percent, "{lengths:?}: {error}");
    }
}

/// A known issue, with `--clock-slack`. The aim is 5% for these too.
#[test]
#[should_panic(expected = "is off by more than 5%")]
fn ten_equal_kernels_whose_kind_is_only_in_a_global_variable_have_the_right_totals() {
    let (error, _) = run_kernels(&[200; 10], 125 * US, false);
    assert!(error < 0.05, "a total is off by more than 5%: {error}");
}

/// Its sites are split when they have been watched, so most of its work falls to sites that are new.
#[test]
fn so_have_the_kernels_of_a_loop_that_crawls_until_its_last_second() {
    for pause in [290_000, 300_000, 305_000] {
        let step = |rng: &mut Rng, number: u64| {
            let mut step = kernels(&[300, 1500])(rng, number);
            step[1].length = if number < 64 { pause * US } else { 2000 * US };
            step
        };
        let (error, _) = run_showing("a loop that crawls", 1125 * US, false, true, step);
        assert!(error < 0.05, "{pause}: {error}");
    }
}

fn run_kernels(lengths: &[u64], hold: u64, is_told: bool) -> (f64, f64) {
    run(&format!("kernels of {lengths:?} us"), hold, is_told, kernels(lengths))
}

fn kernels(lengths: &[u64]) -> impl Fn(&mut Rng, u64) -> Vec<Interval> {
    |rng, _| {
        let timer = rng.below(lengths.len() as u64) as usize;
        let kernel = Interval { site: 1, timer, length: rng.around(lengths[timer] * US), sends: true };
        vec![kernel, Interval { site: 2, timer: 31, length: rng.around(20 * US), sends: false }]
    }
}

#[test]
fn so_has_a_kernel_that_seldom_runs_and_is_timed_at_the_same_place() {
    for seldom in [2000, 3000] {
        let step = |rng: &mut Rng, number: u64| {
            let timer = usize::from(number.is_multiple_of(100));
            vec![Interval { site: 1, timer, length: rng.around([180, seldom][timer] * US), sends: true }]
        };
        let (error, cost) = run("a seldom kernel", 125 * US, false, step);
        assert!(error < 0.05 && cost < 0.02, "{error} {cost}");
    }
}

#[test]
fn so_has_a_short_timer_that_stalls_once_at_the_start() {
    let step = |rng: &mut Rng, number| {
        let length = if number == 3 { 20_000 * US } else { rng.around(5 * US) };
        let other = Interval { site: 2, timer: 1, length: rng.around(1000 * US), sends: true };
        vec![Interval { site: 1, timer: 0, length, sends: false }, other]
    };
    assert!(run("an early stall", 1000 * US, false, step).0 < 0.03);
}

#[test]
fn so_have_loops_that_take_turns() {
    let step = |rng: &mut Rng, number: u64| {
        let timer = [0, 1, 1, 2, 2, 2, 2, 3][(number / 100 % 8) as usize];
        vec![Interval { site: timer as u64, timer, length: rng.around(180 * US), sends: true }]
    };
    let (error, cost) = run("four loops", 125 * US, false, step);
    assert!(error < 0.02 && cost < 0.02, "{error} {cost}");
}

#[test]
fn a_burst_of_readings_is_exact_and_the_budget_refills() {
    let (mut budget, hold, mut now) = (Budget::default(), 100 * US, 0);
    for _ in 0..2 {
        let mut is_spent = |pause| {
            now += pause;
            budget.is_spent(now, true, hold)
        };
        assert!((0..1000).all(|count| !is_spent(if count == 0 { 3 * BURST } else { 1 } * THRIFT * hold)));
        assert!((0..BURST).all(|_| !is_spent(hold)));
        assert!((0..1000).filter(|_| is_spent(hold)).count() > 990);
    }
}

#[test]
fn a_lump_of_processor_time_at_the_end_of_a_tick_does_not_widen_the_resolution() {
    let mut ledger = Ledger::default();
    let mut read = |now, truth| {
        let (shown, unmoved, hold, resolution, must) = (0, 0, 100 * US, 1 << 26, Must::Nothing);
        let (site, variant, sends, waited) = (0, 0, 0, 0);
        ledger.advance(Reading {
            now,
            truth,
            shown,
            unmoved,
            site,
            variant,
            sends,
            hold,
            waited,
            resolution,
            must,
        });
        ledger.resolution_wanted()
    };
    let (first, end) = (read(US, US), 1 << 30);
    read(end - US, end - US);
    assert_eq!(read(end, end + 4000 * US), first);
}
