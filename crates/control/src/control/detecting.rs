//! From a missed heartbeat, a failed probe or a broken connection to an inquest at each voter.
//!
//! While all is well a machine talks only to its [`Neighbours`], however large the job.

use super::Control;
use crate::message::{Body, Evidence, Output};
use crate::swim::Swim;
use crate::{pace, watch};
use rand::RngExt;
use rand::seq::SliceRandom;
use regrow_protocol::{MachineId, Time};
use std::collections::BTreeSet;

/// How many other machines an inquest asks to try their own paths, each time.
const RELAYS: usize = 2;

#[derive(Default)]
pub(super) struct Neighbours {
    /// Each gets a heartbeat.
    pub watched: Vec<MachineId>,
    /// The others in its row of the tree, with which it gossips.
    pub row: BTreeSet<MachineId>,
}

impl Control {
    /// A hint that a connection to `machine` was refused, reset or closed. A wrong one costs a few packets.
    pub fn handle_unreachable(&mut self, now: Time, machine: MachineId) {
        self.now = now;
        self.unsettled = true;
        let is_repeat = self.hints.iter().any(|&(hinted, _)| hinted == machine);
        if !is_repeat && !self.is_over() && self.member(machine).is_some() {
            self.hints.push((machine, self.tick));
            self.report(vec![(machine, Evidence::BrokenConnection)]);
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

    /// Follows the ledger, as machines come, go and fall under suspicion.
    pub(super) fn meet_neighbours(&mut self) {
        let (ledger, me) = (&self.history.ledger, self.config.id);
        let row: BTreeSet<MachineId> = ledger.row(me).iter().copied().filter(|&id| id != me).collect();
        if row != self.neighbours.row {
            self.swim = Swim::new(me, row.clone(), self.rng.random());
        }
        let watched = watch::watched_by(ledger, me);
        let all: BTreeSet<MachineId> = row.iter().chain(&watched).copied().collect();
        let is_known =
            |id: &MachineId| self.neighbours.row.contains(id) || self.neighbours.watched.contains(id);
        let new: Vec<MachineId> = all.iter().copied().filter(|id| !is_known(id)).collect();
        self.watch.set_neighbours(all);
        self.watch.retain(|id| !ledger.roster().is_lost(id));
        self.neighbours = Neighbours { watched, row };
        new.into_iter().for_each(|id| self.probe(id, false));
    }

    pub(super) fn tick_detecting(&mut self) {
        let in_touch = self.contact.silence < pace::OUT_OF_TOUCH;
        self.hints.retain(|&(_, hinted)| hinted + pace::RETRY > self.tick);
        self.watch.tick(in_touch);
        self.swim.tick().into_iter().for_each(|machine| self.watch.ask(machine));
        if self.tick.is_multiple_of(pace::BEAT) {
            self.send_heartbeats();
        }
        if self.tick.is_multiple_of(pace::KEEP_WARM) {
            self.keep_paths_warm();
        }
        // After the failure timeout it is lost either way. And at a large job's start, when all paths are cold, all would call.
        if (pace::DEAF..pace::FAILURE + pace::SUSPECT).contains(&(self.tick - self.last_heard))
            && self.watch.has_reached_all()
        {
            self.ledger()
                .voting_machines()
                .into_iter()
                .for_each(|voter| self.send_to_member(voter, &Body::Deaf));
        }
        let is_news = |(machine, evidence): &(MachineId, Evidence)| {
            *evidence == Evidence::Testimony || !self.ledger().suspects().contains(machine)
        };
        self.report(self.watch.reports(self.ledger().seats().len()).filter(is_news).collect());

        if !self.is_voter() {
            return self.inquests.retain(|_| false);
        }
        for probe in self.inquests.tick(self.tick, in_touch) {
            self.probe(probe.machine, probe.knock);
            self.probe_through_others(probe.machine);
        }
        if self.tick.is_multiple_of(pace::RUMOUR) {
            // Gossip gets here when a report cannot, and a new voter has missed the earlier reports.
            let rumours = self.seem_silent().into_iter().map(|machine| (machine, Evidence::Silence));
            self.take_report(self.config.id, &Vec::from_iter(rumours));
        }
    }

    fn send_heartbeats(&mut self) {
        self.neighbours.watched.iter().for_each(|&machine| self.watch.ask(machine));
        let mut pinged: Vec<MachineId> = self.watch.awaited().collect();
        let mut voters = Vec::new();
        if self.contact.silence >= self.patience_for_pulse() {
            // This finds the way back to a quorum, or else the names of the voters that are missing.
            voters = self.ledger().voting_machines();
            voters.retain(|&voter| voter != self.config.id);
            pinged.extend(voters.iter().cycle().nth((self.tick / pace::BEAT) as usize % voters.len().max(1)));
        }
        self.watch.retain(|machine| voters.contains(&machine));
        for machine in pinged {
            self.watch.ask(machine);
            self.probe(machine, false);
        }
    }

    /// The lower rows outwait an election, and take turns, or the whole job would fall upon the voters at once.
    fn patience_for_pulse(&self) -> u64 {
        match self.ledger().row_number(self.config.id) as u64 {
            0 => pace::SUSPECT,
            row => pace::OUT_OF_TOUCH + row % pace::FAILURE,
        }
    }

    /// Uses the paths that are needed only now and then, and then at once: up the tree, and between voters.
    fn keep_paths_warm(&mut self) {
        let mut machines: BTreeSet<MachineId> = self.watch.strangers().chain(self.above()).collect();
        if self.is_voter() {
            machines.extend(self.ledger().voting_machines());
        }
        machines.remove(&self.config.id);
        machines.into_iter().for_each(|machine| self.probe(machine, false));
    }

    fn report(&mut self, findings: Vec<(MachineId, Evidence)>) {
        if findings.is_empty() {
            return;
        }
        self.take_report(self.config.id, &findings);
        let report = Body::Report(findings);
        for voter in self.ledger().voting_machines() {
            self.send_to_member(voter, &report);
        }
    }

    pub(super) fn take_report(&mut self, from: MachineId, findings: &[(MachineId, Evidence)]) {
        if !self.is_voter() || self.ledger().roster().end.is_some() {
            return;
        }
        for &(machine, evidence) in findings {
            if machine == self.config.id || self.member(machine).is_none() {
                continue;
            }
            if self.inquests.open(machine, evidence, self.tick, self.pings + 1) {
                self.probe(machine, evidence == Evidence::BrokenConnection);
            }
            if evidence == Evidence::Testimony {
                // A rack has one way out, so it is one witness, unless no other watches the machine.
                let ledger = &self.history.ledger;
                let rack = |id| ledger.roster().machines.get(&id).map(|it| &it.rack);
                let has_others =
                    watch::watchers(ledger, machine).into_iter().any(|id| rack(id) != rack(from));
                self.inquests.hear_witness(machine, from, |other| has_others && rack(other) == rack(from));
            }
        }
    }

    pub(super) fn take_answer(&mut self, machine: MachineId, asked: u64, is_direct: bool) {
        self.watch.answer(machine, is_direct);
        self.inquests.answer(machine, asked);
    }

    pub(super) fn probe(&mut self, machine: MachineId, knock: bool) {
        let Some(peer) = self.member(machine) else { return };
        self.pings += 1;
        self.send(peer, &Body::Ping { asked: self.pings, for_another: None });
        if knock {
            self.outputs.push_back(Output::Knock { at: machine, address: peer.address });
        }
    }

    /// Each relay is a neighbour of one end, so that only half of its path can be cold.
    fn probe_through_others(&mut self, machine: MachineId) {
        let Some(target) = self.member(machine) else { return };
        let mut relays = self.neighbours.row.clone();
        relays.extend(watch::watchers(self.ledger(), machine));
        let is_sound = |&other: &MachineId| other != self.config.id && !self.inquests.is_open(other);
        let mut relays: Vec<MachineId> = relays.into_iter().filter(is_sound).collect();
        for &relay in relays.partial_shuffle(&mut self.rng, RELAYS).0.iter() {
            self.send_to_member(relay, &Body::Relay { target, asked: self.pings });
        }
    }

    fn is_voter(&self) -> bool {
        self.consensus.is_some() && self.ledger().voters().machines().any(|voter| voter == self.config.id)
    }
}
