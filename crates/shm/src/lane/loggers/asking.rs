//! A rank's lanes to its loggers.

use super::alarm::Alarm;
use super::numbered;
use super::pacing::Pacing;
use crate::lane::frame::{Frame, LONGEST_PIECE};
use crate::lane::grant::Socket;
use crate::lane::memory::LaneMemory;
use crate::lane::records::Replies;
use crate::lane::window::Writer;
use crate::lane::wire::Broken;
use crate::ring::Corrupt;
use regrow_protocol::lane::Asks;
use regrow_verbs::{Adapter, Failure};
use std::time::Duration;

struct Logger {
    socket: Socket,
    answers: Replies,
    /// Its window, and whether the asks go there yet.
    window: Option<Writer>,
    is_in_window: bool,
    is_polled: bool,
}

impl Logger {
    fn write(&mut self, ask: Frame, memory: &LaneMemory) -> Result<bool, Broken> {
        let Some(window) = self.window.as_mut().filter(|_| self.is_in_window) else {
            return Ok(self.socket.send_frames(memory, [ask]));
        };
        Ok(window.has_room(memory)? && window.post([ask].into_iter(), (&self.socket, memory)).is_ok())
    }

    /// Call only when no answer is due on the socket.
    fn move_on(&mut self, memory: &LaneMemory) {
        let Some(window) = self.window.as_mut().filter(|_| !self.is_in_window) else { return };
        match window.is_ready((&self.socket, memory), |_| Ok(())) {
            Ok(is_ready) => self.is_in_window = is_ready,
            Err(Broken) => self.window = None,
        }
    }
}

pub struct AskingLanes {
    /// Each with when it was made.
    pub asks: Asks<Duration>,
    pub pacing: Pacing,
    pub alarm: Alarm,
    pub has_ended: bool,
    /// Whether fewer sockets are to be [polled](Self::polled) than when this was last cleared.
    pub has_left_socket: bool,
    loggers: Vec<Logger>,
    pub memory: LaneMemory,
}

impl AskingLanes {
    /// `sockets` are those of the grant, which begin with the alarm.
    pub fn new(
        memory: LaneMemory,
        mut sockets: impl Iterator<Item = Socket>,
        adapter: Option<Result<Adapter, Failure>>,
    ) -> Option<AskingLanes> {
        let alarm = Alarm::new(sockets.next()?);
        let loggers = Vec::from_iter(sockets.enumerate().map(|(index, socket)| {
            let window = adapter.as_ref().and_then(|adapter| Writer::ask(adapter, &memory, index));
            Logger { socket, answers: Replies::new(), window, is_in_window: false, is_polled: true }
        }));
        let (asks, pacing) = (Asks::new(loggers.len()), Pacing::new());
        Some(AskingLanes { asks, pacing, alarm, has_ended: false, has_left_socket: false, loggers, memory })
    }

    pub fn sockets(&self) -> impl Iterator<Item = &Socket> + Clone {
        self.loggers.iter().map(|logger| &logger.socket)
    }

    pub fn polled(&self) -> impl Iterator<Item = &Socket> + Clone {
        self.loggers.iter().filter(|logger| logger.is_polled).map(|logger| &logger.socket)
    }

    pub fn awaits_replies(&self) -> bool {
        self.asks.oldest().is_some() && self.loggers.iter().any(|logger| logger.is_in_window)
    }

    /// Writes the ask that `make` gives, and says whether it has gone to every logger.
    pub fn write<'a>(&mut self, make: impl FnOnce(&mut Asks<Duration>) -> Option<(u64, &'a [u8])>) -> bool {
        if self.asks.oldest().is_none() {
            self.loggers.iter_mut().for_each(|logger| logger.move_on(&self.memory));
        }
        let Some((position, bytes)) = make(&mut self.asks).filter(|_| !self.has_ended) else { return false };
        // A socket or a window that is full has not been read for very long.
        let is_written = |it: &mut Logger| it.write(numbered(position, bytes), &self.memory).unwrap_or(false);
        if bytes.len() > LONGEST_PIECE || !self.loggers.iter_mut().all(is_written) {
            self.end();
        }
        !self.has_ended
    }

    /// `ready` says which of the [polled](Self::polled) sockets have something. Says whether an answer may have come.
    #[inline]
    pub fn read(&mut self, ready: &mut impl Iterator<Item = bool>) -> bool {
        let (mut has_answer, mut has_failed) = (false, false);
        for (index, logger) in self.loggers.iter_mut().enumerate() {
            let (is_ready, is_due) =
                (logger.is_polled && ready.next() == Some(true), self.asks.awaits(index));
            let take = |frames: &mut &[u8]| {
                has_answer = true;
                take_answers(frames, index, &mut self.asks)
            };
            has_failed |= match logger.window.as_mut().filter(|_| logger.is_in_window) {
                Some(window) => is_due && window.read_reply((&logger.socket, &self.memory), take).is_err(),
                None => is_ready && logger.answers.read(&logger.socket, &self.memory, take).is_err(),
            };
            self.has_left_socket |= logger.is_in_window && std::mem::take(&mut logger.is_polled);
        }
        if has_failed {
            self.end();
        }
        has_answer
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
