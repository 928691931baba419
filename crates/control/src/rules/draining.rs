//! Takes machines out of the job without a moment in which it can lose fewer.
//!
//! ```text
//!  order --> Preparing --all of its ranks are movable--> Leaving --nothing counts on it--> Done
//!                |                                          |
//!                +--- a rank is immovable, or real losses leave too few machines: called off
//! ```
//!
//! Until the last step the machine is a member like any other. Recovery seals and reads it, and if it fails,
//! that is a failure. So `can_lose` needs to know nothing of drains, and calling one off has nothing to undo.

use super::Ledger;
use super::placing::Loads;
use super::safety::list;
use crate::What;
use regrow_protocol::roster::{Drain, ENOUGH_RACKS, Placement};
use regrow_protocol::{MachineId, Rank};
use std::collections::BTreeSet;

impl Ledger {
    pub(super) fn begin_drain(
        &mut self,
        machines: &BTreeSet<MachineId>,
        order: u64,
        is_forced: bool,
    ) -> Result<(), String> {
        self.require_live(machines)?;
        if !self.protected {
            return Err("protection is off, so there are no checkpoints to move ranks by".into());
        } else if self.roster.archives.is_stopping {
            return Err("the job is stopping".into());
        }
        // The machines that are failing may be lost, or may answer again.
        let drained = &self.draining() | machines;
        let shortage = |failing| self.shortage(&drained, &failing, is_forced);
        if let Some(shortage) = shortage(self.failing()).or_else(|| shortage(BTreeSet::new())) {
            return Err(shortage);
        }
        self.orders_mut().may_give_up_racks = is_forced;
        let new = machines - &self.draining();
        if !new.is_empty() {
            self.orders_mut().drains.extend(new.iter().map(|&id| (id, Drain::Preparing(order))));
            self.record(What::DrainBegun { machines: self.names(&new) });
        }
        Ok(())
    }

    /// Takes whichever steps have become safe.
    pub(super) fn advance_drains(&mut self) {
        if self.roster.orders.drains.is_empty() || self.roster.end.is_some() || !self.failing().is_empty() {
            return;
        }
        let preparing = self.roster.preparing();
        let is_ready = |&id: &MachineId| self.roster.ranks.on(id).all(|rank| self.is_movable(rank));
        if !preparing.is_empty() && preparing.iter().all(is_ready) {
            self.move_ranks_off(&preparing);
        }
        let is_whole = |rank: &Placement| !rank.recovering && rank.sets.len() == 1;
        // Until then it may be counted as a holder of carried receipts.
        let is_swept = self.is_swept();
        for id in self.draining() {
            if self.roster.is_leaving(id)
                && is_swept
                && !self.voters.counts_on(id)
                && self.roster.ranks.distinct().all(is_whole)
            {
                self.orders_mut().drains.insert(id, Drain::Done);
                self.record(What::MachineDrained { machine: self.roster.name(id).into() });
                self.strike_off(id);
                self.forget_departed();
            }
        }
    }

    /// Call before ranks and replicas are placed, whenever machines have come or gone.
    pub(super) fn review_drains(&mut self) {
        let draining = self.draining();
        if let Some(shortage) =
            self.shortage(&draining, &BTreeSet::new(), self.roster.orders.may_give_up_racks)
        {
            self.call_off(&draining, format!("as things are now, {shortage}"));
        }
    }

    pub(super) fn stay_for(&mut self, rank: Rank, reason: &str) {
        self.call_off(&self.roster.preparing(), format!("rank {rank} {}", reason.trim_end_matches('.')));
    }

    /// The caller mends the sets, if any of `machines` was leaving.
    pub(super) fn call_off(&mut self, machines: &BTreeSet<MachineId>, reason: String) {
        if machines.is_empty() {
            return;
        }
        self.orders_mut().drains.retain(|id, _| !machines.contains(id));
        self.record(What::DrainCalledOff { machines: self.names(machines), reason });
    }

    pub(super) fn draining(&self) -> BTreeSet<MachineId> {
        self.roster.orders.drains.keys().copied().filter(|&id| self.roster.is_draining(id)).collect()
    }

