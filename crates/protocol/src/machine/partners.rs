//! Finds out when the replays of all ranks that recover together have been compared.
//!
//! A restarted receiver cannot say what its predecessor had, so only its own replay shows that a source has skipped a message.
//! And it may need bytes from a source that has yet to be compared, and pass on whatever is wrong with those.
//! So a rank's *partners* are the restarted ranks at the other ends of its streams, and theirs in turn.
//!
//! It asks each of them, and thereby promises to withhold what is new until it has the answer. A partner answers once its own
//! replay has been compared, and names its partners. One may have been restored late, so all are asked again until no more are named.
//! That would cost the cube of their number. So one of a *crowd* learns of no more partners, and waits until no rank is recovering.

use super::{Context, Peer, World};
use crate::message::{Comparison, Message};
use crate::{IncarnationId, Rank, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

/// Answers come unprompted, so this only makes up for lost messages, and for partners that had yet to be restored.
const ASK_EVERY: Range<Duration> = Duration::from_millis(100)..Duration::from_secs(2);
/// More partners than this are a crowd.
const FEW: usize = 24;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Partners {
    known: BTreeMap<Rank, IncarnationId>,
    unanswered: BTreeSet<Rank>,
    unasked: BTreeSet<Rank>,
    heard: BTreeSet<IncarnationId>,
    /// Whether one has been added since all were last asked.
    has_grown: bool,
    is_crowd: bool,
    /// When the questions were last repeated, and after how long that is next due.
    asked: Option<(Time, Duration)>,
    /// Those that await this rank's answer.
    askers: BTreeSet<IncarnationId>,
}

impl Partners {
    /// Does nothing unless `other` has been restarted. Ranks that go on from an archive have nothing to repeat.
    pub fn add(&mut self, other: IncarnationId, cx: &Context<impl World>) {
        if other.incarnation > cx.roster.first_incarnation()
            && cx.roster.placement(other.rank).is_some()
            && self.known.get(&other.rank).is_none_or(|&known| known < other)
        {
            self.known.insert(other.rank, other);
            self.unanswered.insert(other.rank);
            self.unasked.insert(other.rank);
            self.has_grown = true;
            self.is_crowd |= self.known.len() > FEW;
        }
    }

    /// A partner that speaks for the first time may have been asked before it was restored.
    pub fn hear(&mut self, other: IncarnationId) {
        if self.unanswered.contains(&other.rank) && self.heard.insert(other) {
            self.unasked.insert(other.rank);
        }
    }

    /// Sends the questions that are due, and says whether all have been answered. `is_compared` is about this rank.
    pub fn advance(&mut self, own: IncarnationId, is_compared: bool, cx: &mut Context<impl World>) -> bool {
        if is_compared && self.unanswered.is_empty() && !self.is_crowd && std::mem::take(&mut self.has_grown)
        {
            self.unanswered = self.known.keys().copied().collect();
            self.unasked = self.unanswered.clone();
        }
        for rank in std::mem::take(&mut self.unasked) {
            send(rank, &Message::AskCompared { by: own, of: self.known[&rank] }, cx);
        }
        for by in self.askers.extract_if(.., |_| is_compared) {
            let partners = (!self.is_crowd).then(|| self.known.values().copied().collect());
            send(by.rank, &Message::Compared { by, of: own, comparison: Comparison::Done { partners } }, cx);
        }
        is_compared && self.unanswered.is_empty() && !(self.is_crowd && cx.roster.has_recovering_ranks())
    }

    pub fn awaits(&self, rank: Rank, cx: &Context<impl World>) -> bool {
        self.unanswered.contains(&rank)
            || self.is_crowd && cx.roster.placement(rank).is_some_and(|it| it.recovering)
    }

    pub fn handle_question(&mut self, by: IncarnationId) {
        self.askers.insert(by);
    }

    pub fn handle_answer(
        &mut self,
        own: Rank,
        of: IncarnationId,
        partners: Option<&[IncarnationId]>,
        cx: &Context<impl World>,
    ) {
        self.is_crowd |= partners.is_none();
        for &other in partners.unwrap_or_default() {
            if !self.is_crowd && other.rank != own {
                self.add(other, cx);
            }
        }
        if self.known.get(&of.rank) == Some(&of) {
            self.unanswered.remove(&of.rank);
        }
    }

    pub fn tell_stuck(&self, own: IncarnationId, cx: &mut Context<impl World>) {
        for &by in self.known.values().chain(&self.askers) {
            send(by.rank, &Message::Compared { by, of: own, comparison: Comparison::Stuck }, cx);
        }
    }

    pub fn tick(&mut self, cx: &Context<impl World>) {
        let (asked, pause) = *self.asked.get_or_insert((cx.now, ASK_EVERY.start));
        if cx.now < asked + pause {
            return;
        }
        self.asked = Some((cx.now, ASK_EVERY.end.min(pause * 3 / 2)));
        for rank in self.unanswered.clone() {
            self.unasked.insert(rank);
            if let Some(placement) = cx.roster.placement(rank) {
                self.add(IncarnationId { rank, incarnation: placement.incarnation }, cx);
            }
        }
    }
}

fn send(to: Rank, message: &Message, cx: &mut Context<impl World>) {
    if let Some(placement) = cx.roster.placement(to) {
        cx.world.send(Peer::Machine(placement.machine), message, &[]);
    }
}
