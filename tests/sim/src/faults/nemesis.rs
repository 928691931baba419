//! Carries out a scenario's faults, one after another, and then heals everything.

use super::{Fault, Trigger};
use crate::checkers::Fact;
use crate::consensus::member;
use crate::env::{self, trace};
use crate::network::{Health, Node, node};
use crate::{Cut, Sim, Weather, consensus, daemon};
use regrow_control::Ledger;
use regrow_protocol::roster::{Order, Proposal, Task};
use regrow_protocol::{Rank, Time};
use std::collections::BTreeMap;
use std::time::Duration;

const SIGKILL: i32 = 9;

#[derive(Debug)]
pub enum Event {
    /// The next fault strikes, by preference at this machine and rank.
    Strike(Option<(Node, Rank)>),
    /// The fault with this index has waited long enough for its moment.
    GiveUp(usize),
    /// Looks whether the job can lose a machine yet, this many more times.
    Stalk(usize),
    /// A pause or a cut ends.
    Release(Node),
    MendDisk(Node),
    ReviveConsole,
    /// A machine finds that it has been declared lost.
    Dismiss(Node),
    /// A new daemon comes for a dead one: under the same name, or on another machine in its rack.
    Replace {
        dead: Node,
        same_name: bool,
    },
    ClearWeather,
}

#[derive(Default)]
pub struct Nemesis {
    next: usize,
    /// Until when each machine that has failed may yet be declared lost for it.
    pub convalescent: BTreeMap<Node, Time>,
    /// When the last of the mending that has been scheduled is done.
    mended: Time,
    /// When nothing was wrong any more.
    pub healed: Option<Time>,
    /// Faults come from outside, and so does the word that they are over.
    pub is_scripted: bool,
}

impl Nemesis {
    pub fn has_struck(&self, node: Node) -> bool {
        self.convalescent.contains_key(&node)
    }
}

impl Sim {
    pub(crate) fn arm(&mut self) {
        let env = &mut self.env;
        let (delay, event) = match env.scenario.faults.get(self.nemesis.next) {
            Some(&(Trigger::After(delay), _)) => (delay, Event::Strike(None)),
            Some(&(Trigger::At(moment, to_pass), _)) => {
                env.ambush = Some((moment, to_pass));
                let patience = env.rng.millis(100, 1000)
                    + env.scenario.failure_timeout * u32::from(self.nemesis.next > 0);
                (patience, Event::GiveUp(self.nemesis.next))
            }
            Some((Trigger::Repaired, _)) => (env.rng.millis(1, 500), Event::Stalk(400)),
            None => {
                (self.nemesis.mended.saturating_sub(env.now) + env.rng.millis(1, 2000), Event::ClearWeather)
            }
        };
        env.after(delay, env::Event::Faults(event));
    }

    pub(crate) fn handle_fault(&mut self, event: Event) {
        trace!(self.env, "faults: {event:?}");
        match event {
            Event::GiveUp(index) if index != self.nemesis.next || self.env.ambush.take().is_none() => {}
            Event::Stalk(left @ 1..) if self.budget() == 0 => {
                self.env.after(Duration::from_millis(50), env::Event::Faults(Event::Stalk(left - 1)));
            }
            Event::GiveUp(_) | Event::Stalk(_) => self.handle_fault(Event::Strike(None)),
            Event::Strike(aim) => {
                let (_, fault) = self.env.scenario.faults[self.nemesis.next];
                if self.end().is_none() && self.strike(fault, aim) {
                    trace!(self.env, "struck: {fault:?}");
                    self.env.count(fault.name());
                }
                self.nemesis.next += 1;
                self.arm();
            }
            Event::Release(node) => self.release(node),
            Event::MendDisk(node) => {
                let vault = &mut self.daemons[node].here.vault;
                (vault.is_full, vault.is_slow) = (false, false);
                self.report_store(node);
            }
            Event::ReviveConsole => self.console.revive(&mut self.env),
            Event::Dismiss(node) if self.env.network.is_dead(node) => {}
            Event::Dismiss(node) => {
                let id = self.daemons[node].here.id;
                let is_drained = self.ledger().is_some_and(|ledger| ledger.roster().is_drained(id));
                self.env.count(if is_drained { "machines drained" } else { "zombies dismissed" });
                self.kill(node, true);
                self.maybe_replace(node);
            }
            Event::Replace { .. } if self.end().is_some() => {}
            Event::Replace { dead, same_name } => {
                self.env.count("machines joined");
                self.replace(dead, same_name);
            }
            Event::ClearWeather if self.nemesis.is_scripted => {}
            Event::ClearWeather => {
                self.env.network.weather = Weather::default();
                self.nemesis.healed = Some(self.env.now);
            }
        }
    }

