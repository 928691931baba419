//! What the consensus group has decided: which machines exist, and where each rank and its replicas are.
//!
//! The data path only reads the roster, and may skip versions. It asks for changes with a
//! [`Proposal`]. The rules that turn proposals into the next roster are in `regrow-control`.

mod archives;
mod balance;
mod orders;
mod placements;
mod places;

pub use archives::{Archived, Archives, Attempt, Phase, Step};
pub use balance::{Balance, Occupancy, Pace, Size};
pub use orders::{Drain, Failure, Order, Orders, Task, Victims};
pub use placements::Placements;
pub use places::{CHASSIS, Places};

use crate::durability::Repairs;
use crate::{Incarnation, IncarnationId, MachineId, Rank, Share};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;

/// With fewer, every replica set has k members in one rack.
pub const ENOUGH_RACKS: usize = 3;

/// A machine is overloaded if it is in more than this many times the usual number of replica sets. It is then only a stand-in,
/// or the few machines of a small rack would log and store for the whole job.
pub const MOST_LOAD: usize = 2;

/// A copy shares all that is large with its original, so that a commit costs the same in a job of any size.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roster {
    /// Grows with every change.
    pub version: u64,
    pub machines: Arc<BTreeMap<MachineId, Machine>>,
    /// Those of them that are lost, in the order in which they went. Several may have had one name.
    pub departed: Arc<VecDeque<MachineId>>,
    #[serde(default)]
    pub places: Arc<Places>,
    /// Empty until the job has started.
    pub ranks: Placements,
    /// The machines that host ranks, by their places in the tree of sweeps. It changes only with `layout`.
    pub hosts: Arc<Vec<MachineId>>,
    /// Grows whenever any rank gets a new replica set, as each new incarnation does.
    pub layout: u64,
    /// Grows whenever a machine goes, or any rank gets a new replica set, as each new incarnation does. It is 0 at the
    /// start. A gather or a sweep counts only if every machine has taken part in the same era.
    pub era: u64,
    /// The loggers of each set that an incarnation has had which was replaced since the last sweep, its own machine, and its successor's.
    /// These, and the peers that they know of, hold all carried receipts that a recovery can need.
    #[serde(default)]
    pub unswept: Arc<BTreeSet<Vec<MachineId>>>,
    /// For each silent machine, the spare that would get all its ranks. That fetches their checkpoints meanwhile.
    #[serde(default)]
    pub heirs: Arc<BTreeMap<MachineId, MachineId>>,
    /// The live machines that no rank's replica set has ever named. They hold nothing, and eras take no account of them.
    pub unused: Arc<BTreeSet<MachineId>>,
    /// The vaults that have lost a copy and may have lost others, each with the version in which that became known.
    /// Every rank that uses one must ask it again what it holds, and report.
    pub recounts: Arc<BTreeMap<MachineId, u64>>,
    /// The live machines whose stores are full or nearly so. They get a copy only if no other takes it.
    pub full_stores: Arc<BTreeSet<MachineId>>,
    #[serde(default)]
    pub gray: Arc<BTreeMap<MachineId, Gray>>,
    /// The live machines that have had no answer from some file system for a while.
    #[serde(default)]
    pub outages: Arc<BTreeMap<MachineId, Outage>>,
    pub archives: Archives,
    pub orders: Arc<Orders>,
    #[serde(default)]
    pub balance: Arc<Balance>,
    pub repairs: Arc<Repairs>,
    /// Why the job's answer may be wrong. With any, it ends with 1 in place of 0.
    pub doubts: Arc<Vec<Doubt>>,
    /// The machines from or on which no rank can be restarted without a doubt, each with the text of that.
    pub marks: Arc<BTreeMap<MachineId, String>>,
    /// Some rank has yet to [arrive](Proposal::Arrived), so all wait in `MPI_Init`.
    #[serde(default)]
    pub awaits_ranks: bool,
    /// The first rank that has exited without calling `MPI_Init`, in which any other would wait for it.
    pub absentee: Option<Rank>,
    /// How often the user has sent all ranks `SIGUSR1`, and `SIGUSR2`.
    pub user_signals: [u32; 2],
    /// The first rank that has called `MPI_Abort`, and its code, until the end.
    pub abort: Option<(Rank, i32)>,
    pub end: Option<End>,
    /// Of the ranks that had exited or aborted by the end. Empty until then.
    pub finishes: Arc<BTreeMap<Rank, Finish>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Machine {
    pub name: String,
    pub rack: String,
    pub address: SocketAddr,
    pub pid: u32,
    /// Machines with equal values compute the same bits, so a rank may move between them.
    pub platform: u64,
    #[serde(default)]
    pub size: Size,
    /// Final: a lost machine's ranks have been replaced, and nothing that it holds counts.
    pub lost: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Placement {
    pub machine: MachineId,
    pub incarnation: Incarnation,
    /// Every set that may hold the rank's saved receipts or durable checkpoint, oldest first.
    /// The current incarnation writes to the last, which is always its own.
    pub sets: Vec<ReplicaSet>,
    /// True from a restart until [`Proposal::CaughtUp`].
    pub recovering: bool,
    /// The rank's exit code. It stays, even if the rank is later restarted to serve its log, unless the exit was [early](Finish).
    pub exit: Option<i32>,
}

/// The machines that keep a rank's receipts and checkpoints, so that any k-1 of them may be lost.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaSet {
    /// The roster version that made this set. It differs between any two sets of a rank.
    pub version: u64,
    /// The only incarnation that writes to it.
    pub writer: Incarnation,
    /// From k machines to the [widest](crate::Copies::widest_set), in order of preference, starting with the writer's own.
    pub members: Arc<[MachineId]>,
}

