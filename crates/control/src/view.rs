//! What one machine believes about the job, for its data path and for `regrow status`.

use crate::Event;
use regrow_protocol::MachineId;
use regrow_protocol::roster::{End, Roster};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// Empty until the job has started and this machine is in it.
    pub roster: Arc<Roster>,
    /// Machines that are not lost, but seem silent.
    pub suspects: Arc<BTreeSet<MachineId>>,
    /// How many more machines may fail right now, whichever they are.
    pub can_lose: u32,
    pub state: JobState,
    /// The latest events, oldest first.
    pub events: Arc<Vec<Event>>,
    /// Whether this machine has lately heard, through others if need be, from a leader with a quorum.
    pub has_quorum: bool,
    pub standing: Standing,
}

/// The `state` of `regrow status`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JobState {
    #[default]
    Starting,
    Running,
    Recovering,
    Finished,
    Stopped,
    Halted,
}

impl fmt::Display for JobState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            JobState::Starting => "starting",
            JobState::Running => "running",
            JobState::Recovering => "recovering",
            JobState::Finished => "finished",
            JobState::Stopped => "stopped",
            JobState::Halted => "halted",
        })
    }
}

/// This machine's own place in the job. All but the first two are final.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Standing {
    #[default]
    Joining,
    Member,
    /// The others have declared this machine lost. It must end its ranks, and may only return under a new id.
    Lost,
    /// No quorum has answered for `wait_for_machines`. This halt is the machine's own: nobody decided it.
    CutOff(End),
    /// `roster.end` is decided, and no machine still needs this one in order to hear of it.
    MayLeave,
    /// It is out of the job, and the user has ordered it drained. It must end its ranks, and not return.
    Drained,
}
