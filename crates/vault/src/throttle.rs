//! Keeps deposits below the rate at which they would queue in the network, ahead of payloads.
//!
//! TCP finds a link's rate by filling its queue, and each step of the job then waits in that queue. So a machine's deposits
//! share a limit, which falls when the round trips to any one machine lengthen, and otherwise creeps up. They share it
//! because they share a link, and because a checkpoint's shares go at the pace of the slowest. See journal/movers.md.

use crate::beats::{self, ALL_BUFFERS, BUFFER, Intake, SLACK};
use regrow_beat::{CALM_TICK, until_next};
use regrow_protocol::MachineId;
use regrow_transport::{Connection, Route};
use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// Between changes of the limit. Each should have shown its effect by the next.
const PERIOD: Duration = CALM_TICK;
const ROUND_TRIPS_PER_PERIOD: u32 = 4;

/// A round trip may be longer than the least by this, or by a quarter.
const TOLERATED: Duration = Duration::from_micros(60);
/// So many times that delay shows a link that is full.
const FULL: f64 = 6.0;
/// A way may have become longer, so each checkpoint has to show most of the least round trip again.
const AGING: f64 = 1.05;

/// The change of the limit with no delay at all, and the greatest fall.
const RISE: f64 = 0.05;
const FALL: f64 = 0.15;

/// Delay that is not our doing would drive the limit to nothing, and logs would fill. So what is achieved stays above about
/// this share of the link's capacity, whatever the delay. Deposits that do not use their shares may take a limit of `MOST_SHARE` for that.
const LEAST_SHARE: f64 = 0.65;
const MOST_SHARE: f64 = 3.0;

/// The capacity is found by probes of so many periods with no limit, until one finds no more than the last.
const PROBE_PERIODS: u32 = 4;
/// Something else may have held those back. So they are repeated, after so many periods with the limit at a bound, and then ever more rarely.
const FIRST_PATIENCE: u32 = 10;
const MOST_PATIENCE: u32 = 80;

#[derive(Default)]
pub struct Throttles(Arc<Mutex<Limit>>);

impl Throttles {
    pub fn join(&self, to: MachineId) -> Throttle {
        self.0.lock().unwrap().join();
        Throttle {
            limit: Arc::clone(&self.0),
            to,
            acknowledged: 0,
            period: None,
            applied: None,
            buffer: None,
            beat: None,
        }
    }

    /// For a deposit that is arriving. A link that limits what a machine sends is taken to limit what it receives.
    pub fn intake(&self) -> Intake {
        Intake::new(Arc::clone(&self.0.lock().unwrap().is_on_beats))
    }

    pub fn allow_beats(&self, are_allowed: bool) {
        let mut limit = self.0.lock().unwrap();
        limit.allows_beats = are_allowed;
        limit.review_beats();
    }

    pub fn lift(&self, is_lifted: bool) {
        let mut limit = self.0.lock().unwrap();
        limit.is_lifted = is_lifted;
        limit.review_beats();
    }

    pub fn forget(&self, which: impl Fn(MachineId) -> bool) {
        self.0.lock().unwrap().least.retain(|&machine, _| !which(machine));
    }
}

/// One deposit's share of the limit.
pub struct Throttle {
    limit: Arc<Mutex<Limit>>,
    to: MachineId,
    acknowledged: u64,
    /// The number of the last in which it sent.
    period: Option<u64>,
    applied: Option<u64>,
    /// The size of its socket's, once it has moved on beats.
    buffer: Option<u64>,
    beat: Option<Duration>,
}

impl Throttle {
    /// Call before each block.
    pub fn adjust(&mut self, connection: &Connection) {
        let Some(route) = connection.route() else { return };
        let share = self.observe(Instant::now(), route);
        if self.applied.replace(share) != Some(share) {
            let limit = self.limit.lock().unwrap();
            let room = limit.is_on_beats.load(Relaxed).then(|| ALL_BUFFERS / u64::from(limit.streams));
            drop(limit);
            self.beat = room.and_then(|room| {
                let buffer = *self.buffer.get_or_insert_with(|| connection.widen(BUFFER));
                beats::longest(buffer.min(room), share as f64)
            });
            let ahead = self.beat.map_or(0.0, |beat| share as f64 * beat.as_secs_f64() * SLACK);
            connection.limit_rate(share, ahead as u64);
        }
    }

    /// How long to sleep, in place of waiting for room in a socket that is full.
    pub fn rest(&self) -> Option<Duration> {
        self.beat.map(until_next)
    }

