//! Lanes, on which a rank ships a stream by itself. This file is the daemon's part, and what lies between the ends.
//!
//! A real daemon opens lanes for busy streams, and closes them for a reason. This one does both whenever the random numbers
//! say so, and never tells one end what has become of the other.

pub mod carrying;
pub mod loggers;
mod rank;

pub use rank::RankLanes;

use super::world::{DaemonIo, hosted};
use super::{Daemon, State};
use crate::env::{Env, trace};
use crate::network::node;
use crate::rng::Rng;
use crate::{Bug, Moment};
use regrow_protocol::lane::Clearance;
use regrow_protocol::machine::{Lanes, OutletState, Peer};
use regrow_protocol::message::Message;
use regrow_protocol::{Destination, IncarnationId, MachineId, Mark, Rank, Time};
use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

/// How the daemons and ranks of one run treat lanes.
#[derive(Clone, Copy, Debug)]
pub struct LaneSettings {
    /// One in this many payloads that a daemon receives makes it open a lane for their stream.
    pub opened: usize,
    /// The longest that each step of opening takes.
    pub setup: Duration,
    /// The longest that an end stays open, unless the driver leaves it so for good.
    pub lifetime: Option<Duration>,
    /// The most bytes that a lane holds.
    pub credit: u64,
    /// The percentage of its turns in which a rank forgets some of a backlog.
    pub forgotten: usize,
    /// The longest that a daemon leaves unread the events of a rank that has an outlet.
    pub neglect: Duration,
    /// A rank waits once this many of its events are unread.
    pub most_events: usize,
    /// A rank tells its daemon of an append only after it has shipped it. So one that is struck may not have.
    pub ships_first: bool,
}

impl LaneSettings {
    /// Every stream soon gets a roomy lane, and keeps it.
    pub const STEADY: LaneSettings = LaneSettings {
        opened: 1,
        setup: Duration::ZERO,
        lifetime: None,
        credit: 1 << 16,
        forgotten: 0,
        neglect: Duration::ZERO,
        most_events: 1000,
        ships_first: false,
    };

    /// Most streams have a lane for most of the time.
    pub(crate) fn draw_lasting(rng: &mut Rng) -> LaneSettings {
        LaneSettings {
            opened: 1,
            setup: rng.micros(1, 1000),
            lifetime: Some(rng.millis(500, 60_000)),
            forgotten: rng.pick(&[0, 0, 0, 2]),
            ..LaneSettings::draw(rng, 4096)
        }
    }

    pub(crate) fn draw(rng: &mut Rng, log_size: usize) -> LaneSettings {
        LaneSettings {
            opened: rng.pick(&[1, 1, 2, 8]),
            setup: rng.micros(1, 10_000),
            lifetime: rng.percent(70).then(|| rng.millis(2, 5000)),
            credit: rng.scale(16, 2 * log_size.min(4096)) as u64,
            forgotten: rng.pick(&[0, 0, 2, 30]),
            neglect: if rng.one_in(2) { Duration::ZERO } else { rng.micros(100, 30_000) },
            most_events: rng.scale(24, 400),
            ships_first: rng.one_in(2),
        }
    }
}

/// One opening of a lane, between two incarnations.
pub struct Lane {
    from: IncarnationId,
    to: IncarnationId,
    machines: [MachineId; 2],
    outlet: OutletState,
    is_outlet_closed: bool,
    /// How far the sender's daemon has shipped.
    by_daemon: u64,
    credit: u64,
    /// What it has had of the sender's carried receipts.
    cursor: u64,
    /// The first `arrived` of them can be taken.
    pieces: VecDeque<LanePiece>,
    arrived: usize,
    last_arrival: Time,
    /// Until then nothing arrives, since a frozen rank holds the lock on its socket.
    locked_until: Time,
    /// Nothing more arrives.
    is_broken: bool,
    committed: Option<Mark>,
    is_inlet_closed: bool,
}

struct LanePiece {
    /// The frame of carried receipts that goes ahead of it, until that has been kept.
    frame: Vec<u8>,
    at: u64,
    bytes: Vec<u8>,
}

type Shared = Rc<RefCell<Lane>>;

impl std::fmt::Debug for Lane {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "the lane from {:?} to {:?}", self.from, self.to)
    }
}

