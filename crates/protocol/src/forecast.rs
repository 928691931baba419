//! Forecasts: receipts that are written before what they record has happened.
//!
//! An outcome that fits its forecast needs no other receipt, and what follows it is held only until the
//! forecast is saved, which it usually is already. One that does not fit gets an ordinary receipt, its
//! *correction*. Forecasts are guesses, and no promise depends on their being good ones.

use crate::Rank;
use serde::{Deserialize, Serialize};

/// Receives and choices are each numbered in the order in which the program makes
/// them. A forecast is for some that it has not made yet, and replaces all earlier ones from `first` on.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Forecast {
    pub first: u64,
    pub outcomes: Outcomes,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcomes {
    /// Receives match these messages, round and round. The cycle began `lead` receives before the first.
    Deliveries { count: u32, lead: u32, cycle: Vec<Turn> },
    /// A wait for any of several receives returns the first, and a wait for some of them returns all.
    Choices { count: u32 },
}

/// One place in a cycle of deliveries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Turn {
    /// One that is no rank of the job forecasts nothing.
    pub source: Rank,
    pub sequence: u64,
    /// What the sequence number gains each time round.
    pub stride: u32,
}

impl Forecast {
    /// That one receive matches this message.
    pub fn delivery(receive: u64, source: Rank, sequence: u64) -> Forecast {
        let cycle = vec![Turn { source, sequence, stride: 0 }];
        Forecast { first: receive, outcomes: Outcomes::Deliveries { count: 1, lead: 0, cycle } }
    }

    pub fn end(&self) -> u64 {
        let (Outcomes::Deliveries { count, .. } | Outcomes::Choices { count }) = self.outcomes;
        self.first.saturating_add(count.into())
    }

    pub fn covers(&self, index: u64) -> bool {
        (self.first..self.end()).contains(&index)
    }

    /// The source and sequence number of the message that this receive matches.
    #[inline]
    pub fn message_for(&self, receive: u64) -> Option<(Rank, u64)> {
        let Outcomes::Deliveries { lead, cycle, .. } = &self.outcomes else { return None };
        let place = self.covers(receive).then(|| receive - self.first + u64::from(*lead))?;
        let laps = place.checked_div(cycle.len() as u64)?;
        let turn = cycle[(place % cycle.len() as u64) as usize];
        Some((turn.source, turn.sequence.wrapping_add(laps.wrapping_mul(turn.stride.into()))))
    }
}