    /// Says whether there was anything to strike.
    fn strike(&mut self, fault: Fault, aim: Option<(Node, Rank)>) -> bool {
        let mut victims = self.candidates(aim);
        let Some(&first) = victims.first() else { return false };
        let (k, budget, rng) = (self.env.scenario.replicas, self.budget(), &mut self.env.rng);
        let count = match fault {
            Fault::LoseMachines | Fault::Pause | Fault::CutOff(_) | Fault::DamageCopies => {
                rng.between(1, k).min(budget)
            }
            Fault::Restart => budget.min(1),
            Fault::Partition | Fault::Massacre => rng.between(k, k + 2),
            Fault::FillDisks | Fault::SlowDisks | Fault::ResetLinks => rng.between(1, victims.len()),
            Fault::LoseBatches if rng.one_in(2) => rng.between(1, victims.len()),
            _ => victims.len(),
        };
        victims.truncate(count);
        let timeout = self.env.scenario.failure_timeout;
        let lasts = if rng.one_in(3) { rng.up_to(timeout) } else { timeout + rng.millis(50, 4000) };
        let any_rank = rng.below(self.env.scenario.workload.ops.len()) as Rank;
        let rank = aim.map_or(any_rank, |(_, rank)| rank);
        match fault {
            Fault::LoseMachines => self.lose(&victims),
            Fault::LoseRack => {
                let rack = self.daemons[first].description.rack.clone();
                let is_owed = self.can_lose_rack(&rack);
                victims.retain(|&victim| is_owed && self.daemons[victim].description.rack == rack);
                self.lose(&victims);
            }
            Fault::Restart => victims.iter().for_each(|&dead| {
                self.kill(dead, false);
                let delay = self.env.rng.millis(1, 200);
                self.mend(delay, Event::Replace { dead, same_name: true });
            }),
            Fault::Pause => self.silence(&victims, None, Some(lasts)),
            Fault::CutOff(cut) => self.silence(&victims, Some(cut), Some(lasts)),
            // Machines that are already dead would make the wait longer than the cut.
            Fault::Partition if !self.impaired().is_empty() => return false,
            Fault::Partition => self.partition(&victims, lasts),
            Fault::CrashAnyRank => return self.crash(rank),
            Fault::CrashRank(rank) => return self.crash(rank),
            Fault::CrashMany => {
                let ranks = 0..self.env.scenario.workload.ranks();
                return ranks.filter(|&rank| !self.env.rng.one_in(4) && self.crash(rank)).count() > 1;
            }
            Fault::FreezeRank => return self.freeze(rank, lasts),
            // A few such failures in a row, or one with nowhere else to go, rightly halt a job.
            Fault::FailStart
                if self.env.scenario.odd_platform || self.env.tally.contains_key(fault.name()) =>
            {
                return false;
            }
            Fault::FailStart => self.env.fails_next_start = true,
            Fault::ResetLinks => victims.iter().for_each(|&victim| {
                self.env.network.sites[victim].reset = self.env.now;
                self.break_connections(victim);
            }),
            Fault::LoseBatches => {
                self.nemesis.mended = self.nemesis.mended.max(self.env.now + lasts);
                victims
                    .iter()
                    .for_each(|&it| self.env.network.sites[it].loses_batches_until = self.env.now + lasts);
            }
            Fault::LoseCertificates => {
                // The machines that are spared go on to make checkpoints durable.
                victims.drain(..self.env.rng.between(1, victims.len().div_ceil(2)));
                let until = self.env.now + timeout + lasts;
                self.nemesis.mended = self.nemesis.mended.max(until);
                victims.iter().for_each(|&it| self.env.network.sites[it].loses_certificates_until = until);
            }
            Fault::DamageCopies => {
                victims.retain(|&victim| self.daemons[victim].here.damage(|_| true, &mut self.env))
            }
            Fault::FillDisks | Fault::SlowDisks => victims.iter().for_each(|&victim| {
                let vault = &mut self.daemons[victim].here.vault;
                *(if fault == Fault::FillDisks { &mut vault.is_full } else { &mut vault.is_slow }) = true;
                // The others stand for disks that refuse copies for a reason that no daemon reports.
                if fault == Fault::FillDisks && victim % 3 > 0 {
                    self.report_store(victim);
                }
                self.mend(lasts, Event::MendDisk(victim));
            }),
            Fault::KillConsole => {
                self.console.die(&mut self.env);
                self.mend(lasts, Event::ReviveConsole);
            }
            Fault::Drain => {
                let (rack, is_rack) = (&self.daemons[first].description.rack, self.env.rng.one_in(4));
                victims.retain(|&it| it == first || is_rack && self.daemons[it].description.rack == *rack);
                self.drain(&victims);
            }
            Fault::SlowDown => self.slow_down(first),
            Fault::Massacre => {
                self.env.observe(Fact::BeyondLimits);
                self.lose(&victims);
            }
            Fault::DamageEveryCopy => {
                self.env.observe(Fact::BeyondLimits);
                victims
                    .retain(|&victim| self.daemons[victim].here.damage(|id| id.rank == rank, &mut self.env));
                self.crash(rank);
            }
            Fault::LoseOddMachine => {
                self.env.observe(Fact::BeyondLimits);
                self.lose(&[0]);
            }
        }
        !victims.is_empty()
    }

