//! The tree along which daemons relay for the `regrow` command, in a job too large for it to call each.
//!
//! Ids are random. Read as numbers in base 4, those that begin alike form a group, which is led by its
//! least. A machine's parent is the leader of the smallest group that it does not lead itself. So a
//! machine has a logarithmic number of neighbours, in any racks, and one that comes or goes moves few others.

use crate::Route;
use regrow_control::View;
use regrow_protocol::MachineId;
use std::collections::BTreeSet;

const DIGIT_BITS: u32 = 2;
/// The leaders of the groups that share this many bits are the trunk.
const TRUNK_BITS: u32 = 4;
/// The most machines that a client deals with directly. A job of this size needs no tree.
pub const TRUNK: usize = 1 << TRUNK_BITS;

pub struct Tree<'a> {
    view: &'a View,
    shunned: &'a BTreeSet<MachineId>,
    is_needed: bool,
}

impl<'a> Tree<'a> {
    pub fn new(view: &'a View) -> Tree<'a> {
        static NONE: BTreeSet<MachineId> = BTreeSet::new();
        Tree::shunning(view, &NONE)
    }

    /// Suspects and the `shunned` are still reached, but relay for nobody.
    pub fn shunning(view: &'a View, shunned: &'a BTreeSet<MachineId>) -> Tree<'a> {
        let is_needed = view.roster.machines.values().filter(|machine| !machine.lost).nth(TRUNK).is_some();
        Tree { view, shunned, is_needed }
    }

    pub fn is_needed(&self) -> bool {
        self.is_needed
    }

    /// `None` at the root, and in a job that needs no tree.
    pub fn parent(&self, machine: MachineId) -> Option<MachineId> {
        if !self.is_needed {
            return None;
        }
        let machines = &self.view.roster.machines;
        let relays = |id: &&MachineId| self.relays(**id);
        let nearest = machines.range(..machine).rev().map(|(id, _)| id).find(relays);
        let digits = nearest.map_or(0, |&nearest| common_bits(nearest, machine) / DIGIT_BITS);
        let group = MachineId(machine.0 & !(u64::MAX >> (digits * DIGIT_BITS)));
        machines.range(group..).map(|(id, _)| id).find(relays).copied().filter(|&leader| leader != machine)
    }

    /// For a client that stays, and keeps connections to the trunk, so that no relay carries much.
    pub fn route_by_trunk(&self, client: MachineId, to: MachineId) -> Route {
        let below_trunk = |&machine: &MachineId| {
            let parent = self.parent(machine)?;
            (!self.relays(machine) || common_bits(parent, machine) >= TRUNK_BITS).then_some(parent)
        };
        let mut hops: Vec<_> = std::iter::successors(Some(to), below_trunk).chain([client]).collect();
        hops.reverse();
        Route::new(hops)
    }

    /// For a client that has no time to make more than its one connection, to `entry`.
    pub fn route_by_entry(&self, client: MachineId, entry: MachineId, to: MachineId) -> Route {
        let line = |from| std::iter::successors(Some(from), |&machine| self.parent(machine));
        let mut hops: Vec<_> = [client].into_iter().chain(line(entry)).collect();
        let down: Vec<_> = line(to).take_while(|machine| !hops.contains(machine)).collect();
        let turn = line(to).nth(down.len()).and_then(|turn| hops.iter().position(|&hop| hop == turn));
        hops.truncate(turn.unwrap_or(1) + 1);
        hops.extend(down.into_iter().rev());
        Route::new(hops)
    }

    fn relays(&self, machine: MachineId) -> bool {
        !self.view.roster.is_lost(machine)
            && !self.view.suspects.contains(&machine)
            && !self.shunned.contains(&machine)
    }
}

fn common_bits(a: MachineId, b: MachineId) -> u32 {
    (a.0 ^ b.0).leading_zeros()
}

#[cfg(test)]
mod tests {
    use super::*;
    use regrow_protocol::roster::{Machine, Roster};
    use std::collections::BTreeMap;
    use std::hash::{DefaultHasher, Hash, Hasher};

    const CLIENT: MachineId = MachineId(7);

    fn view(machines: u64) -> View {
        let machine = |seed: u64| {
            let mut hasher = DefaultHasher::new();
            seed.hash(&mut hasher);
            let (name, rack, address) = (String::new(), String::new(), ([127, 0, 0, 1], 1).into());
            (
                MachineId(hasher.finish()),
                Machine { name, rack, address, pid: 0, platform: 0, size: Default::default(), lost: false },
            )
        };
        let roster = Roster {
            machines: std::sync::Arc::new((0..machines).map(machine).collect()),
            ..Roster::default()
        };
        View { roster: roster.into(), ..View::default() }
    }

    fn ids(view: &View) -> Vec<MachineId> {
        view.roster.machines.keys().copied().collect()
    }

    #[test]
    fn a_small_job_is_called_directly() {
        let view = view(TRUNK as u64);
        assert!(ids(&view).iter().all(|&to| Tree::new(&view).route_by_trunk(CLIENT, to).is_direct()));
    }

    #[test]
    fn neighbours_grow_with_the_logarithm_of_the_job() {
        for machines in [17, 512, 10_000] {
            let view = view(machines);
            let mut children = BTreeMap::<_, u32>::new();
            ids(&view).iter().for_each(|&id| *children.entry(Tree::new(&view).parent(id)).or_default() += 1);
            assert_eq!(children[&None], 1);
            assert!(children.values().all(|&count| count <= 2 * machines.ilog2()), "{children:?}");
        }
    }

    #[test]
    fn routes_follow_the_tree_and_go_round_suspects() {
        let mut view = view(1000);
        let ids = ids(&view);
        view.suspects = BTreeSet::from_iter(ids.iter().copied().step_by(16).chain(ids[..90].to_vec())).into();
        let (tree, entry) = (Tree::new(&view), ids[777]);
        let mut trunk = BTreeSet::new();
        for &to in &ids {
            trunk.insert(tree.route_by_trunk(CLIENT, to).first_hop());
            assert_eq!(tree.route_by_entry(CLIENT, entry, to).first_hop(), entry);
            for route in [tree.route_by_trunk(CLIENT, to), tree.route_by_entry(CLIENT, entry, to)] {
                assert_eq!((route.sender(), route.reversed().sender()), (CLIENT, to));
                assert!(route.relays().iter().all(|relay| !view.suspects.contains(relay)));
                let hops = [route.relays(), &[to]].concat();
                let is_edge = |a, b| tree.parent(a) == Some(b) || tree.parent(b) == Some(a);
                assert!(hops.windows(2).all(|pair| is_edge(pair[0], pair[1])), "{route:?}");
            }
        }
        assert!(trunk.len() <= TRUNK);
    }
}
