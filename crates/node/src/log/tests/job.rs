//! Three machines and the rules of consensus, in one thread. Logs, links and checkpoints are the daemon's own.

use super::program::{Program, State};
use crate::blocking::{Blocking, Work, Workers};
use crate::checkpoint::{Fetched, Pinned};
use crate::log::{Budget, LargeFile, Log, Spiller};
use crate::memfd::private_memory;
use regrow_control::{Berth, Command, Ledger};
use regrow_protocol::machine::{
    ArchiveStore, Config, Consensus, Lanes, Limits, Machine, Manifest, Network, Peer, RankEvent,
    RankProcesses, Rings, SenderLogs, TICK, Task, VaultEvent, Vaults,
};
use regrow_protocol::message::{Message, Pressure};
use regrow_protocol::rank::Capture;
use regrow_protocol::roster::{self, Circumstance, Proposal};
use regrow_protocol::{
    CheckpointId, Copies, CopyId, Destination, Holder, IncarnationId, MachineId, Mark, Rank, Time,
};
use regrow_shm::{DaemonEnd, RankEnd, Record, Setup};
use regrow_vault::{Checksums, Source};
use std::collections::{BTreeMap, VecDeque};
use std::io::Write;
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, mpsc};
use std::time::Duration;

const MACHINES: u32 = 3;
const ROUNDS_IN_A_TICK: u32 = 5;
/// A disk that delivers nothing for this long has lost the log.
const DISK_PATIENCE: Duration = Duration::from_secs(10);
/// A job that has not got there in this time stands still. No checkpoint falls due meanwhile.
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Clone, Copy)]
pub struct Shape {
    pub ranks: u32,
    pub page_size: u32,
    /// The first, and the greatest.
    pub budget: u64,
    /// Of one message.
    pub longest: u64,
}

#[derive(Clone, Copy)]
pub enum Disks {
    Quick,
    /// Reads take a few rounds, and end in any order.
    Slow,
    HungUntil(Time),
}

pub struct Job {
    pub now: Time,
    pub budget: u64,
    pub spill_room: u64,
    pub disks: Disks,
    /// No rank answers a request for a capture.
    pub refuses_captures: bool,
    /// How often the disks have been used.
    pub reads: u64,
    pub spills: u64,
    rng: u64,
    last_step: u64,
    ledger: Ledger,
    machines: BTreeMap<MachineId, Machine>,
    world: World,
    work: (mpsc::Receiver<Work>, Vec<Work>),
    spiller: Spiller,
    spill_next: Box<dyn FnMut(&Blocking) -> bool>,
}

struct Hosted {
    incarnation_id: IncarnationId,
    program: Program,
    link: DaemonEnd,
    log: Log,
    staging: Arc<LargeFile>,
    pinned: Option<Arc<Pinned>>,
    taken: Vec<(Rank, Mark)>,
    is_capture_wanted: bool,
    pressure: Pressure,
}

enum Arrival {
    Message(MachineId, Message, Vec<u8>),
    Stored(CheckpointId),
    Fetched(CheckpointId),
}

struct World {
    /// The machine that is being run.
    me: MachineId,
    shape: Shape,
    workers: Workers,
    hosted: BTreeMap<(MachineId, Rank), Hosted>,
    arrivals: VecDeque<(MachineId, Arrival)>,
    proposals: Vec<Command>,
    stored: BTreeMap<CheckpointId, Vec<u8>>,
    fetched: BTreeMap<Rank, Fetched>,
}

