//! When to try a lost machine again. Slurm leaves a node that reboots quickly in the allocation, with no task on it.
//!
//! Nobody is asked which are back, since a site may hide that. An ssh, or an srun of one node, finds out and harms no other.

use regrow_control::Founder;
use regrow_protocol::roster::{Machine, Roster};
use regrow_protocol::{MachineId, Time};
use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

const LEAST_WAIT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Returns {
    /// The version of the roster that `absent` follows from.
    version: u64,
    /// By the last daemon that each node had.
    absent: BTreeMap<MachineId, Absence>,
}

struct Absence {
    node: Founder,
    since: Time,
    next_try: Time,
}

impl Returns {
    /// The nodes among `own` whose turn it is, each with the daemon that it is to succeed.
    pub fn due(&mut self, roster: &Roster, own: &[Founder], now: Time) -> Vec<(MachineId, Founder)> {
        if std::mem::replace(&mut self.version, roster.version) != roster.version {
            self.follow(roster, own, now);
        }
        let due = self.absent.iter_mut().filter(|(_, absence)| now >= absence.next_try);
        Vec::from_iter(due.map(|(&id, absence)| {
            // A node that is gone for good costs about 55 tries in three weeks.
            absence.next_try = now + LEAST_WAIT.max((now - absence.since) / 4);
            (id, absence.node.clone())
        }))
    }

    fn follow(&mut self, roster: &Roster, own: &[Founder], now: Time) {
        let mut last = HashMap::<&str, _>::from_iter(roster.departed.iter().map(|&id| (roster.name(id), id)));
        for machine in roster.machines.values().filter(|machine| !machine.lost) {
            last.remove(&*machine.name);
        }
        last.retain(|&name, &mut id| {
            roster.end.is_none()
                && !roster.orders.drains.contains_key(&id)
                && own.iter().any(|node| node.name == name)
        });
        self.absent.retain(|id, absence| last.get(&*absence.node.name) == Some(id));
        for id in last.into_values() {
            let Machine { name, rack, address, .. } = roster.machines[&id].clone();
            let node = Founder { name, address, rack, slots: None, spare: true };
            self.absent.entry(id).or_insert(Absence { node, since: now, next_try: now + LEAST_WAIT });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use regrow_protocol::roster::Drain;
    use std::sync::Arc;

    #[test]
    fn only_a_node_of_ours_that_has_failed_and_is_still_away_is_tried_and_ever_less_often() {
        let mut roster = Roster { version: 1, ..Roster::default() };
        let address = ([127, 0, 0, 1], 1).into();
        let daemons = [("dead", true), ("back", true), ("back", false), ("drained", true), ("lent", true)];
        for (id, (name, lost)) in (0..).map(MachineId).zip(daemons) {
            let machine = Machine {
                name: name.into(),
                rack: String::new(),
                address,
                pid: 0,
                platform: 0,
                size: Default::default(),
                lost,
            };
            Arc::make_mut(&mut roster.machines).insert(id, machine);
            Arc::make_mut(&mut roster.departed).extend(lost.then_some(id));
        }
        Arc::make_mut(&mut roster.orders).drains.insert(MachineId(3), Drain::Done);
        let founder = |name: &str| Founder {
            name: name.into(),
            address,
            rack: String::new(),
            slots: None,
            spare: false,
        };
        let (own, mut returns) = (["dead", "back", "drained"].map(founder), Returns::default());
        let seconds = (0..21 * 86400).map(Duration::from_secs);
        let tries = Vec::from_iter(seconds.flat_map(|now| returns.due(&roster, &own, now)));
        assert!(tries.iter().all(|(_, node)| node.name == "dead"));
        assert!((50..60).contains(&tries.len()), "{}", tries.len());
    }
}
