//! The simulation's main loop: starts daemons, hands out events, and sees the job to its end.

use crate::checkers::{Fact, Promise, Survey, Violation, fatal_losses, weigh};
use crate::consensus::member::{self, Member};
use crate::consensus::model::{self, Model};
use crate::console::Console;
use crate::daemon::{self, Daemon};
use crate::env::{Env, Event, trace};
use crate::faults::{self, Nemesis};
use crate::network::{Health, NODE_BITS, Node, Plane, node};
use crate::workload::Op;
use crate::{Bug, Scenario, consensus};
use regrow_control::{Command, Ledger, STOPPED, Standing};
use regrow_protocol::roster::{self, Circumstance, End, Proposal, Step};
use regrow_protocol::{IncarnationId, MachineId, Rank, Time};
use std::collections::BTreeMap;
use std::time::Duration;

const INSPECTION: Duration = Duration::from_millis(250);
/// Catches a storm of messages in which time hardly passes. It is for each `FEW_RANKS` of the job.
const MOST_EVENTS: u64 = 30_000_000;
const FEW_RANKS: u32 = 64;

pub struct Sim {
    pub(crate) env: Env,
    pub(crate) daemons: Vec<Daemon>,
    pub(crate) console: Console,
    pub(crate) nemesis: Nemesis,
    model: Option<Model>,
    /// The real member that has heard the most.
    best_informed: Node,
    /// The report of the latest daemon that gave up on reaching a quorum.
    cut_off: Option<End>,
    /// The latest of the job's events that the trace has shown.
    narrated: u64,
    events: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// `None` if a promise was broken first, or if every machine died.
    pub end: Option<End>,
    pub violation: Option<Violation>,
    pub time: Time,
    pub events: u64,
    pub tally: BTreeMap<&'static str, u64>,
}

impl Sim {
    pub fn new(scenario: Scenario) -> Sim {
        let mut env = Env::new(scenario);
        let model = (!env.scenario.real_control).then(|| Model::new(&mut env));
        let (console, nemesis) = (Console::new(), Nemesis::default());
        let mut sim = Sim {
            env,
            daemons: Vec::new(),
            console,
            nemesis,
            model,
            best_informed: 0,
            cut_off: None,
            narrated: 0,
            events: 0,
        };
        for (slot, founder) in sim.env.scenario.founders().into_iter().enumerate() {
            let platform = u64::from(slot == 0 && sim.env.scenario.odd_platform);
            let (name, rack, address) = (founder.name, founder.rack, founder.address);
            sim.boot(
                roster::Machine {
                    name,
                    rack,
                    address,
                    pid: 0,
                    platform,
                    size: Default::default(),
                    lost: false,
                },
                true,
            );
        }
        if let Some(origin) = sim.env.scenario.origin.clone() {
            sim.console.carry_over(&origin, &mut sim.env);
        }
        sim.env.after(INSPECTION, Event::Inspection);
        if let Some(delay) = sim.env.scenario.stop_after {
            sim.env.after(delay, Event::Stop);
        }
        sim.arm();
        sim
    }

    /// Runs the job to its end, or to the first broken promise.
    pub fn run(&mut self) -> Outcome {
        while self.step() {}
        let end = self.end().or(self.cut_off.as_ref()).cloned();
        if self.env.checkers.violation.is_none() {
            // Output that was left in this very instant is still on the agenda.
            while let Some((_, event)) = self.env.agenda.pop().filter(|&(at, _)| at <= self.env.now) {
                if let Event::Console(event) = event {
                    self.console.handle(event, &mut self.env);
                }
            }
            self.console.collect(&mut self.env);
            self.env.observe(Fact::Ended(end.as_ref()));
        }
        self.env.count(match &end {
            Some(End { code: 0, .. }) => "end: finished",
            Some(End { code: STOPPED, .. }) => "end: stopped",
            Some(End { halted: true, report, .. }) if report.contains("diverged") => "end: halted, diverged",
            Some(End { halted: true, .. }) => "end: halted, too much lost",
            Some(_) => "end: the program failed",
            None => "end: none",
        });
        if self.model.is_none() {
            self.env.count("runs with the real control plane");
        }
        if let Some(resumed) = self.env.checkers.violation.is_none().then(|| self.resume()).flatten() {
            let after_resuming =
                |it: Violation| Violation { what: format!("after resuming, {}", it.what), ..it };
            self.env.checkers.violation = resumed.violation.map(after_resuming);
            let has_finished = resumed.end.is_some_and(|end| end.code == 0);
            self.env.count(if has_finished {
                "resumed runs that finished"
            } else {
                "resumed runs that failed"
            });
        }
        self.env.tally.extend(self.env.checkers.tally());
        let (violation, tally) = (self.env.checkers.violation.clone(), self.env.tally.clone());
        Outcome { end, violation, time: self.env.now, events: self.events, tally }
    }

