//! Strikes a loss, and follows the job until it is whole again.

use super::{Load, Loss, REPLICAS, Repair};
use crate::Sim;
use crate::network::{Node, node};
use regrow_control::What;
use std::collections::BTreeSet;
use std::time::Duration;

impl Sim {
    pub(super) fn suffer(&mut self, loss: Loss) -> Result<Repair, String> {
        self.take_traffic();
        let (before, struck) = (self.roster().clone(), self.env.now);
        let mut victims = self.victims_of(loss);
        victims.iter().for_each(|&victim| self.kill(victim, false));
        self.wait_for(|sim| sim.all_know_of(&victims))?;
        let detection = self.env.now - struck;
        let decision = self.verdicts_since(struck).pop().expect("they have been lost") - struck;
        if loss == Loss::RackThenOne {
            let newcomer = self.newcomer();
            self.kill(newcomer, false);
            victims.push(newcomer);
            self.wait_for(|sim| sim.all_know_of(&victims))?;
        }
        // Either may come first.
        let (mut stall, mut redundancy, mut traffic) = (None, None, Vec::new());
        let (stall, redundancy) = loop {
            let has_replayed = |sim: &Sim| stall.is_none() && sim.has_repeated_steps_of(&victims);
            let is_whole = |sim: &Sim| redundancy.is_none() && sim.is_whole();
            self.wait_for(|sim| has_replayed(sim) || is_whole(sim))?;
            if has_replayed(self) {
                stall = Some(self.env.now - struck);
            } else {
                (redundancy, traffic) = (Some(self.env.now - struck), self.take_traffic());
            }
            if let Some(both) = stall.zip(redundancy) {
                break both;
            }
        };
        let load = Load::new(&traffic, self.roster(), redundancy);

        let (after, verdicts) = (self.roster(), self.verdicts_since(struck));
        if let Some(wronged) =
            after.machines.iter().find(|(id, it)| it.lost && !self.nemesis.has_struck(node(**id)))
        {
            return Err(format!("{} was healthy, and was declared lost", wronged.1.name));
        }
        let pairs = || before.ranks.iter().zip(after.ranks.iter());
        let restarted = pairs().filter(|(old, new)| old.incarnation != new.incarnation).count();
        let resettled = pairs().filter(|(old, new)| old.sets != new.sets).count() - restarted;
        let (machines, verdicts) = (victims.len(), verdicts.len());
        Ok(Repair {
            loss,
            machines,
            verdicts,
            restarted,
            resettled,
            decision,
            detection,
            stall,
            redundancy,
            load,
        })
    }

    /// When machines were declared lost, to the millisecond.
    fn verdicts_since(&self, since: Duration) -> Vec<Duration> {
        let events = self.ledger().expect("every member has a ledger").events().iter();
        let losses = events.filter(|event| matches!(event.what, What::MachineLost { .. }));
        let times = losses.map(|event| Duration::from_millis(event.unix_ms)).filter(|&at| at > since);
        Vec::from_iter(times.collect::<BTreeSet<_>>())
    }

    /// Whether each rank that died on these machines has got as far again.
    fn has_repeated_steps_of(&self, victims: &[Node]) -> bool {
        let mut dead = victims.iter().flat_map(|&victim| &self.daemons[victim].here.processes);
        dead.all(|(rank, dead)| {
            let successor = self.home(*rank).and_then(|home| self.daemons[home].here.processes.get(rank));
            successor.is_some_and(|it| it.program.record.steps >= dead.program.record.steps)
        })
    }

    fn is_whole(&self) -> bool {
        self.roster().ranks.distinct().all(|rank| !rank.recovering && rank.sets.len() == 1)
            && self.budget() == REPLICAS - 1
    }

    fn all_know_of(&self, victims: &[Node]) -> bool {
        let mut survivors = self.daemons.iter().filter(|daemon| !self.env.network.is_dead(daemon.here.node));
        survivors
            .all(|it| victims.iter().all(|&lost| it.machine.roster().is_lost(self.daemons[lost].here.id)))
    }
}