impl Job {
    pub fn new(shape: Shape, seed: u64) -> Job {
        let id = |index: u32| MachineId((index + 1).into());
        let berth = |index: u32| {
            let (name, address) = (format!("m{index}"), ([127, 0, 0, 1], 1 + index as u16).into());
            let machine = roster::Machine {
                name: name.clone(),
                rack: name.clone(),
                address,
                pid: 0,
                platform: 0,
                size: Default::default(),
                lost: false,
            };
            let first = |index: u32| (index * shape.ranks).div_ceil(MACHINES);
            Berth {
                name,
                ranks: first(index)..first(index + 1),
                machine: Some((id(index), machine)),
                voter: None,
            }
        };
        let config = |me| Config {
            me,
            replicas: 2,
            protected: true,
            carries: false,
            copies: Copies::Whole,
            checkpoint_every: Duration::from_secs(24 * 3600),
            archive_every: None,
            wait_for_machines: Duration::from_secs(300),
            limits: Limits { piece: 4 << 10, ..Limits::default() },
        };
        let ((workers, work), (spiller, spill_next)) = (Workers::by_hand(), Spiller::by_hand());
        let mut job = Job {
            now: Duration::from_secs(1),
            budget: shape.budget,
            spill_room: u64::MAX,
            disks: Disks::Quick,
            refuses_captures: false,
            reads: 0,
            spills: 0,
            rng: seed,
            last_step: 1,
            ledger: Ledger::new(2, true),
            machines: (0..MACHINES).map(|index| (id(index), Machine::new(config(id(index))))).collect(),
            world: World {
                me: id(0),
                shape,
                workers,
                hosted: BTreeMap::new(),
                arrivals: VecDeque::new(),
                proposals: vec![Command::Start((0..MACHINES).map(berth).collect())],
                stored: BTreeMap::new(),
                fetched: BTreeMap::new(),
            },
            work: (work, Vec::new()),
            spiller,
            spill_next: Box::new(spill_next),
        };
        job.round();
        job
    }

