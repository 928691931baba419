//! Finds out when the replays of all ranks that recover together have been compared.
//!
//! A restarted receiver cannot say what its predecessor had, so only its own replay shows that a source has skipped a message.
//! And it may need bytes from a source that has yet to be compared, and pass on whatever is wrong with those.
//! So a rank's *partners* are the restarted ranks at the other ends of its streams, and theirs in turn.
//!
//! It asks each of them, and thereby promises to withhold what is new until it has the answer. A partner answers once its own
//! replay has been compared, and names its partners. One may have been restored late, so all are asked again until no more are named.

use super::{Context, Peer, World};
use crate::message::{Comparison, Message};
use crate::{IncarnationId, Rank, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Answers come unprompted, so this only makes up for lost messages, and for partners that had yet to be restored.
const ASK_EVERY: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Partners {
    known: BTreeMap<Rank, IncarnationId>,
    unanswered: BTreeSet<Rank>,
    unasked: BTreeSet<Rank>,
    heard: BTreeSet<IncarnationId>,
    /// Whether one has been added since all were last asked.
    has_grown: bool,
    asked: Option<Time>,
    /// Those that await this rank's answer.
    askers: BTreeSet<IncarnationId>,
}

impl Partners {
    /// Does nothing unless `other` has been restarted. Ranks that go on from an archive have nothing to repeat.
    pub fn add(&mut self, other: IncarnationId, cx: &Context<impl World>) {
        if other.incarnation > cx.roster.first_incarnation()
            && self.known.get(&other.rank).is_none_or(|&known| known < other)
        {
            self.known.insert(other.rank, other);
            self.unanswered.insert(other.rank);
            self.unasked.insert(other.rank);
            self.has_grown = true;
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
        if is_compared && self.unanswered.is_empty() && std::mem::take(&mut self.has_grown) {
            self.unanswered = self.known.keys().copied().collect();
            self.unasked = self.unanswered.clone();
        }
        for rank in std::mem::take(&mut self.unasked) {
            send(rank, &Message::AskCompared { by: own, of: self.known[&rank] }, cx);
        }
        if is_compared && !self.askers.is_empty() {
            self.tell(own, Comparison::Done { partners: self.known.values().copied().collect() }, cx);
            self.askers.clear();
        }
        is_compared && self.unanswered.is_empty()
    }

    pub fn awaits(&self, rank: Rank) -> bool {
        self.unanswered.contains(&rank)
    }

    pub fn handle_question(&mut self, by: IncarnationId) {
        self.askers.insert(by);
    }

    pub fn handle_answer(&mut self, of: IncarnationId) {
        if self.known.get(&of.rank) == Some(&of) {
            self.unanswered.remove(&of.rank);
        }
    }

    pub fn tell(&self, own: IncarnationId, comparison: Comparison, cx: &mut Context<impl World>) {
        for &by in &self.askers {
            send(by.rank, &Message::Compared { by, of: own, comparison: comparison.clone() }, cx);
        }
    }

    pub fn tick(&mut self, cx: &Context<impl World>) {
        if cx.now < *self.asked.get_or_insert(cx.now) + ASK_EVERY {
            return;
        }
        self.asked = Some(cx.now);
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