    /// Handles one event, unless the run is over.
    pub(crate) fn step(&mut self) -> bool {
        if self.env.checkers.violation.is_some() || self.is_over() {
            return false;
        }
        let (at, event) = self.env.agenda.pop().expect("an inspection is always due");
        self.env.now = at;
        self.events += 1;
        if self.events == MOST_EVENTS * u64::from(self.env.scenario.workload.ranks().div_ceil(FEW_RANKS)) {
            let what = format!("the job is still busy after {} events", self.events);
            self.env.checkers.violation = Some(Violation { promise: Promise::NeverHangs, what });
        }
        match event {
            Event::Daemon(node, event) => match self.env.network.sites[node].health {
                Health::Up => self.daemons[node].handle(event, &mut self.env),
                Health::Paused => self.daemons[node].backlog.push(event),
                Health::Dead { .. } => {}
            },
            Event::Console(event) => self.console.handle(event, &mut self.env),
            Event::Consensus(event) => self.handle_consensus(event),
            Event::Faults(event) => self.handle_fault(event),
            Event::Inspection => self.inspect(),
            Event::Stop => match self.home(0) {
                Some(node) => self.propose(node, Proposal::Archive(Step::Stop { refused: 0 })),
                None => self.env.after(INSPECTION, Event::Stop),
            },
        }
        true
    }

    /// With a real control plane, every daemon must also find its own way out.
    fn is_over(&self) -> bool {
        self.model.is_some() && self.end().is_some()
            || (0..self.daemons.len()).rev().all(|node| self.env.network.is_dead(node))
    }

    pub(crate) fn ledger(&self) -> Option<&Ledger> {
        let member = || Some(self.daemons[self.best_informed].member.as_ref()?.control.ledger());
        self.model.as_ref().map(|model| &model.ledger).or_else(member)
    }

    pub(crate) fn end(&self) -> Option<&End> {
        self.ledger()?.roster().end.as_ref()
    }

    pub(crate) fn home(&self, rank: Rank) -> Option<Node> {
        Some(node(self.ledger()?.roster().placement(rank)?.machine))
    }

    pub(crate) fn replace(&mut self, dead: Node, same_name: bool) {
        let mut description = roster::Machine { platform: 0, ..self.daemons[dead].description.clone() };
        if !same_name {
            let new = self.env.scenario.founder(self.daemons.len(), 0);
            (description.name, description.address) = (new.name, new.address);
        }
        let node = self.boot(description.clone(), !same_name);
        if self.model.is_some() {
            let join = Command::Join {
                id: self.daemons[node].here.id,
                machine: description,
                born: self.env.now.as_millis() as u64,
            };
            model::after(Duration::ZERO, model::Event::Submit(node, join), &mut self.env);
        }
    }

