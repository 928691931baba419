//! Hands blocks from a [pass](crate::pass) to the thread that stores this machine's own copy, which may have to wait for a disk.

use crate::Failure;
use crate::block::{Blocks, Digest, Head, Shape};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::Duration;

/// How many blocks may be on their way.
const DEPTH: usize = 8;

/// `None` is a block that is unchanged.
type Item = Result<Option<(Head, Vec<u8>)>, Failure>;

pub struct Feed {
    items: Sender<Item>,
    buffers: Receiver<Vec<u8>>,
    free: Option<Vec<u8>>,
}

/// The other end.
pub struct Fed {
    shape: Shape,
    items: Receiver<Item>,
    buffers: Sender<Vec<u8>>,
    /// Of the next block, if it has come already.
    announced: Option<Head>,
    buffer: Vec<u8>,
}

pub fn feed(shape: Shape) -> (Feed, Fed) {
    let ((send, items), (give_back, buffers)) = (channel(), channel());
    (0..DEPTH).for_each(|_| _ = give_back.send(Vec::new()));
    let fed = Fed { shape, items, buffers: give_back, announced: None, buffer: Vec::new() };
    (Feed { items: send, buffers, free: None }, fed)
}

impl Feed {
    /// Says whether it can take a block, by the end of `limit` at the latest.
    pub fn drain(&mut self, limit: Duration) -> Result<bool, Failure> {
        match self.free.take().map_or_else(|| self.buffers.recv_timeout(limit), Ok) {
            Err(RecvTimeoutError::Disconnected) => return Err(Failure::Abandoned),
            buffer => self.free = buffer.ok(),
        }
        Ok(self.free.is_some())
    }

    pub fn send(&mut self, block: Option<(Head, &[u8])>) -> Result<(), Failure> {
        let copy = |(head, bytes): (Head, &[u8])| {
            let mut buffer = self.free.take().expect("it has been drained");
            bytes.clone_into(&mut buffer);
            (head, buffer)
        };
        self.items.send(Ok(block.map(copy))).map_err(|_| Failure::Abandoned)
    }

    pub fn fail(self, failure: Failure) {
        let _ = self.items.send(Err(failure));
    }
}

impl Fed {
    fn take(&mut self) -> Result<Option<Head>, Failure> {
        let item = self.items.recv().map_err(|_| Failure::Abandoned)??;
        Ok(item.map(|(head, buffer)| {
            let _ = self.buffers.send(std::mem::replace(&mut self.buffer, buffer));
            head
        }))
    }
}

impl Blocks for Fed {
    fn shape(&self) -> Shape {
        self.shape
    }

    fn skip_if(&mut self, _: usize, _: Digest) -> Result<bool, Failure> {
        self.announced = self.take()?;
        Ok(self.announced.is_none())
    }

    fn advance(&mut self, _: usize) -> Result<Head, Failure> {
        self.announced.take().map_or_else(|| self.take()?.ok_or(Failure::Unexpected), Ok)
    }

    fn bytes(&mut self, _: Head) -> Result<&[u8], Failure> {
        Ok(&self.buffer)
    }
}