    pub fn roll(&mut self, sides: u64) -> u64 {
        self.rng = self.rng.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.rng >> 33) % sides
    }

    pub fn restarts(&self) -> u32 {
        self.ledger.roster().ranks.iter().map(|placement| placement.incarnation).sum()
    }

    /// What the fullest log has in memory.
    /// Whether some log has more on disk than its receivers have had of it, even if each stream has a page there that is partly freed.
    pub fn has_spilled_what_is_needed(&self) -> bool {
        let Shape { ranks, page_size, .. } = self.world.shape;
        self.world.hosted.iter().any(|(&(machine, rank), hosted)| {
            hosted.log.usage().1
                > self.machines[&machine].received_backlog(rank) + u64::from(ranks * page_size)
        })
    }

    pub fn most_in_memory(&self) -> u64 {
        self.world.hosted.values().map(|it| it.log.usage().0).max().unwrap_or(0)
    }

    /// Lets every rank do so many more steps, and waits until all have.
    pub fn advance(&mut self, steps: u64) {
        self.last_step += steps;
        self.run_until("every rank to finish its steps", |job| {
            let done = job.world.hosted.values().filter(|it| it.program.state.0 == job.last_step);
            done.count() == job.world.shape.ranks as usize
        });
    }

    /// Checkpoints `sender` with a step's messages in its tails, and then the others, which have taken some of those.
    pub fn checkpoint_ahead_of_receivers(&mut self, sender: Rank) {
        let ranks = self.world.shape.ranks;
        self.world.hosted.values_mut().for_each(|it| it.program.pieces_left = 0);
        self.last_step += 1;
        self.pass(Duration::from_millis(200));
        self.checkpoint(|rank| rank == sender);
        for rank in 0..ranks {
            let pieces = self.roll(2 * u64::from(ranks));
            let mut hosted = self.world.hosted.values_mut().filter(|it| it.incarnation_id.rank == rank);
            hosted.next().into_iter().for_each(|it| it.program.pieces_left = pieces);
        }
        self.pass(Duration::from_millis(50));
        self.checkpoint(|rank| rank != sender);
        self.world.hosted.values_mut().for_each(|it| it.program.pieces_left = u64::MAX);
    }

    pub fn kill(&mut self, rank: Rank) {
        let incarnation = self.ledger.roster().ranks[rank as usize].incarnation;
        self.world.proposals.push(Command::Propose(Proposal::Crashed {
            incarnation_id: IncarnationId { rank, incarnation },
            signal: libc::SIGKILL,
            progress: self.last_step,
            circumstance: Circumstance::Waiting,
        }));
        self.round();
    }

    pub fn run_until(&mut self, what: &str, is_done: impl Fn(&Job) -> bool) {
        let deadline = self.now + PATIENCE;
        while !is_done(self) {
            assert!(self.now < deadline, "the job stands still, while the test waits for {what}");
            self.round();
        }
    }

    fn pass(&mut self, time: Duration) {
        let end = self.now + time;
        self.run_until("time to pass", |job| job.now >= end);
    }

    fn checkpoint(&mut self, is_chosen: impl Fn(Rank) -> bool) {
        // A capture that nobody has asked for is for no call, and keeps its whole tails.
        let free = self.world.hosted.values_mut().filter(|it| it.pinned.is_none());
        free.filter(|it| is_chosen(it.incarnation_id.rank)).for_each(|it| it.is_capture_wanted = true);
        self.pass(Duration::from_millis(100));
    }

    fn round(&mut self) {
        self.now += TICK / ROUNDS_IN_A_TICK;
        self.use_disks();
        self.ledger.apply(self.now.as_millis() as u64, &std::mem::take(&mut self.world.proposals));
        assert_eq!(self.ledger.roster().end, None);
        let (now, world) = (self.now, &mut self.world);
        for (to, arrival) in std::mem::take(&mut world.arrivals) {
            world.me = to;
            world.hand_over(arrival, self.machines.get_mut(&to).unwrap(), now);
        }
        let is_tick = now.as_nanos().is_multiple_of(TICK.as_nanos());
        for (&me, machine) in &mut self.machines {
            world.me = me;
            machine.handle_roster(self.ledger.roster().clone(), now, world);
            let ranks = Vec::from_iter(world.hosted.keys().filter(|it| it.0 == me).map(|it| it.1));
            for &rank in ranks.iter() {
                world.rank(rank).is_capture_wanted &= !self.refuses_captures;
                if !machine.is_congested(rank) {
                    let events = world.rank(rank).run(self.last_step);
                    events.into_iter().for_each(|event| machine.handle_rank(rank, event, now, world));
                }
            }
            if is_tick {
                machine.tick(now, world);
            }
            machine.flush(now, world);
            for rank in ranks {
                let Hosted { incarnation_id, log, link, pressure, .. } = world.rank(rank);
                log.set_budget(self.budget);
                log.spill_room = self.spill_room;
                let failure = is_tick.then(|| log.tick(link, now, DISK_PATIENCE)).flatten();
                let unfit =
                    failure.map(|it| Proposal::Unfit { incarnation_id: *incarnation_id, reason: it.into() });
                if !machine.is_congested(rank) {
                    log.collect_spilled(now);
                }
                let latest = log.tend(link, &self.spiller, now, || machine.received_backlog(rank));
                if std::mem::replace(pressure, latest) != latest {
                    machine.handle_rank(rank, RankEvent::Pressure(latest), now, world);
                }
                world.proposals.extend(unfit.map(Command::Propose));
            }
        }
    }

    fn use_disks(&mut self) {
        let blocking = &Blocking::outside_the_loop();
        self.work.1.extend(self.work.0.try_iter());
        let odds = match self.disks {
            Disks::HungUntil(end) if self.now < end => return,
            Disks::Quick | Disks::HungUntil(_) => 1,
            Disks::Slow => 8,
        };
        for work in std::mem::take(&mut self.work.1) {
            if self.roll(odds) == 0 {
                work(blocking);
                self.reads += 1;
            } else {
                self.work.1.push(work);
            }
        }
        while self.roll(odds) < 4 && (self.spill_next)(blocking) {
            self.spills += 1;
        }
    }
}

