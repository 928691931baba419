//! A rank's ends of its lanes: the real [`Gate`], [`Backlog`] and [`Merger`], and the memory that it shares with its daemon.
//!
//! Each access to that memory is a step by itself, so the daemon may act between any two.

use crate::carrying::Carrying;
use crate::engine::Inbox;
use crate::process::{MOST_RANKS, Process, offset, peer_of};
use crate::{Bug, Scenario};
use regrow_protocol::carry::Mode;
use regrow_protocol::lane::{Backlog, Clearance, Fit, Gate, Merger, Passage, Piece};
use regrow_protocol::machine::{OutletState, RankEvent};
use regrow_protocol::message::Ack;
use regrow_protocol::{Incarnation, IncarnationId, MachineId, Mark, ORIGIN, Rank};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

/// What a rank with lanes does sooner or later, besides running its program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Duty {
    /// Claims the next cleared piece for this receiver.
    Claim(Rank),
    /// Ships what it has claimed, whether or not the outlet is still open.
    Ship,
    TakeFromInbox,
    /// Asks its logger for what is held.
    Ask,
    /// Its daemon reads the oldest of its events.
    BeHeard,
}

/// What a driver may do at any moment, or never.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Whim {
    OpenOutlet(IncarnationId, MachineId),
    OpenInlet(IncarnationId),
    CloseOutlet(Rank),
    CloseInlet(Rank),
    /// The rank leaves its backlog for this receiver to the daemon.
    Forget(Rank),
    /// The rank is so slow that its daemon takes over.
    Dawdle,
}

