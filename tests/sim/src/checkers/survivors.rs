//! Survivors never roll back: a rank is restarted only if it crashed, or its own machine failed or is drained.
//! A restarted rank may also jump, until it has captured.
//! One moves by itself only if the job was told to rebalance, only as was planned, and only if its machine is slow, or a failure has made it share one.

use super::{Common, Fact, Verdict, ensure};
use regrow_protocol::roster::Placements;
use regrow_protocol::{IncarnationId, MachineId, Rank};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Survivors {
    failed: BTreeSet<MachineId>,
    /// Those that the user has asked to drain.
    ordered: BTreeSet<MachineId>,
    /// Those that the latest roster shows as having given up their ranks.
    emptied: BTreeSet<MachineId>,
    crashed: BTreeSet<IncarnationId>,
    slow: BTreeSet<MachineId>,
    /// The incarnations that have taken a checkpoint of their own.
    established: BTreeSet<IncarnationId>,
    /// The moves in the latest roster.
    planned: BTreeMap<Rank, MachineId>,
    pub tally: BTreeMap<&'static str, u64>,
    started: BTreeSet<IncarnationId>,
    adopting: Option<Rank>,
    /// The latest roster's version and placements.
    version: u64,
    placements: Placements,
}

impl Survivors {
    /// Whether the rank is not as it was dealt, and is beside one that was dealt to another machine.
    fn is_packed(&self, rank: Rank, name: &str, common: &Common) -> bool {
        let (founders, own) = (common.scenario.founders(), &self.placements[rank as usize]);
        let blocks = regrow_control::deal_ranks(self.placements.len() as u32, &founders);
        let (founder, block) =
            founders.iter().zip(blocks).find(|it| it.1.contains(&rank)).expect("it was dealt");
        (own.incarnation > common.scenario.origin.is_some().into() || founder.name != name)
            && self.placements.on(own.machine).any(|other| !block.contains(&other))
    }

    pub fn observe(&mut self, fact: &Fact, common: &Common) -> Verdict {
        // The checkpoint that a rank starts from is pinned next.
        let adopting = self.adopting.take();
        match *fact {
            Fact::Failed(machine) => drop(self.failed.insert(machine)),
            Fact::DrainOrdered(machine) => drop(self.ordered.insert(machine)),
            Fact::SlowedDown(machine) => drop(self.slow.insert(machine)),
            Fact::Crashed(incarnation_id) => drop(self.crashed.insert(incarnation_id)),
            Fact::Pinned { id, .. } if Some(id.rank) != adopting => {
                self.established.insert(IncarnationId { rank: id.rank, incarnation: id.incarnation });
            }
            Fact::Discarded(id) => {
                self.established.remove(&IncarnationId { rank: id.rank, incarnation: id.incarnation });
            }
            Fact::Jumped(incarnation_id) => {
                let is_restarting =
                    incarnation_id.incarnation > 0 && !self.established.contains(&incarnation_id);
                ensure!(is_restarting, "{incarnation_id:?} had to jump, though it was no longer recovering");
                self.crashed.insert(incarnation_id);
            }
            Fact::Started { incarnation_id, .. } => {
                self.adopting = Some(incarnation_id.rank);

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
                    let is_planned = self.planned.get(&rank) == Some(&new.machine);
                    let is_slow = self.slow.contains(&old.machine);
                    if self.planned.contains_key(&rank) && !roster.balance.moves.contains_key(&rank) {
                        let what = match is_planned {
                            true if is_slow => "ranks that left a slow machine",
                            true => "ranks that moved unasked",
                            false => "ranks that were to move, and stayed",
                        };
                        *self.tally.entry(what).or_default() += 1;
                    }
                    ensure!(
                        new.incarnation == old.incarnation
                            || self.crashed.contains(&incarnation_id)
                            || self.failed.contains(&old.machine)
                            || is_planned
                                && common.scenario.rebalance_after.is_some()
                                && (is_slow || self.is_packed(rank, roster.name(old.machine), common))
                            || moving.contains(&old.machine) && new.machine != old.machine,
                        "{incarnation_id:?} was replaced, though nothing had happened to it or to {:?}",
                        old.machine
                    );
                }
                self.planned.clone_from(&roster.balance.moves);
                (self.version, self.placements) = (roster.version, roster.ranks.clone());
            }
            _ => {}
        }
        Ok(())
    }
}
