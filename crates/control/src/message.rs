//! What the control planes of two machines say to each other. Any of it may be lost, repeated or overtaken.

use crate::history::Decision;
use crate::pulse::Pulse;
use crate::rules::VoterId;
use crate::{Command, Ledger};
use regrow_protocol::MachineId;
use regrow_protocol::roster::Machine;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// Longer messages go over a connection. This leaves room for a seal and headers in any network's packet.
pub const MAX_DATAGRAM: usize = 1200;

/// What the driver is to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    Datagram {
        /// `None` if it is for whichever daemon is there.
        to: Option<MachineId>,
        address: SocketAddr,
        bytes: Vec<u8>,
    },
    /// Too long for a datagram. It may be lost like one, and is received like one.
    Frame { to: MachineId, address: SocketAddr, bytes: Vec<u8> },
    /// Try to connect, and call [`handle_refused`](crate::Control::handle_refused) if nothing listens there.
    Knock { at: MachineId, address: SocketAddr },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Peer {
    pub id: MachineId,
    pub address: SocketAddr,
}

/// Every message carries this, so that each probe also gossips how far the job has come.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Header {
    pub from: Peer,
    /// `None` only on a `Hello`. A daemon ignores what was meant for its predecessor.
    pub to: Option<MachineId>,
    /// `None` until the sender has heard of the start.
    pub lineage: Option<MachineId>,
    /// The sender's latest decision.
    pub index: u64,
    pub ended: bool,
    pub pulse: Pulse,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// From a machine that is not in the job yet, which founds it or joins it.
    Hello {
        machine: Machine,
        first_life: bool,
        born: u64,
        is_returning: bool,
    },
    /// Answers a `Hello` before the start, from a founding voter.
    Present(VoterId),
    /// Answers a `Hello` from a machine that is in the job or being admitted, so that it does not found a second job.
    UnderWay,
    /// The receiver is lost. It may not have heard of its drain.
    Dismissed {
        is_drained: bool,
    },

    Swim(Vec<u8>),
    /// Asks for a `Pong` with the same `asked`, which numbers the pings of the machine that wants to know.
    Ping {
        asked: u64,
        for_another: Option<Peer>,
    },
    Pong {
        asked: u64,
        for_another: Option<Peer>,
    },
    /// Asks the receiver to ping `target`, and to `Vouch` if it answers.
    Relay {
        target: Peer,
        asked: u64,
    },
    Vouch {
        target: MachineId,
        asked: u64,
    },
    /// Tells a voter that these do not answer. The voter also looks for itself.
    Report(Vec<(MachineId, Evidence)>),

    Raft(Vec<u8>),
    /// For the leader. Other machines pass it up the tree, this many more times.
    Submit {
        commands: Vec<Command>,
        hops: u8,
    },

    /// Nothing but the header.
    News,
    /// Asks for all that follows the header's `index`.
    Fetch,
    Decisions(Vec<Decision>),
    /// The whole state as of the header's `index`, for a machine that is too far behind.
    Ledger(Box<Ledger>),

    /// Tells a voter that the sender hears nobody. If its port refuses, that is a firewall's doing.
    Deaf,
    /// Tells a voter that a new daemon has this member's port.
    Superseded(MachineId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Evidence {
    BrokenConnection,
    Silence,
    /// It has been silent for the whole failure timeout, while the sender heard from others.
    Testimony,
}

pub(crate) fn encode(header: &Header, body: &Body) -> Vec<u8> {
    postcard::to_extend(&(header, body), Vec::with_capacity(96)).expect("a Vec accepts every write")
}

pub(crate) fn decode(bytes: &[u8]) -> Option<(Header, Body)> {
    postcard::from_bytes(bytes).ok()
}
