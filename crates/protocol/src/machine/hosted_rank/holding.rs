//! All that leaves the rank passes through one queue, in the order in which the rank did it, and
//! waits there until the receipts before it are saved, and the carried ones that the rank had taken are safe. That queue is
//! the first promise. Bytes that have left on a lane, with the carried receipts that they depend on, pass through it later.

use super::{HostedRank, Stage};
use crate::machine::{Context, LEASE, World};
use crate::roster::Proposal;
use crate::{Destination, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Held {
    Bytes {
        to: Destination,
        end: u64,
    },
    /// What follows may go on a lane once this has been released. See [`Report::Hold`](crate::rank::Report::Hold).
    Lanes(u64),
    /// The messages before this need not be withheld. See [`Report::Repeated`](crate::rank::Report::Repeated).
    Repeated,
    Checkpoint,
    /// For the count of saved deliveries.
    Deliveries(u64),
    /// Something that the rank is waiting to do to the world outside.
    Effect,
    Exit,
    /// An aborted job waits for no output after this.
    LastOutput,
    /// What follows came after the capture for this archive, and waits until all ranks have captured.
    Cut(u64),
}

/// How far the rank's receipts must be saved, and its ring be safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Needed {
    receipts: u64,
    ring: u64,
}

/// Stands for the end that the ring will have at the next look.
const UNSEEN: u64 = u64::MAX;

impl HostedRank {
    pub(super) fn hold(&mut self, held: Held) {
        // Only before a message does the rank say which forecasts it has acted on.
        if !matches!(
            held,
            Held::Bytes { to: Destination::Rank(_), .. } | Held::Lanes(_) | Held::Deliveries(_)
        ) {
            self.receipt_replicator.need_all();
        }
        match held {
            Held::Deliveries(_) => {}
            Held::Bytes { to: Destination::Rank(to), .. } if self.log.has_outlet(to) => {}
            _ => self.receipt_replicator.hurry(),
        }
        self.held.push_back((Needed { receipts: self.receipt_replicator.needed(), ring: UNSEEN }, held));
    }

    /// Sends the loggers what is due.
    pub(super) fn save(&mut self, cx: &mut Context<impl World>) {
        if cx.config.carries && !self.held.is_empty() && self.log.has_bytes_left_by_lanes(cx) {
            self.receipt_replicator.hurry();
        }
        self.receipt_replicator.flush(cx);
        let unseen = self.held.iter_mut().rev().take_while(|(needed, _)| needed.ring == UNSEEN);
        unseen.for_each(|(needed, _)| needed.ring = self.receipt_replicator.ring.end());
    }

    pub(super) fn is_held_by_loggers(&self) -> bool {
        let replicator = &self.receipt_replicator;
        self.held.front().is_some_and(|(needed, _)| {
            needed.receipts > replicator.saved() || needed.ring > replicator.ring.safe()
        })
    }

    pub(super) fn count_deliveries(&mut self, count: u64, cx: &Context<impl World>) {
        self.deliveries = self.deliveries.saturating_add(count);
        if cx.config.protected {
            // Receipts in a row share one place in the queue. If that were the first, a steady flow would never leave it.
            if self.held.len() > 1 {
                self.held.pop_back_if(|(_, held)| matches!(held, Held::Deliveries(_)));
            }
            self.hold(Held::Deliveries(self.deliveries));
        }
    }

    /// Releases from the front, up to the first thing that has to wait.
    pub(super) fn release_saved(&mut self, cx: &mut Context<impl World>) {
        while let Some(&(_, held)) = self.held.front()
            && !self.is_held_by_loggers()
            && self.release(held, cx)
        {
            self.held.pop_front();
        }
    }

    fn release(&mut self, held: Held, cx: &mut Context<impl World>) -> bool {
        match (held, self.stage) {
            (Held::Bytes { to, end }, _) => return self.log.release(to, end, self.recovering),
            (Held::Lanes(number), _) => self.cleared.holds = number,
            (Held::Repeated, _) => self.log.release_repeats(),
            (Held::Checkpoint, _) => self.checkpoint_replicator.release(cx),
            (Held::Deliveries(count), _) => self.deliveries_saved = count,
            (Held::Cut(archive), _) => return !cx.roster.archives.holds_back(archive),
            (Held::Effect, _) => self.effect = Some(Time::ZERO),
            (Held::LastOutput, _) => {
                cx.world.propose(Proposal::HasOutput { incarnation_id: self.incarnation_id })
            }
            (Held::Exit, _) if self.is_withholding() => return false,
            (Held::Exit, Stage::Exiting(exit)) => self.stage = Stage::Released { exit, at: cx.now },
            (Held::Exit, _) => unreachable!("an exit is held once"),
        }
        true
    }

    /// That wait is part of the time lost to a failure, and may come after the rank has caught up.
    fn time_wait_for_predecessor(&mut self, cx: &mut Context<impl World>) {
        if cx.now < self.sole_from {
            self.awaits_predecessor = self.awaits_predecessor.or(self.effect.and(Some(cx.now)));
        } else if let Some(since) = self.awaits_predecessor.take().filter(|_| !self.recovering) {
            let waited_ms = (cx.now - since).as_millis() as u64;
            cx.world.propose(Proposal::AwaitedLease { incarnation_id: self.incarnation_id, waited_ms });
        }
    }

    /// Lets the rank affect the world outside, once its loggers have shown that it has no successor.
    pub(super) fn permit_effect(&mut self, cx: &mut Context<impl World>) {
        self.time_wait_for_predecessor(cx);
        let pinged = self.effect.into_iter().chain(self.helpers_effect).min();
        let is_free =
            |_: &Time| cx.now >= self.sole_from && !self.withholds_leases() && !self.is_held_by_abort(cx);
        let Some(pinged) = pinged.filter(is_free) else { return };
        let unsealed = if cx.config.protected {
            self.receipt_replicator.unsealed_at(cx.config.replicas)
        } else {
            Some(cx.now)
        };
        match unsealed.filter(|&at| cx.now < at + LEASE / 2) {
            Some(at) => {
                // The rank may be about to start a child, which is then spared the asking.
                self.helpers_effect = None;
                cx.world.lend_lease(self.incarnation_id.rank, at + LEASE);
                if self.effect.take().is_some() {
                    cx.world.permit_effect(self.incarnation_id.rank, at + LEASE);
                }
            }
            None if pinged == Time::ZERO || cx.now >= pinged + LEASE / 8 => {
                self.effect.iter_mut().chain(&mut self.helpers_effect).for_each(|pinged| *pinged = cx.now);
                self.receipt_replicator.ping(cx);
            }
            None => {}
        }
    }
}
