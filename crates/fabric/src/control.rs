//! What a daemon and its proxy say to each other, in packets on the proxy's stdin.
//!
//! The proxy begins with a [`Greeting`], and then sends a packet in each sweep. The daemon sends an [`Order`] for each tunnel.

use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};

/// Random, and good for one tunnel. A proxy drops every message that does not begin with one that it knows.
pub type Token = u128;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Identity {
    pub provider: String,
    pub device: String,
    /// The endpoint's address, in the provider's format.
    pub name: Vec<u8>,
}

/// Or why the fabric cannot be opened.
pub type Greeting = Result<Identity, String>;

/// All that it takes to write into one tunnel. Daemons exchange these once they have proved that they have the job's key.
#[derive(Clone, Serialize, Deserialize)]
pub struct Offer {
    pub(crate) endpoint: Identity,
    pub(crate) token: Token,
}

/// It comes with the tunnel's memory.
#[derive(Serialize, Deserialize)]
pub struct Order {
    pub token: Token,
    pub peer: Offer,
}

/// Never waits.
pub fn send(to: BorrowedFd, packet: &impl Serialize, file: Option<BorrowedFd>) -> io::Result<()> {
    regrow_shm::lane::send_packet(to, packet, file.as_slice())
}

pub fn receive<T: DeserializeOwned>(from: BorrowedFd, flags: RecvFlags) -> io::Result<(T, Option<OwnedFd>)> {
    let (mut bytes, mut space) = ([0; 4096], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
    let mut rights = RecvAncillaryBuffer::new(&mut space);
    let read = || rustix::net::recvmsg(from, &mut [IoSliceMut::new(&mut bytes)], &mut rights, flags);
    let len @ 1.. = rustix::io::retry_on_intr(read)?.bytes else {
        return Err(io::ErrorKind::UnexpectedEof.into());
    };
    let file = match rights.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(mut files)) => files.next(),
        _ => None,
    };
    Ok((postcard::from_bytes(&bytes[..len]).map_err(io::Error::other)?, file))
}
