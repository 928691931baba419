//! A rank's lanes to its loggers.

use super::alarm::Alarm;
use super::numbered;
use super::pacing::Pacing;
use crate::lane::frame::{Frame, HEADER, LONGEST_PIECE};
use crate::lane::grant::Socket;
use crate::lane::memory::LaneMemory;
use crate::ring::Corrupt;
use regrow_protocol::lane::Asks;
use rustix::io::Errno;
use std::time::Duration;

struct Logger {
    socket: Socket,
    /// The start of an answer.
    unfinished: Vec<u8>,
}

pub struct AskingLanes {
    /// Each with when it was made.
    pub asks: Asks<Duration>,
    pub pacing: Pacing,
    pub alarm: Alarm,
    pub has_ended: bool,
    loggers: Vec<Logger>,
    scratch: Vec<u8>,
    pub memory: LaneMemory,
}

impl AskingLanes {
    /// `sockets` are those of the grant, which begin with the alarm.
    pub fn new(memory: LaneMemory, mut sockets: impl Iterator<Item = Socket>) -> Option<AskingLanes> {
        let alarm = Alarm::new(sockets.next()?);
        let loggers = Vec::from_iter(sockets.map(|socket| Logger { socket, unfinished: Vec::new() }));
        let (asks, pacing) = (Asks::new(loggers.len()), Pacing::new());
        Some(AskingLanes { asks, pacing, alarm, has_ended: false, loggers, scratch: Vec::new(), memory })
    }

    pub fn sockets(&self) -> impl Iterator<Item = &Socket> + Clone {
        self.loggers.iter().map(|logger| &logger.socket)
    }

    /// Writes the ask that `make` gives, and says whether it has gone to every logger.
    pub fn write<'a>(&mut self, make: impl FnOnce(&mut Asks<Duration>) -> Option<(u64, &'a [u8])>) -> bool {
        let Some((position, bytes)) = make(&mut self.asks).filter(|_| !self.has_ended) else { return false };
        self.scratch.clear();
        self.scratch.extend_from_slice(&numbered(position, bytes).header());
        self.scratch.extend_from_slice(bytes);
        // A socket that is full has not been read for very long.
        let is_written = |socket: &Socket| socket.write(&self.scratch) == Ok(self.scratch.len());
        if bytes.len() > LONGEST_PIECE || !self.sockets().all(is_written) {
            self.end();
        }
        !self.has_ended
    }

    /// Call when that logger's socket has something.
    pub fn read(&mut self, logger: usize) {
        let (Logger { socket, unfinished }, mut bytes) = (&mut self.loggers[logger], [0; 16 * HEADER]);
        match socket.read(&mut bytes) {
            Ok(len @ 1..) => unfinished.extend_from_slice(&bytes[..len]),
            Err(Errno::AGAIN | Errno::INTR) => return,
            Ok(_) | Err(_) => return self.end(),
        }
        if take_answers(unfinished, logger, &mut self.asks).is_err() {
            self.end();
        }
    }

    fn end(&mut self) {
        self.has_ended = true;
        self.memory.note_broken();
    }
}

/// Takes the whole answers off `bytes`.
pub(super) fn take_answers<N>(bytes: &mut Vec<u8>, logger: usize, asks: &mut Asks<N>) -> Result<(), Corrupt> {
    let mut rest = &bytes[..];
    while let Some(answer) = Frame::split_off(&mut rest, 1)? {
        if !answer.bytes.is_empty() || !asks.handle_answer(logger, answer.position) {
            return Err(Corrupt);
        }
    }
    bytes.drain(..bytes.len() - rest.len());
    Ok(())
}