    /// The machines that are well, in random order, but often with those first that matter most to `aim`.
    fn candidates(&mut self, aim: Option<(Node, Rank)>) -> Vec<Node> {
        let mut nodes: Vec<Node> =
            (0..self.daemons.len()).filter(|&n| !self.env.network.is_silent(n)).collect();
        self.env.rng.shuffle(&mut nodes);
        let (replicas_first, aimed_first) = (self.env.rng.percent(75), self.env.rng.percent(70));
        let leader_first = self.env.rng.one_in(4);
        if let Some((aimed, rank)) = aim {
            let placement = self.daemons[aimed].machine.roster().placement(rank);
            let members = || placement.iter().flat_map(|p| &p.sets).flat_map(|set| set.members.iter());
            let is_replica = |candidate: Node| members().any(|&member| node(member) == candidate);
            nodes.sort_by_key(|&n| (!(aimed_first && n == aimed), !(replicas_first && is_replica(n))));
            let holders = self.env.checkers.holders(rank);
            if holders.len() > 1 && self.env.rng.one_in(2) {
                nodes.sort_by_key(|&n| !holders.contains(&self.daemons[n].here.id));
            }
        }
        let leads =
            |n: Node| self.daemons[n].member.as_ref().is_some_and(|member| member.control.is_leader());
        nodes.sort_by_key(|&n| !(leader_first && leads(n)));
        nodes
    }

    pub(crate) fn lose(&mut self, victims: &[Node]) {
        let refuses = self.env.rng.one_in(3);
        for &victim in victims {
            if !self.env.network.is_dead(victim) {
                self.kill(victim, refuses);
                self.maybe_replace(victim);
            }
        }
    }

    pub(crate) fn drain(&mut self, machines: &[Node]) {
        let number = self.ledger().map_or(0, |ledger| ledger.roster().orders.next);
        machines.iter().for_each(|&node| self.env.observe(Fact::DrainOrdered(self.daemons[node].here.id)));
        let task = Task::Drain {
            machines: machines.iter().map(|&node| self.daemons[node].here.id).collect(),
            is_forced: false,
        };
        let order = Proposal::Order(Order { number, ticket: self.env.rng.any(), task });
        self.env.after(Duration::ZERO, env::Event::Consensus(consensus::Event::Propose(machines[0], order)));
    }

    pub(crate) fn kill(&mut self, victim: Node, refuses: bool) {
        trace!(self.env, "{:?} dies", self.daemons[victim].here.id);
        self.env.network.sites[victim].health = Health::Dead { refuses };
        self.note_failure(victim);
        if refuses {
            self.break_connections(victim);
        }
    }

