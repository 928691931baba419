//! The forms in which vaults keep a checkpoint, and how many losses a collection of those outlasts.

use crate::{CheckpointId, MachineId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// A code has at most this many data shares for each of parity. More would save little, and expose a rank to more machines.
const DATA_PER_PARITY: usize = 3;

/// How a job stores large checkpoints. All outlast the same failures. See journal/checkpoint-copies.md.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Copies {
    /// k whole copies. They take the most bytes, and no arithmetic.
    Whole,
    /// Shares, and a whole copy in place of the rank's own machine's. That writes more than shares alone, but a rank that
    /// crashes, a repair and an archive then read nothing from the network.
    WholeAtHome,
    /// A share on each machine.
    #[default]
    Coded,
}

impl Copies {
    /// The most shares that a checkpoint is cut into, or 0.
    pub fn most_shares(self, k: usize) -> usize {
        if self == Copies::Whole { 0 } else { ((DATA_PER_PARITY + 1) * (k - 1)).min(u8::MAX.into()) }
    }

    /// The most members that a replica set has: its 2k-1 loggers, or a vault for each share and one to stand in.
    pub fn widest_set(self, k: usize) -> usize {
        (2 * k - 1).max(self.most_shares(k) + 1)
    }
}

/// One of the `data + parity` shares of a Reed-Solomon code, of which any `data` give the checkpoint back.
///
/// All shares of a checkpoint are of one code, and no machine is sent two of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Share {
    /// The first `data` are the checkpoint's own bytes.
    pub index: u8,
    pub data: u8,
    pub parity: u8,
}

/// Names what a vault keeps: a share of a checkpoint, or the whole. It may have both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CopyId {
    pub checkpoint: CheckpointId,
    pub share: Option<Share>,
}

impl From<CheckpointId> for CopyId {
    fn from(checkpoint: CheckpointId) -> CopyId {
        CopyId { checkpoint, share: None }
    }
}

/// A vault, and the share that it has of some checkpoint. `None` is the whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Holder {
    pub machine: MachineId,
    pub share: Option<Share>,
}

/// How many machines must be lost, at least, before a checkpoint is. Each item is the best that one machine has of it.
///
/// At 0 it cannot be read, and at k it is durable. No machine adds more than 1, and a whole copy always does.
pub fn redundancy(copies: impl IntoIterator<Item = Option<Share>>) -> usize {
    let (mut whole, mut shares) = (0, BTreeSet::new());
    for copy in copies {
        whole += usize::from(copy.is_none());
        shares.extend(copy);
    }
    whole + shares.first().map_or(0, |share| (shares.len() + 1).saturating_sub(share.data.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Tries every way to give five machines nothing, the whole, or a share of a 2+2 code, with every loss.
    #[test]
    fn a_checkpoint_outlasts_any_loss_of_fewer_machines_than_its_redundancy() {
        let (nothing, whole) = (4, 5);
        for layout in 0..6u32.pow(5) {
            let held = [0, 1, 2, 3, 4].map(|machine| (layout / 6u32.pow(machine) % 6) as u8);
            let is_fatal = |lost: &u32| {
                let left = BTreeSet::from_iter((0..5).filter(|i| lost >> i & 1 == 0).map(|i| held[i]));
                !left.contains(&whole) && left.range(..nothing).count() < 2
            };
            let fewest = (0..32).filter(is_fatal).map(u32::count_ones).min().unwrap() as usize;
            let copies = held.into_iter().filter(|&index| index != nothing);
            let claimed = redundancy(
                copies.map(|index| (index != whole).then_some(Share { index, data: 2, parity: 2 })),
            );
            let has_twins = (0..nothing).any(|index| held.iter().filter(|&&it| it == index).count() > 1);
            assert!(claimed == fewest || has_twins && (fewest.min(1)..fewest).contains(&claimed), "{held:?}");
        }
    }
}
