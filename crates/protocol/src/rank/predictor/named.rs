//! Forecasts the receives that name their source. That takes no guesswork, only renewal in good time.

use super::{Plan, TOP_UP, renewal};
use crate::ORIGIN;
use crate::forecast::{Forecast, Outcomes};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Named {
    pub plan: Plan,
    /// The number of the next named receive.
    pub next: u64,
}

impl Named {
    pub fn new() -> Named {
        Named { plan: Plan::default(), next: ORIGIN }
    }

    /// A forecast to write before the next receive is posted, if the plan is running out.
    ///
    /// It is for as many receives as the rank has made, since a successor may have to follow it to its end.
    #[inline]
    pub fn propose(&self, evidence: u32) -> Option<Forecast> {
        let trust = (self.next - ORIGIN).max(8 * u64::from(evidence));
        let first = self.plan.end().max(self.next);
        let count = renewal(first - self.next, trust, TOP_UP)? as u32;
        Some(Forecast { first, outcomes: Outcomes::Named { count } })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_plan_is_renewed_far_ahead_and_stays_within_its_half_of_the_promised_bound() {
        let mut named = Named::new();
        for made in 0..100_000 {
            if let Some(forecast) = named.propose(8) {
                assert!(made < 20_000 || forecast.first - named.next > 10_000);
                named.plan.insert(1, forecast);
            }
            assert!(named.plan.at(named.next).is_some() && named.plan.end() - named.next <= 12_500);
            named.next += 1;
        }
    }
}
