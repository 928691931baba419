//! What is on its way from one machine to another.

use crate::lanes::LanePiece;
use crate::process::Checkpoint;
use regrow_protocol::message::Message;
use regrow_protocol::{CopyId, Destination, Holder, IncarnationId, MachineId, Rank, durability};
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
    Deposit(CopyId, Checkpoint),
    DepositFailed(CopyId),
    Fetch(CopyId, Purpose),
    Fetched(CopyId, Purpose, Option<Checkpoint>),
    /// It goes from rank to rank, and no daemon sees it.
    Lane(LanePiece),
    /// On the logger lane, with its number.
    Ask(u64, Vec<u8>),
    Answer(u64),
}

/// Where what is fetched is to be deposited, and as what. `None` for a restore.
pub type Purpose = Option<Holder>;

/// Packets of one kind between two machines. They keep their order among themselves, barring mishaps.
/// Each question of a wait-for probe has a flow to itself, where it may wait for its answer. So has each lane.
pub type Flow = (
    MachineId,
    MachineId,
    Discriminant<Content>,
    Option<Discriminant<Message>>,
    Option<Discriminant<durability::Message>>,
    Option<Message>,
    Option<[IncarnationId; 2]>,
);

impl Packet {
    pub fn flow(&self) -> Flow {
        (
            self.from,
            self.to,
            discriminant(&self.content),
            // Carried receipts keep their order with the batches that they go ahead of.
            self.message()
                .filter(|it| !matches!(it, Message::Receipts { .. } | Message::Carried { .. }))
                .map(discriminant),
            self.message()
                .and_then(|it| if let Message::Durability(it) = it { Some(discriminant(it)) } else { None }),
            self.question().cloned(),
            self.lane_piece().map(|piece| [piece.from, piece.to]),
        )
    }

    pub fn message(&self) -> Option<&Message> {
        if let Content::Message(message, _) = &self.content { Some(message) } else { None }
    }

    pub fn lane_piece(&self) -> Option<&LanePiece> {
        if let Content::Lane(piece) = &self.content { Some(piece) } else { None }
    }

    pub fn question(&self) -> Option<&Message> {
        self.message().filter(|message| matches!(message, Message::Awaited { .. }))
    }

    /// Whether it may be delayed even in a brisk scenario.
    pub fn bears_on_forecasts(&self) -> bool {
        use Message::*;
        match &self.content {
            Content::Message(Receipts { carrying, .. }, body) => {
                !body.is_empty() || carrying.is_some_and(|it| it.ring_safe < it.ring_end)
            }
            Content::Message(Carried { .. }, _) | Content::Ask(..) | Content::Answer(_) => true,
            Content::Message(Payload { .. } | Awaited { .. } | InVain(_), _) | Content::Lane(_) => true,
            _ => false,
        }
    }

    /// Whether this is the answer to `request`, and so arrives at once, barring mishaps.
    pub fn answers(&self, request: &Packet) -> bool {
        use Message::*;
        matches!(
            (&self.content, request.message()),
            (
                Content::Message(
                    Saved { .. } | PeersSaved { .. } | Holding { .. } | Sealed { .. } | Excerpt { .. },
                    _
                ),
                _
            ) | (Content::Message(Ack(_), _), Some(StreamStatus(_)))
                | (Content::Message(Durability(durability::Message::Pledged { .. }), _), _)
                | (
                    Content::Message(Durability(durability::Message::Announce(_)), _),
                    Some(Durability(durability::Message::Ask(_)))
                )
                | (Content::Fetched(..), _)
        )
    }

    /// The rank that it is for, if it belongs to a stream.
    pub fn addressee(&self) -> Option<Rank> {
        let to = match self.message()? {
            Message::Ack(ack) => return Some(ack.of.rank),
            Message::Awaited { last, .. } => return Some(last.source),
            Message::StreamStatus(stream_status) => stream_status.to,
            Message::Payload { to, .. } => *to,
            _ => return None,
        };
        if let Destination::Rank(rank) = to { Some(rank) } else { None }
    }
}
