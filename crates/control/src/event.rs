//! The job's history, as `regrow events` shows it.

use crate::rules::{list, name_ranks};
use bytesize::ByteSize;
use regrow_protocol::roster::{Archived, Doubt, End, StoppedBy};
use regrow_protocol::{Incarnation, Rank};
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Event {
    /// Counts from 1. Only the latest events are kept, so the first in a list may be a later one.
    pub number: u64,
    /// Milliseconds since the Unix epoch, by the clock of the machine that proposed the change.
    pub unix_ms: u64,
    pub what: What,
}

/// Tagged externally, because the format between machines cannot read serde's other taggings.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum What {
    Started {
        ranks: u32,
        machines: u32,
    },
    MachineJoined {
        machine: String,
        rack: String,
    },
    MachineLost {
        machine: String,
        rack: String,
        reason: String,
        /// For about how long it had not answered. 0 if that is not why.
        silent_ms: u64,
    },
    /// Its daemon is exiting for this signal. Unless the job ends first, the machine is then lost like any other.
    MachineSignalled {
        machine: String,
        signal: String,
    },
    /// These machines are silent, and the job could not be recovered without them.
    Waiting {
        machines: Vec<String>,
        /// For about how long the first of them has been.
        silent_ms: u64,
    },
    /// The machines that the job was waiting for have answered, or have been replaced.
    WaitOver,
    RankRestarted {
        rank: Rank,
        incarnation: Incarnation,
        machine: String,
        reason: String,
    },
    /// `checkpoint` is 0 for the program's start.
    RankRestored {
        rank: Rank,
        incarnation: Incarnation,
        checkpoint: u64,
    },
    RankCaughtUp {
        rank: Rank,
        incarnation: Incarnation,
    },
    /// It has caught up, and until now it has waited for its predecessor's lease to end.
    RankAwaitedLease {
        rank: Rank,
        waited_ms: u64,
    },
    /// Its machine lives, and has long kept it from running. Regrow leaves it so.
    RankStopped {
        rank: Rank,
        machine: String,
        pid: u32,
        by: StoppedBy,
    },
    RankContinued {
        rank: Rank,
    },
    /// It has died without protection, or too often without getting any further, and the job ends for that.
    RankGivenUp {
        rank: Rank,
        /// When it first died there, in milliseconds since the Unix epoch.
        since_ms: u64,
    },
    /// Said once, for the first rank that it is true of.
    Warning {
        rank: Rank,
        text: String,
    },
    Doubt(Doubt),
    RedundancyRestored {
        can_lose: u32,
    },
    DrainBegun {
        machines: Vec<String>,
    },
    /// A restart that was planned, from a checkpoint that leaves nothing to replay.
    RankMoved {
        rank: Rank,
        incarnation: Incarnation,
        machine: String,
    },
    MachineDrained {
        machine: String,
    },
    DrainCalledOff {
        machines: Vec<String>,
        reason: String,
    },
    /// The user has ordered these machines, or these ranks, to fail.
    Rehearsal {
        machines: Vec<String>,
        ranks: Vec<Rank>,
        silent: bool,
    },
    Ended(End),
    Archived(Archived),
    ArchiveGivenUp {
        #[serde(rename = "archive")]
        number: u64,
        reason: String,
        /// The job was to stop with it, and goes on instead.
        refuses_stop: bool,
    },
    Stopping,
    /// In place of `Started`. All that the job did after that archive's cut is done again.
    Resumed {
        ranks: u32,
        machines: u32,
        from: Archived,
    },
    /// The stores of these machines no longer deliver the rank's checkpoint. `RedundancyRestored` follows the repair.
    CopiesLost {
        rank: Rank,
        machines: Vec<String>,
        /// How many copies it lacks in all.
        lacking: u32,
    },
    /// It is no longer counted. If it was the newest, another is written at once.
    ArchiveDamaged {
        #[serde(rename = "archive")]
        number: u64,
        reason: String,
    },
    /// Or nearly so.
    StoreFull {
        machine: String,
        reason: String,
        /// Whether k machines still have room.
        enough_left: bool,
    },
    StoreHasRoom {
        machine: String,
    },
    MachineGray {
        machine: String,
        ailment: regrow_protocol::roster::Ailment,
    },
    MachineWell {
        machine: String,
    },
    /// These ranks get ready to leave machines that are crowded or slow. Each then has a `RankMoved`, or stays.
    MoveBegun {
        ranks: Vec<Rank>,
        from: Vec<String>,
        to: Vec<String>,
    },
    MoveCalledOff {
        ranks: Vec<Rank>,
        reason: String,
    },
    MachineSlow {
        machine: String,
        /// Of the median speed of the machines.
        percent: u32,
    },
    MachineKeepsUp {
        machine: String,
    },
    /// These machines had more than their share of checkpoints and receipts to keep, and others take some.
    CopiesSpread {
        machines: Vec<String>,
    },
    /// These have other machines' ranks, for which there is room elsewhere, and ranks do not move by themselves.
    MachinesCrowded {
        machines: Vec<String>,
    },
}

