//! All of an event loop's connections on one channel.
//!
//! ```text
//! loop {
//!     poll.poll(&mut events, Some(if mesh.has_backlog() { Duration::ZERO } else { TICK }))?;
//!     for event in &events {
//!         if !mesh.ready(event) { /* one of the loop's own sources */ }
//!     }
//!     for connection in accepted.try_iter() { mesh.adopt(connection) }
//!     mesh.receive(|mesh, peer, frame| { mesh.reply(peer, |out| out.extend(frame)); });
//!     mesh.tick(Instant::now());
//!     mesh.flush();
//!     for failure in mesh.drain_failures() { /* frames to and from that peer may be lost */ }
//! }
//! ```
//!
//! Frames between two machines arrive once and in order, unless a send was refused or there was a
//! [`Failure`].

mod dialling;
mod link;
mod pairing;
mod parting;

pub use parting::Idleness;

use crate::dial::Call;
use crate::{Channel, Connection, Credentials, Error, Frame};
use dialling::{Attempt, Target};
use link::Link;
use mio::event::Event;
use mio::{Interest, Registry, Token};
use pairing::Pair;
use regrow_protocol::MachineId;
use rustc_hash::FxHashMap;
use slab::Slab;
use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::{Duration, Instant};

/// Frames for a peer that is this many bytes behind are dropped.
pub const MAX_QUEUED: usize = 64 << 20;

/// This many bytes are worth a write of their own.
const MAX_LINGERING: usize = 16 << 10;

/// The oldest failures are forgotten if nobody drains them.
const MAX_FAILURES: usize = 4096;

/// Buffers that were not needed for this long are given back.
const SHRINK_EVERY: Duration = Duration::from_secs(2);

/// A connection that broke, or could not be made. What was queued for it is lost.
#[derive(Debug)]
pub struct Failure {
    /// `None` after [`Mesh::send_to_address`].
    pub peer: Option<MachineId>,
    /// What was being dialled. `None` if the connection had been up.
    pub address: Option<SocketAddr>,
    /// If [`Error::is_refusal`], a hint that the peer is dead.
    pub error: Error,
    /// Whether any frame had come over it, and no long one has been lost since the last that got through.
    pub had_worked: bool,
}

/// What a token stands for.
enum Slot {
    Call(Target, Call),
    Link(Link),
}

pub struct Mesh {
    credentials: Credentials,
    channel: Channel,
    registry: Registry,
    tokens: Range<usize>,
    slots: Slab<Slot>,
    peers: FxHashMap<MachineId, Pair>,
    /// The slots of links that are being closed for idleness. Their peers have no other.
    parting: FxHashMap<MachineId, usize>,
    idleness: Option<Idleness>,
    /// The peers that the latest long frame before a failure did not reach.
    narrow: BTreeSet<MachineId>,
    attempts: FxHashMap<Target, Attempt>,
    /// Who answered at addresses that were dialled without an id, while they stay connected.
    found: FxHashMap<SocketAddr, MachineId>,
    /// Slots that may have something to read, and to write. Either may hold stale entries.
    readable: VecDeque<usize>,
    unflushed: Vec<usize>,
    /// Slots with frames that wait for a write to share.
    lingering: Vec<usize>,
    failures: VecDeque<Failure>,
    /// No attempt needs attention before this.
    next_deadline: Option<Instant>,
    next_shrink: Instant,
}

impl Mesh {
    /// `tokens` are the mesh's own. It needs up to three for each peer.
    pub fn new(credentials: Credentials, channel: Channel, registry: Registry, tokens: Range<usize>) -> Mesh {
        Mesh {
            credentials,
            channel,
            registry,
            tokens,
            slots: Slab::new(),
            peers: FxHashMap::default(),
            parting: FxHashMap::default(),
            idleness: None,
            narrow: BTreeSet::new(),
            attempts: FxHashMap::default(),
            found: FxHashMap::default(),
            readable: VecDeque::new(),
            unflushed: Vec::new(),
            lingering: Vec::new(),
            failures: VecDeque::new(),
            next_deadline: None,
            next_shrink: Instant::now() + SHRINK_EVERY,
        }
    }

    /// Queues a frame as [`Connection::queue`] does, and dials `address` if there is no connection.
    /// Gives false, without calling `fill`, if too much is queued already.
    pub fn send(&mut self, to: MachineId, address: SocketAddr, fill: impl FnOnce(&mut Vec<u8>)) -> bool {
        match self.peers.get(&to) {
            Some(pair) => self.queue(pair.main, |frame| fill(frame.bytes)),
            None => self.queue_and_dial(Target::Machine(to), address, fill),
        }
    }

