//! The state of all machines and the network, and everything that can happen next.

use crate::lanes::{Duty, Whim};
use crate::node::{Input, Node};
use crate::packet::{Content, Packet};
use crate::process::MOST_RANKS;
use crate::properties::{Promised, require};
use crate::steps::{Flight, Steps, index_of, machine_id};
use crate::table::Id;
use crate::{Fault, Property, Victim};
use regrow_control::{Command, Silence};
use regrow_protocol::roster::{Circumstance, Proposal, Roster};
use regrow_protocol::{IncarnationId, Rank};
use std::collections::BTreeSet;

const MOST_MACHINES: usize = 6;
/// How many rounds of timeouts a recovery may need, once nothing else goes wrong.
const MOST_TIMEOUTS: usize = 8;
pub const TO_THE_END: [usize; MOST_RANKS] = [usize::MAX; MOST_RANKS];

#[derive(Clone, Hash)]
pub struct System {
    /// `None` once dead.
    nodes: [Option<Id>; MOST_MACHINES],
    /// By flow, and then oldest first.
    network: Vec<Flight>,
    proposed: Vec<Id>,
    consensus: Id,
    promised: Id,
    faults: u8,
    mishaps: u8,
    whims: u8,
}

#[derive(Clone, Copy, Debug)]
pub enum Action {
    /// A machine hears of a roster, or one of its ranks takes a step.
    Local {
        machine: usize,
        input: Id,
    },
    Deliver {
        flight: Flight,
        mishap: Option<Mishap>,
    },
    Decide {
        command: Id,
    },
    /// The scenario's next fault.
    Strike {
        command: Id,
        kills: Option<usize>,
    },
    /// The scenario's next fault, if that is something that happens on one machine.
    Befall {
        machine: usize,
        input: Id,
    },
    Whim {
        machine: usize,
        input: Id,
    },
    /// A lane loses a piece, which counts as a whim.
    Lose {
        flight: Flight,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mishap {
    /// It passes older packets of its flow, which may come later or never.
    Overtakes,
    Repeated,
    /// Its answers join the network, to come later or never.
    AnsweredLate,
    /// A transfer of a checkpoint breaks off.
    Fails,
}

impl System {
    pub fn start(steps: &mut Steps) -> Result<System, Property> {
        let mut system = System {
            nodes: [None; MOST_MACHINES],
            network: Vec::new(),
            proposed: Vec::new(),
            consensus: steps.found(),
            promised: steps.promised.id(Promised::default()),
            faults: 0,
            mishaps: 0,
            whims: 0,
        };
        let (_, roster) = steps.consensus[system.consensus].rosters[0];
        for machine in 0..steps.scenario.machines {
            system.nodes[machine] = Some(steps.nodes.id(Node::new(machine_id(machine), &steps.scenario)));
        }
        for machine in 0..steps.scenario.machines {
            system.apply(Action::Local { machine, input: roster }, steps)?;
        }
        system.run_fairly(steps.scenario.calm, steps)?;
        for &(from, to) in steps.scenario.lanes {
            let first = |rank| IncarnationId { rank, incarnation: 0 };
            let outlet = (from, Whim::OpenOutlet(first(to), machine_id(to as usize)));
            // A peer that is no logger has to be named first.
            for (rank, whim) in [outlet, outlet, (to, Whim::OpenInlet(first(from)))] {
                let input = steps.inputs.id(Input::Whim(rank, whim));
                system.apply(Action::Local { machine: rank as usize, input }, steps)?;
            }
        }
        Ok(system)
    }

    /// What can happen if nothing more goes wrong, with programs stopping short of step `until`.
    pub fn ordinary_actions(&self, until: [usize; MOST_RANKS], steps: &mut Steps) -> Vec<Action> {
        let mut actions = Vec::new();
        for flow in self.network.chunk_by(|a, b| a.flow == b.flow) {
            if !self.is_idle(flow[0], steps) {
                actions.push(Action::Deliver { flight: flow[0], mishap: None });
            }
        }
        actions.extend(self.proposed.iter().map(|&command| Action::Decide { command }));
        for (machine, node) in self.live() {
            if steps.scenario.bystanders_learn || self.is_home(machine, steps) {
                let known = steps.nodes[node].machine.roster().version;
                let news = steps.news(self.consensus, known);
                actions.extend(news.map(|input| Action::Local { machine, input }));
            }
            for rank in 0..steps.scenario.programs.len() as Rank {
                let Some(process) = steps.nodes[node].state.processes.get(&rank) else { continue };
                let step = (process.memory.step < until[rank as usize]).then_some(Input::Step(rank));
                let duties: Vec<Duty> = process.ends.iter().flat_map(|ends| ends.duties()).collect();
                for input in step.into_iter().chain(duties.into_iter().map(|duty| Input::Duty(rank, duty))) {
                    let input = steps.inputs.id(input);
                    if !steps.run(node, input).is_idle {
                        actions.push(Action::Local { machine, input });
                    }
                }
            }
        }
        actions
    }

    pub fn add_mishaps(&self, actions: &mut Vec<Action>, steps: &mut Steps) {
        if self.mishaps == steps.scenario.mishaps {
            return;
        }
        for (index, &flight) in self.network.iter().enumerate() {
            let mut add = |mishap| actions.push(Action::Deliver { flight, mishap: Some(mishap) });
            if index > 0 && self.network[index - 1].flow == flight.flow {
                add(Mishap::Overtakes);
                continue;
            }
            add(Mishap::Repeated);
            add(Mishap::AnsweredLate);
            if failure_of(steps.packet(flight)).is_some() {
                add(Mishap::Fails);
            }
        }
    }

    pub fn add_whims(&self, actions: &mut Vec<Action>, steps: &mut Steps) {
        if self.whims == steps.scenario.whims {
            return;
        }
        let on_lanes = self.network.iter().filter(|&&flight| steps.packet(flight).lane_piece().is_some());
        actions.extend(on_lanes.map(|&flight| Action::Lose { flight }));
        // The far end may be any incarnation that has a process, even a zombie.
        let mut processes = Vec::new();
        for (machine, node) in self.live() {
            processes.extend(
                steps.nodes[node].state.processes.values().map(|it| (machine, node, it.incarnation_id)),
            );
        }
        for &(machine, node, own) in &processes {
            let mut whims = vec![Whim::Dawdle];
            for &(from, to) in steps.scenario.lanes {
                let incarnations = |rank| processes.iter().filter(move |(.., far)| far.rank == rank);
                if from == own.rank {
                    whims.extend([Whim::CloseOutlet(to), Whim::Forget(to)]);
                    whims.extend(
                        incarnations(to).map(|&(home, _, far)| Whim::OpenOutlet(far, machine_id(home))),
                    );
                } else if to == own.rank {
                    whims.push(Whim::CloseInlet(from));
                    whims.extend(incarnations(from).map(|&(.., far)| Whim::OpenInlet(far)));
                }
            }
            for whim in whims {
                let input = steps.inputs.id(Input::Whim(own.rank, whim));
                if !steps.run(node, input).is_idle {
                    actions.push(Action::Whim { machine, input });
                }
            }
        }
    }

    pub fn add_faults(&self, actions: &mut Vec<Action>, steps: &mut Steps) {
        let Some(&fault) = steps.scenario.faults.get(self.faults as usize) else { return };
        let incarnation_id = |rank: Rank| IncarnationId {
            rank,
            incarnation: self.roster(steps).ranks[rank as usize].incarnation,
        };
        let proposal = match fault {
            Fault::Crash(rank) => Proposal::Crashed {
                incarnation_id: incarnation_id(rank),
                signal: 9,
                progress: 0,
                circumstance: Circumstance::Running,
            },
            Fault::Move(rank) => {
                Proposal::Unfit { incarnation_id: incarnation_id(rank), reason: String::new() }
            }
            Fault::Die(victim) => return self.add_losses(victim, true, actions, steps),
            Fault::Replace(victim) => return self.add_losses(victim, false, actions, steps),
            Fault::Impatience(rank) => {
                let machine = index_of(self.roster(steps).ranks[rank as usize].machine);
                return actions.push(Action::Befall { machine, input: steps.inputs.id(Input::Timeout) });
            }
            Fault::Damage => {
                for (machine, node) in self.live() {
                    for &id in steps.nodes[node].state.vault.keys() {
                        actions.push(Action::Befall { machine, input: steps.inputs.id(Input::Rot(id)) });
                    }
                }
                return;
            }
        };
        actions.push(Action::Strike { command: steps.commands.id(Command::Propose(proposal)), kills: None });
    }

    fn add_losses(&self, victim: Victim, dies: bool, actions: &mut Vec<Action>, steps: &mut Steps) {
        if steps.consensus[self.consensus].ledger.can_lose(&BTreeSet::new()) == 0 {
            return;
        }
        for (machine, _) in self.live() {
            let (id, roster) = (machine_id(machine), self.roster(steps));
            let is_victim = match victim {
                Victim::HomeOf(rank) => roster.ranks[rank as usize].machine == id,
                Victim::Bystander => !roster.is_lost(id) && !self.is_home(machine, steps),
            };
            if is_victim {
                let command = steps.commands.id(Command::Silence(Silence::overdue([id])));
                actions.push(Action::Strike { command, kills: dies.then_some(machine) });
            }
        }
    }

    pub fn apply(&mut self, action: Action, steps: &mut Steps) -> Result<(), Property> {
        match action {
            Action::Local { machine, input } => self.feed(machine, input, true, steps)?,
            Action::Deliver { flight, mishap } => {
                self.mishaps += u8::from(mishap.is_some());
                if mishap != Some(Mishap::Repeated) {
                    let index = self.network.iter().position(|&other| other == flight);
                    self.network.remove(index.expect("it is on its way"));
                }
                let failure =
                    (mishap == Some(Mishap::Fails)).then(|| failure_of(steps.packet(flight))).flatten();
                let flight = failure.map_or(flight, |failure| steps.flight(failure));
                self.feed(flight.to.into(), flight.input, mishap != Some(Mishap::AnsweredLate), steps)?;
            }
            Action::Decide { command } => self.consensus = steps.decide(self.consensus, command),
            Action::Strike { command, kills } => {
                self.faults += 1;
                self.consensus = steps.decide(self.consensus, command);
                kills.into_iter().for_each(|machine| self.nodes[machine] = None);
            }
            Action::Befall { machine, input } => {
                self.faults += 1;
                self.feed(machine, input, true, steps)?;
            }
            Action::Whim { machine, input } => {
                self.whims += 1;
                self.feed(machine, input, true, steps)?;
            }
            Action::Lose { flight } => {
                self.whims += 1;
                self.network.retain(|&other| other != flight);
            }
        }
        self.sweep(steps);
        self.hurried(steps).map_or(Ok(()), |action| self.apply(action, steps))
    }

    /// Something that happens at once, because the scenario is brisk.
    fn hurried(&self, steps: &mut Steps) -> Option<Action> {
        // The sooner a repair counts as over, the more can go wrong.
        let ends_repair = |&&command: &&Id| match steps.commands[command] {
            Command::Propose(Proposal::Settled { .. }) => steps.scenario.leans,
            ref command => matches!(command, Command::Propose(Proposal::Repaired { .. })),
        };
        if let Some(&command) = self.proposed.iter().find(ends_repair) {
            return Some(Action::Decide { command });
        }
        steps.scenario.is_brisk.then_some(())?;
        let is_due =
            |&&flight: &&Flight| !steps.packet(flight).bears_on_forecasts() && !self.is_idle(flight, steps);
        let delivery =
            self.network.iter().find(is_due).map(|&flight| Action::Deliver { flight, mishap: None });
        let &(version, input) = steps.consensus[self.consensus].rosters.last()?;
        let must_hear = |&(machine, node): &(usize, Id)| {
            steps.scenario.laggard.is_some_and(|laggard| laggard != machine)
                && (steps.scenario.bystanders_learn || self.is_home(machine, steps))
                && !self.roster(steps).is_lost(machine_id(machine))
                && steps.nodes[node].machine.roster().version < version
        };
        let news = self.live().find(must_hear).map(|(machine, _)| Action::Local { machine, input });
        delivery.or(self.proposed.first().map(|&command| Action::Decide { command })).or(news)
    }

    pub fn check(&self, steps: &Steps) -> Result<(), Property> {
        let nodes = Vec::from_iter(self.live().map(|(_, node)| &steps.nodes[node]));
        let least_copies = steps.scenario.k.saturating_sub(steps.scenario.machines - nodes.len());
        steps.promised[self.promised].check(&nodes, self.roster(steps), least_copies)
    }

    /// Lets zombies die, time pass and everything arrive, until the job has recovered.
    pub fn check_recovery(mut self, steps: &mut Steps) -> Result<(), Property> {
        for (machine, _) in self.clone().live() {
            self.nodes[machine]
                .take_if(|_| steps.consensus[self.consensus].ledger.roster().is_lost(machine_id(machine)));
        }
        let input = steps.inputs.id(Input::Timeout);
        for _ in 0..MOST_TIMEOUTS {
            if self.has_recovered(steps) {
                return Ok(());
            }
            for (machine, _) in self.clone().live() {
                self.apply(Action::Local { machine, input }, steps)?;
            }
            self.run_fairly(TO_THE_END, steps)?;
        }
        require(steps.scenario.may_halt, Property::RecoveryIsPossible)
    }

    fn has_recovered(&self, steps: &Steps) -> bool {
        (0..).zip(self.roster(steps).ranks.iter()).all(|(rank, placement)| {
            let node = &steps.nodes[self.nodes[index_of(placement.machine)].expect("a home is alive")];
            let incarnation_id = IncarnationId { rank, incarnation: placement.incarnation };
            let status = node.machine.statuses().find(|status| status.incarnation_id == incarnation_id);
            placement.sets.len() == 1
                && !(steps.scenario.depends_on_repairs() && self.roster(steps).is_unrepaired(rank))
                && status.is_some_and(|status| status.receipts_saved == status.deliveries)
                && node.state.processes[&rank].memory.step == steps.scenario.programs[rank as usize].len()
        })
    }

    fn run_fairly(&mut self, until: [usize; MOST_RANKS], steps: &mut Steps) -> Result<(), Property> {
        while let Some(&action) = self.ordinary_actions(until, steps).first() {
            self.apply(action, steps)?;
            self.check(steps)?;
        }
        Ok(())
    }

    fn feed(
        &mut self,
        machine: usize,
        input: Id,
        is_prompt: bool,
        steps: &mut Steps,
    ) -> Result<(), Property> {
        let Some(node) = self.nodes[machine] else { return Ok(()) };
        let outcome = steps.run(node, input);
        require(!outcome.read_freed, Property::FreedIsNotNeeded)?;
        require(!outcome.halts || steps.scenario.may_halt, Property::RecoveryIsPossible)?;
        self.nodes[machine] = Some(outcome.node);
        self.promised = steps.promise(self.promised, outcome.claims)?;
        self.proposed.extend(&outcome.commands);
        outcome.others.iter().for_each(|&flight| self.launch(flight));
        for &answer in &outcome.answers {
            if is_prompt {
                self.feed(answer.to.into(), answer.input, true, steps)?;
            } else {
                self.launch(answer);
            }
        }
        Ok(())
    }

    fn launch(&mut self, flight: Flight) {
        if !self.network.contains(&flight) {
            self.network.insert(self.network.partition_point(|other| other.flow <= flight.flow), flight);
        }
    }

    /// Drops what would be ignored, or states would differ only in their litter. What a rank that
    /// has yet to start would ignore is kept, and so is a piece that is early on its lane.
    fn sweep(&mut self, steps: &mut Steps) {
        let mut network = std::mem::take(&mut self.network);
        network.retain(|&flight| !self.is_idle(flight, steps) || self.is_early(flight, steps));
        self.network = network;
        self.proposed.retain(|&command| steps.decide(self.consensus, command) != self.consensus);
        self.proposed.sort_unstable();
        self.proposed.dedup();
    }

    fn is_idle(&self, flight: Flight, steps: &mut Steps) -> bool {
        self.nodes[flight.to as usize].is_none_or(|node| steps.run(node, flight.input).is_idle)
    }

    fn is_early(&self, flight: Flight, steps: &Steps) -> bool {
        if let (Some(node), Some(piece)) = (self.nodes[flight.to as usize], steps.packet(flight).lane_piece())
        {
            let process = steps.nodes[node].state.processes.get(&piece.to.rank);
            return process.is_some_and(|process| process.may_take(piece, self.whims < steps.scenario.whims));
        }
        let (Some(node), Some(rank)) = (self.nodes[flight.to as usize], steps.packet(flight).addressee())
        else {
            return false;
        };
        let is_question = steps.packet(flight).question().is_some();
        let (roster, process) = (self.roster(steps), steps.nodes[node].state.processes.get(&rank));
        roster.ranks[rank as usize].machine == machine_id(flight.to.into())
            && (is_question || process.is_none_or(|process| roster.has_replaced(process.incarnation_id)))
    }

    fn is_home(&self, machine: usize, steps: &Steps) -> bool {
        self.roster(steps).ranks.iter().any(|rank| rank.machine == machine_id(machine))
    }

    fn roster<'a>(&self, steps: &'a Steps) -> &'a Roster {
        steps.consensus[self.consensus].ledger.roster()
    }

    fn live(&self) -> impl Iterator<Item = (usize, Id)> {
        self.nodes.iter().enumerate().filter_map(|(machine, node)| Some((machine, (*node)?)))
    }
}

/// What the sender of a transfer hears if it breaks off.
fn failure_of(packet: &Packet) -> Option<Packet> {
    let content = match packet.content {
        Content::Deposit(id, _) => Content::DepositFailed(id),
        Content::Fetch(id, purpose) => Content::Fetched(id, purpose, None),
        _ => return None,
    };
    Some(Packet { from: packet.to, to: packet.from, content })
}