impl ReplicaSet {
    /// The members that are sent receipts.
    pub fn loggers(&self, k: usize) -> &[MachineId] {
        &self.members[..self.members.len().min(2 * k - 1)]
    }

    /// Whether the members that `answer` include one of any `k` that acknowledged something.
    pub fn is_readable(&self, k: usize, answer: impl Fn(MachineId) -> bool) -> bool {
        self.members.iter().filter(|&&member| !answer(member)).count() < k
    }
}

/// A machine that is alive, and far worse than others at serving as a replica or a voter. It keeps its ranks.
///
/// It gets no new checkpoint, no receipt waits for it, and it gives up its vote, wherever others can do that work. None of that
/// copies anything, since a machine is often slow for only a minute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Gray {
    pub ailment: Ailment,
    /// It has been so for minutes, and leaves the replica sets too.
    pub is_lasting: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ailment {
    /// Its processors or its link are slow, or it loses packets.
    Lag,
    Store,
}

impl std::fmt::Display for Ailment {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Ailment::Lag => {
                "answers far later than other machines, as when it is overloaded or loses packets"
            }
            Ailment::Store => "has a store that is far slower than other machines'",
        })
    }
}

/// How the job ended.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct End {
    pub code: i32,
    /// True if Regrow gave up, and false if the program or its user ended the job.
    pub halted: bool,
    /// What to tell the user. Empty after a normal finish.
    pub report: String,
}

/// A reason why the job's answer may be wrong.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Doubt {
    /// The first rank that it was true of.
    pub rank: Rank,
    /// It continues a sentence that starts with the rank's name.
    pub text: String,
}

impl std::fmt::Display for Doubt {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "rank {} {}", self.rank, self.text)
    }
}

/// Thousands of ranks may each have their own variant of one doubt.
const MOST_DOUBTS: usize = 20;

