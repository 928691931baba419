//! Deliberate bugs, which show that the properties can fail. The protocol has no hooks for them: each
//! is made by forging what a machine hears, says or stores.

use crate::packet::{Content, Packet};
use crate::process::{Checkpoint, peer_of};
use regrow_protocol::durability::{self, Depth, Notice, Stream};
use regrow_protocol::message::{Message, Part, Pressure, StreamStatus};
use regrow_protocol::roster::Roster;
use regrow_protocol::{MachineId, Mark};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// One logger's acknowledgement counts for all.
    ReleaseEarly,
    /// A send goes out at once, past the queue that waits for receipts.
    SendUnsaved,
    /// One vault's copy counts for all.
    DurableEarly,
    /// A restarted rank takes the checkpoint that it found to be durable, without storing it again.
    TrustWhatWasFound,
    /// A share counts for as much as a whole copy.
    CountShareAsWhole,
    /// Recovery overlooks one of the shares.
    OverlookShare,
    /// Nothing is made again from shares.
    NeverRebuild,
    /// A replica answers a seal, and goes on listening to the old incarnation.
    SkipTheSeal,
    /// Recovery takes the first answer for everyone's.
    ReadTooFew,
    /// A logger offers a later incarnation's log before it has all that this inherited.
    TrustPartialCopy,
    /// A vault whose copy is damaged says that it has none.
    HideDamage,
    /// A vault acknowledges a partner's checkpoint that never reached its disk.
    SkipTheSync,
    /// Older sets are forgotten as soon as there is a new one.
    SettleEarly,
    /// A replica retires on any roster that leaves it out, even if it has heard from a later writer.
    RetireOnStaleRoster,
    /// A sender frees whatever has arrived.
    TrimEarly,
    /// A checkpoint leaves out the sender log's tail.
    LeaveTheTailOut,
    /// Recovery uses a provisional checkpoint that was never certified.
    TrustProvisional,
    /// Recovery passes over a provisional checkpoint that was certified.
    ForgetCertificate,
    /// A receiver that has merely captured counts as stored.
    CertifyEarly,
    /// A checkpoint that falls back keeps its short tails.
    FallBackWithShortTails,
    /// A send does not wait for the forecasts that have stood in for receipts.
    IgnoreForeseen,
    /// A call that has served one-sided messages makes no receipt.
    ServeUnrecorded,
    /// A source says that a wait is in vain, however much it has sent.
    OverlookSent,
    /// A source says that a wait is in vain, though it has steps left to replay.
    AnswerDuringReplay,
    /// A source says that a wait is in vain, and goes on shipping to the asker's predecessor.
    SkipTheFence,
    /// A source that is itself waiting does not pass the question on.
    NeverPassOn,
    /// A rank ships on a lane without waiting for its hold to be cleared.
    ShipUncleared,
    /// A rank ships on a lane without waiting for the forecasts that have stood in for receipts.
    ShipBeforeForecastIsSaved,
    /// A rank can still commit at an inlet after its source's successor has been answered.
    LeaveInletOpen,
    /// Closing an inlet overlooks what was committed since the daemon last looked.
    ForgetLastCommit,
    /// A rank can still claim at an outlet after the fence.
    LeaveOutletOpen,
    /// The daemon, and so the fence, goes by the rank's events alone.
    IgnoreClaims,
    /// The fence counts what has left on a lane, but not what is about to.
    CountOnlyShipped,
    /// A receipt counts as safe on k-1 machines.
    CountTooFewHolders,
    /// Loggers get a rank's receipts without the carried ones that those depend on.
    LogWithoutCarried,
    /// Recovery uses only the carried receipts that its own machine holds.
    GatherNothing,
    /// A gather asks loggers, and not the peers that they name.
    GatherSkipsPeers,
    /// A holder frees a receipt as soon as that is safe.
    FreeBeforeSweep,
    /// A logger goes on answering the asks of an incarnation that has been replaced.
    AnswerAfterSeal,
}

