//! One rank's checkpoints in a job with [own schedules](crate::durability): when it captures, which receivers it leans on, and
//! when it gives up on a slow one.

use super::HostedRank;
use super::round::{ASKED_AT_ONCE, LONGEST_CAPTURE, REMINDER, SHORT_PATIENCE, send};
use crate::durability::{self, Durability, Positions, Schedule};
use crate::machine::{Context, Manifest, Tail, World};
use crate::message::{Message, Pressure};
use crate::{Mark, Rank, Time};
use std::collections::BTreeMap;

/// A rank gives up on all its receivers after this many times its patience. By then those that were only waiting for a slow
/// one of their own have stored their tails for that.
const LAST_RESORT: u32 = 3;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    /// It has no checkpoint under way, or one with whole tails that is in no batch.
    #[default]
    Idle,
    /// Its capture waits for the machine's next batch.
    Waiting,
    /// It is in the batch, and waits for its receivers to say what they have captured.
    Listening(BTreeMap<Rank, Mark>),
    /// Its checkpoint leans, or has. The batch knows that the latest revision is stored from this time on.
    Leaning { stored: Option<Time> },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Leaning {
    stage: Stage,
    /// When the stage began.
    since: Time,
    reminded: Time,
    /// The next reminders go to this receiver and those after it.
    turn: Rank,
    /// One for each tail of its capture.
    landmarks: Vec<Mark>,
    /// The archive that its latest capture is for.
    cut: Option<u64>,
    /// `None` until the calendar is first read.
    schedule: Option<Schedule>,
    /// When the latest capture that the schedule knows of was asked for.
    asked: Time,
    is_for_a_log: bool,
}

impl HostedRank {
    /// Call when a capture has been pinned.
    pub(super) fn await_batch(&mut self, cx: &Context<impl World>) {
        let (landmarks, cut) = (self.log.landmarks(), self.cut_of_capture());
        let leaning = &mut *self.leaning;
        (leaning.stage, leaning.since, leaning.landmarks, leaning.cut) =
            (Stage::Waiting, cx.now, landmarks, cut);
    }

    /// Does what has become possible or due. `calendar` is the time by that clock.
    pub fn advance_own_checkpoint(
        &mut self,
        batch: &mut Durability,
        calendar: Time,
        cx: &mut Context<impl World>,
    ) {
        self.follow_schedule(batch, calendar, cx);
        if self.leaning.stage == Stage::Waiting {
            self.join(batch, cx);
        }
        self.choose_tails(batch, cx);
        self.await_certificate(batch, cx);
        self.advance_repair(cx);
    }

    fn follow_schedule(&mut self, batch: &Durability, calendar: Time, cx: &mut Context<impl World>) {
        let (every, is_free) = (cx.config.checkpoint_every, self.is_free(cx));
        let Leaning { schedule, asked, is_for_a_log, .. } = &mut *self.leaning;
        let schedule = schedule.get_or_insert_with(|| {
            *asked = self.schedule.asked;
            Schedule::new(calendar)
        });
        if std::mem::replace(asked, self.schedule.asked) != self.schedule.asked {
            schedule.handle_capture(every, std::mem::take(is_for_a_log), calendar);
        }
        let is_due =
            self.stage == super::Stage::Running && schedule.is_due(every, calendar) || self.heir.owes();
        // A capture that would only wait for the next batch is better taken then.
        let is_timely = batch.is_open() || batch.awaits_repair() || self.schedule.need == Pressure::Full;
        let is_rested = !self.heir.owes() || cx.now >= self.schedule.asked + REMINDER;
        if is_free && is_timely && is_rested && (is_due || self.schedule.need > Pressure::None) {
            *is_for_a_log = !is_due;
            self.capture(cx);
        }
    }