    /// The drain or move that `rank` has to get ready for, and the set that its checkpoint has to be on.
    pub(super) fn awaited_of(&self, rank: Rank) -> Option<(u64, u64)> {
        let placement = self.roster.placement(rank)?;
        self.roster.order_for(rank).zip(placement.sets.last().map(|set| set.version))
    }

    pub(super) fn is_movable(&self, rank: Rank) -> bool {
        self.notes
            .get(&rank)
            .is_some_and(|notes| notes.movable.is_some() && notes.movable == self.awaited_of(rank))
    }

    fn move_ranks_off(&mut self, machines: &BTreeSet<MachineId>) {
        self.orders_mut().drains.extend(machines.iter().map(|&id| (id, Drain::Leaving)));
        self.repair_partners();
        let mut loads = Loads::new(self, self.roster.ranks.iter().map(|rank| rank.machine));
        let moves: Vec<_> = machines.iter().flat_map(|&id| loads.rehouse(self, id)).collect();
        for (rank, home) in moves {
            let incarnation = self.reincarnate(rank, home);
            self.record(What::RankMoved { rank, incarnation, machine: self.roster.name(home).into() });
        }
        self.append_sets();
    }

    fn outside_largest_rack(&self, gone: &BTreeSet<MachineId>) -> usize {
        let mut sizes = std::collections::BTreeMap::<&str, usize>::new();
        for (_, machine) in self.live().filter(|(id, _)| !gone.contains(id)) {
            *sizes.entry(&machine.rack).or_default() += 1;
        }
        sizes.values().sum::<usize>() - sizes.values().max().unwrap_or(&0)
    }

    /// Why the job cannot spare `drained`, if it could then lose fewer machines than it can with them.
    fn shortage(
        &self,
        drained: &BTreeSet<MachineId>,
        failing: &BTreeSet<MachineId>,
        may_give_up_racks: bool,
    ) -> Option<String> {
        if drained.is_empty() {
            return None;
        }
        let (with, without) = (self.platforms(failing), self.platforms(&(failing | drained)));
        let (k, left) = (self.k, self.usable_stores(&(failing | drained)));
        let names = list(self.names(drained).iter());
        // A rank that cannot start on one machine needs another to try.
        let needed = (2 * k - 1).max(2);
        let costs_a_store = left < self.usable_stores(failing);
        if without.values().sum::<usize>() < needed || costs_a_store && left < needed {
            return Some(format!(
                "without {names} the job would have {left} of the {needed} machines that k = {k} needs, with room in their stores. \
                 Let a spare join first, with `regrow node`"
            ));
        }
        let spans_racks =
            |gone: &BTreeSet<MachineId>| k > 1 && self.roster.has_enough_racks(|id| !gone.contains(&id));
        if !may_give_up_racks && spans_racks(&BTreeSet::new()) && !spans_racks(drained) {
            return Some(format!(
                "without {names} the job would have fewer than {ENOUGH_RACKS} racks, and no longer survive the loss \
                 of a whole one. Let a spare in another rack join first, or accept that with --force"
            ));
        }
        let (before, after) =
            (self.outside_largest_rack(failing), self.outside_largest_rack(&(failing | drained)));
        if !may_give_up_racks && spans_racks(drained) && before >= k && after < k {
            return Some(format!(
                "without {names} the loss of the largest rack would leave {after} of the {k} machines that the job \
                 needs. Let a spare in another rack join first, or accept that with --force"
            ));
        }
        self.roster.ranks.runs().find_map(|(ranks, placement)| {
            let platform = self.roster.machines[&placement.machine].platform;
            let [with, without] = [&with, &without].map(|counts| counts.get(&platform).copied().unwrap_or(0));
            // A failing machine may yet answer, and then be the only one.
            let is_last = drained.contains(&placement.machine) && without == 0;
            (without < with.min(k) || is_last).then(|| {
                format!(
                    "without {names} the job would have {without} of the {k} machines that it needs with the CPU \
                     features and libraries of rank {}. Let a spare of that kind join first, with `regrow node`",
                    ranks.start
                )
            })
        })
    }
}
