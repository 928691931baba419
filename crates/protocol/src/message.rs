//! What daemons say to each other, and to the console that collects the job's output.
//!
//! Any message may be lost, repeated or overtaken. Each states absolute positions, so the next
//! one repairs the damage. A frame is one encoded [`Message`] followed by its body, if it has one.

use crate::{CheckpointId, CopyId, Destination, Incarnation, IncarnationId, MachineId, Mark, Rank, Time};
use serde::{Deserialize, Serialize};

/// Nearly every frame is a payload for a rank. Those begin with this, which no other does, and have fixed fields.
const BETWEEN_RANKS: u8 = 0xff;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Message {
    /// The body is the stream's bytes from `at`.
    Payload {
        from: IncarnationId,
        to: Destination,
        at: u64,
    },
    StreamStatus(StreamStatus),
    Ack(Ack),

    /// The body is the writer's receipts from `at`. It may be empty, to ask what the logger has.
    Receipts {
        writer: Writer,
        span: ReceiptSpan,
        at: u64,
        sent: Time,
        /// Whether the rank is held up meanwhile.
        urgent: bool,
        /// `None` in a job that carries no receipts.
        carrying: Option<Carrying>,
    },
    /// The logger has the writer's receipts up to `end`, and what is unsafe of its ring up to `ring`. `sent` and `urgent`
    /// are echoed. If `gap`, it had to drop some.
    Saved {
        writer: Writer,
        end: u64,
        ring: u64,
        sent: Time,
        gap: bool,
        urgent: bool,
    },

    /// Asks incarnation `of` of the last wait's source whether that wait is in vain, and so the first too.
    Awaited {
        first: Wait,
        last: Wait,
        of: Incarnation,
        hops: u32,
    },
    /// No predecessor of the rank that waits can have had what it waits for.
    InVain(Wait),
    /// Asks incarnation `of` of `source` how much of its stream a predecessor of `by` can have had.
    AskEnd {
        by: IncarnationId,
        source: Rank,
        of: Incarnation,
    },
    End {
        by: IncarnationId,
        source: Rank,
        end: u64,
    },

    /// Asks what the vault holds, and lets it delete whatever is older than `durable`.
    Inquire {
        writer: Writer,
        durable: Option<CheckpointId>,
    },
    Holding {
        writer: Writer,
        copies: Vec<CopyId>,
        /// The recount of this vault that it knows to be under way, or 0.
        recount: u64,
    },
    /// Asks a vault to send its copy to another.
    Forward {
        checkpoint: CheckpointId,
        to: MachineId,
    },

    /// Makes a logger and vault refuse all earlier incarnations, and then say what they hold.
    Seal {
        by: IncarnationId,
    },
    Sealed {
        by: IncarnationId,
        receipts: Option<ReceiptLog>,
        /// All that it has had, even those that have been damaged.
        copies: Vec<CopyId>,
        /// The latest that it has been told is durable. This is only for counting.
        durable: Option<CheckpointId>,
        /// The greatest that it has.
        pledge: Option<Box<crate::durability::Pledge>>,
    },
    /// Asks a vault what it holds, and seals nothing. The answer is only a hint.
    Peek {
        rank: Rank,
    },
    Peeked {
        rank: Rank,
        copies: Vec<CopyId>,
        pledge: Option<Box<crate::durability::Pledge>>,
    },
    /// Asks a sealed logger for some of the receipts that `writer` left, from `at`.
    Read {
        by: IncarnationId,
        writer: Incarnation,
        at: u64,
    },
    /// The body is the receipts asked for.
    Excerpt {
        by: IncarnationId,
        writer: Incarnation,
        at: u64,
    },

    /// Goes ahead of [`Message::Receipts`]. The body is part of a list of [stretches](crate::machine::Stretch): all that is
    /// unsafe in the writer's ring from `start` to `end`. So far as `safe`, the logger needs nothing.
    Carried {
        writer: Writer,
        safe: u64,
        start: u64,
        end: u64,
        part: Part,
    },
    /// The machines to which the writer may carry receipts. It has named `count` so far, of which these are not lost.
    Peers {
        writer: Writer,
        count: u32,
        peers: Vec<MachineId>,
    },
    PeersSaved {
        writer: Writer,
        count: u32,
    },
    /// Asks what a machine holds of these ranks' carried receipts. Unless it is direct, also all beyond it in the tree.
    Gather {
        id: GatherId,
        wants: Vec<Want>,
    },
    /// The body is part of a list of stretches: those, and the unsafe ones that they may depend on.
    Gathered {
        id: GatherId,
        part: Part,
        /// Whom else a direct gather has to ask.
        peers: Vec<MachineId>,
    },
    /// From a parent in the tree: this sweep has been called, and so the one before has ended.
    Sweep {
        era: u64,
        number: u64,
    },
    /// All ranks on this machine and below it have saved what they had shared when that sweep began.
    Swept {
        era: u64,
        number: u64,
        wants_next: bool,
    },
    /// The body is a frame of one of the last four, which a third machine is to pass on.
    Detour {
        from: MachineId,
        to: MachineId,
    },
    /// Tries a link, or keeps it in use. It is answered at once, and neither takes a detour.
    Ping,
    Pong,
    /// From one daemon to another, to find machines that are [gray](crate::roster::Gray). A `Machine` takes no notice.
    Probe(Probe),
    Probed {
        sent: Time,
    },

    /// Asks a partner to say when its replay has been compared. Until then `by` withholds all that is new.
    AskCompared {
        by: IncarnationId,
        of: IncarnationId,
    },
    Compared {
        by: IncarnationId,
        of: IncarnationId,
        comparison: Comparison,
    },

    Durability(crate::durability::Message),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Comparison {
    /// Its own replay has been compared. Those of these ranks may not have been. `None` stands for too many to name.
    Done { partners: Option<Vec<IncarnationId>> },
    /// Its replay stands still for a full log.
    Stuck,
}

/// With what the sender has lately seen of the machine that it goes to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Probe {
    pub sent: Time,
    /// It has answered far later than the sender's other replicas.
    pub lags: bool,
    pub is_late_vault: bool,
}

