//! The rules by which the interval between checkpoints and the sender logs' budgets are chosen, where the user has
//! given none. Daemons apply them to what they measure, and `regrow doctor` to what it finds.

use regrow_protocol::Copies;
use regrow_protocol::machine::Limits;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// For as long as checkpoints cost next to nothing.
pub const FIRST_INTERVAL: Duration = Duration::from_secs(30);
const SHORTEST_INTERVAL: Duration = Duration::from_secs(5);
/// A loss stalls the job for up to one interval.
pub const LONGEST_INTERVAL: Duration = Duration::from_secs(300);
/// Once checkpoints take less than one part in this many of the time, a longer stall buys nothing worth having.
const NEGLIGIBLE: u32 = 200;
/// The time that a replay takes, as a part of the time that the same steps first took.
const REPLAY: f64 = 0.7;
/// A new job counts as watched for this long, with half a loss seen. Of those that were tried, this is never far from the best
/// interval, whether a machine is lost every minute or every six hours. See journal/choosing-the-interval.md.
const PRIOR_WATCH: Duration = Duration::from_secs(120);
/// The bytes of a rank's memory for which a checkpoint costs a second, at best.
const CHECKPOINT_RATE: f64 = (256 << 20) as f64;
/// The bytes of budget whose first use costs a second. A log asks for a checkpoint when it has touched half.
const FIRST_TOUCH_RATE: f64 = (4u64 << 30) as f64;
/// The part of a log that a round is expected to leave as tails is no more than one in this many.
const LEFT_BY_A_ROUND: u64 = 32;

/// However little memory is left.
pub const LEAST_LOG_BUDGET: u64 = 64 << 20;
/// However little room the store has.
pub const SMALLEST_LOG_BUDGET: u64 = 1 << 20;
/// A small store may bring a budget down to this, whatever the size of the rank.
const SMALL_LOG_BUDGET: u64 = 16 << 20;
/// What a rank's log may take before it has shown that it needs more.
pub const FIRST_LOG_BUDGET: u64 = 1 << 30;
/// The size of the mapping, unless the daemon's limits allow less.
pub const LARGEST_LOG_BUDGET: u64 = 16 << 30;

/// However little memory is left, this much of an image stays in it.
pub const LEAST_STAGING: u64 = 16 << 20;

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
}

impl Interval {
    /// Checkpoints take `cost / T` of the time. A loss replays half an interval, and the time D that a checkpoint takes
    /// to become durable, so losses take `REPLAY (T / 2 + D) / M`. Whatever D is, the sum is least at
    /// `T = sqrt(2 cost M / REPLAY)`, which is Young's formula.
    pub fn choose(cost: Duration, between_losses: Duration, losses: u32) -> Interval {
        let best = (2.0 * cost.as_secs_f64() * between_losses.as_secs_f64() / REPLAY).sqrt();
        // A cost of milliseconds is too roughly measured to act on, while losses are only supposed.
        let shortest =
            if losses == 0 { FIRST_INTERVAL } else { SHORTEST_INTERVAL.max(FIRST_INTERVAL / losses) };
        let bounds = [
            (cost.saturating_mul(NEGLIGIBLE).max(FIRST_INTERVAL), IntervalReason::Cheap),
            (Duration::from_secs_f64(best).max(shortest), IntervalReason::Balanced),
            (LONGEST_INTERVAL, IntervalReason::Longest),
        ];
        let (interval, reason) =
            bounds.into_iter().min_by_key(|&(interval, _)| interval).expect("there are three");
        let ms = |time: Duration| time.as_millis() as u64;
        Interval { ms: ms(interval), reason, cost_ms: ms(cost), between_losses_ms: ms(between_losses) }
    }
}

/// What a checkpoint of ranks of this size is taken to cost, until one has been timed.
pub fn estimated_cost(state: u64) -> Duration {
    Duration::from_secs_f64(state as f64 / CHECKPOINT_RATE)
}

