//! When a rank captures: for a need of its own, for which it [calls](crate::durability::Call) its neighbours, or for a call of theirs.

use super::leaning::REMINDER;
use super::{HostedRank, Stage};
use crate::durability::{Ask, Call, Durability, Hint};
use crate::machine::{Context, World};
use crate::message::Pressure;
use crate::{Mark, Rank};

/// A rank captures for a sender's heavy tail unless its latest capture leaves no more than this fraction of that.
const NEGLIGIBLE: u64 = 8;

impl HostedRank {
    pub fn handle_hint(&mut self, hint: Hint, cx: &Context<impl World>) {
        match hint {
            Hint::Call(call) => self.handle_call(call, cx),
            Hint::Delay { number, lasts } => self.schedule.calls.hear_delay(number, lasts, cx.now),
        }
    }

    /// Asks its neighbours to call no checkpoint while it is storing their last, unless that seems stuck.
    pub(super) fn delay_calls(&mut self, cx: &Context<impl World>) {
        let Some(since) = self.checkpoint_replicator.depositing_since().filter(|_| !self.schedule.is_alone)
        else {
            return;
        };
        if cx.now < since + self.patience(false, cx).max(self.checkpoint_replicator.longest_first_deposit()) {
            self.schedule.calls.note_deposit(cx.now - since, cx.now);
        }
    }

    /// Joins the call, unless it would copy its memory again for next to nothing.
    fn handle_call(&mut self, call: Call, cx: &Context<impl World>) {
        if !self.schedule.calls.hear(call) || self.stage != Stage::Running || self.is_kept_from_capturing() {
            return;
        }
        let is_about_to = self.schedule.is_capturing
            || self.schedule.is_called
            || self.schedule.need > Pressure::None && !self.checkpoint_replicator.is_busy();
        if is_about_to
            || call.is_timely(cx.now - self.schedule.asked, cx.config.checkpoint_every)
            || self.uncaptured() >= cx.config.limits.busy_receiver
        {
            self.schedule.calls.join(call);
            self.note_called();
        }
    }

    /// An answer is final, so a rank that is going to capture for the sender gives none until it has.
    pub fn handle_ask(&mut self, ask: &Ask, batch: &Durability, cx: &mut Context<impl World>) {
        let holds_answer = match ask.cut {
            Some(archive) => self.has_yet_to_capture_for(archive, ask.is_heavy),
            None => self.will_capture_for(ask, cx) && (ask.is_heavy || !self.awaits_others(batch)),
        };
        if holds_answer {
            self.schedule.last_awaited = Some(cx.now);
        } else {
            self.send_announcement(ask.by, self.captured_from(ask.by), cx);
        }
    }

    fn will_capture_for(&mut self, ask: &Ask, cx: &Context<impl World>) -> bool {
        self.handle_call(ask.call, cx);
        let left = ask.wanted.end.saturating_sub(self.captured_from(ask.by).position);
        let is_enough = left <= ask.wanted.end.saturating_sub(ask.wanted.start) / NEGLIGIBLE;
        if ask.is_heavy && !is_enough && !self.schedule.is_capturing && !self.schedule.is_called {
            if self.schedule.calls.hear(ask.call) {
                self.schedule.calls.join(ask.call);
                self.note_called();
            // A checkpoint that it has taken for this call may be waiting for this very sender.
            } else if !self.checkpoint_replicator.is_busy() {
                self.schedule.calls.call(true);
                self.note_called();
            }
        }
        // A replay that has filled its log needs its receivers' checkpoints before it can get any further.
        let is_stuck =
            self.recovering && self.log.is_full() || self.has_cut_to_keep() || self.moving.is_held();
        if self.schedule.is_capturing {
            ask.is_heavy || !self.is_away(cx)
        } else {
            self.schedule.is_called && !is_stuck && !(is_enough && self.checkpoint_replicator.is_busy())
        }
    }

    /// Whether its next capture must wait for certificates, which may in turn be waiting for whoever asks.
    fn awaits_others(&self, batch: &Durability) -> bool {
        let is_stored = batch.has(self.incarnation_id.rank) && !self.is_storing_for_batch();
        !self.schedule.is_capturing && (is_stored || !batch.is_open() && !batch.awaits_repair())
    }

    fn note_called(&mut self) {
        (self.schedule.is_called, self.schedule.is_alone) = (!self.schedule.is_capturing, false);
    }

    fn captured_from(&self, sender: Rank) -> Mark {
        self.checkpoint_replicator.latest().map_or(Mark::START, |(_, it)| it.taken_from(sender))
    }

    /// The bytes that it has been given since its latest capture.
    fn uncaptured(&self) -> u64 {
        let each = self.incoming.delivered_ends();
        let each = each.map(|(sender, end)| end.saturating_sub(self.captured_from(sender).position));
        each.fold(0, u64::saturating_add)
    }

    /// Asks for the capture that is needed or called for, unless a later one would have far shorter tails.
    pub(super) fn follow_schedule(&mut self, batch: &Durability, cx: &mut Context<impl World>) {
        let is_delayed =
            self.schedule.calls.is_delayed(cx.now) && !self.is_checkpoint_pressing(&cx.config.limits);
        let is_needed = self.schedule.need > Pressure::None && !is_delayed;
        // What a restarted rank has yet to replay would be in its own tails, and in its senders'.
        let is_wanted = (self.schedule.is_called || self.heir.owes()) && !self.recovering;
        if !is_needed && !is_wanted || !self.is_free(cx) {
            return;
        }
        let is_too_soon = if self.heir.owes() {
            // The last capture may have come too early, before the rank had taken all that it had been given.
            cx.now < self.schedule.asked + REMINDER + self.schedule.capture_took * 4
        } else {
            !batch.is_open() && !batch.awaits_repair() && self.schedule.need < Pressure::Full
        };
        let may_shorten = !self.recovering && (batch.is_open() || self.heir.owes());
        if is_too_soon || !may_shorten && self.avoids(self.log.received_backlog(), cx) {
            return;
        }
        // Ranks that end together need no checkpoint for the first that does.
        let is_alone = !self.schedule.is_called && (!is_needed || self.stage != Stage::Running);
        if !self.schedule.is_called && !is_alone {
            self.schedule.calls.call(!self.checkpoint_is_due(cx));
        }
        self.capture(is_alone, cx);
    }

    /// What it has to pass on, and the ranks that it has talked to since their last checkpoints or its own.
    pub fn poll_hint(&mut self) -> Option<(Hint, impl Iterator<Item = Rank>)> {
        let hint = self.schedule.calls.poll_hint()?;
        Some((hint, self.log.uncovered_receivers().chain(self.incoming.uncovered_senders())))
    }

    /// Whether its machine's batch should wait for it. A member can join only the next, once this one is over.
    pub fn keeps_open(&self, batch: &Durability, cx: &Context<impl World>) -> bool {
        self.is_joining(cx) && !batch.has(self.incarnation_id.rank)
    }

    /// Whether it is about to capture.
    pub(super) fn is_joining(&self, cx: &Context<impl World>) -> bool {
        let is_recent = |time| cx.now < time + cx.config.limits.least_patience;
        let is_awaited = self.schedule.last_awaited.is_some_and(is_recent);
        self.schedule.is_capturing
            && (is_awaited || !self.schedule.is_alone && is_recent(self.schedule.asked))
            || self.schedule.is_called && is_awaited
    }
}
