//! Failures that the user asks for. The roster only names the victims. Their daemons strike, and the rest
//! of the job has to find that out as it would any other failure.

use super::Ledger;
use super::safety::list;
use crate::What;
use regrow_protocol::roster::{Failure, Victims};
use regrow_protocol::{IncarnationId, MachineId};
use std::collections::BTreeSet;

const FORCE: &str = "With --force it is done all the same";

impl Ledger {
    pub(super) fn rehearse(&mut self, victims: &Victims, is_forced: bool) -> Result<(), String> {
        let (no_machines, no_ranks) = (BTreeSet::new(), BTreeSet::new());
        let (machines, ranks) = match victims {
            Victims::Machines(machines, _) => self.require_live(machines).map(|()| (machines, &no_ranks))?,
            Victims::Ranks(ranks) => self.require_running(ranks).map(|()| (&no_machines, ranks))?,
        };
        if let Some(danger) = self.danger(machines, ranks).filter(|_| !is_forced) {
            return Err(format!("the job could not survive that now, because {danger}. {FORCE}"));
        }
        let orders = self.orders_mut();
        orders.doomed_ranks.extend(ranks);
        if let &Victims::Machines(_, failure) = victims {
            orders.doomed_machines.extend(machines.iter().map(|&id| (id, failure)));
        }
        self.record(What::Rehearsal {
            machines: self.names(machines),
            ranks: ranks.iter().map(|incarnation_id| incarnation_id.rank).collect(),
            silent: matches!(victims, Victims::Machines(_, Failure::Silence)),
        });
        Ok(())
    }

    fn require_running(&self, ranks: &BTreeSet<IncarnationId>) -> Result<(), String> {
        for &IncarnationId { rank, incarnation } in ranks {
            match self.roster.placement(rank) {
                None => return Err(format!("the job has no rank {rank}")),
                Some(it) if it.exit.is_some() => return Err(format!("rank {rank} has exited")),
                Some(it) if it.incarnation != incarnation => {
                    return Err(format!("rank {rank} has been restarted meanwhile"));
                }
                Some(_) => {}
            }
        }
        if ranks.is_empty() { Err("no rank was named".into()) } else { Ok(()) }
    }

    pub(super) fn danger(
        &self,
        machines: &BTreeSet<MachineId>,
        ranks: &BTreeSet<IncarnationId>,
    ) -> Option<String> {
        let gone = &self.failing() | machines;
        let is_kept = |id| !self.roster.is_lost(id) && !gone.contains(&id);
        let mut sets =
            ranks.iter().flat_map(|incarnation_id| &self.roster.ranks[incarnation_id.rank as usize].sets);
        let without = || list(self.names(&gone).iter());
        if !self.protected {
            Some("protection is off".into())
        } else if !self.keeps_quorum(&gone) {
            Some(format!("without {} too few of the machines that decide for it would be left", without()))
        } else if self.obstacle(&gone).is_some()
            || self.would_expose(&gone)
            || sets.any(|set| !set.is_readable(self.k, is_kept))
        {
            Some(format!(
                "without {} some rank would have too few replicas, or no machine to go to (k = {})",
                without(),
                self.k
            ))
        } else {
            None
        }
    }
}
