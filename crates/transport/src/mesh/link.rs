//! One connection of a mesh, and what edge-triggered events have said about its socket.
//!
//! Methods that give `true` ask the mesh to put the link on its list for reading or for writing.

use crate::frame::{Filled, Inbox, Outbox};
use crate::socket::{Sink, unacknowledged};
use crate::{Connection, Error, Frame};
use mio::event::Event;
use mio::net::TcpStream;
use regrow_protocol::MachineId;
use rustix::net::SendFlags;
use std::mem::replace;
use std::net::Shutdown;
use std::time::Instant;

/// This much is written without waiting for a flush: it is still in the cache, and the peer can start on it.
const WRITE_AT: usize = 128 << 10;
/// A frame is long from this size. Some links carry only shorter ones.
const LONG: usize = 1 << 10;

/// Longer than any network's packets.
const TRIAL: usize = 64 << 10;
/// No message between daemons begins with a run of these.
const FILLING: u8 = 0xfe;

pub(super) struct Link {
    pub peer: MachineId,
    pub stream: TcpStream,
    /// Whether this end made the call.
    pub dialled: bool,
    /// Whether any frame has come over it.
    pub has_worked: bool,
    /// How much has ever been queued.
    total: u64,
    /// The length of the longest frame, and where the first of that length ends.
    longest: (usize, u64),
    /// The latest review that found it read or written since the one before.
    pub last_used: Instant,
    is_used: bool,
    /// Nothing is written while earlier frames may still be on their way over another link.
    paused: bool,
    /// This end closes its half as soon as the outbox is empty.
    retiring: bool,
    inbox: Option<Inbox>,
    outbox: Outbox,
    listed_for_reading: bool,
    listed_for_writing: bool,
    listed_as_lingering: bool,
    /// The last write filled the socket, so an event will say when it has room.
    full: bool,
    /// The stream's end is waiting behind the data, and will bring no event of its own.
    ending: bool,
    /// Why a write failed. It is reported once what the peer sent has been read.
    write_error: Option<Error>,
}

impl Link {
    /// The caller lists it for reading, because its inbox may hold frames already.
    pub fn accepted(connection: Connection) -> Link {
        let peer = connection.peer();
        let (stream, inbox, outbox) = connection.into_parts();
        Link {
            peer,
            stream,
            dialled: false,
            has_worked: false,
            total: outbox.queued() as u64,
            longest: (0, 0),
            last_used: Instant::now(),
            is_used: true,
            paused: false,
            retiring: false,
            inbox: Some(inbox),
            outbox,
            listed_for_reading: true,
            listed_for_writing: false,
            listed_as_lingering: false,
            full: false,
            // The event that announced it may have been spent on the handshake.
            ending: true,
            write_error: None,
        }
    }

    /// The caller lists it for reading and for writing.
    pub fn dialled(connection: Connection) -> Link {
        Link { dialled: true, listed_for_writing: true, ..Link::accepted(connection) }
    }

    pub fn queued(&self) -> usize {
        self.outbox.queued()
    }

    pub fn queue(&mut self, fill: impl FnOnce(&mut Frame)) -> bool {
        let before = self.outbox.queued();
        // It borrows only what the next flush will write.
        self.outbox.gather(!self.full && !self.paused, fill);
        self.note_queued(before);
        if before < WRITE_AT && self.outbox.queued() >= WRITE_AT && !self.full && !self.paused {
            // The flush that follows meets the same full socket, or the same error.
            if let Err(error) = self.outbox.write_to(Sink(&self.stream, SendFlags::empty())) {
                self.write_error.get_or_insert(error);
            }
        }
        self.list_for_writing()
    }

    /// True asks to be put on the list of lingering links.
    pub fn queue_for_later(&mut self, fill: impl FnOnce(&mut Vec<u8>)) -> bool {
        let before = self.outbox.queued();
        self.outbox.queue(fill);
        self.note_queued(before);
        !replace(&mut self.listed_as_lingering, true)
    }

