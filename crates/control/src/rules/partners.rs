//! Each machine's replica set: itself, then its partners in order of preference.
//!
//! At the start the machines form disjoint groups, each about as wide as a set, because few distinct sets lose least to
//! random failures. They are dealt into those like cards, rack after rack, so each group cuts across the racks, and its
//! members are far apart in [the job's list](Places). After that a set changes only when it must, and keeps what
//! it can.

use regrow_protocol::MachineId;
use regrow_protocol::roster::{ENOUGH_RACKS, MOST_LOAD, Places, Roster};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub(super) type Sets = BTreeMap<MachineId, Arc<[MachineId]>>;

/// The machines of each rack, in the order given. So are the racks, by their first machines.
fn by_rack(roster: &Roster, machines: &[MachineId]) -> Vec<Vec<MachineId>> {
    let (mut numbers, mut racks) = (BTreeMap::new(), Vec::new());
    for &id in machines {
        let rack = *numbers.entry(&roster.machines[&id].rack).or_insert(racks.len());
        racks.resize(numbers.len(), Vec::new());
        racks[rack].push(id);
    }
    racks
}

/// Spreads each rack evenly along a line, so that any short stretch has as many racks as it can.
pub(super) fn interleave(roster: &Roster, machines: &[MachineId]) -> Vec<MachineId> {
    let mut line = Vec::new();
    for (rack, members) in by_rack(roster, machines).iter().enumerate() {
        let at = |i: usize| ((2 * i as u64 + 1) << 32) / members.len() as u64;
        line.extend(members.iter().enumerate().map(|(i, &id)| (at(i), rack, id)));
    }
    line.sort_unstable();
    line.into_iter().map(|(.., id)| id).collect()
}

/// The first sets, for the machines in the order of the job's list. Where racks are uneven, [`repair`] must still
/// enforce their limits.
pub(super) fn found(width: usize, roster: &Roster, list: &[MachineId]) -> Sets {
    let (line, groups) = (by_rack(roster, list).concat(), (list.len() / width).max(1));
    let mut sets = Sets::new();
    for first in 0..groups {
        let group = Vec::from_iter(line.iter().copied().skip(first).step_by(groups));
        let width = width.min(group.len());
        // A group that is larger than a set is used as a ring, which keeps the load even.
        for (i, &owner) in group.iter().enumerate() {
            let mut places = Vec::from_iter((0..width).map(|j| (i + j * group.len() / width) % group.len()));
            places.sort_unstable();
            let mut set = interleave(roster, &Vec::from_iter(places.into_iter().map(|place| group[place])));
            let own = set.iter().position(|&member| member == owner).expect("the first place is the owner's");
            set.rotate_left(own);
            sets.insert(owner, set.into());
        }
    }
    sets
}

/// Gives every machine that stays a set of those that stay, as large and as spread as the racks allow.
pub(super) fn repair(
    k: usize,
    widest: usize,
    roster: &Roster,
    places: &Places,
    doubted: &BTreeSet<MachineId>,
    sets: &mut Sets,
) {
    sets.retain(|&owner, _| !roster.is_lost(owner) && !roster.is_leaving(owner));
    let mut pool = Pool::new(k, widest, roster, places, doubted, sets);
    for owner in 0..pool.machines.len() {
        let id = pool.machines[owner].id;
        let old = sets.get(&id).map_or(&[][..], |set| set);
        let kept: Vec<usize> = old.iter().filter_map(|&member| pool.find(member)).collect();
        if kept.len() != old.len() || !pool.is_ideal(&kept) {
            let members = pool.choose(owner, &kept);
            sets.insert(id, members.into_iter().map(|member| pool.machines[member].id).collect());
        }
    }
}

struct Pool<'a> {
    k: usize,
    places: &'a Places,
    /// Sorted by id.
    machines: Vec<Candidate>,
    racks: usize,
    /// The most members that a set may have in one rack.
    rack_limit: usize,
    width: usize,
}

struct Candidate {
    id: MachineId,
    rack: usize,
    doubted: bool,
    has_room: bool,
    /// It has been gray for long.
    is_gray: bool,
    /// How many sets name it.
    load: usize,
}

