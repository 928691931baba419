//! Runs the real code once for each pair of a state and an input, and remembers the answer.
//!
//! A system has millions of states, but each of its machines has only thousands. So nearly every
//! step of the search is a look-up.

use crate::node::{Input, Node};
use crate::packet::{Flow, Packet};
use crate::properties::{Claims, Promised};
use crate::table::{Id, Table};
use crate::{Property, Scenario};
use regrow_control::{Berth, Command, Ledger};
use regrow_protocol::carry::Mode;
use regrow_protocol::message::Message;
use regrow_protocol::roster::{Machine, Proposal};
use regrow_protocol::{MachineId, Rank};
use rustc_hash::FxHashMap;
use std::rc::Rc;

/// A packet, as an [`Input`], with the numbers of its flow and its destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Flight {
    pub input: Id,
    pub flow: u16,
    pub to: u16,
}

pub struct Outcome {
    pub node: Id,
    pub answers: Vec<Flight>,
    pub others: Vec<Flight>,
    pub commands: Vec<Id>,
    pub claims: Id,
    pub read_freed: bool,
    pub halts: bool,
    /// Nothing changed, and nothing was said.
    pub is_idle: bool,
}

/// The consensus group, which is taken to be right: a ledger, and each roster so far as an [`Input`].
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Consensus {
    pub ledger: Ledger,
    pub rosters: Vec<(u64, Id)>,
}

pub struct Steps {
    pub scenario: Scenario,
    pub nodes: Table<Node>,
    pub inputs: Table<Input>,
    pub commands: Table<Command>,
    pub consensus: Table<Consensus>,
    pub promised: Table<Promised>,
    claims: Table<Claims>,
    flows: Table<Flow>,
    outcomes: FxHashMap<(Id, Id), Rc<Outcome>>,
    decisions: FxHashMap<(Id, Id), Id>,
    promises: FxHashMap<(Id, Id), Result<Id, Property>>,
}

pub fn machine_id(index: usize) -> MachineId {
    MachineId(index as u64 + 1)
}

pub fn index_of(machine: MachineId) -> usize {
    machine.0 as usize - 1
}

impl Steps {
    pub fn new(scenario: Scenario) -> Steps {
        Steps {
            scenario,
            nodes: Table::new(),
            inputs: Table::new(),
            commands: Table::new(),
            consensus: Table::new(),
            promised: Table::new(),
            claims: Table::new(),
            flows: Table::new(),
            outcomes: FxHashMap::default(),
            decisions: FxHashMap::default(),
            promises: FxHashMap::default(),
        }
    }

    /// The consensus group of a job that has just started, with each machine in a rack of its own.
    pub fn found(&mut self) -> Id {
        let ranks = self.scenario.programs.len() as Rank;
        let berth = |index: usize| {
            let name = format!("n{index}");
            let address = ([127, 0, 0, 1], index as u16).into();
            let machine = Machine {
                name: name.clone(),
                rack: name.clone(),
                address,
                pid: 0,
                platform: 0,
                size: Default::default(),
                lost: false,
            };
            let ranks = ranks.min(index as Rank)..ranks.min(index as Rank + 1);
            Berth { name, ranks, machine: Some((machine_id(index), machine)), voter: None }
        };
        let start = self.commands.id(Command::Start((0..self.scenario.machines).map(berth).collect()));
        let ledger = Ledger::new(self.scenario.k, true)
            .carrying(self.scenario.mode != Mode::Daemon)
            .storing(self.scenario.copies);
        let empty = self.consensus.id(Consensus { ledger, rosters: Vec::new() });
        self.decide(empty, start)
    }

    pub fn run(&mut self, node: Id, input: Id) -> Rc<Outcome> {
        if let Some(outcome) = self.outcomes.get(&(node, input)) {
            return outcome.clone();
        }
        let mut next = self.nodes[node].clone();
        let output = next.handle(&self.inputs[input], &self.scenario);
        let is_reply =
            |packet: &Packet| matches!(packet.message(), Some(Message::Awaited { .. } | Message::InVain(_)));
        let unanswered = match &self.inputs[input] {
            Input::Packet(packet) if packet.question().is_some() && !output.packets.iter().any(is_reply) => {
                Some(Packet::clone(packet))
            }
            _ => None,
        };
        let (answers, others): (Vec<_>, Vec<_>) = output.packets.into_iter().partition(
            |packet| matches!(&self.inputs[input], Input::Packet(request) if packet.answers(request)),
        );
        // A daemon reports a crash when it takes its rank to be talking nonsense, which none here does.
        let (halts, proposals): (Vec<_>, Vec<_>) = output
            .proposals
            .into_iter()
            .partition(|proposal| matches!(proposal, Proposal::Halt { .. } | Proposal::Crashed { .. }));
        let claims = self.claims.id(Claims::of(&next, output.durable));
        let next = self.nodes.id(next);
        let outcome = Rc::new(Outcome {
            node: next,
            is_idle: next == node && answers.is_empty() && others.is_empty(),
            answers: answers.into_iter().map(|packet| self.flight(packet)).collect(),
            // Clocks stand still, so a question that stays on its way stands for its repeats.
            others: others.into_iter().chain(unanswered).map(|packet| self.flight(packet)).collect(),
            commands: proposals.into_iter().map(|asked| self.commands.id(Command::Propose(asked))).collect(),
            claims,
            read_freed: output.read_freed,
            halts: !halts.is_empty(),
        });
        self.outcomes.insert((node, input), outcome.clone());
        outcome
    }

    pub fn decide(&mut self, consensus: Id, command: Id) -> Id {
        *self.decisions.entry((consensus, command)).or_insert_with(|| {
            let mut next = self.consensus[consensus].clone();
            next.ledger.apply(0, [&self.commands[command]]);
            let roster = next.ledger.roster();
            if next.rosters.last().is_none_or(|&(version, _)| version < roster.version) {
                next.rosters.push((roster.version, self.inputs.id(Input::Roster(roster.clone()))));
            }
            self.consensus.id(next)
        })
    }

    /// The rosters after `known` that a machine may hear of. Where checkpoints lean, those are the restarts and the latest.
    pub fn news(&self, consensus: Id, known: u64) -> impl Iterator<Item = Id> {
        let rosters = &self.consensus[consensus].rosters;
        let layout = |input| if let Input::Roster(roster) = &self.inputs[input] { roster.layout } else { 0 };
        let is_notable =
            move |at: usize| at + 1 == rosters.len() || layout(rosters[at].1) > layout(rosters[at - 1].1);
        let news = (1..rosters.len())
            .filter(move |&at| rosters[at].0 > known && (!self.scenario.leans || is_notable(at)));
        news.map(|at| rosters[at].1)
    }

    pub fn promise(&mut self, promised: Id, claims: Id) -> Result<Id, Property> {
        *self.promises.entry((promised, claims)).or_insert_with(|| {
            self.promised[promised].with(&self.claims[claims]).map(|next| self.promised.id(next))
        })
    }

    pub fn flight(&mut self, packet: Packet) -> Flight {
        let (flow, to) = (self.flows.id(packet.flow()) as u16, index_of(packet.to) as u16);
        Flight { input: self.inputs.id(Input::Packet(Box::new(packet))), flow, to }
    }

    pub fn packet(&self, flight: Flight) -> &Packet {
        let Input::Packet(packet) = &self.inputs[flight.input] else { unreachable!("only packets fly") };
        packet
    }
}
