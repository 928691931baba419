//! Bytes that follow a frame without being in one, so that no copy is made of them on the way.
//!
//! They have no checksum here. The frame before them must say how many there are, and how to check
//! them. Under encryption they make a frame after all, since they must be rewritten anyway.

use crate::connection::deadline;
use crate::socket::{self, Sink, moved};
use crate::{Channel, Connection, Error};
use rustix::event::PollFlags;
use rustix::net::SendFlags;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

/// Bytes to send bare.
#[derive(Clone, Copy)]
pub enum Bare<'a> {
    Memory(&'a [u8]),
    /// The kernel reads the file's pages as late as it likes, even after the call has returned.
    File {
        file: &'a File,
        offset: u64,
        len: usize,
    },
}

/// Any error from these is final, [`Error::TimedOut`] too.
impl Connection {
    /// Sends what is queued, and then `bare`.
    pub fn send_bare(&mut self, bare: Bare<'_>, timeout: Duration) -> Result<(), Error> {
        assert_eq!(self.channel(), Channel::Bulk, "other channels read beyond the end of a frame");
        let deadline = deadline(timeout);
        if self.session.outbox.is_encrypted() {
            return self.send_as_frame(bare, deadline);
        }
        // The flag saves the frame a packet of its own, and the receiver a waking.
        while !self.session.outbox.write_to(Sink(&self.stream, SendFlags::MORE))? {
            socket::wait(&self.stream, PollFlags::OUT, deadline)?;
        }
        let mut stream = &self.stream;
        match bare {
            Bare::Memory(bytes) => {
                self.move_all(bytes.len(), PollFlags::OUT, deadline, |done| stream.write(&bytes[done..]))
            }
            Bare::File { file, mut offset, len } => self.move_all(len, PollFlags::OUT, deadline, |done| {
                Ok(rustix::fs::sendfile(stream, file, Some(&mut offset), len - done)?)
            }),
        }
    }

    /// Fills `buffer` with what followed the last frame.
    pub fn recv_bare(&mut self, buffer: &mut [u8], timeout: Duration) -> Result<(), Error> {
        if self.session.outbox.is_encrypted() {
            let frame = self.recv_timeout(timeout)?;
            return (frame.len() == buffer.len())
                .then(|| buffer.copy_from_slice(frame))
                .ok_or(Error::Damaged);
        }
        let mut stream = &self.stream;
        self.move_all(buffer.len(), PollFlags::IN, deadline(timeout), |done| stream.read(&mut buffer[done..]))
    }

    fn send_as_frame(&mut self, bare: Bare<'_>, deadline: Option<Instant>) -> Result<(), Error> {
        let mut read = Ok(());
        self.queue(|frame| match bare {
            Bare::Memory(bytes) => frame.extend_from_slice(bytes),
            Bare::File { file, offset, len } => {
                let start = frame.len();
                frame.resize(start + len, 0);
                read = file.read_exact_at(&mut frame[start..], offset);
            }
        });
        read?;
        self.flush_until(deadline)
    }

    fn move_all(
        &self,
        len: usize,
        ready: PollFlags,
        deadline: Option<Instant>,
        mut move_from: impl FnMut(usize) -> io::Result<usize>,
    ) -> Result<(), Error> {
        let mut done = 0;
        while done < len {
            match moved(move_from(done))? {
                Some(count) => done += count,
                None => socket::wait(&self.stream, ready, deadline)?,
            }
        }
        Ok(())
    }
}
