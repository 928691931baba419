//! Survivors never roll back: a rank is restarted only if it crashed, or its own machine failed or is drained.

use super::{Common, Fact, Verdict, ensure};
use regrow_protocol::roster::Placements;
use regrow_protocol::{Life, MachineId};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Survivors {
    failed: BTreeSet<MachineId>,
    /// Those whose ranks have been ready to move.
    drained: BTreeSet<MachineId>,
    crashed: BTreeSet<Life>,
    started: BTreeSet<Life>,
    /// The latest roster's version and placements.
    version: u64,
    placements: Placements,
}

impl Survivors {
    pub fn observe(&mut self, fact: &Fact, common: &Common) -> Verdict {
        match *fact {
            Fact::Failed(machine) => drop(self.failed.insert(machine)),
            Fact::Crashed(life) => drop(self.crashed.insert(life)),
            Fact::Started { life, .. } => {
                ensure!(self.started.insert(life), "{life:?} was started twice");
            }
            Fact::Stopped(life) => {
                ensure!(!common.is_current(life), "{life:?} was stopped, and has no successor");
            }
            Fact::Decided(roster) if roster.version > self.version => {
                let has_left = |id: &&MachineId| roster.prepares_for(**id).is_none();
                self.drained.extend(roster.orders.drains.keys().filter(has_left));
                for ((rank, old), new) in (0..).zip(self.placements.iter()).zip(roster.ranks.iter()) {
                    let life = Life { rank, incarnation: old.incarnation };
                    ensure!(
                        new.incarnation == old.incarnation
                            || self.crashed.contains(&life)
                            || self.failed.contains(&old.machine)
                            || self.drained.contains(&old.machine),
                        "{life:?} was replaced, though nothing had happened to it or to {:?}",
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
