//! A lane to another machine: one connection, and one write for all receivers there. Short writes may go as [datagrams](super::datagrams).

use super::datagrams::{self, Confirmation, Runs, WINDOW, cost};
use super::{Broken, Wire};
use crate::Corrupt;
use crate::lane::frame::{Frame, HEADER};
use crate::lane::grant::Socket;
use crate::lane::memory::{LaneMemory, MOST_STREAMS};
use crate::lane::records::{self, Packed, Replies};
use rustix::io::Errno;
use rustix::net::SendFlags;
use std::collections::VecDeque;
use std::io::IoSlice;
use std::time::Duration;

/// This bounds what has to be kept if the socket is full.
const LONG_WRITE: usize = 256 << 10;

pub struct Connection {
    socket: Socket,
    /// The latest records. The first `sent` bytes are those of unconfirmed datagrams, or have been written to the connection.
    packed: Packed,
    sent: usize,
    /// The length of each of those datagrams, and what all cost.
    unconfirmed: VecDeque<usize>,
    owed: u64,
    /// The position after the latest of all datagrams.
    end_of_datagrams: u64,
    datagrams: Option<Socket>,
    runs: Runs,
    /// The latest that the receivers have said.
    credit: [u64; MOST_STREAMS],
    confirmed: Confirmation,
    replies: Replies,
}

impl Connection {
    pub fn new(socket: Socket) -> Connection {
        Connection {
            socket,
            packed: Packed::default(),
            sent: 0,
            unconfirmed: VecDeque::new(),
            owed: 0,
            end_of_datagrams: 0,
            datagrams: None,
            runs: Runs::new(),
            credit: [0; _],
            confirmed: Confirmation::default(),
            replies: Replies::new(),
        }
    }

    #[inline]
    pub fn socket(&self) -> &Socket {
        &self.socket
    }

    fn read_replies(&mut self, memory: &LaneMemory) -> Result<(), Broken> {
        let take = |frames: &mut &[u8]| {
            while let Some(frame) = Frame::split_off(frames, Confirmation::STREAM + 1)? {
                if let Some(confirmation) = Confirmation::in_frame(&frame) {
                    self.confirmed = confirmation;
                } else {
                    *self.credit.get_mut(frame.stream).ok_or(Corrupt)? = frame.position;
                }
            }
            Ok(())
        };
        self.replies.read(&self.socket, memory, take).map_err(|Corrupt| Broken)?;
        let (start, mut done) = (records::written(memory).wrapping_sub(self.packed.bytes().len() as u64), 0);
        let confirmed = self.confirmed.taken.saturating_sub(start);
        while let Some(len) = self.unconfirmed.pop_front_if(|&mut len| (done + len) as u64 <= confirmed) {
            (done, self.owed) = (done + len, self.owed - cost(len));
        }
        if done > 0 {
            self.packed.drop_first(done);
            self.sent -= done;
        }
        Ok(())
    }

    /// Says whether what has just been packed has left that way.
    fn send_datagram(&mut self, memory: &LaneMemory) -> Result<bool, Broken> {
        let len = self.packed.bytes().len() - self.sent;
        if self.runs.awaits_verdict() {
            self.read_replies(memory)?;
            self.runs.judge(self.confirmed);
        }
        let Some(socket) = self.datagrams.as_ref().filter(|_| self.confirmed.do_all_read) else {
            return Ok(false);
        };
        if !self.runs.admits(len, crate::clock())
            || self.owed + cost(len) > WINDOW
            || !datagrams::send(socket, &self.packed.bytes()[self.sent..])
        {
            return Ok(false);
        }
        self.runs.note_sent(len);
        self.unconfirmed.push_back(len);
        self.end_of_datagrams = records::written(memory);
        (self.sent, self.owed) = (self.sent + len, self.owed + cost(len));
        if self.owed > WINDOW * 5 / 8 {
            self.read_replies(memory)?;
        }
        Ok(true)
    }

    /// Leaves all that is unconfirmed to be flushed. Says whether there is any.
    fn fall_back(&mut self) -> bool {
        self.runs.end(self.end_of_datagrams);
        let has_unconfirmed = !self.unconfirmed.is_empty();
        if has_unconfirmed {
            self.unconfirmed.clear();
            (self.sent, self.owed) = (0, 0);
        }
        has_unconfirmed
    }
}

impl Wire for Connection {
    fn post<'a>(
        &mut self,
        mut frames: impl Iterator<Item = Frame<'a>>,
        memory: &LaneMemory,
    ) -> Result<(), Broken> {
        let mut len = 0;
        let some = std::iter::from_fn(|| {
            let frame = (len <= LONG_WRITE).then(|| frames.next())??;
            len += HEADER + frame.bytes.len();
            Some((frame.stream, frame.header(), frame.bytes))
        });
        self.socket.pack(memory, some, &mut self.packed);
        if self.sent < self.packed.bytes().len() && !self.send_datagram(memory)? {
            self.fall_back();
            self.flush(memory)?;
        }
        Ok(())
    }

    fn flush(&mut self, _: &LaneMemory) -> Result<bool, Broken> {
        let unwritten = &self.packed.bytes()[self.sent..];
        if unwritten.is_empty() {
            return Ok(true);
        }
        let (slices, flags) = ([IoSlice::new(unwritten)], SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
        self.sent += match rustix::net::sendmsg(&self.socket, &slices, &mut Default::default(), flags) {
            Err(Errno::AGAIN | Errno::INTR) => 0,
            written => written.map_err(|_| Broken)?,
        };
        let is_flushed = self.sent == self.packed.bytes().len();
        if is_flushed {
            self.packed.drop_first(std::mem::take(&mut self.sent));
        }
        Ok(is_flushed)
    }

    fn credit(&mut self, stream: usize, memory: &LaneMemory) -> Result<u64, Broken> {
        self.read_replies(memory).map(|()| self.credit[stream])
    }

    fn is_dear(&self) -> bool {
        true
    }

    fn tend(&mut self, now: Duration, memory: &LaneMemory) -> Result<bool, Broken> {
        let has_fallen_back = self.runs.is_overdue(now) && self.needs_tending() && self.fall_back();
        if has_fallen_back { self.flush(memory) } else { Ok(true) }
    }

    fn needs_tending(&self) -> bool {
        !self.unconfirmed.is_empty()
    }

    fn sockets(&self) -> [Option<&Socket>; 2] {
        [Some(&self.socket), self.datagrams.as_ref()]
    }

    fn set_datagrams(&mut self, socket: Option<Socket>) {
        self.fall_back();
        self.datagrams = socket;
    }

    fn discard_after_restore(self: Box<Self>) {
        std::mem::forget((self.socket, self.datagrams));
    }
}