    fn join(&mut self, batch: &mut Durability, cx: &mut Context<impl World>) {
        // A move loses the log, and must cost the job none of its tolerance.
        let may_lean = !self.heir.owes()
            && !self.moving.needs_capture()
            && !batch.awaits_repair()
            && self.tails_to_ranks().map(|(_, tail)| tail.bytes()).sum::<u64>()
                > cx.config.limits.short_tails;
        if may_lean && batch.is_open() {
            batch.handle_capture(self.incarnation_id.rank, self.pinned().taken_ends());
            self.enter(Stage::Listening(BTreeMap::new()), cx);
        } else if may_lean && cx.now < self.leaning.since + self.patience(true, cx) {
            return;
        } else {
            self.enter(Stage::Idle, cx);
            self.hold_checkpoint();
        }
        for &(sender, mark) in &self.pinned().taken {
            if self.incoming.is_uncovered(sender, mark) {
                self.send_announcement(sender, mark, cx);
            }
        }
    }

    /// A sender has captured, and asks what it may leave out.
    pub fn handle_ask(
        &mut self,
        sender: Rank,
        batch: &Durability,
        calendar: Time,
        cx: &mut Context<impl World>,
    ) {
        let limits = &cx.config.limits;
        let is_busy = self.incoming.uncovered() >= limits.busy_receiver
            && cx.now >= self.schedule.asked + limits.between_rounds;
        let follows = |it: Schedule| it.follows_sender(cx.config.checkpoint_every, is_busy, calendar);
        if self.stage == super::Stage::Running
            && batch.is_open()
            && self.is_free(cx)
            && self.leaning.schedule.is_some_and(follows)
        {
            self.capture(cx);
        }
        let is_at_cut = self.is_due_for_cut() && !self.is_isolated();
        if (self.schedule.is_capturing || is_at_cut) && !self.is_away(cx) {
            return;
        }
        // A capture that waits for the next batch may be waiting for this very sender.
        let latest = self.checkpoint_replicator.latest().filter(|_| self.leaning.stage != Stage::Waiting);
        self.send_announcement(sender, latest.map_or(Mark::START, |(_, it)| it.taken_from(sender)), cx);
    }

    pub fn handle_announcement(&mut self, receiver: Rank, cut: Option<u64>, mark: Mark) {
        let Stage::Listening(heard) = &mut self.leaning.stage else { return };
        // An archive holds only the captures of its cut.
        let mark = if self.leaning.cut.is_none_or(|own| cut == Some(own)) { mark } else { Mark::START };
        let known = heard.entry(receiver).or_default();
        *known = std::cmp::max_by_key(*known, mark, |it| it.position);
    }

    /// Lets the capture go once the receivers that matter have answered, or seem not to be going to.
    fn choose_tails(&mut self, batch: &mut Durability, cx: &mut Context<impl World>) {
        let Stage::Listening(heard) = &self.leaning.stage else { return };
        let unheard =
            || self.tails_to_ranks().filter(|(to, tail)| tail.bytes() > 0 && !heard.contains_key(to));
        let patience = if self.is_urgent() { SHORT_PATIENCE } else { LONGEST_CAPTURE };
        let rank = self.incarnation_id.rank;
        if unheard().map(|(_, tail)| tail.bytes()).sum::<u64>() > cx.config.limits.short_tails
            && cx.now < self.leaning.since + patience
        {
            let unheard = Vec::from_iter(unheard().map(|(to, _)| to));
            for of in self.due_for_reminder(unheard, cx) {
                send(of, &Message::Durability(durability::Message::Ask { by: rank, of }), cx);
            }
            return;
        }
        let mut short = self.pinned().clone();
        for (tail, &landmark) in short.tails.iter_mut().zip(&self.leaning.landmarks) {
            if let Some(&taken) = tail.receiver().and_then(|to| heard.get(&to)) {
                *tail = self.log.shorten(*tail, landmark, taken, cx);
            }
        }
        if self.pinned().bytes() - short.bytes() > cx.config.limits.short_tails {
            self.checkpoint_replicator.lean(short, cx);
            self.enter(Stage::Leaning { stored: None }, cx);
        } else {
            batch.handle_done(rank);
            self.enter(Stage::Idle, cx);
        }
        self.hold_checkpoint();
    }

