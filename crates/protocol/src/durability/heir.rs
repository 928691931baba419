//! What a restarted rank starts from, what it owes to its predecessors' checkpoints, and when it is repaired.

use super::Positions;
use crate::{Basis, CheckpointId, Incarnation, ORIGIN, Rank};
use serde::{Deserialize, Serialize};

/// What replicas are told of a leaning checkpoint. It counts as stored only once this is on k of them, and as durable once
/// they know that it is certified. Recovery takes the greatest that it hears of.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Pledge {
    pub number: u64,
    pub incarnation: Incarnation,
    pub is_certified: bool,
    pub taken: Positions,
}

/// Whether recovery may choose this checkpoint. `jump` is from [`Repairs::jump_of`](super::Repairs::jump_of).
pub fn may_start_from(id: CheckpointId, pledge: Option<&Pledge>, jump: u64) -> bool {
    // No capture is taken before the one before it is durable.
    let certified = pledge.map_or(0, |it| it.number.saturating_sub(u64::from(!it.is_certified)));
    id.number >= jump && (id.basis == Basis::SelfContained || id.number <= certified.max(jump))
}

/// Whether a vault keeps `id` beside a `durable` one that is greater. That is then a successor's copy of the one before.
pub fn is_kept(id: CheckpointId, durable: CheckpointId) -> bool {
    id.basis != Basis::SelfContained && id.number > durable.number
}

/// What is to be done about a sender that lacks bytes which the rank needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remedy {
    /// Restart the rank from its checkpoint of this number.
    Jump(u64),
    /// More has been lost than the job can survive.
    Halt,
}

/// A restarted rank, until it is repaired. The default is that of a rank that never was restarted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Heir {
    /// Of a predecessor's checkpoint that is later than the one that the rank began at.
    owed: Option<Pledge>,
    /// The number of the checkpoint that it needs to be durable, or 0.
    awaited: u64,
    /// Where its first tails began, for each receiver whose durable checkpoint is not known to reach that far.
    floors: Positions,
}

impl Heir {
    /// The rank begins at the checkpoint with this `number`, or 0 for none, whose tails begin at `floors`.
    pub fn new(number: u64, mut floors: Positions, pledge: Option<Pledge>) -> Heir {
        floors.retain(|_, &mut floor| floor > ORIGIN);
        let owed = pledge.filter(|pledge| pledge.number > number);
        Heir { awaited: owed.as_ref().map_or(number, |owed| owed.number), owed, floors }
    }

    /// Whether it may yet jump. Until then it leans on nobody, its old replica sets stay, and so does a log that was kept.
    pub fn owes(&self) -> bool {
        self.owed.is_some()
    }

    /// Whether it has to take more from this sender before it may capture.
    pub fn is_behind(&self, sender: Rank, taken: u64) -> bool {
        self.owed.as_ref().and_then(|owed| owed.taken.get(&sender)).is_some_and(|&owed| taken < owed)
    }

    /// Whether a capture that has taken so much of each stream may take the stored checkpoint's place.
    pub fn may_capture(&self, taken: impl Fn(Rank) -> u64) -> bool {
        self.owed.iter().flat_map(|owed| &owed.taken).all(|(&sender, &owed)| taken(sender) >= owed)
    }

    /// A sender's log begins at `floor`, and the rank has `received` so much of that stream.
    pub fn handle_floor(&self, sender: Rank, floor: u64, received: u64) -> Option<Remedy> {
        let has_enough = |owed: &&Pledge| owed.taken.get(&sender) >= Some(&floor);
        let stored = self.owed.as_ref().filter(has_enough);
        (floor > received).then(|| stored.map_or(Remedy::Halt, |owed| Remedy::Jump(owed.number)))
    }

    /// This incarnation's checkpoint is durable. The one that it began at is so once it has been stored again.
    pub fn handle_durable(&mut self, number: u64) {
        if number >= self.awaited {
            (self.owed, self.awaited) = (None, 0);
        }
    }

    /// The receiver's durable checkpoint has its stream up to `taken`.
    pub fn handle_covered(&mut self, receiver: Rank, taken: u64) {
        if self.floors.get(&receiver).is_some_and(|&floor| taken >= floor) {
            self.floors.remove(&receiver);
        }
    }

    /// The receivers that its log may be too short for.
    pub fn short_of(&self) -> impl Iterator<Item = Rank> {
        self.floors.keys().copied()
    }

    pub fn is_repaired(&self) -> bool {
        self.awaited == 0 && self.floors.is_empty()
    }
}
