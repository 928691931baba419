//! What a live rank writes down: forecasts before outcomes, and receipts after those that did not fit.

use super::Engine;
use crate::forecast::{Forecast, Outcomes};
use crate::lateness::{Foreseeable, Occasion, Reason};
use crate::rank::mailbox::Match;
use crate::rank::predictor::{Serial, Timing};
use crate::rank::requests::Expected;
use crate::rank::{Buffer, Pattern, Port, Report};
use crate::receipt::Receipt;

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
    /// The numbers of the next receive and choice.
    pub fn next_numbers(&self) -> [u64; 2] {
        [self.mailbox.next_receive, self.choices.next]
    }

    /// Writes a forecast, unless the rank is replaying. The engine makes its own; a test may add wild ones.
    pub fn forecast(&mut self, port: &mut impl Port, forecast: Forecast) {
        let [receive, choice] = self.next_numbers();
        let next = match forecast.outcomes {
            Outcomes::Deliveries { .. } => receive,
            Outcomes::Choices { .. } => choice,
        };
        assert!(forecast.first >= next, "a forecast is for what has not happened");
        if self.replay.is_none() {
            self.record(port, Receipt::Forecast(forecast.clone()));
            self.reliance.written += 1;
            self.adopt(self.reliance.written, forecast);
        }
    }

    pub(super) fn adopt(&mut self, serial: Serial, forecast: Forecast) {
        let plan = match forecast.outcomes {
            Outcomes::Deliveries { .. } => {
                // Posting does not wait for replay, which may therefore come to a forecast late.
                if forecast.first < self.mailbox.next_receive {
                    self.mailbox.requests.expect_from(forecast.first, |it| expected(serial, &forecast, it));
                }
                &mut self.cycles.plan
            }
            Outcomes::Choices { .. } => &mut self.choices.plan,
        };
        plan.insert(serial, forecast);
    }

    /// The forecast for the receive that is about to be posted, written now if need be.
    pub(super) fn expect(&mut self, port: &mut impl Port, pattern: Pattern) -> Option<Expected> {
        let receive = self.mailbox.next_receive;
        let is_forecasting = self.replay.is_none() && self.timing == Timing::Ahead;
        if is_forecasting && let Some(forecast) = self.cycles.propose(receive, self.evidence) {
            self.forecast(port, forecast);
        }
        let planned = self.planned(receive);
        let Some(source) = pattern.source.filter(|_| is_forecasting) else { return planned };
        if self.cycles.is_trusted(self.evidence) && planned.is_some_and(|it| it.source == source) {
            return planned;
        }
        if self.cycles.is_worth_guessing(receive) {
            let sequence = self.mailbox.guess(source, pattern);
            self.cycles.doubt(receive);
            self.forecast(port, Forecast::delivery(receive, source, sequence));
            return self.planned(receive).map(|expected| Expected { is_guess: true, ..expected });
        }
        planned
    }

    fn planned(&mut self, receive: u64) -> Option<Expected> {
        let (serial, forecast) = self.cycles.plan.at(receive)?;
        expected(serial, forecast, receive)
    }

    pub(super) fn report_matches(&mut self, port: &mut impl Port) {
        for index in 0..self.mailbox.matches.len() {
            let Match { receive, source, sequence, context, expected, is_foreseen, is_replayed, .. } =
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
            if expected.is_some_and(|expected| expected.is_guess) {
                self.cycles.note_guess(is_foreseen);
            }
            if self.timing == Timing::Ahead {
                self.cycles.note_delivery(receive, source, sequence, context);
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
            port.report(Report::Foreseen {
                forecasts: *relied_on - *inherited,
                deliveries: std::mem::take(deliveries),
            });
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

    pub(super) fn miss(&mut self, port: &mut impl Port) {
        (self.missed, self.told_of_miss) = (Some(self.call), self.call);
        port.missed(self.call);
    }

    pub(super) fn record_misses(&mut self, port: &mut impl Port) {
        if let Some(through) = self.missed.take() {
            port.report(Report::Receipt(Receipt::Missed { through }));
        }
    }
}

fn occasion(unforeseen: &Match) -> Occasion {
    if unforeseen.is_synchronous {
        return Occasion::Other(Reason::Synchronous);
    }
    let outcome = if unforeseen.is_wildcard { Foreseeable::Wildcard } else { Foreseeable::Named };
    Occasion::Unforeseen { outcome, was_forecast: unforeseen.expected.is_some() }
}

#[inline]
fn expected(serial: Serial, forecast: &Forecast, receive: u64) -> Option<Expected> {
    let (source, sequence) = forecast.message_for(receive)?;
    Some(Expected { source, sequence, serial, is_guess: false })
}
