//! From a rank's capture to its [durable](crate::durability) checkpoint: which receivers it leans on, and when it gives up on a
//! slow one. The rank itself waits for none of this.

use super::HostedRank;
use super::patience::{SHORT_PATIENCE, is_heavy};
use crate::durability::{self, Announcement, Ask, Durability, Positions};
use crate::machine::{Context, Manifest, Peer, Tail, World};
use crate::message::{Message, Pressure};
use crate::{Incarnation, Mark, Rank, Time};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

/// How long a receiver gets to capture.
const LONGEST_CAPTURE: Duration = Duration::from_secs(5);
/// How often a receiver that has not answered is asked.
pub const REMINDER: Duration = Duration::from_millis(100);
/// How many are asked each time. If thousands have not answered, most of their answers are on the way.
const ASKED_AT_ONCE: usize = 256;
/// With more, looking over the tails at each answer would be too slow. The next reminder does it then.
const FEW_RECEIVERS: usize = 32;
/// A rank gives up on all its receivers after this many times its patience. By then those that were only waiting for a slow
/// one of their own have stored their tails for that.
const LAST_RESORT: u32 = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    /// It has no checkpoint under way, or one with whole tails that is in no batch.
    #[default]
    Idle,
    /// Its capture waits for the machine's next batch.
    Waiting,
    /// It is in the batch, and waits for its receivers to say what they have captured.
    Listening,
    /// Its checkpoint leans, or has, and the batch does not know the latest revision to be stored.
    Storing,
    /// It waits for its certificate.
    Stored,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Leaning {
    stage: Stage,
    /// When the stage began.
    since: Time,
    reminded: Option<Time>,
    /// The next reminders go to this receiver and those after it.
    turn: Rank,
    /// One for each tail of its capture: about how much its receiver had by then.
    landmarks: Vec<Mark>,
    /// What each receiver has announced since the capture, and which incarnation did.
    heard: BTreeMap<Rank, (Incarnation, Mark)>,
    /// The archive that its latest capture is for.
    cut: Option<u64>,
}

impl HostedRank {
    /// Call when a capture has been pinned.
    pub(super) fn await_batch(&mut self, cx: &Context<impl World>) {
        let (landmarks, cut) = (self.log.landmarks(), self.cut_of_capture());
        *self.leaning = Leaning { landmarks, cut, ..Leaning::default() };
        self.enter(Stage::Waiting, cx);
    }

    /// Does what has become possible or due. `may_pledge` says that all of the batch is stored.
    pub fn advance_checkpoint(
        &mut self,
        batch: &mut Durability,
        may_pledge: bool,
        cx: &mut Context<impl World>,
    ) {
        self.await_certificate(batch, may_pledge, cx);
        self.follow_schedule(batch, cx);
        if self.leaning.stage == Stage::Waiting {
            self.join(batch, cx);
        }
        if self.leaning.stage == Stage::Listening {
            self.choose_tails(batch, cx);
        }
        self.advance_repair(cx);
    }

    /// Whether it is in the batch, and not yet stored.
    pub fn is_storing_for_batch(&self) -> bool {
        match self.leaning.stage {
            Stage::Listening => true,
            Stage::Storing => !self.checkpoint_replicator.is_stored(),
            Stage::Idle | Stage::Waiting | Stage::Stored => false,
        }
    }

    /// If it were lost between its pledge and its certificate, its successor would have to store heavy tails. A neighbour that
    /// is still depositing would make that time long.
    pub fn puts_off_pledge(&self, cx: &Context<impl World>) -> bool {
        self.leaning.stage == Stage::Storing
            && self.schedule.calls.is_delayed(cx.now)
            && self.has_heavy_tails(cx)
    }

