//! The members of a communicator as a tree of groups that follows the machines, and the one order of reduction.
//!
//! A *group* is a run of consecutive members. Up to `RADIX` groups join at each *level*: first within a machine, and
//! then whole machines. The machines are those of the job's first placement, so a rank that moves keeps its messages.
//!
//! The order of reduction knows nothing of machines. It is a balanced tree over the members in rank order, with a
//! power of two of seats. If there are more members, the first ones share seats in pairs. Six members give
//! `((0 1) (2 3)) (4 5)`. A group need not be one subtree of that, so it has one *value* for each of the largest
//! subtrees within it. Members 0 to 2 of those six have two values, `(0 1)` and `2`.

use std::ops::Range;

use super::RADIX;

/// One member's levels, from the lowest.
pub struct Hierarchy {
    pub levels: Vec<Level>,
    /// The members on this one's machine that it joins first.
    pub cell: Range<usize>,
}

/// The joining of some groups. Their values lie side by side, in numbered *slots*.
pub struct Level {
    pub parts: Vec<Part>,
    /// Which of the parts has this member.
    pub own: usize,
    pub whole: Owners,
    pub is_within_machine: bool,
    /// Whom this member tells of its part's values, and whether each is the first of its cell.
    pub targets: Vec<(usize, bool)>,
    /// The slots to combine, in this order, each into the second of its pair.
    pub joins: Vec<(usize, usize)>,
    /// The slots that then hold the values of the whole.
    pub joined: Vec<usize>,
}

pub struct Part {
    pub members: Range<usize>,
    pub slots: Range<usize>,
    pub owners: Owners,
    /// Who tells this member of the part's values.
    pub source: usize,
}

/// A group's members in the order in which they own equal shares of a long operand.
#[derive(Clone)]
pub struct Owners {
    members: Vec<u32>,
    /// This member's place among them, if it has one.
    place: Option<usize>,
}

struct Group {
    members: Range<usize>,
    is_within_machine: bool,
    parts: Vec<Group>,
    owners: Vec<u32>,
}

impl Hierarchy {
    /// `machine_of` gives members that share a machine the same number.
    pub fn new(member: usize, size: usize, machine_of: impl Fn(usize) -> u32) -> Self {
        let is_boundary = |&at: &usize| at == 0 || at == size || machine_of(at) != machine_of(at - 1);
        let mut group = &Group::of_machines(&Vec::from_iter((0..=size).filter(is_boundary)));
        let mut hierarchy = Self { levels: Vec::new(), cell: member..member + 1 };
        while let Some(own) = group.parts.iter().position(|part| part.members.contains(&member)) {
            hierarchy.levels.insert(0, Level::new(group, own, member, size));
            if group.is_cell() {
                hierarchy.cell = group.members.clone();
            }
            group = &group.parts[own];
        }
        hierarchy
    }
}

impl Group {
    /// Of the machines that lie between these boundaries.
    fn of_machines(boundaries: &[usize]) -> Self {
        match *boundaries {
            [start, end] => Self::within_machine(start..end),
            _ => Self::of_parts(
                divide(0..boundaries.len() - 1)
                    .map(|run| Self::of_machines(&boundaries[run.start..=run.end])),
                false,
            ),
        }
    }

    fn within_machine(members: Range<usize>) -> Self {
        if members.len() > 1 {
            return Self::of_parts(divide(members).map(Self::within_machine), true);
        }
        Self { owners: vec![members.start as u32], members, is_within_machine: true, parts: Vec::new() }
    }

    fn of_parts(parts: impl Iterator<Item = Self>, is_within_machine: bool) -> Self {
        let parts: Vec<Self> = parts.collect();
        // In the order of the middles of their shares so far. If the parts are alike, each new share lies within the old.
        let mut owners = Vec::new();
        for part in &parts {
            let middle = |place: usize| ((2 * place + 1) << 32) / part.owners.len();
            owners.extend(part.owners.iter().enumerate().map(|(place, &member)| (middle(place), member)));
        }
        owners.sort_unstable();
        Self {
            members: parts[0].members.start..parts[parts.len() - 1].members.end,
            is_within_machine,
            parts,
            owners: owners.into_iter().map(|(_, member)| member).collect(),
        }
    }

