//! Redundancy comes back after every loss.
//!
//! At rest the job must claim that it can lose as many machines as ever, and that must be true: each
//! rank's latest checkpoint and receipts are intact on k machines that are up. Nor may it claim that sooner:
//! a rank lets go of an old replica set only once k members of the new one have all that it needs.
//! While copies are known to be lacking, it must claim fewer losses than there are copies.

use super::{Common, Fact, Survey, Verdict, ensure, fatal_losses};
use regrow_protocol::{Basis, CheckpointId, CopyId, IncarnationId, MachineId, ORIGIN, Rank};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Redundancy {
    checkpoints: BTreeMap<IncarnationId, CheckpointId>,
    stored: BTreeMap<(Rank, MachineId), BTreeSet<CopyId>>,
    relied: BTreeMap<IncarnationId, u64>,
    acknowledged: BTreeMap<IncarnationId, BTreeMap<MachineId, u64>>,
}

impl Redundancy {
    pub fn observe(&mut self, fact: &Fact, relied: Option<(IncarnationId, u64)>, common: &Common) -> Verdict {
        if let Some((incarnation_id, end)) = relied.filter(|&(_, end)| end > ORIGIN) {
            let furthest = self.relied.entry(incarnation_id).or_default();
            *furthest = end.max(*furthest);
        }
        match *fact {
            Fact::Pinned { id, .. } => {
                // The one before is the latest that has to be durable by now.
                let incarnation_id = IncarnationId { rank: id.rank, incarnation: id.incarnation };
                // A provisional checkpoint of that number will do, and is the lesser.
                let id = CheckpointId { basis: Basis::Provisional(0), ..id };
                let before = CheckpointId { number: id.number - 1, ..id };
                self.checkpoints.entry(incarnation_id).and_modify(|least| *least = before).or_insert(id);
            }
            Fact::Discarded(CheckpointId { rank, incarnation, number: 1, .. }) => {
                self.checkpoints.remove(&IncarnationId { rank, incarnation });
            }
            Fact::Discarded(id @ CheckpointId { rank, incarnation, number, .. }) => {
                let before = CheckpointId { number: number - 1, basis: Basis::Provisional(0), ..id };
                self.checkpoints.insert(IncarnationId { rank, incarnation }, before);
            }
            Fact::Acknowledged { logger, incarnation_id, end } => {
                let said = self.acknowledged.entry(incarnation_id).or_default().entry(logger).or_default();
                *said = end.max(*said);
            }
            Fact::Stored { vault, copy } => {
                self.stored.entry((copy.checkpoint.rank, vault)).or_default().insert(copy);
            }
            Fact::ShortOfCopies { copies, can_lose } => {
                ensure!(
                    can_lose < copies.max(1),
                    "the job claims that it can lose {can_lose} machines, with {copies} copies"
                );
            }
            Fact::Settled { incarnation_id, members } => {
                let has_receipts = |member: &&MachineId| {
                    self.acknowledged.get(&incarnation_id).and_then(|loggers| loggers.get(member))
                        >= self.relied.get(&incarnation_id)
                };
                let stored = members.iter().flat_map(|&member| {
                    let stored = self.stored.get(&(incarnation_id.rank, member)).into_iter().flatten();
                    stored.map(move |&copy| (member, copy))
                });
                let least = self.checkpoints.get(&incarnation_id);
                let vaults =
                    least.map_or(members.len(), |&least| self.fatal_losses_from(least, stored, common));
                let loggers = members.iter().filter(has_receipts).count();
                ensure!(
                    loggers.min(vaults) >= common.k(),
                    "{incarnation_id:?} let go of its old replicas with {loggers} new loggers and {vaults} new vaults"
                );
            }
            _ => {}
        }
        Ok(())
    }

    /// How many machines must go before the rank has neither the checkpoint `least` nor a later one.
    fn fatal_losses_from(
        &self,
        least: CheckpointId,
        copies: impl Iterator<Item = (MachineId, CopyId)>,
        common: &Common,
    ) -> usize {
        fatal_losses(copies.filter(|(_, CopyId { checkpoint: id, .. })| {
            id.rank == least.rank
                && *id >= least
                && (id.basis == Basis::SelfContained || common.is_certified(*id))
        }))
    }

    pub fn inspect(&self, survey: &Survey, common: &Common) -> Verdict {
        let Survey { can_lose, should_lose, .. } = *survey;
        ensure!(can_lose >= should_lose, "the job can lose {can_lose} machines, rather than {should_lose}");
        for (rank, placement) in (0..).zip(survey.roster.ranks.iter()) {
            let incarnation_id = IncarnationId { rank, incarnation: placement.incarnation };
            ensure!(
                !placement.recovering && placement.sets.len() == 1,
                "{incarnation_id:?} is not repaired: {placement:?}"
            );
            if let Some(least) = self.checkpoints.get(&incarnation_id) {
                let held = survey.machines.iter().flat_map(|(machine, _, ids)| {
                    let later = ids[ids.partition_point(|id| id.checkpoint < *least)..].iter();
                    later.take_while(|id| id.checkpoint.rank == rank).map(|&id| (*machine, id))
                });
                let copies = self.fatal_losses_from(*least, held, common);
                ensure!(copies >= common.k(), "{least:?} is on {copies} machines");
            }
            let Some(loggers) = self.acknowledged.get(&incarnation_id) else {
                return Err(format!("{incarnation_id:?} has no logger"));
            };
            let copies =
                survey.machines.iter().filter(|(id, ..)| loggers.get(id) == loggers.values().max()).count();
            ensure!(copies >= common.k(), "the receipts of {incarnation_id:?} are on {copies} machines");
        }
        Ok(())
    }
}
