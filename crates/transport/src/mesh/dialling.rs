//! Reaching a peer that has no connection: frames wait, a call is made, and failures back off.

use super::{Failure, Link, Mesh, Slot};
use crate::dial::Call;
use crate::frame::Waiting;
use crate::{Connection, Error};
use regrow_protocol::MachineId;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// Less than for a connected peer, because many may be unreachable at once.
const MAX_WAITING: usize = 16 << 20;

/// For a machine that accepts but does not answer. The kernel gives up sooner on a silent one.
const PATIENCE: Duration = Duration::from_secs(10);

const FIRST_BACK_OFF: Duration = Duration::from_millis(20);
const LONGEST_BACK_OFF: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Target {
    Machine(MachineId),
    Address(SocketAddr),
}

impl Target {
    fn id(self) -> Option<MachineId> {
        match self {
            Target::Machine(id) => Some(id),
            Target::Address(_) => None,
        }
    }
}

pub(super) struct Attempt {
    address: SocketAddr,
    waiting: Waiting,
    /// The slot of the call under way.
    call: Option<usize>,
    /// When to give up on the call, or else when the next may start.
    deadline: Instant,
    back_off: Duration,
}

impl Attempt {
    pub fn queued(&self) -> usize {
        self.waiting.queued()
    }
}

impl Mesh {
    #[cold]
    pub(super) fn queue_and_dial(
        &mut self,
        target: Target,
        address: SocketAddr,
        fill: impl FnOnce(&mut Vec<u8>),
    ) -> bool {
        let now = Instant::now();
        let attempt = self.attempts.entry(target).or_insert_with(|| Attempt {
            address,
            waiting: Waiting::default(),
            call: None,
            deadline: now,
            back_off: FIRST_BACK_OFF,
        });
        attempt.address = address;
        let has_room = attempt.queued() < MAX_WAITING;
        if has_room {
            attempt.waiting.queue(self.channel.max_frame(), fill);
        }
        if attempt.call.is_none() {
            self.review(target, now);
        }
        has_room
    }

    pub(super) fn review_attempts(&mut self, now: Instant) {
        for target in self.attempts.keys().copied().collect::<Vec<_>>() {
            self.review(target, now);
        }
    }

    pub(super) fn review(&mut self, target: Target, now: Instant) {
        if target.id().is_some_and(|peer| self.parting.contains_key(&peer)) {
            return;
        }
        let Some(attempt) = self.attempts.get(&target) else { return };
        // With nothing to send, the back-off is remembered for a while, and then the peer is forgotten.
        let idle = attempt.call.is_none() && attempt.queued() == 0;
        let due = if idle { attempt.deadline + PATIENCE } else { attempt.deadline };
        if now < due {
            self.review_by(due);
        } else if idle {
            self.attempts.remove(&target);
        } else if attempt.call.is_some() {
            self.back_off(target, Error::TimedOut, now);
        } else if let Err(error) = self.call(target, attempt.address, now) {
            self.back_off(target, error, now);
        }
    }

    fn review_by(&mut self, deadline: Instant) {
        self.next_deadline = Some(self.next_deadline.map_or(deadline, |next| next.min(deadline)));
    }

    fn call(&mut self, target: Target, address: SocketAddr, now: Instant) -> Result<(), Error> {
        let mut call = Call::start(address, &self.credentials, self.channel, target.id())?;
        self.register(&mut call.stream)?;
        let attempt = self.attempts.get_mut(&target).expect("only an attempt makes a call");
        attempt.call = Some(self.slots.insert(Slot::Call(target, call)));
        attempt.deadline = now + PATIENCE;
        self.review_by(now + PATIENCE);
        Ok(())
    }

    fn back_off(&mut self, target: Target, error: Error, now: Instant) {
        let Attempt { address, back_off, .. } = self.end_attempt(target).expect("only an attempt fails");
        let next = Attempt {
            address,
            waiting: Waiting::default(),
            call: None,
            deadline: now + back_off,
            back_off: (2 * back_off).min(LONGEST_BACK_OFF),
        };
        self.attempts.insert(target, next);
        self.review_by(now + back_off);
        self.fail(Failure { peer: target.id(), address: Some(address), error, had_worked: false });
    }

    pub(super) fn advance_call(&mut self, slot: usize) {
        let Slot::Call(target, call) = &mut self.slots[slot] else { return };
        let target = *target;
        let session = match call.advance() {
            Ok(Some(session)) => session,
            Ok(None) => return,
            Err(error) => return self.back_off(target, error, Instant::now()),
        };
        let peer = session.peer;
        if let Target::Address(address) = target {
            self.found.insert(address, peer);
        }
        // If the address turns out to be a connected peer's, the call ends here, without its proof.
        if !self.is_connected(peer) {
            let Slot::Call(_, call) = self.slots.remove(slot) else { unreachable!("it was a call above") };
            let link = Link::dialled(Connection::new(call.stream, session));
            assert_eq!(self.slots.insert(Slot::Link(link)), slot, "the socket keeps its token");
            self.attempts.get_mut(&target).expect("only an attempt makes a call").call = None;
            self.readable.push_back(slot);
            self.unflushed.push(slot);
            self.pair(peer, slot);
        }
        self.take_over_attempt(target, self.peers[&peer].main);
    }

    /// Moves the frames that were waiting for `target` to the link in `slot`.
    pub(super) fn take_over_attempt(&mut self, target: Target, slot: usize) {
        let Some(attempt) = self.end_attempt(target) else { return };
        for frame in attempt.waiting.frames() {
            self.queue(slot, |out| out.bytes.extend_from_slice(frame));
        }
    }

    pub(super) fn end_attempt(&mut self, target: Target) -> Option<Attempt> {
        let attempt = self.attempts.remove(&target)?;
        attempt.call.into_iter().for_each(|slot| self.remove(slot));
        Some(attempt)
    }
}
