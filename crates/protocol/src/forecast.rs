//! Forecasts: receipts that are written before what they record has happened.
//!
//! An outcome that fits its forecast needs no other receipt, and what follows it is held only until the
//! forecast is saved, which it usually is already. One that does not fit gets an ordinary receipt, its
//! *correction*. Forecasts are guesses, and no promise depends on their being good ones.
//!
//! A forecast of a delivery gives only its source. The message is then the first of that source's that the receive
//! accepts and that no earlier receive has got, which is MPI's rule. Timing has no part in that: it follows from
//! the source's stream, from what the program posted, and from the receipts and forecasts of the earlier receives.

use crate::Rank;
use serde::{Deserialize, Serialize};

/// Named receives, wildcard receives and choices are each numbered in the order in which the program makes them.
/// A forecast is for some of one kind that it has not made yet, and replaces all earlier ones from `first` on.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Forecast {
    pub first: u64,
    pub outcomes: Outcomes,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcomes {
    /// Receives that name their source get a message from it. A cancellation does not fit, and nor
    /// does a message that is synchronous, or that overtakes very many.
    Named { count: u32 },
    /// Wildcard receives get messages from these sources, round and round. The cycle began `lead` of them before
    /// the first. A source that is no rank of the job forecasts nothing.
    Wildcards { count: u32, lead: u32, cycle: Vec<Rank> },
    /// A wait for any of several receives returns the first, and one for some of them returns all.
    /// A probe that names its source finds the message that a receive would get. A poll is no choice.
    Choices { count: u32 },
}

impl Forecast {
    /// That one wildcard receive gets a message from this source.
    pub fn wildcard(first: u64, source: Rank) -> Forecast {
        Forecast { first, outcomes: Outcomes::Wildcards { count: 1, lead: 0, cycle: vec![source] } }
    }

    #[inline]
    pub fn end(&self) -> u64 {
        let (Outcomes::Named { count } | Outcomes::Wildcards { count, .. } | Outcomes::Choices { count }) =
            self.outcomes;
        self.first.saturating_add(count.into())
    }

    #[inline]
    pub fn covers(&self, index: u64) -> bool {
        (self.first..self.end()).contains(&index)
    }

    /// The source of the message for the receive of this kind that has this number, and names this source or none.
    #[inline]
    pub fn source_for(&self, index: u64, named: Option<Rank>) -> Option<Rank> {
        match &self.outcomes {
            Outcomes::Named { .. } if self.covers(index) => named,
            Outcomes::Wildcards { lead, cycle, .. } if self.covers(index) => {
                let place = (index - self.first + u64::from(*lead)).checked_rem(cycle.len() as u64)?;
                Some(cycle[place as usize])
            }
            _ => None,
        }
    }
}