impl Bug {
    /// What arrives in place of `packet`.
    pub(crate) fn forge(self, mut packet: Packet, roster: &Roster) -> Vec<Packet> {
        let Content::Message(message, body) = &mut packet.content else { return vec![packet] };
        let mut speaks_for_all = false;
        match (self, message) {
            (Bug::ReleaseEarly, Message::Saved { .. })
            | (Bug::DurableEarly, Message::Holding { .. })
            | (Bug::ReadTooFew, Message::Sealed { .. }) => speaks_for_all = true,
            (Bug::TrustWhatWasFound, Message::Holding { writer, copies, .. }) => {
                let incarnation = writer.incarnation_id.incarnation;
                copies.iter_mut().for_each(|id| id.checkpoint.incarnation = incarnation);
                speaks_for_all = incarnation > 0;
            }
            (Bug::CountShareAsWhole, Message::Holding { copies, .. }) => {
                copies.iter_mut().for_each(|copy| copy.share = None)
            }
            (Bug::OverlookShare, Message::Sealed { copies, .. }) => {
                copies.retain(|copy| copy.share.is_none_or(|share| share.index > 0))
            }
            (Bug::TrustPartialCopy, Message::Receipts { span, .. }) => span.inherited = span.base,
            (Bug::TrimEarly, Message::Ack(ack)) => ack.covered = ack.received,
            (Bug::TrustProvisional, Message::Sealed { pledge: Some(it), .. }) => it.is_certified = true,
            (Bug::ForgetCertificate, Message::Sealed { pledge: Some(it), .. }) => it.is_certified = false,
            (Bug::CertifyEarly, Message::Durability(durability::Message::Announce(it))) => {
                let streams = vec![Stream { sender: it.of, receiver: it.by.rank, taken: it.mark.position }];
                let notice = Notice { depth: Depth { any: 0, in_rack: 0 }, rack_size: 0, streams };
                let content =
                    Content::Message(Message::Durability(durability::Message::Notice(notice)), Vec::new());
                return vec![packet.clone(), Packet { content, ..packet }];
            }
            (Bug::LogWithoutCarried, Message::Carried { .. }) => return Vec::new(),
            (Bug::LogWithoutCarried, Message::Receipts { carrying: Some(it), .. }) => {
                it.ring_safe = it.ring_end
            }
            (Bug::GatherNothing, Message::Gathered { part, .. }) => {
                (*part, *body) = (Part { at: 0, len: 0, digest: 0 }, Vec::new());
            }
            (Bug::GatherSkipsPeers, Message::Gathered { peers, .. } | Message::Peers { peers, .. }) => {
                peers.clear()
            }
            (Bug::OverlookSent, Message::Awaited { last, .. }) => last.taken = u64::MAX,
            (Bug::NeverPassOn, Message::Awaited { hops: 1.., .. }) => return Vec::new(),
            // A receiver says what has arrived only when it is asked.
            (Bug::TrimEarly, &mut Message::Payload { from, to, at }) => {
                let stream_status = StreamStatus {
                    from,
                    to,
                    base: Mark::START,
                    sent: at,
                    released: at,
                    pressure: Pressure::None,
                };
                let content = Content::Message(Message::StreamStatus(stream_status), Vec::new());
                return vec![packet.clone(), Packet { content, ..packet }];
            }
            _ => {}
        }
        let speakers: Vec<MachineId> =
            if speaks_for_all { roster.machines.keys().copied().collect() } else { vec![packet.from] };
        speakers.into_iter().map(|from| Packet { from, ..packet.clone() }).collect()
    }
}

pub(crate) fn leave_the_tail_out(checkpoint: &mut Checkpoint) {
    for tail in &mut checkpoint.manifest.tails {
        tail.base = Mark::START.after(&checkpoint.memory.sent[peer_of(tail.stream)]);
    }
}
