//! A rank's real [`Carrier`], and the ring that it shares with its daemon.

use crate::checkers::Fact;
use crate::daemon::world::{DaemonIo, hosted};
use crate::daemon::{Daemon, DaemonState};
use crate::env::{Env, Packet};
use crate::rng::Rng;
use crate::workload::Entry as Diary;
use crate::{Bug, Scenario};
use regrow_protocol::IncarnationId;
use regrow_protocol::Rank;
use regrow_protocol::carry::{Bounds, Carrier, Due, Entry, Mode, Safe, Settings};
use regrow_protocol::lane::Clearance;
use regrow_protocol::machine::{Assurance, RingState, Rings, Stretch};
use regrow_protocol::message::Message;
use regrow_protocol::roster::Roster;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

/// How the receipts of one run become safe.
#[derive(Clone, Copy, Debug)]
pub struct CarrySettings {
    pub mode: Mode,
    pub bounds: Bounds,
    /// The size of each rank's ring.
    pub ring: u64,
    pub has_logger_lanes: bool,
}

impl CarrySettings {
    /// Those of a real job.
    pub fn roomy(mode: Mode) -> CarrySettings {
        CarrySettings {
            mode,
            bounds: Bounds::default(),
            ring: 32 << 20,
            has_logger_lanes: mode != Mode::Daemon,
        }
    }

    pub(crate) fn draw(rng: &mut Rng, mode: Mode) -> CarrySettings {
        let roomy = CarrySettings::roomy(mode);
        let has_logger_lanes = mode == Mode::Loggers || mode == Mode::Carry && rng.one_in(2);
        let mut bound = |most, usual| if rng.one_in(5) { rng.scale(16, most) as u64 } else { usual };
        let bounds = Bounds { own: bound(256, roomy.bounds.own), frame: bound(1024, roomy.bounds.frame) };
        CarrySettings { mode, bounds, ring: bound(8192, roomy.ring), has_logger_lanes }
    }
}

impl Scenario {
    pub(crate) fn carries(&self) -> bool {
        self.protected && self.carrying.mode != Mode::Daemon
    }
}

/// The safe marks that the ranks of one machine share.
pub type SharedMarks = Rc<RefCell<BTreeMap<IncarnationId, u64>>>;

pub struct Carrying {
    pub carrier: Carrier,
    pub ring: Ring,
    marks: SharedMarks,
    /// A small job is never flooded, so half of those share their marks regardless.
    always_shares: bool,
    bug: Option<Bug>,
}

#[derive(Default)]
pub struct Ring {
    /// From the start. What is freed must not be read.
    bytes: Vec<u8>,
    capacity: u64,
    /// What the rank has published, and what its daemon last saw of that.
    state: RingState,
    seen: RingState,
    assurance: Assurance,
    is_closed: bool,
    /// A bug keeps the daemon from seeing anything new at its next look.
    pub is_hidden: bool,
}

impl Ring {
    pub fn push(&mut self, record: &[u8]) -> Option<Range<u64>> {
        let place = self.state.end..self.state.end + record.len() as u64;
        (!self.is_closed && place.end - self.assurance.freed <= self.capacity).then(|| {
            self.bytes.extend(record);
            self.state.end = place.end;
            place
        })
    }
}

impl Carrying {
    pub fn new(own: IncarnationId, here: &DaemonState, scenario: &Scenario) -> Carrying {
        let (CarrySettings { mode, bounds, ring, .. }, bug) = (scenario.carrying, scenario.bug);
        let mut settings =
            Settings { bounds, ..Settings::new(mode, scenario.replicas as u32, here.id, &here.roster) };
        settings.replicas -= u32::from(bug == Some(Bug::CountTooFewHolders) && settings.replicas > 2);
        settings.spans_racks &= bug != Some(Bug::IgnoreRacks);
        settings.spans_chassis &= bug != Some(Bug::IgnoreChassis);
        let carrier = Carrier::new(own, scenario.workload.ranks(), settings);
        let always_shares = scenario.workload.ranks() < 32 && scenario.workload.ranks().is_multiple_of(2);
        let ring = Ring { capacity: ring, ..Ring::default() };
        Carrying { carrier, ring, marks: here.marks.clone(), always_shares, bug }
    }

    pub fn follow_daemon(&mut self) {
        let Assurance { saved, safe, spans_racks, .. } = self.ring.assurance;
        self.carrier.follow(Safe { saved, kept: safe });
        if spans_racks && self.bug != Some(Bug::IgnoreRacks) {
            self.carrier.span_racks();
        }
    }

    pub fn publish_shared(&mut self) {
        self.ring.state.shared = self.carrier.shared();
    }

    /// What must go ahead of the next bytes of a stream, whose cursor moves on. `None` if those are left to the daemon.
    pub fn frame(&mut self, cursor: &mut u64, cleared: Clearance) -> Option<Vec<u8>> {
        self.follow_daemon();
        if let own @ [_, ..] = self.carrier.stage_own(Due::Cleared(cleared))? {
            let record = self.ring.push(own)?;
            self.carrier.keep_own(record);
            self.publish_shared();
        }
        if self.always_shares || self.carrier.is_flooded() {
            let mut marks = self.marks.borrow_mut();
            self.carrier.share_marks(|mut origin, safe| {
                if self.bug == Some(Bug::UsePredecessorsMark) {
                    origin.incarnation = 0;
                }
                let known = marks.entry(origin).or_default();
                std::mem::replace(known, safe.max(*known))
            });
        }
        let frame = self.carrier.frame(*cursor)?.to_vec();
        *cursor = self.carrier.cursor();
        Some(frame)
    }

