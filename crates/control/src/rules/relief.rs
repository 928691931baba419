//! Chooses the moves that relieve crowded and slow machines.
//!
//! Only guests leave a crowded machine, and all those of a block go to one machine. So neighbours come together again,
//! and a rank that no failure has touched keeps its process.

use super::Ledger;
use super::balancing::REVIEW_MS;
use regrow_protocol::roster::Occupancy;
use regrow_protocol::{MachineId, Rank};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// Ranks that go to one machine.
struct Party {
    ranks: Vec<Rank>,
    /// Of the most crowded machine that any of them is on.
    crowding: usize,
}

impl Ledger {
    pub(super) fn is_mount_news(&self, id: MachineId, report: u64) -> bool {
        !self.roster.is_lost(id) && self.balancing.mounts.get(&id).is_none_or(|known| known.0 < report)
    }

    pub(super) fn note_mounts(&mut self, id: MachineId, report: u64, mounts: &BTreeSet<u32>) {
        self.balancing.mounts.insert(id, (report, mounts.clone()));
        self.review_at(self.unix_ms + REVIEW_MS);
    }

    pub(super) fn relief(
        &self,
        may_go: impl Fn(Rank) -> bool,
        may_take: impl Fn(MachineId) -> bool,
    ) -> BTreeMap<Rank, MachineId> {
        let (roster, doubted) = (&self.roster, self.doubted());
        let hosts = roster.occupancies();
        let none = BTreeSet::new();
        let mounts = |id: &MachineId| self.balancing.mounts.get(id).map_or(&none, |(_, mounts)| mounts);
        // A rank may open a file at any time on what all its machines have had.
        let needed = hosts.keys().map(mounts).cloned().reduce(|all, one| &all & &one).unwrap_or_default();
        let is_sound = |id: &MachineId| {
            may_take(*id)
                && !doubted.contains(id)
                && !roster.full_stores.contains(id)
                && needed.is_subset(mounts(id))
        };
        let platform = |id: MachineId| roster.machines[&id].platform;
        // In thousandths of a rank for each core. Cores that are left over gain nothing.
        let crowding = |id: MachineId, ranks: usize| {
            (1000 * ranks).checked_div(roster.machines[&id].size.cores as usize).unwrap_or(0).max(1000)
        };

        let (mut parties, mut scattered, mut homes) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
        for (&id, occupancy @ Occupancy { block, residents, guests }) in &hosts {
            let crowding = crowding(id, occupancy.ranks());
            let all = || residents.iter().chain(guests).copied();
            if self.is_to_be_replaced(id, *block) && all().all(&may_go) {
                parties.push((None, Party { ranks: all().collect(), crowding }));
                continue;
            }
            if is_sound(&id) && guests.is_empty() {
                homes.insert((*block, platform(id)), id);
            }
            for &rank in guests.iter().filter(|&&rank| may_go(rank)) {
                let key = (roster.balance.block_of(rank), platform(id));
                let party = scattered.entry(key).or_insert(Party { ranks: Vec::new(), crowding });
                party.ranks.push(rank);
                party.crowding = party.crowding.max(crowding);
            }
        }
        let slow = parties.len();
        parties.extend(scattered.into_iter().map(|(key, party)| (homes.get(&key).copied(), party)));
        parties[slow..].sort_by_key(|(_, party)| Reverse((party.crowding, party.ranks.len())));

        let mut idle =
            Vec::from_iter(self.seats.iter().copied().filter(|id| !hosts.contains_key(id) && is_sound(id)));
        let mut moves = BTreeMap::new();
        for (home, party) in parties {
            let fits = |&id: &MachineId| {
                let ranks = party.ranks.len() + hosts.get(&id).map_or(0, Occupancy::ranks);
                platform(id) == platform(self.home(party.ranks[0])) && crowding(id, ranks) <= party.crowding
            };
            if let Some(to) = home.filter(fits).or_else(|| Some(idle.remove(idle.iter().position(fits)?))) {
                moves.extend(party.ranks.iter().map(|&rank| (rank, to)));
            }
        }
        moves
    }
}