impl Hosted {
    fn run(&mut self, last_step: u64) -> Vec<RankEvent> {
        self.program.run(last_step);
        if std::mem::take(&mut self.is_capture_wanted) {
            let image = postcard::to_stdvec(&self.program.state).unwrap();
            self.staging.file().write_all_at(&image, 0).unwrap();
            self.program.capture(image.len() as u64);
        }
        let mut events = vec![RankEvent::InboxHasRoom];
        self.link.look();
        while let Some(record) = self.link.next_record(&mut Default::default()).unwrap() {
            match record {
                Record::Appended { to, span } => {
                    self.log.appended(to, span).unwrap();
                    events.push(RankEvent::Appended { to: Destination::Rank(to), len: span.len.into() });
                }
                Record::Report(report) => events.push(RankEvent::Report(report)),
                Record::Taken(few) => self.taken.extend(few),
                Record::Captured { unreplayed, deliveries, image_len } => {
                    self.log.close_pages();
                    let capture = Capture { taken: std::mem::take(&mut self.taken), unreplayed, deliveries };
                    events.push(RankEvent::Captured { capture, image_len });
                }
                _ => {}
            }
        }
        events
    }
}

impl World {
    fn rank(&mut self, rank: Rank) -> &mut Hosted {
        self.hosted.get_mut(&(self.me, rank)).unwrap()
    }

    fn hand_over(&mut self, arrival: Arrival, machine: &mut Machine, now: Time) {
        match arrival {
            Arrival::Message(from, message, body) => {
                machine.handle_message(Peer::Machine(from), &message, &body, now, self)
            }
            Arrival::Stored(id) => machine.handle_vault(VaultEvent::Arrived(id.into()), now, self),
            Arrival::Fetched(id) => {
                let mut file = private_memory("checkpoint").unwrap();
                file.write_all(&self.stored[&id]).unwrap();
                let mut checksums = Checksums::default();
                checksums.update(&self.stored[&id]);
                let blocking = &Blocking::outside_the_loop();
                let fetched =
                    Fetched::open(LargeFile::new(file), &checksums, Duration::MAX, blocking).unwrap();
                if machine.handle_fetched(id, &fetched.manifest) {
                    self.fetched.insert(id.rank, fetched);
                }
            }
        }
    }
}

impl Network for World {
    fn send(&mut self, to: Peer, message: &Message, body: &[u8]) {
        let Peer::Machine(to) = to else { return };
        self.arrivals.push_back((to, Arrival::Message(self.me, message.clone(), body.to_vec())));
    }

    fn ship(&mut self, to: Peer, from: IncarnationId, stream: Destination, range: Range<u64>) {
        let (message, mut body) = (Message::Payload { from, to: stream, at: range.start }, Vec::new());
        self.rank(from.rank).log.visit(stream, range, |part| body.extend_from_slice(part.bytes()));
        self.send(to, &message, &body);
    }
}

impl Rings for World {}

impl Lanes for World {}

impl SenderLogs for World {
    fn is_in_memory(&mut self, rank: Rank, stream: Destination, range: Range<u64>) -> bool {
        self.rank(rank).log.is_in_memory(stream, range)
    }

    fn digest(&mut self, rank: Rank, stream: Destination, start: Mark, end: u64) -> Option<Mark> {
        self.rank(rank).log.digest(stream, start, end)
    }

    fn free(&mut self, rank: Rank, stream: Destination, end: u64) {
        self.rank(rank).log.free(stream, end);
    }

    fn leave_output(&mut self, _: Rank, _: Destination, _: Range<u64>) -> bool {
        unreachable!("nothing is printed")
    }
}

impl RankProcesses for World {
    fn deliver(&mut self, rank: Rank, source: Rank, bytes: &[u8], end: Mark) -> bool {
        self.rank(rank).link.deliver(source, bytes, end)
    }

