//! A spare fetches a suspect's checkpoints while that machine's loss is being confirmed.
//!
//! It runs the first half of a [`Recovery`] on answers that seal nothing, and so prove nothing. The real recovery chooses for
//! itself, and takes over the fetch only if that is of the very same checkpoint.

use super::{RETRY, Recovery};
use crate::machine::{Context, Peer, World};
use crate::message::Message;
use crate::{CheckpointId, IncarnationId, Rank};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct EarlyFetches(BTreeMap<Rank, Box<Recovery>>);

impl EarlyFetches {
    /// The recovery of a rank that has been placed here.
    pub fn recover(&mut self, incarnation_id: IncarnationId, cx: &Context<impl World>) -> Recovery {
        let sets = &cx.roster.ranks[incarnation_id.rank as usize].sets;
        Recovery { early: self.0.remove(&incarnation_id.rank), ..Recovery::new(incarnation_id, sets) }
    }

    /// Call once the ranks that have been placed here have their recoveries.
    pub fn handle_roster(&mut self, cx: &mut Context<impl World>) {
        let roster = cx.roster;
        let suspects = roster.heirs.iter().filter(|&(_, &heir)| heir == cx.config.me && roster.end.is_none());
        let expected = Vec::from_iter(suspects.flat_map(|(&suspect, _)| roster.ranks.on(suspect)));
        for (rank, _) in self.0.extract_if(.., |rank, _| !expected.contains(rank)) {
            cx.world.stop(rank);
        }
        for rank in expected {
            let placement = &roster.ranks[rank as usize];
            let successor = IncarnationId { rank, incarnation: placement.incarnation + 1 };
            self.0.entry(rank).or_insert_with(|| Box::new(Recovery::new(successor, &placement.sets)));
        }
    }

    pub fn get(&mut self, rank: Rank) -> Option<&mut Recovery> {
        self.0.get_mut(&rank).map(|early| &mut **early)
    }

    pub fn advance(&mut self, cx: &mut Context<impl World>) {
        // After a failure it leaves the rest to the real recovery.
        for (&rank, early) in
            self.0.iter_mut().filter(|(_, it)| it.checkpoint.is_none() && it.failed.is_empty())
        {
            if early.fetching.is_empty() && early.asked.is_none_or(|asked| cx.now >= asked + RETRY) {
                (early.began, early.asked) = (early.began.or(Some(cx.now)), Some(cx.now));
                for member in early.unanswered(cx).filter(|member| !cx.roster.heirs.contains_key(member)) {
                    cx.world.send(Peer::Machine(member), &Message::Peek { rank }, &[]);
                }
            }
            early.fetch_early(cx);
        }
    }
}

impl Recovery {
    /// Call once `chosen` is known to be the checkpoint to start from. Says whether that is here, or on its way.
    pub(super) fn take_over(&mut self, chosen: Option<CheckpointId>, cx: &mut Context<impl World>) -> bool {
        let Some(early) = self.early.take() else { return false };
        match early.checkpoint.flatten() {
            Some((id, manifest)) if Some(id) == chosen => self.checkpoint = Some(Some((id, manifest))),
            Some(_) => cx.world.stop(self.incarnation_id.rank),
            None => self
                .fetching
                .extend(early.fetching.into_iter().filter(|it| Some(it.id) == chosen && !it.asks_lost(cx))),
        }
        self.checkpoint.is_some() || !self.fetching.is_empty()
    }
}
