//! Raft, from the `raft` crate. No other file knows which.
//!
//! Its state is in memory only. That is sound because a voter's id dies with its daemon. Its snapshots
//! hold only an index and the voters: a machine takes one once its own ledger has reached that index.

use crate::history::Batch;
use crate::pace;
use crate::rules::VoterId;
use protobuf::Message as _;
use raft::eraftpb::{
    ConfChange, ConfChangeType, ConfState, Entry, EntryType, Message, MessageType, Snapshot,
};
use raft::storage::MemStorage;
use raft::{INVALID_ID, RawNode, SnapshotStatus, StateRole};
use std::collections::BTreeMap;

const ENTRIES_KEPT: u64 = 64;
/// In ticks.
const NEVER: usize = u16::MAX as usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Change {
    /// Sends it the log, without counting on it yet.
    Train(VoterId),
    Promote(VoterId),
    Remove(VoterId),
    /// Asks it to stand for election now.
    HandOver(VoterId),
}

pub(crate) struct RaftMessage(Message);

impl RaftMessage {
    pub fn decode(bytes: &[u8]) -> Option<RaftMessage> {
        Message::parse_from_bytes(bytes).ok().map(RaftMessage)
    }

    pub fn from(&self) -> VoterId {
        self.0.from
    }

    pub fn to(&self) -> VoterId {
        self.0.to
    }
}

/// What Raft has to show for the calls since it was last asked.
#[derive(Default)]
pub(crate) struct Progress {
    pub messages: Vec<(VoterId, Vec<u8>)>,
    pub committed: Vec<(u64, Batch)>,
}

pub(crate) struct Consensus {
    node: RawNode<MemStorage>,
    /// Sorted, as the ledger records them.
    voters: Vec<VoterId>,
    learners: Vec<VoterId>,
    /// Waits for the ledger to reach its index.
    snapshot: Option<Message>,
    /// For how many ticks it has led with an entry in flight, and none committed.
    stalled_for: u64,
    /// For how many more ticks it does not stand for election.
    aside_for: u64,
    /// For how many ticks this leader has trained each learner, and then has passed it over.
    training: BTreeMap<VoterId, u64>,
}

impl Consensus {
    /// One of the founding voters, whose ids are 1 to `count`.
    pub fn founding(id: VoterId, count: usize) -> Consensus {
        let voters: Vec<VoterId> = (1..=count as VoterId).collect();
        // Starting from a snapshot makes the leader send one to each later voter, which so learns the group.
        let mut snapshot = Snapshot::default();
        snapshot.mut_metadata().index = 1;
        snapshot.mut_metadata().term = 1;
        snapshot.mut_metadata().set_conf_state(ConfState::from((voters.clone(), [])));
        let storage = MemStorage::new();
        storage.wl().apply_snapshot(snapshot).expect("the storage is empty");
        Consensus::new(id, storage, voters)
    }

    /// A machine that a leader has begun to train.
    pub fn recruit(id: VoterId) -> Consensus {
        Consensus::new(id, MemStorage::new(), Vec::new())
    }

