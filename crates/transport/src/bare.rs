//! Bytes that follow a frame without being in one, so that they are received where they are to stay.
//!
//! The frame before them must say how many there are. Under encryption a tag follows them, and they take a nonce as a frame
//! does. Otherwise they have no checksum here.

use crate::connection::deadline;
use crate::socket::{self, Sink, moved};
use crate::{Channel, Connection, Error};
use regrow_cipher::Tag;
use rustix::event::PollFlags;
use rustix::net::SendFlags;
use std::io::{IoSliceMut, Read};
use std::time::Duration;

impl Connection {
    /// Writes what is queued and then `bytes`, once and without blocking. Says whether the kernel took everything, and queues the rest.
    pub fn send_bare(&mut self, bytes: &[u8]) -> Result<bool, Error> {
        assert_eq!(self.channel(), Channel::Bulk, "other channels read beyond the end of a frame");
        self.session.outbox.write_bare(bytes, Sink(&self.stream, SendFlags::empty()))
    }

    /// Fills `buffer` with what followed the last frame. Any error is final, [`Error::TimedOut`] too.
    pub fn recv_bare(&mut self, buffer: &mut [u8], timeout: Duration) -> Result<(), Error> {
        let (deadline, mut tag) = (deadline(timeout), Tag::default());
        let tag_len = if self.session.outbox.is_encrypted() { tag.len() } else { 0 };
        let mut rest = &mut [IoSliceMut::new(buffer), IoSliceMut::new(&mut tag[..tag_len])][..];
        while rest.iter().any(|part| !part.is_empty()) {
            match moved((&self.stream).read_vectored(rest))? {
                Some(count) => IoSliceMut::advance_slices(&mut rest, count),
                None => socket::wait(&self.stream, PollFlags::IN, deadline)?,
            }
        }
        self.session.inbox.open_bare(buffer, &tag)
    }

    /// The bytes that have been written or queued, and have not reached the peer's kernel.
    pub fn backlog(&self) -> u64 {
        self.queued() as u64 + socket::unacknowledged(&self.stream)
    }
}
