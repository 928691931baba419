//! Closing connections that have fallen idle, so that one all-to-all does not leave thousands open for good.
//!
//! A bare close is how a dead process answers, and would lose whatever was crossing it. So each end first says
//! goodbye, with an empty frame, and closes its half once it has heard the other's. The stream's end then
//! shows that both have read everything. Frames for the peer wait meanwhile, and then make a new call.

use super::{Failure, Mesh};
use crate::Error;
use regrow_protocol::MachineId;
use std::time::{Duration, Instant};

/// Which connections a mesh closes.
#[derive(Clone, Copy, Debug)]
pub struct Idleness {
    /// Those that have carried no frame for this long,
    pub after: Duration,
    /// unless no more than this many would be left.
    pub kept: usize,
}

impl Mesh {
    /// Every mesh that this one talks to must do the same, and none may send an empty frame.
    pub fn closing(self, idleness: Idleness) -> Mesh {
        Mesh { idleness: Some(idleness), ..self }
    }

    pub(super) fn part_from_idle(&mut self, now: Instant) {
        let Some(Idleness { after, kept }) = self.idleness else { return };
        let slots = self.peers.values().filter_map(|pair| pair.only());
        let idle = slots.filter(|&slot| now >= self.link(slot).last_used + after);
        for slot in Vec::from_iter(idle.take(self.peers.len().saturating_sub(kept))) {
            self.say_goodbye(slot);
        }
    }

    pub(super) fn hear_goodbye(&mut self, slot: usize) -> Result<(), Error> {
        if let Some(pair) = self.peers.get(&self.link(slot).peer) {
            // The peer knows of one connection only, so something has been lost already.
            pair.only().ok_or(Error::Closed)?;
            self.say_goodbye(slot);
        }
        if self.link_mut(slot).retire() {
            self.unflushed.push(slot);
        }
        Ok(())
    }

    /// Removes the parting link to `peer`, which has ended like this, or has been followed by a new one.
    pub(super) fn finish_parting(&mut self, peer: MachineId, error: Error) {
        let Some(slot) = self.parting.remove(&peer) else { return };
        let had_worked = self.has_worked(slot);
        if !(self.link(slot).is_retiring() && matches!(error, Error::Closed | Error::Superseded)) {
            self.fail(Failure { peer: Some(peer), address: None, error, had_worked });
        }
        self.remove(slot);
    }

    fn say_goodbye(&mut self, slot: usize) {
        let peer = self.link(slot).peer;
        if self.link_mut(slot).queue(|_| {}) {
            self.unflushed.push(slot);
        }
        self.unpair(peer);
        self.parting.insert(peer, slot);
    }
}
