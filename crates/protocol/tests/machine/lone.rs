//! One real [`Machine`]. The test plays its ranks, its disk, the consensus group and every other machine.

use regrow_protocol::machine::{
    ArchiveStore, Assurance, Config, Consensus, Lanes, Limits, Machine, Manifest, Network, OutletState, Peer,
    RankEvent, RankProcesses, RingState, Rings, SenderLogs, Stretch, TICK, Task, VaultEvent, Vaults,
};
use regrow_protocol::message::Message;
use regrow_protocol::roster::{self, Placement, Proposal, ReplicaSet, Roster};
use regrow_protocol::{
    Basis, CheckpointId, Copies, CopyId, Destination, Holder, Incarnation, IncarnationId, MachineId, Mark,
    Rank, Share, Time,
};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// The real machine, and the others in its job.
pub const ME: MachineId = MachineId(1);
pub const B: MachineId = MachineId(2);
pub const C: MachineId = MachineId(3);
pub const D: MachineId = MachineId(4);
pub const E: MachineId = MachineId(5);

pub const WAIT_FOR_MACHINES: Duration = Duration::from_secs(30);

/// One call of `World`.
#[derive(Clone, Debug, PartialEq)]
pub enum Act {
    Send(Peer, Message, Vec<u8>),
    Ship(Peer, Destination, Range<u64>),
    Free(Rank, Destination, u64),
    LeaveOutput(Rank, Destination, Range<u64>),
    Deliver {
        rank: Rank,
        source: Rank,
        bytes: Vec<u8>,
    },
    Start {
        incarnation_id: IncarnationId,
        checkpoint: Option<CheckpointId>,
        receipts: Vec<u8>,
    },
    Stop(Rank),
    /// Each with the rank at the far end.
    CloseOutlet(Rank),
    CloseInlet(Rank),
    SealRing(Rank),
    Assure(Rank, Assurance),
    PermitEffect(Rank, Time),
    RequestCapture(Rank),
    Pin(CheckpointId, Manifest),
    Repin(CheckpointId, Manifest),
    Unpin(Rank),
    Deposit(CheckpointId, MachineId),
    Forward(CheckpointId, MachineId),
    Fetch(CheckpointId, MachineId),
    Remove(CopyId),
    DepositShare(CheckpointId, Share, MachineId),
    FetchShares(CheckpointId, Vec<Holder>),
    Rebuild(CopyId, Vec<Holder>, MachineId),
    Archive(Task),
    Propose(Proposal),
}

/// Each method lets one thing happen, and returns all that the machine did about it.
pub struct Lone {
    pub machine: Machine,
    pub now: Time,
    /// How many more payloads its links take.
    pub room: u64,
    /// Whether its ranks can be isolated.
    pub is_computing: bool,
    /// Whether its store has long failed to deliver a read.
    pub disk_hangs: bool,
    /// In each stream of its sender logs, what is before this has spilled and cannot be read at once.
    pub spilled: u64,
    /// What its ranks have committed at each inlet.
    pub committed: Option<Mark>,
    /// How far they have shipped at each outlet. They leave the rest to the daemon.
    pub shipped: u64,
    pub ring: Ring,
}

/// That of each of its ranks. A record takes up one position.
#[derive(Clone, Default)]
pub struct Ring {
    pub records: Vec<Stretch<'static>>,
    pub safe: u64,
    pub shared: u64,
}

/// With k = 2, and no checkpoint that a test does not ask for.
pub fn config() -> Config {
    Config {
        me: ME,
        replicas: 2,
        protected: true,
        carries: false,
        copies: Copies::Whole,
        checkpoint_every: Duration::from_secs(86_400),
        archive_every: None,
        wait_for_machines: WAIT_FOR_MACHINES,
        limits: Limits::default(),
    }
}

pub fn set(version: u64, writer: Incarnation, members: &[MachineId]) -> ReplicaSet {
    ReplicaSet { version, writer, members: members.into() }
}

/// A rank whose current incarnation is the writer of the last set, and runs on its first member.
pub fn placed(sets: &[ReplicaSet]) -> Placement {
    let own = sets.last().expect("a rank has a set");
    let (machine, incarnation) = (own.members[0], own.writer);
    Placement { machine, incarnation, sets: sets.to_vec(), recovering: incarnation > 0, exit: None }
}

/// An incarnation of rank 0, which most stories are about.
pub fn incarnation_id(incarnation: Incarnation) -> IncarnationId {
    IncarnationId { rank: 0, incarnation }
}

pub fn checkpoint(incarnation: Incarnation, number: u64) -> CheckpointId {
    CheckpointId { rank: 0, incarnation, number, basis: Basis::SelfContained }
}

