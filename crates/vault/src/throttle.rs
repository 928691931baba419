//! Keeps deposits just below the rate at which they would queue in the network, ahead of payloads.
//!
//! TCP finds a link's rate by filling its queue, and each step of the job then waits in that queue. So the
//! deposits to one machine share a limit, which falls when their round trips lengthen and otherwise creeps up.

use regrow_protocol::MachineId;
use regrow_transport::{Connection, Route};
use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// Between changes of the limit. Each should have shown its effect by the next.
const PERIOD: Duration = Duration::from_millis(20);
const ROUND_TRIPS_PER_PERIOD: u32 = 4;

/// A round trip may be longer than the least by this, or by half.
const TOLERATED: Duration = Duration::from_micros(250);

const RISE: f64 = 1.01;
const FALL: f64 = 0.9;

/// Delay that is not our doing would drive the limit to nothing, and logs would fill. So it stays above
/// this share of the best rate yet, which is first found with no limit.
const LEAST_SHARE: f64 = 0.4;
const UNLIMITED_AT_FIRST: u64 = 16 << 20;

#[derive(Default)]
pub struct Throttles(Mutex<HashMap<MachineId, Arc<Mutex<Limit>>>>);

impl Throttles {
    pub fn join(&self, to: MachineId) -> Throttle {
        let limit = Arc::clone(self.0.lock().unwrap().entry(to).or_default());
        limit.lock().unwrap().join();
        Throttle { limit, acknowledged: 0, applied: None }
    }

    pub fn forget(&self, which: impl Fn(MachineId) -> bool) {
        self.0.lock().unwrap().retain(|&machine, _| !which(machine));
    }
}

/// One deposit's share of the limit.
pub struct Throttle {
    limit: Arc<Mutex<Limit>>,
    acknowledged: u64,
    applied: Option<u64>,
}

impl Throttle {
    /// Call before each block.
    pub fn adjust(&mut self, connection: &Connection) {
        let Some(route) = connection.route() else { return };
        let before = std::mem::replace(&mut self.acknowledged, route.bytes_acknowledged);
        let mut limit = self.limit.lock().unwrap();
        limit.observe(Instant::now(), self.acknowledged.saturating_sub(before), route);
        let share = limit.rate.map(|rate| rate as u64 / limit.streams);
        drop(limit);
        if std::mem::replace(&mut self.applied, share) != share {
            connection.limit_rate(share.unwrap_or(u64::MAX));
        }
    }
}

impl Drop for Throttle {
    fn drop(&mut self) {
        self.limit.lock().unwrap().streams -= 1;
    }
}

/// Rates are in bytes a second.
#[derive(Default)]
struct Limit {
    rate: Option<f64>,
    best: f64,
    streams: u64,
    total_bytes: u64,
    period: Option<Period>,
}

struct Period {
    start: Instant,
    bytes: u64,
    /// Every round trip in it was too long. One short one shows that no queue is standing.
    was_queued: bool,
}

impl Limit {
    fn join(&mut self) {
        // The time between two checkpoints says nothing of the link.
        self.period.take_if(|_| self.streams == 0);
        self.streams += 1;
    }

    fn observe(&mut self, now: Instant, bytes: u64, route: Route) {
        let Route { round_trip, least_round_trip: least, .. } = route;
        let fresh = || Period { start: now, bytes: 0, was_queued: true };
        let period = self.period.get_or_insert_with(fresh);
        period.bytes += bytes;
        period.was_queued &= round_trip > least + TOLERATED.max(least / 2);
        let elapsed = now.saturating_duration_since(period.start);
        if elapsed < PERIOD.max(round_trip * ROUND_TRIPS_PER_PERIOD) {
            return;
        }
        let Period { bytes, was_queued, .. } = std::mem::replace(period, fresh());
        let achieved = bytes as f64 / elapsed.as_secs_f64();
        self.best = self.best.max(achieved);
        self.total_bytes += bytes;
        if self.total_bytes >= UNLIMITED_AT_FIRST {
            let rate = self.rate.unwrap_or(achieved) * if was_queued { FALL } else { RISE };
            // A limit far above what is reached would take long to matter again.
            self.rate = Some(rate.clamp(self.best * LEAST_SHARE, self.best / FALL));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY: f64 = 100e6;

    #[test]
    fn the_time_between_short_deposits_is_not_taken_for_a_slow_link() {
        let (throttles, start, round_trip) =
            (Throttles::default(), Instant::now(), Duration::from_micros(100));
        for round in 0..20 {
            let throttle = throttles.join(MachineId(1));
            let mut limit = throttle.limit.lock().unwrap();
            for block in 0..4 {
                let route = Route { round_trip, least_round_trip: round_trip, bytes_acknowledged: 0 };
                limit.observe(start + Duration::from_millis(30_000 * round + block), 1 << 20, route);
            }
            assert!(limit.rate.is_none_or(|rate| rate > CAPACITY), "{:?}", limit.rate);
        }
    }

    /// The mean rate and queueing delay of a link that TCP would keep 20 ms full, after its first second.
    fn simulate(noise: Duration) -> (f64, f64) {
        const TICK: f64 = 1e-3;
        const TICKS: u32 = 10_000;
        let (mut limit, start, least) = (Limit::default(), Instant::now(), Duration::from_micros(100));
        let (mut queued, mut mean) = (0.0, (0.0, 0.0));
        for tick in 0..1000 + TICKS {
            let offered = queued + limit.rate.unwrap_or(f64::MAX) * TICK;
            let sent = offered.min(CAPACITY * TICK);
            queued = (offered - sent).min(CAPACITY * 0.02);
            let round_trip = least + noise + Duration::from_secs_f64(queued / CAPACITY);
            let route = Route { bytes_acknowledged: 0, round_trip, least_round_trip: least };
            limit.observe(start + Duration::from_secs_f64(TICK) * tick, sent as u64, route);
            if tick >= 1000 {
                mean = (mean.0 + sent / TICK / TICKS as f64, mean.1 + queued / CAPACITY / TICKS as f64);
            }
        }
        mean
    }

    #[test]
    fn a_link_is_kept_busy_and_its_queue_short() {
        let (rate, delay) = simulate(Duration::ZERO);
        assert!(rate > 0.9 * CAPACITY && delay < 0.0005, "{rate} {delay}");
    }

    #[test]
    fn delay_from_elsewhere_does_not_starve_deposits() {
        assert!(simulate(Duration::from_millis(5)).0 >= 0.99 * LEAST_SHARE * CAPACITY);
    }
}
