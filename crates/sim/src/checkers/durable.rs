//! A payload is freed only once a checkpoint of its receiver that contains it is on k disks.
//!
//! Leaving it out of the sender's own checkpoint is freeing it too. And no recovery may start from so
//! early that it needs what was freed. For output, the console's synced journal is the checkpoint.
//!
//! A provisional checkpoint counts for nothing until its very round is committed. By then it must be
//! on k disks.

use super::{Common, Fact, Verdict, ensure};
use regrow_protocol::{Basis, CheckpointId, Destination, MachineId, ORIGIN, Rank, Round};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Durable {
    /// How much of each source's stream each checkpoint contains, and the disks that it has reached.
    checkpoints: BTreeMap<CheckpointId, (Vec<u64>, BTreeSet<MachineId>)>,
    /// The provisional checkpoints of each round that has not been committed.
    provisional: BTreeMap<Round, Vec<CheckpointId>>,
    covered: BTreeMap<(Rank, Destination), u64>,
    freed: BTreeMap<(Rank, Destination), u64>,
}

impl Durable {
    pub fn observe(&mut self, fact: &Fact, common: &Common) -> Verdict {
        match *fact {
            Fact::Pinned { id, taken } => {
                let taken = taken.map_or_else(|| vec![u64::MAX; common.incarnations.len()], <[u64]>::to_vec);
                self.checkpoints.insert(id, (taken, BTreeSet::new()));
            }
            Fact::Repinned { id, taken } => {
                self.checkpoints.insert(id, (taken.to_vec(), BTreeSet::new()));
                if let Basis::Provisional(round) = id.basis {
                    self.provisional.entry(round).or_default().push(id);
                }
            }
            Fact::Stored { vault, id } => {
                let (_, vaults) = self.checkpoints.get_mut(&id).expect("it was pinned");
                if vaults.insert(vault) && vaults.len() == common.k() && id.basis == Basis::SelfContained {
                    self.cover(id);
                }
            }
            Fact::Decided(roster) => {
                for id in self.provisional.remove(&roster.committed).unwrap_or_default() {
                    let copies = self.checkpoints[&id].1.len();
                    ensure!(copies >= common.k(), "{id:?} was committed when it had reached {copies} disks");
                    self.cover(id);
                }
            }
            Fact::Printed { rank, to, bytes } => {
                *self.covered.entry((rank, to)).or_insert(ORIGIN) += bytes.len() as u64;
            }
            Fact::Freed { rank, to, end } => self.free(rank, to, end)?,
            Fact::Started { life, taken, tails, .. } => {
                tails.iter().try_for_each(|tail| self.free(life.rank, tail.stream, tail.base.position))?;
                for (source, &has) in (0..).zip(taken.filter(|_| common.is_current(life)).unwrap_or_default())
                {
                    let freed =
                        self.freed.get(&(source, Destination::Rank(life.rank))).map_or(ORIGIN, |&end| end);
                    ensure!(
                        has >= freed,
                        "{life:?} needs rank {source}'s bytes from {has}, freed up to {freed}"
                    );
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn cover(&mut self, id: CheckpointId) {
        for (source, &end) in (0..).zip(&self.checkpoints[&id].0) {
            let covered = self.covered.entry((source, Destination::Rank(id.rank))).or_default();
            *covered = end.max(*covered);
        }
    }

    fn free(&mut self, rank: Rank, to: Destination, end: u64) -> Verdict {
        let covered = self.covered.get(&(rank, to)).map_or(ORIGIN, |&end| end);
        ensure!(
            end <= covered,
            "rank {rank} dropped its bytes for {to:?} up to {end}, durable up to {covered}"
        );
        let freed = self.freed.entry((rank, to)).or_default();
        *freed = end.max(*freed);
        Ok(())
    }
}