impl<'a> Pool<'a> {
    fn new(
        k: usize,
        widest: usize,
        roster: &Roster,
        places: &'a Places,
        doubted: &BTreeSet<MachineId>,
        sets: &Sets,
    ) -> Pool<'a> {
        let mut numbers = BTreeMap::new();
        let mut sizes = Vec::new();
        let mut machines = Vec::new();
        for (&id, machine) in roster.machines.iter().filter(|&(&id, it)| !it.lost && !roster.is_leaving(id)) {
            let rack = *numbers.entry(&machine.rack).or_insert(sizes.len());
            sizes.resize(numbers.len(), 0);
            sizes[rack] += 1;
            let has_room = !roster.full_stores.contains(&id);
            let is_gray = roster.gray.get(&id).is_some_and(|gray| gray.is_lasting);
            machines.push(Candidate { id, rack, doubted: doubted.contains(&id), has_room, is_gray, load: 0 });
        }
        // A set is readable while fewer than k members are gone, so k-1 in a rack survive its loss.
        let rack_limit = if sizes.len() >= ENOUGH_RACKS && k > 1 { k - 1 } else { usize::MAX };
        let width = sizes.iter().map(|&size: &usize| size.min(rack_limit)).sum::<usize>().min(widest);
        let mut pool = Pool { k, places, machines, racks: sizes.len(), rack_limit, width };
        for &member in sets.values().flat_map(|set| set.iter()) {
            if let Some(member) = pool.find(member) {
                pool.machines[member].load += 1;
            }
        }
        pool
    }

    fn find(&self, id: MachineId) -> Option<usize> {
        self.machines.binary_search_by_key(&id, |machine| machine.id).ok()
    }

    fn rack_mates(&self, set: &[usize], machine: usize) -> usize {
        set.iter().filter(|&&member| self.machines[member].rack == self.machines[machine].rack).count()
    }

    fn crowds(&self, set: &[usize], machine: usize) -> bool {
        let id = |&member: &usize| self.machines[member].id;
        self.places.crowds(self.k, id(&machine), set.iter().map(id))
    }

    fn is_crowded(&self, set: &[usize]) -> bool {
        (1..set.len()).any(|i| self.crowds(&set[..i], set[i]))
    }

    fn most_load(&self) -> usize {
        MOST_LOAD * self.width.max(2 * self.k - 1)
    }

    fn is_ideal(&self, set: &[usize]) -> bool {
        let is_first_of_rack = |&i: &usize| self.rack_mates(&set[..i], set[i]) == 0;
        set.len() == self.width
            && set.iter().skip(1).all(|&member| self.machines[member].load <= self.most_load())
            && set
                .iter()
                .skip(1)
                .all(|&member| self.machines[member].has_room && !self.machines[member].is_gray)
            && set.iter().all(|&member| self.rack_mates(set, member) <= self.rack_limit)
            && !self.is_crowded(set)
            && (0..self.k.min(set.len())).filter(is_first_of_rack).count() == self.k.min(self.racks)
    }

    fn choose(&mut self, owner: usize, kept: &[usize]) -> Vec<usize> {
        kept.iter().for_each(|&member| self.machines[member].load -= 1);
        let mut set = self.fill(owner, kept);
        if self.is_crowded(&set) {
            // In a short list the members that are kept can leave no room for one more. A group has room.
            let group = |machine: usize| self.places.group(self.machines[machine].id);
            let others = (owner + 1..self.machines.len()).chain(0..owner);
            let dealt = self.fill(owner, &Vec::from_iter(others.filter(|&it| group(it) == group(owner))));
            if !self.is_crowded(&dealt) {
                set = dealt;
            }
        }
        set.iter().for_each(|&member| self.machines[member].load += 1);
        set
    }

    fn fill(&self, owner: usize, kept: &[usize]) -> Vec<usize> {
        let mut set = vec![owner];
        while set.len() < self.width {
            set.push(self.next_member(&set, kept));
        }
        set
    }

    /// The machine that costs least. Among equals it is the first after the set's owner.
    fn next_member(&self, set: &[usize], kept: &[usize]) -> usize {
        const NEW: usize = usize::MAX;
        let (wants_new_rack, most_load) = (set.len() < self.k, self.most_load());
        // Without k stores that have room no checkpoint becomes durable, which is worse than any load.
        let needs_room = set.iter().filter(|&&member| self.machines[member].has_room).count() < self.k;
        let cost = |machine: usize, old_place: usize, mates: usize, crowds: bool| {
            let Candidate { doubted, has_room, is_gray, load, .. } = self.machines[machine];
            let flaws = [
                needs_room && !has_room,
                load >= most_load,
                !has_room,
                wants_new_rack && mates > 0,
                crowds,
                is_gray,
            ];
            let flaws = flaws.into_iter().fold(0, |earlier, flaw| 2 * earlier + u32::from(flaw));
            (flaws, old_place, doubted, load, mates)
        };
        let rate = |machine: usize, old_place: usize| {
            let mates = self.rack_mates(set, machine);
            let fits = mates < self.rack_limit && !set.contains(&machine);
            fits.then(|| (cost(machine, old_place, mates, self.crowds(set, machine)), machine))
        };
        let mut best = kept.iter().zip(0..).filter_map(|(&member, place)| rate(member, place)).min();
        // Every daemon does this for each set that a rack touches. So it passes over all that cannot win.
        if best.is_none_or(|((flaws, ..), _)| flaws > 0) {
            for machine in (set[0] + 1..self.machines.len()).chain(0..set[0]) {
                let beats_best = |cost| best.is_none_or(|(least, _)| cost < least);
                if beats_best(cost(machine, NEW, 0, false)) {
                    best = rate(machine, NEW).filter(|&(cost, _)| beats_best(cost)).or(best);
                }
            }
        }
        best.expect("the width is what the racks allow").1
    }
}
