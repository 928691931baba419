//! The half of the protocol that lives in a rank: matching, making receipts, and replaying them.
//!
//! [`Engine`] is plain data, so a checkpoint of the process is a checkpoint of the engine. It never
//! blocks. A call that cannot finish returns [`Stall::Pending`], and its driver may then sleep or take
//! a checkpoint before making the same call again.

mod blocked;
mod engine;
pub mod envelope;
mod mailbox;
mod pending_send;
mod predictor;
mod replay_log;
mod requests;

pub use blocked::{Blocked, Need};
pub use engine::Engine;
pub use pending_send::PendingSend;
pub use predictor::Timing;

use crate::lateness::Occasion;
use crate::receipt::{Call, Outcome, Receipt};
use crate::{Mark, Rank};
use serde::{Deserialize, Serialize};

/// Which messages a receive or a probe accepts. `None` is a wildcard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Pattern {
    pub source: Option<Rank>,
    pub context: u64,
    pub tag: Option<i32>,
}

/// Where a message goes, and what it is matched by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Address {
    pub to: Rank,
    pub context: u64,
    pub tag: i32,
}

/// The context of messages that no receive takes. Their receiver [serves](Engine::poll_or_serve) them as it waits or polls.
pub const ONE_SIDED: u64 = u64::MAX;

/// A message in the context [`ONE_SIDED`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct OneSided {
    pub source: Rank,
    pub payload: Vec<u8>,
}

/// A receive or a synchronous send in progress. Only waiting for it, or forgetting it, uses it up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Request(u32);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Status {
    pub source: Rank,
    pub tag: i32,
    /// The message's full length. What did not fit in the buffer was dropped.
    pub len: u64,
    pub cancelled: bool,
}

/// What a send takes its bytes from.
pub trait Payload {
    fn size(&self) -> usize;

    /// Fills `room` with the bytes from `offset` on.
    fn read(&self, offset: usize, room: &mut [u8]);

    /// All the bytes, if they are in one piece. They can then be summed as they are copied.
    #[inline]
    fn as_run(&self) -> Option<&[u8]> {
        None
    }
}

impl<T: AsRef<[u8]> + ?Sized> Payload for T {
    #[inline]
    fn size(&self) -> usize {
        self.as_ref().len()
    }

    #[inline]
    fn read(&self, offset: usize, room: &mut [u8]) {
        room.copy_from_slice(&self.as_ref()[offset..][..room.len()]);
    }

    #[inline]
    fn as_run(&self) -> Option<&[u8]> {
        Some(self.as_ref())
    }
}

/// The next piece of some source's stream.
#[derive(Clone, Copy, Debug)]
pub struct Arrival<'a> {
    pub source: Rank,
    pub bytes: &'a [u8],
    pub end: Mark,
    /// Whether `end` was worked out from this very copy of the bytes. If not, the engine does that again.
    pub is_digested: bool,
}

/// The `end` of an empty [`Arrival`] which says that no predecessor had more of the stream, however much has come since.
pub const LASTING_VERDICT: Mark = Mark { position: u64::MAX, ..Mark::START };

/// Where a receive puts its payload.
pub trait Buffer {
    /// Stores `bytes` at `offset`, dropping what does not fit.
    fn write(&mut self, offset: u64, bytes: &[u8]);

    /// All of it, if it is plain memory that may be written in place.
    fn room(&mut self) -> Option<&mut [u8]> {
        None
    }
}

/// A question whose answer depends on timing.
#[derive(Clone, Copy, Debug)]
pub struct Query<'a> {
    pub requests: &'a [Request],
    pub how_many: HowMany,
    /// Also answer if a message fits this.
    pub probe: Option<Pattern>,
    /// Wait for an answer, rather than miss.
    pub blocking: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum HowMany {
    One,
    Several,
    All,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Answer {
    /// An index into the query's requests.
    One(u32),
    Several(Vec<u32>),
    All,
    Probed(Status),
    Missed,
}

/// What the receipts say that a look at the world outside found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Recalled {
    Found(Outcome),
    /// Nothing new.
    Missed,
    /// They say nothing: replay is over, and the rank must look.
    Live,
}

/// Why a call did not finish.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stall {
    /// It needs more to arrive, or room in the sender log.
    Pending,
    /// The program is not doing what it did the first time. The job must halt.
    Diverged(&'static str),
    /// A message from this rank does not fit its checksum. The job must halt.
    Damaged(Rank),
}

impl Stall {
    /// Why the job halts. It must not be `Pending`.
    pub fn reason(self) -> String {
        match self {
            Stall::Pending => unreachable!("this call waits for nothing"),
            Stall::Diverged(how) => crate::halt::diverged(how),
            Stall::Damaged(source) => report_damaged_message(source),
        }
    }
}

