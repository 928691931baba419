//! Why a rank needs a checkpoint, how it is captured, and what a checkpoint lets others forget once it is durable.

use super::{HostedRank, Stage};
use crate::durability::Calls;
use crate::machine::checkpoint_replicator::DurableCheckpoint;
use crate::machine::manifest::taken_from;
use crate::machine::{CONNECTION_FAILED, Context, Limits, Manifest, World};
use crate::message::{Pressure, Writer};
use crate::rank::Capture;
use crate::roster::Proposal;
use crate::{CopyId, MachineId, ORIGIN, Time};
use std::time::Duration;

/// Ranks usually exit together. One that does not takes a last checkpoint after this long.
const LAST_CHECKPOINT_AFTER: Duration = Duration::from_secs(3);
/// A rank that has left a request for a capture unanswered for this long is taken to be in a long computation.
pub const AWAY_AFTER: Duration = Duration::from_secs(2);
/// Tails are long from this fraction of the image.
const LONG_TAILS: u64 = 32;
/// Why an archive or a move is given up. Either would hold other ranks for as long as the capture is put off.
pub const NO_ROOM: &str = "cannot be captured while its machine is short of memory";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Schedule {
    /// When the latest capture was asked for, or else when the rank started.
    pub asked: Time,
    pub is_capturing: bool,
    /// That capture is for no call.
    pub is_alone: bool,
    pub calls: Calls,
    /// It has joined a call, and has yet to be asked for that capture.
    pub is_called: bool,
    /// When it last kept a sender waiting for its next capture.
    pub last_awaited: Option<Time>,
    /// How long the rank took to answer the last request.
    pub capture_took: Duration,
    /// How badly a checkpoint has been needed since the last became durable. One that is due counts as filling.
    pub need: Pressure,
}

impl Schedule {
    pub fn new(now: Time) -> Schedule {
        Schedule {
            asked: now,
            is_capturing: false,
            is_alone: true,
            calls: Calls::default(),
            is_called: false,
            last_awaited: None,
            capture_took: Duration::ZERO,
            need: Pressure::None,
        }
    }
}

impl HostedRank {
    pub fn handle_capture(&mut self, capture: Capture, image_len: u64, cx: &mut Context<impl World>) {
        self.incoming.follow_inlets(cx);
        if !self.is_possible(&capture, cx) {
            return self.disown(cx);
        }
        let is_too_early = !self.heir.may_capture(|sender| taken_from(&capture.taken, sender).position);
        let Capture { taken, unreplayed, deliveries } = capture;
        let receipts = if unreplayed > 0 {
            self.receipt_replicator.inherited() - unreplayed
        } else {
            self.receipt_replicator.end()
        };
        // Here it lies after the checkpoint, which waits for it to be saved.
        if std::mem::take(&mut self.is_still_fenced) {
            self.receipt_replicator.insert(&crate::receipt::Receipt::Fence);
        }
        // The last such receipt is dropped with this checkpoint.
        self.noted_backlog = 0;
        if std::mem::take(&mut self.schedule.is_capturing) {
            self.schedule.capture_took = cx.now - self.schedule.asked;
        }
        // All that it has written has been read by now.
        if self.is_past_output {
            self.unrepeated.forget_lines();
        }
        let verdict = std::mem::take(&mut self.verdict);
        let manifest = Manifest {
            receipts,
            deliveries,
            taken,
            tails: self.log.tails(),
            printed: self.printed,
            unrepeated: Box::new(self.unrepeated.for_checkpoint()),
            image_len,
            verdict: Box::new(verdict.clone()),
            exit: None,
        };
        if is_too_early {
            cx.world.pin(self.checkpoint_replicator.next_id(), &manifest);
            return cx.world.discard(self.incarnation_id.rank);
        }
        self.pin(manifest, cx);
        self.hold_if_moving(&verdict, cx);
    }

