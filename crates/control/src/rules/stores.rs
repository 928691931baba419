//! Stores that are full or nearly so. Their machines keep their ranks, and leave the replica sets that can do without them.

use super::Ledger;
use crate::What;
use regrow_protocol::MachineId;
use std::sync::Arc;

impl Ledger {
    pub(super) fn is_store_news(&self, machine: MachineId, report: u64) -> bool {
        !self.roster.is_lost(machine) && self.store_reports.get(&machine) < Some(&report)
    }

    pub(super) fn note_store(&mut self, id: MachineId, report: u64, trouble: Option<&String>) {
        self.store_reports.insert(id, report);
        if self.roster.full_stores.contains(&id) == trouble.is_some() {
            return;
        }
        let machine = self.roster.name(id).to_owned();
        let full = Arc::make_mut(&mut self.revise().full_stores);
        let what = if let Some(reason) = trouble {
            full.insert(id);
            let with_room = self.live().count() - self.roster.full_stores.len();
            What::StoreFull { machine, reason: reason.clone(), enough_left: with_room >= self.k }
        } else {
            full.remove(&id);
            What::StoreHasRoom { machine }
        };
        self.record(what);
        self.review_sets("a store has filled, or has room again");
    }

    /// Call within a revision, once a machine has become more or less fit to be a replica.
    pub(super) fn review_sets(&mut self, reason: &str) {
        self.call_moves_off(reason);
        self.stir();
        self.repair_partners();
        self.append_sets();
    }

    pub(super) fn forget_store(&mut self, id: MachineId) {
        if self.store_reports.remove(&id).is_some() {
            Arc::make_mut(&mut Arc::make_mut(&mut self.roster).full_stores).remove(&id);
        }
    }
}
