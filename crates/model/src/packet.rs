//! What is on its way from one machine to another.

use crate::process::Checkpoint;
use regrow_protocol::message::Message;
use regrow_protocol::{CheckpointId, Destination, MachineId, Rank};
use std::mem::{Discriminant, discriminant};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Packet {
    pub from: MachineId,
    pub to: MachineId,
    pub content: Content,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Content {
    Message(Message, Vec<u8>),
    /// It is written and synced when it arrives.
    Deposit(CheckpointId, Checkpoint),
    DepositFailed(CheckpointId),
    Fetch(CheckpointId),
    Fetched(CheckpointId, Option<Checkpoint>),
}

/// Packets of one kind between two machines. They keep their order among themselves, barring mishaps.
pub type Lane = (MachineId, MachineId, Discriminant<Content>, Option<Discriminant<Message>>);

impl Packet {
    pub fn lane(&self) -> Lane {
        (self.from, self.to, discriminant(&self.content), self.message().map(discriminant))
    }

    pub fn message(&self) -> Option<&Message> {
        if let Content::Message(message, _) = &self.content { Some(message) } else { None }
    }

    /// Whether this is the answer to `request`, and so arrives at once, barring mishaps.
    pub fn answers(&self, request: &Packet) -> bool {
        use Message::*;
        matches!(
            (&self.content, request.message()),
            (Content::Message(Saved { .. } | Holding { .. } | Sealed { .. } | Excerpt { .. }, _), _)
                | (Content::Message(Want(_), _), Some(Offer(_)))
                | (Content::Fetched(..), _)
        )
    }

    /// The rank that it is for, if it belongs to a stream.
    pub fn addressee(&self) -> Option<Rank> {
        let to = match self.message()? {
            Message::Want(want) => return Some(want.of.rank),
            Message::Offer(offer) => offer.to,
            Message::Payload { to, .. } => *to,
            _ => return None,
        };
        if let Destination::Rank(rank) = to { Some(rank) } else { None }
    }
}