    fn new(id: VoterId, storage: MemStorage, voters: Vec<VoterId>) -> Consensus {
        let config = raft::Config {
            id,
            heartbeat_tick: pace::BEAT as usize,
            election_tick: pace::ELECTION as usize,
            // Only bounds what `tick` may pin.
            max_election_tick: NEVER,
            check_quorum: true,
            pre_vote: true,
            max_size_per_msg: 1 << 20,
            ..raft::Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let node = RawNode::new(&config, storage, &logger).expect("the configuration is valid");
        Consensus {
            node,
            voters,
            learners: Vec::new(),
            snapshot: None,
            stalled_for: 0,
            aside_for: 0,
            training: BTreeMap::new(),
        }
    }

    pub fn id(&self) -> VoterId {
        self.node.raft.id
    }

    pub fn term(&self) -> u64 {
        self.node.raft.term
    }

    pub fn voters(&self) -> &[VoterId] {
        &self.voters
    }

    pub fn learners(&self) -> &[VoterId] {
        &self.learners
    }

    pub fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    /// Whether it leads, and has applied all that it or any earlier leader proposed.
    pub fn is_idle_leader(&self) -> bool {
        self.is_leader() && self.node.raft.raft_log.applied == self.node.raft.raft_log.last_index()
    }

    pub fn has_caught_up(&self, learner: VoterId) -> bool {
        let progress = self.node.raft.prs().get(learner);
        progress
            .is_some_and(|progress| progress.matched + ENTRIES_KEPT / 2 >= self.node.raft.raft_log.committed)
            && progress.is_some_and(|progress| progress.matched > 0)
    }

    /// Whether it answers, and has the whole log, so that it could win an election.
    pub fn is_level(&self, voter: VoterId) -> bool {
        let raft = &self.node.raft;
        raft.prs().get(voter).is_some_and(|it| it.recent_active && it.matched == raft.raft_log.last_index())
    }

    /// The machines that this leader has tried in vain to train. Others may reach them, so they are not suspect.
    pub fn passed_over(&self) -> impl Iterator<Item = VoterId> {
        self.training.iter().filter(|(_, age)| **age >= pace::STUCK).map(|(&learner, _)| learner)
    }

    fn tick_training(&mut self) {
        let is_leader = self.is_leader();
        for &learner in &self.learners {
            self.training.entry(learner).or_default();
        }
        self.training.retain(|id, age| {
            *age += 1;
            let is_remembered = self.learners.contains(id) || *age > pace::STUCK;
            is_leader && is_remembered && !self.voters.contains(id) && *age < pace::PASSED_OVER
        });
    }

    pub fn tick(&mut self) {
        self.tick_training();
        // Heartbeats are short, and get through where a long entry does not. Another voter may have better links.
        self.stalled_for = if self.is_leader() && !self.is_idle_leader() { self.stalled_for + 1 } else { 0 };
        if self.stalled_for >= pace::STALLED {
            self.node.raft.become_follower(self.term(), INVALID_ID);
            self.aside_for = pace::STALLED;
        }
        self.aside_for = self.aside_for.saturating_sub(1);
        // The crate draws its timeouts from the system's randomness. Pinning this one before each use
        // makes runs repeat, and staggering them avoids split votes.
        let timeout = pace::ELECTION as usize + self.turn() * pace::BEAT as usize;
        self.node.raft.set_randomized_election_timeout(if self.aside_for > 0 { NEVER - 1 } else { timeout });
        self.node.tick();
    }

    /// How many voters stand for election before this one.
    fn turn(&self) -> usize {
        self.voters.iter().take_while(|&&voter| voter < self.id()).count()
    }

    /// Stands for election now, unless there is a leader or an election.
    pub fn campaign(&mut self) {
        let raft = &self.node.raft;
        if raft.leader_id == INVALID_ID
            && self.aside_for == 0
            && matches!(raft.state, StateRole::Follower | StateRole::PreCandidate)
        {
            self.node.campaign().expect("a campaign can always begin");
        }
    }

    /// If `voter` is the leader, stops waiting for it, and says so. Should it be alive, its next heartbeat undoes this.
    pub fn give_up_on(&mut self, voter: VoterId) -> bool {
        let was_followed = self.node.raft.leader_id == voter && !self.is_leader();
        if was_followed {
            self.node.raft.become_follower(self.term(), INVALID_ID);
            // The voters still stand a beat apart. Their ticks are not in step, so one tick could be no time.
            self.node.raft.election_elapsed = pace::ELECTION as usize - 1;
        }
        was_followed
    }

    pub fn step(&mut self, RaftMessage(message): RaftMessage) {
        if message.get_msg_type() == MessageType::MsgSnapshot {
            self.snapshot = Some(message);
        } else {
            // It fails only for an answer from a voter that has since been removed.
            let _ = self.node.step(message);
        }
    }

    /// The caller checks what became of a proposal by looking at the ledger, so a refusal needs no report.
    pub fn propose(&mut self, batch: &Batch) {
        let _ = self.node.propose(Vec::new(), postcard::to_stdvec(batch).expect("a Vec accepts every write"));
    }

    pub fn reconfigure(&mut self, change: Change) {
        let (change_type, node_id) = match change {
            Change::Train(voter) => (ConfChangeType::AddLearnerNode, voter),
            Change::Promote(voter) => (ConfChangeType::AddNode, voter),
            Change::Remove(voter) => (ConfChangeType::RemoveNode, voter),
            Change::HandOver(voter) => {
                self.node.transfer_leader(voter);
                // The word has been sent. The crate would now refuse all proposals, even if that voter is dead.
                return self.node.raft.abort_leader_transfer();
            }
        };
        let _ = self
            .node
            .propose_conf_change(Vec::new(), ConfChange { change_type, node_id, ..Default::default() });
    }

    /// `ledger_index` is how far this machine's ledger has come. The caller applies all that is committed.
    pub fn advance(&mut self, ledger_index: u64) -> Progress {
        let is_covered = |message: &mut Message| message.get_snapshot().get_metadata().index <= ledger_index;
        if let Some(message) = self.snapshot.take_if(is_covered) {
            let _ = self.node.step(message);
        }
        let mut progress = Progress::default();
        while self.node.has_ready() {
            let mut ready = self.node.ready();
            let mut messages = ready.take_messages();
            if !ready.snapshot().is_empty() {
                self.node
                    .store()
                    .wl()
                    .apply_snapshot(ready.snapshot().clone())
                    .expect("it is newer than the log");
                self.note_group(ready.snapshot().get_metadata().get_conf_state().clone());
            }
            self.node.store().wl().append(ready.entries()).expect("the entries continue the log");
            self.apply(ready.take_committed_entries(), &mut progress);
            messages.extend(ready.take_persisted_messages());
            let mut rest = self.node.advance(ready);
            messages.extend(rest.take_messages());
            self.apply(rest.take_committed_entries(), &mut progress);
            self.node.advance_apply();
            for message in messages {
                if message.get_msg_type() == MessageType::MsgSnapshot {
                    // If it is lost, the next append is refused and causes another. They are tiny.
                    self.node.report_snapshot(message.to, SnapshotStatus::Finish);
                }
                progress
                    .messages
                    .push((message.to, message.write_to_bytes().expect("a Vec accepts every write")));
            }
        }
        // A leader may inherit, and commit, its own removal. The crate leaves it in office, refusing every proposal.
        if self.is_leader() && !self.voters.contains(&self.id()) {
            self.node.raft.become_follower(self.term(), INVALID_ID);
        }
        progress
    }

    fn apply(&mut self, entries: Vec<Entry>, progress: &mut Progress) {
        for entry in entries {
            let batch = if entry.get_entry_type() == EntryType::EntryConfChange {
                let change = ConfChange::parse_from_bytes(&entry.data).expect("a leader encoded it");
                let group = self.node.apply_conf_change(&change).expect("a leader never removes itself");
                self.note_group(group);
                Batch::default()
            } else if entry.data.is_empty() {
                Batch::default()
            } else {
                postcard::from_bytes(&entry.data).expect("a leader encoded it")
            };
            progress.committed.push((entry.index, batch));
            self.stalled_for = 0;
            // The storage makes its snapshots at this index, which must match the group that it holds.
            let mut storage = self.node.store().wl();
            storage.mut_hard_state().commit = entry.index;
            storage.compact(entry.index.saturating_sub(ENTRIES_KEPT)).expect("the log reaches that far");
        }
    }

    fn note_group(&mut self, mut group: ConfState) {
        group.voters.sort_unstable();
        group.learners.sort_unstable();
        (self.voters, self.learners) = (group.voters.clone(), group.learners.clone());
        self.node.store().wl().set_conf_state(group);
    }
}
