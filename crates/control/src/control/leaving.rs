//! The three ways out of a job: it ends, this machine is lost or drained, or it is cut off for too long.

use super::Control;
use crate::message::{Body, Header, Peer};
use crate::rules::{HALTED, NOTHING_WRONG, list};
use crate::{Standing, pace};
use regrow_protocol::MachineId;
use regrow_protocol::roster::End;
use std::collections::BTreeSet;

/// A machine stays after the end until those that depend on it for news have heard.
#[derive(Default)]
pub(super) struct Farewell {
    /// Have not shown yet that they know.
    owed: BTreeSet<MachineId>,
    /// Have shown it, and now answer for the machines below them.
    told: BTreeSet<MachineId>,
    /// `None` until this machine knows of the end.
    age: Option<u64>,
}

impl Control {
    pub(super) fn bid_farewell(&mut self) {
        if self.ledger().roster().end.is_none() {
            return;
        }
        if self.farewell.age.is_none() {
            self.farewell.age = Some(0);
            self.begin_farewell();
        }
        if self.farewell.owed.is_empty() || self.farewell.age >= Some(pace::FAILURE) {
            self.standing = Standing::MayLeave;
        }
    }

    fn begin_farewell(&mut self) {
        let (ledger, me) = (&self.history.ledger, self.config.id);
        if ledger.roster().is_lost(me) {
            return;
        }
        let voters = ledger.voting_machines();
        let mut below = ledger.children(me);
        let mut above: Vec<MachineId> =
            ledger.parent(me).map_or_else(|| voters.clone(), |parent| vec![parent]);
        // The leader may die before it has told anybody else, so every voter stands in for it.
        if voters.contains(&me) || self.is_leader() {
            below.extend(ledger.top_of_tree().iter().chain(&voters));
            above.extend(voters);
        }
        self.owe(below);
        // Unasked, because this machine may be gone by the time they ask.
        for machine in above.into_iter().collect::<BTreeSet<_>>() {
            self.send_to_member(machine, &Body::News);
        }
    }

    fn owe(&mut self, machines: Vec<MachineId>) {
        for machine in machines {
            if machine == self.config.id || self.farewell.told.contains(&machine) {
                continue;
            }
            // A suspect is told, but not waited for.
            if self.ledger().suspects().contains(&machine) || self.farewell.owed.insert(machine) {
                self.probe(machine, false);
            }
        }
    }

    pub(super) fn note_farewell(&mut self, header: &Header) {
        if header.ended {
            self.farewell.owed.remove(&header.from.id);
            self.farewell.told.insert(header.from.id);
        }
    }

    /// Nothing listens there any more, so it has heard and left, or it is dead.
    pub(super) fn release(&mut self, machine: MachineId) {
        if self.farewell.owed.remove(&machine) {
            self.farewell.told.insert(machine);
            self.owe(self.ledger().children(machine));
        }
    }

    pub(super) fn tick_farewell(&mut self) {
        let Some(age) = self.farewell.age.filter(|_| self.standing != Standing::MayLeave) else { return };
        self.farewell.age = Some(age + 1);
        for machine in self.farewell.owed.clone() {
            self.probe(machine, age % pace::SUSPECT == 1);
            if age >= pace::RETRY {
                self.owe(self.ledger().children(machine));
            }
        }
    }

    /// Tells machines that have just been lost, in case they can hear but not send.
    pub(super) fn dismiss(&mut self, lost: impl Iterator<Item = MachineId>) {
        if self.consensus.is_none() {
            return;
        }
        for id in lost {
            if let Some(machine) = self.ledger().roster().machines.get(&id) {
                self.send(Peer { id, address: machine.address }, &self.dismissal(id));
            }
        }
    }

    pub(super) fn dismissal(&self, lost: MachineId) -> Body {
        Body::Dismissed { is_drained: self.ledger().roster().orders.drains.contains_key(&lost) }
    }

    pub(super) fn take_dismissal(&mut self, is_drained: bool) {
        if self.ledger().roster().end.is_none() {
            self.standing = if is_drained { Standing::Drained } else { Standing::Lost };
        }
    }

    /// How many ticks to wait for silent machines. A running job without protection has little to wait for.
    pub(super) fn patience(&self) -> u64 {
        let wait = pace::ticks(&self.config, self.config.wait_for_machines);
        // However short the wait, it must outlast an election.
        (2 * pace::FAILURE).max(if self.config.protected || self.founding.is_some() { wait } else { 0 })
    }

    pub(super) fn check_cut_off(&mut self) {
        let patience = self.patience();
        let report = if self.is_stuck_behind() {
            // It still answers heartbeats, so nobody else would ever replace it.
            self.report_no_connections()
        } else if self.contact.silence >= patience {
            self.report_no_quorum((pace::tick(&self.config).as_secs_f64() * patience as f64).round())
        } else {
            return;
        };
        self.standing = Standing::CutOff(End { code: HALTED, halted: true, report });
    }

    fn report_no_connections(&self) -> String {
        format!(
            "{} hears the other machines over UDP, but cannot get the job's decisions over TCP.\n\
             Check that TCP port {} is open between all of the job's machines.",
            self.config.machine.name,
            self.config.machine.address.port(),
        )
    }

    fn report_no_quorum(&self, seconds: f64) -> String {
        let me = &self.config.machine.name;
        if let Some(founding) = &self.founding {
            // Only a voter hears the founders.
            if let Some(missing) =
                founding.too_many_missing(&self.config).filter(|_| self.consensus.is_some())
            {
                return format!(
                    "{me} could not start or join the job in {seconds} s. A start needs all of its machines, \
                     or most if they share the job directory, with daemons that have not run in it before \
                     (not {}).\nCheck that `regrow node` runs on them, and that they can reach each other \
                     by both TCP and UDP.",
                    list(missing.into_iter()),
                );
            }
            let silent: Vec<&str> = founding.silent_voters().filter(|name| name != me).collect();
            let missing =
                if silent.is_empty() { String::new() } else { format!(" (not {})", list(silent.iter())) };
            return format!(
                "{me} could not start or join the job in {seconds} s. Too few of the machines that \
                 decide for it answered{missing}.\nCheck that `regrow node` runs on them, and that \
                 they can reach each other by both TCP and UDP."
            );
        }
        let roster = self.ledger().roster();
        let silent: BTreeSet<&str> = self.seem_silent().into_iter().map(|id| roster.name(id)).collect();
        format!(
            "for {seconds} s, {me} has not reached a majority of the machines that decide for the \
             job, so no rank can be recovered. The silent machines are lost, or cut off from it ({}).\n\
             {NOTHING_WRONG} A higher -k survives more losses at once.",
            list(silent.into_iter()),
        )
    }
}