    fn start(&mut self, incarnation_id: IncarnationId, checkpoint: Option<CheckpointId>, _: &[u8]) -> bool {
        let (IncarnationId { rank, incarnation }, shape) = (incarnation_id, self.shape);
        let setup = Setup {
            rank,
            incarnation,
            ranks: shape.ranks,
            appnum: 0,
            first_placement: Default::default(),
            protected: true,
            has_verbs: false,
            carrying: Default::default(),
            is_resumed: false,
            machine: String::new(),
            created: Duration::ZERO,
            daemon: 0,
            page_size: shape.page_size,
            pages: (shape.budget / u64::from(shape.page_size)) as u32,
        };
        let (link, files) = DaemonEnd::create(&setup).unwrap();
        let budget = Budget::fixed(shape.budget);
        let mut log = Log::new(&setup, &link, budget, std::env::temp_dir(), 64 << 20, &self.workers);
        let fetched = checkpoint.map(|_| self.fetched.remove(&rank).unwrap());
        let state = fetched.as_ref().map(|fetched| {
            log.inherit(fetched);
            let mut image = vec![0; fetched.manifest.image_len as usize];
            fetched.image(&Blocking::outside_the_loop()).unwrap().read_exact_at(&mut image, 0).unwrap();
            postcard::from_bytes::<State>(&image).unwrap()
        });
        let hosted = Hosted {
            incarnation_id,
            program: Program::new(RankEnd::of(files.link.as_fd()).unwrap(), state, shape.longest),
            link,
            log,
            staging: LargeFile::new(private_memory("staging").unwrap()),
            pinned: fetched.as_ref().map(Fetched::pin),
            taken: Vec::new(),
            is_capture_wanted: false,
            pressure: Pressure::None,
        };
        self.hosted.insert((self.me, rank), hosted);
        true
    }

    fn stop(&mut self, rank: Rank) {
        self.hosted.remove(&(self.me, rank));
    }

    fn permit_effect(&mut self, _: Rank, _: Time) {
        unreachable!("no file is used")
    }

    fn request_capture(&mut self, rank: Rank) {
        self.rank(rank).is_capture_wanted = true;
    }
}

impl Vaults for World {
    fn pin(&mut self, id: CheckpointId, manifest: &Manifest) {
        let hosted = self.rank(id.rank);
        let image = crate::staging::Image::new(&hosted.staging, manifest.image_len, None);
        hosted.pinned = Some(Pinned::new(manifest, image, &hosted.log, Duration::MAX));
    }

    fn repin(&mut self, id: CheckpointId, manifest: &Manifest) {
        let pinned = &mut self.rank(id.rank).pinned;
        *pinned = pinned.as_ref().map(|pinned| pinned.with_tails_of(manifest));
    }

    fn unpin(&mut self, rank: Rank) {
        self.rank(rank).pinned = None;
    }

    fn deposit(&mut self, CopyId { checkpoint: id, .. }: CopyId, to: MachineId) {
        let pinned = self.rank(id.rank).pinned.clone().unwrap();
        let mut bytes = vec![0; pinned.len() as usize];
        pinned.read_at(&mut bytes, 0).unwrap();
        self.stored.insert(id, bytes);
        self.forward(id, to);
    }

    fn forward(&mut self, id: CheckpointId, to: MachineId) {
        self.arrivals.push_back((to, Arrival::Stored(id)));
    }

    fn rebuild(&mut self, _: CopyId, _: &[Holder], _: MachineId) {
        unreachable!("all copies are whole")
    }

    fn fetch(&mut self, id: CheckpointId, _: &[Holder]) {
        self.arrivals.push_back((self.me, Arrival::Fetched(id)));
    }

    fn remove(&mut self, _: CopyId) {}
}

impl ArchiveStore for World {
    fn archive(&mut self, _: Task) {
        unreachable!("there are no archives")
    }
}

impl Consensus for World {
    fn propose(&mut self, proposal: Proposal) {
        self.proposals.push(Command::Propose(proposal));
    }
}