/// The ends that a daemon has open for one rank, by the rank at the far end.
#[derive(Default)]
pub struct OpenEnds {
    outlets: BTreeMap<Rank, Shared>,
    inlets: BTreeMap<Rank, Shared>,
}

impl OpenEnds {
    pub fn has_outlet(&self) -> bool {
        !self.outlets.is_empty()
    }

    pub fn has_outlet_to(&self, to: Rank) -> bool {
        self.outlets.contains_key(&to)
    }

    /// The senders on other machines whose lanes have brought something that the rank has yet to take. One rank's lanes
    /// to one machine share a socket, and the rank is taken to hold the lock on each of these.
    pub fn sockets_being_read(&self) -> impl Iterator<Item = IncarnationId> {
        let lanes = self.inlets.values().map(|lane| lane.borrow());
        lanes.filter(|lane| lane.has_socket() && lane.arrived > 0).map(|lane| lane.from)
    }

    /// The daemon has shipped a stream up to `end`, so the rank need not.
    pub fn note_shipped(&self, to: Destination, end: u64) {
        if let Destination::Rank(to) = to
            && let Some(lane) = self.outlets.get(&to)
        {
            let by_daemon = &mut lane.borrow_mut().by_daemon;
            *by_daemon = end.max(*by_daemon);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Outlet,
    Inlet,
}

#[derive(Debug)]
pub enum Event {
    Open(Shared, End),
    /// The rank hears that an end is its own.
    Learn(Shared, End),
    Close(Shared, End),
    /// The rank puts on its lanes what it has claimed.
    Put(IncarnationId),
    /// The next piece arrives, which was sent then.
    Arrive(Shared, Time),
}

/// How soon an outlet is tried again whose loggers have yet to note the peer.
const NAMING: Duration = Duration::from_millis(10);

fn tell(machine: MachineId, delay: Duration, event: Event, env: &mut Env) {
    env.tell(node(machine), delay, super::Event::Lane(event));
}

impl Daemon {
    /// A payload has come from a daemon, so its stream has no lane, or one that is of little use.
    pub(super) fn consider_lane(&mut self, peer: Peer, from: IncarnationId, to: Rank, env: &mut Env) {
        let (Some(settings), Peer::Machine(sender), Some(process)) =
            (env.scenario.lanes, peer, self.here.processes.get(&to))
        else {
            return;
        };
        let odds = match process.ends.inlets.get(&from.rank) {
            None => settings.opened,
            Some(_) if settings.lifetime.is_none() => return,
            Some(_) => 16 * settings.opened,
        };
        if env.rng.one_in(odds) {
            let lane = Lane {
                from,
                to: process.incarnation_id,
                machines: [sender, self.here.id],
                outlet: OutletState::default(),
                is_outlet_closed: false,
                by_daemon: 0,
                credit: settings.credit,
                cursor: 0,
                pieces: VecDeque::new(),
                arrived: 0,
                last_arrival: Time::ZERO,
                locked_until: Time::ZERO,
                is_broken: false,
                committed: None,
                is_inlet_closed: false,
            };
            let delay = env.rng.up_to(settings.setup);
            tell(self.here.id, delay, Event::Open(Rc::new(RefCell::new(lane)), End::Inlet), env);
        }
    }

    /// The rank has been frozen until then, or killed. Its neighbours get nothing from a socket that it was reading.
    /// A real daemon soon retires such a lane, but nothing may depend on that.
    pub fn leave_sockets_locked(&self, reader: Rank, until: Option<Time>, env: &mut Env) {
        for sender in self.here.processes[&reader].ends.sockets_being_read().collect::<Vec<_>>() {
            for lane in
                self.here.processes.values().filter_map(|process| process.ends.inlets.get(&sender.rank))
            {
                let lane = &mut *lane.borrow_mut();
                if lane.from != sender {
                    continue;
                }
                match until {
                    Some(until) => lane.locked_until = lane.locked_until.max(until),
                    None => lane.is_broken = true,
                }
                if lane.to.rank != reader {
                    env.count(if until.is_some() {
                        "lanes locked by a frozen neighbour"
                    } else {
                        "lanes locked by a dead neighbour"
                    });
                }
            }
        }
    }

    pub(super) fn handle_lane(&mut self, event: Event, env: &mut Env) {
        match event {
            Event::Open(lane, end) => self.open(&lane, end, env),
            Event::Learn(lane, end) => {
                let owner = lane.borrow().owner(end);
                if let Some(process) = self.here.process(owner) {
                    process.link.lanes.as_mut().expect("the job has lanes").learn(lane, end);
                    process.wake(State::Asleep, env);
                }
            }
            Event::Close(lane, end) if lane.borrow().is_closed(end) => {}
            Event::Close(lane, end) => self.close(&lane, end, env),
            Event::Put(incarnation_id) => {
                self.here.process(incarnation_id).into_iter().for_each(|process| process.put_claimed(env));
            }
            Event::Arrive(lane, sent) if env.now < lane.borrow().locked_until => {
                env.count("pieces that waited for a locked socket");
                let delay = lane.borrow().locked_until - env.now;
                tell(self.here.id, delay, Event::Arrive(lane, sent), env);
            }
            Event::Arrive(lane, sent) => {
                let from = lane.borrow().from;
                let receivers =
                    self.here.processes.values().filter(|it| it.ends.inlets.contains_key(&from.rank));
                let is_shared = receivers.count() > 1;
                let lane = &mut *lane.borrow_mut();
                if lane.arrive(sent, env)
                    && let Some(process) = self.here.process(lane.to)
                {
                    if lane.has_socket() && is_shared {
                        env.reach(Moment::Arrive, process.node, lane.to.rank);
                    }
                    process.wake(State::Asleep, env);
                }
            }
        }
    }

    fn open(&mut self, lane: &Shared, end: End, env: &mut Env) {
        let settings = env.scenario.lanes.expect("the job has lanes");
        let Lane { from, to, machines: [sender, receiver], .. } = *lane.borrow();
        if end == End::Outlet && self.machine.is_naming_peer(from, receiver) {
            env.count("outlets that waited for a name");
            return tell(self.here.id, NAMING, Event::Open(lane.clone(), end), env);
        }
        // Otherwise the protocol has to refuse, if the stream has such an end already.
        if settings.lifetime.is_some() && env.rng.one_in(2) {
            self.close(lane, end, env);
        }
        let mut is_open = false;
        self.drive(env, |machine, now, world| match end {
            End::Inlet => is_open = machine.open_inlet(from, to, now, world),
            End::Outlet => {
                let Some(at) = machine.open_outlet(from, to, now, world) else { return };
                let lane = &mut *lane.borrow_mut();
                lane.outlet = OutletState { claimed: at, shipped: at, kept_from: u64::MAX };
                is_open = true;
            }
        });
        trace!(env, "{:?} opens the {end:?} of {:?}: {is_open}", self.here.id, lane.borrow());
        if !is_open {
            return env.count("lane ends refused");
        }
        let owner = lane.borrow().owner(end);
        let ends = &mut self.here.process(owner).expect("only a running rank gets a lane").ends;
        let earlier = match end {
            End::Outlet => ends.outlets.insert(to.rank, lane.clone()),
            End::Inlet => ends.inlets.insert(from.rank, lane.clone()),
        };
        assert!(earlier.is_none(), "a stream has one open {end:?} at most");
        let [learnt, handed_on] = [(); 2].map(|()| env.rng.up_to(settings.setup));
        tell(self.here.id, learnt, Event::Learn(lane.clone(), end), env);
        match end {
            End::Inlet => tell(sender, handed_on, Event::Open(lane.clone(), End::Outlet), env),
            End::Outlet => env.count("lanes opened"),
        }
        if let Some(lifetime) = settings.lifetime.filter(|_| !env.rng.one_in(4)) {
            tell(self.here.id, env.rng.up_to(lifetime), Event::Close(lane.clone(), end), env);
        }
    }

    /// Closes this end of whichever lane the same stream has.
    fn close(&mut self, lane: &Shared, end: End, env: &mut Env) {
        let Lane { from, to, .. } = *lane.borrow();
        self.drive(env, |machine, now, world| match end {
            End::Outlet => machine.close_outlet(from, to.rank, now, world),
            End::Inlet => machine.close_inlet(from.rank, to, now, world),
        });
    }
}

impl Lane {
    fn owner(&self, end: End) -> IncarnationId {
        if end == End::Outlet { self.from } else { self.to }
    }

    fn has_socket(&self) -> bool {
        self.machines[0] != self.machines[1]
    }

    fn is_closed(&self, end: End) -> bool {
        if end == End::Outlet { self.is_outlet_closed } else { self.is_inlet_closed }
    }

    fn put(shared: &Shared, piece: LanePiece, env: &mut Env) {
        let lane = &mut *shared.borrow_mut();
        lane.outlet.shipped = piece.at + piece.bytes.len() as u64;
        if let Some(meter) = env.meter.as_mut().filter(|_| lane.has_socket()) {
            meter.count_lane_piece(node(lane.machines[0]), piece.frame.len());
        }
        lane.pieces.push_back(piece);
        let ([_, receiver], latency) = (lane.machines, env.scenario.latency);
        let mut delay = if lane.has_socket() { latency + env.rng.up_to(latency) } else { Duration::ZERO };
        if env.rng.percent(env.network.weather.delayed) {
            delay += env.rng.millis(5, 3000);
        }
        lane.last_arrival = lane.last_arrival.max(env.now + delay);
        tell(receiver, lane.last_arrival - env.now, Event::Arrive(shared.clone(), env.now), env);
    }

    /// Says whether the next piece has got through. Once one has not, none does.
    fn arrive(&mut self, sent: Time, env: &mut Env) -> bool {
        if self.is_broken {
            return false;
        }
        let [from, to] = self.machines.map(Peer::Machine);
        let (at, stream) = (self.pieces[self.arrived].at, Destination::Rank(self.to.rank));
        let payload = Message::Payload { from: self.from, to: stream, at };
        self.is_broken = env.censor.as_ref().is_some_and(|censor| censor(from, to, &payload))
            || !env.network.lets_through(from, to, sent, &mut env.rng)
            || env.rng.percent(env.network.weather.lost) && env.rng.one_in(4);
        if self.is_broken && env.has(Bug::TakeAfterLostFrame) {
            self.is_broken = false;
            self.pieces[self.arrived].frame.clear();
        }
        if self.is_broken {
            env.count("lanes that lost their tail");
        } else {
            self.arrived += 1;
        }
        !self.is_broken
    }
}

impl Lanes for DaemonIo<'_> {
    fn clear(&mut self, rank: Rank, cleared: Clearance) {
        let process = hosted(self.here, rank);
        if process.link.lanes.as_mut().is_some_and(|lanes| lanes.clear(cleared)) {
            process.wake(State::Asleep, self.env);
        }
    }

    fn outlet(&mut self, rank: Rank, to: Rank) -> OutletState {
        let process = hosted(self.here, rank);
        let mut state = process.ends.outlets[&to].borrow().outlet;
        if self.env.has(Bug::FenceIgnoresClaims) {
            state.claimed = state.claimed.min(process.link.stream(Destination::Rank(to)).announced);
        }
        state
    }

    fn close_outlet(&mut self, rank: Rank, to: Rank) -> OutletState {
        let state = self.outlet(rank, to);
        let lane = hosted(self.here, rank).ends.outlets.remove(&to).expect("it is open");
        lane.borrow_mut().is_outlet_closed = true;
        if state.shipped < state.claimed {
            self.env.count("outlets closed between a claim and its shipping");
        }
        state
    }

    fn inlet(&mut self, rank: Rank, from: Rank) -> Option<Mark> {
        let committed = hosted(self.here, rank).ends.inlets[&from].borrow().committed;
        committed
            .map(|mark| if self.env.has(Bug::InletLosesDigest) { Mark { digest: 0, ..mark } } else { mark })
    }

    fn close_inlet(&mut self, rank: Rank, from: Rank) -> Option<Mark> {
        let lane = hosted(self.here, rank).ends.inlets.remove(&from).expect("it is open");
        let lane = &mut *lane.borrow_mut();
        let is_replaced = self.env.checkers.is_replaced(lane.from);
        lane.is_inlet_closed = match self.env.scenario.bug {
            Some(Bug::InletStaysOpen | Bug::TakeAfterGather) => !is_replaced,
            Some(Bug::CommitAfterClose) => is_replaced,
            _ => true,
        };
        lane.committed
    }
}