fn report_damaged_message(source: Rank) -> String {
    format!(
        "a message from rank {source} does not fit its checksum. That rank has overwritten it by a wild \
         pointer, or else its replay has diverged. Check the program's bounds"
    )
}

/// What a rank tells its daemon, in order with what it appends to the sender log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Report {
    /// If it [holds sends](Receipt::holds_sends), all that is appended after it is held until it is saved.
    Receipt(Receipt),
    /// Outcomes have fitted their forecasts, and this many were deliveries. All that is appended after
    /// this is held until the incarnation's first `forecasts` forecasts are saved.
    Foreseen {
        forecasts: u64,
        deliveries: u64,
    },
    /// A restarted rank cannot replay its steps without more than it has `taken` from `source`. If no
    /// predecessor can have had more, the daemon says so with an empty piece of that stream.
    Awaiting {
        source: Rank,
        taken: u64,
    },
    /// Enough of this source's messages lie unmatched. Repeated whenever one of them is used.
    Throttle(Rank),
    Unthrottle(Rank),
    /// Every receipt has been replayed. Forecasts may remain to be followed.
    CaughtUp,
    /// A restarted rank has come to a point that no predecessor can have passed with its receipts saved.
    /// So it has sent again all that ever left it.
    NewGround,
    /// It waits for a message that has begun to arrive, and that ends here in its source's stream.
    Needs {
        source: Rank,
        end: u64,
    },
    /// What is appended after this may take a lane only once the daemon has [cleared](crate::lane::Clearance) this number.
    /// All receipts before it must be saved by then, and all that the rank has [kept](crate::carry) must be safe.
    Hold(u64),
    /// The receipt of an observation. To the daemon it is like any other, but on a lane it may be [carried](crate::carry).
    Carried(Receipt),
    /// A [receipt](Receipt::Wrote) shows that a predecessor had appended just what this rank has so far.
    Repeated,
}

/// What the protocol needs to know of a rank's memory when it is captured.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Capture {
    /// How much of each source's stream it contains, in order of rank.
    pub taken: Vec<(Rank, Mark)>,
    /// How many bytes of receipts it has still to replay.
    pub unreplayed: u64,
    pub deliveries: u64,
}

/// A rank's link to its daemon.
pub trait Port {
    fn take<T>(&mut self, consume: impl FnOnce(Arrival) -> T) -> Option<T>;

    /// Takes the next pieces of this source's stream straight into `room`, for as long as they are at hand and fit.
    /// Returns the mark at their end, worked out from that copy. The rest of `room` may have been written too.
    fn take_into(&mut self, _source: Rank, _room: &mut [u8]) -> Option<Mark> {
        None
    }

    /// Appends as many of `len` bytes to the sender log as there is room for, and says how many. `fill` writes them
    /// there, a part at a time, and returns the low half of the stream's digest after each, for a lane's frame.
    fn append(&mut self, to: Rank, len: usize, fill: impl FnMut(&mut [u8]) -> u32) -> usize;

    fn report(&mut self, report: Report);

    /// The commonest report, for a driver that has a shorter way for it.
    fn report_foreseen(&mut self, forecasts: u64, deliveries: u64) {
        self.report(Report::Foreseen { forecasts, deliveries });
    }

    /// Notes a missed poll, overwriting the last note. The program may print something that depends
    /// on it without calling again, so the daemon makes the receipt itself when it reads output.
    fn missed(&mut self, call: Call);

    /// Notes the digest for a [`Receipt::Wrote`], overwriting the last note.
    fn wrote(&mut self, _digest: u64) {}

    /// Says what the next receipt or missed poll is for, to a driver that counts them.
    fn explain(&mut self, _occasion: Occasion) {}

    /// Says how many outcomes of its kind come before the first that the next forecast is for.
    fn note_forecast(&mut self, _lead: u64) {}
}

impl Pattern {
    /// Whether it accepts such a message, if that is from its source.
    #[inline]
    fn accepts(self, context: u64, tag: i32) -> bool {
        self.context == context && self.tag.is_none_or(|wanted| wanted == tag)
    }

    /// Whether it accepts every message that `narrower` does.
    #[inline]
    fn includes(self, narrower: Pattern) -> bool {
        self.context == narrower.context
            && (self.source.is_none() || self.source == narrower.source)
            && (self.tag.is_none() || self.tag == narrower.tag)
    }
}

impl Answer {
    pub fn index(&self) -> Option<usize> {
        if let Answer::One(index) = *self { Some(index as usize) } else { None }
    }

    pub fn indices(&self) -> Vec<usize> {
        let Answer::Several(indices) = self else { return Vec::new() };
        indices.iter().map(|&index| index as usize).collect()
    }

    pub fn probed(&self) -> Option<Status> {
        if let Answer::Probed(status) = *self { Some(status) } else { None }
    }
}
