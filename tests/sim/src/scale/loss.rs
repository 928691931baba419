//! Which machines a large job loses.

use crate::Sim;
use crate::network::{Node, node};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Loss {
    /// A machine that hosts ranks
    One,
    /// Such a machine, and its first partner
    Two,
    /// The rack of such a machine
    Rack,
    /// The rack of the machine that leads the consensus group
    LeadersRack,
    /// The rack of the machine at the root of the sweeps' tree
    RootsRack,
    /// A rack, and as soon as that is known, a machine that has been given some of its ranks
    RackThenOne,
}

impl Sim {
    pub(super) fn victims_of(&mut self, loss: Loss) -> Vec<Node> {
        let rank = self.env.rng.below(self.env.scenario.workload.ops.len());
        let placement = &self.roster().ranks[rank];
        let host = node(placement.machine);
        match loss {
            Loss::One => vec![host],
            Loss::Two => vec![host, node(placement.sets[0].members[1])],
            Loss::Rack | Loss::RackThenOne => self.rack_of(host),
            Loss::LeadersRack => {
                let leads =
                    |&it: &Node| self.daemons[it].member.as_ref().is_some_and(|it| it.control.is_leader());
                self.rack_of(self.survivors().find(leads).expect("a whole job has a leader"))
            }
            Loss::RootsRack => self.rack_of(node(self.roster().hosts[0])),
        }
    }

    /// A machine that is recovering a rank.
    pub(super) fn newcomer(&self) -> Node {
        let mut ranks = self.roster().ranks.iter();
        node(ranks.find(|rank| rank.recovering || rank.sets.len() > 1).expect("repair takes time").machine)
    }

    fn rack_of(&self, machine: Node) -> Vec<Node> {
        let rack = |node: Node| &self.daemons[node].description.rack;
        self.survivors().filter(|&other| rack(other) == rack(machine)).collect()
    }

    fn survivors(&self) -> impl Iterator<Item = Node> {
        (0..self.daemons.len()).filter(|&node| !self.env.network.is_dead(node))
    }
}
