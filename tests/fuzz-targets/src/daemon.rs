//! A live [`Machine`] whose rank 0 says anything at all. It may get that rank restarted or the job
//! halted, but neither now nor when the rank is restored may it panic the daemon.

use crate::{decode_all, encode};
use regrow_control::{Berth, Command, Ledger};
use regrow_protocol::forecast::Forecast;
use regrow_protocol::machine::{
    ArchiveStore, Config, Consensus, Exit, Lanes, Limits, Machine, Manifest, Network, OutletState, Peer,
    RankEvent, RankProcesses, RingState, Rings, SenderLogs, Stretch, Task, VaultEvent, Vaults,
};
use regrow_protocol::message::{GatherId, Message, Part, Pressure, Wait, Want, Writer};
use regrow_protocol::rank::{Capture, Report};
use regrow_protocol::receipt::Receipt;
use regrow_protocol::roster::{self, Circumstance, Proposal};
use regrow_protocol::{
    CheckpointId, Copies, CopyId, Destination, Holder, IncarnationId, MachineId, Mark, ORIGIN, Rank, Time,
};
use regrow_shm::lane::FURTHEST;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

const ME: MachineId = MachineId(1);
const CHECKPOINT_EVERY: Duration = Duration::from_secs(1);

/// The first four are rank 0's records, as far as the daemon passes them on unchecked.
#[derive(Serialize, Deserialize)]
enum Step {
    Report(Report),
    Captured {
        capture: Capture,
        image_len: u16,
    },
    Appended {
        to_itself: bool,
        len: u8,
    },
    Effect,
    Exit,
    Crash,
    NeighbourSends(u8),
    NeighbourIsFull,
    CheckpointFallsDue,
    Asked {
        first: Wait,
        last: Wait,
        hops: u32,
    },
    Verdict(Wait),
    /// Between the two ranks, both ways.
    OpenLanes,
    CloseLanes,
    /// What every outlet and every inlet shows from now on.
    Outlet {
        claimed: u64,
        shipped: u64,
        kept_from: u64,
    },
    Inlet(Mark),
    /// What every ring shows from now on. Any range of it holds these receipts of rank 0.
    Ring {
        safe: u64,
        end: u64,
        shared: u64,
        incarnation: u32,
        start: u64,
        receipts: Vec<u8>,
    },
}

enum Answer {
    Message(Message, Vec<u8>),
    Arrived(CheckpointId),
    Fetched(CheckpointId),
}

/// The only machine of a job with k = 1. All payloads are zeros.
struct Alone {
    ledger: Ledger,
    answers: VecDeque<Answer>,
    vault: BTreeMap<CheckpointId, Manifest>,
    fetched: BTreeMap<Rank, Manifest>,
    outlet: OutletState,
    inlet: Option<Mark>,
    ring: RingState,
    /// A list of stretches.
    in_ring: Vec<u8>,
}

pub fn feed(bytes: &[u8]) {
    [false, true].into_iter().for_each(|carries| run(bytes, carries));
}