    /// Pauses machines, or cuts them off together.
    pub(crate) fn silence(&mut self, victims: &[Node], cut: Option<Cut>, lasts: Option<Duration>) {
        let side = self.env.rng.any();
        for &victim in victims {
            trace!(self.env, "{:?} falls silent: {cut:?} for {lasts:?}", self.daemons[victim].here.id);
            match cut {
                Some(cut) => self.env.network.sites[victim].cut = Some((cut, side)),
                None => self.env.network.sites[victim].health = Health::Paused,
            }
            self.note_failure(victim);
            lasts.into_iter().for_each(|lasts| self.mend(lasts, Event::Release(victim)));
        }
    }

    /// If the voters go with the victims, it is the other machines that have been cut off.
    fn partition(&mut self, victims: &[Node], lasts: Duration) {
        let voters = self.ledger().map_or_else(Vec::new, Ledger::voting_machines);
        let taken = voters.iter().filter(|&&voter| victims.contains(&node(voter))).count();
        if self.env.scenario.real_control && 2 * taken >= voters.len() {
            (0..self.daemons.len()).for_each(|node| self.note_failure(node));
        }
        self.env.observe(Fact::Partitioned);
        self.silence(victims, Some(Cut::Both), Some(lasts));
    }

    pub(crate) fn release(&mut self, node: Node) {
        let site = &mut self.env.network.sites[node];
        site.cut = None;
        if site.health == Health::Paused {
            site.health = Health::Up;
        }
        self.note_failure(node);
        for event in std::mem::take(&mut self.daemons[node].backlog) {
            self.env.tell(node, Duration::ZERO, event);
        }
    }

    pub(crate) fn crash(&mut self, rank: Rank) -> bool {
        let Some(home) = self.home(rank).filter(|&home| self.env.network.sites[home].health == Health::Up)
        else {
            return false;
        };
        let process = self.daemons[home].here.processes.get_mut(&rank).filter(|process| process.is_alive());
        let Some(process) = process else { return false };
        process.kill(SIGKILL, &mut self.env);
        self.daemons[home].leave_sockets_locked(rank, None, &mut self.env);
        true
    }

    pub(crate) fn freeze(&mut self, rank: Rank, lasts: Duration) -> bool {
        let Some(home) = self.home(rank) else { return false };
        let process = self.daemons[home].here.processes.get_mut(&rank);
        let Some(process) = process.filter(|process| process.is_alive()) else { return false };
        process.frozen_until = self.env.now + lasts;
        self.nemesis.mended = self.nemesis.mended.max(process.frozen_until);
        if process.is_in_mid_frame() {
            self.env.count("ranks frozen between a claim and its shipping");
        }
        self.daemons[home].leave_sockets_locked(rank, Some(self.env.now + lasts), &mut self.env);
        true
    }

    fn note_failure(&mut self, node: Node) {
        let scenario = &self.env.scenario;
        let grace = if scenario.real_control { scenario.failure_timeout } else { 2 * scenario.deliberation };
        self.nemesis.convalescent.insert(node, self.env.now + grace);
        self.env.observe(Fact::Failed(self.daemons[node].here.id));
    }

    fn maybe_replace(&mut self, dead: Node) {
        if self.env.rng.percent(self.env.scenario.replaced) {
            let (delay, same_name) = (self.env.rng.millis(1, 3000), self.env.rng.one_in(2));
            self.mend(delay, Event::Replace { dead, same_name });
        }
    }

    /// Lets a real control plane hear that connections to this machine have closed.
    fn break_connections(&mut self, victim: Node) {
        let id = self.daemons[victim].here.id;
        for other in (0..self.daemons.len()).filter(|&other| other != victim) {
            if self.env.scenario.real_control && self.env.rng.one_in(2) {
                let event = daemon::Event::Member(member::Event::Unreachable(id));
                self.env.tell(other, self.env.scenario.latency, event);
            }
        }
    }

    fn mend(&mut self, delay: Duration, event: Event) {
        self.nemesis.mended = self.nemesis.mended.max(self.env.now + delay);
        self.env.after(delay, env::Event::Faults(event));
    }
}
