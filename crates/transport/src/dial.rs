//! The dialler's side of the handshake, on a socket.

use crate::handshake::{Arriving, Dialler, GREETING, REPLY, Session};
use crate::socket::{self, moved};
use crate::{Channel, Connection, Credentials, Error};
use mio::net::TcpStream;
use regrow_protocol::MachineId;
use rustix::event::PollFlags;
use std::io::Write;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// Connects, and blocks until the peer has proved that it holds the key.
///
/// With `expect`, any other daemon at that address gives [`Error::Replaced`].
pub fn dial(
    address: SocketAddr,
    credentials: &Credentials,
    channel: Channel,
    expect: Option<MachineId>,
    timeout: Duration,
) -> Result<Connection, Error> {
    let deadline = Instant::now().checked_add(timeout);
    let mut call = Call::start(address, credentials, channel, expect)?;
    loop {
        if let Some(session) = call.advance()? {
            let mut connection = Connection::new(call.stream, session);
            connection.flush_until(deadline)?;
            return Ok(connection);
        }
        let flags = if call.greeted < GREETING { PollFlags::OUT } else { PollFlags::IN };
        socket::wait(&call.stream, flags, deadline)?;
    }
}

/// A connection that is being made.
pub(crate) struct Call {
    pub stream: TcpStream,
    dialler: Dialler,
    greeting: [u8; GREETING],
    greeted: usize,
    reply: Arriving<REPLY>,
}

impl Call {
    pub fn start(
        address: SocketAddr,
        credentials: &Credentials,
        channel: Channel,
        expect: Option<MachineId>,
    ) -> Result<Call, Error> {
        let stream = socket::connect(address, credentials.source, channel)?;
        let (dialler, greeting) = Dialler::greet(credentials, channel, expect);
        Ok(Call { stream, dialler, greeting, greeted: 0, reply: Arriving::new() })
    }

    /// Goes as far as it can without blocking.
    pub fn advance(&mut self) -> Result<Option<Session>, Error> {
        while self.greeted < GREETING {
            let Some(count) = moved(self.stream.write(&self.greeting[self.greeted..]))? else {
                return Ok(None);
            };
            self.greeted += count;
        }
        let reply = self.reply.read_from(&self.stream).map(Option::<&_>::copied);
        self.reply.check_preamble()?;
        reply?.map(|reply| self.dialler.finish(&reply)).transpose()
    }
}