fn run(bytes: &[u8], carries: bool) {
    let (mut machine, mut world) = start(carries);
    let mut now = Time::ZERO;
    for step in decode_all(bytes) {
        world.settle(&mut machine, now);
        let mut tell = |rank, event| machine.handle_rank(rank, event, now, &mut world);
        let appended = |to, len: u8| RankEvent::Appended { to: Destination::Rank(to), len: len.into() };
        match step {
            Step::Report(report) => tell(0, RankEvent::Report(report)),
            Step::Captured { capture, image_len } => {
                tell(0, RankEvent::Captured { capture, image_len: image_len.into() })
            }
            Step::Appended { to_itself, len } => tell(0, appended((!to_itself).into(), len)),
            Step::Effect => tell(0, RankEvent::Effect),
            Step::Exit => tell(0, RankEvent::Exited(Exit::Orderly(0))),
            Step::NeighbourSends(len) => tell(1, appended(0, len)),
            Step::NeighbourIsFull => tell(1, RankEvent::Pressure(Pressure::Full)),
            Step::Crash => world.crash(),
            Step::Asked { first, last, hops } => {
                world.send(Peer::Machine(ME), &Message::Awaited { first, last, of: 0, hops }, &[]);
            }
            Step::Verdict(wait) => world.send(Peer::Machine(ME), &Message::InVain(wait), &[]),
            Step::OpenLanes | Step::CloseLanes => {
                let ranks = &world.ledger.roster().ranks;
                let [a, b] =
                    [0, 1].map(|rank| IncarnationId { rank, incarnation: ranks[rank as usize].incarnation });
                for (from, to) in [(a, b), (b, a)] {
                    machine.close_inlet(from.rank, to, now, &mut world);
                    machine.close_outlet(from, to.rank, now, &mut world);
                    if matches!(step, Step::OpenLanes) {
                        machine.open_inlet(from, to, now, &mut world);
                        machine.open_outlet(from, to, now, &mut world);
                    }
                }
            }
            Step::Outlet { claimed, shipped, kept_from } => {
                let claimed = claimed.min(FURTHEST);
                world.outlet = OutletState { claimed, shipped: shipped.min(claimed), kept_from };
            }
            Step::Inlet(mark) => world.inlet = Some(Mark { position: mark.position.min(FURTHEST), ..mark }),
            Step::Ring { safe, end, shared, incarnation, start, receipts } => {
                world.ring = RingState { safe: safe.min(FURTHEST), end: end.min(FURTHEST), shared };
                Stretch { origin: IncarnationId { rank: 0, incarnation }, start, receipts: &receipts }
                    .encode(&mut world.in_ring);
            }
            Step::CheckpointFallsDue => now += CHECKPOINT_EVERY,
        }
    }
    world.settle(&mut machine, now);
}

/// Any frames about carried receipts, from another machine, during a recovery. Each has its length in a byte before it.
pub fn feed_carried(mut bytes: &[u8]) {
    let (mut machine, mut world) = start(true);
    world.settle(&mut machine, Time::ZERO);
    world.crash();
    machine.handle_roster(world.ledger.roster().clone(), Time::ZERO, &mut world);
    while let Some(frame) = bytes.split_off_first().and_then(|&len| bytes.split_off(..usize::from(len))) {
        if let Some((
            message @ (Message::Carried { .. }
            | Message::Peers { .. }
            | Message::PeersSaved { .. }
            | Message::Gather { .. }
            | Message::Gathered { .. }
            | Message::Sweep { .. }
            | Message::Swept { .. }
            | Message::Detour { to: ME, .. }),
            body,
        )) = Message::decode(frame)
        {
            machine.handle_message(Peer::Machine(MachineId(2)), &message, body, Time::ZERO, &mut world);
        }
    }
    world.settle(&mut machine, Time::ZERO);
}

pub fn carried_samples() -> Vec<Vec<u8>> {
    let origin = IncarnationId { rank: 0, incarnation: 0 };
    let writer = Writer { incarnation_id: IncarnationId { rank: 1, ..origin }, set: 1 };
    let mut list = Vec::new();
    [4, 0, 2].into_iter().for_each(|start| Stretch { origin, start, receipts: &[1, 7] }.encode(&mut list));
    let part = Part { at: 0, len: list.len() as u64, digest: Mark::START.after(&list).digest };
    let id = GatherId { era: 1, by: MachineId(2), number: 0, is_direct: true };
    let messages = [
        Message::Carried { writer, safe: 0, start: 0, end: 1, part },
        Message::Gather { id, wants: vec![Want { origin, start: 1 }] },
        Message::Gathered { id, part, peers: vec![id.by] },
        Message::Swept { era: 1, number: 1, wants_next: true },
        Message::Peers { writer, count: 1, peers: vec![id.by] },
        Message::Sweep { era: 1, number: 2 },
        Message::Detour { from: MachineId(3), to: ME },
    ];
    vec![messages.map(|message| encode(&[encode(&message), list.clone()].concat())).concat()]
}

