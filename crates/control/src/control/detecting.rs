//! From a missed heartbeat, a failed probe or a broken connection to an inquest at each voter.

use super::Control;
use crate::message::{Body, Output};
use crate::{pace, watch};
use rand::RngExt;
use regrow_protocol::{MachineId, Time};

/// How many other machines an inquest asks to try their own paths, each time.
const RELAYS: usize = 2;

impl Control {
    /// A hint that a connection to `machine` was refused, reset or closed. A wrong one costs a few packets.
    pub fn handle_unreachable(&mut self, now: Time, machine: MachineId) {
        self.now = now;
        self.unsettled = true;
        let is_repeat = self.hints.iter().any(|&(hinted, _)| hinted == machine);
        if !is_repeat && !self.is_over() && self.member(machine).is_some() {
            self.hints.push((machine, self.tick));
            self.report(vec![machine], true);
        }
    }

    /// The answer to an [`Output::Knock`]: the machine's kernel says that no daemon listens there.
    pub fn handle_refused(&mut self, now: Time, machine: MachineId) {
        self.now = now;
        self.unsettled = true;
        self.release(machine);
        if self.inquests.refuse(machine)
            && let Some(voter) = self.ledger().voters().id_of(machine)
            && let Some(group) = &mut self.consensus
        {
            group.give_up_on(voter);
        }
    }

    pub(super) fn tick_detecting(&mut self) {
        self.hints.retain(|&(_, hinted)| hinted + pace::RETRY > self.tick);
        let mut silent = self.swim.tick();
        if self.tick.is_multiple_of(pace::BEAT) {
            self.send_heartbeats();
        }
        for machine in self.watch.late(self.tick).collect::<Vec<_>>() {
            self.probe(machine, false);
        }
        silent.extend(self.watch.silent(self.tick));
        silent.retain(|machine| !self.ledger().suspects().contains(machine));
        self.report(silent, false);

        if !self.is_voter() {
            return self.inquests.retain(|_| false);
        }
        for probe in self.inquests.tick(self.tick, self.contact.silence < pace::OUT_OF_TOUCH) {
            self.probe(probe.machine, probe.knock);
            self.probe_through_others(probe.machine);
        }
        if self.tick.is_multiple_of(pace::RUMOUR) {
            // Gossip gets here when a report cannot, and a new voter has missed the earlier reports.
            let rumoured: Vec<MachineId> = self.seem_silent().into_iter().collect();
            self.take_report(&rumoured, false);
        }
    }

    fn send_heartbeats(&mut self) {
        let mut watched = watch::successors(self.ledger(), self.config.id);
        let mut pinged = watched.clone();
        if self.contact.silence >= pace::SUSPECT {
            // This finds the way back to a quorum, or else the names of the voters that are missing.
            let mut voters = self.ledger().voting_machines();
            voters.retain(|&voter| voter != self.config.id);
            pinged.extend(voters.iter().cycle().nth((self.tick / pace::BEAT) as usize % voters.len().max(1)));
            watched.extend(voters);
        }
        self.watch.retain(|machine| watched.contains(&machine));
        for machine in pinged {
            self.watch.ask(machine, self.tick);
            self.probe(machine, false);
        }
    }

    fn report(&mut self, machines: Vec<MachineId>, connection_broke: bool) {
        if machines.is_empty() {
            return;
        }
        self.take_report(&machines, connection_broke);
        let report = Body::Report { machines, connection_broke };
        for voter in self.ledger().voting_machines() {
            self.send_to_member(voter, &report);
        }
    }

    pub(super) fn take_report(&mut self, machines: &[MachineId], connection_broke: bool) {
        if !self.is_voter() || self.ledger().roster().end.is_some() {
            return;
        }
        for &machine in machines {
            if machine != self.config.id
                && self.member(machine).is_some()
                && self.inquests.open(machine, self.tick)
            {
                self.probe(machine, connection_broke);
            }
        }
    }

    pub(super) fn take_answer(&mut self, machine: MachineId, asked: u64) {
        self.watch.answer(machine);
        self.inquests.answer(machine, asked);
    }

    pub(super) fn probe(&mut self, machine: MachineId, knock: bool) {
        let Some(peer) = self.member(machine) else { return };
        self.send(peer, &Body::Ping { asked: self.tick, for_another: None });
        if knock {
            self.outputs.push_back(Output::Knock { at: machine, address: peer.address });
        }
    }

    fn probe_through_others(&mut self, machine: MachineId) {
        let Some(target) = self.member(machine) else { return };
        let seats = self.history.ledger.seats();
        let first = self.rng.random_range(0..seats.len());
        let others = seats[first..].iter().chain(&seats[..first]).copied();
        let is_sound = |&other: &MachineId| other != self.config.id && !self.inquests.is_open(other);
        for relay in others.filter(is_sound).take(RELAYS).collect::<Vec<_>>() {
            self.send_to_member(relay, &Body::Relay { target, asked: self.tick });
        }
    }

    fn is_voter(&self) -> bool {
        self.consensus.is_some() && self.ledger().voters().machines().any(|voter| voter == self.config.id)
    }
}