    /// Keeps the news in a frame, and says whether there was room for that.
    pub fn keep(&mut self, frame: &[u8], diary: &mut Vec<Diary>) -> bool {
        self.follow_daemon();
        let Ok(news) = self.carrier.stage(frame) else {
            assert!(self.bug.is_some(), "a frame does not continue those before it");
            return false;
        };
        if !news.is_empty() {
            let Some(record) = self.ring.push(news) else { return self.bug == Some(Bug::TakeWithFullRing) };
            diary.push(Diary::Kept(news.to_vec()));
            if self.bug == Some(Bug::PassNothingOn) {
                return true;
            }
            self.carrier.keep(frame, record);
        }
        self.ring.state.safe = self.carrier.unsafe_from();
        true
    }
}

pub fn stretches<'a, E: std::fmt::Debug>(
    entries: impl Iterator<Item = Result<Entry<'a>, E>>,
) -> Vec<Stretch<'a>> {
    let entries =
        entries.map(|entry| entry.expect("the protocol wrote it")).filter(|it| !it.bytes.is_empty());
    entries.map(|entry| Stretch { origin: entry.origin, start: entry.at, receipts: entry.bytes }).collect()
}

impl Daemon {
    /// Shows the checkers the carried receipts that a packet has completed, if the machine now holds more than `pooled`.
    pub(in crate::daemon) fn note_parcel(&mut self, packet: &Packet, pooled: u64, env: &mut Env) {
        if let Message::Detour { to, .. } = packet.message
            && to == self.here.id
        {
            env.count("detours");
            let (message, body) = Message::decode(&packet.body).expect("the protocol wrote it");
            return self.note_parcel(&Packet { message, body: body.to_vec(), ..*packet }, pooled, env);
        }
        let (Message::Carried { part, .. } | Message::Gathered { part, .. }) = packet.message else { return };
        let parts = self.here.parcels.entry((part.digest, part.len)).or_default();
        parts.insert(part.at, packet.body.clone());
        let list = Vec::from_iter(parts.values().flatten().copied());
        match packet.message {
            _ if list.len() as u64 != part.len => {}
            Message::Gathered { id, .. } if id.by == self.here.id => self.here.gathered.push((id.era, list)),
            Message::Carried { .. } if self.machine.pooled_bytes() > pooled => {
                let stretches = &Vec::from_iter(Stretch::all(&list));
                env.observe(Fact::Kept { machine: self.here.id, stretches, is_complete: true });
            }
            _ => {}
        }
        if packet.body.len() as u64 == part.len {
            self.here.parcels.remove(&(part.digest, part.len));
        }
    }
}

impl DaemonIo<'_> {
    /// The answers to a gather are held only once a rank starts from them. A new era would have voided them.
    pub(in crate::daemon) fn note_gathered(&mut self) {
        for (_, list) in self.here.gathered.drain(..).filter(|&(era, _)| era == self.here.roster.era) {
            let stretches = &Vec::from_iter(Stretch::all(&list));
            self.env.observe(Fact::Kept { machine: self.here.id, stretches, is_complete: false });
        }
    }

    fn ring_of(&mut self, rank: Rank) -> Option<&mut Ring> {
        Some(&mut hosted(self.here, rank).link.lanes.as_mut()?.carrying.ring)
    }
}

impl Rings for DaemonIo<'_> {
    fn ring(&mut self, rank: Rank) -> RingState {
        let Some(ring) = self.ring_of(rank) else { return RingState::default() };
        if !std::mem::take(&mut ring.is_hidden) {
            ring.seen = ring.state;
        }
        ring.seen
    }

    fn read_ring(&mut self, rank: Rank, mut range: Range<u64>, each: impl FnMut(Stretch)) {
        let (bug, owner) = (self.env.scenario.bug, hosted(self.here, rank).incarnation_id);
        let is_replaced = self.here.roster.has_replaced(owner);
        let ring = self.ring_of(rank).expect("only a rank with lanes keeps anything");
        assert!(
            range.start >= ring.assurance.freed,
            "the protocol reads {range:?} of a ring that it has freed"
        );
        match bug {
            Some(Bug::DropRingAtCrash) if is_replaced => return,
            Some(Bug::FreeBeforeSweep) => range.start = ring.state.safe.clamp(range.start, range.end),
            _ => {}
        }
        let all = stretches(Entry::all(&ring.bytes[range.start as usize..range.end as usize]));
        all.into_iter().filter(|it| it.origin != owner || bug != Some(Bug::LeaveOwnOut)).for_each(each);
    }

    fn seal_ring(&mut self, rank: Rank, roster: &Roster) {
        let is_replaced = roster.has_replaced(hosted(self.here, rank).incarnation_id);
        self.ring_of(rank).into_iter().for_each(|ring| ring.is_closed = is_replaced);
    }

    fn assure(&mut self, rank: Rank, assurance: Assurance) {
        if let Some(ring) = self.ring_of(rank)
            && std::mem::replace(&mut ring.assurance, assurance).freed < assurance.freed
        {
            self.env.count("rings freed");
        }
    }

    fn logged(&mut self) -> Range<u64> {
        self.here.answering.logged()
    }

    fn free_logged(&mut self, end: u64) {
        self.here.answering.free(end);
    }

    fn seal_logged(&mut self, roster: &Roster, each: impl FnMut(IncarnationId, Stretch)) {
        self.here.answering.close(|asker| roster.has_replaced(asker), self.env);
        if !self.env.has(Bug::ForgetAsks) {
            self.here.answering.show(each);
        }
    }
}
