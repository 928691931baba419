//! The control plane, in one of two forms. Both apply the real rules.
//!
//! Most seeds use a [`model`] of consensus and of failure detection, which is fast, and can be slower
//! and less fair than the real thing. The rest give each daemon a real [`member`], with Raft and gossip.

pub mod member;
pub mod model;

use crate::network::Node;
use regrow_protocol::roster::Proposal;

#[derive(Debug)]
pub enum Event {
    Propose(Node, Proposal),
    /// A datagram or frame between real members, for whichever daemon has the address by now.
    Datagram {
        from: Node,
        to: std::net::SocketAddr,
        bytes: Vec<u8>,
    },
    /// A real member tries to connect.
    Knock {
        from: Node,
        at: Node,
    },
    /// A real member's view has changed.
    View(Node),
    Model(model::Event),
}