/// How far a rank got before it exited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Finish {
    /// How many bytes it wrote to stdout, and to stderr.
    pub printed: [u64; 2],
    /// The digest of the lines of its stdout, if it was restarted.
    pub digest: Option<u64>,
    /// It left without `MPI_Finalize`, as a handler of a signal may make it.
    pub is_early: bool,
    /// As [`Proposal::Terminated`] says, which this may overtake.
    pub is_terminated: bool,
    /// A process that it left running was given up, and may have a file to finish. So its 0 counts as 1.
    pub has_left_work: bool,
    /// It never called `MPI_Init`.
    pub is_absentee: bool,
}

/// Ends the reason of a [`Proposal::Unfit`] whose rank has had only errors from a file server for a long time.
pub const SEE_TO_SERVER: &str = ". See to the file server, and resume";

/// A change that a daemon asks for. Each is idempotent, and void if its `incarnation_id` has been replaced.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Proposal {
    /// A signal killed the rank after `progress` sends and receives. Restart it where it is.
    Crashed { incarnation_id: IncarnationId, signal: i32, progress: u64, circumstance: Circumstance },
    /// The rank cannot be started or restored on its machine, or the store there has lost part of its sender log.
    /// Try another, or halt.
    Unfit { incarnation_id: IncarnationId, reason: String },
    /// The rank has been restored from this checkpoint (0 for the program's start), and is replaying.
    Restored { incarnation_id: IncarnationId, checkpoint: u64 },
    /// The rank has replayed all of its receipts, and has sent and printed again all that is known to have left it.
    CaughtUp { incarnation_id: IncarnationId },
    /// Until just now the rank could not change a file, since a predecessor might have had a lease.
    AwaitedLease { incarnation_id: IncarnationId, waited_ms: u64 },
    /// All that the rank needs is on k members of the set with this version. Forget older sets.
    Settled { incarnation_id: IncarnationId, set: u64 },
    /// Vaults have lost copies of the rank's checkpoints, or those have been made again. Each incarnation numbers its
    /// reports, and the greatest counts.
    Copies { incarnation_id: IncarnationId, report: u64, shortage: Shortage },
    /// The rank has exited, its receipts are saved, and its output has been handed over.
    Exited { incarnation_id: IncarnationId, code: i32, finish: Finish },
    /// The rank called `MPI_Abort`. End the job with `code`, once every rank [has its output](Proposal::HasOutput).
    Abort { incarnation_id: IncarnationId, code: i32, finish: Finish },
    /// The rank exited without `MPI_Finalize`, and the others have not followed. End the job with
    /// the code of the lowest rank that failed, or 1. With no such rank it is void while a failure may be keeping the others.
    Deserted { incarnation_id: IncarnationId },
    /// The rank cannot go on to a right answer. End the job with code 70.
    Halt { incarnation_id: IncarnationId, reason: String },
    /// The user should know this about the rank. `text` completes a sentence that starts with its name.
    Warn { incarnation_id: IncarnationId, text: String },
    /// The answer may be wrong. That stays so if the rank has been replaced.
    Doubt(Doubt),
    /// Add to [`Roster::marks`]. That goes for earlier restarts too.
    Mark { machine: MachineId, doubt: String },
    /// The rank is kept from running, or runs again. Void if one with a greater `number` has overtaken it.
    Stopped { incarnation_id: IncarnationId, number: u64, stop: Option<Stop> },
    /// The user sent this signal to the launcher. End the job with 128 + `signal`.
    Interrupt { signal: i32 },
    /// Raise [`Roster::user_signals`] to these.
    UserSignals { counts: [u32; 2] },
    /// This machine's daemon has been sent `signal`, and is about to exit. It only goes into the history.
    Signalled { machine: MachineId, signal: i32 },
    /// Why this machine's store is full, or `None` if it has room again. The greatest `report` counts.
    Store { machine: MachineId, report: u64, trouble: Option<String> },
    /// Likewise, whether it is gray.
    Gray { machine: MachineId, report: u64, gray: Option<Gray> },
    /// Both machines are alive, and no data connection between them works. `ends` is in order.
    BadLink { ends: [MachineId; 2], urgency: Urgency },
    /// A step towards an archive.
    Archive(Step),
    /// From the user, through `regrow drain` or `regrow kill`.
    Order(Order),
    /// The rank is held at a checkpoint that is on k members of this set, for the drain or move with this number.
    Movable { incarnation_id: IncarnationId, order: u64, set: u64 },
    /// Call that off. `reason` completes a sentence that starts with the rank's name.
    Immovable { incarnation_id: IncarnationId, order: u64, reason: String },
    /// The program acts on a SIGTERM from outside the job. Halt the job if it would end with 0.
    Terminated { incarnation_id: IncarnationId },
    /// Every receipt is saved that was carried before all machines had heard of this era. Void once that has ended.
    Swept { era: u64 },
    /// How fast this machine has lately been. The greatest `report` counts.
    Pace { machine: MachineId, report: u64, pace: Pace },
    /// Likewise, a digest of the path of each shared file system that it has.
    Mounts { machine: MachineId, report: u64, mounts: BTreeSet<u32> },
    /// What this machine gets no answer from. The greatest `report` counts, and one with no paths ends its outage.
    Outage { machine: MachineId, outage: Outage },
    /// Another machine has had answers from all the paths of that report, throughout the wait for machines.
    OutageIsOwn { machine: MachineId, report: u64 },
    /// The restart of any rank would halt the job, so none may move by itself. That stays so if this rank has been
    /// replaced. `text` is as in a warning.
    ForbidMoves { rank: Rank, text: String },
    /// Answers [`Roster::abort`]. What the rank or its predecessors had printed has been released, or is with a console.
    HasOutput { incarnation_id: IncarnationId },
    /// These ranks have called `MPI_Init`, and each that has a script has a durable checkpoint.
    Arrived(Vec<Rank>),
    /// A sender lacks bytes that the rank needs. Restart it where it is, from its stored checkpoint of this number.
    Jump { incarnation_id: IncarnationId, checkpoint: u64 },
    /// The restarted rank is [repaired](crate::durability::Heir::is_repaired).
    Repaired { incarnation_id: IncarnationId },
}

