//! Deliberate bugs, each of which must make one checker fire.
//!
//! They are made by forging and bending what passes in and out of the protocol, which has no hooks.

use crate::Promise;
use crate::env::Packet;
use regrow_protocol::machine::Peer;
use regrow_protocol::message::{Message, Part, StreamStatus};
use regrow_protocol::{Destination, IncarnationId, durability};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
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
    /// Recovery uses a provisional checkpoint that was never certified.
    TrustProvisional,
    /// Recovery passes over a provisional checkpoint that was certified.
    ForgetCertificate,
    /// Each notice claims one hop more than is stored.
    CertifyEarly,
    /// A notice says nothing of the chains within a rack.
    IgnoreChainsInRack,
    /// A rank that lacks bytes is not restarted from its stored checkpoint.
    NeverJump,
    /// A daemon keeps nothing of a crashed rank's sender log.
    DropLogAtCrash,
    /// A checkpoint that falls back keeps its short tails.
    FallBackWithShortTails,
    /// A restarted rank decides afresh what its receipts had decided.
    IgnoreReceipts,
    /// Output is released without a receipt for the missed poll before it.
    ForgetMisses,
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
    /// A restarted rank withholds nothing, as if every receiver needed it for a replay.
    WithholdNothing,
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
    // From here on they are bugs of coded checkpoints.
    /// A share counts for as much as a whole copy.
    CountShareAsWhole,
    /// Two vaults have the same share, and both count.
    CountTwinShares,
    /// Recovery overlooks one of the shares, and so passes over a checkpoint that was durable.
    OverlookShare,
    /// Recovery waits for a checkpoint of which too few shares were ever stored.
    InsistOnStrayShares,
    /// Nothing is made again from shares.
    NeverRebuild,
    /// A checkpoint gets no whole copies when its set has become too small for its shares.
    NeverMakeWhole,
    // From here on they are bugs of carrying and of logger lanes, but for the last five.
    /// A rank carries only its own receipts.
    PassNothingOn,
    /// A lane between two ranks on one machine carries nothing.
    CarryNothingWithinMachine,
    /// A receipt counts as safe on k-1 machines.
    CountTooFewHolders,
    /// A receipt counts as safe on k machines of one rack.
    IgnoreRacks,
    /// A safe mark that a machine's ranks share counts for any incarnation of its rank.
    UsePredecessorsMark,
    /// A lane goes on after it has lost a frame of carried receipts.
    TakeAfterLostFrame,
    /// Loggers get a rank's receipts without the carried ones that those depend on.
    LogWithoutCarried,
    /// The carried receipts that a daemon passes on lack the rank's own.
    LeaveOwnOut,
    /// Output does not wait for the carried receipts that the rank has just taken.
    PrintUnsafe,
    /// Nor does what a daemon ships to another rank.
    ResendUnsafe,
    /// What a crashed rank had kept is lost.
    DropRingAtCrash,
    /// A machine answers a gather, and its ranks go on taking from the replaced incarnation's lanes.
    TakeAfterGather,
    /// An answer to a gather lacks the receipts that the wanted ones depend on.
    HandOverWantedOnly,
    /// A gather does not wait for some machines.
    GatherFromTooFew,
    /// A gather asks loggers, and not the peers that they name.
    GatherSkipsPeers,
    /// The answers to a gather still count after another loss.
    KeepOldAnswers,
    /// A successor does not wait for what it has inherited to be saved again.
    TrustGathered,
    /// A holder frees a receipt as soon as that is safe.
    FreeBeforeSweep,
    /// Bytes whose frame would be too long leave without one.
    ShipPastBound,
    /// A rank whose ring is full takes payloads all the same.
    TakeWithFullRing,
    /// An ask on logger lanes lacks the receipts that the rank was passed.
    AskForOwnOnly,
    /// One logger's answer to an ask counts for all.
    OneAnswerForAll,
    /// Loggers' answers clear the hold that follows a capture.
    AskAcrossCapture,
    /// A logger goes on answering the asks of an incarnation that has been replaced.
    AnswerAfterSeal,
    /// A gather overlooks what was kept on logger lanes.
    ForgetAsks,
    /// What a wait, a test or a probe has found is carried, and does not hold the next send.
    CarryChoices,
    /// A call that has served one-sided messages is recorded as having found nothing.
    ServeUnrecorded,
    /// Its receipt names their origins in another order.
    ServeInOtherOrder,
    /// A poll that has found nothing is carried.
    CarryMisses,
    /// A loss counts as repaired before a sweep has ended.
    RepairWithoutSweep,
    /// A rank gets a lane before its loggers have noted the peer.
    CarryBeforeNaming,
    /// A gather begins with the loggers of its own ranks, and not of all that have been replaced since the last sweep.
    GatherForOwnOnly,
    /// A receipt counts as safe on k neighbours of a list whose racks are not named.
    IgnoreChassis,
    /// A rank goes on asking loggers that have been declared lost.
    AskLostLoggers,
    /// A source says that it has sent no more, because its daemon has not read of what left on a lane.
    FenceIgnoresClaims,
    /// A source says that it has sent no more, and goes on shipping to the asker's predecessor.
    SkipFence,
    /// Several lost shares are reported as one.
    UnderstateLostShares,
    /// Replay is found to match whatever the receiver got the first time.
    HideDivergence,
    /// Ranks leave a crowded machine in a job that was not told to rebalance.
    MoveUnasked,
    /// A source says that the predecessors of a restarted rank had none of its stream.
    UnderstateEnd,
}

