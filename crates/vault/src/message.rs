//! What two vaults say to each other. Each transfer has a connection of its own.
//!
//! ```text
//! Deposit ->  <- Has ...  <- Ready    blocks of all before the tails ->  blocks of the missing tails ->  <- Stored
//! Fetch ->    <- Sending  <- blocks
//! ```
//!
//! A block is a `Block` and then its bytes, bare, or else `Unchanged`. The called vault may say `Failed` in place of any message.

use crate::beats::Intake;
use crate::block::{Blocks, Digest, Head, Shape};
use crate::calls::Calls;
use crate::priority::Priority;
use crate::throttle::Throttle;
use crate::{Failure, Tail, code};
use regrow_compress::at_least;
use regrow_protocol::CopyId;
use regrow_transport::Connection;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

/// Of so many unchanged blocks in a row the other vault is told together. It must not lose patience meanwhile.
const UNCHANGED_AT_ONCE: usize = 64;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Message<'a> {
    /// The tails follow the first `length` bytes.
    Deposit {
        id: CopyId,
        length: u64,
        tails: Vec<Tail>,
    },
    /// These are offsets among the tails.
    Ready {
        missing: Vec<Range<u64>>,
    },
    Stored,
    /// Asks for the blocks from `first` on.
    Fetch {
        id: CopyId,
        first: usize,
        priority: Priority,
    },
    Sending {
        length: u64,
    },
    Block(Head),
    /// The digests of the next blocks of an earlier copy.
    Has(Vec<Option<Digest>>),
    Unchanged,
    Failed {
        reason: &'a str,
    },
}

/// A connection on which every step must finish within `patience`.
pub struct Channel {
    connection: Connection,
    listing: Option<Arc<OwnedFd>>,
    pub patience: Duration,
    /// For blocks that nobody is waiting for.
    pub throttle: Option<Throttle>,
    pub intake: Option<Intake>,
    /// The bytes of the blocks that have been sent.
    pub sent: u64,
    /// Something is queued that should not wait for the next block.
    is_behind: bool,
}

impl Channel {
    pub fn new(connection: Connection, patience: Duration, calls: &Calls) -> Channel {
        Channel {
            listing: calls.list(&connection),
            connection,
            patience,
            throttle: None,
            intake: None,
            sent: 0,
            is_behind: false,
        }
    }

    /// Gives a way to ask, from any thread, whether the other vault may still be there.
    pub fn is_open(&self) -> impl Fn() -> bool + Send + use<> {
        let socket = self.listing.as_ref().map(Arc::downgrade).unwrap_or_default();
        move || {
            socket.upgrade().is_none_or(|socket| {
                poll(&mut [PollFd::new(&socket, PollFlags::RDHUP)], Some(&Timespec::default())) != Ok(1)
            })
        }
    }

    pub fn send(&mut self, message: &Message<'_>) -> Result<(), Failure> {
        self.queue(message);
        self.flush()
    }

    pub fn flush(&mut self) -> Result<(), Failure> {
        self.connection.flush_timeout(self.patience).map_err(|error| self.explain(error))
    }

    /// Sends the block with this number, or that it is unchanged, as far as that needs no waiting.
    pub fn offer(&mut self, number: usize, block: Option<(Head, &[u8])>) -> Result<(), Failure> {
        let Some((head, bytes)) = block else {
            self.queue(&Message::Unchanged);
            self.is_behind |= number.is_multiple_of(UNCHANGED_AT_ONCE);
            return Ok(());
        };
        self.throttle.iter_mut().for_each(|throttle| throttle.adjust(&self.connection));
        self.sent += head.len as u64;
        self.queue(&Message::Block(head));
        self.is_behind = !self.connection.send_bare(bytes).map_err(|error| self.explain(error))?;
        Ok(())
    }

    /// Says whether the kernel has taken what was offered, by the end of `limit` at the latest.
    pub fn drain(&mut self, mut limit: Duration) -> Result<bool, Failure> {
        if let Some(rest) = self.throttle.as_ref().and_then(Throttle::rest).filter(|_| self.is_behind) {
            std::thread::sleep(rest.min(std::mem::take(&mut limit)));
        }
        match if self.is_behind { self.connection.flush_timeout(limit) } else { Ok(()) } {
            Ok(()) => self.is_behind = false,
            Err(regrow_transport::Error::TimedOut) => {}
            Err(error) => return Err(self.explain(error)),
        }
        Ok(!self.is_behind)
    }

