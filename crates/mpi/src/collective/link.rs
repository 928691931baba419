//! How an algorithm reaches the other members.

use std::cell::Cell;

use regrow_rank::{Address, Pattern, Payload, Request};

use super::Hierarchy;
use crate::comm::Comm;
use crate::constants::ERR_OTHER;
use crate::datatype::Data;
use crate::error::{Error, Result};
use crate::group::Group;
use crate::point::{Incoming, truncated};
use crate::progress;

/// The messages of one collective.
pub struct Channel {
    context: u64,
    tag: i32,
    /// A rank whose buffer is too short still plays its part, or the others would wait for ever.
    failure: Cell<Option<Error>>,
    /// Set once this rank lacks bytes that it may have to pass on. It then sends nothing but empty payloads,
    /// so every member whose result depends on it fails too.
    is_spoiled: Cell<bool>,
}

/// A channel to the members of one group, who are numbered from some root.
#[derive(Clone, Copy)]
pub struct Link<'a> {
    channel: &'a Channel,
    comm: &'a Comm,
    peers: &'a Group,
    root: usize,
}

impl Channel {
    pub fn new(context: u64, tag: i32) -> Self {
        Self { context, tag, failure: Cell::new(None), is_spoiled: Cell::new(false) }
    }

    /// To this rank's own group.
    pub fn link<'a>(&'a self, comm: &'a Comm) -> Link<'a> {
        Link { channel: self, comm, peers: &comm.group, root: 0 }
    }

    pub fn outcome(self) -> Result<()> {
        self.failure.into_inner().map_or(Ok(()), Err)
    }
}

