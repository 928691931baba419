//! From a decision to every machine: pushed down the tree, and fetched by any that finds itself behind.

use super::Control;
use crate::history::Decision;
use crate::message::{Body, Header, Peer};
use crate::pace;
use regrow_protocol::MachineId;
use std::collections::BTreeSet;

#[derive(Default)]
pub(super) struct Spread {
    /// The latest decision that the rest of this machine has been told of.
    digested: u64,
    /// The latest decision sent to the children.
    pushed: u64,
    /// The live machines as of `digested`, by seat.
    seats: Vec<MachineId>,
    /// The latest machine to show a later decision than this one had, and that decision's index.
    ahead: Option<(Peer, u64)>,
    /// No fetch is made before this tick.
    next_fetch: u64,
    /// Fetches since the ledger last grew, while in touch with a quorum.
    futile: u64,
}

impl Control {
    /// Reacts to whatever the ledger has gained.
    pub(super) fn digest_decisions(&mut self) {
        if std::mem::replace(&mut self.spread.digested, self.history.index) == self.history.index {
            return;
        }
        if self.founding.is_some() {
            self.enter();
        }
        // The ledger's time never goes back. Under a leader whose clock is behind it would stand still.
        let at_zero = self.ledger().unix_ms().saturating_sub(self.now.as_millis() as u64);
        self.unix_ms_at_zero = self.unix_ms_at_zero.max(at_zero);
        (self.spread.next_fetch, self.spread.futile) = (0, 0);
        self.agenda.review_voters = true;
        if self.member(self.config.id).is_none() && self.ledger().roster().end.is_none() {
            return self.take_dismissal(self.ledger().roster().orders.drains.contains_key(&self.config.id));
        }
        if self.spread.seats != self.ledger().seats() {
            let before = std::mem::replace(&mut self.spread.seats, self.history.ledger.seats().to_vec());
            let live: BTreeSet<MachineId> = self.spread.seats.iter().copied().collect();
            self.dismiss(before.into_iter().filter(|id| !live.contains(id)));
            self.inquests.retain(|id| live.contains(&id));
        }
        self.meet_neighbours();
    }

    /// The children are those of the new ledger, so news of a loss already goes round the lost machine.
    pub(super) fn push_decisions(&mut self) {
        let pushed = std::mem::replace(&mut self.spread.pushed, self.history.index);
        if pushed == self.history.index {
            return;
        }
        let mut children = self.ledger().children(self.config.id);
        if self.is_leader() {
            children.extend(self.ledger().top_of_tree());
        }
        // A late joiner's children know the past, and one that does not will fetch it.
        let is_catching_up = pushed == 0 && self.ledger().roster().version > 1;
        let decisions = self.history.after(pushed).filter(|_| !is_catching_up);
        let body = decisions.map_or(Body::News, Body::Decisions);
        for child in children {
            self.send_to_member(child, &body);
        }
    }

    pub(super) fn take_decisions(&mut self, header: &Header, decisions: Vec<Decision>) {
        decisions.into_iter().for_each(|decision| self.history.follow(decision));
        if header.index > self.history.index {
            self.fetch(header.from);
        }
    }

    pub(super) fn note_index(&mut self, header: &Header) {
        if header.index > self.history.index {
            self.spread.ahead = Some((header.from, header.index));
            // Otherwise a push is likely on its way, and the next tick is soon enough to ask.
            if header.ended {
                self.fetch(header.from);
            }
        }
    }

    pub(super) fn tick_spreading(&mut self) {
        if self.tick >= self.spread.next_fetch
            && let Some((peer, index)) = self.spread.ahead.take()
            && index > self.history.index
        {
            self.fetch(peer);
        }
    }

    pub(super) fn is_stuck_behind(&self) -> bool {
        self.spread.futile * pace::RETRY > pace::STUCK
    }

    fn fetch(&mut self, from: Peer) {
        if self.tick >= self.spread.next_fetch {
            self.spread.next_fetch = self.tick + pace::RETRY;
            self.spread.futile += u64::from(self.contact.silence < pace::OUT_OF_TOUCH);
            self.send(from, &Body::Fetch);
        }
    }

    pub(super) fn serve(&mut self, peer: Peer, index: u64) {
        if index < self.history.index {
            let whole = || Body::Ledger(Box::new(self.ledger().clone()));
            self.send(peer, &self.history.after(index).map_or_else(whole, Body::Decisions));
        }
    }
}