    /// Like [`send`](Self::send), but the frame lingers until another to the same peer is flushed, or
    /// until [`flush_lingering`](Self::flush_lingering).
    pub fn send_later(
        &mut self,
        to: MachineId,
        address: SocketAddr,
        fill: impl FnOnce(&mut Vec<u8>),
    ) -> bool {
        match self.peers.get(&to).map(|pair| pair.main) {
            Some(slot) if self.link(slot).queued() < MAX_LINGERING => {
                if self.link_mut(slot).queue_for_later(fill) {
                    self.lingering.push(slot);
                }
                true
            }
            _ => self.send(to, address, fill),
        }
    }

    pub fn has_lingering(&self) -> bool {
        !self.lingering.is_empty()
    }

    /// Like [`flush`](Self::flush), and leaves nothing lingering.
    pub fn flush_lingering(&mut self) {
        for slot in self.lingering.drain(..) {
            if let Some(Slot::Link(link)) = self.slots.get_mut(slot)
                && link.stop_lingering()
            {
                self.unflushed.push(slot);
            }
        }
        self.flush();
    }

    /// Like [`send`](Self::send), to whichever of the job's daemons is at `address`.
    pub fn send_to_address(&mut self, address: SocketAddr, fill: impl FnOnce(&mut Vec<u8>)) -> bool {
        match self.found.get(&address) {
            Some(&peer) => self.reply(peer, fill),
            None => self.queue_and_dial(Target::Address(address), address, fill),
        }
    }

    /// Like [`send`](Self::send), but gives false rather than dial.
    pub fn reply(&mut self, to: MachineId, fill: impl FnOnce(&mut Vec<u8>)) -> bool {
        self.gather(to, |frame| fill(frame.bytes))
    }

    /// Like [`reply`](Self::reply), for a frame that may have parts on loan.
    pub(crate) fn gather(&mut self, to: MachineId, fill: impl FnOnce(&mut Frame)) -> bool {
        self.peers.get(&to).map(|pair| pair.main).is_some_and(|slot| self.queue(slot, fill))
    }

    /// Writes once to each peer that has something queued and may have room.
    pub fn flush(&mut self) {
        while let Some(slot) = self.unflushed.pop() {
            if let Some(Slot::Link(link)) = self.slots.get_mut(slot)
                && link.flush()
            {
                self.readable.push_back(slot);
            }
        }
    }

    /// Takes note of an event, or gives false if its token is not one of the mesh's.
    /// Follow a batch of them with [`receive`](Self::receive) and [`flush`](Self::flush).
    pub fn ready(&mut self, event: &Event) -> bool {
        if !self.tokens.contains(&event.token().0) {
            return false;
        }
        // The slot may have been reused since the event. Then it causes a needless read, at worst.
        let slot = event.token().0 - self.tokens.start;
        match self.slots.get_mut(slot) {
            Some(Slot::Call(..)) => self.advance_call(slot),
            Some(Slot::Link(link)) => {
                if link.note_readable(event) {
                    self.readable.push_back(slot);
                }
                if link.note_writable(event) {
                    self.unflushed.push(slot);
                }
            }
            None => {}
        }
        true
    }

    /// Reads once from each peer that is ready, and hands over its frames.
    pub fn receive(&mut self, mut handle: impl FnMut(&mut Mesh, MachineId, &[u8])) {
        for _ in 0..self.readable.len() {
            let Some(slot) = self.readable.pop_front() else { return };
            if let Err(error) = self.receive_from(slot, &mut handle) {
                self.close(slot, error);
            }
        }
    }

    /// Whether [`receive`](Self::receive) has more to do. No event will say so: do not sleep.
    pub fn has_backlog(&self) -> bool {
        !self.readable.is_empty()
    }

    /// Takes a connection that a [`Listener`](crate::Listener) accepted, to use in both directions.
    pub fn adopt(&mut self, mut connection: Connection) {
        assert_eq!(connection.channel(), self.channel, "a mesh carries one channel");
        match self.register(&mut connection.stream) {
            Ok(()) => {
                let peer = connection.peer();
                let slot = self.slots.insert(Slot::Link(Link::accepted(connection)));
                self.readable.push_back(slot);
                self.pair(peer, slot);
            }
            Err(error) => {
                self.fail(Failure { peer: Some(connection.peer()), address: None, error, had_worked: false })
            }
        }
    }

    /// Closes the connection to `peer`, and drops what is queued for it. This is not a failure.
    pub fn forget(&mut self, peer: MachineId) {
        self.end_attempt(Target::Machine(peer));
        self.narrow.remove(&peer);
        self.parting.remove(&peer).into_iter().for_each(|slot| self.remove(slot));
        if let Some(pair) = self.unpair(peer) {
            pair.slots().for_each(|slot| self.remove(slot));
        }
    }

