//! When a rank may have [lanes](crate::lane). Ranks that replay together may, but no stream that its daemon has to compare.

use super::{HostedRank, Stage};
use crate::machine::{Context, World};
use crate::{IncarnationId, Rank};

impl HostedRank {
    /// A rank that is on new ground, and has sent less than the first time, has diverged.
    fn may_use_lanes(&self) -> bool {
        self.stage == Stage::Running && !(self.on_new_ground && self.log.owes_ranks()) && !self.is_isolated()
    }

    pub fn may_use_logger_lanes(&self) -> bool {
        self.may_use_lanes() && (self.incarnation_id.incarnation == 0 || self.on_new_ground)
    }

    pub fn open_outlet(&mut self, to: IncarnationId, cx: &mut Context<impl World>) -> Option<u64> {
        // Of a later incarnation than the roster's, it cannot tell which machine to name.
        let placement = cx.roster.placement(to.rank)?;
        let is_known =
            placement.incarnation == to.incarnation || !cx.config.carries && !cx.roster.has_replaced(to);
        (is_known && self.may_use_lanes() && self.name_peer(placement.machine, cx.config, cx.roster))
            .then(|| self.log.open_outlet(to))?
    }

    pub fn open_inlet(&mut self, from: IncarnationId, cx: &mut Context<impl World>) -> bool {
        self.may_use_lanes() && !cx.roster.has_replaced(from) && self.incoming.open_inlet(from)
    }

    pub fn close_outlet(&mut self, to: Rank, cx: &mut Context<impl World>) {
        self.log.close_outlet(to, cx);
        self.receipt_replicator.hurry();
    }

    pub fn close_inlet(&mut self, from: Rank, cx: &mut Context<impl World>) {
        self.incoming.close_inlet(from, cx);
    }

    /// Call after anything that may have ended its right to lanes.
    pub(super) fn review_lanes(&mut self, cx: &mut Context<impl World>) {
        if !self.may_use_lanes() {
            self.log.close_outlets(cx);
            self.incoming.close_inlets(cx);
        }
    }

    /// Tells the rank how much it may ship by itself.
    pub(super) fn publish_clearance(&mut self, cx: &mut Context<impl World>) {
        if cx.config.carries {
            let saved = self.receipt_replicator.own_saved();
            self.receipt_replicator.ring.assure(saved, cx);
        }
        self.cleared.forecasts = self.receipt_replicator.forecasts_saved();
        if std::mem::replace(&mut self.published, self.cleared) != self.cleared {
            cx.world.clear(self.incarnation_id.rank, self.cleared);
        }
    }
}