/// From a sender: the state of its stream. Always answered with a [`Ack`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StreamStatus {
    pub from: IncarnationId,
    pub to: Destination,
    /// Everything before this has been freed. A console that has no history starts here.
    pub base: Mark,
    /// How far it has transmitted. A receiver that has less asks for a rewind.
    pub sent: u64,
    /// How far it would transmit, if it were allowed.
    pub released: u64,
    pub pressure: Pressure,
}

/// How badly a sender needs its receiver to checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Pressure {
    None,
    /// The sender log is filling.
    Filling,
    /// The sender log is full, and the sender is waiting.
    Full,
}

/// From a receiver: what it has, and how much more it will take.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ack {
    /// The sender, as in its latest [`StreamStatus`]. The receiver takes no more from earlier incarnations.
    pub of: IncarnationId,
    pub by: Destination,
    /// The receiver's incarnation. A console gives 0.
    pub incarnation: Incarnation,
    pub received: Mark,
    /// The sender may transmit up to this position.
    pub limit: u64,
    /// What the receiver's durable checkpoint contains, or what a console has written and synced.
    pub covered: Mark,
    /// Bytes were lost on the way: transmit again from `received`.
    pub rewind: bool,
}

/// A restarted rank can replay its steps no further without more of `source`'s stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Wait {
    pub by: IncarnationId,
    pub source: Rank,
    pub taken: u64,
}

/// Who is writing to a replica, and as a member of which set it is being asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Writer {
    pub incarnation_id: IncarnationId,
    pub set: u64,
}

/// The bounds that a writer puts on its receipts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReceiptSpan {
    /// Receipts before this are covered by a durable checkpoint.
    pub base: u64,
    /// Where the receipts that the writer inherited end. A shorter copy must not be trusted.
    pub inherited: u64,
}