/// Some bytes on a lane.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct LanePiece {
    pub from: IncarnationId,
    pub to: IncarnationId,
    /// The carried receipts that go ahead of it.
    pub frame: Vec<u8>,
    pub at: u64,
    pub bytes: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Outlet {
    to: IncarnationId,
    machine: MachineId,
    claimed: u64,
    shipped: u64,
    /// How far the daemon has shipped since it was opened.
    skip_to: u64,
    cursor: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Inlet {
    pub from: IncarnationId,
    pub committed: Option<Mark>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Ends {
    /// Only a rank that is the source of a lane has one.
    gate: Option<Gate>,
    pub cleared: Clearance,
    pub carrying: Option<Carrying>,
    /// By receiver, each with the position at which it began.
    backlogs: BTreeMap<Rank, (u64, Backlog<()>)>,
    written: [u64; MOST_RANKS],
    pub outlets: BTreeMap<Rank, Outlet>,
    claim: Option<(IncarnationId, MachineId, Range<u64>, Vec<u8>)>,
    /// Events that the daemon has yet to read.
    pub unread: VecDeque<RankEvent>,
    merger: Merger,
    pub inlets: BTreeMap<Rank, Inlet>,
    /// What the daemon has delivered and the merger has yet to see.
    inbox: Inbox,
    /// By source: how far the rank has taken from each incarnation's lane, and the first that each was told.
    taken: BTreeMap<IncarnationId, u64>,
    told: BTreeMap<Rank, (Incarnation, u64)>,
}

impl Ends {
    pub fn new(id: IncarnationId, me: MachineId, written: [u64; MOST_RANKS], scenario: &Scenario) -> Ends {
        let receivers = scenario.lanes.iter().filter(|&&(from, _)| from == id.rank);
        let backlogs: BTreeMap<_, _> =
            receivers.map(|&(_, to)| (to, (written[to as usize], Backlog::default()))).collect();
        Ends {
            gate: (!backlogs.is_empty()).then(|| Gate::new(id.incarnation)),
            cleared: Clearance::default(),
            backlogs,
            carrying: (scenario.mode != Mode::Daemon).then(|| Carrying::new(id, me, scenario)),
            written,
            outlets: BTreeMap::new(),
            claim: None,
            unread: VecDeque::new(),
            merger: Merger::new(scenario.programs.len() as Rank),
            inlets: BTreeMap::new(),
            inbox: Inbox::new(),
            taken: BTreeMap::new(),
            told: BTreeMap::new(),
        }
    }

    /// Passes what a step has done through the gate, and queues it for the daemon.
    pub fn note(&mut self, event: RankEvent) {
        match (&event, &mut self.gate) {
            (RankEvent::Report(report), gate) => {
                self.merger.note_report(report);
                self.carrying.iter_mut().for_each(|it| it.carrier.note_report(report));
                gate.iter_mut().for_each(|gate| gate.note_report(report));
            }
            (RankEvent::Captured { .. }, Some(gate)) => gate.note_capture(),
            (&RankEvent::Appended { to, len }, Some(gate)) => {
                let to = peer_of(to);
                let has_lane = self.backlogs.contains_key(&(to as Rank));
                gate.note_passage(if has_lane { Passage::Lane } else { Passage::Daemon });
                let (hold, needs) = gate.before_append(to as Rank);
                self.carrying.iter_mut().for_each(|it| it.carrier.note_append(needs));
                self.unread.extend(hold.map(RankEvent::Report));
                if let Some((_, backlog)) = self.backlogs.get_mut(&(to as Rank)) {
                    backlog.pieces.push_back(Piece { at: self.written[to], len, needs, place: () });
                }
                self.written[to] += len;
            }
            _ => {}
        }
        self.unread.push_back(event);
    }

    /// The events that the daemon reads at once. It falls behind only where the rank could ship ahead of it, and a
    /// capture waits for it.
    pub fn heard_at_once(&mut self, was_behind: bool) -> Vec<RankEvent> {
        let is_captured = matches!(self.unread.back(), Some(RankEvent::Captured { .. }));
        let is_prompt = is_captured || self.outlets.is_empty() && !was_behind;
        if is_prompt { self.unread.drain(..).collect() } else { Vec::new() }
    }

    /// Those that it may be able to do now.
    pub fn duties(&self) -> impl Iterator<Item = Duty> {
        let others = [
            self.claim.is_some().then_some(Duty::Ship),
            self.carrying.as_ref().is_some_and(|it| it.asking.is_some()).then_some(Duty::Ask),
            (!self.inbox.is_empty()).then_some(Duty::TakeFromInbox),
            (!self.unread.is_empty()).then_some(Duty::BeHeard),
        ];
        self.outlets.keys().map(|&to| Duty::Claim(to)).chain(others.into_iter().flatten())
    }

    pub fn open_outlet(&mut self, to: IncarnationId, machine: MachineId, from: u64) {
        self.outlets
            .insert(to.rank, Outlet { to, machine, claimed: from, shipped: from, skip_to: from, cursor: 0 });
    }

    pub fn outlet(&self, to: Rank) -> OutletState {
        let Outlet { claimed, shipped, .. } = self.outlets[&to];
        OutletState { claimed, shipped, kept_from: self.backlogs[&to].0 }
    }

    /// The daemon has shipped this far.
    pub fn skip(&mut self, to: Rank, end: u64) {
        self.outlets.get_mut(&to).into_iter().for_each(|outlet| outlet.skip_to = outlet.skip_to.max(end));
    }

    /// Says whether there was anything left to ship.
    pub fn forget(&mut self, to: Rank) -> bool {
        let (written, outlet) = (self.written[to as usize], &self.outlets[&to]);
        let is_worthwhile = written > outlet.claimed.max(outlet.skip_to).max(self.backlogs[&to].0);
        if is_worthwhile {
            self.backlogs.insert(to, (written, Backlog::default()));
        }
        is_worthwhile
    }

    pub fn claim(&mut self, to: Rank, bug: Option<Bug>) {
        let (Some(outlet), None) = (self.outlets.get_mut(&to), &self.claim) else { return };
        let cleared = self.gate.as_ref().expect("a source has a gate").cleared(self.cleared);
        let cleared = match bug {
            Some(Bug::ShipUncleared) => Clearance { holds: u64::MAX, ..cleared },
            Some(Bug::ShipBeforeForecastIsSaved) => Clearance { forecasts: u64::MAX, ..cleared },
            _ => cleared,
        };
        let sent = outlet.claimed.max(outlet.skip_to);
        // Merely dropping what has been sent would make a state that differs in nothing else.
        let (_, kept) = self.backlogs.get_mut(&to).expect("an outlet has its backlog");
        let mut backlog = kept.clone();
        if let Some(piece) = backlog.next(sent, cleared) {
            outlet.claimed = piece.at + piece.len;
            let frame =
                self.carrying.as_mut().map_or_else(Vec::new, |it| it.frame(&mut outlet.cursor, cleared));
            self.claim = Some((outlet.to, outlet.machine, sent..outlet.claimed, frame));
            *kept = backlog;
        }
    }

    pub fn ask(&mut self) -> Option<(MachineId, u64, Vec<u8>)> {
        let needs = self.backlogs[self.outlets.keys().next()?].1.pieces.back()?.needs;
        self.carrying.as_mut()?.ask(self.gate.as_ref()?, self.cleared, needs)
    }

    pub fn hear_answer(&mut self, number: u64) {
        if let (Some(carrying), Some(gate)) = (&mut self.carrying, &mut self.gate) {
            carrying.hear_answer(number, gate);
        }
    }

    pub fn note_ack(&mut self, ack: &Ack) {
        let told = (ack.of.incarnation, ack.received.position);
        if told.0 > self.told.get(&ack.of.rank).map_or(0, |&(incarnation, _)| incarnation) {
            self.told.insert(ack.of.rank, told);
        }
    }

    /// Whether each source's newest incarnation was told of all that its predecessors' lanes have brought.
    pub fn has_told_all(&self) -> bool {
        self.taken.iter().all(|(from, &taken)| {
            self.told.get(&from.rank).is_none_or(|&(to, told)| to <= from.incarnation || taken <= told)
        })
    }
}

impl Process {
    pub fn ends(&mut self) -> &mut Ends {
        self.ends.as_mut().expect("the scenario has lanes")
    }

    /// Puts a piece in the inbox. It lingers there only where a lane could overtake it.
    pub fn put_in_inbox(&mut self, source: Rank, bytes: &[u8], end: Mark) {
        let Some(ends) = &mut self.ends else { return self.deliver(source, bytes, end) };
        let piece = (source, bytes.to_vec(), end);
        if !ends.inbox.contains(&piece) {
            ends.inbox.push_back(piece);
        }
        if ends.inbox.len() == 1 && !ends.inlets.contains_key(&source) {
            self.take_from_inbox();
        }
    }

    pub fn take_from_inbox(&mut self) {
        let Some((source, bytes, end)) = self.ends().inbox.pop_front() else { return };
        if let Some(fresh) = self.ends().merger.trim(source, &bytes, end) {
            self.deliver(source, fresh, end);
        }
    }

    /// The daemon does not wait for a claim before it frees bytes, so the rank may ship rubbish in their place.
    pub fn ship(&mut self) -> Option<(MachineId, LanePiece)> {
        let (to, machine, range, frame) = self.ends().claim.take()?;
        let peer = to.rank as usize;
        if let Some(outlet) = self.ends().outlets.get_mut(&to.rank)
            && (outlet.to, outlet.claimed) == (to, range.end)
        {
            outlet.shipped = range.end;
        }
        self.note_shipped(peer, range.end);
        let byte = |index| if index < self.freed[peer] { u8::MAX } else { self.memory.sent[peer][index] };
        let bytes = (offset(range.start)..offset(range.end)).map(byte).collect();
        Some((machine, LanePiece { from: self.incarnation_id, to, frame, at: range.start, bytes }))
    }

    /// Commits and takes a piece, if it is the next and its inlet is open. Otherwise nothing changes.
    pub fn take_from_lane(&mut self, piece: &LanePiece) {
        let source = piece.from.rank;
        let Ends { inlets, merger, taken, carrying, .. } = self.ends();
        let Some(inlet) = inlets.get_mut(&source).filter(|inlet| inlet.from == piece.from) else { return };
        let fit = merger.fit(source, piece.at, &piece.bytes);
        if fit != Fit::Early && !piece.frame.is_empty() {
            carrying.as_mut().expect("the scenario carries").keep(&piece.frame);
        }
        if let Fit::Next(fresh, end) = fit {
            inlet.committed = Some(end);
            merger.advance(source, end);
            taken.insert(piece.from, end.position);
            self.deliver(source, fresh, end);
        }
    }

    /// Whether it could still take a piece that it cannot take now.
    pub fn may_take(&self, piece: &LanePiece, may_open: bool) -> bool {
        let inlet = self.ends.as_ref().and_then(|ends| ends.inlets.get(&piece.from.rank));
        let arrived = ORIGIN + self.memory.arrived[piece.from.rank as usize].len() as u64;
        self.incarnation_id == piece.to
            && (may_open || inlet.is_some_and(|inlet| inlet.from == piece.from))
            && arrived < piece.at + piece.bytes.len() as u64
    }
}
