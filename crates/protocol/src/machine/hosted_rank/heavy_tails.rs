//! Keeps a rank with a large sender log from storing all of it, when a round is late or has been given up.
//!
//! Tails are *heavy* if storing them costs more than capturing again. A rank that has such tails waits for the round,
//! and discards a capture whose round has failed. Every wait ends, and then it stores them after all.

use super::{Held, HostedRank};
use crate::Time;
use crate::machine::{Context, World};
use crate::message::Pressure;
use crate::roster::Roster;
use std::time::Duration;

/// The bytes a second that one rank can expect to store when the whole job stores its tails. While a sender is
/// stopped, a rank waits as long for a round as its tails would take, and so loses twice the least at worst.
const CROWDED_RATE: f64 = (32 << 20) as f64;
/// How many times as long it waits while that stops nobody.
const AT_LEISURE: f64 = 4.0;
/// By then the other machines have heard that the repair is over, and their ranks will join a round.
const AFTER_REPAIR: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct WaitForRound {
    /// Since when it has been avoiding heavy tails, and since when that has been stopping a sender.
    since: Option<Time>,
    urgent_since: Option<Time>,
    /// It calls no round before this.
    pub calls_from: Time,
}

impl HostedRank {
    pub(super) fn has_heavy_tails(&self, cx: &Context<impl World>) -> bool {
        is_heavy(self.log.received_backlog(), cx)
    }

    /// The tails that its absence from a round would leave: its own, or its senders'.
    pub(super) fn tails_at_stake(&self) -> u64 {
        self.log.received_backlog().max(self.incoming.uncovered())
    }

    /// Whether it would still rather wait for a round than have `bytes` of tails stored. The wait begins at the first call.
    pub(super) fn avoids(&mut self, bytes: u64, cx: &Context<impl World>) -> bool {
        if !is_heavy(bytes, cx) {
            return false;
        }
        let (is_urgent, wait) = (self.is_urgent(), &mut self.wait_for_round);
        let waited = cx.now - *wait.since.get_or_insert(cx.now);
        let stopped = if is_urgent { cx.now - *wait.urgent_since.get_or_insert(cx.now) } else { Time::ZERO };
        let storing =
            Duration::from_secs_f64(bytes as f64 / CROWDED_RATE) + self.checkpoint_replicator.took();
        waited < cx.config.wait_for_machines
            && (bytes > cx.config.limits.longest_tails
                || waited < storing.mul_f64(AT_LEISURE) + cx.config.limits.between_rounds
                    && stopped < storing + cx.config.limits.between_rounds)
    }

    /// A rank on a new replica set cannot shorten its tails until that is settled, and nobody can shorten one
    /// that its receiver has yet to replay. But a replay may itself need a checkpoint, to make room in its log.
    pub(super) fn wait_out_repair(&mut self, cx: &Context<impl World>) {
        let is_replaying = || cx.roster.ranks.distinct().any(|placement| placement.recovering);
        if self.schedule.need > Pressure::None
            && self.has_heavy_tails(cx)
            && (has_new_sets(cx.roster) || !self.is_urgent() && is_replaying())
            && self.avoids(self.log.received_backlog(), cx)
        {
            self.wait_for_round.calls_from = cx.now + AFTER_REPAIR;
        }
    }

    /// Lets go of the pinned checkpoint, if it avoids the `bytes` of tails in it. Says whether it did.
    /// No vault may have been sent it as a self-contained one.
    pub(super) fn discard_to_avoid(&mut self, bytes: u64, cx: &mut Context<impl World>) -> bool {
        if self.moving.needs_capture() || !self.avoids(bytes, cx) {
            return false;
        }
        self.checkpoint_replicator.discard(cx);
        self.held.retain(|&(_, held)| held != Held::Checkpoint);
        self.moving.note_discard();
        self.lose_cut("its round of checkpoints was given up", cx);
        self.schedule.need = self.schedule.need.max(Pressure::Filling);
        // Each attempt pauses the job, so they come ever more seldom.
        let wait = &mut self.wait_for_round;
        wait.calls_from = cx.now + (cx.now - wait.since.unwrap_or(cx.now)) / 4;
        self.wait_out_repair(cx);
        true
    }
}

pub(super) fn is_heavy(bytes: u64, cx: &Context<impl World>) -> bool {
    bytes > cx.config.limits.heavy_tails.min(cx.config.limits.longest_tails)
}

pub(super) fn has_new_sets(roster: &Roster) -> bool {
    roster.ranks.distinct().any(|placement| placement.sets.len() > 1)
}