/// What a rank's daemon knows of the moment at which a signal killed the rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Circumstance {
    /// The program had control.
    Running,
    /// The rank was being restored or captured, or was waiting for a message, a lease or room in its log.
    Waiting,
    /// The signal was `SIGKILL`, and the kernel has killed for lack of memory since the rank was started.
    OutOfMemory,
}

/// One machine's report of the file systems that hang, or give only errors.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Outage {
    pub report: u64,
    pub paths: Vec<String>,
    /// Whether a rank waits for a file system there, or the job's archives would.
    pub is_in_the_way: bool,
}

/// Which process of a rank the kernel has long kept from running, and for what.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stop {
    pub pid: u32,
    pub by: StoppedBy,
}

impl Stop {
    pub const NOTICED_AFTER: std::time::Duration = std::time::Duration::from_secs(15);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StoppedBy {
    Signal,
    Debugger,
    /// Its control group is frozen.
    Freezer,
    /// It is in a system call that does not return, which nearly always means a dead disk or file server.
    FileSystem,
}

/// The copies of a rank's checkpoints that are lacking, other than by the loss of a machine. By default, none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Shortage {
    /// How many fewer machines may fail for it.
    pub lacking: u32,
    /// The vaults that have lost one.
    pub lost_on: BTreeSet<MachineId>,
    /// The vaults that still have the durable checkpoint, each with its share, or `None` for the whole.
    pub kept_on: BTreeMap<MachineId, Option<Share>>,
    /// This takes account of the vaults' answers to all [recounts](Roster::recounts) up to this version.
    pub recounted: u64,
}

/// How long a link has been bad.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Urgency {
    Noted,
    /// For a few failure timeouts.
    Overdue,
    /// For `wait_for_machines` after that.
    Expired,
}

