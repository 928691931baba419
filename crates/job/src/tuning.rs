//! The rules by which the interval between checkpoints and the sender logs' budgets are chosen, where the user has
//! given none. Daemons apply them to what they measure, and `regrow doctor` to what it finds.

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Until a daemon has seen how large its ranks are.
pub const FIRST_INTERVAL: Duration = Duration::from_secs(30);
/// A silent machine stalls the job for about this long before anything is replayed.
const SHORTEST_INTERVAL: Duration = Duration::from_secs(5);
/// A loss stalls the job for up to one interval.
pub const LONGEST_INTERVAL: Duration = Duration::from_secs(300);
/// A machine's progress is read ten times a second, so a smaller cost is too roughly measured to act on.
const LEAST_COST: Duration = Duration::from_millis(50);
/// A program's pace wanders by one part in this many, which hides as much of a checkpoint's length. Among hundreds of machines
/// some will have seen no cost at all, and the shortest interval holds.
const UNSEEN: u32 = 5;
/// Once checkpoints take less than one part in this many of the time, a longer stall buys nothing worth having.
const NEGLIGIBLE: u32 = 200;
/// The time that a replay takes, as a part of the time that the same steps first took.
const REPLAY: f64 = 0.8;
/// A new job counts as watched for this long, with half a loss seen. Of those that were tried, this is never far from the best
/// interval, whether a machine is lost every minute or every six hours. See journal/choosing-the-interval.md.
const PRIOR_WATCH: Duration = Duration::from_secs(120);
/// A rate that the user states counts as this many losses seen, so one that is far too low is soon corrected.
const STATED_LOSSES: f64 = 2.0;
/// The bytes of a rank's memory for which a checkpoint costs a second, with no core to spare.
const CHECKPOINT_RATE: f64 = (512 << 20) as f64;
/// The bytes of budget whose first use costs a second. A log asks for a checkpoint when it has touched half.
const FIRST_TOUCH_RATE: f64 = (8u64 << 30) as f64;

/// However little room the store has.
pub const SMALLEST_LOG_BUDGET: u64 = 1 << 20;
/// What a rank's log may take before it has shown that it needs more.
pub const FIRST_LOG_BUDGET: u64 = 1 << 30;
/// The size of the mapping, unless the daemon's limits allow less.
pub const LARGEST_LOG_BUDGET: u64 = 16 << 30;

/// What one daemon has chosen. A part is `None` if the user gave it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tuning {
    pub interval: Option<Interval>,
    /// The memory that the sender logs of the machine's ranks may share.
    pub log_pool_bytes: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interval {
    pub ms: u64,
    pub reason: IntervalReason,
    /// The time that the ranks lose to one checkpoint.
    pub cost_ms: u64,
    pub between_losses_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IntervalReason {
    /// The cost is an estimate, from the size of the ranks.
    Unmeasured,
    /// Checkpoints and replays cost the same, which makes their sum least.
    Balanced,
    /// The balance is at a longer interval, but checkpoints cost next to nothing already.
    Cheap,
    /// The balance is at a longer interval than a loss may stall the job for.
    Longest,
    /// Machines that this one talks to have chosen a longer one than it has.
    Neighbours,
}

/// Of a checkpoint.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// The time that the ranks lose to it.
    pub cost: Duration,
    /// From its capture until it is durable.
    pub length: Duration,
}

impl Sample {
    /// What a checkpoint of ranks of this size is taken to be, until one has been timed.
    pub fn estimated(state: u64) -> Sample {
        let cost = Duration::from_secs_f64(state as f64 / CHECKPOINT_RATE);
        Sample { cost, length: cost }
    }
}

impl Interval {
    /// Checkpoints take `cost / T` of the time. A loss replays half an interval, and the time D that a checkpoint takes
    /// to become durable, so losses take `REPLAY (T / 2 + D) / M`. Whatever D is, the sum is least at
    /// `T = sqrt(2 cost M / REPLAY)`, which is Young's formula.
    /// It is at least 3 D, so that links are mostly free, and there are steps to measure a cost against.
    pub fn choose(Sample { cost, length }: Sample, between_losses: Duration) -> Interval {
        let trusted = cost.max(LEAST_COST).max(length / UNSEEN);
        let best = (2.0 * trusted.as_secs_f64() * between_losses.as_secs_f64() / REPLAY).sqrt();
        let shortest = SHORTEST_INTERVAL.max(length * 3);
        let bounds = [
            (trusted.saturating_mul(NEGLIGIBLE).max(shortest), IntervalReason::Cheap),
            (Duration::from_secs_f64(best).max(shortest), IntervalReason::Balanced),
            (LONGEST_INTERVAL, IntervalReason::Longest),
        ];
        let (interval, reason) =
            bounds.into_iter().min_by_key(|&(interval, _)| interval).expect("there are three");
        let ms = |time: Duration| time.as_millis() as u64;
        Interval { ms: ms(interval), reason, cost_ms: ms(cost), between_losses_ms: ms(between_losses) }
    }
}

/// The expected time between losses, after `losses` were seen in the time `watched`. Clusters differ by orders of
/// magnitude, so unless the user has `stated` one, next to nothing is assumed: the half is Jeffreys' prior for a rate.
pub fn time_between_losses(stated: Option<Duration>, losses: u32, watched: Duration) -> Duration {
    let (watch, seen) = stated.map_or((PRIOR_WATCH, 0.5), |it| (it.mul_f64(STATED_LOSSES), STATED_LOSSES));
    (watch + watched).div_f64(f64::from(losses) + seen)
}

