//! What two vaults say to each other. Each transfer has a connection of its own.
//!
//! ```text
//! Deposit ->  <- Ready    blocks of the missing tails ->  blocks of all before the tails ->  <- Stored
//! Fetch ->    <- Sending  <- blocks
//! ```
//!
//! A block is a `Block`, and then its bytes, bare. The called vault may say `Failed` in place of any message.

use crate::block::{Block, Blocks};
use crate::calls::Calls;
use crate::throttle::Throttle;
use crate::{Failure, Tail};
use regrow_protocol::CheckpointId;
use regrow_transport::{Bare, Connection};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Message<'a> {
    /// The tails follow the first `length` bytes.
    Deposit {
        id: CheckpointId,
        length: u64,
        tails: Vec<Tail>,
    },
    /// These are offsets among the tails.
    Ready {
        missing: Vec<Range<u64>>,
    },
    Stored,
    Fetch {
        id: CheckpointId,
    },
    Sending {
        length: u64,
    },
    /// `len` bytes follow, which are fewer than the block's size if it is compressed.
    Block {
        checksum: u32,
        len: usize,
    },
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
    /// The bytes of the blocks that have been sent.
    pub sent: u64,
}

impl Channel {
    pub fn new(connection: Connection, patience: Duration, calls: &Calls) -> Channel {
        Channel { listing: calls.list(&connection), connection, patience, throttle: None, sent: 0 }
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
        self.connection.flush_timeout(self.patience).map_err(|error| self.explain(error))
    }

    pub fn send_block(&mut self, checksum: u32, bytes: Bare<'_>) -> Result<(), Failure> {
        self.throttle.iter_mut().for_each(|throttle| throttle.adjust(&self.connection));
        let len = match bytes {
            Bare::Memory(bytes) => bytes.len(),
            Bare::File { len, .. } => len,
        };
        self.sent += len as u64;
        self.queue(&Message::Block { checksum, len });
        self.connection.send_bare(bytes, self.patience).map_err(|error| self.explain(error))
    }

    fn queue(&mut self, message: &Message<'_>) {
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

    pub fn expect(&mut self, expected: &Message<'_>) -> Result<(), Failure> {
        if self.receive()? == *expected { Ok(()) } else { Err(Failure::Unexpected) }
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
        message => Ok(message),
    }
}

/// A checkpoint that is coming over a channel.
pub struct Arriving<'a> {
    channel: &'a mut Channel,
    length: u64,
    buffer: Vec<u8>,
}

impl Arriving<'_> {
    pub fn new(channel: &mut Channel, length: u64) -> Arriving<'_> {
        Arriving { channel, length, buffer: Vec::new() }
    }
}

impl Blocks for Arriving<'_> {
    fn length(&self) -> u64 {
        self.length
    }

    fn block(&mut self, offset: u64, size: usize) -> Result<Block<'_>, Failure> {
        let (checksum, len) = match self.channel.receive()? {
            Message::Block { checksum, len } if (1..=size).contains(&len) => (checksum, len),
            _ => return Err(Failure::Unexpected),
        };
        self.buffer.resize(self.buffer.len().max(len), 0);
        self.channel.connection.recv_bare(&mut self.buffer[..len], self.channel.patience)?;
        let block = Block::new(offset, &self.buffer[..len]);
        if block.checksum == checksum { Ok(block) } else { Err(Failure::Garbled) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn whatever_decodes_is_a_message_that_could_be_sent(variant in 0..9u8, garbage: Vec<u8>) {
            if let Ok(message) = decode(&[&[variant], &garbage[..]].concat()) {
                let again = postcard::to_stdvec(&message).unwrap();
                prop_assert_eq!(decode(&again).unwrap(), message);
            }
        }
    }
}
