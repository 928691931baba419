//! What every part of the simulation shares: time, chance, the agenda, the network and the checkers.

use crate::agenda::Agenda;
use crate::checkers::{Checkers, Fact};
use crate::meter::Meter;
use crate::network::{Network, Node, end, node};
use crate::rng::Rng;
use crate::{Bug, Moment, Scenario, consensus, console, daemon, faults};
use regrow_protocol::machine::Peer;
use regrow_protocol::message::Message;
use regrow_protocol::{CheckpointId, IncarnationId, Rank, Time};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

#[derive(Debug)]
pub enum Event {
    /// It waits while the machine is paused, and is dropped if the machine is dead.
    Daemon(Node, daemon::Event),
    Console(console::Event),
    Consensus(consensus::Event),
    Faults(faults::Event),
    /// Time to see whether the job is stuck, or has come to rest.
    Inspection,
    /// The user runs `regrow stop`.
    Stop,
}

#[derive(Clone, Debug)]
pub struct Packet {
    pub from: Peer,
    pub to: Peer,
    pub sent: Time,
    pub message: Message,
    pub body: Vec<u8>,
}

/// Says which packets a story keeps from arriving.
pub type Censor = Box<dyn Fn(Peer, Peer, &Message) -> bool>;

pub struct Env {
    pub scenario: Scenario,
    pub now: Time,
    pub rng: Rng,
    pub agenda: Agenda<Event>,
    pub network: Network,
    pub checkers: Checkers,
    pub meter: Option<Meter>,
    pub censor: Option<Censor>,
    /// A machine that a story keeps from hearing of rosters.
    pub uninformed: Option<Node>,
    /// A rank whose daemon a story keeps from reading its events.
    pub neglected: Option<IncarnationId>,
    /// The moment that the next fault is waiting for, and how many more of them to let pass.
    pub ambush: Option<(Moment, usize)>,
    /// Where each incarnation has run.
    pub homes: BTreeMap<IncarnationId, Node>,
    pub fails_next_start: bool,
    /// Whether lingering ranks may exit.
    pub may_finish: bool,
    /// A story is waiting for something, so ranks linger even if the job has been at rest.
    pub is_held: bool,
    /// In a job that is archived: every checkpoint that has reached a vault.
    pub stored: BTreeMap<CheckpointId, Rc<daemon::Checkpoint>>,
    pub archives: BTreeMap<u64, daemon::Archive>,
    /// How often each noteworthy thing has happened.
    pub tally: BTreeMap<&'static str, u64>,
}

/// Prints a line of the trace, if one was asked for.
macro_rules! trace {
    ($env:expr, $($line:tt)*) => {
        if $env.scenario.trace {
            println!("{:>11.6} {}", $env.now.as_secs_f64(), format_args!($($line)*));
        }
    };
}
pub(crate) use trace;

impl Env {
    pub fn new(scenario: Scenario) -> Env {
        Env {
            now: Time::ZERO,
            rng: Rng::new(!scenario.seed),
            agenda: Agenda::new(),
            network: Network::new(&scenario),
            checkers: Checkers::new(&scenario),
            meter: None,
            censor: None,
            uninformed: None,
            neglected: None,
            ambush: None,
            homes: BTreeMap::new(),
            fails_next_start: false,
            may_finish: false,
            is_held: false,
            stored: BTreeMap::new(),
            archives: BTreeMap::new(),
            tally: BTreeMap::new(),
            scenario,
        }
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        self.agenda.push(self.now + delay, event);
    }

    pub fn tell(&mut self, node: Node, delay: Duration, event: daemon::Event) {
        self.after(delay, Event::Daemon(node, event));
    }

    pub fn has(&self, bug: Bug) -> bool {
        self.scenario.bug == Some(bug)
    }

    pub fn count(&mut self, what: &'static str) {
        *self.tally.entry(what).or_default() += 1;
    }

    pub fn observe(&mut self, fact: Fact) {
        trace!(self, "    {fact:?}");
        self.checkers.observe(self.now, &fact);
    }

    /// Notes a delicate moment, at which a fault may be waiting to strike.
    pub fn reach(&mut self, moment: Moment, node: Node, rank: Rank) {
        match &mut self.ambush {
            Some((awaited, 0)) if *awaited == moment => {
                self.ambush = None;
                let delay = if self.rng.one_in(2) { Duration::ZERO } else { self.rng.micros(1, 3000) };
                self.after(delay, Event::Faults(faults::Event::Strike(Some((node, rank)))));
            }
            Some((awaited, to_pass)) if *awaited == moment => *to_pass -= 1,
            _ => {}
        }
    }

    /// Sends a message of the data path.
    pub fn transmit(&mut self, from: Peer, to: Peer, message: Message, body: Vec<u8>) {
        let mut packet = Packet { from, to, sent: self.now, message, body };
        if let Some(forged) = self.scenario.bug.and_then(|bug| bug.tamper(&mut packet)) {
            self.arrive(self.now, forged);
        }
        if let Some(meter) = &mut self.meter {
            meter.count_packet(&packet);
        }
        let site = end(from).map(|from| &self.network.sites[from]);
        let is_lost = site.is_some_and(|site| match &packet.message {
            Message::Receipts { .. } | Message::Carried { .. } => {
                from != to && self.now < site.loses_batches_until
            }
            Message::Durability(regrow_protocol::durability::Message::Pledge { pledge, .. }) => {
                pledge.is_certified && self.now < site.loses_certificates_until
            }
            _ => false,
        });
        if is_lost || self.censor.as_ref().is_some_and(|censor| censor(from, to, &packet.message)) {
            return;
        }
        let [first, repeat] = self.network.arrivals(from, to, self.now, &mut self.rng);
        if let Some(at) = repeat {
            self.arrive(at, packet.clone());
        }
        if let Some(at) = first {
            self.arrive(at, packet);
        }
    }

    /// How long a checkpoint of this size takes from one machine to another's disk or memory.
    pub fn carry(&mut self, from: Node, to: Node, bytes: u64) -> Duration {
        let delay = self.rng.up_to(self.scenario.transfer);
        if from == to {
            return delay;
        }
        if let Some(meter) = &mut self.meter {
            meter.count_checkpoint(from, to, bytes);
        }
        delay + self.network.carry(from, to, bytes, self.now, &mut self.rng)
    }

    fn arrive(&mut self, at: Time, packet: Packet) {
        let event = match packet.to {
            Peer::Machine(id) => Event::Daemon(node(id), daemon::Event::Packet(packet)),
            Peer::Console => Event::Console(console::Event::Packet(packet)),
        };
        self.agenda.push(at, event);
    }
}