impl Roster {
    pub fn lacks_user_signals(&self, counts: [u32; 2]) -> bool {
        counts.into_iter().zip(self.user_signals).any(|(count, known)| count > known)
    }

    pub fn placement(&self, rank: Rank) -> Option<&Placement> {
        self.ranks.get(rank as usize)
    }

    pub fn has_recovering_ranks(&self) -> bool {
        self.ranks.distinct().any(|placement| placement.recovering)
    }

    /// Whether a later incarnation has been decided.
    pub fn has_replaced(&self, incarnation_id: IncarnationId) -> bool {
        self.placement(incarnation_id.rank)
            .is_some_and(|placement| placement.incarnation > incarnation_id.incarnation)
    }

    pub fn is_unrepaired(&self, rank: Rank) -> bool {
        self.repairs.is_unrepaired(rank)
    }

    /// Whether the job has ended with an archive of all that it did.
    pub fn is_stopped(&self) -> bool {
        self.end.is_some() && self.archives.attempt.is_some()
    }

    /// Whether it has room for this doubt, and none with the same words.
    pub fn lacks(&self, doubt: &Doubt) -> bool {
        self.doubts.len() < MOST_DOUBTS && self.doubts.iter().all(|known| known.text != doubt.text)
    }

    /// Whether a rank aborted, or left without `MPI_Finalize`. Even a code of 0 then leaves it open whether the work is done.
    pub fn has_ended_early(&self) -> bool {
        self.finishes.values().any(|finish| finish.is_early)
    }

    /// The incarnation that every rank starts as. One that is restored from an archive is a restart.
    pub fn first_incarnation(&self) -> Incarnation {
        self.archives.is_resumed.into()
    }

    pub fn is_lost(&self, machine: MachineId) -> bool {
        self.machines.get(&machine).is_none_or(|machine| machine.lost)
    }

    /// Whether the live machines that `count` are in so many racks that the job can survive the loss of one.
    pub fn has_enough_racks(&self, count: impl Fn(MachineId) -> bool) -> bool {
        let mut live = self.machines.iter().filter(|&(&id, machine)| !machine.lost && count(id));
        let mut racks = BTreeSet::new();
        live.any(|(_, machine)| racks.insert(&machine.rack) && racks.len() >= ENOUGH_RACKS)
    }

    /// Whether these machines are one rack or one chassis, whose loss the job is to survive however many they are.
    pub fn may_fail_together(&self, machines: impl Iterator<Item = MachineId> + Clone) -> bool {
        let racks = BTreeSet::from_iter(machines.clone().map(|id| self.machines.get(&id).map(|it| &it.rack)));
        racks.len() == 1 && !racks.contains(&None) && self.has_enough_racks(|_| true)
            || self.places.are_one_chassis(machines)
    }

    /// Those of a set's `members` that are [overloaded](MOST_LOAD).
    pub fn overloaded(&self, members: &[MachineId]) -> Vec<MachineId> {
        // Few sets have any of them, and their lowest bytes rule out nearly all others.
        let mut is_low_byte = [false; 256];
        members.iter().for_each(|member| is_low_byte[member.0 as u8 as usize] = true);
        let is_member = |id: &MachineId| is_low_byte[id.0 as u8 as usize] && members.contains(id);
        let sets = self.ranks.distinct().filter_map(|it| Some((it.machine, it.sets.last()?)));
        let sets = BTreeMap::from_iter(sets.filter(|(_, set)| set.members.iter().any(is_member)));
        let load = |member: &MachineId| sets.values().filter(|set| set.members.contains(member)).count();
        members.iter().copied().filter(|member| load(member) > MOST_LOAD * members.len()).collect()
    }

    /// The name to show a user.
    pub fn name(&self, machine: MachineId) -> &str {
        self.machines.get(&machine).map_or("an unknown machine", |machine| &machine.name)
    }
}
