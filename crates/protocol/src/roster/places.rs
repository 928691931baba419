//! Each machine's place in the job's list of machines.
//!
//! Machines that are listed together are often built together, in one chassis or on one power supply, whether or not
//! anybody has named their racks. So replicas and voters are chosen far apart in that list. Unless racks are named, any
//! four neighbours there are also *presumed* to be a chassis, which carried receipts and leaning checkpoints have to outlast.

use crate::MachineId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The usual number of machines in one chassis.
pub const CHASSIS: u32 = 4;
/// In a shorter list, one chassis may have most voters, or k members of a set.
const SHORTEST: usize = 18;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Places {
    /// A machine that has joined under a new name has none, and is near no other.
    of: BTreeMap<MachineId, u32>,
    /// Machines whose places differ by less are near each other.
    reach: u32,
    /// How many groups the list was dealt into.
    groups: u32,
    presumes_chassis: bool,
}

impl Places {
    /// `list` has `None` for a machine that never came. Sets have up to `width` members.
    pub fn new(
        list: impl ExactSizeIterator<Item = Option<MachineId>>,
        k: usize,
        width: usize,
        has_racks: bool,
    ) -> Places {
        // Where there is only one group, every set has most machines, and there is nothing to choose.
        let groups = list.len() / width;
        let reach = if groups > 1 { CHASSIS.max(groups as u32) } else { 0 };
        let is_spread = list.len() >= SHORTEST && groups > 1 && groups * (k - 1) >= CHASSIS as usize;
        let of = list.zip(0..).filter_map(|(id, place)| Some((id?, place))).collect();
        Places { of, reach, groups: groups.max(1) as u32, presumes_chassis: is_spread && !has_racks }
    }

    /// A machine that has come back is where it was.
    pub fn inherit(&mut self, heir: MachineId, from: MachineId) {
        self.of.extend(self.of(from).map(|place| (heir, place)));
    }

    pub fn forget(&mut self, machine: MachineId) {
        self.of.remove(&machine);
    }

    pub fn of(&self, machine: MachineId) -> Option<u32> {
        self.of.get(&machine).copied()
    }

    pub fn presumes_chassis(&self) -> bool {
        self.presumes_chassis
    }

    /// Whether the job is to survive the loss of all these at once, though nobody has said that they belong together.
    pub fn are_one_chassis(&self, machines: impl IntoIterator<Item = MachineId>) -> bool {
        let places: Option<Vec<u32>> = machines.into_iter().map(|machine| self.of(machine)).collect();
        let span = places.and_then(|places| Some(places.iter().max()? - places.iter().min()?));
        self.presumes_chassis && span.is_some_and(|span| span < CHASSIS)
    }

    /// The machine's group, if the list is dealt without regard to racks.
    pub fn group(&self, machine: MachineId) -> Option<u32> {
        self.of(machine).map(|place| place % self.groups)
    }

    /// The places of those `others` that are near `place`.
    fn around(&self, place: u32, others: impl IntoIterator<Item = MachineId>) -> impl Iterator<Item = u32> {
        let places = others.into_iter().filter_map(|other| self.of(other));
        places.filter(move |other| other.abs_diff(place) < self.reach)
    }

    /// How many of `others` are near `machine`.
    pub fn near(&self, machine: MachineId, others: impl IntoIterator<Item = MachineId>) -> usize {
        self.of(machine).map_or(0, |place| self.around(place, others).count())
    }

    /// Whether `machine` and k-1 of `others` are all near each other, and so may fail at once.
    pub fn crowds(&self, k: usize, machine: MachineId, others: impl IntoIterator<Item = MachineId>) -> bool {
        let Some(place) = self.of(machine).filter(|_| k > 1) else { return false };
        let mut places = Vec::from_iter(self.around(place, others).chain([place]));
        places.sort_unstable();
        places.windows(k).any(|some| some[k - 1] - some[0] < self.reach)
    }
}
