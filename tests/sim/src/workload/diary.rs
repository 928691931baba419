//! What a program notes as it goes, so that a checker need not take the engine's word for what it observed.

use super::Letter;
use regrow_protocol::rank::Pattern;
use regrow_protocol::receipt::{Call, Outcome, Receipt};
use regrow_protocol::{Destination, IncarnationId};

#[derive(Clone, Debug)]
pub enum Entry {
    /// It began its message of this sequence number to the letter's peer.
    Sent(u64, Letter),
    /// This many bytes went into the sender log, or were printed.
    Wrote(Destination, u64),
    /// It printed this, which has this place in its own account. A replay gives a line the same place, even in a race.
    Line {
        to: Destination,
        place: usize,
        text: Vec<u8>,
    },
    Saw(Sight),
    Made(Receipt),
    /// It put these entries of others in its ring.
    Kept(Vec<u8>),
    /// It took a stream up to `end` from the lane of this incarnation.
    Took {
        from: IncarnationId,
        end: u64,
    },
    /// With the number of its earlier acts.
    Did(usize, Act),
}

/// Something that a forecast of a delivery takes as given, since every replay does the same.
#[derive(Clone, Copy, Debug)]
pub enum Act {
    /// A wildcard for a message that has just been probed counts as naming its source.
    Post(Pattern),
    TryToCancel {
        receive: u64,
        call: Call,
    },
}

/// Something that timing decided.
#[derive(Clone, Debug)]
pub enum Sight {
    Delivery {
        receive: u64,
        letter: Letter,
    },
    /// The answer of a call, with its number if it was a choice that can be forecast.
    Answer {
        call: Call,
        choice: Option<u64>,
        outcome: Outcome,
        of: usize,
    },
    Probed {
        call: Call,
        choice: Option<u64>,
        pattern: Pattern,
        /// The number of the next receive.
        before: u64,
        letter: Letter,
    },
    /// The call ended early, with these one-sided messages.
    Served {
        call: Call,
        letters: Vec<Letter>,
    },
    Miss {
        call: Call,
        choice: Option<u64>,
    },
}
