//! A rank and its sender log, cut down to what recovery must preserve.

use crate::Step;
use regrow_protocol::machine::{Manifest, RankEvent};
use regrow_protocol::rank::{Capture, Report};
use regrow_protocol::receipt::Receipt;
use regrow_protocol::{Destination, Incarnation, Life, Mark, ORIGIN, Rank};

/// What a receipt records: the incarnation that first made it.
pub type Choice = Incarnation;

/// What a capture holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Memory {
    pub step: usize,
    pub choices: Vec<Choice>,
    /// The whole stream to the peer, freed or not.
    pub sent: Vec<u8>,
    /// The whole stream from the peer, and how much of it the program has used.
    pub arrived: Vec<u8>,
    used: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Checkpoint {
    pub manifest: Manifest,
    pub memory: Memory,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Process {
    pub life: Life,
    pub memory: Memory,
    /// The step that it started at, and all the choices that recovery gave it.
    pub restored_at: usize,
    pub inherited: Vec<Choice>,
    /// How much of `memory.sent` is no longer in the sender log.
    pub freed: usize,
    pub is_capture_wanted: bool,
}

/// The index of a position in its stream.
pub fn offset(position: u64) -> usize {
    (position - ORIGIN) as usize
}

impl Process {
    pub fn start(life: Life, checkpoint: Option<&Checkpoint>, script: &[u8]) -> Process {
        let memory = checkpoint.map(|checkpoint| checkpoint.memory.clone()).unwrap_or_default();
        let to_replay = Receipt::all(script).map(|(receipt, _)| match receipt {
            Receipt::Delivery { source, .. } => source,
            other => panic!("no rank made {other:?}"),
        });
        let tail = checkpoint.and_then(|checkpoint| checkpoint.manifest.tails.first());
        Process {
            life,
            restored_at: memory.step,
            inherited: memory.choices.iter().copied().chain(to_replay).collect(),
            freed: tail.map_or(0, |tail| offset(tail.base.position)),
            is_capture_wanted: false,
            memory,
        }
    }

    pub fn peer(&self) -> Rank {
        1 - self.life.rank
    }

    /// Every choice, including those that it has yet to replay.
    pub fn history(&self) -> &[Choice] {
        if self.is_replaying() { &self.inherited } else { &self.memory.choices }
    }

    pub fn is_replaying(&self) -> bool {
        self.memory.choices.len() < self.inherited.len()
    }

    /// Takes the next step if it can, and returns what the daemon has to hear of it.
    pub fn step(&mut self, program: &[Step]) -> Option<RankEvent> {
        let event = match *program.get(self.memory.step)? {
            Step::Choose => self.choose(),
            Step::Receive if self.memory.used == self.memory.arrived.len() => return None,
            Step::Receive => {
                self.memory.used += 1;
                self.choose()
            }
            Step::Send => {
                let digest = self.memory.choices.iter().fold(0, |digest, choice| digest * 5 + choice);
                self.memory.sent.push(digest as u8);
                Some(RankEvent::Appended { to: Destination::Rank(self.peer()), len: 1 })
            }
            Step::Checkpoint if self.is_replaying() => None,
            Step::Checkpoint if !self.is_capture_wanted => return None,
            Step::Checkpoint => Some(self.capture()),
        };
        self.memory.step += 1;
        event
    }

    fn choose(&mut self) -> Option<RankEvent> {
        let replayed = self.inherited.get(self.memory.choices.len()).copied();
        let source = replayed.unwrap_or(self.life.incarnation);
        self.memory.choices.push(source);
        let receipt = Receipt::Delivery { source, sequence: 0, receive: 0 };
        replayed.is_none().then_some(RankEvent::Report(Report::Receipt(receipt)))
    }

    fn capture(&mut self) -> RankEvent {
        self.is_capture_wanted = false;
        let Memory { arrived, choices, .. } = &self.memory;
        let taken = Vec::from_iter((!arrived.is_empty()).then(|| (self.peer(), Mark::START.after(arrived))));
        let capture = Capture { taken, unreplayed: 0, deliveries: choices.len() as u64 };
        RankEvent::Captured { capture, image_len: 1 }
    }
}
