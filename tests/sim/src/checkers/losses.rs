//! How many machines must go before a checkpoint does, worked out apart from the protocol's own count.

use regrow_protocol::{CheckpointId, CopyId, MachineId, Share};
use std::collections::{BTreeMap, BTreeSet};

/// The worst loss takes every whole copy, and then the shares that the fewest machines have.
///
/// Given several checkpoints, any of them will do. Their whole copies add up, and their shares do not.
pub fn fatal_losses(copies: impl IntoIterator<Item = (MachineId, CopyId)>) -> usize {
    let (whole, shares): (Vec<_>, Vec<_>) = copies.into_iter().partition(|(_, copy)| copy.share.is_none());
    let whole = BTreeSet::from_iter(whole.into_iter().map(|(machine, _)| machine));
    let mut coded = BTreeMap::<CheckpointId, BTreeMap<MachineId, Share>>::new();
    for (machine, copy) in shares.into_iter().filter(|(machine, _)| !whole.contains(machine)) {
        let share = copy.share.expect("it is not whole");
        let other = coded.entry(copy.checkpoint).or_default().insert(machine, share);
        assert!(other.is_none_or(|other| other == share), "{machine:?} has two shares of {copy:?}");
    }
    whole.len() + coded.values().map(fatal_to_shares).max().unwrap_or(0)
}

fn fatal_to_shares(held: &BTreeMap<MachineId, Share>) -> usize {
    let distinct = BTreeSet::from_iter(held.values());
    let data = distinct.first().map_or(0, |share| share.data);
    assert!(distinct.iter().all(|share| share.data == data), "one checkpoint has two codes: {held:?}");
    let mut holders =
        Vec::from_iter(distinct.iter().map(|share| held.values().filter(|it| it == share).count()));
    holders.sort_unstable();
    holders.iter().rev().skip(usize::from(data) - 1).sum()
}