impl Bug {
    /// The promise whose checker must notice.
    pub fn breaks(self) -> Promise {
        match self {
            Bug::ReleaseEarly | Bug::ForgetMisses | Bug::IgnoreForeseen | Bug::ShipUncleared => {
                Promise::SavedFirst
            }
            Bug::TrustGathered | Bug::OneAnswerForAll | Bug::CarryChoices | Bug::CarryMisses => {
                Promise::SavedFirst
            }
            Bug::ServeUnrecorded | Bug::ServeInOtherOrder => Promise::SavedFirst,
            Bug::PassNothingOn
            | Bug::CarryNothingWithinMachine
            | Bug::CountTooFewHolders
            | Bug::IgnoreRacks
            | Bug::IgnoreChassis
            | Bug::UsePredecessorsMark
            | Bug::TakeAfterLostFrame
            | Bug::LogWithoutCarried
            | Bug::LeaveOwnOut
            | Bug::PrintUnsafe
            | Bug::ResendUnsafe
            | Bug::DropRingAtCrash
            | Bug::TakeAfterGather
            | Bug::HandOverWantedOnly
            | Bug::GatherFromTooFew
            | Bug::GatherSkipsPeers
            | Bug::CarryBeforeNaming
            | Bug::GatherForOwnOnly
            | Bug::KeepOldAnswers
            | Bug::FreeBeforeSweep
            | Bug::RepairWithoutSweep
            | Bug::ShipPastBound
            | Bug::TakeWithFullRing
            | Bug::AskForOwnOnly
            | Bug::AskLostLoggers
            | Bug::AnswerAfterSeal
            | Bug::ForgetAsks => Promise::PastIsCarried,
            Bug::SkipSeal | Bug::WipedReplica => Promise::SavedForGood,
            Bug::TrimEarly
            | Bug::LeaveTailOut
            | Bug::TrustProvisional
            | Bug::ForgetCertificate
            | Bug::CertifyEarly
            | Bug::IgnoreChainsInRack
            | Bug::DropLogAtCrash
            | Bug::FallBackWithShortTails => Promise::FreedAfterDurable,
            Bug::IgnoreReceipts | Bug::InletStaysOpen => Promise::OneHistory,
            Bug::VerdictUnasked | Bug::UnderstateEnd | Bug::SkipFence | Bug::FenceIgnoresClaims => {
                Promise::NewGroundIsNew
            }
            Bug::WithholdNothing => Promise::ComparedFirst,
            Bug::HideDivergence => Promise::SameAnswer,
            Bug::RestartNeighbour | Bug::CommitAfterClose | Bug::MoveUnasked => Promise::SurvivorsGoOn,
            Bug::CryWolf | Bug::InletLosesDigest => Promise::HaltsOnlyBeyondLimits,
            Bug::NeverRewind | Bug::NeverPassOn | Bug::NeverJump => Promise::NeverHangs,
            Bug::PrintRepeats | Bug::TrustJoin => Promise::OutputOnce,
            Bug::IgnoreWindows | Bug::HoardCheckpoints => Promise::BoundedMemory,
            Bug::LongLease => Promise::OneLeaseHolder,
            Bug::NeverSettle | Bug::NeverScrub => Promise::RedundancyReturns,
            Bug::CutEarly | Bug::IsolateChild | Bug::CaptureIsNoHold | Bug::AskAcrossCapture => {
                Promise::OneCut
            }
            Bug::CountShareAsWhole | Bug::CountTwinShares | Bug::OverlookShare => Promise::FreedAfterDurable,
            Bug::InsistOnStrayShares => Promise::HaltsOnlyBeyondLimits,
            Bug::NeverRebuild | Bug::NeverMakeWhole | Bug::UnderstateLostShares => Promise::RedundancyReturns,
            Bug::HoldForLaggard => Promise::CutsAreBrief,
        }
    }

