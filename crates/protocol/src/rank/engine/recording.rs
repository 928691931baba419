//! What a live rank writes down: forecasts before outcomes, and receipts after those that did not fit.

use super::Engine;
use crate::forecast::{Forecast, Outcomes};
use crate::lateness::{Foreseeable, Occasion, Reason};
use crate::rank::mailbox::Match;
use crate::rank::predictor::{Plan, Serial, Timing};
use crate::rank::requests::Expected;
use crate::rank::{Buffer, Pattern, Port, Report};
use crate::receipt::{Call, Receipt, is_glance};
use crate::short_receipt::Short;

/// Which forecasts have stood in for receipts, and what the daemon has been told of that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Reliance {
    written: Serial,
    /// Those up to here are earlier incarnations', and are saved before this one releases anything.
    inherited: Serial,
    relied_on: Serial,
    reported: Serial,
    /// Foreseen deliveries that have not been reported.
    deliveries: u64,
}

impl Reliance {
    pub fn rely_on(&mut self, serial: Serial) {
        self.relied_on = self.relied_on.max(serial);
    }

    pub fn restart(&mut self) {
        let written = self.written;
        *self =
            Reliance { written, inherited: written, relied_on: written, reported: written, deliveries: 0 };
    }
}

impl<B: Buffer> Engine<B> {
    /// The numbers of the next named receive, wildcard receive and choice.
    pub fn next_numbers(&self) -> [u64; 3] {
        [self.named.next, self.cycles.next, self.choices.next]
    }

    /// Writes a forecast, unless the rank is replaying. The engine makes its own; a test may add wild ones.
    pub fn forecast(&mut self, port: &mut impl Port, forecast: Forecast) {
        let lead = forecast.first.checked_sub(self.plan_for(&forecast).0);
        let lead = lead.expect("a forecast is for what has not happened");
        if self.replay.is_none() {
            port.note_forecast(lead);
            self.record(port, Receipt::Forecast(forecast.clone()));
            self.reliance.written += 1;
            self.adopt(self.reliance.written, forecast);
        }
    }

    pub(super) fn adopt(&mut self, serial: Serial, forecast: Forecast) {
        // Posting does not wait for replay, which may therefore come to a forecast late.
        if !matches!(forecast.outcomes, Outcomes::Choices { .. })
            && forecast.first < self.plan_for(&forecast).0
        {
            self.mailbox.requests.expect(serial, &forecast);
        }
        self.plan_for(&forecast).1.insert(serial, forecast);
    }

    /// The number of the next outcome of a forecast's kind, and the plan for that kind.
    fn plan_for(&mut self, forecast: &Forecast) -> (u64, &mut Plan) {
        match forecast.outcomes {
            Outcomes::Named { .. } => (self.named.next, &mut self.named.plan),
            Outcomes::Wildcards { .. } => (self.cycles.next, &mut self.cycles.plan),
            Outcomes::Choices { .. } => (self.choices.next, &mut self.choices.plan),
        }
    }

    /// Numbers the receive that is about to be posted among its kind, and gives its forecast, written now if need be.
    pub(super) fn expect(&mut self, port: &mut impl Port, pattern: Pattern) -> (u64, Option<Expected>) {
        let is_named = pattern.source.is_some();
        if self.replay.is_none()
            && self.timing == Timing::Ahead
            && let Some(forecast) =
                if is_named { self.named.propose(self.evidence) } else { self.cycles.propose(self.evidence) }
        {
            self.forecast(port, forecast);
        }
        let (next, plan) = if is_named {
            (&mut self.named.next, &mut self.named.plan)
        } else {
            (&mut self.cycles.next, &mut self.cycles.plan)
        };
        let index = std::mem::replace(next, *next + 1);
        let expected = plan.at(index).and_then(|(serial, forecast)| {
            Some(Expected { source: forecast.source_for(index, pattern.source)?, serial })
        });
        (index, expected)
    }

    #[inline]
    pub(super) fn report_matches(&mut self, port: &mut impl Port) {
        for index in 0..self.mailbox.matches.len() {
            let Match { receive, source, sequence, wildcard, expected, is_foreseen, is_replayed, .. } =
                self.mailbox.matches[index];
            match expected.filter(|_| is_foreseen) {
                Some(expected) => {
                    self.reliance.rely_on(expected.serial);
                    self.reliance.deliveries += 1;
                }
                None if is_replayed => {}
                None => {
                    port.explain(occasion(&self.mailbox.matches[index]));
                    self.record(port, Receipt::Delivery { source, sequence, receive });
                }
            }
            if let Some(wildcard) = wildcard.filter(|_| self.timing == Timing::Ahead) {
                self.cycles.note_delivery(wildcard, source);
            }
        }
        self.mailbox.matches.clear();
        if let Some(source) = self.mailbox.drawn_from.take().filter(|source| self.throttled.contains(source))
        {
            port.report(Report::Throttle(source));
        }
    }

    /// Must come before each send. All else that leaves a rank is held for every forecast written so far.
    pub(super) fn report_reliance(&mut self, port: &mut impl Port) {
        let Reliance { inherited, relied_on, reported, deliveries, .. } = &mut self.reliance;
        if std::mem::replace(reported, *relied_on) < *relied_on || *deliveries > 0 {
            port.report_foreseen(*relied_on - *inherited, std::mem::take(deliveries));
        }
    }

    pub(super) fn record(&mut self, port: &mut impl Port, receipt: Receipt) {
        // A miss that is still unrecorded came after the latest send.
        if std::mem::take(&mut self.has_sent) {
            port.report(Report::Receipt(Receipt::Sent(self.sends)));
        }
        self.record_misses(port);
        self.report_reliance(port);
        port.report(Report::Receipt(receipt));
    }

    #[inline]
    pub(super) fn report_of(&self, receipt: Receipt, is_observation: bool) -> Report {
        if is_observation && self.is_carrying { Report::Carried(receipt) } else { Report::Receipt(receipt) }
    }

    pub(super) fn miss(&mut self, port: &mut impl Port) {
        (self.missed, self.told_of_miss) = (Some(self.call), self.call);
        port.missed(self.call);
    }

    /// Comes before the program learns what a forecast may have decided. A successor breaks new ground at a call that was
    /// passed and has no receipt, and would decide otherwise. Forecasts of named receives decide nothing. But a call
    /// that served nothing might have served something.
    #[inline]
    pub(super) fn record_passes(&mut self, port: &mut impl Port) {
        if self.has_passed
            && (self.cycles.plan.end() > 0 || self.choices.plan.end() > 0 || self.service.is_open())
        {
            self.record_misses(port);
        }
    }

    #[inline(always)]
    pub(super) fn record_misses(&mut self, port: &mut impl Port) {
        self.has_passed = false;
        if let Some(through) = self.missed.take() {
            self.record_misses_through(port, through);
        }
    }

    #[inline(never)]
    fn record_misses_through(&mut self, port: &mut impl Port, through: Call) {
        let is_observation = !std::mem::take(&mut self.has_missed_other);
        let receipt = match is_glance(through) || is_glance(self.call) {
            true => Short::receipt(&mut self.short_base, through, None),
            false => Receipt::Missed { through },
        };
        port.report(self.report_of(receipt, is_observation));
    }
}

fn occasion(unforeseen: &Match) -> Occasion {
    if unforeseen.is_synchronous {
        return Occasion::Other(Reason::Synchronous);
    }
    let outcome = if unforeseen.wildcard.is_some() { Foreseeable::Wildcard } else { Foreseeable::Named };
    Occasion::Unforeseen { outcome, was_forecast: unforeseen.expected.is_some() }
}