/// What follows "is stopped", and what to do about it on the rank's machine.
pub fn explain_stop(by: StoppedBy, pid: impl fmt::Display) -> (&'static str, String) {
    match by {
        StoppedBy::Signal => ("by a signal", format!("Run `kill -CONT {pid}`")),
        StoppedBy::Debugger => ("by a debugger", format!("Continue or detach the debugger of process {pid}")),
        StoppedBy::Freezer => ("in a frozen control group", format!("Thaw the group of process {pid}")),
        StoppedBy::FileSystem => (
            "in a system call that waits for a file server or a disk",
            format!("Check the disks and file servers that process {pid} uses"),
        ),
    }
}

impl fmt::Display for What {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            What::Started { ranks, machines } => write!(f, "started {ranks} ranks on {machines} machines"),
            What::MachineJoined { machine, rack } => write!(f, "machine {machine} joined in rack {rack}"),
            What::MachineLost { machine, reason, .. } => write!(f, "machine {machine} is lost: {reason}"),
            What::MachineSignalled { machine, signal } => {
                write!(f, "the daemon of {machine} got {signal}, and exits")
            }
            What::Waiting { machines, .. } => {
                write!(f, "waiting for silent machines that the job needs: {}", machines.join(", "))
            }
            What::WaitOver => write!(f, "no longer waiting for silent machines"),
            What::RankRestarted { rank, incarnation, machine, reason } => {
                write!(f, "rank {rank} restarts on {machine} as incarnation {incarnation}: {reason}")
            }
            What::RankRestored { rank, checkpoint: 0, .. } => {
                write!(f, "rank {rank} replays from the program's start")
            }
            What::RankRestored { rank, checkpoint, .. } => {
                write!(f, "rank {rank} replays from its checkpoint {checkpoint}")
            }
            What::RankCaughtUp { rank, .. } => write!(f, "rank {rank} has caught up"),
            What::RankAwaitedLease { rank, waited_ms } => {
                write!(f, "rank {rank} has waited {waited_ms} ms for its predecessor's lease on files to end")
            }
            What::RankStopped { rank, machine, pid, by } => {
                let (cause, remedy) = explain_stop(*by, pid);
                write!(
                    f,
                    "rank {rank} on {machine} is stopped {cause}, and the ranks that need it wait. \
                     {remedy} on {machine}, or restart the rank with `regrow kill JOB --rank {rank}`"
                )
            }
            What::RankContinued { rank } => write!(f, "rank {rank} runs again"),
            What::RankGivenUp { rank, .. } => write!(f, "rank {rank} has died, and is not restarted"),
            What::Warning { rank, text } => write!(f, "warning: rank {rank} {text}"),
            What::Doubt(doubt) => {
                write!(f, "the answer may be wrong, so the job will not exit with 0: {doubt}")
            }
            What::CopiesLost { rank, machines, .. } => write!(
                f,
                "the checkpoint of rank {rank} is missing, damaged or unreadable in the store of {}, and is being copied again",
                list(machines.iter())
            ),
            What::StoreFull { machine, reason, enough_left } => {
                let outlook = match enough_left {
                    true => "Its copies go to other machines",
                    false => {
                        "Too few others have room for its copies, so the job may stand still, and then halt"
                    }
                };
                write!(
                    f,
                    "warning: the store of {machine} is full or nearly so ({reason}). {outlook}. Make room there"
                )
            }
            What::MachineGray { machine, ailment } => write!(
                f,
                "{machine} {ailment}. It keeps its ranks, and others take over its checkpoints, receipts and vote where they can"
            ),
            What::MachineWell { machine } => {
                write!(f, "{machine} is well again, and serves others as before")
            }
            What::StoreHasRoom { machine } => write!(f, "the store of {machine} has room again"),
            What::RedundancyRestored { can_lose: 0 } => {
                write!(f, "the repair is done, but too few machines are left to survive another loss")
            }
            What::RedundancyRestored { can_lose } => {
                write!(f, "redundancy is restored: any {can_lose} more machines may fail")
            }
            What::Archived(Archived { number, bytes, .. }) => {
                write!(f, "archive {number} is written ({})", ByteSize(*bytes))
            }
            What::ArchiveGivenUp { number, reason, refuses_stop: false } => {
                write!(f, "archive {number} is given up, and another will be tried: {reason}")
            }
            What::ArchiveGivenUp { reason, .. } => {
                write!(f, "the job cannot stop, and goes on, because it cannot be archived: {reason}")
            }
            What::ArchiveDamaged { number, reason } => {
                write!(f, "archive {number} is damaged, and no longer counts: {reason}")
            }
            What::Stopping => write!(f, "asked to stop: writing an archive"),
            What::Resumed { ranks, machines, from } => {
                write!(f, "resumed {ranks} ranks on {machines} machines, from archive {}", from.number)
            }
            What::DrainBegun { machines } => write!(f, "draining {}", list(machines.iter())),
            What::RankMoved { rank, incarnation, machine } => {
                write!(f, "rank {rank} moves to {machine} as incarnation {incarnation}")
            }
            What::MoveBegun { ranks, from, to } => {
                write!(
                    f,
                    "relieving {}: moving {} to {}",
                    list(from.iter()),
                    name_ranks(ranks),
                    list(to.iter())
                )
            }
            What::MoveCalledOff { ranks, reason } => {
                write!(f, "the move of {} is put off: {reason}", name_ranks(ranks))
            }
            What::MachineSlow { machine, percent } => write!(
                f,
                "warning: machine {machine} runs at {percent}% of the others' speed. Look there for another \
                 process, a CPU quota or a throttled processor, or move its ranks with `regrow drain`"
            ),
            What::MachinesCrowded { machines } => write!(
                f,
                "ranks are crowded on {}, though there is room elsewhere. To spread them, run `regrow stop` and \
                 then `regrow resume`",
                list(machines.iter())
            ),
            What::MachineKeepsUp { machine } => write!(f, "machine {machine} is no longer slow"),
            What::CopiesSpread { machines } => {
                write!(f, "other machines take over some copies and receipts from {}", list(machines.iter()))
            }
            What::MachineDrained { machine } => {
                write!(f, "machine {machine} is drained, and has left the job")
            }
            What::DrainCalledOff { machines, reason } => {
                write!(f, "the drain of {} is called off: {reason}", list(machines.iter()))
            }
            What::Rehearsal { machines, ranks, .. } if machines.is_empty() => {
                write!(f, "rehearsal: killing {}", name_ranks(ranks))
            }
            What::Rehearsal { machines, silent, .. } => {
                write!(
                    f,
                    "rehearsal: {} {}",
                    if *silent { "silencing" } else { "killing" },
                    list(machines.iter())
                )
            }
            What::Ended(End { halted: true, report, .. }) => write!(f, "halted: {report}"),
            What::Ended(End { code, report, .. }) if report.is_empty() => {
                write!(f, "finished with code {code}")
            }
            What::Ended(End { code, report, .. }) => write!(f, "ended with code {code}: {report}"),
        }
    }
}
