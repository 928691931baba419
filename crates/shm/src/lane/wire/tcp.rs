//! A lane to another machine: one socket, and one write for all receivers there.

use super::{Broken, Wire};
use crate::Corrupt;
use crate::lane::frame::{Frame, HEADER};
use crate::lane::grant::Socket;
use crate::lane::memory::{LaneMemory, MOST_STREAMS};
use crate::lane::records::Replies;
use rustix::io::Errno;
use rustix::net::SendFlags;
use std::io::IoSlice;

const MOST_FRAMES_IN_A_WRITE: usize = 32;
/// This bounds what has to be copied aside if the socket is full.
const LONG_WRITE: usize = 256 << 10;

pub struct Connection {
    socket: Socket,
    /// Those of the write that is being put together.
    headers: [[u8; HEADER]; MOST_FRAMES_IN_A_WRITE],
    /// What the socket did not take of the last write.
    unwritten: Vec<u8>,
    credit: [u64; MOST_STREAMS],
    replies: Replies,
}

impl Connection {
    pub fn new(socket: Socket) -> Connection {
        Connection {
            socket,
            headers: [[0; _]; _],
            unwritten: Vec::new(),
            credit: [0; _],
            replies: Replies::new(),
        }
    }
}

impl Wire for Connection {
    fn post<'a>(
        &mut self,
        frames: impl Iterator<Item = Frame<'a>>,
        memory: &LaneMemory,
    ) -> Result<(), Broken> {
        let (mut slices, mut count, mut len) = ([[IoSlice::new(&[]); 2]; MOST_FRAMES_IN_A_WRITE], 0, 0);
        for (header, frame) in self.headers.iter_mut().zip(frames) {
            *header = frame.header();
            slices[count] = [header, frame.bytes].map(IoSlice::new);
            (count, len) = (count + 1, len + frame.bytes.len());
            if len > LONG_WRITE {
                break;
            }
        }
        if self.socket.cipher.is_some() {
            let frames = slices[..count].iter().map(|[header, bytes]| [&**header, &**bytes]);
            self.socket.pack(memory, frames, &mut self.unwritten);
            return self.flush().map(drop);
        }
        let mut slices = slices[..count].as_flattened_mut();
        let written = write(&self.socket, slices)?;
        IoSlice::advance_slices(&mut slices, written);
        slices.iter().for_each(|slice| self.unwritten.extend_from_slice(slice));
        Ok(())
    }

    fn flush(&mut self) -> Result<bool, Broken> {
        if !self.unwritten.is_empty() {
            let written = write(&self.socket, &[IoSlice::new(&self.unwritten)])?;
            self.unwritten.drain(..written);
        }
        Ok(self.unwritten.is_empty())
    }

    fn credit(&mut self, stream: usize, memory: &LaneMemory) -> Result<u64, Broken> {
        let take = |frames: &mut &[u8]| {
            while let Some(frame) = Frame::split_off(frames, MOST_STREAMS)? {
                *self.credit.get_mut(frame.stream).ok_or(Corrupt)? = frame.position;
            }
            Ok(())
        };
        self.replies.read(&self.socket, memory, take).map_err(|Corrupt| Broken)?;
        Ok(self.credit[stream])
    }

    fn socket(&self) -> Option<&Socket> {
        Some(&self.socket)
    }

    fn discard_after_restore(self: Box<Self>) {
        std::mem::forget(self.socket);
    }
}

fn write(socket: &Socket, slices: &[IoSlice]) -> Result<usize, Broken> {
    let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
    match rustix::net::sendmsg(socket, slices, &mut Default::default(), flags) {
        Err(Errno::AGAIN | Errno::INTR) => Ok(0),
        result => result.map_err(|_| Broken),
    }
}