    pub fn handle_deposit_failure(
        &mut self,
        copy: CopyId,
        to: MachineId,
        reason: &str,
        cx: &mut Context<impl World>,
    ) {
        self.checkpoint_replicator.handle_failure(copy, to, reason, cx);
    }

    pub(super) fn handle_holding(
        &mut self,
        from: MachineId,
        writer: Writer,
        copies: &[CopyId],
        cx: &mut Context<impl World>,
    ) {
        if let Some(durable) = self.checkpoint_replicator.handle_holding(from, writer, copies, cx) {
            self.forget_covered(&durable, cx);
        }
    }

    pub fn handle_pledged(&mut self, from: MachineId, writer: Writer, number: u64, is_certified: bool) {
        self.checkpoint_replicator.handle_pledged(from, writer, number, is_certified);
    }

    pub(super) fn forget_covered(&mut self, durable: &DurableCheckpoint, cx: &mut Context<impl World>) {
        // A sender that still needs more will ask again.
        (self.schedule.need, self.avoidance) = (Pressure::None, Default::default());
        self.heir.handle_durable(self.checkpoint_replicator.count());
        self.receipt_replicator.trim(durable, cx.now);
        self.incoming.cover(durable, cx);
        cx.world.note_durable(self.incarnation_id.rank, durable.receipts());
    }

    pub(super) fn tick_checkpoints(&mut self, cx: &mut Context<impl World>) {
        self.checkpoint_replicator.is_urgent = self.is_urgent();
        self.checkpoint_replicator.tick(cx);
        self.delay_calls(cx);
        if self.checkpoint_replicator.needs_fresh() {
            self.checkpoint_alone(cx);
        } else if self.checkpoint_is_due(cx) {
            self.need_checkpoint(Pressure::Filling);
        }
        if let Some(reason) = self.checkpoint_replicator.hopeless(cx.now, 2 * cx.config.wait_for_machines) {
            self.give_up_storing(reason.to_owned(), cx);
        }
    }

    /// This machine's network may be to blame, as when it loses only large packets, so the rank is first tried on another.
    /// A successor that stores nothing either halts the job.
    fn give_up_storing(&mut self, reason: String, cx: &mut Context<impl World>) {
        let is_first_try = self.incarnation_id.incarnation == cx.roster.first_incarnation()
            || self.checkpoint_replicator.has_got_further();
        if is_first_try && self.stage == Stage::Running && reason.contains(CONNECTION_FAILED) {
            self.stage = Stage::Halted;
            self.review_lanes(cx);
            let reason = format!("it cannot send its checkpoint to other machines ({reason})");
            cx.world.propose(Proposal::Unfit { incarnation_id: self.incarnation_id, reason });
        } else {
            self.halt(
                format!("its checkpoint cannot be stored on {} machines ({reason})", cx.config.replicas),
                cx,
            );
        }
    }

    /// A capture comes through memory that the program can overwrite, and senders trim by it.
    /// One that was not asked for does no harm, unless another is still being stored.
    fn is_possible(&self, capture: &Capture, cx: &Context<impl World>) -> bool {
        let previous = self.checkpoint_replicator.latest().map_or(ORIGIN, |(_, manifest)| manifest.receipts);
        cx.config.protected
            && self.stage == Stage::Running
            && !self.checkpoint_replicator.is_busy()
            && !self.has_cut_to_keep()
            && capture.unreplayed
                <= if self.replaying {
                    self.receipt_replicator.inherited().saturating_sub(previous)
                } else {
                    0
                }
            && capture.deliveries <= self.deliveries
            && self.incoming.could_have_taken(&capture.taken)
    }

