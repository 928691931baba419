//! Keeping one connection for each peer.
//!
//! Neighbours in a halo exchange dial each other at the same moment, so two connections are the
//! usual case at the start. A call that is still under way just gives up. If both got through, the
//! one that the lesser id dialled stays. The greater end then writes out what it had queued on the
//! other, closes its half, and holds later frames until the lesser end has read everything and
//! closed too. That costs one round trip, and loses and reorders nothing.

use super::{Failure, Link, Mesh, Target};
use crate::Error;
use regrow_protocol::MachineId;
use std::time::Instant;

/// The slots of one peer's links.
#[derive(Clone, Copy)]
pub(super) struct Pair {
    /// Where new frames go.
    pub main: usize,
    /// The loser of simultaneous calls, until it has been read to its end.
    other: Option<usize>,
}

impl Pair {
    pub fn slots(self) -> impl Iterator<Item = usize> {
        std::iter::once(self.main).chain(self.other)
    }

    pub fn only(self) -> Option<usize> {
        self.other.is_none().then_some(self.main)
    }
}

impl Mesh {
    /// Decides what a new link is for. It was accepted, unless it is the peer's only one.
    pub(super) fn pair(&mut self, peer: MachineId, new: usize) {
        self.finish_parting(peer, Error::Superseded);
        let Some(old) = self.peers.insert(peer, Pair { main: new, other: None }) else {
            return self.take_over_attempt(Target::Machine(peer), new);
        };
        // A peer dials again only when it has lost its earlier call.
        let mut ours = None;
        for slot in old.slots() {
            if self.link(slot).dialled {
                ours = Some(slot);
            } else {
                let had_worked = self.has_worked(slot);
                self.remove(slot);
                self.fail(Failure { peer: Some(peer), address: None, error: Error::Superseded, had_worked });
            }
        }
        let Some(ours) = ours else { return };
        if self.credentials.me <= peer {
            self.peers.insert(peer, Pair { main: ours, other: Some(new) });
        } else {
            self.peers.insert(peer, Pair { main: new, other: Some(ours) });
            self.link_mut(new).pause();
            if self.link_mut(ours).retire() {
                self.unflushed.push(ours);
            }
        }
    }

    /// Call when a link ends. One that every long frame resets carries short ones in between, and is of no use.
    pub(super) fn has_worked(&mut self, slot: usize) -> bool {
        let link @ &Link { peer, has_worked, .. } = self.link(slot);
        match link.has_carried_long() {
            Some(true) => _ = self.narrow.remove(&peer),
            Some(false) => _ = self.narrow.insert(peer),
            None => {}
        }
        has_worked && !self.narrow.contains(&peer)
    }

    /// Removes a link that has ended, and carries on with the peer's other link if there is one.
    pub(super) fn close(&mut self, slot: usize, error: Error) {
        let (peer, had_worked) = (self.link(slot).peer, self.has_worked(slot));
        if self.parting.contains_key(&peer) {
            self.finish_parting(peer, error);
            return self.review(Target::Machine(peer), Instant::now());
        }
        self.remove(slot);
        let pair = self.peers[&peer];
        if slot == pair.main || !matches!(error, Error::Closed) {
            self.fail(Failure { peer: Some(peer), address: None, error, had_worked });
        }
        match pair.slots().find(|&left| left != slot) {
            Some(left) if !self.link(left).is_retiring() => {
                self.peers.insert(peer, Pair { main: left, other: None });
                if self.link_mut(left).resume() {
                    self.unflushed.push(left);
                }
            }
            _ => {
                self.unpair(peer);
                pair.slots().filter(|&left| left != slot).for_each(|left| self.remove(left));
            }
        }
    }

    pub(super) fn unpair(&mut self, peer: MachineId) -> Option<Pair> {
        self.found.retain(|_, found| *found != peer);
        self.peers.remove(&peer)
    }
}