impl<'a> Link<'a> {
    /// That of this rank's own group, whose members it numbers from rank 0.
    pub fn hierarchy(self) -> &'a Hierarchy {
        self.comm.hierarchy.get_or_init(|| {
            let (group, placement) = (&self.comm.group, regrow_rank::first_placement());
            Hierarchy::new(self.comm.rank, group.len(), |member| {
                placement.first_beside(group.world_rank(member))
            })
        })
    }

    /// This rank's number in its own group.
    pub fn rank(self) -> usize {
        if self.comm.rank >= self.root {
            self.comm.rank - self.root
        } else {
            self.comm.rank + self.size() - self.root
        }
    }

    pub fn size(self) -> usize {
        self.peers.len()
    }

    pub fn is_inter(self) -> bool {
        self.comm.remote.is_some()
    }

    /// To the other group of an intercommunicator, and to the only group of any other.
    pub fn across(self) -> Self {
        Self { peers: self.comm.peers(), root: 0, ..self }
    }

    /// With the members numbered round from `root`, which becomes 0.
    pub fn rooted_at(self, root: usize) -> Self {
        Self { root, ..self }
    }

    /// A member's rank in the communicator. Numbers wrap round.
    pub fn rank_of(self, member: usize) -> usize {
        (member + self.root) % self.size()
    }

    pub fn send(self, to: usize, payload: &[u8]) {
        self.send_data(to, &payload);
    }

    pub fn send_data(self, to: usize, payload: &dyn Payload) {
        regrow_rank::send(self.address(to), if self.channel.is_spoiled.get() { &[] } else { payload });
    }

    pub fn address(self, to: usize) -> Address {
        let Channel { context, tag, .. } = *self.channel;
        Address { to: self.peers.world_rank(self.rank_of(to)), context, tag }
    }

    /// Fills `buffer` exactly, or else the collective fails.
    pub async fn receive(self, from: usize, buffer: &mut [u8]) {
        if self.receive_up_to(from, buffer).await < buffer.len() {
            self.spoil();
        }
    }

    /// Fills each buffer exactly, from its member. All are posted first, so that no message has to be kept aside.
    pub async fn receive_all<'b>(self, buffers: impl IntoIterator<Item = (usize, &'b mut [u8])>) {
        self.complete(self.post_all(buffers)).await;
    }

    /// Sends each payload and fills each buffer, `segment` bytes of each at a time. None may be empty.
    pub async fn exchange(
        self,
        payloads: &[(usize, &[u8])],
        buffers: Vec<(usize, &mut [u8])>,
        segment: usize,
    ) {
        let mut buffers =
            Vec::from_iter(buffers.into_iter().map(|(from, it)| (from, it.chunks_mut(segment))));
        let mut post_next =
            || self.post_all(buffers.iter_mut().filter_map(|(from, rest)| Some((*from, rest.next()?))));
        let longest = payloads.iter().map(|(_, payload)| payload.len()).max().unwrap_or(0);
        let (mut round, mut posted) = (0, post_next());
        while round < longest.div_ceil(segment) || !posted.is_empty() {
            for &(to, payload) in payloads {
                payload.chunks(segment).nth(round).into_iter().for_each(|bytes| self.send(to, bytes));
            }
            // A member that has had this round's segments may send its next at once.
            self.complete(std::mem::replace(&mut posted, post_next())).await;
            round += 1;
        }
    }

    fn post_all<'b>(self, buffers: impl IntoIterator<Item = (usize, &'b mut [u8])>) -> Vec<(Request, usize)> {
        let post = |(from, buffer): (usize, &mut [u8])| {
            // SAFETY: the callers borrow `buffer` until the receive completes, and operations are never dropped midway.
            (
                unsafe { regrow_rank::receive(self.pattern(from), buffer.as_mut_ptr(), buffer.len()) },
                buffer.len(),
            )
        };
        buffers.into_iter().map(post).collect()
    }

    async fn complete(self, posted: Vec<(Request, usize)>) {
        for (request, capacity) in posted {
            let len = progress::completion(request).await.len as usize;
            if len != capacity {
                self.spoil();
                self.fit(len, capacity);
            }
        }
    }

    /// Returns how much of `buffer` was filled.
    pub async fn receive_up_to(self, from: usize, buffer: &mut [u8]) -> usize {
        // SAFETY: `buffer` is borrowed until the receive completes, and operations are never dropped midway.
        let request = unsafe { regrow_rank::receive(self.pattern(from), buffer.as_mut_ptr(), buffer.len()) };
        let len = progress::completion(request).await.len as usize;
        if len > buffer.len() {
            self.spoil();
        }
        self.fit(len, buffer.len())
    }

    /// Fails the collective, because what arrived is not what this rank's arguments describe.
    #[cold]
    pub fn spoil(self) {
        if !self.channel.is_spoiled.replace(true) {
            let detail = "The ranks gave different amounts of data, or are not all in the same collective.";
            self.channel.failure.set(Some(Error::new(ERR_OTHER, detail)));
        }
    }

    pub fn is_spoiled(self) -> bool {
        self.channel.is_spoiled.get()
    }

    pub fn post(self, from: usize, data: &Data) -> Incoming {
        Incoming::post(self.pattern(from), data)
    }

    pub async fn finish(self, posted: impl IntoIterator<Item = Incoming>) {
        for incoming in posted {
            let matched = progress::completion(incoming.request).await;
            self.fit(matched.len as usize, incoming.capacity);
        }
    }

    /// Puts a payload that this rank already has into `data`, as a receive would.
    pub fn deliver(self, payload: &[u8], data: &Data) {
        data.unpack(&payload[..self.fit(payload.len(), data.len())]);
    }

    /// How much of `len` bytes there is room for. The collective fails if that is not all.
    pub fn fit(self, len: usize, capacity: usize) -> usize {
        if len > capacity {
            self.channel.failure.set(Some(truncated(len as u64, capacity)));
        }
        len.min(capacity)
    }

    fn pattern(self, from: usize) -> Pattern {
        let source = Some(self.peers.world_rank(self.rank_of(from)));
        Pattern { source, context: self.channel.context, tag: Some(self.channel.tag) }
    }
}