    fn boot(&mut self, description: roster::Machine, first_life: bool) -> Node {
        let env = &mut self.env;
        let node = env.network.add_site(description.address);
        // Ids order machines at random, as real ones do.
        let id = MachineId((env.rng.between(1, 255) << NODE_BITS | node) as u64);
        trace!(env, "{id:?} boots as {} in {}", description.name, description.rack);
        env.network.sites[node].console = self.console.is_alive.then_some(env.now);
        let mut daemon = Daemon::new(id, node, description.clone(), env);
        if self.model.is_none() {
            let scenario = &env.scenario;
            let (ranks, founders) = (scenario.workload.ranks(), scenario.founders());
            let config = regrow_control::Config {
                first_life,
                shares_directory: true,
                contacts: self.daemons.iter().map(|daemon| daemon.description.address).collect(),
                protected: scenario.protected,
                carries: scenario.carries(),
                copies: scenario.copies,
                wait_for_machines: scenario.wait_for_machines,
                wait_for_founders: Duration::from_secs(10),
                failure_timeout: scenario.failure_timeout,
                rebalance_after: scenario.rebalance_after,
                past: scenario.past(),
                ..regrow_control::Config::new(id, description, ranks, scenario.replicas, founders)
            };
            daemon.member = Some(Box::new(Member::new(config, env)));
        }
        self.daemons.push(daemon);
        node
    }

    fn handle_consensus(&mut self, event: consensus::Event) {
        match event {
            consensus::Event::Propose(from, proposal) => {
                if let (Proposal::Crashed { incarnation_id, .. }, true) =
                    (&proposal, self.env.has(Bug::RestartNeighbour))
                {
                    let incarnation_id = IncarnationId { rank: incarnation_id.rank ^ 1, ..*incarnation_id };
                    self.propose(
                        from,
                        Proposal::Crashed {
                            incarnation_id,
                            signal: 9,
                            progress: 0,
                            circumstance: Circumstance::Running,
                        },
                    );
                }
                self.propose(from, proposal);
            }
            consensus::Event::Datagram { from, to, bytes } => {
                let to = self.env.network.addresses.get(&to).copied();
                if let Some(to) = to.filter(|_| self.env.network.reaches(Some(from), to, Plane::Control)) {
                    self.tell_member(to, member::Event::Message(bytes));
                }
            }
            consensus::Event::Knock { from, at } => {
                let (network, address) = (&self.env.network, self.daemons[at].description.address);
                let has_successor = self.daemons[at + 1..].iter().any(|d| d.description.address == address);
                if network.sites[at].health == (Health::Dead { refuses: true })
                    && !has_successor
                    && network.sites[from].cut.is_none()
                {
                    self.tell_member(from, member::Event::Refused(self.daemons[at].here.id));
                }
            }
            consensus::Event::View(node) => self.take_view(node),
            consensus::Event::Model(event) => {
                self.model.as_mut().expect("consensus is modelled").handle(
                    event,
                    &self.daemons,
                    &mut self.env,
                );
            }
        }
    }

    /// Its daemon notices that its store has become full, or has room again.
    pub(crate) fn report_store(&mut self, node: Node) {
        let here = &mut self.daemons[node].here;
        if here.vault.is_full != (here.vault.reports % 2 == 1) && !self.env.network.is_dead(node) {
            here.vault.reports += 1;
            let trouble = here.vault.is_full.then(|| "no space left on device".into());
            let report = Proposal::Store { machine: here.id, report: here.vault.reports, trouble };
            self.env.count("reports on stores");
            self.propose(node, report);
        }
    }

    /// Every daemon reports its pace, and this one's is a third of the others'.
    pub(crate) fn slow_down(&mut self, slow: Node) {
        self.env.observe(Fact::SlowedDown(self.daemons[slow].here.id));
        for node in 0..self.daemons.len() {
            let (machine, report) = (self.daemons[node].here.id, self.env.now.as_nanos() as u64);
            let pace = roster::Pace { processors: node as u64, speed: if node == slow { 1 } else { 3 } };
            self.propose(node, Proposal::Pace { machine, report, pace });
        }
    }

    fn propose(&mut self, from: Node, proposal: Proposal) {
        trace!(self.env, "{:?} proposes {proposal:?}", self.daemons[from].here.id);
        if self.model.is_some() {
            model::after(
                Duration::ZERO,
                model::Event::Submit(from, Command::Propose(proposal)),
                &mut self.env,
            );
        } else {
            self.tell_member(from, member::Event::Propose(proposal));
        }
    }