    pub fn backlog(&self) -> u64 {
        self.connection.backlog()
    }

    /// The other vault may have many blocks to sync.
    pub fn await_stored(&mut self) -> Result<(), Failure> {
        self.throttle = None;
        self.patience *= 4;
        if self.receive()? == Message::Stored { Ok(()) } else { Err(Failure::Unexpected) }
    }

    fn await_beat(&mut self, len: usize) {
        self.intake.iter_mut().for_each(|intake| intake.prepare(&self.connection, len));
    }

    fn receive_block(&mut self, head: Head, place: &mut [u8]) -> Result<(), Failure> {
        self.await_beat(place.len());
        self.connection.recv_bare(place, self.patience)?;
        if Head::of(place).checksum == head.checksum { Ok(()) } else { Err(Failure::Garbled) }
    }

    /// It goes with whatever is sent next.
    pub fn queue(&mut self, message: &Message<'_>) {
        self.connection.queue(|frame| {
            postcard::to_io(message, frame).expect("writing to a vector cannot fail");
        });
    }

    /// A vault that hangs up says why first, and that is more use than "connection reset".
    fn explain(&mut self, error: regrow_transport::Error) -> Failure {
        match self.connection.try_recv().ok().flatten().map(decode) {
            Some(Err(reported @ Failure::Reported(_))) => reported,
            _ => error.into(),
        }
    }

    pub fn receive(&mut self) -> Result<Message<'_>, Failure> {
        decode(self.connection.recv_timeout(self.patience)?)
    }

    /// Tells the other vault why its transfer ended, if it can still hear.
    pub fn conclude(mut self, outcome: Result<(), Failure>) {
        match outcome {
            Ok(()) | Err(Failure::Wire(_)) => {}
            Err(failure) => drop(self.send(&Message::Failed { reason: &failure.to_string() })),
        }
    }
}

pub fn decode(frame: &[u8]) -> Result<Message<'_>, Failure> {
    match postcard::from_bytes(frame).map_err(|_| Failure::Unexpected)? {
        Message::Failed { reason } => Err(Failure::Reported(reason.into())),
        Message::Deposit { id, .. } | Message::Fetch { id, .. } if !id.share.is_none_or(code::is_valid) => {
            Err(Failure::Unexpected)
        }
        message => Ok(message),
    }
}

/// A copy that is coming over a channel.
pub struct Arriving<'a> {
    channel: &'a mut Channel,
    shape: Shape,
    /// Of the next block, if it has been heard already.
    announced: Option<Head>,
    buffer: Vec<u8>,
}

impl Arriving<'_> {
    pub fn new(channel: &mut Channel, shape: Shape) -> Arriving<'_> {
        Arriving { channel, shape, announced: None, buffer: Vec::new() }
    }

    /// Gives `None` for a block that is unchanged.
    fn hear(&mut self) -> Result<Option<Head>, Failure> {
        self.channel.await_beat(1);
        match self.channel.receive()? {
            Message::Block(head) if head.len <= self.shape.longest_block() => Ok(Some(head)),
            Message::Unchanged => Ok(None),
            _ => Err(Failure::Unexpected),
        }
    }
}

impl Blocks for Arriving<'_> {
    fn shape(&self) -> Shape {
        self.shape
    }

    fn skip_if(&mut self, _: usize, _: Digest) -> Result<bool, Failure> {
        self.announced = self.hear()?;
        Ok(self.announced.is_none())
    }

    fn advance(&mut self, _: usize) -> Result<Head, Failure> {
        self.announced.take().map_or_else(|| self.hear()?.ok_or(Failure::Unexpected), Ok)
    }

    fn bytes(&mut self, head: Head) -> Result<&[u8], Failure> {
        let place = at_least(&mut self.buffer, head.len);
        self.channel.receive_block(head, place).map(|()| &*place)
    }

    fn fill(&mut self, head: Head, place: &mut [u8]) -> Result<(), Failure> {
        self.channel.receive_block(head, place)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn whatever_decodes_is_a_message_that_could_be_sent(variant in 0..11u8, garbage: Vec<u8>) {
            if let Ok(message) = decode(&[&[variant], &garbage[..]].concat()) {
                let again = postcard::to_stdvec(&message).unwrap();
                prop_assert_eq!(decode(&again).unwrap(), message);
            }
        }
    }
}
