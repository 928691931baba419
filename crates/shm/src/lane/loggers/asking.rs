//! A rank's lanes to its loggers.

use super::alarm::Alarm;
use super::numbered;
use super::pacing::Pacing;
use crate::lane::frame::{Frame, LONGEST_PIECE};
use crate::lane::grant::Socket;
use crate::lane::memory::LaneMemory;
use crate::lane::records::Replies;
use crate::ring::Corrupt;
use regrow_protocol::lane::Asks;
use std::time::Duration;

struct Logger {
    socket: Socket,
    answers: Replies,
}

pub struct AskingLanes {
    /// Each with when it was made.
    pub asks: Asks<Duration>,
    pub pacing: Pacing,
    pub alarm: Alarm,
    pub has_ended: bool,
    loggers: Vec<Logger>,
    pub memory: LaneMemory,
}

impl AskingLanes {
    /// `sockets` are those of the grant, which begin with the alarm.
    pub fn new(memory: LaneMemory, mut sockets: impl Iterator<Item = Socket>) -> Option<AskingLanes> {
        let alarm = Alarm::new(sockets.next()?);
        let loggers = Vec::from_iter(sockets.map(|socket| Logger { socket, answers: Replies::new() }));
        let (asks, pacing) = (Asks::new(loggers.len()), Pacing::new());
        Some(AskingLanes { asks, pacing, alarm, has_ended: false, loggers, memory })
    }

    pub fn sockets(&self) -> impl Iterator<Item = &Socket> + Clone {
        self.loggers.iter().map(|logger| &logger.socket)
    }

    /// Writes the ask that `make` gives, and says whether it has gone to every logger.
    pub fn write<'a>(&mut self, make: impl FnOnce(&mut Asks<Duration>) -> Option<(u64, &'a [u8])>) -> bool {
        let Some((position, bytes)) = make(&mut self.asks).filter(|_| !self.has_ended) else { return false };
        // A socket that is full has not been read for very long.
        let is_written = |socket: &Socket| socket.send_frames(&self.memory, [numbered(position, bytes)]);
        if bytes.len() > LONGEST_PIECE || !self.sockets().all(is_written) {
            self.end();
        }
        !self.has_ended
    }

    /// Call when that logger's socket has something.
    pub fn read(&mut self, logger: usize) {
        let Logger { socket, answers } = &mut self.loggers[logger];
        if answers.read(socket, &self.memory, |frames| take_answers(frames, logger, &mut self.asks)).is_err()
        {
            self.end();
        }
    }

    fn end(&mut self) {
        self.has_ended = true;
        self.memory.note_broken();
    }
}

/// Takes the whole answers off `bytes`.
pub(super) fn take_answers<N>(bytes: &mut &[u8], logger: usize, asks: &mut Asks<N>) -> Result<(), Corrupt> {
    while let Some(answer) = Frame::split_off(bytes, 1)? {
        if !answer.bytes.is_empty() || !asks.handle_answer(logger, answer.position) {
            return Err(Corrupt);
        }
    }
    Ok(())
}