    fn observe(&mut self, now: Instant, Route { bytes_acknowledged, round_trip }: Route) -> u64 {
        let before = std::mem::replace(&mut self.acknowledged, bytes_acknowledged);
        let mut limit = self.limit.lock().unwrap();
        limit.end_period(now);
        let least = limit.least.entry(self.to).or_insert(round_trip);
        *least = round_trip.min(*least);
        let delay = (round_trip - *least).div_duration_f64(TOLERATED.max(*least / 4));
        let is_new = self.period.replace(limit.periods) != Some(limit.periods);
        let period = limit.period.get_or_insert_with(|| Period::new(now));
        period.bytes += bytes_acknowledged.saturating_sub(before);
        period.senders += u32::from(is_new);
        period.length = period.length.max(round_trip.min(PERIOD) * ROUND_TRIPS_PER_PERIOD);
        let (sum, count) = period.delays.entry(self.to).or_default();
        (*sum, *count) = (*sum + delay, *count + 1.0);
        // One whose vault hangs leaves its share to the others.
        let senders = period.senders.max(limit.senders).min(limit.streams);
        limit.in_force().map_or(u64::MAX, |rate| rate as u64 / u64::from(senders))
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
    /// `None` until deposits have been seen to queue.
    rate: Option<f64>,
    capacity: f64,
    is_lifted: bool,
    /// The periods until the next probe, and as many as there were after the last.
    until_probe: u32,
    patience: u32,
    probe: Probe,
    streams: u32,
    /// Those that sent in the last period.
    senders: u32,
    /// The shortest that the smoothed round trip to each machine has been. A new connection may never see an empty queue.
    least: HashMap<MachineId, Duration>,
    allows_beats: bool,
    is_on_beats: Arc<AtomicBool>,
    periods: u64,
    period: Option<Period>,
}

#[derive(Default)]
struct Probe {
    periods: u32,
    bytes: u64,
    time: Duration,
}

struct Period {
    start: Instant,
    length: Duration,
    bytes: u64,
    senders: u32,
    /// Their sum and number for each machine, in units of what is tolerated.
    delays: HashMap<MachineId, (f64, f64)>,
}

impl Period {
    fn new(start: Instant) -> Period {
        // Deposits that send on beats wake a little early or late.
        Period { start, length: PERIOD * 3 / 4, bytes: 0, senders: 0, delays: HashMap::new() }
    }
}

impl Limit {
    fn join(&mut self) {
        if self.streams == 0 {
            // The time between two checkpoints says nothing of the link.
            (self.period, self.periods) = (None, self.periods + 1);
            self.least.values_mut().for_each(|least| *least = least.mul_f64(AGING));
            self.probe = Probe::default();
        }
        self.streams += 1;
    }

    fn review_beats(&self) {
        self.is_on_beats.store(self.allows_beats && self.in_force().is_some(), Relaxed);
    }

    fn in_force(&self) -> Option<f64> {
        self.rate.filter(|_| self.until_probe > 0 && !self.is_lifted)
    }

    fn end_period(&mut self, now: Instant) {
        let Some(period) = self.period.take_if(|period| now >= period.start + period.length) else { return };
        (self.periods, self.senders) = (self.periods + 1, period.senders);
        let delay = period.delays.values().map(|(sum, count)| sum / count).fold(0.0, f64::max);
        match self.in_force() {
            Some(rate) => self.follow(rate, period.bytes as f64 / (now - period.start).as_secs_f64(), delay),
            None => self.probe(period.bytes, now - period.start, delay),
        }
        self.review_beats();
    }

    fn follow(&mut self, rate: f64, achieved: f64, delay: f64) {
        let (least, usual_most) = (self.capacity * LEAST_SHARE, self.capacity * (1.0 + FALL));
        self.until_probe -= u32::from(rate <= least * (1.0 + RISE) || rate >= usual_most);
        self.rate = Some(if achieved < least * (1.0 - FALL) {
            (rate * (1.0 + RISE)).min(self.capacity * MOST_SHARE)
        } else {
            // A limit far above what is reached would take long to matter again.
            let most = rate.max(usual_most);
            (rate * (1.0 + (RISE * (1.0 - delay)).max(-FALL))).clamp(least, most)
        });
    }