    pub fn checkpoint_is_due(&self, cx: &Context<impl World>) -> bool {
        let latest = self.checkpoint_replicator.latest().map(|(_, manifest)| manifest);
        let receipts = self.receipt_replicator.end() - latest.map_or(ORIGIN, |manifest| manifest.receipts);
        match self.stage {
            Stage::Running => {
                cx.now >= self.schedule.asked + cx.config.checkpoint_every
                    || !self.replaying && receipts > cx.config.limits.receipts_per_checkpoint
            }
            Stage::Reported { at, .. } => {
                // For heavy tails its receivers would capture, which may be about to finish too.
                let after = if self.has_heavy_tails(cx) { cx.config.checkpoint_every } else { Time::ZERO };
                cx.now >= at + after.max(LAST_CHECKPOINT_AFTER)
                    && latest.is_none_or(|manifest| manifest.exit.is_none())
            }
            _ => false,
        }
    }

    /// Notes a reason for a checkpoint. `follow_schedule` chooses the moment.
    pub fn need_checkpoint(&mut self, need: Pressure) {
        self.schedule.need = self.schedule.need.max(need);
    }

    /// Whether a sender is stopped for want of its checkpoint, or its loggers hold all the receipts that they may.
    pub fn is_checkpoint_pressing(&self, limits: &Limits) -> bool {
        self.schedule.need == Pressure::Full || self.has_filled_loggers(limits)
    }

    pub(super) fn has_filled_loggers(&self, limits: &Limits) -> bool {
        self.receipt_replicator.uncovered() > 2 * limits.receipts_per_checkpoint
    }

    pub fn is_away(&self, cx: &Context<impl World>) -> bool {
        self.schedule.is_capturing && cx.now >= self.schedule.asked + AWAY_AFTER
    }

    /// Whether a checkpoint with whole tails would be notably larger.
    pub(super) fn has_long_tails(&self, cx: &Context<impl World>) -> bool {
        let image_len = self.checkpoint_replicator.latest().map_or(0, |(_, manifest)| manifest.image_len);
        self.log.received_backlog() > cx.config.limits.short_tails.max(image_len / LONG_TAILS)
    }

    pub(super) fn is_free(&self, cx: &Context<impl World>) -> bool {
        cx.config.protected
            && cx.roster.end.is_none()
            && !self.schedule.is_capturing
            && !self.checkpoint_replicator.is_busy()
            && !self.is_kept_from_capturing()
            && self.is_past_stored()
            && !self.moving.is_held()
    }

    /// Starts a checkpoint for which it calls nobody, unless one is under way.
    pub fn checkpoint_alone(&mut self, cx: &mut Context<impl World>) {
        if self.is_free(cx) {
            self.capture(!self.schedule.is_called, cx);
        }
    }

    /// The rank must be free.
    pub(super) fn capture(&mut self, is_alone: bool, cx: &mut Context<impl World>) {
        (self.schedule.is_alone, self.schedule.is_called) = (is_alone, false);
        match self.stage {
            Stage::Running => {
                (self.schedule.asked, self.schedule.is_capturing) = (cx.now, true);
                cx.world.request_capture(self.incarnation_id.rank);
            }
            // With this a rank that has exited never runs again, and its senders can free everything.
            Stage::Released { exit, .. } | Stage::Reported { exit, .. } => {
                let (receipts, deliveries) = (self.receipt_replicator.end(), self.deliveries);
                let (taken, tails) = (self.incoming.received(), self.log.tails());
                self.pin(
                    Manifest {
                        receipts,
                        deliveries,
                        taken,
                        tails,
                        printed: self.printed,
                        unrepeated: Box::new(self.unrepeated.for_checkpoint()),
                        image_len: 0,
                        verdict: Default::default(),
                        exit: Some(exit),
                    },
                    cx,
                );
            }
            Stage::Exiting(_) | Stage::Halted => {}
        }
    }

    fn pin(&mut self, manifest: Manifest, cx: &mut Context<impl World>) {
        let id = self.checkpoint_replicator.next_id();
        cx.world.pin(id, &manifest);
        self.checkpoint_replicator.hold(id, manifest);
        self.note_pin(cx);
        self.await_batch(cx);
    }
}
