//! When a rank is checkpointed, and what a checkpoint lets others forget once it is durable.

use super::heavy_tails::{WaitForRound, has_new_sets, is_heavy};
use super::{HostedRank, Stage};
use crate::machine::checkpoint_replicator::DurableCheckpoint;
use crate::machine::manifest::taken_from;
use crate::machine::rounds::Opening;
use crate::machine::{CONNECTION_FAILED, Context, Limits, Manifest, World};
use crate::message::{Pressure, Writer};
use crate::rank::Capture;
use crate::roster::Proposal;
use crate::{CopyId, MachineId, ORIGIN, Time};
use std::time::Duration;

/// Ranks usually exit together. One that does not takes a last checkpoint after this long.
const LAST_CHECKPOINT_AFTER: Duration = Duration::from_secs(3);
/// A rank that receives little joins at most this many rounds in one interval, whoever calls them.
const MOST_ROUNDS_JOINED: u32 = 4;
/// It joins one that is for others' logs only in this last fraction of its interval.
const NEARLY_DUE: u32 = 8;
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
    /// That capture was meant for a round, which it may have missed since.
    pub is_for_round: bool,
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
            is_for_round: false,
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
        if !self.heir.may_capture(|sender| taken_from(&capture.taken, sender).position) {
            self.schedule.is_capturing = false;
            return;
        }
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
        self.pin(
            Manifest {
                receipts,
                deliveries,
                taken,
                tails: self.log.tails(),
                printed: self.printed,
                unrepeated: Box::new(self.unrepeated.for_checkpoint()),
                image_len,
                verdict: Box::new(verdict.clone()),
                exit: None,
            },
            cx,
        );
        self.announce(cx);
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
        (self.schedule.need, self.wait_for_round) = (Pressure::None, WaitForRound::default());
        self.heir.handle_durable(self.checkpoint_replicator.count());
        self.receipt_replicator.trim(durable, cx.now);
        self.incoming.cover(durable, cx);
        cx.world.note_durable(self.incarnation_id.rank, durable.receipts());
    }

    pub(super) fn tick_checkpoints(&mut self, cx: &mut Context<impl World>) {
        self.tick_round(cx);
        self.wait_out_repair(cx);
        self.checkpoint_replicator.is_urgent = self.is_urgent();
        self.checkpoint_replicator.tick(cx);
        if self.checkpoint_replicator.needs_fresh() {
            self.checkpoint_alone(cx);
        } else if self.checkpoint_is_due(cx) {
            self.need_checkpoint(Pressure::Filling, cx);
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
                !cx.roster.has_own_schedules() && cx.now >= self.schedule.asked + cx.config.checkpoint_every
                    || !self.replaying && receipts > cx.config.limits.receipts_per_checkpoint
            }
            Stage::Reported { at, .. } => {
                // Heavy tails need a round, which would pause the ranks that are about to finish too.
                let after = if self.has_heavy_tails(cx) { cx.config.checkpoint_every } else { Time::ZERO };
                cx.now >= at + after.max(LAST_CHECKPOINT_AFTER)
                    && latest.is_none_or(|manifest| manifest.exit.is_none())
            }
            _ => false,
        }
    }

    /// Notes a reason for a checkpoint. A rank that takes part in rounds waits for `meet_need` to choose the moment.
    pub(super) fn need_checkpoint(&mut self, need: Pressure, cx: &mut Context<impl World>) {
        self.schedule.need = self.schedule.need.max(need);
        self.wait_out_repair(cx);
        if !self.takes_part_in_rounds(cx) {
            self.checkpoint_alone(cx);
        }
    }

    fn takes_part_in_rounds(&self, cx: &Context<impl World>) -> bool {
        match self.stage {
            Stage::Running => true,
            Stage::Released { .. } | Stage::Reported { .. } => {
                self.checkpoint_replicator.has_discarded() || is_heavy(self.tails_at_stake(), cx)
            }
            Stage::Exiting(_) | Stage::Halted => false,
        }
    }

    /// Whether a sender is stopped for want of its checkpoint, or its loggers hold all the receipts that they may.
    pub fn is_checkpoint_pressing(&self, limits: &Limits) -> bool {
        self.schedule.need == Pressure::Full || self.has_filled_loggers(limits)
    }

    pub(super) fn has_filled_loggers(&self, limits: &Limits) -> bool {
        self.receipt_replicator.uncovered() > 2 * limits.receipts_per_checkpoint
    }

    pub fn bring_checkpoint_forward(&mut self) {
        self.schedule.need = self.schedule.need.max(Pressure::Filling);
    }

    pub fn is_away(&self, cx: &Context<impl World>) -> bool {
        self.schedule.is_capturing && cx.now >= self.schedule.asked + AWAY_AFTER
    }

    /// Whether it needs a checkpoint, and could start one.
    pub fn is_in_need(&self, cx: &Context<impl World>) -> bool {
        self.schedule.need > Pressure::None
            && cx.now >= self.wait_for_round.calls_from
            && self.is_free(cx)
            && self.takes_part_in_rounds(cx)
    }

    /// Starts the checkpoint that it needs, unless the next round is worth waiting for.
    pub fn meet_need(&mut self, opening: Opening, cx: &mut Context<impl World>) {
        let waits = match opening {
            Opening::Gathering if self.is_absent() => return self.join_round(cx),
            Opening::Gathering | Opening::Uncalled => false,
            Opening::TooSoon => self.has_long_tails(cx),
            Opening::Closed(began) => {
                cx.now < began + self.patience(true, cx)
                    && (self.schedule.need < Pressure::Full || self.has_long_tails(cx))
            }
        };
        if !waits && !self.avoids(self.log.received_backlog(), cx) {
            self.checkpoint_alone(cx);
        }
    }

    /// Whether a checkpoint outside a round would be notably larger. It would then make the rank miss
    /// the next round too, and where disks are the bottleneck it would never get back in step.
    pub(super) fn has_long_tails(&self, cx: &Context<impl World>) -> bool {
        let image_len = self.checkpoint_replicator.latest().map_or(0, |(_, manifest)| manifest.image_len);
        self.log.received_backlog() > cx.config.limits.short_tails.max(image_len / LONG_TAILS)
    }

    /// Joins a round that has just begun, unless it would copy its memory again for next to nothing.
    pub fn handle_call(&mut self, is_for_logs: bool, cx: &mut Context<impl World>) {
        let every = cx.config.checkpoint_every;
        let rest = if is_for_logs { every - every / NEARLY_DUE } else { every / MOST_ROUNDS_JOINED };
        let is_worthwhile = self.schedule.need > Pressure::None
            || self.is_due_for_cut()
            || cx.now >= self.schedule.asked + rest
            || self.incoming.uncovered() >= cx.config.limits.busy_receiver;
        let is_wanted = is_heavy(self.tails_at_stake(), cx);
        // A capture that it was asked for earlier, and has yet to take, does as well.
        let is_able = if is_wanted { self.may_capture(cx) } else { self.is_free(cx) };
        let stays_out = !self.is_due_for_cut()
            && self.has_heavy_tails(cx)
            && has_new_sets(cx.roster)
            && (self.schedule.need == Pressure::None || cx.now < self.wait_for_round.calls_from);
        if is_worthwhile && is_able && !stays_out && self.takes_part_in_rounds(cx) {
            self.join_round(cx);
        }
    }

    pub(super) fn is_free(&self, cx: &Context<impl World>) -> bool {
        !self.schedule.is_capturing && self.may_capture(cx)
    }

    fn may_capture(&self, cx: &Context<impl World>) -> bool {
        cx.config.protected
            && cx.roster.end.is_none()
            && !self.checkpoint_replicator.is_busy()
            && !self.is_kept_from_capturing()
            && self.is_past_stored()
            && !self.moving.is_held()
    }

    /// Starts a checkpoint that is no part of a round, unless one is under way.
    pub fn checkpoint_alone(&mut self, cx: &mut Context<impl World>) {
        if self.is_free(cx) {
            self.capture(cx);
        }
    }

    pub(super) fn capture(&mut self, cx: &mut Context<impl World>) {
        match self.stage {
            Stage::Running if self.schedule.is_capturing => {}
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
                self.announce(cx);
            }
            Stage::Exiting(_) | Stage::Halted => {}
        }
    }

    fn pin(&mut self, manifest: Manifest, cx: &mut Context<impl World>) {
        let id = self.checkpoint_replicator.next_id();
        cx.world.pin(id, &manifest);
        self.checkpoint_replicator.hold(id, manifest);
        self.note_pin(cx);
    }
}