    /// Dials again, times out, and frees what is idle. It is cheap when nothing is due. Call it at
    /// least every 100 ms or so.
    pub fn tick(&mut self, now: Instant) {
        if self.next_deadline.take_if(|deadline| *deadline <= now).is_some() {
            self.review_attempts(now);
        }
        if now >= self.next_shrink {
            self.next_shrink = now + SHRINK_EVERY;
            for (_, slot) in &mut self.slots {
                if let Slot::Link(link) = slot {
                    link.review(now);
                }
            }
            self.part_from_idle(now);
        }
    }

    pub(crate) fn has_failures(&self) -> bool {
        !self.failures.is_empty()
    }

    pub fn drain_failures(&mut self) -> impl Iterator<Item = Failure> + use<> {
        std::mem::take(&mut self.failures).into_iter()
    }

    pub fn is_connected(&self, peer: MachineId) -> bool {
        self.peers.contains_key(&peer)
    }

    /// Whether the connection to `peer` has brought a frame, and has delivered its longest.
    /// If that is not very long, the peer is first sent one that is. It is all 0xfe, and the peer must ignore it.
    pub fn proves_sound(&mut self, peer: MachineId) -> bool {
        let Some(slot) = self.peers.get(&peer).and_then(|pair| pair.only()) else { return false };
        if !self.link(slot).is_tried() && self.link_mut(slot).queue_trial() {
            self.unflushed.push(slot);
        }
        self.link(slot).has_worked && self.link(slot).has_carried_long() == Some(true)
    }

    /// How many descriptors it holds, for connections and for calls under way.
    pub fn sockets(&self) -> usize {
        self.slots.len()
    }

    /// Bytes for `peer` that the kernel has not taken yet.
    pub fn queued(&self, peer: MachineId) -> usize {
        match self.peers.get(&peer) {
            Some(pair) => pair.slots().map(|slot| self.link(slot).queued()).sum(),
            None => self.attempts.get(&Target::Machine(peer)).map_or(0, Attempt::queued),
        }
    }

    fn queue(&mut self, slot: usize, fill: impl FnOnce(&mut Frame)) -> bool {
        let link = self.link_mut(slot);
        if link.queued() >= MAX_QUEUED {
            return false;
        }
        if link.queue(fill) {
            self.unflushed.push(slot);
        }
        true
    }

    fn receive_from(
        &mut self,
        slot: usize,
        handle: &mut impl FnMut(&mut Mesh, MachineId, &[u8]),
    ) -> Result<(), Error> {
        let Some(Slot::Link(link)) = self.slots.get_mut(slot) else { return Ok(()) };
        let peer = link.peer;
        // The frames borrow the inbox while the handler borrows the mesh, so the two part for a while.
        let Some((mut inbox, more)) = link.lend_inbox() else { return Ok(()) };
        let outcome = loop {
            match inbox.next_frame() {
                Ok(Some([])) if self.idleness.is_some() => self.hear_goodbye(slot)?,
                Ok(Some(frame)) => {
                    self.link_mut(slot).has_worked = true;
                    handle(self, peer, frame);
                }
                Ok(None) => break more,
                Err(error) => break Err(error),
            }
            if !matches!(self.slots.get(slot), Some(Slot::Link(link)) if link.has_lent_inbox()) {
                // The handler forgot this peer.
                return Ok(());
            }
        };
        let more = outcome?;
        if self.link_mut(slot).return_inbox(inbox, more) {
            self.readable.push_back(slot);
        }
        Ok(())
    }

    /// Registers a socket under the token of the next slot to be filled.
    fn register(&self, stream: &mut mio::net::TcpStream) -> Result<(), Error> {
        let token = self.tokens.clone().nth(self.slots.vacant_key());
        let token = token.ok_or_else(|| io::Error::other("too many connections are open"))?;
        Ok(self.registry.register(stream, Token(token), Interest::READABLE | Interest::WRITABLE)?)
    }

    fn remove(&mut self, slot: usize) {
        // Closing is not enough while a child, between fork and exec, shares the socket.
        let _ = match &mut self.slots.remove(slot) {
            Slot::Call(_, call) => self.registry.deregister(&mut call.stream),
            Slot::Link(link) => self.registry.deregister(&mut link.stream),
        };
    }

    fn fail(&mut self, failure: Failure) {
        if self.failures.len() == MAX_FAILURES {
            self.failures.pop_front();
        }
        self.failures.push_back(failure);
    }

    fn link(&self, slot: usize) -> &Link {
        let Slot::Link(link) = &self.slots[slot] else { unreachable!("a pair names only links") };
        link
    }

    fn link_mut(&mut self, slot: usize) -> &mut Link {
        let Slot::Link(link) = &mut self.slots[slot] else { unreachable!("a pair names only links") };
        link
    }
}
