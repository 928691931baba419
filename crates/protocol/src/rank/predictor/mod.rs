//! The forecasts that are in force, and the guesswork that makes new ones.
//!
//! Replay uses only the [`Plan`]s, which it rebuilds from the receipts. So the guesswork need not be
//! repeatable, and can cost time but never a right answer.

mod choices;
mod cycles;
mod named;

pub use choices::Choices;
pub use cycles::Cycles;
pub use named::Named;

use crate::forecast::Forecast;
use std::collections::VecDeque;

/// Counts the forecasts that a rank has written, from 1. An inherited one is 0, or has an old number.
pub type Serial = u64;

/// The most receives that one forecast is for. A plan reaches half as far again, and there are two kinds of receive. So a
/// rank that loses its loggers goes on for at most three times as many, which `docs/guarantees.md` promises.
const MOST_RECEIVES: u64 = 1 << 13;
/// A long plan is topped up after this many receives. Each forecast then has time to wait for the daemon's next tick.
const TOP_UP: u64 = MOST_RECEIVES / 4;

/// How many receives to add to a plan that has so many `left`, if any are due. One that is trusted for `trust` receives is
/// renewed half-way, and one that can grow no longer is topped up by `step`.
#[inline]
fn renewal(left: u64, trust: u64, step: u64) -> Option<u64> {
    let (trust, step) = if trust < MOST_RECEIVES { (trust, trust) } else { (MOST_RECEIVES, step) };
    let room = (trust + trust / 2).checked_sub(left)?;
    (room >= step.min(trust)).then_some(room.min(trust))
}

/// When a rank writes its receipts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Timing {
    /// After what they record. For a rank with no protection, which has no use for forecasts,
    /// and for tests in which every send is to wait for a logger.
    After,
    /// Many steps ahead, for all that can be forecast.
    Ahead,
}

/// The forecasts of one kind that have not been used up, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Plan(VecDeque<(Serial, Forecast)>);

impl Plan {
    pub fn insert(&mut self, serial: Serial, forecast: Forecast) {
        while self.0.pop_back_if(|(_, later)| later.first >= forecast.first).is_some() {}
        self.0.push_back((serial, forecast));
    }

    /// The forecast that covers `index`. No smaller index may be asked for afterwards.
    #[inline]
    pub fn at(&mut self, index: u64) -> Option<(Serial, &Forecast)> {
        while self.0.get(1).is_some_and(|(_, next)| next.first <= index) {
            self.0.pop_front();
        }
        self.0.front().filter(|(_, forecast)| forecast.covers(index)).map(|(serial, it)| (*serial, it))
    }

    #[inline]
    pub fn end(&self) -> u64 {
        self.0.back().map_or(0, |(_, forecast)| forecast.end())
    }
}
