//! Finding homes for ranks that must move.

use super::Ledger;
use regrow_protocol::roster::{Machine, Size};
use regrow_protocol::{MachineId, Rank};
use std::collections::{BTreeMap, BTreeSet};

/// How many ranks each machine has that may take more, including those placed so far.
pub(super) struct Loads<'a> {
    candidates: Vec<Candidate<'a>>,
}

struct Candidate<'a> {
    id: MachineId,
    machine: &'a Machine,
    doubted: bool,
    /// It has been lost under this name before, and what failed once often fails again.
    has_returned: bool,
    has_full_store: bool,
    ranks: usize,
}

/// With more silent machines than this, it is more likely the network that has failed.
const MOST_HEIRS: usize = 64;

impl Ledger {
    /// Call when the suspects have changed.
    pub(super) fn name_heirs(&mut self) {
        let mut heirs = BTreeMap::new();
        if self.protected
            && (1..=MOST_HEIRS).contains(&self.suspects.len())
            && self.obstacle(&self.suspects).is_none()
        {
            let mut loads = Loads::new(self, self.roster.ranks.iter().map(|rank| rank.machine));
            loads.candidates.retain(|it| !self.suspects.contains(&it.id));
            for &suspect in self.suspects.iter() {
                let homes =
                    BTreeSet::from_iter(loads.rehouse(self, suspect).into_iter().map(|(_, home)| home));
                let spare =
                    homes.first().filter(|home| homes.len() == 1 && !self.roster.hosts.contains(home));
                heirs.extend(spare.map(|&spare| (suspect, spare)));
            }
        }
        if heirs != *self.roster.heirs {
            self.revise().heirs = heirs.into();
        }
    }
}

impl<'a> Loads<'a> {
    /// `homes` names the machine of each rank that has one.
    pub fn new(ledger: &'a Ledger, homes: impl Iterator<Item = MachineId>) -> Loads<'a> {
        let mut counts = BTreeMap::new();
        homes.for_each(|home| *counts.entry(home).or_insert(0) += 1);
        let doubted = ledger.doubted();
        let lost =
            ledger.roster.machines.iter().filter(|&(&id, it)| it.lost && !ledger.roster.is_drained(id));
        let lost: BTreeSet<&str> = lost.map(|(_, machine)| machine.name.as_str()).collect();
        let candidate = |&id| Candidate {
            id,
            machine: &ledger.roster.machines[&id],
            doubted: doubted.contains(&id)
                || ledger.blamed_mount() == Some(id)
                || ledger.roster.outages.contains_key(&id),
            has_returned: lost.contains(ledger.roster.name(id)),
            has_full_store: ledger.roster.full_stores.contains(&id),
            ranks: counts.get(&id).copied().unwrap_or(0),
        };
        Loads {
            candidates: ledger
                .seats
                .iter()
                .filter(|&&id| !ledger.roster.is_draining(id))
                .map(candidate)
                .collect(),
        }
    }

    /// A new home for each rank of `machine`. The caller has made sure that its platform has a machine left.
    pub fn rehouse(&mut self, ledger: &Ledger, machine: MachineId) -> Vec<(Rank, MachineId)> {
        let ranks: Vec<Rank> = ledger.roster.ranks.on(machine).collect();
        let Some(&first) = ranks.first() else { return Vec::new() };
        let holders = &ledger.roster.ranks[first as usize].sets.last().expect("a rank has a set").members;
        // One that has been fetching has more than any of those.
        let holders = ledger.roster.heirs.get(&machine).map_or(&holders[..], std::slice::from_ref);
        let Machine { platform, size, .. } = ledger.roster.machines[&machine];
        let homes = self.place_from(ranks.len(), size, holders, |_, other| other.platform == platform);
        ranks.into_iter().zip(homes.expect("a machine of that platform is left")).collect()
    }

    /// Homes for ranks whose needs are not known.
    pub fn place(
        &mut self,
        count: usize,
        holders: &[MachineId],
        fits: impl Fn(MachineId, &Machine) -> bool,
    ) -> Option<Vec<MachineId>> {
        self.place_from(count, Size::default(), holders, fits)
    }

    /// Homes for `count` neighbouring ranks, which have run on a machine of the size `before`: one spare for them all,
    /// or else the machines that they crowd least.
    ///
    /// Among equals it takes one whose store has room, one with as much memory, one that has never failed, and then
    /// `holders`, which have the ranks' checkpoints on their own disks.
    pub fn place_from(
        &mut self,
        count: usize,
        before: Size,
        holders: &[MachineId],
        fits: impl Fn(MachineId, &Machine) -> bool,
    ) -> Option<Vec<MachineId>> {
        let mut homes = Vec::with_capacity(count);
        while homes.len() < count {
            let left = count - homes.len();
            // Ranks that had to share cores before may do so again.
            let takes_all =
                |it: &Candidate| it.ranks == 0 && it.machine.size.room() >= left.min(before.room());
            let fitting =
                self.candidates.iter_mut().filter(|candidate| fits(candidate.id, candidate.machine));
            let candidate = fitting.min_by_key(|candidate| {
                let Candidate { id, machine, doubted, ranks, has_full_store, has_returned } = **candidate;
                let crowding = (1000 * (ranks + 1) / machine.size.room()).max(1000);
                // What is free differs a little even between machines that are built alike.
                let has_less_memory = (1..before.memory / 4 * 3).contains(&machine.size.memory);
                let flaws = [has_full_store, has_less_memory, has_returned, !holders.contains(&id)];
                (doubted, !takes_all(candidate), crowding, ranks, flaws)
            })?;
            let taken = match candidate.ranks {
                _ if takes_all(candidate) => left,
                0 => candidate.machine.size.room(),
                _ => 1,
            };
            candidate.ranks += taken;
            homes.extend(std::iter::repeat_n(candidate.id, taken));
        }
        Some(homes)
    }
}