    fn join(&mut self, batch: &mut Durability, cx: &mut Context<impl World>) {
        let bytes = self.tails_to_ranks().map(|(_, tail, _)| tail.bytes()).sum();
        let is_worthwhile = match self.leaning.cut {
            // Otherwise its receivers capture only once it is done.
            Some(_) if !self.is_cutting(cx) => false,
            // Whoever has asked for it alone is waiting.
            None if self.schedule.is_alone => is_heavy(bytes, cx),
            _ => bytes > cx.config.limits.short_tails,
        };
        // A move loses the log, and must cost the job none of its tolerance.
        let may_lean = is_worthwhile && !self.heir.owes() && !self.moving.needs_capture();
        let is_patient = !batch.awaits_repair() && cx.now < self.leaning.since + self.patience(true, cx);
        if may_lean && batch.is_open() {
            batch.handle_capture(self.incarnation_id.rank, self.pinned().taken_ends());
            self.enter(Stage::Listening, cx);
        } else if may_lean && (is_patient || self.avoids(bytes, cx)) {
            return;
        } else {
            self.rest();
            self.hold_checkpoint(cx);
        }
        for &(sender, mark) in &self.pinned().taken {
            if self.incoming.is_uncovered(sender, mark) {
                self.send_announcement(sender, mark, cx);
            }
        }
    }

    pub fn handle_announcement(&mut self, announcement: &Announcement) {
        let &Announcement { by, cut, mark, .. } = announcement;
        if self.leaning.stage != Stage::Idle {
            // An archive holds only the captures of its cut.
            let mark =
                if self.cut_of_capture().is_none_or(|own| cut == Some(own)) { mark } else { Mark::START };
            let known = self.leaning.heard.entry(by.rank).or_default();
            *known = std::cmp::max_by_key(*known, (by.incarnation, mark), |it| (it.0, it.1.position));
        }
    }

    /// Lets the capture go once the receivers that matter have answered, or seem not to be going to.
    fn choose_tails(&mut self, batch: &mut Durability, cx: &mut Context<impl World>) {
        if self.leaning.landmarks.len() > FEW_RECEIVERS && !self.is_time_to_remind(cx) {
            return;
        }
        let unheard = || {
            self.tails_to_ranks().filter(|(to, tail, _)| tail.bytes() > 0 && self.heard(*to, cx).is_none())
        };
        let bytes = unheard().map(|(_, tail, _)| tail.bytes()).sum::<u64>();
        let wanted =
            Vec::from_iter(unheard().map(|(to, tail, landmark)| (to, tail.base.position..landmark.position)));
        let patience = if self.is_urgent() { SHORT_PATIENCE } else { LONGEST_CAPTURE };
        let is_heavy = self.avoids(total(&wanted), cx);
        if is_heavy || bytes > cx.config.limits.short_tails && cx.now < self.leaning.since + patience {
            for (of, wanted) in self.due_for_reminder(wanted, cx) {
                self.ask(of, wanted, is_heavy, cx);
            }
            return;
        }
        let mut short = self.pinned().clone();
        for (tail, &landmark) in short.tails.iter_mut().zip(&self.leaning.landmarks) {
            if let Some(taken) = tail.receiver().and_then(|to| self.heard(to, cx)) {
                *tail = self.log.shorten(*tail, landmark, taken, cx);
            }
        }
        if self.pinned().bytes() - short.bytes() > cx.config.limits.short_tails {
            self.checkpoint_replicator.lean(short, cx);
            self.enter(Stage::Storing, cx);
        } else {
            batch.handle_done(self.incarnation_id.rank);
            self.rest();
        }
        self.hold_checkpoint(cx);
    }

