//! A rank's real [`Carrier`] and [`Asks`], its ring, and what a machine has answered on logger lanes.

use crate::steps::{index_of, machine_id};
use crate::{Bug, Scenario};
use regrow_protocol::carry::{Carrier, Due, Entry, Holder, Malformed, Safe, Settings};
use regrow_protocol::lane::{Asks, Clearance, Gate};
use regrow_protocol::machine::{Assurance, RingState, Stretch};
use regrow_protocol::{IncarnationId, MachineId};
use std::ops::Range;

/// Their positions count them. Those that are freed are empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Records {
    pub all: Vec<Vec<u8>>,
    freed: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Carrying {
    pub carrier: Carrier,
    pub ring: Records,
    /// Its one logger lane, and the logger.
    pub asking: Option<(Asks<()>, MachineId)>,
}

impl Records {
    pub fn push(&mut self, record: &[u8]) -> Range<u64> {
        self.all.push(record.to_vec());
        self.kept().end - 1..self.kept().end
    }

    pub fn kept(&self) -> Range<u64> {
        self.freed..self.all.len() as u64
    }

    pub fn free(&mut self, end: u64) {
        self.freed = end;
        self.all[..end as usize].iter_mut().for_each(Vec::clear);
    }
}

pub fn stretch(entry: Result<Entry, Malformed>) -> Stretch {
    let Entry { origin, at, bytes, .. } = entry.expect("the protocol wrote it");
    Stretch { origin, start: at, receipts: bytes }
}

impl Carrying {
    pub fn new(own: IncarnationId, me: MachineId, scenario: &Scenario) -> Carrying {
        let settings = Settings {
            mode: scenario.mode,
            holder: Holder { machine: index_of(me) as u16, rack: index_of(me) as u32 },
            replicas: scenario.k as u32 - u32::from(scenario.bug == Some(Bug::CountTooFewHolders)),
            ..Settings::default()
        };
        let logger = scenario.logger.filter(|_| own == ASKER);
        Carrying {
            carrier: Carrier::new(own, scenario.programs.len() as u32, settings),
            ring: Records::default(),
            asking: logger.map(|logger| (Asks::new(1), machine_id(logger))),
        }
    }

    pub fn state(&self) -> RingState {
        RingState {
            safe: self.carrier.unsafe_from(),
            end: self.ring.kept().end,
            shared: self.carrier.shared(),
        }
    }

    pub fn assure(&mut self, assurance: Assurance) {
        self.carrier.follow(Safe { saved: assurance.saved, kept: assurance.safe });
        self.ring.free(assurance.freed);
    }

    /// What goes ahead of the next bytes of a stream, whose cursor moves on.
    pub fn frame(&mut self, cursor: &mut u64, cleared: Clearance) -> Vec<u8> {
        let own = self.carrier.stage_own(Due::Cleared(cleared)).expect("no bound is reached");
        if !own.is_empty() {
            let record = self.ring.push(own);
            self.carrier.keep_own(record);
        }
        let had = std::mem::replace(cursor, self.carrier.cursor());
        self.carrier.frame(had).expect("no bound is reached").to_vec()
    }

    pub fn keep(&mut self, frame: &[u8]) {
        let news = self.carrier.stage(frame).expect("a lane keeps its frames in order");
        if !news.is_empty() {
            let record = self.ring.push(news);
            self.carrier.keep(frame, record);
        }
    }

    /// The logger, number and frame of an ask for appends that need so much, if one is due.
    pub fn ask(
        &mut self,
        gate: &Gate,
        by_daemon: Clearance,
        needs: Clearance,
    ) -> Option<(MachineId, u64, Vec<u8>)> {
        let (asks, logger) = self.asking.as_mut()?;
        if gate.cleared(by_daemon).covers(needs) || asks.would_clear(needs) {
            return None;
        }
        let (number, frame) =
            asks.ask(gate, &mut self.carrier, by_daemon, |it| Some(self.ring.push(it)), ())?;
        Some((*logger, number, frame.to_vec()))
    }

    pub fn hear_answer(&mut self, number: u64, gate: &mut Gate) {
        if let Some((asks, _)) = &mut self.asking
            && asks.handle_answer(0, number)
        {
            while asks.settle(gate, &mut self.carrier).is_some() {}
        }
    }
}

/// The only incarnation that may have a logger lane.
pub const ASKER: IncarnationId = IncarnationId { rank: 0, incarnation: 0 };
