//! Forecasts the receives that name their source. That takes no guesswork, only renewal in good time.

use super::{MOST_RECEIVES, Plan};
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
        let count = (self.next - ORIGIN).max(8 * u64::from(evidence)).min(MOST_RECEIVES);
        let first = self.plan.end().max(self.next);
        (first <= self.next + count / 2)
            .then_some(Forecast { first, outcomes: Outcomes::Named { count: count as u32 } })
    }
}