    /// Whether it is a few members on one machine, which one write can reach.
    fn is_cell(&self) -> bool {
        self.is_within_machine && self.members.len() <= RADIX
    }

    fn list_cells(&self, cells: &mut Vec<Range<usize>>) {
        if self.is_cell() {
            cells.push(self.members.clone());
        } else {
            self.parts.iter().for_each(|part| part.list_cells(cells));
        }
    }

    fn owners(&self, member: usize) -> Owners {
        Owners {
            members: self.owners.clone(),
            place: self.owners.iter().position(|&it| it as usize == member),
        }
    }
}

/// Nearly equal runs, as few as keep the tree at its least height.
fn divide(all: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let runs = all.len().div_ceil(RADIX.pow((all.len() - 1).ilog(RADIX)));
    let boundary = move |run: usize| all.start + run * all.len() / runs;
    (0..runs).map(move |run| boundary(run)..boundary(run + 1))
}

impl Level {
    fn new(group: &Group, own: usize, member: usize, size: usize) -> Self {
        let mut cells = Vec::new();
        group.list_cells(&mut cells);
        // A part's members share the work of telling the others. Between machines each takes a whole cell,
        // which costs it one write. Within a machine each takes one member at a time.
        let cell_of = |member: usize| cells.partition_point(|cell| cell.end <= member);
        let source = |part: &Range<usize>, target: usize| {
            let turn = match group.is_within_machine {
                true => (target + group.members.len() - part.end) % group.members.len(),
                false => (cell_of(target) + cells.len() - cell_of(part.end)) % cells.len(),
            };
            part.start + turn % part.len()
        };
        let mine = &group.parts[own].members;
        let targets = (mine.end..group.members.end)
            .chain(group.members.start..mine.start)
            .filter(|&target| source(mine, target) == member)
            .map(|target| (target, cells[cell_of(target)].start == target))
            .collect();

        let (mut parts, mut subtrees) = (Vec::new(), Vec::new());
        for part in &group.parts {
            let first = subtrees.len();
            Subtree::whole(size).list_within(&part.members, &mut subtrees);
            parts.push(Part {
                members: part.members.clone(),
                slots: first..subtrees.len(),
                owners: part.owners(member),
                source: source(&part.members, member),
            });
        }
        let (mut larger, mut joins) = (Vec::new(), Vec::new());
        Subtree::whole(size).list_within(&group.members, &mut larger);
        let joined = larger.iter().map(|subtree| subtree.join(&subtrees, &mut joins)).collect();
        let (whole, is_within_machine) = (group.owners(member), group.is_within_machine);
        Self { parts, own, whole, is_within_machine, targets, joins, joined }
    }

    pub fn own(&self) -> &Part {
        &self.parts[self.own]
    }

    pub fn others(&self) -> impl Iterator<Item = &Part> {
        self.parts[..self.own].iter().chain(&self.parts[self.own + 1..])
    }

    pub fn members(&self) -> Range<usize> {
        self.parts[0].members.start..self.parts[self.parts.len() - 1].members.end
    }

    pub fn slots(&self) -> usize {
        self.parts[self.parts.len() - 1].slots.end
    }
}

impl Owners {
    pub fn has_own_share(&self) -> bool {
        self.place.is_some()
    }

    /// This member's share of `items`. It must be one of the owners.
    pub fn share(&self, items: usize) -> Range<usize> {
        self.share_at(self.place.expect("a member is in its own groups"), items)
    }

    /// The owners of the items in `run`, each with those that it owns, in the order of the items.
    pub fn of(&self, run: Range<usize>, items: usize) -> impl Iterator<Item = (usize, Range<usize>)> {
        let (start, end) = (run.start, run.end);
        (start * self.members.len() / items..self.members.len())
            .map(move |place| (self.members[place] as usize, self.share_at(place, items)))
            .take_while(move |(_, share)| share.start < end)
            .map(move |(member, share)| (member, share.start.max(start)..share.end.min(end)))
            .filter(|(_, run)| !run.is_empty())
    }

    fn share_at(&self, place: usize, items: usize) -> Range<usize> {
        place * items / self.members.len()..(place + 1) * items / self.members.len()
    }
}

/// A part of the order of reduction.
#[derive(PartialEq)]
struct Subtree {
    members: Range<usize>,
    seats: usize,
}

