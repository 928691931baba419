//! Tells the user when a job does not fit its machine's memory or store, by its first checkpoint, and stops nothing.

use crate::daemon_state::DaemonState;
use crate::member::Member;
use regrow_control::{FIGURES, JobState, View};
use regrow_job::room::Room;
use regrow_protocol::roster::Proposal;
use regrow_protocol::{IncarnationId, Time};
use std::time::Duration;

const SETTLING: Duration = Duration::from_secs(2);
/// Once checkpoints have begun, a shorter shortage may be only those of other machines passing through.
const LASTING: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shortage {
    Overflows,
    Refused,
    PutOff,
    AtRisk,
    Cramped,
    LogsTooLarge,
    SmallStore,
}

impl Shortage {
    fn text(self) -> &'static str {
        match self {
            Shortage::Overflows => {
                "has too little free memory on its machine for a copy of itself, so its checkpoints pass through \
                 the store and pause it for longer. Ask the scheduler for more memory, or use more machines"
            }
            Shortage::Refused => {
                "cannot be protected: neither the free memory of its machine nor its store has room for a \
                 checkpoint. The job will halt if this rank fails. Name a larger disk with --store, or use more machines"
            }
            Shortage::PutOff => {
                "has its checkpoints put off: neither the free memory of its machine nor its store has room for one. \
                 It stays protected until the logs are full. If this lasts, name a larger disk with --store, or use \
                 more machines"
            }
            Shortage::AtRisk => {
                "may not stay protected: its machine's store is in memory, of which too little is free for two \
                 checkpoints. Name a disk with --store, or use more machines"
            }
            Shortage::Cramped => {
                "may be killed: its machine has too little memory for even the smallest logs and checkpoints. Ask the \
                 scheduler for more memory, or use more machines"
            }
            Shortage::LogsTooLarge => {
                "may be killed if the sender logs fill: its machine has too little memory for them. Lower \
                 --log-memory or leave it out, or ask the scheduler for more memory"
            }
            Shortage::SmallStore => {
                "is on a machine whose store may be too small for a loss, which would then stall or halt the job. Stop \
                 the job with regrow stop, and give regrow resume a larger disk with --store"
            }
        }
    }

    fn figures(self, room: Room) -> String {
        let mib = |bytes: u64| format!("{} MiB", bytes.div_ceil(1 << 20));
        let ranks = format!("the machine's ranks take {}", mib(room.ranks * room.state));
        let memory = |needed| {
            let peaks = (room.regrowth > room.ranks * room.state / 8)
                .then(|| format!(", of which {} is for peaks that they have had", mib(room.regrowth)));
            let (left, needed, peaks) = (mib(room.memory), mib(needed), peaks.unwrap_or_default());
            format!("{ranks} and leave {left} of memory, where {needed} is needed{peaks}")
        };
        match self {
            Shortage::Cramped | Shortage::LogsTooLarge => memory(room.least_memory()),
            Shortage::Overflows | Shortage::AtRisk => memory(room.ample_memory()),
            Shortage::Refused | Shortage::PutOff => {
                let store = room.store.map(|free| format!(". The store has {} free", mib(free)));
                memory(room.ample_memory()) + &store.unwrap_or_default()
            }
            Shortage::SmallStore => format!(
                "{ranks}. Beside two checkpoints the store has {}, and a loss may need {} unless they compress further",
                mib(room.left_for_loss().unwrap_or(0)),
                mib(needed_for_loss(room))
            ),
        }
    }
}

#[derive(Default)]
pub struct Shortages {
    said: Vec<Shortage>,
    /// The size of the ranks when they were last seen to grow, and when that was.
    grown: (u64, Time),
    /// The figures of a model that is still taking its memory would mislead.
    is_too_early: bool,
    /// When a recovery last held memory that it will give back, and whether that was just now.
    recovering: Option<Time>,
    is_passing: bool,
    /// Since when every check has found the machine short of something.
    short_since: Option<Time>,
}

impl Shortages {
    /// Call first, at each review.
    pub fn note_size(&mut self, room: Room, view: &View, state: &DaemonState, now: Time) {
        let has_fetched =
            state.rank_processes.values().any(|it| it.pinned.as_ref().is_some_and(|it| it.is_fetched()));
        if has_fetched || view.state == JobState::Recovering {
            self.recovering = Some(now);
        }
        self.is_passing = self.recovering.is_some_and(|last| now < last + SETTLING);
        if room.state > self.grown.0 + self.grown.0 / 32 {
            self.grown = (room.state, now);
        }
        let is_capturing = state.rank_processes.values().any(|it| it.staging.is_awaited());
        self.is_too_early = now < self.grown.1 + SETTLING && !is_capturing && room.checkpoints == 0;
    }

    /// It says each only once.
    pub fn say(&mut self, shortage: Shortage, room: Room, incarnation_id: IncarnationId, member: &Member) {
        let may_mislead = self.is_too_early || self.is_passing && shortage == Shortage::AtRisk;
        if !may_mislead && !self.said.contains(&shortage) {
            self.said.push(shortage);
            let text = format!("{}{FIGURES}{}", shortage.text(), shortage.figures(room));
            member.propose(Proposal::Warn { incarnation_id, text });
        }
    }

    /// Those of the machine as a whole. A recovery takes more for a while, and so does a checkpoint on its way.
    pub fn check(&mut self, room: Room, view: &View, state: &DaemonState, now: Time) {
        let processes = || state.rank_processes.values();
        let is_storing = processes().any(|it| it.pinned.is_some());
        let largest = processes().max_by_key(|it| it.size());
        let Some(largest) = largest.filter(|_| view.state == JobState::Running && !is_storing) else {
            return;
        };
        let without_given = Room { given_log: room.given_log.map(|_| 0), ..room };
        let of_memory = match room.memory < without_given.least_memory() {
            true => Some(Shortage::Cramped),
            false => (room.memory < room.least_memory()).then_some(Shortage::LogsTooLarge),
        };
        let of_store = room.left_for_loss().filter(|&left| left < needed_for_loss(room));
        let found = Vec::from_iter(of_memory.into_iter().chain(of_store.map(|_| Shortage::SmallStore)));
        self.short_since = (!found.is_empty()).then(|| self.short_since.unwrap_or(now));
        if room.checkpoints == 0 || self.short_since.is_some_and(|since| now >= since + LASTING) {
            for shortage in found {
                self.say(shortage, room, largest.incarnation_id, &state.member);
            }
        }
    }
}

/// A log whose budget is chosen makes do with the room that there is.
fn needed_for_loss(room: Room) -> u64 {
    room.stored_around_loss(room.given_log.unwrap_or(room.least_budget()))
}
