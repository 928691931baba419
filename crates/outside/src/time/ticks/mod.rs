//! Decides at which readings a clock that is read often advances, and by how much.
//!
//! Each advance is a receipt, and holds the next send. So time is *owed* to the call site at which each interval
//! ends, and each site is paid what it is owed once in each *tick*. No site gets another's time, so a timer's total
//! is right to within its own share of about one tick, however small that share is. Ticks start at multiples of a
//! power of two on the job's time, so all ranks wait in the same step, and their waits do not add up.
//!
//! Only a live rank runs this, and receipts hold what it decides, so nothing here need repeat in replay.
//! All times are in nanoseconds.

mod site;

use site::{Length, Site};
use std::collections::{BTreeMap, BTreeSet};

/// Readings are exact while they hold no more than one send in the time of this many holds, and ticks are as far apart.
const THRIFT: u64 = 100;
/// This many more sends may be held in a burst.
const BURST: u64 = 64;

const SHORTEST_TICK: u64 = 1 << 20;
/// A site is paid within a tick and a half, which is then 2% of 20 s.
pub const LONGEST_TICK: u64 = 1 << 28;

/// An interval of this many holds is shown at once.
const LONG: u64 = 32;

/// A site is forgotten when it has not been read for this long. What it was owed is spread over later payments, each
/// of which grows by this fraction at most.
const FORGOTTEN: u64 = 8 << 30;
const SPREAD: i64 = 128;
/// The intervals of any more are shown at once.
const MOST_SITES: usize = 1024;

#[derive(Clone, Copy)]
pub struct Reading {
    /// The job's time.
    pub now: u64,
    /// What the clock ought to show.
    pub truth: u64,
    /// What it showed last, and what it will show now if it does not advance.
    pub shown: u64,
    pub unmoved: u64,
    pub site: u64,
    pub variant: u64,
    /// Counts the rank's sends.
    pub sends: u64,
    /// How long a receipt holds a send.
    pub hold: u64,
    /// How long the rank has waited for messages so far.
    pub waited: u64,
    /// How far the clock may be behind.
    pub resolution: u64,
    pub must: Must,
}

/// What a reading has to show, whatever that costs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Must {
    Nothing,
    /// The interval since the last reading.
    Interval,
    /// All that such intervals are owed.
    Debt,
    /// The greater of those two.
    Both,
}

/// Whether readings hold sends too often to be exact. It is a leaky bucket.
#[derive(Default)]
pub struct Budget {
    spent: u64,
    latest: u64,
    is_spent: bool,
}

impl Budget {
    /// `follows_send` is true of the first reading after each send.
    pub fn is_spent(&mut self, now: u64, follows_send: bool, hold: u64) -> bool {
        let (cost, elapsed) = (THRIFT * hold, now.saturating_sub(std::mem::replace(&mut self.latest, now)));
        self.spent = self.spent.saturating_sub(elapsed).min(2 * BURST * cost);
        self.is_spent = self.spent > if self.is_spent { 0 } else { BURST * cost };
        self.spent += u64::from(follows_send) * cost;
        self.is_spent
    }
}

#[derive(Default)]
pub struct Ledger {
    sites: BTreeMap<u64, Box<Site>>,
    /// The keys of the first sites, even if those have been forgotten.
    known: BTreeSet<u64>,
    /// The sum of what the sites are owed.
    owed: i64,
    /// At the last reading: its site, the truth, and how far the clock was left behind that.
    site: u64,
    truth: u64,
    lag: i64,
    waited: u64,

    tick: u64,
    tick_wanted: u64,
    /// The job's time and the truth at this tick's first reading.
    began: [u64; 2],
    /// The sends that this tick's turns have held, and the count of sends at the latest turn.
    holds: u64,
    held: u64,
    /// The holds of the tick before, or one.
    last_holds: u64,
    /// How much faster than the job's time this clock runs, as that of a process with several threads does.
    rate: u64,
}

impl Ledger {
    /// Starts afresh, with the first interval counted from `shown`.
    pub fn restart(&mut self, shown: u64) {
        *self = Ledger { truth: shown, ..Ledger::default() };
    }

