//! The fetches of shares that a machine has under way.

use crate::packet::Purpose;
use regrow_protocol::{CheckpointId, Holder};
use std::collections::{BTreeMap, BTreeSet};

/// For each, the holders that have not failed, and whether they have delivered.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Fetches(BTreeMap<(CheckpointId, Purpose), BTreeMap<Holder, bool>>);

impl Fetches {
    pub fn begin(&mut self, id: CheckpointId, purpose: Purpose, from: &[Holder]) {
        if from[0].share.is_some() {
            self.0.insert((id, purpose), from.iter().map(|&holder| (holder, false)).collect());
        }
    }

    /// Says whether this answer ends its fetch: it is the last share that was needed, or too few are left without it.
    pub fn ends_with(&mut self, id: CheckpointId, purpose: Purpose, from: Holder, is_intact: bool) -> bool {
        let Some(share) = from.share else { return true };
        let Some(holders) = self.0.get_mut(&(id, purpose)) else { return false };
        if holders.get(&from) != Some(&false) {
            return false;
        }
        holders.remove(&from);
        holders.extend(is_intact.then_some((from, true)));
        let counted = holders.iter().filter(|&(_, &has_delivered)| has_delivered || !is_intact);
        let are_enough =
            BTreeSet::from_iter(counted.map(|(holder, _)| holder.share)).len() >= share.data.into();
        are_enough == is_intact && self.0.remove(&(id, purpose)).is_some()
    }
}