/// The expected time between losses, after `losses` were seen in the time `watched`. Clusters differ by orders of
/// magnitude, so next to nothing is assumed: the half is Jeffreys' prior for a rate.
pub fn time_between_losses(losses: u32, watched: Duration) -> Duration {
    (PRIOR_WATCH + watched).div_f64(f64::from(losses) + 0.5)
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

/// What arriving copies may take of `memory` while they wait for the disk. It is half of the slack that logs leave.
pub fn buffers_within(memory: u64) -> u64 {
    memory / 8
}

/// What a machine has, and what its ranks have yet to take of that. Sizes are in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// The memory that is free, with what logs and staging hold already.
    pub memory: u64,
    /// The logs' part of that, which they cannot give back at once.
    pub logs: u64,
    /// The free space of the store, with what the logs have spilled there. `None` if that is not known.
    pub store: Option<u64>,
    pub is_store_in_memory: bool,
    pub k: u64,
    pub copies: Copies,
    /// Those of the whole job.
    pub machines: u64,
    pub ranks: u64,
    /// The memory of the average rank.
    pub state: u64,
    /// By how much the ranks' next images exceed those whose room in the stores they take over.
    pub growth: u64,
    /// How many checkpoints every rank has had. The store holds two.
    pub checkpoints: u64,
}

impl Room {
    /// The memory that the ranks' images may take. What is beyond that overflows to the store.
    /// `None` if a checkpoint would get a rank killed.
    pub fn for_staging(&self) -> Option<u64> {
        let (images, next) = (self.ranks * self.state, self.stored(self.growth));
        let at_once = self.at_once();
        if self.is_store_in_memory {
            return at_once.checked_sub(images + next).map(|spare| images + spare / (1 + self.k));
        }
        // The other half is for the logs, for a program that grows, and for the ranks of a lost machine.
        let fair = at_once.min(self.memory.saturating_sub(self.ranks * LEAST_LOG_BUDGET) / 2);
        if self.store.is_none_or(|free| images.saturating_sub(fair) <= free.saturating_sub(next)) {
            Some(fair)
        } else {
            (images <= at_once).then_some(images)
        }
    }

    /// Whether a store in memory needs more than there is, unless the checkpoints compress.
    pub fn may_be_outgrown_by_store(&self) -> bool {
        self.is_store_in_memory && self.at_once() < self.ranks * self.state + self.generations()
    }

    /// The memory that the logs may share.
    pub fn log_pool(&self) -> u64 {
        let (memory, tails) = (self.in_memory(), self.for_tails());
        match self.store_left() {
            // A survivor has room to replay as many logs again, in its slack or spilled.
            Some(store) if !self.is_store_in_memory => {
                memory.min(tails.saturating_mul(LEFT_BY_A_ROUND)).min(self.usable() / 2 + store / 2)
            }
            None if !self.is_store_in_memory => self.usable() / 2,
            _ => memory.min(tails),
        }
    }

    /// What logs whose budgets add up to `budgets` may spill.
    pub fn for_spills(&self, budgets: u64) -> u64 {
        match self.store_left() {
            _ if self.is_store_in_memory => self.log_pool().saturating_sub(budgets),
            Some(store) => store - self.k * self.for_tails(),
            None => u64::MAX,
        }
    }

    /// The tails of the machine's ranks that the stores have room for, k times over.
    pub fn for_tails(&self) -> u64 {
        let first = self.ranks * FIRST_LOG_BUDGET;
        // A large store leaves more slack.
        self.store_left().map_or(first, |free| (free / (2 * self.k)).max(first.min(free / (self.k + 1))))
    }

    /// Whether the logs may be larger than [`for_tails`](Self::for_tails). A store in memory has no such limit to keep
    /// to, since it would get a rank killed before it refused a checkpoint.
    pub fn has_limit_on_tails(&self) -> bool {
        self.store.is_some() && !self.is_store_in_memory
    }

