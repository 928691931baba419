//! A simulated daemon: the driver around a real [`Machine`], with its ranks' processes and its vault.

mod archivist;
mod lanes;
mod link;
mod process;
mod relay;
mod vault;
mod world;

use crate::Bug;
use crate::checkers::Fact;
use crate::consensus::member::{self, Member};
use crate::env::{Env, Packet, trace};
use crate::network::Node;
pub use archivist::Archive;
pub use lanes::LaneSettings;
pub use lanes::carrying::CarrySettings;
use lanes::loggers::{self, Answering};
pub use process::{Process, State};
use regrow_protocol::machine::{Config, Consensus, Machine, Peer, TICK};
use regrow_protocol::message::{Message, Pressure};
use regrow_protocol::roster::{self, Proposal, Roster};
use regrow_protocol::{Destination, IncarnationId, MachineId, Mark, Rank, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
pub use vault::{Checkpoint, Vault};
use world::DaemonIo;

/// Just over the time after which a logger counts as late.
const NUDGE: Duration = Duration::from_millis(11);

#[derive(Debug)]
pub enum Event {
    Packet(Packet),
    Tick,
    /// Ends a round of handling.
    Flush,
    /// A flush for no other reason than that something waits for a logger.
    Nudge,
    /// The rank gets the processor, unless it has been given another turn since.
    Run {
        incarnation_id: IncarnationId,
        turn: u64,
    },
    /// The daemon looks at what the rank has done.
    Relay(IncarnationId),
    Lane(lanes::Event),
    LoggerLane(loggers::Event),
    Vault(vault::Event),
    Archive(archivist::Event),
    Roster(Arc<Roster>),
    NewConsole,
    Member(member::Event),
}

pub struct Daemon {
    pub machine: Machine,
    pub here: DaemonState,
    pub description: roster::Machine,
    /// The real control plane, unless consensus is modelled.
    pub member: Option<Box<Member>>,
    /// What has come while the machine was paused.
    pub backlog: Vec<Event>,
    will_flush: bool,
    will_nudge: bool,
}

/// All of a daemon that its `Machine` acts on.
pub struct DaemonState {
    pub id: MachineId,
    pub node: Node,
    /// How far this machine's clock is ahead of the simulator's.
    pub clock: Duration,
    roster: Arc<Roster>,
    pub processes: BTreeMap<Rank, Process>,
    pub vault: Vault,
    /// What is kept of the logs of ranks that have crashed here.
    kept_logs: BTreeMap<Rank, BTreeMap<Destination, link::Stream>>,
    /// What receivers have said that they got, for [`Bug::HideDivergence`] and [`Bug::TrustJoin`] to repeat.
    overheard: Vec<Mark>,
    answering: Answering,
    /// The parts that have come of each parcel of carried receipts, by its digest and length.
    parcels: BTreeMap<(u64, u64), BTreeMap<u64, Vec<u8>>>,
    marks: lanes::carrying::SharedMarks,
    /// The answers to its own gathers, each with its era.
    gathered: Vec<(u64, Vec<u8>)>,
    /// What it first answered to a gather of each machine's, for [`Bug::KeepOldAnswers`] to repeat.
    first_answers: BTreeMap<MachineId, Vec<u8>>,
}

impl Daemon {
    pub fn new(id: MachineId, node: Node, description: roster::Machine, env: &mut Env) -> Daemon {
        let scenario = &env.scenario;
        let config = Config {
            me: id,
            replicas: scenario.replicas,
            protected: scenario.protected,
            carries: scenario.carries(),
            checkpoint_every: scenario.checkpoint_every,
            archive_every: scenario.archive_every,
            copies: scenario.copies,
            wait_for_machines: scenario.wait_for_machines,
            limits: scenario.limits.clone(),
        };
        let clock = Duration::from_secs(1) + env.rng.up_to(scenario.clock_skew);
        let phase = env.rng.up_to(TICK);
        env.tell(node, phase, Event::Tick);
        let (processes, vault) = (BTreeMap::new(), Vault::default());
        Daemon {
            machine: Machine::new(config),
            here: DaemonState {
                id,
                node,
                clock,
                roster: Arc::default(),
                processes,
                vault,
                kept_logs: BTreeMap::new(),
                overheard: Vec::new(),
                answering: Answering::default(),
                parcels: BTreeMap::new(),
                marks: Default::default(),
                gathered: Vec::new(),
                first_answers: BTreeMap::new(),
            },
            description,
            member: None,
            backlog: Vec::new(),
            will_flush: false,
            will_nudge: false,
        }
    }

    pub fn handle(&mut self, event: Event, env: &mut Env) {
        match event {
            Event::Packet(packet) => self.receive(&packet, env),
            Event::Tick => {
                env.tell(self.here.node, TICK, Event::Tick);
                self.spill();
                self.open_logger_lanes(env);
                self.drive(env, |machine, now, world| machine.tick(now, world));
                return self.flush(env);
            }
            Event::Flush => {
                self.will_flush = false;
                return self.flush(env);
            }
            Event::Nudge => {
                self.will_nudge = false;
                return self.flush(env);
            }
            Event::Run { incarnation_id, turn } => {
                return self
                    .here
                    .process(incarnation_id)
                    .into_iter()
                    .for_each(|process| process.run(turn, env));
            }
            Event::Relay(incarnation_id) => self.relay(incarnation_id, env),
            Event::Lane(event @ (lanes::Event::Open(..) | lanes::Event::Close(..))) => {
                self.handle_lane(event, env)
            }
            // The daemon knows nothing of these, so they bring no flush about.
            Event::Lane(event) => return self.handle_lane(event, env),
            Event::LoggerLane(event) => return self.handle_logger_lane(event, env),
            Event::Archive(event) => self.handle_archive(event, env),
            Event::Vault(event) => self.handle_vault(event, env),
            Event::Roster(_) if env.uninformed == Some(self.here.node) => {
                env.tell(self.here.node, TICK, event)
            }
            Event::Roster(roster) => self.take_roster(roster, env),
            Event::NewConsole => {
                env.network.sites[self.here.node].console = Some(env.now);
                self.drive(env, |machine, now, world| machine.handle_new_console(now, world));
            }
            Event::Member(event) => {
                let member = self.member.as_mut().expect("the control plane is real");
                let Some(roster) = member.handle(event, env) else { return };
                self.take_roster(roster, env);
            }
        }
        if env.scenario.round.is_zero() {
            self.flush(env);
        } else if !std::mem::replace(&mut self.will_flush, true) {
            let delay = env.rng.up_to(env.scenario.round);
            env.tell(self.here.node, delay, Event::Flush);
        }
        if !self.will_nudge && self.machine.is_waiting() {
            self.will_nudge = true;
            env.tell(self.here.node, NUDGE, Event::Nudge);
        }
    }

    /// The daemon's last act, once the job has ended.
    pub fn leave(&mut self, env: &mut Env) {
        self.drive(env, |machine, now, world| machine.leave_output(now, world));
    }

    /// Moves all that the protocol lets it to the disk, for each log that is filling.
    fn spill(&mut self) {
        for (&rank, process) in &mut self.here.processes {
            if process.link.pressure() > Pressure::None && !self.machine.is_congested(rank) {
                process.link.streams.values_mut().for_each(|stream| stream.on_disk = stream.announced);
            }
        }
    }

    fn take_roster(&mut self, mut roster: Arc<Roster>, env: &mut Env) {
        if env.has(Bug::GatherForOwnOnly) {
            let own = roster.ranks.distinct().filter(|it| it.machine == self.here.id && it.recovering);
            let own = BTreeSet::from_iter(own.map(|it| it.sets[0].members.to_vec()));
            if !own.is_empty() {
                Arc::make_mut(&mut roster).unswept = Arc::new(own);
            }
        }
        trace!(env, "{:?} has roster {}", self.here.id, roster.version);
        if roster.version > self.here.roster.version {
            self.here.roster = roster.clone();
        }
        self.drive(env, |machine, now, world| {
            if world.env.has(Bug::RepairWithoutSweep) {
                world.propose(Proposal::Swept { era: roster.era });
            }
            machine.handle_roster(roster, now, world);
        });
    }

    fn receive(&mut self, packet: &Packet, env: &mut Env) {
        let Packet { from, to, sent, ref message, ref body } = *packet;
        if !env.network.lets_through(from, to, sent, &mut env.rng) {
            return;
        }
        trace!(env, "{:?} <- {from:?} {message:?} +{}", self.here.id, body.len());
        let logger = self.here.id;
        match *message {
            Message::Receipts { writer, span, at, .. } => {
                let range = at..at + body.len() as u64;
                env.observe(Fact::Handed {
                    logger,
                    incarnation_id: writer.incarnation_id,
                    base: span.base,
                    range,
                });
            }
            Message::Payload { from: sender, to: Destination::Rank(rank), .. } => {
                self.consider_lane(from, sender, rank, env);
            }
            Message::Ack(ref ack) if env.has(Bug::HideDivergence) => self.here.overheard.push(ack.received),
            Message::Ack(ref ack) if env.has(Bug::TrustJoin) && ack.by == Destination::Stdout => {
                self.here.overheard.extend([ack.received, ack.covered]);
            }
            Message::Seal { .. } if env.has(Bug::SkipSeal) => return self.answer_and_forget(packet, env),
            Message::Awaited { .. } | Message::AskEnd { .. } if env.has(Bug::SkipFence) => {
                return self.answer_and_forget(packet, env);
            }
            Message::Awaited { first, last, .. } if first.by.rank == last.source && first != last => {
                env.count("wait-for probes that came round");
            }
            _ => {}
        }
        let pooled = if let Message::Carried { .. } = message { self.machine.pooled_bytes() } else { 0 };
        self.drive(env, |machine, now, world| machine.handle_message(from, message, body, now, world));
        self.note_parcel(packet, pooled, env);
    }

    fn answer_and_forget(&mut self, Packet { from, message, body, .. }: &Packet, env: &mut Env) {
        self.drive(env, |machine, now, world| {
            machine.clone().handle_message(*from, message, body, now, world)
        });
    }

    fn flush(&mut self, env: &mut Env) {
        self.drive(env, |machine, now, world| machine.flush(now, world));
        self.review_logger_lanes(env);
        for (&rank, process) in &mut self.here.processes {
            if process.is_held_up && !self.machine.is_congested(rank) {
                process.is_held_up = false;
                process.call_daemon(env);
            }
        }
    }

    fn drive(&mut self, env: &mut Env, act: impl FnOnce(&mut Machine, Time, &mut DaemonIo)) {
        act(&mut self.machine, env.now + self.here.clock, &mut DaemonIo { here: &mut self.here, env });
    }
}

impl DaemonState {
    pub fn process(&mut self, incarnation_id: IncarnationId) -> Option<&mut Process> {
        self.processes
            .get_mut(&incarnation_id.rank)
            .filter(|process| process.incarnation_id == incarnation_id)
    }

    fn peer(&self) -> Peer {
        Peer::Machine(self.id)
    }
}
