//! One authenticated connection, for blocking or non-blocking use.

use crate::frame::{Filled, Inbox, Outbox};
use crate::handshake::Session;
use crate::{Channel, Error, socket};
use mio::net::TcpStream;
use regrow_protocol::MachineId;
use rustix::event::PollFlags;
use std::io::Read;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, Instant};
use std::{fmt, io};

/// Frames to and from a holder of the job's key.
///
/// After [`Error::TimedOut`] it can be used on: nothing is lost. Any other error is final.
pub struct Connection {
    pub(crate) stream: TcpStream,
    pub(crate) session: Session,
    timeout: Option<Duration>,
}

impl Connection {
    pub(crate) fn new(stream: TcpStream, session: Session) -> Connection {
        Connection { stream, session, timeout: None }
    }

    pub fn peer(&self) -> MachineId {
        self.session.peer
    }

    pub fn channel(&self) -> Channel {
        self.session.channel
    }

    /// For the ranks that get an encrypted [`Channel::Lane`]: the secrets of what they write, and of what they read. These open nothing else.
    pub fn lane_secrets(&self) -> Option<[[u8; 32]; 2]> {
        self.session.lane_secrets
    }

    /// Limits each [`send`](Self::send) and [`recv`](Self::recv). At first only a dead link does.
    pub fn set_timeout(&mut self, timeout: Option<Duration>) {
        self.timeout = timeout;
    }

    /// Blocks until the kernel has taken `frame`. After a timeout, the rest of it stays queued.
    pub fn send(&mut self, frame: &[u8]) -> Result<(), Error> {
        let limit = self.channel().max_frame();
        if frame.len() > limit {
            return Err(Error::Oversized { length: frame.len(), limit });
        }
        self.queue(|buffer| buffer.extend_from_slice(frame));
        self.flush_until(self.timeout.and_then(deadline))
    }

    /// Blocks until the next frame is here.
    pub fn recv(&mut self) -> Result<&[u8], Error> {
        self.recv_until(self.timeout.and_then(deadline))
    }

    pub fn recv_timeout(&mut self, timeout: Duration) -> Result<&[u8], Error> {
        self.recv_until(deadline(timeout))
    }

    /// The next frame, if it is here. Under edge triggering, call this until it gives `None`.
    pub fn try_recv(&mut self) -> Result<Option<&[u8]>, Error> {
        self.fill()?;
        self.session.inbox.next_frame()
    }

    /// Queues the frame that `fill` appends. Its argument is the output buffer itself, which holds
    /// earlier frames too: it must only append, and no more than [`Channel::max_frame`].
    pub fn queue(&mut self, fill: impl FnOnce(&mut Vec<u8>)) {
        self.session.outbox.queue(fill);
    }

    /// Bytes that the kernel has not taken yet.
    pub fn queued(&self) -> usize {
        self.session.outbox.queued()
    }

    /// Writes once without blocking, and says whether the kernel took everything.
    pub fn flush(&mut self) -> Result<bool, Error> {
        self.session.outbox.write_to(&self.stream)
    }

    /// Blocks until the kernel has taken everything.
    pub fn flush_timeout(&mut self, timeout: Duration) -> Result<(), Error> {
        self.flush_until(deadline(timeout))
    }

    pub(crate) fn flush_until(&mut self, deadline: Option<Instant>) -> Result<(), Error> {
        while !self.flush()? {
            socket::wait(&self.stream, PollFlags::OUT, deadline)?;
        }
        Ok(())
    }

    fn recv_until(&mut self, deadline: Option<Instant>) -> Result<&[u8], Error> {
        while !self.fill()? {
            socket::wait(&self.stream, PollFlags::IN, deadline)?;
        }
        Ok(self.session.inbox.next_frame()?.expect("a whole frame is here"))
    }

    /// Reads until a whole frame is here, which is true, or until the socket is empty.
    fn fill(&mut self) -> Result<bool, Error> {
        while !self.session.inbox.has_frame()? {
            // Bare bytes may follow, and must stay in the socket.
            let most = if matches!(self.channel(), Channel::Bulk | Channel::Lane) {
                self.session.inbox.missing()?
            } else {
                usize::MAX
            };
            if self.session.inbox.read_from((&self.stream).take(most as u64))? == Filled::Nothing {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(crate) fn into_parts(self) -> (TcpStream, Inbox, Outbox) {
        (self.stream, self.session.inbox, self.session.outbox)
    }
}

pub(crate) fn deadline(timeout: Duration) -> Option<Instant> {
    Instant::now().checked_add(timeout)
}

impl fmt::Debug for Connection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Connection({:?} channel, with {:?})", self.channel(), self.peer())
    }
}

impl AsFd for Connection {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}

impl mio::event::Source for Connection {
    fn register(&mut self, at: &mio::Registry, token: mio::Token, interest: mio::Interest) -> io::Result<()> {
        self.stream.register(at, token, interest)
    }

    fn reregister(
        &mut self,
        at: &mio::Registry,
        token: mio::Token,
        interest: mio::Interest,
    ) -> io::Result<()> {
        self.stream.reregister(at, token, interest)
    }

    fn deregister(&mut self, at: &mio::Registry) -> io::Result<()> {
        self.stream.deregister(at)
    }
}
