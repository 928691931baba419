//! A restarted rank's part in [durability](crate::durability): it jumps if it must, and reports when it is repaired.

use super::{HostedRank, Stage};
use crate::durability::{Heir, Pledge, Remedy};
use crate::machine::{Context, Peer, Tail, World};
use crate::message::{Pressure, StreamStatus};
use crate::roster::Proposal;
use crate::{Rank, Time};
use std::time::Duration;

const REMINDER: Duration = Duration::from_millis(250);
/// A receiver whose checkpoint is not durable after this long is asked to take one.
const PATIENCE: Duration = Duration::from_secs(2);

/// When the rank was started, and when it last asked its receivers how far their durable checkpoints reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Repairing {
    pub since: Time,
    pub asked: Option<Time>,
}

/// For a rank that has just been started from the checkpoint with this `number` and these `tails`. Gives the tails of its log.
pub fn inherit(
    rank: Rank,
    number: u64,
    tails: &[Tail],
    pledge: Option<Pledge>,
    cx: &mut Context<impl World>,
) -> (Heir, Vec<Tail>) {
    let floors = tails.iter().filter_map(|tail| Some((tail.receiver()?, tail.base.position)));
    let longer = tails.iter().map(|&tail| Tail { base: cx.world.prepend_kept(rank, tail), ..tail });
    let (longer, heir) = (longer.collect(), Heir::new(number, floors.collect(), pledge));
    if !heir.owes() {
        cx.world.keep_log(rank, &[]);
    }
    (heir, longer)
}

impl HostedRank {
    /// Call after the stream status has been answered.
    pub(super) fn check_floor(&mut self, peer: Peer, status: &StreamStatus, cx: &mut Context<impl World>) {
        let (sender, incarnation_id) = (status.from.rank, self.incarnation_id);
        let received = self.incoming.received_from(sender).position;
        match self.heir.handle_floor(sender, status.base.position, received) {
            _ if self.stage == Stage::Halted => {}
            Some(Remedy::Jump(checkpoint)) => {
                self.stage = Stage::Halted;
                self.review_lanes(cx);
                cx.world.propose(Proposal::Jump { incarnation_id, checkpoint });
            }
            Some(Remedy::Halt) => self.halt(
                format!(
                    "it needs messages of rank {sender} that are in no log or checkpoint. Both ranks were lost, with \
                     others, before their checkpoints were durable. A higher -k survives more losses at once"
                ),
                cx,
            ),
            // Its predecessor may have throttled this sender later. It cannot capture until it has as much.
            None if self.heir.is_behind(sender, received) => {
                self.incoming.handle_stream_status(peer, &StreamStatus { pressure: Pressure::Full, ..*status }, cx);
            }
            None => {}
        }
    }

    /// Whether it has been given all that its predecessor's stored checkpoint had taken.
    pub(super) fn is_past_stored(&self) -> bool {
        self.heir.may_capture(|sender| self.incoming.delivered_from(sender))
    }

    pub(super) fn advance_repair(&mut self, cx: &mut Context<impl World>) {
        let Some(Repairing { since, asked }) = &mut self.repairing else { return };
        if self.heir.is_repaired() {
            self.repairing = None;
            cx.world.keep_log(self.incarnation_id.rank, &[]);
            cx.world.propose(Proposal::Repaired { incarnation_id: self.incarnation_id });
        } else if asked.is_none_or(|asked| cx.now >= asked + REMINDER) {
            *asked = Some(cx.now);
            let pressure = if cx.now < *since + PATIENCE { Pressure::None } else { Pressure::Filling };
            self.heir.short_of().for_each(|receiver: Rank| self.log.ask_receiver(receiver, pressure, cx));
        }
    }

    /// Call before it is stopped, if its successor is on this machine.
    pub fn keep_log(&self, cx: &mut Context<impl World>) {
        // What was kept for this incarnation reaches further, and a jump would need it.
        if self.heir.owes() {
            return;
        }
        // Until a checkpoint is durable, the successor may start from any revision of it, or from the one before.
        let is_durable = !self.checkpoint_replicator.is_busy();
        let tails = self.checkpoint_replicator.latest().map_or(&[][..], |(_, manifest)| &manifest.tails);
        let left_out = tails.iter().filter(|tail| tail.receiver().is_some()).map(|tail| Tail {
            end: if is_durable { tail.base.position } else { tail.end },
            ..self.log.tail(tail.stream)
        });
        let left_out = Vec::from_iter(left_out.filter(|part| part.end > part.base.position));
        cx.world.keep_log(self.incarnation_id.rank, &left_out);
    }
}
