//! A machine's place in the tree along which rounds, gathers and sweeps travel.

use crate::MachineId;
use crate::roster::Roster;
use std::collections::BTreeSet;

const FAN_OUT: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Seat {
    pub parent: Option<MachineId>,
    pub children: Vec<MachineId>,
}

impl Seat {
    /// In the tree of the machines that host ranks.
    pub fn among_hosts(me: MachineId, roster: &Roster) -> Option<Seat> {
        Seat::among(me, &roster.hosts)
    }

    /// The same tree, with all other live machines as further leaves. So it needs few connections of its own.
    pub fn among_all(me: MachineId, roster: &Roster) -> Option<Seat> {
        let hosts = BTreeSet::from_iter(roster.hosts.iter());
        let others = roster.machines.iter().filter(|(id, machine)| !machine.lost && !hosts.contains(id));
        Seat::among(me, &Vec::from_iter(roster.hosts.iter().chain(others.map(|(id, _)| id)).copied()))
    }

    fn among(me: MachineId, tree: &[MachineId]) -> Option<Seat> {
        let seat = tree.iter().position(|&machine| machine == me)?;
        Some(Seat {
            parent: seat.checked_sub(1).map(|before| tree[before / FAN_OUT]),
            children: tree.iter().copied().skip(seat * FAN_OUT + 1).take(FAN_OUT).collect(),
        })
    }
}
