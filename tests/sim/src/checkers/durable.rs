//! A payload is freed only once a checkpoint of its receiver that contains it outlasts any k-1 disks.
//!
//! No recovery may start from so early that it needs what was freed. For output, the console's synced journal is the checkpoint.
//!
//! A provisional checkpoint counts for nothing until its certificate is on k replicas too. What its tails leave out before
//! then is for the checker `leaning`.

use super::{Common, Fact, Taken, Verdict, ensure, fatal_losses};
use regrow_protocol::{Basis, CheckpointId, CopyId, Destination, IncarnationId, MachineId, ORIGIN, Rank};
use std::collections::{BTreeMap, BTreeSet};

type Reached = BTreeSet<(MachineId, CopyId)>;

#[derive(Default)]
pub struct Durable {
    /// How much of each source's stream each checkpoint contains, and the disks that it has reached.
    checkpoints: BTreeMap<CheckpointId, (Option<Taken>, Reached)>,
    covered: BTreeMap<(Rank, Destination), u64>,
    /// The ranks whose last checkpoint is durable. They need nothing more from anybody.
    finished: BTreeSet<Destination>,
    freed: BTreeMap<Destination, Taken>,
}

impl Durable {
    pub fn observe(&mut self, fact: &Fact, common: &Common) -> Verdict {
        match *fact {
            Fact::Pinned { id, taken } | Fact::Repinned { id, taken, .. } => {
                self.checkpoints.insert(id, (taken.cloned(), BTreeSet::new()));
            }
            Fact::Stored { vault, copy } => {
                let id = copy.checkpoint;
                let (_, vaults) = self.checkpoints.get_mut(&id).expect("it was pinned");
                if vaults.insert((vault, copy))
                    && fatal_losses(vaults.iter().copied()) >= common.k()
                    && (id.basis == Basis::SelfContained || common.is_certified(id))
                {
                    self.cover(id);
                }
            }
            Fact::Certified { incarnation_id: IncarnationId { rank, incarnation }, number, .. } => {
                let first = CheckpointId { rank, incarnation, number, basis: Basis::Provisional(0) };
                let mut revisions =
                    self.checkpoints.range(first..CheckpointId { basis: Basis::SelfContained, ..first });
                let stored =
                    revisions.find(|(_, (_, vaults))| fatal_losses(vaults.iter().copied()) >= common.k());
                let Some((&id, _)) = stored else {
                    return Err(format!("{first:?} was certified before it was stored"));
                };
                if common.is_certified(id) {
                    self.cover(id);
                }
            }
            Fact::Printed { rank, to, bytes } => {
                *self.covered.entry((rank, to)).or_insert(ORIGIN) += bytes.len() as u64;
            }
            Fact::Freed { rank, to, end } => self.free(rank, to, end)?,
            Fact::Started { incarnation_id, taken, tails, .. } => {
                tails
                    .iter()
                    .filter(|tail| tail.receiver().is_none())
                    .try_for_each(|tail| self.free(incarnation_id.rank, tail.stream, tail.base.position))?;
                let Some(taken) = taken.filter(|_| common.is_current(incarnation_id)) else { return Ok(()) };
                for (source, &freed) in
                    self.freed.get(&Destination::Rank(incarnation_id.rank)).into_iter().flatten()
                {
                    let has = taken.get(source).map_or(ORIGIN, |&end| end);
                    ensure!(
                        has >= freed,
                        "{incarnation_id:?} needs rank {source}'s bytes from {has}, freed up to {freed}"
                    );
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// The rank's checkpoints that have had all their redundancy, and what each contains.
    pub fn stored(
        &self,
        rank: Rank,
        common: &Common,
    ) -> impl Iterator<Item = (CheckpointId, Option<&Taken>)> {
        let first = |rank| CheckpointId { rank, incarnation: 0, number: 0, basis: Basis::Provisional(0) };
        let own = self.checkpoints.range(first(rank)..first(rank + 1)).rev();
        let stored = own.filter(|(_, (_, vaults))| fatal_losses(vaults.iter().copied()) >= common.k());
        stored.map(|(&id, (taken, _))| (id, taken.as_ref()))
    }

    pub fn covers(&self, rank: Rank, to: Destination, end: u64) -> bool {
        end <= self.covered.get(&(rank, to)).map_or(ORIGIN, |&end| end) || self.finished.contains(&to)
    }

    fn cover(&mut self, id: CheckpointId) {
        let Some(taken) = &self.checkpoints[&id].0 else {
            self.finished.insert(Destination::Rank(id.rank));
            return;
        };
        for (&source, &end) in taken {
            let covered = self.covered.entry((source, Destination::Rank(id.rank))).or_default();
            *covered = end.max(*covered);
        }
    }

    fn free(&mut self, rank: Rank, to: Destination, end: u64) -> Verdict {
        ensure!(
            self.covers(rank, to, end),
            "rank {rank} dropped its bytes for {to:?} up to {end}, which are not durable"
        );
        let freed = self.freed.entry(to).or_default().entry(rank).or_default();
        *freed = end.max(*freed);
        Ok(())
    }
}
