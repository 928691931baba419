//! Finding homes for ranks that must move.

use super::Ledger;
use regrow_protocol::roster::Machine;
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
            doubted: doubted.contains(&id) || ledger.blamed_mount() == Some(id),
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
        let platform = ledger.roster.machines[&machine].platform;
        let homes = self.place(ranks.len(), holders, |_, other| other.platform == platform);
        ranks.into_iter().zip(homes.expect("a machine of that platform is left")).collect()
    }

    /// Homes for `count` neighbouring ranks: one spare for them all, or else the least loaded machines.
    ///
    /// Among equals it takes one whose store has room, one that has never failed, and then `holders`, which have the ranks'
    /// checkpoints on their own disks.
    pub fn place(
        &mut self,
        count: usize,
        holders: &[MachineId],
        fits: impl Fn(MachineId, &Machine) -> bool,
    ) -> Option<Vec<MachineId>> {
        let mut homes = Vec::with_capacity(count);
        while homes.len() < count {
            let fitting =
                self.candidates.iter_mut().filter(|candidate| fits(candidate.id, candidate.machine));
            let candidate = fitting.min_by_key(|candidate| {
                let Candidate { id, doubted, ranks, has_full_store, has_returned, .. } = **candidate;
                (doubted, ranks, has_full_store, has_returned, !holders.contains(&id))
            })?;
            let taken = if candidate.ranks == 0 { count - homes.len() } else { 1 };
            candidate.ranks += taken;
            homes.extend(std::iter::repeat_n(candidate.id, taken));
        }
        Some(homes)
    }
}
