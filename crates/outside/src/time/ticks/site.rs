//! What one call site is owed, and which of its intervals is shown that.
//!
//! A site may serve several timers, as in `total[kernel] += now() - start`. Only the lengths of their intervals tell those
//! apart. So a site's turn falls on a length that is owed more than is usual. Long intervals are also kept in *bands* of an
//! octave, and no band is shown another's time. That takes holds which other ranks do not share, so short intervals,
//! whose spread is mostly noise, are all in one band.

use std::array::from_fn;

/// Octaves count from a microsecond. The short ones end at 262 us.
const OCTAVES: usize = 16;
const SHORT_OCTAVES: usize = 8;
const LENGTHS_PER_OCTAVE: usize = 8;

/// A site that is due passes over at most this many intervals. Ranks pass over different ones, so their holds add up.
/// So it passes over none unless a tick has only a few holds.
const MOST_PASSED: u64 = 8;
const FEW_HOLDS: u64 = 4;

const LEAST_STALL: i64 = 1_000_000;

/// Each timer's total over this time must be right.
const SPAN: u64 = 20_000_000_000;

#[derive(Clone, Copy)]
pub struct Length(usize);

impl Length {
    pub fn of(interval: u64) -> Length {
        let Some(octave) = (interval >> 10).checked_ilog2() else { return Length(0) };
        let within = ((interval * LENGTHS_PER_OCTAVE as u64) >> (octave + 10)) as usize % LENGTHS_PER_OCTAVE;
        Length((octave as usize).min(OCTAVES - 1) * LENGTHS_PER_OCTAVE + within)
    }

    fn band(self) -> usize {
        (self.0 / LENGTHS_PER_OCTAVE).saturating_sub(SHORT_OCTAVES - 1)
    }
}

#[derive(Clone, Copy, Default)]
struct Account {
    count: u64,
    total: i64,
    owed: i64,
}

pub struct Site {
    whole: Account,
    bands: [Account; OCTAVES - SHORT_OCTAVES + 1],
    lengths: [Account; OCTAVES * LENGTHS_PER_OCTAVE],
    usually_owed: i64,
    counted_since: u64,
    /// Its totals are taken to have been counted for at least this long.
    least_span: u64,
    pub read_at: u64,
    /// When it last had its turn, and the intervals that it has passed over since it was due again.
    turn_at: u64,
    passed: u64,
}

impl Site {
    /// One that first appears well into the job may stand for a timer that has run slowly until now, and is about to end.
    /// So nothing is assumed of its future. One that comes back after it was forgotten is spared the cost of that.
    pub fn new(now: u64, is_first: bool) -> Site {
        Site {
            whole: Account::default(),
            bands: Default::default(),
            lengths: from_fn(|_| Account::default()),
            usually_owed: 0,
            counted_since: now,
            least_span: if is_first && now > SPAN / 20 { SPAN } else { SPAN / 20 },
            read_at: now,
            turn_at: 0,
            passed: 0,
        }
    }

    fn accounts(&mut self, length: Length) -> [&mut Account; 3] {
        [&mut self.whole, &mut self.bands[length.band()], &mut self.lengths[length.0]]
    }

    /// Counts an interval that has ended here, and is owed `time`.
    pub fn count(&mut self, now: u64, length: Length, time: i64) {
        self.read_at = self.read_at.max(now);
        if self.read_at - self.counted_since > 2 * SPAN {
            self.counted_since = self.read_at.midpoint(self.counted_since);
            for account in self.bands.iter_mut().chain(&mut self.lengths).chain([&mut self.whole]) {
                (account.count, account.total) = (account.count / 2, account.total / 2);
            }
        }
        for account in self.accounts(length) {
            (account.count, account.total) = (account.count + 1, account.total + time);
        }
        self.owe(length, time);
        self.usually_owed += (self.lengths[length.0].owed - self.usually_owed) / 16;
    }

    pub fn owe(&mut self, length: Length, time: i64) {
        self.accounts(length).into_iter().for_each(|account| account.owed += time);
    }

    pub fn owed(&self) -> i64 {
        self.whole.owed
    }

    /// What an interval of this length may be shown.
    pub fn owed_to(&self, length: Length) -> i64 {
        self.bands[length.band()].owed
    }

    /// Whether the interval that was just counted, which is owed `time`, is the one to be paid in this tick.
    pub fn takes_turn(&mut self, length: Length, time: i64, tick: u64, holds: u64) -> bool {
        let moment = self.read_at - self.read_at % tick;
        if self.turn_at >= moment {
            return false;
        }
        self.passed += 1;
        let takes_turn = self.whole.owed == time
            || self.lengths[length.0].owed >= self.usually_owed && self.may_stand_for_band(length)
            || self.passed > MOST_PASSED
            || holds > FEW_HOLDS
            || self.read_at - moment > tick / 2;
        if takes_turn {
            (self.turn_at, self.passed) = (self.read_at, 0);
        }
        takes_turn
    }

    /// A length that takes little time is likely to belong to another timer than the rest of its band does.
    fn may_stand_for_band(&self, length: Length) -> bool {
        self.lengths[length.0].total >= self.bands[length.band()].total / 64
    }

    /// Whether a band is unlikely to come up when the site is due.
    fn is_rare(&self, band: usize) -> bool {
        self.bands[band].count < self.whole.count / MOST_PASSED
    }

    /// Whether two of its common bands are so far apart that they must be different timers'.
    fn has_several_timers(&self) -> bool {
        let mut common = (0..self.bands.len()).filter(|&band| !self.is_rare(band));
        common.next().zip(common.next_back()).is_some_and(|(first, last)| last > first + 1)
    }

    /// Whether its band is owed enough to be paid out of turn, which is 2.5% of the band's total. Rare bands are often
    /// only noise, so for those it is at least 0.2% of the site's. A site may have eight of them.
    pub fn has_neglected(&self, length: Length, resolution: u64) -> bool {
        // A stall may strike any of several timers, and then only paying at once gives it to the right one.
        if length.band() > 0 && self.is_rare(length.band()) && self.has_several_timers() {
            return self.owed_to(length) > LEAST_STALL;
        }
        let own = self.bands[length.band()].total / 40;
        let (share, most) = match self.is_rare(length.band()) {
            true => (own.max(self.whole.total / 500), resolution / 32),
            false => (own, resolution / 2),
        };
        // A stall among a site's first intervals may never come again.
        let counted_for = (self.read_at - self.counted_since).max(self.least_span);
        let in_span = share as f64 * SPAN as f64 / counted_for as f64;
        self.owed_to(length) > (most as i64).min(in_span as i64) && self.may_stand_for_band(length)
    }

    /// What an outlier among long intervals may be shown out of turn, once its length is owed enough to be worth a hold.
    pub fn owed_to_outlier(&self, length: Length, worth: u64) -> Option<i64> {
        let owed = self.lengths[length.0].owed;
        let is_outlier = length.band() > 0 && !self.may_stand_for_band(length);
        (is_outlier && owed > worth as i64).then(|| owed.min(self.owed_to(length)))
    }

    /// For a clock that is too far behind to wait for the rare bands.
    pub fn take_over_rare(&mut self, length: Length) {
        for band in 0..self.bands.len() {
            if self.is_rare(band) {
                let owed = std::mem::take(&mut self.bands[band].owed);
                self.bands[length.band()].owed += owed;
            }
        }
    }
}