/// A logger's best copy of a rank's receipts. Recovery takes the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReceiptLog {
    pub writer: Incarnation,
    pub end: u64,
    pub base: u64,
    pub own: OwnEnd,
}

/// Where carried receipts continue a copy of a writer's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OwnEnd {
    /// How many bytes of receipts that incarnation had made itself.
    pub made: u64,
    /// The copy ends with this many bytes of an unfinished receipt of the daemon's.
    pub torn: u64,
}

/// What a batch has to do with carried receipts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Carrying {
    /// At the base of its span, and at its own end.
    pub own_base: OwnEnd,
    pub own_end: OwnEnd,
    /// It may depend on the writer's ring between these. A logger that lacks any of that drops it.
    pub ring_safe: u64,
    pub ring_end: u64,
}

/// A body is the bytes from `at` of a whole, which has this length and digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Part {
    pub at: u64,
    pub len: u64,
    pub digest: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GatherId {
    pub era: u64,
    pub by: MachineId,
    pub number: u32,
    /// Whether `by` asks each machine itself.
    pub is_direct: bool,
}

/// The receipts that a replaced incarnation made itself, from `start`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Want {
    pub origin: IncarnationId,
    pub start: u64,
}

impl Message {
    /// Whether it may wait a moment, to share a write with whatever goes the same way next.
    pub fn can_wait(&self) -> bool {
        matches!(
            self,
            Message::Receipts { urgent: false, .. }
                | Message::Saved { urgent: false, .. }
                | Message::Carried { .. }
        )
    }

    /// Appends the message to `frame`. Its body, if any, goes after it.
    pub fn encode(&self, frame: &mut Vec<u8>) {
        if let Message::Payload { from, to: Destination::Rank(to), at } = *self {
            frame.push(BETWEEN_RANKS);
            frame.extend_from_slice([from.rank, from.incarnation, to].map(u32::to_le_bytes).as_flattened());
            frame.extend_from_slice(&at.to_le_bytes());
        } else {
            postcard::to_io(self, frame).expect("a Vec accepts every write");
        }
    }

    /// Splits a frame into its message and body.
    pub fn decode(frame: &[u8]) -> Option<(Message, &[u8])> {
        let [BETWEEN_RANKS, rest @ ..] = frame else { return postcard::take_from_bytes(frame).ok() };
        let (names, rest) = rest.split_first_chunk::<12>()?;
        let (at, body) = rest.split_first_chunk()?;
        let [rank, incarnation, to] = std::array::from_fn(|n| u32::from_le_bytes(names.as_chunks().0[n]));
        let (from, at) = (IncarnationId { rank, incarnation }, u64::from_le_bytes(*at));
        Some((Message::Payload { from, to: Destination::Rank(to), at }, body))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ORIGIN;

    const INCARNATION_ID: IncarnationId = IncarnationId { rank: 70_000, incarnation: 3 };

    fn saved(urgent: bool) -> Message {
        Message::Saved {
            writer: Writer { incarnation_id: INCARNATION_ID, set: 5 },
            end: ORIGIN,
            ring: 0,
            sent: Time::ZERO,
            gap: false,
            urgent,
        }
    }

    #[test]
    fn a_frame_gives_back_its_message_and_body_unless_it_is_cut_short() {
        let payload = |to| Message::Payload { from: INCARNATION_ID, to, at: 3 * ORIGIN };
        for message in [payload(Destination::Rank(9)), payload(Destination::Stdout), saved(true)] {
            let mut frame = Vec::new();
            message.encode(&mut frame);
            assert!((0..frame.len()).all(|len| Message::decode(&frame[..len]).is_none()));
            frame.extend_from_slice(b"body");
            assert_eq!(Message::decode(&frame), Some((message, &b"body"[..])));
        }
    }

    #[test]
    fn only_what_holds_nobody_up_can_wait() {
        assert!(saved(false).can_wait());
        assert!(!saved(true).can_wait());
        assert!(!Message::Payload { from: INCARNATION_ID, to: Destination::Rank(9), at: ORIGIN }.can_wait());
    }
}
