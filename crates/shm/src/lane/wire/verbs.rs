//! A lane to another machine that moves from its connection to a [window](crate::lane::window), and for long messages on to a wide one.

use super::tcp::Connection;
use super::{Broken, StraightWay, Wire};
use crate::Corrupt;
use crate::lane::LONG_MESSAGE;
use crate::lane::frame::Frame;
use crate::lane::grant::Socket;
use crate::lane::memory::{LaneMemory, MOST_STREAMS};
use crate::lane::window::{WIDE, Writer};
use regrow_verbs::Adapter;
use std::time::Duration;

pub struct Verbs {
    /// That which is in use, that which is being arranged, and the narrow one once it has been left, whose writes may be under way.
    window: Option<Writer>,
    next: Option<Writer>,
    _former: Option<Writer>,
    connection: Connection,
    /// Until the wide window has been asked for.
    adapter: Option<Adapter>,
    has_long_frames: bool,
    credit: [u64; MOST_STREAMS],
}

fn take_credit(credit: &mut [u64; MOST_STREAMS]) -> impl FnMut(&mut &[u8]) -> Result<(), Corrupt> {
    |frames| {
        while let Some(frame) = Frame::split_off(frames, MOST_STREAMS)? {
            let credit = credit.get_mut(frame.stream).ok_or(Corrupt)?;
            *credit = frame.position.max(*credit);
        }
        Ok(())
    }
}

impl Verbs {
    pub fn new(connection: Connection, adapter: Adapter, first: Writer) -> Verbs {
        Verbs {
            window: None,
            next: Some(first),
            _former: None,
            connection,
            adapter: Some(adapter),
            has_long_frames: false,
            credit: [0; _],
        }
    }

    #[cold]
    fn move_on(&mut self, memory: &LaneMemory) -> Result<(), Broken> {
        let Some(next) = &mut self.next else { return Ok(()) };
        match next.is_ready((self.connection.socket(), memory), take_credit(&mut self.credit)) {
            Ok(false) => {}
            Ok(true) => {
                self.connection.set_datagrams(None);
                if self.connection.flush(memory)? {
                    self._former = std::mem::replace(&mut self.window, self.next.take());
                }
            }
            Err(Broken) => self.next = None,
        }
        Ok(())
    }
}

impl Wire for Verbs {
    #[inline]
    fn post<'a>(
        &mut self,
        frames: impl Iterator<Item = Frame<'a>>,
        memory: &LaneMemory,
    ) -> Result<(), Broken> {
        let Some(window) = &mut self.window else { return self.connection.post(frames, memory) };
        let frames = frames.inspect(|frame| self.has_long_frames |= frame.bytes.len() >= LONG_MESSAGE);
        window.post(frames, (self.connection.socket(), memory))
    }

    /// A write needs no more of the rank once it is posted, so this only asks whether there is room for the next.
    #[inline]
    fn flush(&mut self, memory: &LaneMemory) -> Result<bool, Broken> {
        if self.next.is_some() {
            self.move_on(memory)?;
        }
        let Some(window) = &mut self.window else { return self.connection.flush(memory) };
        if window.is_filling() {
            window.read_reply((self.connection.socket(), memory), take_credit(&mut self.credit))?;
        }
        let has_room = window.has_room(memory)?;
        if !has_room && let Some(adapter) = self.adapter.take_if(|_| self.has_long_frames) {
            self.next = Writer::ask(&Ok(adapter), memory, WIDE);
        }
        Ok(has_room)
    }

    fn credit(&mut self, stream: usize, memory: &LaneMemory) -> Result<u64, Broken> {
        let Some(window) = &mut self.window else { return self.connection.credit(stream, memory) };
        window.read_reply((self.connection.socket(), memory), take_credit(&mut self.credit))?;
        Ok(self.credit[stream])
    }

    #[inline]
    fn is_dear(&self) -> bool {
        self.window.is_none()
    }

    fn straight_way(&mut self) -> Option<StraightWay<'_>> {
        let window = self.window.as_mut().filter(|it| it.is_open_for_turn() && !it.is_filling());
        Some(StraightWay::Window(window?, self.connection.socket()))
    }

    fn tend(&mut self, now: Duration, memory: &LaneMemory) -> Result<bool, Broken> {
        match &mut self.window {
            Some(window) => window.reap(memory).map(|()| true),
            None => self.connection.tend(now, memory),
        }
    }

    fn needs_tending(&self) -> bool {
        self.connection.needs_tending()
    }

    fn sockets(&self) -> [Option<&Socket>; 2] {
        self.connection.sockets()
    }

    fn set_datagrams(&mut self, socket: Option<Socket>) {
        self.connection.set_datagrams(socket.filter(|_| self.window.is_none()));
    }

    fn discard_after_restore(self: Box<Self>) {
        Box::new(self.connection).discard_after_restore();
    }
}
