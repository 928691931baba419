//! How many more machines may fail, if the job is to be held to its promise.
//!
//! The job's own `can_lose` decides. So each run also tests that it never claims too much.

use crate::Sim;
use crate::checkers::fatal_losses;
use crate::daemon::Daemon;
use crate::network::node;
use regrow_control::Ledger;
use regrow_protocol::{CopyId, MachineId};
use std::collections::BTreeSet;

impl Sim {
    pub(crate) fn budget(&self) -> usize {
        let (scenario, impaired) = (&self.env.scenario, self.impaired());
        let k = scenario.replicas;
        let claimed = match self.ledger().filter(|ledger| ledger.has_started()) {
            // A failure that the job has not noticed yet may be of a machine that is about to become a voter.
            Some(ledger) if scenario.real_control => {
                let unnoticed = impaired.difference(ledger.suspects()).count() as u32;
                ledger.can_lose(&impaired).min(ledger.can_lose(ledger.suspects()).saturating_sub(unnoticed))
                    as usize
            }
            Some(ledger) => ledger.can_lose(&impaired) as usize,
            None if scenario.odd_platform => 0,
            None => self.most_losses(scenario.machines).saturating_sub(impaired.len()),
        };
        claimed.min((k - 1).saturating_sub(impaired.len()))
    }

    /// What a whole job on this many machines should be able to lose.
    pub(crate) fn most_losses(&self, machines: usize) -> usize {
        let k = self.env.scenario.replicas;
        let minority = if self.env.scenario.real_control { machines.saturating_sub(1) / 2 } else { k };
        (k - 1).min(machines.saturating_sub(k)).min(minority)
    }

    /// The machines that have failed in some way, and that the job still counts on.
    pub(crate) fn impaired(&self) -> BTreeSet<MachineId> {
        let roster = self.ledger().map(|ledger| ledger.roster()).filter(|roster| roster.version > 0);
        let is_impaired = |daemon: &&Daemon| {
            // A verdict may still be on its way when a machine comes back.
            let is_convalescent = self.nemesis.convalescent.get(&daemon.here.node) > Some(&self.env.now);
            let has_failed = self.env.network.is_silent(daemon.here.node) || self.has_hidden_damage(daemon);
            match roster.map(|roster| roster.machines.get(&daemon.here.id)) {
                Some(Some(machine)) => !machine.lost && (has_failed || is_convalescent),
                Some(None) => is_convalescent || has_failed && !self.env.network.is_dead(daemon.here.node),
                None => has_failed || is_convalescent,
            }
        };
        self.daemons.iter().filter(is_impaired).map(|daemon| daemon.here.id).collect()
    }

    /// Whether it has lost a copy that is still lacking, and that `can_lose` cannot be expected to count yet.
    fn has_hidden_damage(&self, daemon: &Daemon) -> bool {
        let is_reported = |id: CopyId| {
            let mut shortages = self.ledger().into_iter().flat_map(Ledger::shortages);
            shortages.any(|(incarnation_id, shortage)| {
                incarnation_id.rank == id.checkpoint.rank && shortage.lost_on.contains(&daemon.here.id)
            })
        };
        daemon.here.vault.damaged().any(|id| !is_reported(id) && !self.is_repaired(id))
    }

    fn is_repaired(&self, id: CopyId) -> bool {
        let Some(placement) = self.ledger().and_then(|ledger| ledger.roster().placement(id.checkpoint.rank))
        else {
            return false;
        };
        let [set] = &placement.sets[..] else { return false };
        let held = set.members.iter().flat_map(|&member| self.daemons[node(member)].here.intact_copies());
        fatal_losses(held.filter(|(_, copy)| copy.checkpoint == id.checkpoint)) >= self.env.scenario.replicas
    }

    /// Whether the job is owed survival of the loss of a rack: it is whole, and spread over three.
    pub(crate) fn can_lose_rack(&self, rack: &str) -> bool {
        let Some(ledger) = self.ledger().filter(|ledger| ledger.has_started()) else { return false };
        let (roster, k) = (ledger.roster(), self.env.scenario.replicas);
        let live = || roster.machines.values().filter(|machine| !machine.lost);
        let voters = ledger.voting_machines();
        let voters_in_rack = voters.iter().filter(|voter| roster.machines[voter].rack == rack).count();
        k > 1
            && self.budget() == k - 1
            && roster.ranks.iter().all(|placement| placement.sets.len() == 1)
            && live().map(|machine| &machine.rack).collect::<BTreeSet<_>>().len() >= 3
            && live().filter(|machine| machine.rack != rack).count() >= k
            && (voters.is_empty() || 2 * voters_in_rack < voters.len())
    }
}