    fn await_certificate(&mut self, batch: &mut Durability, may_pledge: bool, cx: &mut Context<impl World>) {
        let (rank, k) = (self.incarnation_id.rank, cx.config.replicas);
        batch.poll_certificate(rank).into_iter().for_each(|it| self.checkpoint_replicator.certify(it));
        // A successor must replay past whatever was pledged, and then store whole tails. So that is left to the last moment.
        if may_pledge && self.leaning.stage == Stage::Storing {
            self.checkpoint_replicator.pledge();
        }
        if let Some(durable) = self.checkpoint_replicator.poll_pledge(cx) {
            self.forget_covered(&durable, cx);
        }
        match self.leaning.stage {
            Stage::Storing | Stage::Stored if !self.checkpoint_replicator.is_busy() => {
                batch.handle_done(rank);
                self.rest();
            }
            Stage::Storing if self.checkpoint_replicator.is_stored_and_pledged(k) => {
                batch.handle_stored(rank, self.floors());
                self.enter(Stage::Stored, cx);
                // Nearly always the certificate comes before any reminder could be answered.
                self.leaning.reminded = Some(cx.now);
            }
            Stage::Storing if !may_pledge && self.checkpoint_replicator.is_stored() => {
                self.leave_batch_after(1, cx)
            }
            Stage::Stored if batch.poll_certificate(rank).is_none() && self.is_time_to_remind(cx) => {
                self.pass_over_slow_receivers(batch, cx)
            }
            _ => {}
        }
    }

    /// Stores its tails for the receivers that keep it from being certified, once they have had their time.
    fn pass_over_slow_receivers(&mut self, batch: &Durability, cx: &mut Context<impl World>) {
        let Some(whole) = self.checkpoint_replicator.whole().cloned() else { return };
        let (waited, patience) = (cx.now - self.leaning.since, self.patience(self.is_urgent(), cx));
        let depths = BTreeMap::from_iter(batch.awaited_receivers(self.incarnation_id.rank));
        let mut longer = self.pinned().clone();
        let (mut awaited, mut slow) = (Vec::new(), Vec::new());
        for (tail, whole) in longer.tails.iter_mut().zip(&whole.tails) {
            let Some((&to, &is_stored)) = tail.receiver().and_then(|to| depths.get_key_value(&to)) else {
                continue;
            };
            let left_out = whole.base.position..tail.base.position;
            match self.heard(to, cx) {
                // A successor has captured less than its predecessor had.
                Some(taken) if taken.position < left_out.end => {
                    tail.base = std::cmp::max_by_key(whole.base, taken, |it| it.position)
                }
                Some(_) if waited < patience * if is_stored { LAST_RESORT } else { 1 } => {}
                // One that has been restarted says nothing of that capture.
                _ => slow.push((to, left_out.clone())),
            }
            awaited.push((to, left_out));
        }
        let is_heavy = self.avoids(total(&slow), cx);
        for (of, wanted) in self.due_for_reminder(awaited, cx) {
            // The news that its checkpoint is durable may have been lost.
            self.log.ask_receiver(of, Pressure::None, cx);
            if is_heavy && self.heard(of, cx).is_none() {
                self.ask(of, wanted, true, cx);
            }
        }
        for (tail, whole) in longer.tails.iter_mut().zip(&whole.tails).filter(|_| !is_heavy) {
            if tail.receiver().is_some_and(|to| slow.binary_search_by_key(&to, |it| it.0).is_ok()) {
                *tail = *whole;
            }
        }
        if longer == whole {
            self.checkpoint_replicator.fall_back(longer, cx);
        } else if longer != *self.pinned() {
            self.checkpoint_replicator.lean_less(longer, cx);
        } else {
            return self.leave_batch_after(LAST_RESORT + 1, cx);
        }
        self.enter(Stage::Storing, cx);
    }

    /// Stores all the tails that anybody may need, if other members have kept it waiting for so many times its patience.
    fn leave_batch_after(&mut self, times: u32, cx: &mut Context<impl World>) {
        let is_late = cx.now >= self.leaning.since + self.patience(self.is_urgent(), cx) * times;
        let Some(mut needed) = self.checkpoint_replicator.whole().filter(|_| is_late).cloned() else {
            return;
        };
        for (tail, short) in needed.tails.iter_mut().zip(&self.pinned().tails) {
            if self.log.tail(short.stream).base.position >= short.base.position {
                *tail = *short;
            }
        }
        if !self.avoids(needed.bytes() - self.pinned().bytes(), cx) {
            self.checkpoint_replicator.fall_back(needed, cx);
            self.enter(Stage::Storing, cx);
        }
    }

