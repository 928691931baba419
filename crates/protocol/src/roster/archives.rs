//! What the consensus group has decided about archives.
//!
//! An archive is one durable checkpoint of every rank, all from one *cut*, copied to the job directory.
//! What a rank does after its capture is held until every rank has captured. So the cut is a real
//! instant: no checkpoint depends on what followed another, and the program's files have one state at it.
//! A rank that is computing at that instant is isolated from the job instead, until it captures.

use crate::MachineId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Archives {
    /// The one that is being made. It stays after the end only if the job was stopped with it.
    pub attempt: Option<Attempt>,
    /// The number of the latest attempt.
    pub begun: u64,
    /// The number of the latest cut that every rank has passed, or 0, and when that was decided.
    pub cut: u64,
    pub cut_unix_ms: u64,
    /// The good ones that the job directory keeps, oldest first.
    pub kept: Vec<Archived>,
    /// The newest has been found damaged, and no attempt has begun since.
    pub is_overdue: bool,
    /// Whether the job went on from an archive. That is where a rank without a checkpoint starts.
    pub is_resumed: bool,
    /// If so: when that archive was cut, and when this leg began, in milliseconds since the Unix epoch.
    pub pause: [u64; 2],
    /// How many attempts in a row have been given up, since the latest order to stop.
    pub failures: u32,
    /// The user has asked for the job to stop.
    pub is_stopping: bool,
    pub refused_stops: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attempt {
    pub number: u64,
    pub phase: Phase,
    /// The job ends with it, so nothing from after its cut is ever released.
    pub is_last: bool,
}

/// Each ends when every machine that hosts ranks has done its part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Phase {
    /// Ranks finish their replays and checkpoints, so that all can capture at the same moment.
    Preparing,
    /// Ranks capture, and are held. Those that are late are isolated.
    Cutting,
    /// Their checkpoints become durable, and are copied. This waits for isolated ranks to capture.
    Writing,
    /// This machine checks that all are there, and makes the archive valid.
    Publishing(MachineId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Archived {
    /// An event has a number and a time of its own.
    #[serde(rename = "archive")]
    pub number: u64,
    #[serde(rename = "cut_unix_ms")]
    pub unix_ms: u64,
    pub bytes: u64,
}

/// The [`Proposal`](super::Proposal)s about archives.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Step {
    /// End the job with an archive. Void once more than this many stops have been refused.
    Stop {
        refused: u32,
    },
    Begin {
        number: u64,
    },
    Done {
        number: u64,
        phase: Phase,
        by: MachineId,
    },
    Published {
        number: u64,
        bytes: u64,
    },
    /// One that is kept could not be resumed from.
    Damaged {
        number: u64,
        reason: String,
    },
    /// If `is_lasting`, another attempt would fare no better, and a stop is refused.
    GiveUp {
        number: u64,
        reason: String,
        is_lasting: bool,
    },
}

impl super::Roster {
    /// Whether an archive that began now would not be given up at once.
    pub fn may_begin_archive(&self) -> bool {
        self.archives.attempt.is_none()
            && self.preparing().is_empty()
            && self.balance.moves.is_empty()
            && self.ranks.distinct().all(|rank| !rank.recovering)
    }
}

impl Archives {
    /// Whether what ranks have done after their captures for this archive must still be held.
    pub fn holds_back(&self, number: u64) -> bool {
        self.attempt.is_some_and(|it| it.number == number && (it.is_last || it.phase <= Phase::Cutting))
    }

    pub fn keeps(&self, number: u64) -> bool {
        self.kept.iter().any(|archive| archive.number == number)
    }
}
