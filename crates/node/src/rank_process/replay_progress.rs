//! How far a restarted rank has come on its way to where its predecessor was.
//!
//! The bytes of its receipts say little, since one forecast stands for many messages. Receivers know how much they were sent.

use regrow_protocol::Rank;
use regrow_protocol::forecast::Outcomes;
use regrow_protocol::rank::Report;
use regrow_protocol::receipt::Receipt;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct ReplayProgress {
    /// The bytes of the receipts that the rank inherited.
    receipts: u64,
    has_used_receipts: bool,
    /// How many receives those forecast, and how many of the rank's have fitted a forecast.
    forecast: u64,
    foreseen: u64,
    /// The bytes that it has to write again, for each receiver that has said.
    repeats: BTreeMap<Rank, u64>,
}

impl ReplayProgress {
    pub fn new(receipts: &[u8]) -> ReplayProgress {
        // Of named receives and of wildcards. A forecast replaces what it overlaps.
        let (mut ends, mut forecast) = ([0; 2], 0u64);
        for (receipt, _) in Receipt::all(receipts) {
            let Receipt::Forecast(it) = receipt else { continue };
            let end = match it.outcomes {
                Outcomes::Named { .. } => &mut ends[0],
                Outcomes::Wildcards { .. } => &mut ends[1],
                Outcomes::Choices { .. } => continue,
            };
            forecast = forecast.saturating_add(it.end().saturating_sub(it.first.max(*end)));
            *end = it.end().max(*end);
        }
        ReplayProgress { receipts: receipts.len() as u64, forecast, ..ReplayProgress::default() }
    }

    pub fn note(&mut self, report: &Report) {
        match *report {
            Report::CaughtUp => self.has_used_receipts = true,
            Report::Foreseen { deliveries, .. } => self.foreseen = self.foreseen.saturating_add(deliveries),
            _ => {}
        }
    }

    pub fn expect(&mut self, to: Rank, len: u64) {
        let repeats = self.repeats.entry(to).or_default();
        *repeats = len.max(*repeats);
    }

    /// Whether the stream is yet to be compared with the first run, and so can have no lane.
    pub fn is_behind(&self, to: Rank, written: impl FnOnce() -> u64) -> bool {
        self.repeats.get(&to).is_some_and(|&len| written() <= len)
    }

    /// The lesser of the shares of its receipts and of its sends that it has replayed. If it sent survivors less than a byte
    /// for each receive, its forecasts count too. They reach a little further than its predecessor got.
    pub fn percent(&self, receipts_left: Option<u64>, written: impl Fn(Rank) -> u64) -> u8 {
        let share = |done: u64, all: u64| (100 * u128::from(done.min(all))).checked_div(all.into());
        let left = if self.has_used_receipts { 0 } else { receipts_left.unwrap_or(self.receipts) };
        let repeated = self.repeats.iter().map(|(&to, &len)| written(to).min(len)).sum();
        let repeats = self.repeats.values().sum();
        let shares = [
            share(self.receipts.saturating_sub(left), self.receipts),
            share(repeated, repeats),
            share(self.foreseen, self.forecast).filter(|_| repeats < self.forecast),
        ];
        shares.into_iter().flatten().min().unwrap_or(0) as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use regrow_protocol::forecast::Forecast;

    #[test]
    fn a_replay_that_has_used_its_receipts_is_only_as_far_as_its_messages() {
        let mut receipts = Vec::new();
        for first in [100, 150, 200] {
            Receipt::Forecast(Forecast { first, outcomes: Outcomes::Named { count: 100 } })
                .encode(&mut receipts);
        }
        let mut progress = ReplayProgress::new(&receipts);
        progress.note(&Report::Foreseen { forecasts: 0, deliveries: 60 });
        assert_eq!(progress.percent(None, |_| 0), 0);
        progress.note(&Report::CaughtUp);
        assert_eq!(progress.percent(None, |_| 0), 30);
        progress.expect(1, 100);
        progress.expect(2, 900);
        assert_eq!([0, 50, 400, 2000].map(|len| progress.percent(Some(9), |_| len)), [0, 10, 50, 100]);
    }
}