    /// The room in the store, once it holds two generations of checkpoints.
    pub fn store_left(&self) -> Option<u64> {
        self.store.map(|free| free.saturating_sub(self.generations()))
    }

    /// The least budget of one log. A full store ends the job at the next failure, so for its sake that is lowered.
    pub fn least_budget(&self) -> u64 {
        self.store_share().clamp(self.smallest_budget(), LEAST_LOG_BUDGET)
    }

    /// The size of one log whose tails the store has room for.
    pub fn store_share(&self) -> u64 {
        self.for_tails() / self.ranks
    }

    /// Whether the store has no room for the tails of even the smallest logs.
    pub fn is_store_full(&self) -> bool {
        self.store_share() < self.smallest_budget() / 2
    }

    /// A log that is smaller than its rank would save little room, and have that rank copied all the time.
    fn smallest_budget(&self) -> u64 {
        self.state.clamp(SMALLEST_LOG_BUDGET, SMALL_LOG_BUDGET)
    }

    fn generations(&self) -> u64 {
        2u64.saturating_sub(self.checkpoints) * self.generation()
    }

    /// What the store is given in one round of checkpoints, if all machines are like this one.
    pub fn generation(&self) -> u64 {
        self.stored(self.ranks * self.state)
    }

    /// What all copies or shares of `bytes` of images add up to.
    pub fn stored(&self, bytes: u64) -> u64 {
        // Beyond 2k-1 machines, one is left to stand in.
        let vaults = self.machines - u64::from(self.machines >= 2 * self.k);
        let shares = vaults.min(self.copies.most_shares(self.k as usize) as u64);
        if shares <= self.k || self.state < Limits::default().least_coded {
            return self.k * bytes;
        }
        let share = bytes / (shares + 1 - self.k);
        (shares - 1) * share + if self.copies == Copies::Coded { share } else { bytes }
    }

    /// What a checkpoint can take without waiting for the logs to shrink.
    fn at_once(&self) -> u64 {
        self.memory.saturating_sub(self.logs) / 8 * 7
    }

    fn usable(&self) -> u64 {
        let left = self.memory - self.for_staging().unwrap_or(0).min(self.ranks * self.state);
        // A survivor may be given more ranks, each with its staging.
        left - (self.ranks.div_ceil(4) * 2 * self.state).min(left / 2)
    }

    pub fn for_buffers(&self) -> u64 {
        buffers_within(self.usable())
    }

