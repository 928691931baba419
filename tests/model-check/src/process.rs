//! A rank and its sender log, cut down to what recovery must preserve.

use crate::engine::{Driver, Inbox, Link};
use crate::lanes::Ends;
use crate::{Scenario, Step};
use regrow_protocol::machine::{Manifest, RankEvent};
use regrow_protocol::rank::{Capture, Report, Stall};
use regrow_protocol::receipt::Receipt;
use regrow_protocol::{Destination, Incarnation, IncarnationId, MachineId, Mark, ORIGIN, Rank};

/// What a receipt records: the incarnation that first made it.
pub type Choice = Incarnation;

pub const MOST_RANKS: usize = 3;

/// By peer.
pub type Streams = [Vec<u8>; MOST_RANKS];

/// What a capture holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Memory {
    pub step: usize,
    pub choices: Vec<Choice>,
    /// The whole stream to each peer, freed or not.
    pub sent: Streams,
    /// The whole stream from each peer, and how much of it a program without an engine has used.
    pub arrived: Streams,
    used: usize,
    awaited: u8,
    pub driver: Option<Box<Driver>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Checkpoint {
    pub manifest: Manifest,
    pub memory: Memory,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Process {
    pub incarnation_id: IncarnationId,
    pub memory: Memory,
    /// The step that it started at, and all the choices that recovery gave it.
    pub restored_at: usize,
    pub inherited: Vec<Choice>,
    /// How much of `memory.sent` is no longer in the sender log.
    pub freed: [usize; MOST_RANKS],
    /// For a rank with an engine: what it has yet to take, how much it has shipped, and how much it had
    /// sent when it broke new ground.
    inbox: Inbox,
    pub shipped: [usize; MOST_RANKS],
    pub ground: Option<[usize; MOST_RANKS]>,
    pub is_capture_wanted: bool,
    /// In a scenario with lanes.
    pub ends: Option<Box<Ends>>,
}

/// The index of a position in its stream.
pub fn offset(position: u64) -> usize {
    (position - ORIGIN) as usize
}

pub fn peer_of(stream: Destination) -> usize {
    let Destination::Rank(rank) = stream else { unreachable!("no rank prints") };
    rank as usize
}

impl Process {
    pub fn start(
        incarnation_id: IncarnationId,
        me: MachineId,
        checkpoint: Option<&Checkpoint>,
        mut script: &[u8],
        scenario: &Scenario,
    ) -> Process {
        let mut memory = checkpoint.map(|checkpoint| checkpoint.memory.clone()).unwrap_or_default();
        if scenario.programs[incarnation_id.rank as usize].last() == Some(&Step::Finish) {
            let driver = memory.driver.get_or_insert_with(|| Box::new(Driver::new(scenario.programs.len())));
            driver.script =
                Some(std::mem::take(&mut script).to_vec()).filter(|_| incarnation_id.incarnation > 0);
        }
        let own = Receipt::all(script).filter(|(receipt, _)| !matches!(receipt, Receipt::Receiver(_)));
        let to_replay = own.map(|(receipt, _)| match receipt {
            Receipt::Delivery { source, .. } => source,
            other => panic!("no rank made {other:?}"),
        });
        let mut freed = [0; MOST_RANKS];
        for tail in checkpoint.iter().flat_map(|checkpoint| &checkpoint.manifest.tails) {
            freed[peer_of(tail.stream)] = offset(tail.base.position);
        }
        let written = memory.sent.each_ref().map(|sent| ORIGIN + sent.len() as u64);
        Process {
            incarnation_id,
            ends: (!scenario.lanes.is_empty())
                .then(|| Box::new(Ends::new(incarnation_id, me, written, scenario))),
            restored_at: memory.step,
            inherited: memory.choices.iter().copied().chain(to_replay).collect(),
            freed,
            inbox: Inbox::new(),
            shipped: [0; MOST_RANKS],
            ground: None,
            is_capture_wanted: false,
            memory,
        }
    }

    pub fn peer(&self) -> Rank {
        Rank::from(self.incarnation_id.rank == 0)
    }

    /// Every choice, including those that it has yet to replay.
    pub fn history(&self) -> &[Choice] {
        if self.is_replaying_receipts() { &self.inherited } else { &self.memory.choices }
    }

    pub fn is_replaying_receipts(&self) -> bool {
        self.memory.choices.len() < self.inherited.len()
    }

    pub fn deliver(&mut self, source: Rank, bytes: &[u8], end: Mark) {
        self.memory.arrived[source as usize].extend(bytes);
        let piece = (source, bytes.to_vec(), end);
        // A verdict may come any number of times.
        if self.memory.driver.is_some() && !self.inbox.contains(&piece) {
            self.inbox.push_back(piece);
        }
    }

    pub fn note_shipped(&mut self, peer: usize, end: u64) {
        if self.memory.driver.is_some() {
            self.shipped[peer] = offset(end).max(self.shipped[peer]);
        }
    }

    /// Takes the next step if it can, and returns what the daemon hears of at once.
    pub fn step(&mut self, scenario: &Scenario) -> Vec<RankEvent> {
        let was_on_old_ground =
            self.incarnation_id.incarnation > 0 && self.memory.choices.len() <= self.inherited.len();
        let events = self.step_program(scenario);
        let Some(ends) = &mut self.ends else { return events };
        let was_behind = !ends.unread.is_empty();
        // Without an engine to say so, new ground begins at the first choice that was not inherited.
        if was_on_old_ground && self.memory.choices.len() > self.inherited.len() {
            ends.note(RankEvent::Report(Report::NewGround));
        }
        events.into_iter().for_each(|event| ends.note(event));
        ends.heard_at_once(was_behind)
    }

    fn step_program(&mut self, scenario: &Scenario) -> Vec<RankEvent> {
        let program = scenario.programs[self.incarnation_id.rank as usize];
        let Memory { driver: Some(driver), sent, step: next, .. } = &mut self.memory else {
            return Vec::from_iter(
                self.step_without_engine(program, scenario.leans && self.incarnation_id.incarnation > 0),
            );
        };
        let mut link = Link { inbox: &mut self.inbox, sent, events: Vec::new(), ground: &mut self.ground };
        while let Some(&step) = program.get(*next) {
            if step == Step::Checkpoint && !std::mem::take(&mut self.is_capture_wanted) {
                *next += 1;
                continue;
            }
            match driver.step(
                step,
                scenario.forecasts(self.incarnation_id.rank),
                self.incarnation_id.incarnation,
                &mut link,
            ) {
                Ok(()) => *next += 1,
                Err(Stall::Pending) => break,
                Err(Stall::Diverged(how)) => return vec![RankEvent::Halt(how.into())],
                Err(stall) => return vec![RankEvent::Halt(stall.reason())],
            }
            // Nothing can tell a step that the daemon does not hear of from the start of the next.
            if !link.events.is_empty() {
                break;
            }
        }
        link.events
    }

    fn step_without_engine(&mut self, program: &[Step], is_owed: bool) -> Option<RankEvent> {
        let peer = self.peer() as usize;
        let Some(&step) = program.get(self.memory.step) else {
            // In place of the last checkpoint of a rank that has exited, which its repair may need.
            return (is_owed && self.is_capture_wanted).then(|| self.capture());
        };
        let event = match step {
            Step::Choose => self.choose(Report::Receipt),
            Step::Observe => self.choose(Report::Carried),
            Step::Await(source) => {
                let byte = *self.memory.arrived[source as usize].get(self.memory.used)?;
                self.memory.awaited = self.memory.awaited.wrapping_mul(7).wrapping_add(byte);
                self.memory.used += 1;
                None
            }
            Step::Receive if self.memory.used == self.memory.arrived[peer].len() => return None,
            Step::Receive => {
                self.memory.used += 1;
                self.choose(Report::Receipt)
            }
            Step::Send => Some(self.send(self.peer())),
            Step::Tell(to) => Some(self.send(to)),
            Step::Checkpoint if self.is_replaying_receipts() => None,
            Step::Checkpoint if !self.is_capture_wanted => return None,
            Step::CheckpointIfAsked if self.is_replaying_receipts() || !self.is_capture_wanted => None,
            Step::Checkpoint | Step::CheckpointIfAsked => Some(self.capture()),
            step => unreachable!("{step:?} needs an engine"),
        };
        self.memory.step += 1;
        event
    }

    fn send(&mut self, to: Rank) -> RankEvent {
        let sent = &mut self.memory.sent[to as usize];
        let digest =
            self.memory.choices.iter().fold(sent.len() as Choice, |digest, choice| digest * 5 + choice);
        sent.push((digest as u8).wrapping_add(self.memory.awaited));
        RankEvent::Appended { to: Destination::Rank(to), len: 1 }
    }

    fn choose(&mut self, report: fn(Receipt) -> Report) -> Option<RankEvent> {
        let replayed = self.inherited.get(self.memory.choices.len()).copied();
        let source = replayed.unwrap_or(self.incarnation_id.incarnation);
        self.memory.choices.push(source);
        let receipt = Receipt::Delivery { source, sequence: 0, receive: 0 };
        replayed.is_none().then_some(RankEvent::Report(report(receipt)))
    }

    fn capture(&mut self) -> RankEvent {
        self.is_capture_wanted = false;
        let (arrived, choices) = (&self.memory.arrived[self.peer() as usize], &self.memory.choices);
        let taken = Vec::from_iter((!arrived.is_empty()).then(|| (self.peer(), Mark::START.after(arrived))));
        let capture = Capture { taken, unreplayed: 0, deliveries: choices.len() as u64 };
        RankEvent::Captured { capture, image_len: 1 }
    }
}
