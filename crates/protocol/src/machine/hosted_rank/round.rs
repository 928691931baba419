//! One rank's part in a round: it tells its senders what its capture has taken, and leaves out of
//! its own tails what its receivers tell it.
//!
//! The rank never waits for any of this. Whenever the round fails it, the same capture is stored
//! with its whole tails, and then depends on nobody. [Heavy tails](super::heavy_tails) are the exception.

use super::HostedRank;
use super::checkpoints::Schedule;
use crate::machine::{Context, Manifest, Peer, Tail, World};
use crate::message::{Message, Pressure};
use crate::roster::{Proposal, Roster};
use crate::{Destination, Mark, Rank, Round, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// How long a rank gets to answer a request for a capture. It gets more if it needed that last time.
const CAPTURE_PATIENCE: Duration = Duration::from_secs(2);
/// No rank keeps a round waiting for its capture longer than this.
pub const LONGEST_CAPTURE: Duration = Duration::from_secs(5);
/// How often a receiver whose notice has not come is asked for it.
pub const REMINDER: Duration = Duration::from_millis(100);
/// How many are asked each time. If thousands have not answered, most of their notices are on the way.
pub const ASKED_AT_ONCE: usize = 256;
/// How long a rank waits for a notice or a commit, while a sender is stopped for want of its checkpoint.
pub const SHORT_PATIENCE: Duration = Duration::from_secs(1);
/// It waits no longer for a commit than its whole tails would take at this many bytes a second, but at least this long.
const BRISK_RATE: f64 = (256 << 20) as f64;
const LEAST_PATIENCE: Duration = Duration::from_millis(250);
/// How long it waits for a commit otherwise. Whole tails would only add to what slow disks have to do.
const LONG_PATIENCE: Duration = Duration::from_secs(10);
const FEW_RECEIVERS: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    /// Nothing in this round depends on it.
    #[default]
    Absent,
    Capturing,
    /// Its checkpoint is pinned, and waits for its receivers' notices. There is a landmark for each tail.
    Listening {
        since: Time,
        reminded: Time,
        /// The next reminders go to this receiver and those after it.
        turn: Rank,
        landmarks: Vec<Mark>,
    },
    /// Its senders may be counting on its checkpoint of this number.
    CheckpointReplicator(u64),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Part {
    round: Round,
    stage: Stage,
    /// What each receiver's capture has taken, in this round or in one that the roster has yet to show.
    notices: BTreeMap<Rank, (Round, Mark)>,
    /// A sender has asked for its notice in this round, and it had none.
    was_missed: bool,
}

impl Part {
    fn notice(&self, stream: Destination) -> Option<Mark> {
        let Destination::Rank(receiver) = stream else { return None };
        self.notices.get(&receiver).filter(|(round, _)| *round == self.round).map(|&(_, mark)| mark)
    }

    /// The bytes in the tails of receivers that have said that they are absent, and what those in a replay have yet to take.
    fn missed(&self, tails: &[Tail], roster: &Roster) -> u64 {
        let missed = |tail: &Tail| {
            let (Destination::Rank(to), taken) = (tail.stream, self.notice(tail.stream)?) else {
                return None;
            };
            (taken == Mark::START || roster.placement(to)?.recovering)
                .then(|| tail.bytes().min(tail.end.saturating_sub(taken.position)))
        };
        tails.iter().filter_map(missed).sum()
    }

    /// The receivers whose notice may still shorten a tail, and the bytes in that tail.
    fn unheard(&self, tails: &[Tail]) -> impl Iterator<Item = (Rank, u64)> {
        tails.iter().filter_map(|tail| match tail.stream {
            Destination::Rank(to) if tail.bytes() > 0 && self.notice(tail.stream).is_none() => {
                Some((to, tail.bytes()))
            }
            _ => None,
        })
    }
}

impl HostedRank {
    pub fn is_absent(&self) -> bool {
        self.part.stage == Stage::Absent
    }

    /// Whether it is about to capture in the open round. One that takes long ceases to be.
    pub(super) fn is_joining(&self) -> bool {
        self.part.stage == Stage::Capturing
    }

    pub fn join_round(&mut self, cx: &mut Context<impl World>) {
        if self.may_join(self.part.round, cx) {
            (self.part.stage, self.schedule.is_for_round) = (Stage::Capturing, true);
        }
        self.capture(cx);
    }

    /// Whether the round may be committed, as far as this rank is concerned.
    ///
    /// A commit also makes recovery trust the rank's provisional checkpoints from rounds that were
    /// given up. So each of those must be behind a durable one by now, or belong to an incarnation
    /// that the roster has forgotten. See [`Committed`](crate::roster::Committed).
    pub fn is_ready(&self, roster: &Roster) -> bool {
        roster.committed_for(self.incarnation_id.rank).since == self.incarnation_id.incarnation
            && match self.part.stage {
                Stage::Absent => !self.checkpoint_replicator.is_falling_back(),
                Stage::Capturing | Stage::Listening { .. } => false,
                Stage::CheckpointReplicator(number) => self.checkpoint_replicator.has_stored(number),
            }
    }

    /// Whether a sender is stopped for want of this rank's checkpoint. That may be the rank itself: a pinned
    /// checkpoint keeps the pages of its whole tails, even after the receivers have let the log free them.
    pub(super) fn is_urgent(&self) -> bool {
        self.schedule.need == Pressure::Full || self.log.is_full() && self.checkpoint_replicator.is_busy()
    }

    fn is_capture_late(&self, now: Time) -> bool {
        let Schedule { asked, capture_took, .. } = self.schedule;
        now >= asked + LONGEST_CAPTURE.min(CAPTURE_PATIENCE + capture_took)
    }

    pub fn needs_commit(&self) -> bool {
        self.is_urgent() && self.checkpoint_replicator.uncommitted_since().is_some()
    }

    /// Heavy tails are no reason to keep a round from ranks that have all else that they need.
    pub fn leave_round_if_late(&mut self, cx: &Context<impl World>) {
        if self.is_joining() && self.is_capture_late(cx.now) && !self.is_due_for_cut() {
            self.part.stage = Stage::Absent;
        }
    }

    /// How long others may take over a round, judging by this rank's own deposits.
    pub(super) fn patience(&self, is_short: bool, cx: &Context<impl World>) -> Duration {
        // No round is committed while a machine is silent, and a sender is waiting.
        if self.is_urgent() && self.checkpoint_replicator.has_silent_member(cx.now) {
            return Duration::ZERO;
        }
        let took = self.checkpoint_replicator.took();
        if !is_short {
            return LONG_PATIENCE + took * 4;
        }
        let whole = self.checkpoint_replicator.whole().map_or(self.log.received_backlog(), Manifest::bytes);
        Duration::from_secs_f64(whole as f64 / BRISK_RATE).clamp(LEAST_PATIENCE, SHORT_PATIENCE) + took * 2
    }

    /// Ends its part in a round that the roster has committed or given up. This comes before any
    /// move to a new set, since a provisional checkpoint is on the old one. Says whether one has ended.
    pub(super) fn follow_rounds(&mut self, cx: &mut Context<impl World>) -> bool {
        let ended = std::mem::replace(&mut self.part.round, cx.roster.round);
        if ended == cx.roster.round {
            return false;
        }
        if cx.roster.has_own_schedules() {
            return true;
        }
        self.part.notices.retain(|_, (round, _)| *round > ended);
        // That may be why the round was given up.
        if std::mem::take(&mut self.part.was_missed) && cx.roster.committed < ended {
            self.schedule.need = self.schedule.need.max(Pressure::Filling);
        }
        if let Stage::Listening { .. } = std::mem::take(&mut self.part.stage) {
            self.go_on_without_round(cx);
        } else if let Some(durable) = self.checkpoint_replicator.end_round(cx) {
            self.forget_covered(&durable, cx);
        } else if !self.discard_to_avoid(self.left_out(), cx) {
            self.checkpoint_replicator.fall_back(cx);
        }
        true
    }

    /// The bytes of tails that falling back would add.
    fn left_out(&self) -> u64 {
        self.checkpoint_replicator.whole().map_or(0, |whole| whole.bytes() - self.pinned().bytes())
    }

    fn go_on_without_round(&mut self, cx: &mut Context<impl World>) {
        if !self.discard_to_avoid(self.log.received_backlog(), cx) {
            self.hold_checkpoint();
        }
    }

    /// Sends a capture that has just been pinned on its way, as part of the round if it is in time.
    pub(super) fn announce(&mut self, cx: &mut Context<impl World>) {
        if cx.roster.has_own_schedules() {
            return self.await_batch(cx);
        }
        let was_for_round = std::mem::take(&mut self.schedule.is_for_round);
        if self.part.stage != Stage::Capturing {
            return if was_for_round { self.go_on_without_round(cx) } else { self.hold_checkpoint() };
        }
        for &(sender, mark) in &self.pinned().taken {
            if self.incoming.is_uncovered(sender, mark) {
                self.send_notice(sender, mark, cx);
            }
        }
        let landmarks = self.log.landmarks();
        self.part.stage = Stage::Listening { since: cx.now, reminded: cx.now, turn: 0, landmarks };
        self.listen(cx);
    }

    pub(super) fn handle_taken(&mut self, by: Rank, round: Round, mark: Mark, cx: &mut Context<impl World>) {
        let is_news = self.part.notices.get(&by).is_none_or(|&(known, taken)| {
            // A receiver may say that it is absent, and then join after all.
            (known, taken.position) < (round, mark.position)
        });
        if is_news && round >= self.part.round {
            self.part.notices.insert(by, (round, mark));
        }
        // Looking over thousands of tails at each notice would be too slow. The next tick does it then.
        if self.part.notices.len() <= FEW_RECEIVERS {
            self.listen(cx);
        }
    }

    pub(super) fn handle_question(&mut self, sender: Rank, round: Round, cx: &mut Context<impl World>) {
        let is_announced = match self.part.stage {
            _ if round != self.part.round => return,
            Stage::Capturing => return,
            Stage::Absent => false,
            Stage::Listening { .. } => true,
            // The commit would not wait for a checkpoint that it has taken since.
            Stage::CheckpointReplicator(number) => {
                self.checkpoint_replicator.latest().is_some_and(|(id, _)| id.number == number)
            }
        };
        self.part.was_missed |= !is_announced;
        let mark = if is_announced { self.pinned().taken_from(sender) } else { Mark::START };
        self.send_notice(sender, mark, cx);
    }

    /// Gives up on whatever is taking too long.
    pub(super) fn tick_round(&mut self, cx: &mut Context<impl World>) {
        match self.part.stage {
            Stage::Capturing => {
                if self.is_capture_late(cx.now) && !self.avoids(self.tails_at_stake(), cx)
                    || !self.schedule.is_capturing
                {
                    self.part.stage = Stage::Absent;
                }
            }
            Stage::Listening { .. } => self.listen(cx),
            Stage::CheckpointReplicator(_) => {
                if self
                    .checkpoint_replicator
                    .uncommitted_since()
                    .is_some_and(|since| cx.now >= since + self.patience(self.is_urgent(), cx))
                    && !self.avoids(self.left_out(), cx)
                {
                    self.checkpoint_replicator.fall_back(cx);
                }
            }
            Stage::Absent => {}
        }
    }

    /// Lets the pinned checkpoint go once the notices that matter have come, or seem not to be coming.
    fn listen(&mut self, cx: &mut Context<impl World>) {
        let Stage::Listening { since, reminded, turn, .. } = self.part.stage else { return };
        let patience = if self.is_urgent() { SHORT_PATIENCE } else { LONGEST_CAPTURE };
        let unheard = self.part.unheard(&self.pinned().tails).map(|(_, bytes)| bytes).sum();
        let is_worth_waiting = unheard > cx.config.limits.short_tails;
        // Older sets are forgotten once the latest checkpoint is on the new one, so it must not be provisional.
        let is_settled =
            cx.roster.placement(self.incarnation_id.rank).is_some_and(|rank| rank.sets.len() == 1);
        if is_settled && is_worth_waiting && (cx.now < since + patience || self.avoids(unheard, cx)) {
            if cx.now >= reminded + REMINDER {
                let unheard = self.part.unheard(&self.pinned().tails);
                let mut receivers = unheard.map(|(of, _)| of).filter(move |&of| of >= turn);
                for of in receivers.by_ref().take(ASKED_AT_ONCE) {
                    send(
                        of,
                        &Message::AskTaken { by: self.incarnation_id.rank, of, round: self.part.round },
                        cx,
                    );
                }
                let next = { receivers }.next().unwrap_or(0);
                if let Stage::Listening { reminded, turn, .. } = &mut self.part.stage {
                    (*reminded, *turn) = (cx.now, next);
                }
            }
            return;
        }
        // The next round may find the receivers that this one has missed.
        let missed = self.part.missed(&self.pinned().tails, cx.roster).min(self.log.received_backlog());
        if missed > cx.config.limits.longest_tails && self.discard_to_avoid(missed, cx) {
            self.part.stage = Stage::Absent;
            return cx.world.propose(Proposal::GiveUpRound { round: self.part.round });
        }
        if is_settled {
            self.shorten_tails(cx);
        }
        self.part.stage = Stage::CheckpointReplicator(
            self.checkpoint_replicator.latest().expect("a checkpoint is pinned").0.number,
        );
        self.hold_checkpoint();
    }

    fn shorten_tails(&mut self, cx: &mut Context<impl World>) {
        let Stage::Listening { landmarks, .. } = &self.part.stage else { return };
        let mut short = self.pinned().clone();
        for (tail, &landmark) in short.tails.iter_mut().zip(landmarks) {
            if let Some(taken) = self.part.notice(tail.stream) {
                *tail = self.log.shorten(*tail, landmark, taken, cx);
            }
        }
        if self.pinned().bytes() - short.bytes() > cx.config.limits.short_tails {
            self.checkpoint_replicator.shorten(self.part.round, short, cx);
        }
    }

    fn send_notice(&self, sender: Rank, mark: Mark, cx: &mut Context<impl World>) {
        send(
            sender,
            &Message::Taken { by: self.incarnation_id.rank, of: sender, round: self.part.round, mark },
            cx,
        );
    }

    pub(super) fn pinned(&self) -> &Manifest {
        self.checkpoint_replicator.latest().expect("a checkpoint is pinned").1
    }
}

pub fn send(to: Rank, message: &Message, cx: &mut Context<impl World>) {
    if let Some(placement) = cx.roster.placement(to) {
        cx.world.send(Peer::Machine(placement.machine), message, &[]);
    }
}
