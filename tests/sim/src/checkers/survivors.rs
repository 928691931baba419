//! Survivors never roll back: a rank is restarted only if it crashed, or its own machine failed or is drained.

use super::{Common, Fact, Verdict, ensure};
use regrow_protocol::roster::Placements;
use regrow_protocol::{IncarnationId, MachineId};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Survivors {
    failed: BTreeSet<MachineId>,
    /// Those that the user has asked to drain.
    ordered: BTreeSet<MachineId>,
    /// Those that the latest roster shows as having given up their ranks.
    emptied: BTreeSet<MachineId>,
    crashed: BTreeSet<IncarnationId>,
    started: BTreeSet<IncarnationId>,
    /// The latest roster's version and placements.
    version: u64,
    placements: Placements,
}

impl Survivors {
    pub fn observe(&mut self, fact: &Fact, common: &Common) -> Verdict {
        match *fact {
            Fact::Failed(machine) => drop(self.failed.insert(machine)),
            Fact::DrainOrdered(machine) => drop(self.ordered.insert(machine)),
            Fact::Crashed(incarnation_id) => drop(self.crashed.insert(incarnation_id)),
            Fact::Started { incarnation_id, .. } => {
                ensure!(self.started.insert(incarnation_id), "{incarnation_id:?} was started twice");
            }
            Fact::Stopped(incarnation_id) => {
                ensure!(
                    !common.is_current(incarnation_id),
                    "{incarnation_id:?} was stopped, and has no successor"
                );
            }
            Fact::Decided(roster) if roster.version > self.version => {
                let drains = roster.orders.drains.keys().copied();
                let emptied: BTreeSet<_> = drains.filter(|&id| roster.prepares_for(id).is_none()).collect();
                // A drain excuses one move, in one decision. If it is called off later, it excuses nothing more.
                let moving = &(&emptied - &self.emptied) & &self.ordered;
                self.emptied = emptied;
                for ((rank, old), new) in (0..).zip(self.placements.iter()).zip(roster.ranks.iter()) {
                    let incarnation_id = IncarnationId { rank, incarnation: old.incarnation };
                    ensure!(
                        new.incarnation == old.incarnation
                            || self.crashed.contains(&incarnation_id)
                            || self.failed.contains(&old.machine)
                            || moving.contains(&old.machine) && new.machine != old.machine,
                        "{incarnation_id:?} was replaced, though nothing had happened to it or to {:?}",
                        old.machine
                    );
                }
                (self.version, self.placements) = (roster.version, roster.ranks.clone());
            }
            _ => {}
        }
        Ok(())
    }
}