    /// Bends a packet on its way, and may forge an answer to it.
    pub(crate) fn tamper(self, packet: &mut Packet) -> Option<Packet> {
        let (from, to, at_once) = (packet.to, packet.from, packet.sent);
        let answer = |message| Some(Packet { from, to, sent: at_once, message, body: Vec::new() });
        let saved = |writer, end, sent| {
            answer(Message::Saved { writer, end, ring: 0, sent, gap: false, urgent: true })
        };
        match (self, &mut packet.message) {
            (Bug::ReleaseEarly, &mut Message::Receipts { writer, at, sent, .. }) => {
                return saved(writer, at + packet.body.len() as u64, sent);
            }
            (Bug::TrustGathered, &mut Message::Receipts { writer, span, sent, .. }) => {
                return saved(writer, span.inherited, sent);
            }
            (
                Bug::WithholdNothing,
                &mut Message::StreamStatus(StreamStatus { from, to: Destination::Rank(rank), .. }),
            ) => {
                return answer(Message::AskCompared { by: IncarnationId { rank, incarnation: 0 }, of: from });
            }
            (Bug::VerdictUnasked, &mut Message::Awaited { first, hops: 0, .. }) => {
                return answer(Message::InVain(first));
            }
            (Bug::GatherFromTooFew, &mut Message::Gather { id, .. }) if matches!(from, Peer::Machine(id) if id.0 % 3 == 0) =>
            {
                return answer(Message::Gathered {
                    id,
                    part: Part { at: 0, len: 0, digest: 0 },
                    peers: Vec::new(),
                });
            }
            (Bug::GatherSkipsPeers, Message::Gathered { peers, .. }) => peers.clear(),
            (Bug::CarryBeforeNaming, &mut Message::Peers { writer, count, .. }) => {
                return answer(Message::PeersSaved { writer, count });
            }
            (Bug::LogWithoutCarried, Message::Carried { start, end, .. }) => *end = *start,
            (Bug::LogWithoutCarried, Message::Receipts { carrying: Some(it), .. }) => {
                it.ring_safe = it.ring_end
            }
            (Bug::UnderstateEnd, Message::End { end, .. }) => *end = 0,
            (Bug::NeverPassOn, Message::Awaited { of, hops: 1.., .. }) => *of = u32::MAX,
            (Bug::WipedReplica, Message::Sealed { receipts, copies, .. }) if matches!(packet.from, Peer::Machine(id) if id.0 % 3 > 0) =>
            {
                (*receipts, *copies) = (None, Vec::new());
            }
            (Bug::TrimEarly, Message::Ack(ack)) if matches!(ack.by, Destination::Rank(_)) => {
                ack.covered = ack.received;
            }
            (Bug::TrustProvisional, Message::Sealed { pledge: Some(it), .. }) => it.is_certified = true,
            (Bug::ForgetCertificate, Message::Sealed { pledge: Some(it), .. }) => it.is_certified = false,
            (Bug::CountShareAsWhole, Message::Holding { copies, .. }) => {
                copies.iter_mut().for_each(|copy| copy.share = None)
            }
            (Bug::OverlookShare, Message::Sealed { copies, .. }) => {
                copies.retain(|copy| copy.share.is_none_or(|share| share.index > 0))
            }
            (Bug::InsistOnStrayShares, Message::Sealed { copies, durable, .. }) => copies
                .iter_mut()
                .filter(|copy| Some(copy.checkpoint) > *durable)
                .for_each(|copy| copy.share = None),
            (Bug::CertifyEarly, Message::Durability(durability::Message::Notice(it))) => it.depth.any += 1,
            (Bug::IgnoreChainsInRack, Message::Durability(durability::Message::Notice(it))) => {
                it.depth.in_rack = u32::MAX
            }
            (Bug::CryWolf, Message::Ack(ack)) => ack.received.digest ^= 1,
            (Bug::NeverRewind, Message::Ack(ack)) => ack.rewind = false,
            (Bug::IgnoreWindows, Message::Ack(ack)) => ack.limit += 1 << 30,
            _ => {}
        }
        None
    }
}