pub fn samples() -> Vec<Vec<u8>> {
    let taken = vec![(1, Mark::START.after(&[0; 9]))];
    let wait = |rank: Rank| Wait {
        by: IncarnationId { rank, incarnation: 1 - rank },
        source: 1 - rank,
        taken: ORIGIN,
    };
    let forecasts = |deliveries| {
        encode(&[
            Step::Report(Report::Receipt(Receipt::Forecast(Forecast::wildcard(ORIGIN, 1)))),
            Step::Report(Report::Foreseen { forecasts: 1, deliveries }),
            Step::Appended { to_itself: true, len: 5 },
            Step::Captured {
                capture: Capture { taken: Vec::new(), unreplayed: 0, deliveries },
                image_len: 1,
            },
            Step::Report(Report::Receipt(Receipt::Delivery { source: 1, sequence: ORIGIN, receive: ORIGIN })),
            Step::Crash,
            Step::Report(Report::Awaiting { source: 1, taken: ORIGIN }),
            Step::CheckpointFallsDue,
            Step::Asked { first: wait(1), last: wait(1), hops: 0 },
            Step::Verdict(wait(0)),
            Step::Report(Report::NewGround),
        ])
    };
    let lanes = |shipped, position| {
        let taken = vec![(1, Mark { position, ..Mark::START })];
        encode(&[
            Step::NeighbourSends(9),
            Step::Appended { to_itself: false, len: 5 },
            Step::OpenLanes,
            Step::Outlet { claimed: shipped, shipped, kept_from: ORIGIN },
            Step::Inlet(taken[0].1),
            Step::NeighbourSends(9),
            Step::Appended { to_itself: false, len: 5 },
            Step::CheckpointFallsDue,
            Step::Captured { capture: Capture { taken, unreplayed: 0, deliveries: 0 }, image_len: 1 },
            Step::NeighbourIsFull,
            Step::CloseLanes,
            Step::Crash,
            Step::NeighbourSends(9),
            Step::CheckpointFallsDue,
            Step::Exit,
        ])
    };
    let ring = |safe, end, start| {
        let receipts = encode(&Receipt::Missed { through: 7 });
        encode(&[
            Step::Report(Report::Carried(Receipt::Missed { through: 7 })),
            Step::Ring { safe, end, shared: 2, incarnation: 0, start, receipts },
            Step::Crash,
            Step::Appended { to_itself: false, len: 5 },
            Step::CheckpointFallsDue,
            Step::Crash,
            Step::CheckpointFallsDue,
            Step::Exit,
        ])
    };
    vec![
        ring(1, 2, 0),
        ring(u64::MAX, 9, u64::MAX - 1),
        lanes(ORIGIN + 10, ORIGIN + 12),
        lanes(u64::MAX, ORIGIN + 9),
        lanes(0, FURTHEST),
        forecasts(1),
        forecasts(u64::MAX),
        encode(&[
            Step::NeighbourSends(9),
            Step::Report(Report::Receipt(Receipt::Delivery { source: 1, sequence: ORIGIN, receive: ORIGIN })),
            Step::Appended { to_itself: false, len: 5 },
            Step::CheckpointFallsDue,
            Step::Captured { capture: Capture { taken, unreplayed: 0, deliveries: 1 }, image_len: 1 },
            Step::NeighbourIsFull,
            Step::Report(Report::Throttle(1)),
            Step::Crash,
            Step::NeighbourSends(9),
            Step::Effect,
            Step::Exit,
        ]),
    ]
}

fn start(carries: bool) -> (Machine, Alone) {
    let (name, address) = (String::from("alone"), ([127, 0, 0, 1], 1).into());
    let machine = roster::Machine {
        name: name.clone(),
        rack: name.clone(),
        address,
        pid: 0,
        platform: 0,
        size: Default::default(),
        lost: false,
    };
    let mut ledger = Ledger::new(1, true).carrying(carries);
    ledger.apply(
        0,
        [&Command::Start(vec![Berth { name, ranks: 0..2, machine: Some((ME, machine)), voter: None }])],
    );
    let config = Config {
        me: ME,
        replicas: 1,
        protected: true,
        carries,
        copies: Copies::Whole,
        checkpoint_every: CHECKPOINT_EVERY,
        archive_every: None,
        wait_for_machines: Duration::from_secs(300),
        limits: Limits::default(),
    };
    (
        Machine::new(config),
        Alone {
            ledger,
            answers: VecDeque::new(),
            vault: BTreeMap::new(),
            fetched: BTreeMap::new(),
            outlet: OutletState { claimed: 0, shipped: 0, kept_from: 0 },
            inlet: None,
            ring: RingState::default(),
            in_ring: Vec::new(),
        },
    )
}

impl Alone {
    fn crash(&mut self) {
        let incarnation_id =
            IncarnationId { rank: 0, incarnation: self.ledger.roster().ranks[0].incarnation };
        self.propose(Proposal::Crashed {
            incarnation_id,
            signal: 9,
            progress: 0,
            circumstance: Circumstance::Running,
        });
    }

