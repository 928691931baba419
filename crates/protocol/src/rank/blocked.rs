//! What a rank that waits is waiting for, as `regrow waits` shows it.

use crate::Rank;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blocked {
    /// Such as `MPI_Recv`.
    pub call: String,
    /// Any one of these would let it go on. There are none if it waits for room to send.
    pub needs: Vec<Need>,
    /// It keeps asking, and may be working in between.
    pub is_polling: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Need {
    /// `None` is a wildcard.
    Message { from: Option<Rank>, tag: Option<i32> },
    /// A receive for its synchronous send.
    Receive { by: Rank },
}

impl Need {
    /// More than so many are told of as [`Need::ANY`].
    pub const MOST: usize = 32;
    pub const ANY: Need = Need::Message { from: None, tag: None };

    pub fn peer(self) -> Option<Rank> {
        match self {
            Need::Message { from, .. } => from,
            Need::Receive { by } => Some(by),
        }
    }
}

impl From<super::Pattern> for Need {
    fn from(pattern: super::Pattern) -> Need {
        Need::Message { from: pattern.source, tag: pattern.tag }
    }
}
