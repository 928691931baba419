//! When a rank is checkpointed, and what a checkpoint lets others forget once it is durable.

use super::{Held, Host, Stage};
use crate::machine::{Context, Manifest, World};
use crate::message::Writer;
use crate::rank::Capture;
use crate::{CheckpointId, MachineId, ORIGIN};
use std::time::Duration;

/// Ranks usually exit together. One that does not takes a last checkpoint after this long.
const LAST_CHECKPOINT_AFTER: Duration = Duration::from_secs(3);

impl Host {
    pub fn handle_capture(&mut self, capture: Capture, image_len: u64, cx: &mut Context<impl World>) {
        if !self.is_possible(&capture, cx) {
            return self.disown(cx);
        }
        let Capture { taken, unreplayed, deliveries } = capture;
        let receipts = if unreplayed > 0 { self.saving.inherited() - unreplayed } else { self.saving.end() };
        self.capturing = false;
        self.store(
            Manifest { receipts, deliveries, taken, tails: self.log.tails(), image_len, exit: None },
            cx,
        );
    }

    pub fn handle_deposit_failure(
        &mut self,
        id: CheckpointId,
        to: MachineId,
        reason: &str,
        cx: &mut Context<impl World>,
    ) {
        self.storing.handle_failure(id, to, reason, cx);
    }

    pub(super) fn handle_holding(
        &mut self,
        from: MachineId,
        writer: Writer,
        checkpoints: &[CheckpointId],
        cx: &mut Context<impl World>,
    ) {
        if let Some(durable) = self.storing.handle_holding(from, writer, checkpoints, cx) {
            self.saving.trim(&durable);
            self.incoming.cover(&durable, cx);
        }
    }

    pub(super) fn tick_checkpoints(&mut self, cx: &mut Context<impl World>) {
        self.storing.tick(cx);
        if self.checkpoint_is_due(cx) {
            self.checkpoint(cx);
        }
        if let Some(reason) = self.storing.hopeless(cx.now, 2 * cx.config.wait_for_machines) {
            self.halt(
                format!("its checkpoint cannot be stored on {} machines ({reason})", cx.config.replicas),
                cx,
            );
        }
    }

    /// A capture comes through memory that the program can overwrite, and senders trim by it.
    /// One that was not asked for does no harm, unless another is still being stored.
    fn is_possible(&self, capture: &Capture, cx: &Context<impl World>) -> bool {
        let previous = self.storing.latest().map_or(ORIGIN, |(_, manifest)| manifest.receipts);
        cx.config.protected
            && self.stage == Stage::Running
            && !self.storing.is_busy()
            && capture.unreplayed
                <= if self.replaying { self.saving.inherited().saturating_sub(previous) } else { 0 }
            && capture.deliveries <= self.deliveries
            && self.incoming.could_have_taken(&capture.taken)
    }

    fn checkpoint_is_due(&self, cx: &Context<impl World>) -> bool {
        let latest = self.storing.latest().map(|(_, manifest)| manifest);
        let receipts = self.saving.end() - latest.map_or(ORIGIN, |manifest| manifest.receipts);
        self.storing.needs_fresh()
            || match self.stage {
                Stage::Running => {
                    period(cx) > self.period
                        || !self.replaying && receipts > cx.config.limits.receipts_per_checkpoint
                }
                Stage::Reported { at, .. } => {
                    cx.now >= at + LAST_CHECKPOINT_AFTER
                        && latest.is_none_or(|manifest| manifest.exit.is_none())
                }
                _ => false,
            }
    }

    /// Starts a checkpoint, unless one is under way.
    pub fn checkpoint(&mut self, cx: &mut Context<impl World>) {
        if !cx.config.protected || cx.roster.end.is_some() || self.capturing || self.storing.is_busy() {
            return;
        }
        self.period = period(cx);
        match self.stage {
            Stage::Running => {
                self.capturing = true;
                cx.world.request_capture(self.life.rank);
            }
            // With this a rank that has exited never runs again, and its senders can free everything.
            Stage::Released { exit, .. } | Stage::Reported { exit, .. } => {
                let (receipts, deliveries) = (self.saving.end(), self.deliveries);
                let (taken, tails) = (self.incoming.received(), self.log.tails());
                self.store(
                    Manifest { receipts, deliveries, taken, tails, image_len: 0, exit: Some(exit) },
                    cx,
                );
            }
            Stage::Exiting(_) | Stage::Halted => {}
        }
    }

    fn store(&mut self, manifest: Manifest, cx: &mut Context<impl World>) {
        let id = self.storing.next_id();
        cx.world.pin(id, &manifest);
        self.storing.hold(id, manifest);
        self.hold(Held::Checkpoint);
    }
}

pub(super) fn period(cx: &Context<impl World>) -> u128 {
    cx.now.as_nanos() / cx.config.checkpoint_every.as_nanos().max(1)
}