    fn settle(&mut self, machine: &mut Machine, now: Time) {
        loop {
            machine.handle_roster(self.ledger.roster().clone(), now, self);
            machine.flush(now, self);
            machine.tick(now, self);
            match self.answers.pop_front() {
                None => return,
                Some(Answer::Message(message, body)) => {
                    machine.handle_message(Peer::Machine(ME), &message, &body, now, self)
                }
                Some(Answer::Arrived(id)) => machine.handle_vault(VaultEvent::Arrived(id.into()), now, self),
                Some(Answer::Fetched(id)) => {
                    machine.handle_fetched(id, &self.vault[&id]);
                    self.fetched.insert(id.rank, self.vault[&id].clone());
                }
            }
        }
    }
}

impl Rings for Alone {
    fn ring(&mut self, _: Rank) -> RingState {
        self.ring
    }

    fn read_ring(&mut self, _: Rank, _: Range<u64>, mut each: impl FnMut(Stretch)) {
        for stretch in Stretch::all(&self.in_ring) {
            each(stretch);
        }
    }
}

impl Lanes for Alone {
    fn outlet(&mut self, _: Rank, _: Rank) -> OutletState {
        self.outlet
    }

    fn close_outlet(&mut self, _: Rank, _: Rank) -> OutletState {
        self.outlet
    }

    fn inlet(&mut self, _: Rank, _: Rank) -> Option<Mark> {
        self.inlet
    }

    fn close_inlet(&mut self, _: Rank, _: Rank) -> Option<Mark> {
        self.inlet
    }
}

impl Network for Alone {
    fn send(&mut self, to: Peer, message: &Message, body: &[u8]) {
        if matches!(to, Peer::Machine(ME) | Peer::Console) {
            self.answers.push_back(Answer::Message(message.clone(), body.to_vec()));
        }
    }

    fn ship(&mut self, to: Peer, from: IncarnationId, stream: Destination, range: Range<u64>) {
        self.send(to, &Message::Payload { from, to: stream, at: range.start }, &vec![0; range.count()]);
    }
}

impl SenderLogs for Alone {
    fn digest(&mut self, _: Rank, _: Destination, start: Mark, end: u64) -> Option<Mark> {
        Some(start.after(&vec![0; (start.position..end).count()]))
    }

    fn leave_output(&mut self, _: Rank, _: Destination, _: Range<u64>) -> bool {
        true
    }

    fn free(&mut self, _: Rank, _: Destination, _: u64) {}
}

impl RankProcesses for Alone {
    fn deliver(&mut self, _: Rank, _: Rank, _: &[u8], _: Mark) -> bool {
        true
    }

    fn start(&mut self, incarnation_id: IncarnationId, checkpoint: Option<CheckpointId>, _: &[u8]) -> bool {
        self.vault.extend(checkpoint.zip(self.fetched.remove(&incarnation_id.rank)));
        true
    }

    fn stop(&mut self, _: Rank) {}

    fn permit_effect(&mut self, _: Rank, _: Time) {}

    fn request_capture(&mut self, _: Rank) {}
}

impl Vaults for Alone {
    fn pin(&mut self, id: CheckpointId, manifest: &Manifest) {
        self.vault.insert(id, manifest.clone());
    }

    fn repin(&mut self, id: CheckpointId, manifest: &Manifest) {
        self.pin(id, manifest);
    }

    fn deposit(&mut self, CopyId { checkpoint: id, .. }: CopyId, _: MachineId) {
        self.answers.push_back(Answer::Arrived(id));
    }

    fn rebuild(&mut self, _: CopyId, _: &[Holder], _: MachineId) {
        unreachable!("all copies are whole")
    }

    fn fetch(&mut self, id: CheckpointId, _: &[Holder]) {
        self.answers.push_back(Answer::Fetched(id));
    }

    fn unpin(&mut self, _: Rank) {}

    fn forward(&mut self, _: CheckpointId, _: MachineId) {}

    fn remove(&mut self, _: CopyId) {}
}

impl ArchiveStore for Alone {
    fn archive(&mut self, _: Task) {}
}

impl Consensus for Alone {
    fn propose(&mut self, proposal: Proposal) {
        self.ledger.apply(0, [&Command::Propose(proposal)]);
    }
}
