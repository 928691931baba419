//! Durability among neighbours: how ranks checkpoint on their own schedules, with short tails and nothing central.
//!
//! A checkpoint *leans* on a receiver if its tail leaves out bytes that the receiver has captured, and that the
//! receiver's durable checkpoint lacks. If both ranks are lost, the receiver must start from that capture, which may lean on
//! another in turn. Only a chain that can fail together matters, so no rule looks beyond a few neighbours and a rack.
//!
//! ```text
//!  captured --announce--> tails chosen --deposit, pledge--> stored --notices--> certified --pledge--> durable
//! ```
//!
//! 1. **Durable** ([`Durability`]). The leaning checkpoints of a machine are its *batch*. That is *certified* once it is
//!    stored, and so is all that is leaned on along any path through k-1 machines, or through its rack.
//! 2. **One batch at a time** ([`Durability::is_open`]). So a path that comes back to a machine finds nothing new there.
//! 3. **A stored checkpoint is kept** ([`is_kept`]) until one of its number is durable, since a sender may be certified on
//!    the strength of it. A restarted rank captures nothing, and leans on nobody, until it is past that ([`Heir`]).
//! 4. **A restart** begins at the certified checkpoint ([`may_start_from`]). If a sender lacks bytes that the rank needs,
//!    it *jumps*: it is restarted from the stored one, which from then on counts as certified.
//! 5. **A crash costs no log.** The daemon keeps the sender log for a successor on the same machine.
//! 6. **Repair** ([`Repairs`]). Lost machines count against further losses until every restarted rank has a durable checkpoint
//!    past its stored one, and each receiver has a durable one past what the rank's tails leave out.
//!
//! So if a rank lacks bytes, its sender's log went with a machine, and the sender began at a checkpoint that leans on the
//! rank. That was certified, or the sender jumped for a sender of its own. Follow them back to a certified one. By rule 6 the
//! machines on that path are at most k-1, or one rack. By rules 1 and 2 its certificate saw the rank's checkpoint stored,
//! and rule 3 has kept that. With more losses there may be nothing to jump to, and the job halts.
//!
//! When to capture is only a hint ([`Call`]). journal/own-schedules.md has the reasons.

mod batch;
mod heir;
mod repairs;
mod schedule;
mod wishes;

pub use batch::{Certificate, Depth, Durability, Notice, Reach, Stream};
pub use heir::{Heir, Pledge, Remedy, is_kept, may_start_from};
pub use repairs::Repairs;
pub use schedule::{Call, Calls, Hint};
pub use wishes::Wishes;

use crate::message::Writer;
use crate::{IncarnationId, Mark, Rank};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

/// A position in the stream to or from each of some ranks.
pub type Positions = BTreeMap<Rank, u64>;

/// Each states facts that stay true, so any may be lost, repeated or overtaken.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Message {
    /// For these ranks, from their neighbours.
    Hint {
        hint: Hint,
        ranks: Vec<Rank>,
    },
    /// In answer to a call: the interval that this machine would choose by itself.
    Wish(Duration),
    Ask(Ask),
    Announce(Announcement),
    Notice(Notice),
    /// To a replica, which tells it to any successor of the writer.
    Pledge {
        writer: Writer,
        pledge: Pledge,
    },
    Pledged {
        writer: Writer,
        number: u64,
        is_certified: bool,
    },
}

/// From a sender that has captured: what may its tail leave out?
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ask {
    pub by: Rank,
    pub of: Rank,
    /// The call that it captured for, which may not have reached the receiver, and the archive, if any.
    pub call: Call,
    pub cut: Option<u64>,
    /// The part of the tail that the receiver has had.
    pub wanted: Range<u64>,
    /// The sender would rather have its receivers capture than store its tails.
    pub is_heavy: bool,
}

/// From a receiver: what its latest capture has taken, and the archive that this is for, if any. It frees nothing.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Announcement {
    pub by: IncarnationId,
    pub of: Rank,
    pub cut: Option<u64>,
    pub mark: Mark,
}