    fn probe(&mut self, bytes: u64, time: Duration, delay: f64) {
        let probe = &mut self.probe;
        (probe.periods, probe.bytes, probe.time) =
            (probe.periods + 1, probe.bytes + bytes, probe.time + time);
        if probe.periods < PROBE_PERIODS {
            return;
        }
        let Probe { bytes, time, .. } = std::mem::take(probe);
        let (before, found) = (self.capacity, bytes as f64 / time.as_secs_f64());
        self.capacity = before.max(found);
        if found > before * (1.0 + FALL) {
            self.patience = 0;
        } else if self.rate.is_some() || delay > FULL {
            self.patience = (2 * self.patience).clamp(FIRST_PATIENCE, MOST_PATIENCE);
            self.until_probe = self.patience;
            // The queue that the probe has left must drain.
            self.rate = Some(self.capacity * (1.0 - FALL));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY: f64 = 100e6;
    const TICK: f64 = 1e-3;

    #[test]
    fn the_time_between_short_deposits_is_not_taken_for_a_slow_link() {
        let (throttles, start) = (Throttles::default(), Instant::now());
        for round in 0..20 {
            let mut throttle = throttles.join(MachineId(1));
            for block in 0..4 {
                let route =
                    Route { round_trip: Duration::from_millis(1 + block), bytes_acknowledged: block << 20 };
                let share = throttle.observe(start + Duration::from_millis(30_000 * round + block), route);
                assert!(share as f64 > CAPACITY, "{share}");
            }
        }
    }

    #[derive(Default)]
    struct Network {
        /// Delay from elsewhere.
        noise: Duration,
        /// For so many ticks, something else holds deposits to a tenth of the capacity.
        slow_start: u32,
        /// So many of the deposits have next to nothing to send.
        idle: usize,
        is_lifted: bool,
    }

    /// The mean rate and queueing delay of a link that TCP would keep 20 ms full, after the first seconds of deposits
    /// to `machines`. The first of them has the link to itself for a while, and the others never see its queue empty.
    fn simulate(machines: u32, network: Network) -> (f64, f64) {
        const SETTLING: u32 = 5_000;
        const TICKS: u32 = 10_000;
        let (throttles, start, least) = (Throttles::default(), Instant::now(), Duration::from_micros(100));
        throttles.lift(network.is_lifted);
        let mut deposits =
            Vec::from_iter((0..machines).map(|id| (throttles.join(MachineId(id.into())), 0.0)));
        let (mut queued, mut rate, mut mean_delay) = (0.0, 0.0, 0.0);
        for tick in 0..SETTLING + TICKS {
            let delay = Duration::from_secs_f64(queued / CAPACITY);
            let round_trip = least + delay + if tick > 0 { network.noise } else { Duration::ZERO };
            let sending = &mut deposits[..if tick < 200 { 1 } else { machines as usize }];
            let now = start + Duration::from_secs_f64(TICK) * tick;
            let shares = Vec::from_iter(sending.iter_mut().map(|(throttle, bytes)| {
                throttle.observe(now, Route { bytes_acknowledged: *bytes as u64, round_trip }) as f64
            }));
            let most = if tick < network.slow_start { CAPACITY / 10.0 } else { f64::MAX };
            let offered =
                queued + shares.iter().take(machines as usize - network.idle).sum::<f64>().min(most) * TICK;
            let (sent, count) = (offered.min(CAPACITY * TICK), sending.len() as f64);
            sending.iter_mut().for_each(|(_, bytes)| *bytes += sent / count);
            queued = (offered - sent).min(CAPACITY * 0.02);
            if tick >= SETTLING {
                rate += sent / TICK / f64::from(TICKS);
                mean_delay += queued / CAPACITY / f64::from(TICKS);
            }
        }
        (rate, mean_delay)
    }

    #[test]
    fn a_link_is_kept_busy_and_its_queue_short_however_many_machines_the_deposits_go_to() {
        for machines in [1, 7] {
            let (rate, delay) = simulate(machines, Network::default());
            assert!(rate > 0.9 * CAPACITY && delay < 0.0005, "{machines} {rate} {delay}");
        }
    }

    #[test]
    fn delay_from_elsewhere_does_not_starve_deposits_that_begin_slowly_or_use_their_shares_unevenly() {
        for (slow_start, idle) in [(0, 0), (2000, 0), (0, 4)] {
            let network = Network { noise: Duration::from_millis(5), slow_start, idle, is_lifted: false };
            let (rate, _) = simulate(7, network);
            assert!(rate > 0.5 * CAPACITY, "{slow_start} {idle} {rate}");
        }
    }

    #[test]
    fn a_repair_has_the_whole_link() {
        let network = Network { noise: Duration::from_millis(5), is_lifted: true, ..Network::default() };
        assert!(simulate(7, network).0 > 0.99 * CAPACITY);
    }
}
