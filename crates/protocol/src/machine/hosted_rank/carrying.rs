//! A rank's part in its machine's duties as a [holder](crate::machine::holder) of carried receipts.

use super::HostedRank;
use crate::MachineId;
use crate::machine::pool::Pool;
use crate::machine::{Config, Context, World};
use crate::message::Writer;
use crate::roster::Roster;

impl HostedRank {
    /// Call in each new era, and before the rank is stopped.
    pub fn seal_ring(&mut self, pool: &mut Pool, cx: &mut Context<impl World>) {
        if cx.roster.has_replaced(self.incarnation_id) {
            self.incoming.close_inlets(cx);
        }
        self.follow_racks(cx);
        self.receipt_replicator.ring.seal(pool, cx);
    }

    /// Says whether receipts may be carried there by now.
    pub fn name_peer(&mut self, peer: MachineId, config: &Config, roster: &Roster) -> bool {
        !config.carries || self.receipt_replicator.peers.name(peer, config.replicas, roster)
    }

    pub fn handle_peers_saved(&mut self, from: MachineId, writer: Writer, count: u32) {
        if writer == (Writer { incarnation_id: self.incarnation_id, set: self.set }) {
            self.receipt_replicator.peers.handle_saved(from, count);
        }
    }

    /// Where else to look, if the program has written over what the rank was holding.
    pub fn peers_if_damaged(&self, cx: &mut Context<impl World>) -> Vec<MachineId> {
        let is_damaged = cx.world.is_ring_damaged(self.incarnation_id.rank);
        self.receipt_replicator.peers.all().filter(|_| is_damaged).collect()
    }

    pub(super) fn follow_racks(&mut self, cx: &Context<impl World>) {
        let spans_racks = cx.config.carries && cx.config.replicas > 1 && cx.roster.has_enough_racks(|_| true);
        self.receipt_replicator.ring.set_spans_racks(spans_racks);
    }

    pub fn holds_carried(&self) -> bool {
        !self.receipt_replicator.ring.is_empty()
    }

    pub fn begin_sweep(&mut self, number: u64, cx: &mut Context<impl World>) {
        self.receipt_replicator.ring.begin_sweep(number, cx);
        self.shared_before_sweep = self.receipt_replicator.ring.shared();
    }

    /// Whether it has saved what it inherited, and all that it had shared when the latest sweep began.
    pub fn is_swept(&self) -> bool {
        self.receipt_replicator.saved() > 0 && self.receipt_replicator.own_saved() >= self.shared_before_sweep
    }
}
