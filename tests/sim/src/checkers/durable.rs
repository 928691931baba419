//! A payload is freed only once a checkpoint of its receiver that contains it outlasts any k-1 disks.
//!
//! Leaving it out of the sender's own checkpoint is freeing it too. And no recovery may start from so
//! early that it needs what was freed. For output, the console's synced journal is the checkpoint.
//!
//! A provisional checkpoint counts for nothing until its very round is committed. By then it must
//! outlast as many.
//!
//! With own schedules it counts once its certificate is on k replicas too. A tail may then leave out what is merely stored,
//! and the checker `halting` shows that no rank lacks that in the end.

use super::{Common, Fact, Taken, Verdict, ensure, fatal_losses};
use regrow_protocol::{
    Basis, CheckpointId, CopyId, Destination, IncarnationId, MachineId, ORIGIN, Rank, Round,
};
use std::collections::{BTreeMap, BTreeSet};

type Reached = BTreeSet<(MachineId, CopyId)>;

#[derive(Default)]
pub struct Durable {
    /// How much of each source's stream each checkpoint contains, and the disks that it has reached.
    checkpoints: BTreeMap<CheckpointId, (Option<Taken>, Reached)>,
    /// The provisional checkpoints of each round that has not been committed.
    provisional: BTreeMap<Round, Vec<CheckpointId>>,
    covered: BTreeMap<(Rank, Destination), u64>,
    /// The ranks whose last checkpoint is durable. They need nothing more from anybody.
    finished: BTreeSet<Destination>,
    freed: BTreeMap<Destination, Taken>,
}

impl Durable {
    pub fn observe(&mut self, fact: &Fact, common: &Common) -> Verdict {
        match *fact {
            Fact::Pinned { id, taken } => {
                self.checkpoints.insert(id, (taken.cloned(), BTreeSet::new()));
            }
            Fact::Repinned { id, taken } => {
                self.checkpoints.insert(id, (taken.cloned(), BTreeSet::new()));
                if let Basis::Provisional(round) = id.basis {
                    self.provisional.entry(round).or_default().push(id);
                }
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
            Fact::Decided(roster) => {
                for id in self.provisional.remove(&roster.committed).unwrap_or_default() {
                    let copies = fatal_losses(self.checkpoints[&id].1.iter().copied());
                    ensure!(
                        copies >= common.k(),
                        "{id:?} was committed when it would have gone with {copies} disks"
                    );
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
                    .filter(|tail| !common.scenario.has_own_schedules || tail.receiver().is_none())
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
        let covered = self.covered.get(&(rank, to)).map_or(ORIGIN, |&end| end);
        ensure!(
            end <= covered || self.finished.contains(&to),
            "rank {rank} dropped its bytes for {to:?} up to {end}, durable up to {covered}"
        );
        let freed = self.freed.entry(to).or_default().entry(rank).or_default();
        *freed = end.max(*freed);
        Ok(())
    }
}