/// How large a log is worth making, once checkpoints will have cost `spent`. Its new memory then costs no more than
/// they have, so a job that ends just then has lost no more by growing than it had by waiting.
pub fn worthwhile_log(spent: Duration) -> u64 {
    ((spent.as_secs_f64() * FIRST_TOUCH_RATE) as u64).clamp(FIRST_LOG_BUDGET, LARGEST_LOG_BUDGET)
}

/// The receipts that bring a checkpoint on. Up to twice as many are in the memory of each logger.
pub fn receipts_per_checkpoint(log_budget: u64) -> u64 {
    log_budget.max(FIRST_LOG_BUDGET) / 32
}

/// What one log would like of the pool.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    /// The most that it has lately held.
    pub peak: u64,
    pub wanted: u64,
}

/// Divides `pool` in proportion to the logs' traffic, so that all fill at the same time. Each gets `least`, even if the
/// pool is too small for that, and otherwise no more than it wants.
pub fn share_pool(pool: u64, least: u64, claims: &[Claim]) -> Vec<u64> {
    let weight = |at: usize| u128::from(claims[at].peak + least / 16 + 1);
    let extra = |at: usize| claims[at].wanted.saturating_sub(least);
    // Those that are most easily satisfied go first, and leave the rest to the others.
    let mut order = Vec::from_iter(0..claims.len());
    order.sort_by(|&a, &b| (u128::from(extra(a)) * weight(b)).cmp(&(u128::from(extra(b)) * weight(a))));
    let mut left = pool.saturating_sub(least * claims.len() as u64);
    let mut weights: u128 = order.iter().map(|&at| weight(at)).sum();
    let mut budgets = vec![least; claims.len()];
    for at in order {
        let share = extra(at).min((u128::from(left) * weight(at) / weights) as u64);
        (left, weights) = (left - share, weights - weight(at));
        budgets[at] += share;
    }
    budgets
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);
    const GIB: u64 = 1 << 30;

    fn chosen(cost_ms: u64, between_losses: Duration) -> (u64, IntervalReason) {
        let interval = Interval::choose(
            Sample { cost: Duration::from_millis(cost_ms), length: Duration::ZERO },
            between_losses,
        );
        (interval.ms / 1000, interval.reason)
    }

    #[test]
    fn the_interval_balances_checkpoints_against_losses_within_its_bounds() {
        assert_eq!(chosen(1200, HOUR), (103, IntervalReason::Balanced));
        assert_eq!(chosen(1200, HOUR / 60), (13, IntervalReason::Balanced));
        assert_eq!(chosen(300, 600 * HOUR), (60, IntervalReason::Cheap));
        assert_eq!(chosen(0, 600 * HOUR), (10, IntervalReason::Cheap));
        assert_eq!(chosen(0, HOUR / 3600), (5, IntervalReason::Balanced));
        assert_eq!(chosen(60_000, 6 * HOUR), (300, IntervalReason::Longest));
    }

    #[test]
    fn checkpoints_that_take_long_are_rare_though_they_seem_to_cost_nothing() {
        let slow = Sample { cost: Duration::ZERO, length: Duration::from_secs(20) };
        assert_eq!([HOUR / 60, HOUR].map(|gap| Interval::choose(slow, gap).ms / 1000), [60, 189]);
    }

    #[test]
    fn a_new_job_of_small_ranks_does_not_wait_long_for_a_checkpoint() {
        let first = |mib: u64| {
            Interval::choose(Sample::estimated(mib << 20), time_between_losses(None, 0, Duration::ZERO)).ms
                / 1000
        };
        assert_eq!([1, 32, 256, 1024].map(first), [5, 6, 17, 34]);
    }

    #[test]
    fn the_expected_time_between_losses_follows_a_few_that_are_seen() {
        for gap in [HOUR / 6, 6 * HOUR] {
            assert!((gap * 3 / 4..gap * 5 / 4).contains(&time_between_losses(None, 3, 3 * gap)));
        }
        assert!(time_between_losses(None, 0, 24 * HOUR) > 48 * HOUR);
    }

    #[test]
    fn a_stated_rate_holds_from_the_start_and_gives_way_to_the_losses_that_are_seen() {
        assert_eq!(time_between_losses(Some(6 * HOUR), 0, Duration::ZERO), 6 * HOUR);
        assert_eq!(time_between_losses(Some(6 * HOUR), 10, 12 * HOUR), 2 * HOUR);
    }

    #[test]
    fn the_log_of_a_large_rank_may_grow_before_its_first_checkpoint() {
        assert_eq!(
            [GIB / 100, GIB / 4, 2 * GIB].map(|state| worthwhile_log(Sample::estimated(state).cost) / GIB),
            [1, 4, 16]
        );
    }

    #[test]
    fn a_busy_rank_gets_what_quiet_ones_do_not_need() {
        let claim = |peak, wanted| Claim { peak, wanted };
        let claims = [claim(0, 1000), claim(700, 4000), claim(0, 1000)];
        assert_eq!(share_pool(9000, 10, &claims), [1000, 4000, 1000]);
        assert_eq!(share_pool(5000, 10, &claims), [500, 4000, 500]);
        assert!(matches!(share_pool(1500, 10, &claims)[..], [10..20, 1460..=1480, 10..20]));
        assert_eq!(share_pool(0, 10, &claims), [10; 3]);
    }
}
