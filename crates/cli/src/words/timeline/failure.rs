//! One failure, from its onset until its ranks have caught up. Those that overlap in time are one.
//!
//! ```text
//! began       noticed       restored         caught up        repaired
//!   | detecting  |  restoring   |   replaying    |   (repairing)   |
//!   \------------------ time lost ---------------/
//! ```

use crate::words::{count, story};
use regrow_protocol::Rank;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Debug, Default)]
pub struct Failure {
    pub began_ms: u64,
    /// When the job first acted on it, by giving up a machine or restarting a rank.
    pub noticed_ms: Option<u64>,
    /// When the last of its ranks began to replay.
    pub restored_ms: Option<u64>,
    /// When the last had caught up. If none has to, when it was noticed. If some never did, the leg's end.
    pub ended_ms: u64,
    /// The longest that one of them then waited for its predecessor's lease. It counts as replaying.
    pub lease_ms: u64,
    /// When there were k copies of everything again.
    pub repaired_ms: Option<u64>,
    pub outcome: Outcome,

    /// Names and racks.
    pub machines: BTreeMap<String, String>,
    /// How often one of those was lost. It may have come back, and been lost again.
    pub losses: usize,
    /// Silent machines that the job could not do without.
    pub awaited: BTreeSet<String>,
    /// Every rank that was restarted, and those of them whose machine lived.
    pub ranks: BTreeSet<Rank>,
    pub crashed: BTreeSet<Rank>,
    /// How often one of the latter was restarted.
    pub crashes: usize,
    /// The first that was given.
    pub reason: String,
    /// Whether any of it is due to something other than a signal that asks a process to end.
    pub is_accident: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Outcome {
    #[default]
    Survived,
    /// The job is dealing with it now.
    Open,
    /// The job ended for it.
    Fatal,
    /// The job was dealing with it when its user or its program ended it.
    Interrupted,
    /// Its leg ended first, and the job went on from an archive.
    Resumed,
}

impl Outcome {
    /// For a failure's row and mark in the report.
    pub fn label(self) -> Option<&'static str> {
        match self {
            Outcome::Survived => None,
            Outcome::Open => Some("recovering"),
            Outcome::Fatal => Some("not recovered"),
            Outcome::Interrupted => Some("ended while recovering"),
            Outcome::Resumed => Some("resumed from an archive"),
        }
    }
}

impl Failure {
    /// The loss of a spare keeps no rank waiting.
    pub fn lost_ms(&self) -> u64 {
        self.phases().iter().sum()
    }

    /// How long detecting, restoring and replaying took.
    pub fn phases(&self) -> [u64; 3] {
        if self.ranks.is_empty() && self.awaited.is_empty() {
            return [0; 3];
        }
        let ended = self.ended_ms.max(self.began_ms);
        let noticed = self.noticed_ms.unwrap_or(ended).clamp(self.began_ms, ended);
        let restored = self.restored_ms.unwrap_or(ended).clamp(noticed, ended);
        [noticed - self.began_ms, restored - noticed, ended - restored + self.lease_ms]
    }

    /// Takes in one that came later.
    pub(super) fn absorb(&mut self, later: Failure) {
        (self.restored_ms, self.ended_ms) = (later.restored_ms, later.ended_ms);
        self.lease_ms = later.lease_ms;
        self.is_accident |= later.is_accident;
        self.machines.extend(later.machines);
        self.losses += later.losses;
        self.crashes += later.crashes;
        self.awaited.extend(later.awaited);
        self.ranks.extend(later.ranks);
        self.crashed.extend(later.crashed);
    }

    /// The rack that all of several lost machines were in.
    pub fn rack(&self) -> Option<&str> {
        story::common_rack(self.machines.values().map(String::as_str))
    }

    /// What failed, as in "32 machines of rack r1 lost (m8 to m39)".
    pub fn title(&self) -> String {
        let names = story::names(self.machines.keys().map(String::as_str).collect());
        let lost = match (self.machines.len(), self.rack()) {
            (0, _) => None,
            (1, _) => Some(format!("{names} lost")),
            (many, Some(rack)) => Some(format!("{many} machines of rack {rack} lost ({names})")),
            (many, None) => Some(format!("{} lost ({names})", count(many, "machine"))),
        };
        let crashed = (!self.crashed.is_empty()).then(|| format!("{} crashed", story::ranks(&self.crashed)));
        let silent = self.awaited.iter().filter(|name| !self.machines.contains_key(*name));
        let silent = BTreeSet::from_iter(silent.map(String::as_str));
        let silent = (!silent.is_empty()).then(|| format!("{} silent", story::names(silent)));
        let parts = Vec::from_iter([lost, crashed, silent].into_iter().flatten());
        if parts.is_empty() { "the whole job lost".into() } else { parts.join("; ") }
    }
}
