//! The one frame each way with which two daemons agree on a lane. After that the socket is the ranks'.

use super::connection::{LaneConnection, Medium};
use regrow_protocol::{IncarnationId, MachineId};
use regrow_transport::{Channel, Connection, Credentials};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

const HANDSHAKE: Duration = Duration::from_secs(5);

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// The sender, and the receivers that it asks for. The reply lists those that have the lane, or none if there is no room.
    Payloads(IncarnationId, Vec<IncarnationId>),
    /// A logger lane for this rank. The reply repeats that.
    Receipts(IncarnationId),
}

pub fn dial<Reply: DeserializeOwned>(
    there: MachineId,
    address: SocketAddr,
    credentials: &Credentials,
    medium: &Medium,
    request: &Request,
) -> io::Result<(LaneConnection, Reply)> {
    let tcp = regrow_transport::dial(address, credentials, Channel::Lane, Some(there), HANDSHAKE)
        .map_err(io::Error::other)?;
    let mut connection = medium.agree(tcp)?;
    let reply = exchange(&mut connection.tcp, request)?;
    Ok((connection, reply))
}

/// Sends a frame, and waits for one.
pub fn exchange<T: DeserializeOwned>(tcp: &mut Connection, own: &impl Serialize) -> io::Result<T> {
    tcp.set_timeout(Some(HANDSHAKE));
    tcp.send(&encode(own)).map_err(io::Error::other)?;
    decode(tcp.recv())
}

pub fn hear(tcp: Connection, medium: &Medium) -> io::Result<(LaneConnection, Request)> {
    let mut connection = medium.agree(tcp)?;
    let request = decode(connection.tcp.recv_timeout(HANDSHAKE))?;
    Ok((connection, request))
}

pub fn reply(socket: &mut LaneConnection, reply: &impl Serialize) -> io::Result<()> {
    socket.tcp.queue(|frame| frame.extend(encode(reply)));
    socket.tcp.flush().is_ok_and(|is_all| is_all).then_some(()).ok_or(io::ErrorKind::WriteZero.into())
}

/// The ranks may keep their descriptors for as long as they compute.
pub fn hang_up(socket: &LaneConnection) {
    let _ = rustix::net::shutdown(&socket.tcp, rustix::net::Shutdown::Both);
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a Vec accepts every write")
}

fn decode<T: DeserializeOwned>(frame: Result<&[u8], regrow_transport::Error>) -> io::Result<T> {
    postcard::from_bytes(frame.map_err(io::Error::other)?).map_err(io::Error::other)
}