    /// A quarter is slack, for a program that grows.
    fn in_memory(&self) -> u64 {
        match self.is_store_in_memory {
            true => self.usable().saturating_sub(self.generations()) / (4 + 3 * self.k) * 3,
            false => self.usable() / 4 * 3,
        }
    }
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
        let interval = Interval::choose(Duration::from_millis(cost_ms), between_losses, 10);
        (interval.ms / 1000, interval.reason)
    }

    #[test]
    fn the_interval_balances_checkpoints_against_losses_within_its_bounds() {
        assert_eq!(Interval::choose(estimated_cost(1 << 20), HOUR / 3, 0).ms, 30_000);
        assert_eq!(chosen(1200, HOUR), (111, IntervalReason::Balanced));
        assert_eq!(chosen(1200, HOUR / 60), (14, IntervalReason::Balanced));
        assert_eq!(chosen(1200, 600 * HOUR), (240, IntervalReason::Cheap));
        assert_eq!(chosen(10, 600 * HOUR), (30, IntervalReason::Cheap));
        assert_eq!(chosen(60_000, 6 * HOUR), (300, IntervalReason::Longest));
    }

    #[test]
    fn the_expected_time_between_losses_follows_a_few_that_are_seen() {
        for gap in [HOUR / 6, 6 * HOUR] {
            assert!((gap * 3 / 4..gap * 5 / 4).contains(&time_between_losses(3, 3 * gap)));
        }
        assert!(time_between_losses(0, 24 * HOUR) > 48 * HOUR);
    }

    #[test]
    fn the_log_of_a_large_rank_may_grow_before_its_first_checkpoint() {
        assert_eq!(
            [GIB / 100, GIB / 4, 2 * GIB].map(|state| worthwhile_log(estimated_cost(state)) / GIB),
            [1, 4, 16]
        );
    }

    #[test]
    fn full_logs_leave_room_for_everything_that_is_still_to_come() {
        let room = Room {
            memory: 100 * GIB,
            store: Some(6000 * GIB),
            is_store_in_memory: true,
            k: 3,
            copies: Copies::Whole,
            machines: 6,
            ranks: 8,
            state: GIB,
            logs: 0,
            growth: 8 * GIB,
            checkpoints: 0,
        };
        let (staging, generations, guests) = (8 * GIB, 48 * GIB, 4 * GIB);
        let pool = room.log_pool();
        assert!(pool > 8 * GIB && staging + generations + guests + pool + pool * 9 / 4 < room.memory);
        let later = Room { memory: room.memory - generations, growth: 0, checkpoints: 2, ..room };
        assert_eq!(later.log_pool(), pool);
        assert_eq!(Room { memory: GIB, ..room }.log_pool(), 0);
        let room = Room { is_store_in_memory: false, ..room };
        assert_eq!(room.log_pool(), 88 * GIB / 4 * 3);
        assert_eq!(Room { store: Some(generations + 10 * GIB), ..room }.log_pool(), 49 * GIB);
        let room = Room { store: Some(generations + GIB), ..room };
        assert_eq!(room.log_pool(), 8 * GIB);
        assert_eq!(
            Room { copies: Copies::Coded, machines: 7, ..room }.store_left(),
            Some(generations / 2 + GIB)
        );
        assert_eq!(
            [5, 6, 7, 9, 99].map(|machines| Room { copies: Copies::Coded, machines, ..room }.stored(12)),
            [20, 20, 18, 16, 16]
        );
    }

    #[test]
    fn the_tails_and_spills_that_are_allowed_fit_in_the_store() {
        for (is_store_in_memory, free) in
            [(false, GIB / 100), (true, GIB / 8), (false, GIB / 8), (false, 20 * GIB), (false, 900 * GIB)]
        {
            let store = Some(free);
            let room = Room {
                memory: 100 * GIB,
                store,
                is_store_in_memory,
                k: 3,
                copies: Copies::Whole,
                machines: 6,
                ranks: 2,
                state: 0,
                logs: 0,
                growth: 0,
                checkpoints: 2,
            };
            let (pool, spills) = (room.log_pool(), room.for_spills(room.log_pool()));
            assert!(room.has_limit_on_tails() || pool + spills <= room.for_tails());
            assert!(2 * room.least_budget() <= room.for_tails());
            assert!(room.k * room.for_tails() + spills.max(room.for_tails()) <= free);
        }
    }

    #[test]
    fn images_that_do_not_fit_in_memory_overflow_to_a_disk_and_are_refused_without_one() {
        let (images, memory) = (12 * GIB, 8 * GIB);
        let room = Room {
            memory,
            logs: 0,
            store: Some(100 * GIB),
            is_store_in_memory: false,
            k: 3,
            copies: Copies::Whole,
            machines: 6,
            ranks: 8,
            state: images / 8,
            growth: images,
            checkpoints: 0,
        };
        assert!(room.for_staging().unwrap() + room.log_pool() < memory * 3 / 4);
        assert!(Room { logs: 7 * GIB, ..room }.for_staging().unwrap() < GIB);
        assert_eq!(Room { is_store_in_memory: true, ..room }.for_staging(), None);
        let room = Room { store: Some(36 * GIB), ..room };
        assert_eq!(
            [memory, 16 * GIB].map(|memory| Room { memory, ..room }.for_staging()),
            [None, Some(images)]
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