    fn await_certificate(&mut self, batch: &mut Durability, cx: &mut Context<impl World>) {
        let (rank, k) = (self.incarnation_id.rank, cx.config.replicas);
        batch.poll_certificate(rank).into_iter().for_each(|it| self.checkpoint_replicator.certify(it));
        if let Some(durable) = self.checkpoint_replicator.poll_pledge(cx) {
            self.forget_covered(&durable, cx);
        }
        match self.leaning.stage {
            Stage::Leaning { .. } if !self.checkpoint_replicator.is_busy() => {
                batch.handle_done(rank);
                self.enter(Stage::Idle, cx);
            }
            Stage::Leaning { .. } if batch.is_void() => self.checkpoint_replicator.fall_back(cx),
            Stage::Leaning { stored: None } if self.checkpoint_replicator.is_stored_and_pledged(k) => {
                batch.handle_stored(rank, self.floors());
                self.leaning.stage = Stage::Leaning { stored: Some(cx.now) };
                self.leaning.reminded = Time::ZERO;
            }
            Stage::Leaning { stored: Some(since) } if batch.poll_certificate(rank).is_none() => {
                self.pass_over_slow_receivers(since, batch, cx)
            }
            _ => {}
        }
    }

    fn pass_over_slow_receivers(&mut self, since: Time, batch: &Durability, cx: &mut Context<impl World>) {
        let rank = self.incarnation_id.rank;
        if cx.now < self.leaning.reminded + REMINDER {
            return;
        }
        // The news that a receiver's checkpoint is durable may have been lost.
        for receiver in self.due_for_reminder(self.floors().into_keys().collect(), cx) {
            self.log.ask_receiver(receiver, Pressure::None, cx);
        }
        let patience = self.patience(self.is_urgent(), cx);
        // The successor of a restarted receiver says nothing of its capture until it is past that.
        let is_slow = |&to: &Rank| cx.now >= since + patience || cx.roster.is_unrepaired(to);
        let slow = Vec::from_iter(batch.unstored_receivers(rank).filter(is_slow));
        let Some(whole) = self.checkpoint_replicator.whole() else { return };
        if cx.now >= since + patience * LAST_RESORT || slow.len() == self.floors().len() {
            self.checkpoint_replicator.fall_back(cx);
        } else if !slow.is_empty() {
            let mut longer = self.pinned().clone();
            for (tail, whole) in longer.tails.iter_mut().zip(&whole.tails) {
                if tail.receiver().is_some_and(|to| slow.binary_search(&to).is_ok()) {
                    *tail = *whole;
                }
            }
            self.checkpoint_replicator.lean_less(longer, cx);
        } else {
            return;
        }
        self.leaning.stage = Stage::Leaning { stored: None };
    }

    /// Where the tails of the pinned checkpoint begin, for the receivers that it leans on.
    fn floors(&self) -> Positions {
        let whole = self.checkpoint_replicator.whole().map_or(&[][..], |it: &Manifest| &it.tails);
        let shortened = self.pinned().tails.iter().zip(whole).filter(|(short, whole)| short != whole);
        shortened.filter_map(|(short, _)| Some((short.receiver()?, short.base.position))).collect()
    }

    fn tails_to_ranks(&self) -> impl Iterator<Item = (Rank, &Tail)> {
        self.pinned().tails.iter().filter_map(|tail| Some((tail.receiver()?, tail)))
    }

    /// Those of `receivers`, which are in order, whose turn it is, if any reminder is due.
    fn due_for_reminder(&mut self, mut receivers: Vec<Rank>, cx: &Context<impl World>) -> Vec<Rank> {
        let Leaning { reminded, turn, .. } = &mut *self.leaning;
        if cx.now < *reminded + REMINDER && *reminded != Time::ZERO {
            return Vec::new();
        }
        receivers.retain(|receiver| receiver >= turn);
        (*reminded, *turn) = (cx.now, receivers.get(ASKED_AT_ONCE).copied().unwrap_or(0));
        receivers.truncate(ASKED_AT_ONCE);
        receivers
    }

    fn enter(&mut self, stage: Stage, cx: &Context<impl World>) {
        let leaning = &mut *self.leaning;
        (leaning.stage, leaning.since, leaning.reminded, leaning.turn) = (stage, cx.now, Time::ZERO, 0);
    }

    fn send_announcement(&self, of: Rank, mark: Mark, cx: &mut Context<impl World>) {
        let (by, cut) = (self.incarnation_id.rank, self.leaning.cut);
        send(of, &Message::Durability(durability::Message::Announce { by, of, cut, mark }), cx);
    }
}