    fn note_queued(&mut self, before: usize) {
        let len = self.outbox.queued() - before;
        self.total += len as u64;
        if len > self.longest.0 {
            self.longest = (len, self.total);
        }
    }

    /// Whether its longest frame has reached the peer, if it has had a long one.
    pub fn has_carried_long(&self) -> Option<bool> {
        let (len, end) = self.longest;
        (len >= LONG).then(|| end + self.queued() as u64 + unacknowledged(&self.stream) <= self.total)
    }

    /// Whether it has had a frame that was as long as a trial.
    pub fn is_tried(&self) -> bool {
        self.longest.0 >= TRIAL
    }

    pub fn queue_trial(&mut self) -> bool {
        self.queue(|frame| frame.bytes.resize(frame.bytes.len() + TRIAL, FILLING))
    }

    pub fn stop_lingering(&mut self) -> bool {
        self.listed_as_lingering = false;
        self.queued() > 0 && self.list_for_writing()
    }

    pub fn note_readable(&mut self, event: &Event) -> bool {
        self.ending |= event.is_read_closed() || event.is_error();
        (event.is_readable() || self.ending) && !replace(&mut self.listed_for_reading, true)
    }

    pub fn note_writable(&mut self, event: &Event) -> bool {
        event.is_writable() && replace(&mut self.full, false) && self.list_for_writing()
    }

    pub fn pause(&mut self) {
        self.paused = true;
        self.outbox.end_loans(0);
    }

    pub fn resume(&mut self) -> bool {
        self.paused = false;
        self.list_for_writing()
    }

    pub fn retire(&mut self) -> bool {
        self.retiring = true;
        self.list_for_writing()
    }

    pub fn is_retiring(&self) -> bool {
        self.retiring
    }

    fn list_for_writing(&mut self) -> bool {
        !self.full && !self.paused && !replace(&mut self.listed_for_writing, true)
    }

    /// Writes once. A failure lists the link for reading, which finds the stream's end.
    pub fn flush(&mut self) -> bool {
        if !replace(&mut self.listed_for_writing, false) || self.paused {
            return false;
        }
        self.is_used = true;
        match self.outbox.write_to(Sink(&self.stream, SendFlags::empty())) {
            Ok(true) if self.retiring => drop(self.stream.shutdown(Shutdown::Write)),
            Ok(done) => self.full = !done,
            Err(error) => {
                self.write_error.get_or_insert(error);
                self.ending = true;
                return !replace(&mut self.listed_for_reading, true);
            }
        }
        false
    }

    /// Reads once, and gives the inbox, with whether to read again without waiting for an event.
    pub fn lend_inbox(&mut self) -> Option<(Inbox, Result<bool, Error>)> {
        if !replace(&mut self.listed_for_reading, false) {
            return None;
        }
        let mut inbox = self.inbox.take()?;
        self.is_used = true;
        let more = match inbox.read_from(&self.stream) {
            Ok(Filled::Wholly) => Ok(true),
            Ok(Filled::Partly) => Ok(self.ending),
            Ok(Filled::Nothing) => {
                self.ending = false;
                self.write_error.take().map_or(Ok(false), Err)
            }
            Err(error) => Err(self.write_error.take().unwrap_or(error)),
        };
        Some((inbox, more))
    }

    pub fn has_lent_inbox(&self) -> bool {
        self.inbox.is_none()
    }

    pub fn return_inbox(&mut self, inbox: Inbox, more: bool) -> bool {
        self.inbox = Some(inbox);
        more && !replace(&mut self.listed_for_reading, true)
    }

    /// Notes whether it is in use, and frees buffers that are not.
    pub fn review(&mut self, now: Instant) {
        if replace(&mut self.is_used, false) || self.queued() > 0 {
            self.last_used = now;
        }
        self.outbox.shrink();
        self.inbox.iter_mut().for_each(Inbox::shrink);
    }
}