impl Lone {
    /// Knows of five machines, and of no ranks yet.
    pub fn new(config: Config) -> Lone {
        let machines = [ME, B, C, D, E].map(|id| {
            let (name, address) = (format!("n{}", id.0), ([127, 0, 0, 1], 0).into());
            (
                id,
                roster::Machine {
                    rack: name.clone(),
                    name,
                    address,
                    pid: 1,
                    platform: 0,
                    size: Default::default(),
                    lost: false,
                },
            )
        });
        let mut lone = Lone {
            machine: Machine::new(config),
            now: Duration::from_secs(100),
            room: u64::MAX,
            is_computing: false,
            disk_hangs: false,
            spilled: 0,
            committed: None,
            shipped: 0,
            ring: Ring::default(),
        };
        lone.decide(|roster| roster.machines = Arc::new(machines.into()));
        lone
    }

    /// The consensus group makes the next roster.
    pub fn decide(&mut self, change: impl FnOnce(&mut Roster)) -> Vec<Act> {
        let mut roster = Roster::clone(self.machine.roster());
        roster.version += 1;
        change(&mut roster);
        self.step(|machine, now, world| machine.handle_roster(Arc::new(roster), now, world))
    }

    /// Places the next rank, or moves an earlier one.
    pub fn place(&mut self, rank: Rank, sets: &[ReplicaSet]) -> Vec<Act> {
        self.decide(|roster| {
            if roster.placement(rank).is_some() {
                roster.ranks.update(rank, |placement| *placement = placed(sets));
            } else {
                roster.ranks.push(placed(sets));
            }
            let mut hosts: Vec<_> = roster.ranks.distinct().map(|placement| placement.machine).collect();
            hosts.sort();
            hosts.dedup();
            (roster.hosts, roster.layout) = (Arc::new(hosts), roster.layout + 1);
            roster.era += u64::from(sets.len() > 1);
            roster.version = sets.iter().map(|set| set.version).fold(roster.version, u64::max);
        })
    }

    pub fn hear(&mut self, from: MachineId, message: Message, body: &[u8]) -> Vec<Act> {
        self.step(|machine, now, world| {
            machine.handle_message(Peer::Machine(from), &message, body, now, world)
        })
    }

    pub fn rank(&mut self, rank: Rank, event: RankEvent) -> Vec<Act> {
        self.step(|machine, now, world| machine.handle_rank(rank, event, now, world))
    }

    pub fn vault(&mut self, event: VaultEvent) -> Vec<Act> {
        self.step(|machine, now, world| machine.handle_vault(event, now, world))
    }

    /// Lets whole ticks pass, until at least this much time has.
    pub fn wait(&mut self, time: Duration) -> Vec<Act> {
        let (end, mut acts) = (self.now + time, Vec::new());
        while self.now < end {
            self.now += TICK;
            acts.extend(self.step(|machine, now, world| machine.tick(now, world)));
        }
        acts
    }

    /// Any call of the machine, with the flush that follows each.
    pub fn step(&mut self, happen: impl FnOnce(&mut Machine, Time, &mut Acts)) -> Vec<Act> {
        let Lone { room, is_computing, disk_hangs, spilled, committed, shipped, .. } = *self;
        let mut acts = Acts {
            done: Vec::new(),
            room,
            is_computing,
            disk_hangs,
            spilled,
            committed,
            shipped,
            ring: self.ring.clone(),
        };
        happen(&mut self.machine, self.now, &mut acts);
        self.machine.flush(self.now, &mut acts);
        self.room = acts.room;
        acts.done
    }
}

/// The messages among `acts` that go to one machine.
pub fn sent_to(to: MachineId, acts: &[Act]) -> Vec<Message> {
    let message = |act: &Act| match act {
        Act::Send(peer, message, _) if *peer == Peer::Machine(to) => Some(message.clone()),
        _ => None,
    };
    acts.iter().filter_map(message).collect()
}

/// Refuses nothing, while its links have room. Every stream in its sender logs consists of zeros.
pub struct Acts {
    done: Vec<Act>,
    room: u64,
    is_computing: bool,
    disk_hangs: bool,
    spilled: u64,
    committed: Option<Mark>,
    shipped: u64,
    ring: Ring,
}

impl Rings for Acts {
    fn ring(&mut self, _rank: Rank) -> RingState {
        RingState { safe: self.ring.safe, end: self.ring.records.len() as u64, shared: self.ring.shared }
    }

    fn read_ring(&mut self, rank: Rank, range: Range<u64>, mut each: impl FnMut(Stretch)) {
        assert!(!self.done.contains(&Act::Stop(rank)), "its ring is gone");
        self.ring.records[range.start as usize..range.end as usize].iter().for_each(|&stretch| each(stretch));
    }

    fn seal_ring(&mut self, rank: Rank, _roster: &Roster) {
        self.done.push(Act::SealRing(rank));
    }

