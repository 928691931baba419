//! What the user has ordered done to machines and ranks, and how far that has got.
//!
//! Orders are numbered, and name incarnations and daemons. So one that is repeated or delayed is void,
//! and can never hit what has taken its target's place.

use super::Roster;
use crate::{IncarnationId, MachineId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Order {
    /// It is void unless this is [`Orders::next`].
    pub number: u64,
    /// Random. It tells apart two commands that chose the same number.
    pub ticket: u64,
    pub task: Task,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Task {
    /// Move everything off these machines, and let them go. Unless it is forced, it is refused if the job would
    /// then no longer survive the loss of a rack.
    Drain { machines: BTreeSet<MachineId>, is_forced: bool },
    /// A rehearsal. Unless it is forced, it is refused if the job could not survive it.
    Kill { victims: Victims, is_forced: bool },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Victims {
    Ranks(BTreeSet<IncarnationId>),
    Machines(BTreeSet<MachineId>, Failure),
}

/// How a machine fails in a rehearsal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Failure {
    /// Its daemon dies, and its connections close.
    Crash,
    /// It stops answering, as when its power is cut.
    Silence,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Drain {
    /// Its ranks take their last checkpoints there, for the order with this number. Nothing has moved yet.
    Preparing(u64),
    /// Its ranks have moved. It serves as a replica and a voter until others have taken over.
    Leaving,
    /// It is lost, and nothing was lost with it.
    Done,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Orders {
    pub next: u64,
    /// The latest orders' tickets, oldest first, each with the reason if it was refused.
    pub answers: Vec<(u64, Option<String>)>,
    /// A machine that is lost stays here, at the stage that it had reached, so that it does not return.
    pub drains: BTreeMap<MachineId, Drain>,
    /// The latest drain was forced.
    pub may_give_up_racks: bool,
    /// These are to fail in a rehearsal, and have not been replaced yet.
    pub doomed_machines: BTreeMap<MachineId, Failure>,
    pub doomed_ranks: BTreeSet<IncarnationId>,
}

impl Roster {
    pub fn is_draining(&self, machine: MachineId) -> bool {
        self.orders.drains.contains_key(&machine) && !self.is_lost(machine)
    }

    /// Whether it counts as lost only because it has been drained.
    pub fn is_drained(&self, machine: MachineId) -> bool {
        self.orders.drains.get(&machine) == Some(&Drain::Done)
    }

    /// Whether it is to take on no new duty, and hand over those that it has.
    pub fn is_leaving(&self, machine: MachineId) -> bool {
        self.orders.drains.get(&machine) == Some(&Drain::Leaving)
    }

    /// The machines that are being drained, and still have their ranks.
    pub fn preparing(&self) -> BTreeSet<MachineId> {
        let is_preparing = |&id: &MachineId| self.is_draining(id) && !self.is_leaving(id);
        self.orders.drains.keys().copied().filter(is_preparing).collect()
    }

    /// The order for which the ranks on `machine` are to get ready to move.
    pub fn prepares_for(&self, machine: MachineId) -> Option<u64> {
        if let Drain::Preparing(order) = self.orders.drains.get(&machine)? { Some(*order) } else { None }
    }
}