    /// What the receiver has announced, unless it has been restarted since.
    fn heard(&self, rank: Rank, cx: &Context<impl World>) -> Option<Mark> {
        let &(incarnation, mark) = self.leaning.heard.get(&rank)?;
        (!cx.roster.has_replaced(crate::IncarnationId { rank, incarnation })).then_some(mark)
    }

    /// Where the tails of the pinned checkpoint begin, for the receivers that it leans on.
    fn floors(&self) -> Positions {
        let whole = self.checkpoint_replicator.whole().map_or(&[][..], |it: &Manifest| &it.tails);
        let shortened = self.pinned().tails.iter().zip(whole).filter(|(short, whole)| short != whole);
        shortened.filter_map(|(short, _)| Some((short.receiver()?, short.base.position))).collect()
    }

    /// Each with its receiver and its landmark.
    fn tails_to_ranks(&self) -> impl Iterator<Item = (Rank, &Tail, Mark)> {
        let tails = self.pinned().tails.iter().zip(&self.leaning.landmarks);
        tails.filter_map(|(tail, &landmark)| Some((tail.receiver()?, tail, landmark)))
    }

    fn pinned(&self) -> &Manifest {
        self.checkpoint_replicator.latest().expect("a checkpoint is pinned").1
    }

    fn is_time_to_remind(&self, cx: &Context<impl World>) -> bool {
        self.leaning.reminded.is_none_or(|reminded| cx.now >= reminded + REMINDER)
    }

    /// Those of `receivers`, which are in order, whose turn it is, if any reminder is due.
    fn due_for_reminder<T>(
        &mut self,
        mut receivers: Vec<(Rank, T)>,
        cx: &Context<impl World>,
    ) -> Vec<(Rank, T)> {
        if !self.is_time_to_remind(cx) {
            return Vec::new();
        }
        let Leaning { reminded, turn, .. } = &mut *self.leaning;
        receivers.retain(|(receiver, _)| receiver >= turn);
        (*reminded, *turn) = (Some(cx.now), receivers.get(ASKED_AT_ONCE).map_or(0, |it| it.0));
        receivers.truncate(ASKED_AT_ONCE);
        receivers
    }

    fn rest(&mut self) {
        *self.leaning = Leaning { cut: self.leaning.cut, ..Leaning::default() };
    }

    fn enter(&mut self, stage: Stage, cx: &Context<impl World>) {
        let leaning = &mut *self.leaning;
        (leaning.stage, leaning.since, leaning.reminded, leaning.turn) = (stage, cx.now, None, 0);
    }

    fn ask(&self, of: Rank, wanted: Range<u64>, is_heavy: bool, cx: &mut Context<impl World>) {
        let (by, call, cut) = (self.incarnation_id.rank, self.schedule.calls.joined(), self.cut_of_capture());
        send(of, durability::Message::Ask(Ask { by, of, call, cut, wanted, is_heavy }), cx);
    }

    pub(super) fn send_announcement(&self, of: Rank, mark: Mark, cx: &mut Context<impl World>) {
        let announcement = Announcement { by: self.incarnation_id, of, cut: self.leaning.cut, mark };
        send(of, durability::Message::Announce(announcement), cx);
    }
}

fn total(ranges: &[(Rank, Range<u64>)]) -> u64 {
    ranges.iter().map(|(_, range)| range.end.saturating_sub(range.start)).sum()
}

fn send(to: Rank, message: durability::Message, cx: &mut Context<impl World>) {
    if let Some(placement) = cx.roster.placement(to) {
        cx.world.send(Peer::Machine(placement.machine), &Message::Durability(message), &[]);
    }
}
