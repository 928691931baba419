//! Deliberate bugs, each of which must make one checker fire.
//!
//! They are made by forging and bending what passes in and out of the protocol, which has no hooks.

use crate::Promise;
use crate::env::Packet;
use regrow_protocol::Destination;
use regrow_protocol::machine::Peer;
use regrow_protocol::message::Message;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Bug {
    /// Receipts count as saved as soon as they are sent.
    ReleaseEarly,
    /// A replica tells recovery what it has, and goes on listening to the old incarnation.
    SkipSeal,
    /// Some replicas have been wiped, and answer "nothing" rather than "unknown".
    WipedReplica,
    /// A sender frees what has merely arrived.
    TrimEarly,
    /// A checkpoint leaves out the tail of the sender log.
    LeaveTailOut,
    /// Recovery uses a provisional checkpoint whose round was never committed.
    TrustProvisional,
    /// Recovery passes over a provisional checkpoint whose round was committed.
    ForgetCommit,
    /// A machine that has merely heard of a round counts as ready for its commit.
    CommitEarly,
    /// A checkpoint that falls back keeps the tails that it had for its round.
    FallBackWithShortTails,
    /// A restarted rank decides afresh what its receipts had decided.
    IgnoreReceipts,
    /// Output is released without a receipt for the missed poll before it.
    ForgetMisses,
    /// Replay is found to match whatever the receiver got the first time.
    HideDivergence,
    /// A crash restarts the next rank too.
    RestartNeighbour,
    /// A faithful replay is found to differ.
    CryWolf,
    /// Lost bytes are never asked for again.
    NeverRewind,
    /// The console prints bytes again that arrive again.
    PrintRepeats,
    /// A replay's stdout is joined to what the console has, without a look at whether that is the same lines.
    TrustJoin,
    /// Senders ignore their receivers' windows.
    IgnoreWindows,
    /// Vaults never delete anything.
    HoardCheckpoints,
    /// A lease lasts longer than a successor waits.
    LongLease,
    /// Old replica sets are never retired.
    NeverSettle,
    /// Nobody looks at a stored copy until it is needed.
    NeverScrub,
    /// A send does not wait for the forecasts that have stood in for receipts.
    IgnoreForeseen,
    /// A restarted rank is told that it waits in vain, without its source being asked.
    VerdictUnasked,
    /// A source that is itself waiting does not pass the question on.
    NeverPassOn,
    /// The ranks are let past an archive's cut as soon as one machine's have captured.
    CutEarly,
    /// A cut passes a rank that is running a child.
    IsolateChild,
    /// The others are held at a cut for as long as a rank cannot be captured.
    HoldForLaggard,
    /// A rank ships on its lanes without waiting for a clearance.
    ShipUncleared,
    /// A rank goes on taking from the lane of a sender whose successor has been answered.
    InletStaysOpen,
    /// A rank goes on taking from a lane whose inlet has been closed for any other reason.
    CommitAfterClose,
    /// An inlet tells the daemon the position of what the rank has taken, without its digest.
    InletLosesDigest,
    /// What a rank sends after a capture takes a lane at once.
    CaptureIsNoHold,
    /// A source says that it has sent no more, because its daemon has not read of what left on a lane.
    FenceIgnoresClaims,
    /// A source says that it has sent no more, and goes on shipping to the asker's predecessor.
    SkipFence,
}

impl Bug {
    /// The promise whose checker must notice.
    pub fn breaks(self) -> Promise {
        match self {
            Bug::ReleaseEarly | Bug::ForgetMisses | Bug::IgnoreForeseen | Bug::ShipUncleared => {
                Promise::SavedFirst
            }
            Bug::SkipSeal | Bug::WipedReplica => Promise::SavedForGood,
            Bug::TrimEarly
            | Bug::LeaveTailOut
            | Bug::TrustProvisional
            | Bug::ForgetCommit
            | Bug::CommitEarly
            | Bug::FallBackWithShortTails => Promise::FreedAfterDurable,
            Bug::IgnoreReceipts | Bug::InletStaysOpen => Promise::OneHistory,
            Bug::VerdictUnasked | Bug::SkipFence | Bug::FenceIgnoresClaims => Promise::NewGroundIsNew,
            Bug::HideDivergence => Promise::SameAnswer,
            Bug::RestartNeighbour | Bug::CommitAfterClose => Promise::SurvivorsGoOn,
            Bug::CryWolf | Bug::InletLosesDigest => Promise::HaltsOnlyBeyondLimits,
            Bug::NeverRewind | Bug::NeverPassOn => Promise::NeverHangs,
            Bug::PrintRepeats | Bug::TrustJoin => Promise::OutputOnce,
            Bug::IgnoreWindows | Bug::HoardCheckpoints => Promise::BoundedMemory,
            Bug::LongLease => Promise::OneLeaseHolder,
            Bug::NeverSettle | Bug::NeverScrub => Promise::RedundancyReturns,
            Bug::CutEarly | Bug::IsolateChild | Bug::CaptureIsNoHold => Promise::OneCut,
            Bug::HoldForLaggard => Promise::CutsAreBrief,
        }
    }

    /// Bends a packet on its way, and may forge an answer to it.
    pub(crate) fn tamper(self, packet: &mut Packet) -> Option<Packet> {
        match (self, &mut packet.message) {
            (Bug::ReleaseEarly, &mut Message::Receipts { writer, at, sent, .. }) => {
                let message = Message::Saved {
                    writer,
                    end: at + packet.body.len() as u64,
                    ring: 0,
                    sent,
                    gap: false,
                    urgent: true,
                };
                let (from, to) = (packet.to, packet.from);
                return Some(Packet { from, to, sent: packet.sent, message, body: Vec::new() });
            }
            (Bug::VerdictUnasked, &mut Message::Awaited { first, hops: 0, .. }) => {
                let (from, to, message) = (packet.to, packet.from, Message::InVain(first));
                return Some(Packet { from, to, sent: packet.sent, message, body: Vec::new() });
            }
            (Bug::NeverPassOn, Message::Awaited { of, hops: 1.., .. }) => *of = u32::MAX,
            (Bug::WipedReplica, Message::Sealed { receipts, checkpoint, .. }) if matches!(packet.from, Peer::Machine(id) if id.0 % 3 > 0) =>
            {
                (*receipts, *checkpoint) = (None, None);
            }
            (Bug::TrimEarly, Message::Ack(ack)) if matches!(ack.by, Destination::Rank(_)) => {
                ack.covered = ack.received;
            }
            (Bug::TrustProvisional, Message::Seal { committed, .. }) => committed.round = u64::MAX,
            (Bug::ForgetCommit, Message::Seal { committed, .. }) => committed.round = 0,
            (Bug::CommitEarly, Message::Round { ready, .. }) => *ready = true,
            (Bug::CryWolf, Message::Ack(ack)) => ack.received.digest ^= 1,
            (Bug::NeverRewind, Message::Ack(ack)) => ack.rewind = false,
            (Bug::IgnoreWindows, Message::Ack(ack)) => ack.limit += 1 << 30,
            _ => {}
        }
        None
    }
}