    /// The truth at the last reading.
    pub fn truth(&self) -> u64 {
        self.truth
    }

    /// The resolution with which ticks could be as long as holds call for.
    pub fn resolution_wanted(&self) -> u64 {
        4 * self.tick_wanted * self.rate
    }

    /// What to show, unless that is `unmoved`. It is never less than `shown`, and never more than the truth.
    pub fn advance(&mut self, reading: Reading) -> Option<u64> {
        let Reading { now, truth, shown, unmoved, hold, .. } = reading;
        if self.tick == 0 || now / self.tick != self.began[0] / self.tick {
            self.begin_tick(reading);
        }
        let interval = truth.saturating_sub(std::mem::replace(&mut self.truth, truth));
        let lag = truth as i64 - unmoved as i64;
        let due = lag - self.lag;

        // An interval is known by both of its ends.
        let key =
            std::mem::replace(&mut self.site, reading.site).rotate_left(17) ^ reading.site ^ reading.variant;
        let is_crowded = self.sites.len() >= MOST_SITES && !self.sites.contains_key(&key);
        let key = if is_crowded { u64::MAX } else { key };
        let site = self.sites.entry(key).or_insert_with(|| {
            Box::new(Site::new(now, self.known.len() < MOST_SITES && self.known.insert(key)))
        });
        // Waits are mostly noise, so it is the program's own work that tells timers apart.
        let waited = reading.waited.saturating_sub(std::mem::replace(&mut self.waited, reading.waited));
        let length = Length::of(interval.saturating_sub(waited * self.rate));
        site.count(now, length, due);
        self.owed += due;

        let payment = if reading.must == Must::Both {
            site.owed_to(length).max(due)
        } else if reading.must == Must::Interval || is_crowded || interval >= LONG * hold * self.rate {
            due
        } else if lag < 0 || lag as u64 > reading.resolution - reading.resolution / 16 {
            site.take_over_rare(length);
            site.owed_to(length).max(due)
        } else if site.takes_turn(length, due, self.tick, self.last_holds) {
            self.holds += u64::from(std::mem::replace(&mut self.held, reading.sends) != reading.sends);
            site.owed_to(length)
        } else if reading.must == Must::Debt || site.has_neglected(length, reading.resolution) {
            site.owed_to(length)
        } else if let Some(owed) = site.owed_to_outlier(length, LONG * hold * self.rate) {
            owed
        } else {
            self.lag = lag;
            return None;
        };

        let spread = (lag - self.owed).min(payment / SPREAD).max(0);
        let time = unmoved.saturating_add_signed(payment + spread).max(shown + 1).min(truth);
        let paid = time as i64 - unmoved as i64 - spread;
        site.owe(length, -paid);
        self.owed -= paid;
        self.lag = (truth - time) as i64;
        Some(time)
    }

    fn begin_tick(&mut self, Reading { now, truth, hold, resolution, .. }: Reading) {
        let [then, truth_then] = std::mem::replace(&mut self.began, [now, truth]);
        let elapsed = now.saturating_sub(then).max(1);
        let rate = (truth.saturating_sub(truth_then) + elapsed / 2) / elapsed;
        // Processor time comes in lumps, so a tick whose first reading came just before its end says nothing of the rate.
        if self.tick == 0 {
            self.rate = 1;
        } else if elapsed >= self.tick / 2 {
            self.rate = rate.max(1).next_power_of_two();
        }
        self.last_holds = std::mem::take(&mut self.holds).max(1);
        let wanted = THRIFT * hold * self.last_holds;
        self.tick_wanted = wanted.clamp(SHORTEST_TICK, LONGEST_TICK).next_power_of_two();
        self.tick = self.tick_wanted.min(resolution / 2 / self.rate).max(SHORTEST_TICK);
        self.sites.retain(|_, site| now < site.read_at + FORGOTTEN);
        self.owed = self.sites.values().map(|site| site.owed()).sum();
    }
}

#[cfg(test)]
mod tests;
