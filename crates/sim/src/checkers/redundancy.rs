//! Redundancy comes back after every loss.
//!
//! At rest the job must claim that it can lose as many machines as ever, and that must be true: each
//! rank's latest checkpoint and receipts are on k machines that are up.

use super::{Common, Fact, Survey, Verdict, ensure};
use regrow_protocol::{CheckpointId, Life, MachineId};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Redundancy {
    checkpoints: BTreeMap<Life, CheckpointId>,
    acknowledged: BTreeMap<Life, BTreeMap<MachineId, u64>>,
}

impl Redundancy {
    pub fn observe(&mut self, fact: &Fact) {
        match *fact {
            Fact::Pinned { id, .. } => {
                // The one before is the latest that has to be durable by now.
                let life = Life { rank: id.rank, incarnation: id.incarnation };
                let before = CheckpointId { number: id.number - 1, ..id };
                self.checkpoints.entry(life).and_modify(|least| *least = before).or_insert(id);
            }
            Fact::Acknowledged { logger, life, end } => {
                let said = self.acknowledged.entry(life).or_default().entry(logger).or_default();
                *said = end.max(*said);
            }
            _ => {}
        }
    }

    pub fn inspect(&self, survey: &Survey, common: &Common) -> Verdict {
        let Survey { can_lose, should_lose, .. } = *survey;
        ensure!(can_lose >= should_lose, "the job can lose {can_lose} machines, rather than {should_lose}");
        for (rank, placement) in (0..).zip(&survey.roster.ranks) {
            let life = Life { rank, incarnation: placement.incarnation };
            ensure!(
                !placement.recovering && placement.sets.len() == 1,
                "{life:?} is not repaired: {placement:?}"
            );
            if let Some(least) = self.checkpoints.get(&life) {
                let holds = |ids: &[CheckpointId]| ids.iter().any(|id| id.rank == rank && id >= least);
                let copies = survey.machines.iter().filter(|(_, _, ids)| holds(ids)).count();
                ensure!(copies >= common.k(), "{least:?} is on {copies} machines");
            }
            let Some(loggers) = self.acknowledged.get(&life) else {
                return Err(format!("{life:?} has no logger"));
            };
            let copies =
                survey.machines.iter().filter(|(id, ..)| loggers.get(id) == loggers.values().max()).count();
            ensure!(copies >= common.k(), "the receipts of {life:?} are on {copies} machines");
        }
        Ok(())
    }
}
