//! A lane to another machine: one socket, and one write for all receivers there.

use crate::lane::batching::Batching;
use crate::lane::frame::{Frame, HEADER};
use crate::lane::grant::Socket;
use crate::lane::memory::LaneMemory;
use crate::lane::sending::{Cargo, Stream, prepare};
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags};
use std::io::IoSlice;
use std::ops::Range;

const MOST_FRAMES_IN_A_WRITE: usize = 64;

pub struct Connection {
    pub socket: Socket,
    pub batching: Batching,
    /// The bytes that have been appended since the last write.
    pub batched: usize,
    /// The frames of the write that is being put together, with their bytes' places in the log.
    frames: Vec<([u8; HEADER], Range<usize>)>,
    /// What the socket did not take of the last write.
    pub unwritten: Vec<u8>,
    unread_credit: Vec<u8>,
}

impl Connection {
    pub fn new(socket: Socket) -> Connection {
        Connection {
            socket,
            batching: Batching::new(),
            batched: 0,
            frames: Vec::new(),
            unwritten: Vec::new(),
            unread_credit: Vec::new(),
        }
    }

    pub fn ship(
        &mut self,
        streams: &mut [Stream],
        memory: &LaneMemory,
        cargo: &mut Cargo,
    ) -> Result<(), Errno> {
        let (log, cleared) = (cargo.log, cargo.cleared);
        self.batched = 0;
        if streams.iter().any(|stream| stream.is_short_of_credit() && !stream.backlog.pieces.is_empty()) {
            self.read_credit(streams)?;
        }
        if !self.unwritten.is_empty() {
            let written = write(&self.socket, &[IoSlice::new(&self.unwritten)])?;
            self.unwritten.drain(..written);
        }
        while self.unwritten.is_empty() {
            streams.iter().for_each(|stream| memory.outlet(stream.index).note_shipped());
            self.frames.clear();
            let (ready, carried) = prepare(streams, memory, cargo);
            for stream in streams.iter_mut().filter(|stream| ready >> stream.index & 1 == 1) {
                while self.frames.len() < MOST_FRAMES_IN_A_WRITE
                    && let Some((frame, place)) = stream.claim(memory, log, cleared)
                {
                    self.frames.push((frame.header(), place));
                }
            }
            if self.frames.is_empty() && carried.is_none() {
                break;
            }
            let carried = carried.map(|frame| (frame.header(), frame.bytes));
            let pieces = self.frames.iter().map(|(header, place)| (header, log.written(place.clone())));
            let frames = carried.iter().map(|(header, bytes)| (header, *bytes)).chain(pieces);
            let mut slices = [IoSlice::new(&[]); 2 * (1 + MOST_FRAMES_IN_A_WRITE)];
            let mut slices = &mut slices[..2 * (carried.iter().len() + self.frames.len())];
            for (pair, (header, bytes)) in slices.as_chunks_mut().0.iter_mut().zip(frames) {
                *pair = [header, bytes].map(IoSlice::new);
            }
            let written = write(&self.socket, slices)?;
            IoSlice::advance_slices(&mut slices, written);
            slices.iter().for_each(|slice| self.unwritten.extend_from_slice(slice));
        }
        Ok(())
    }

    fn read_credit(&mut self, streams: &mut [Stream]) -> Result<(), Errno> {
        let mut bytes = [0; 64 * HEADER];
        match rustix::net::recv(&self.socket, &mut bytes, RecvFlags::DONTWAIT) {
            Ok((0, _)) => return Err(Errno::PIPE),
            Ok((len, _)) => self.unread_credit.extend_from_slice(&bytes[..len]),
            Err(Errno::AGAIN | Errno::INTR) => return Ok(()),
            Err(errno) => return Err(errno),
        }
        let mut rest = &self.unread_credit[..];
        while let Some(frame) =
            Frame::split_off(&mut rest, crate::lane::MOST_STREAMS).map_err(|_| Errno::BADMSG)?
        {
            let stream = streams.iter_mut().find(|stream| stream.index == frame.stream);
            stream.into_iter().for_each(|stream| stream.credit = frame.position);
        }
        self.unread_credit.drain(..self.unread_credit.len() - rest.len());
        Ok(())
    }
}

fn write(socket: &Socket, slices: &[IoSlice]) -> Result<usize, Errno> {
    match rustix::net::sendmsg(
        socket,
        slices,
        &mut Default::default(),
        SendFlags::DONTWAIT | SendFlags::NOSIGNAL,
    ) {
        Err(Errno::AGAIN | Errno::INTR) => Ok(0),
        result => result,
    }
}
