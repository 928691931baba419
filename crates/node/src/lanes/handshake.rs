//! The one frame each way with which two daemons agree on a lane. After that the socket is the ranks'.

use regrow_protocol::{IncarnationId, MachineId};
use regrow_transport::{Channel, Companion, Connection, Credentials};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

const HANDSHAKE: Duration = Duration::from_secs(5);

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// The sender, and the receivers that it asks for. The reply lists those that have the lane, or none if there is no room.
    /// Both end with any port for datagrams.
    Payloads(IncarnationId, Vec<IncarnationId>, Option<u16>),
    /// A logger lane for this rank. The reply repeats that.
    Receipts(IncarnationId),
    /// A window for a lane that exists. This connection then ends.
    Window(super::windows::Wanted),
}

/// Those of a lane of payloads. The daemon keeps only the connection.
pub struct Sockets {
    pub connection: Connection,
    pub datagrams: Option<Companion>,
}

/// Only a tag keeps a stranger's datagrams out. A lane does without them whenever they cannot be had.
fn bind_datagrams(connection: &Connection) -> Option<Companion> {
    connection.lane_secrets().and_then(|_| Companion::bind(connection).ok())
}

impl Sockets {
    pub fn dial(
        there: MachineId,
        address: SocketAddr,
        credentials: &Credentials,
        from: IncarnationId,
        to: Vec<IncarnationId>,
    ) -> io::Result<(Sockets, Vec<IncarnationId>)> {
        let mut datagrams = None;
        let (connection, (to, port)) = dial(there, address, credentials, |connection| {
            datagrams = bind_datagrams(connection);
            Request::Payloads(from, to, datagrams.as_ref().and_then(Companion::port))
        })?;
        Ok((Sockets::join(connection, datagrams, port), to))
    }

    pub fn answer(connection: Connection, port: Option<u16>) -> Sockets {
        let datagrams = bind_datagrams(&connection);
        Sockets::join(connection, datagrams, port)
    }

    fn join(connection: Connection, datagrams: Option<Companion>, port: Option<u16>) -> Sockets {
        Sockets {
            datagrams: datagrams.zip(port).and_then(|(it, port)| it.join(&connection, port).ok()),
            connection,
        }
    }
}

pub fn dial<Reply: DeserializeOwned>(
    there: MachineId,
    address: SocketAddr,
    credentials: &Credentials,
    request: impl FnOnce(&Connection) -> Request,
) -> io::Result<(Connection, Reply)> {
    let mut connection = regrow_transport::dial(address, credentials, Channel::Lane, Some(there), HANDSHAKE)
        .map_err(io::Error::other)?;
    connection.set_timeout(Some(HANDSHAKE));
    connection.send(&encode(&request(&connection))).map_err(io::Error::other)?;
    let reply = decode(connection.recv())?;
    Ok((connection, reply))
}

pub fn hear(mut connection: Connection) -> io::Result<(Connection, Request)> {
    let request = decode(connection.recv_timeout(HANDSHAKE))?;
    Ok((connection, request))
}

pub fn reply(socket: &mut Connection, reply: &impl Serialize) -> io::Result<()> {
    socket.queue(|frame| frame.extend(encode(reply)));
    socket.flush().is_ok_and(|is_all| is_all).then_some(()).ok_or(io::ErrorKind::WriteZero.into())
}

/// The ranks may keep their descriptors for as long as they compute.
pub fn hang_up(socket: &Connection) {
    let _ = rustix::net::shutdown(socket, rustix::net::Shutdown::Both);
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a Vec accepts every write")
}

fn decode<T: DeserializeOwned>(frame: Result<&[u8], regrow_transport::Error>) -> io::Result<T> {
    postcard::from_bytes(frame.map_err(io::Error::other)?).map_err(io::Error::other)
}