impl Subtree {
    fn whole(size: usize) -> Self {
        Self { members: 0..size, seats: 1 << size.ilog2() }
    }

    /// It must have more than one member.
    fn halves(&self) -> [Self; 2] {
        let (shared, seats) = (self.members.len() - self.seats, (self.seats / 2).max(1));
        let middle = self.members.start + if self.seats == 1 { 1 } else { seats + shared.min(seats) };
        [self.members.start..middle, middle..self.members.end].map(|members| Self { members, seats })
    }

    /// Lists the largest subtrees within `group`, from the left.
    fn list_within(self, group: &Range<usize>, list: &mut Vec<Self>) {
        if group.start <= self.members.start && self.members.end <= group.end {
            list.push(self);
        } else if group.start < self.members.end && self.members.start < group.end {
            self.halves().into_iter().for_each(|half| half.list_within(group, list));
        }
    }

    /// Lists the joins that make its value from those in `slots`, and returns the slot that it ends in.
    fn join(&self, slots: &[Self], joins: &mut Vec<(usize, usize)>) -> usize {
        slots.iter().position(|slot| slot == self).unwrap_or_else(|| {
            let [left, right] = self.halves().map(|half| half.join(slots, joins));
            joins.push((left, right));
            right
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn hierarchies(machines: &[u32]) -> Vec<Hierarchy> {
        let of = |member| Hierarchy::new(member, machines.len(), |other| machines[other]);
        (0..machines.len()).map(of).collect()
    }

    fn dealt(counts: &[usize]) -> Vec<u32> {
        (0..).zip(counts).flat_map(|(machine, &count)| std::iter::repeat_n(machine, count)).collect()
    }

    /// The order of reduction, worked out seat by seat.
    fn order(size: usize) -> String {
        let mut values: Vec<String> = (0..size).map(|member| member.to_string()).collect();
        let pair = |pair: &[String]| format!("({} {})", pair[0], pair[1]);
        let alone = values.split_off(2 * (size - (1 << size.ilog2())));
        values = values.chunks(2).map(pair).chain(alone).collect();
        while values.len() > 1 {
            values = values.chunks(2).map(pair).collect();
        }
        values.remove(0)
    }

    /// The values that `member` has once it has passed its levels within `group`.
    fn values(all: &[Hierarchy], member: usize, group: &Range<usize>) -> Vec<String> {
        let Some(level) = all[member].levels.iter().find(|level| level.members() == *group) else {
            return vec![member.to_string()];
        };
        let mut slots = values_of_parts(all, member, level);
        for &(left, right) in &level.joins {
            slots[right] = format!("({} {})", slots[left], slots[right]);
        }
        level.joined.iter().map(|&slot| slots[slot].clone()).collect()
    }

    fn values_of_parts(all: &[Hierarchy], member: usize, level: &Level) -> Vec<String> {
        let holder = |part: &Part| if part.members.contains(&member) { member } else { part.source };
        level.parts.iter().flat_map(|part| values(all, holder(part), &part.members)).collect()
    }

    #[test]
    fn five_machines_exchange_in_one_round_of_one_write_for_each_member() {
        for each in [4, 6, 8] {
            for (member, hierarchy) in hierarchies(&dealt(&[each; 5])).iter().enumerate() {
                let [within, between] = &hierarchy.levels[..] else { panic!("it has other levels") };
                assert!(within.targets.iter().all(|(target, _)| target / each == member / each));
                assert!(between.targets.windows(2).all(|pair| pair[0].0 / each == pair[1].0 / each));
            }
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn any_placement_keeps_the_order_and_each_source_sends(counts in prop::collection::vec(1..20_usize, 1..12)) {
            let all = hierarchies(&dealt(&counts));
            let (mut sent, mut awaited) = (Vec::new(), Vec::new());
            for (member, hierarchy) in all.iter().enumerate() {
                prop_assert_eq!(values(&all, member, &(0..all.len())), [order(all.len())]);
                for level in &hierarchy.levels {
                    sent.extend(level.targets.iter().map(|&(target, _)| (member, target)));
                    awaited.extend(level.others().map(|part| (part.source, member)));
                }
            }
            sent.sort_unstable();
            awaited.sort_unstable();
            prop_assert_eq!(sent, awaited);
        }
    }
}