    fn tell_member(&mut self, node: Node, event: member::Event) {
        self.env.tell(node, Duration::ZERO, daemon::Event::Member(event));
    }

    fn take_view(&mut self, node: Node) {
        let member = self.daemons[node].member.as_ref().expect("only a member has a view");
        let (ledger, best) = (member.control.ledger(), self.ledger().expect("every member has a ledger"));
        let (version, best_version) = (ledger.roster().version, best.roster().version);
        let events = ledger.events();
        for event in &events[events.partition_point(|event| event.number <= self.narrated)..] {
            trace!(self.env, "decided: {}", event.what);
        }
        self.narrated = self.narrated.max(events.last().map_or(0, |event| event.number));
        if member.control.is_leader() {
            trace!(self.env, "{:?} leads {:?}", self.daemons[node].here.id, ledger.voting_machines());
        }
        if version > best_version || version == best_version && member.control.is_leader() {
            self.best_informed = node;
        }
        match member.standing.clone() {
            Standing::Joining | Standing::Member => {}
            _ if self.env.network.is_dead(node) => {}
            Standing::Lost | Standing::Drained => self.handle_fault(faults::Event::Dismiss(node)),
            standing => {
                trace!(self.env, "{:?} leaves: {standing:?}", self.daemons[node].here.id);
                if let Standing::CutOff(end) = standing {
                    self.cut_off = Some(end);
                }
                self.daemons[node].leave(&mut self.env);
                self.env.network.sites[node].health = Health::Dead { refuses: true };
            }
        }
    }

    /// Shows the checkers what the job claims beside what the disks hold, if no failure is hidden from the job.
    fn inspect_shortages(&mut self) {
        let Some(ledger) =
            self.ledger().filter(|it| it.shortages().next().is_some() && self.impaired().is_empty())
        else {
            return;
        };
        let present = || self.daemons.iter().filter(|daemon| !self.env.network.is_dead(daemon.here.node));
        let held = || present().flat_map(|daemon| daemon.here.intact_copies());
        let copies = |rank| fatal_losses(held().filter(|(_, copy)| copy.checkpoint.rank == rank));
        let durable = ledger.shortages().filter(|(_, shortage)| !shortage.kept_on.is_empty());
        let Some(copies) = durable.map(|(incarnation_id, _)| copies(incarnation_id.rank)).min() else {
            return;
        };
        let can_lose = ledger.can_lose(ledger.suspects()) as usize;
        self.env.observe(Fact::ShortOfCopies { copies, can_lose });
    }

    fn inspect(&mut self) {
        self.env.after(INSPECTION, Event::Inspection);
        self.inspect_shortages();
        let Some(healed) = self.nemesis.healed else { return };
        self.env.observe(Fact::Healed(healed));
        if self.env.may_finish || !self.env.scenario.workload.contains(|&op| op == Op::Linger) {
            return;
        }
        let Some(ledger) = self.ledger().filter(|ledger| ledger.has_started()) else { return };
        let is_present = |daemon: &&Daemon| !self.env.network.is_dead(daemon.here.node);
        let present: Vec<&Daemon> = self.daemons.iter().filter(is_present).collect();
        let survey = Survey {
            healed_for: self.env.now - healed,
            roster: ledger.roster(),
            can_lose: ledger.can_lose(ledger.suspects()) as usize,
            should_lose: self.most_losses(present.len()),
            machines: present
                .iter()
                .map(|daemon| {
                    let memory = weigh(&daemon.machine) - weigh(daemon.machine.roster());
                    (daemon.here.id, memory, daemon.here.vault.intact().collect())
                })
                .collect(),
        };
        let verdict = self.env.checkers.is_at_rest(&survey);
        match verdict {
            Ok(is_at_rest) => self.env.may_finish = is_at_rest,
            Err(violation) => self.env.checkers.violation = Some(violation),
        }
        if self.env.may_finish {
            self.env.count("jobs seen at rest");
        }
    }
}
