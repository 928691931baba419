//! A payload is freed only once a checkpoint of its receiver that contains it is on k disks.
//!
//! Leaving it out of the sender's own checkpoint is freeing it too. And no recovery may start from so
//! early that it needs what was freed. For output, the console's synced journal is the checkpoint.

use super::{Common, Fact, Verdict, ensure};
use regrow_protocol::{CheckpointId, Destination, MachineId, ORIGIN, Rank};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Durable {
    /// How much of each source's stream each checkpoint contains, and the disks that it has reached.
    checkpoints: BTreeMap<CheckpointId, (Vec<u64>, BTreeSet<MachineId>)>,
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
            Fact::Stored { vault, id } => {
                let (taken, vaults) = self.checkpoints.get_mut(&id).expect("it was pinned");
                if vaults.insert(vault) && vaults.len() == common.k() {
                    for (source, &end) in (0..).zip(&*taken) {
                        let covered = self.covered.entry((source, Destination::Rank(id.rank))).or_default();
                        *covered = end.max(*covered);
                    }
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