    fn assure(&mut self, rank: Rank, assurance: Assurance) {
        self.done.push(Act::Assure(rank, assurance));
    }
}

impl Lanes for Acts {
    fn outlet(&mut self, _rank: Rank, _to: Rank) -> OutletState {
        OutletState { claimed: self.shipped, shipped: self.shipped, kept_from: u64::MAX }
    }

    fn close_outlet(&mut self, rank: Rank, to: Rank) -> OutletState {
        self.done.push(Act::CloseOutlet(to));
        self.outlet(rank, to)
    }

    fn inlet(&mut self, _rank: Rank, _from: Rank) -> Option<Mark> {
        self.committed
    }

    fn close_inlet(&mut self, _rank: Rank, from: Rank) -> Option<Mark> {
        self.done.push(Act::CloseInlet(from));
        self.committed
    }
}

impl Network for Acts {
    fn send(&mut self, to: Peer, message: &Message, body: &[u8]) {
        self.done.push(Act::Send(to, message.clone(), body.to_vec()));
    }

    fn has_room(&mut self, _to: Peer, _len: u64) -> bool {
        self.room > 0
    }

    fn ship(&mut self, to: Peer, _from: IncarnationId, stream: Destination, range: Range<u64>) {
        self.room -= 1;
        self.done.push(Act::Ship(to, stream, range));
    }
}

impl SenderLogs for Acts {
    fn digest(&mut self, _rank: Rank, _stream: Destination, start: Mark, end: u64) -> Option<Mark> {
        (start.position >= self.spilled.min(end))
            .then(|| start.after(&vec![0; (end - start.position) as usize]))
    }

    fn append_stderr(&mut self, _rank: Rank, _bytes: &[u8]) {}

    fn free(&mut self, rank: Rank, stream: Destination, end: u64) {
        self.done.push(Act::Free(rank, stream, end));
    }

    fn leave_output(&mut self, rank: Rank, stream: Destination, range: Range<u64>) -> bool {
        self.done.push(Act::LeaveOutput(rank, stream, range));
        true
    }
}

impl RankProcesses for Acts {
    fn deliver(&mut self, rank: Rank, source: Rank, bytes: &[u8], _end: Mark) -> bool {
        self.done.push(Act::Deliver { rank, source, bytes: bytes.to_vec() });
        true
    }

    fn start(
        &mut self,
        incarnation_id: IncarnationId,
        checkpoint: Option<CheckpointId>,
        receipts: &[u8],
    ) -> bool {
        self.done.push(Act::Start { incarnation_id, checkpoint, receipts: receipts.to_vec() });
        true
    }

    fn stop(&mut self, rank: Rank) {
        self.done.push(Act::Stop(rank));
    }

    fn permit_effect(&mut self, rank: Rank, until: Time) {
        self.done.push(Act::PermitEffect(rank, until));
    }

    fn request_capture(&mut self, rank: Rank) {
        self.done.push(Act::RequestCapture(rank));
    }

    fn isolate(&mut self, _rank: Rank) -> bool {
        self.is_computing
    }
}

impl Vaults for Acts {
    fn pin(&mut self, id: CheckpointId, manifest: &Manifest) {
        self.done.push(Act::Pin(id, manifest.clone()));
    }

    fn repin(&mut self, id: CheckpointId, manifest: &Manifest) {
        self.done.push(Act::Repin(id, manifest.clone()));
    }

    fn unpin(&mut self, rank: Rank) {
        self.done.push(Act::Unpin(rank));
    }

    fn deposit(&mut self, CopyId { checkpoint: id, share }: CopyId, to: MachineId) {
        self.done.push(share.map_or(Act::Deposit(id, to), |share| Act::DepositShare(id, share, to)));
    }

    fn forward(&mut self, id: CheckpointId, to: MachineId) {
        self.done.push(Act::Forward(id, to));
    }

    fn rebuild(&mut self, copy: CopyId, from: &[Holder], to: MachineId) {
        self.done.push(Act::Rebuild(copy, from.to_vec(), to));
    }

    fn fetch(&mut self, id: CheckpointId, from: &[Holder]) {
        self.done.push(match *from {
            [Holder { machine, share: None }] => Act::Fetch(id, machine),
            _ => Act::FetchShares(id, from.to_vec()),
        });
    }

    fn is_in_doubt(&mut self, _id: CopyId) -> bool {
        self.disk_hangs
    }

    fn remove(&mut self, id: CopyId) {
        self.done.push(Act::Remove(id));
    }
}

impl ArchiveStore for Acts {
    fn archive(&mut self, task: Task) {
        self.done.push(Act::Archive(task));
    }
}

impl Consensus for Acts {
    fn propose(&mut self, proposal: Proposal) {
        self.done.push(Act::Propose(proposal));
    }
}
