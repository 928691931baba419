//! One stream of a sender log, as positions. The bytes are the [`World`]'s.
//!
//! ```text
//!   freed      |  kept for the receiver's recovery  |  on its way  |  may go  |  held
//! ------------base------------------------------confirmed--------sent-----released----written
//! ```
//!
//! A restarted sender writes again what its receiver already has. Then `sent` is ahead of `written`,
//! and nothing is transmitted until replay has caught up and the two digests have agreed.

use super::window;
use super::{Context, Peer, Tail, World};
use crate::message::{Ack, Message, Pressure, StreamStatus};
use crate::{Destination, Incarnation, IncarnationId, Mark, Time};
use std::ops::Range;
use std::time::Duration;

const FIRST_REMINDER: Duration = Duration::from_millis(50);
const LAST_REMINDER: Duration = Duration::from_millis(1600);

/// A restarted sender did not repeat what it sent the first time.
pub struct Diverged;

/// Why a check of what replay has written did not pass.
pub enum Unchecked {
    Diverged,
    /// The bytes are being read from a disk, and nothing has changed.
    OnDisk,
}

/// What keeps a stream from shipping.
pub enum Stall {
    Link(Peer),
    Disk,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Outgoing {
    from: IncarnationId,
    to: Destination,
    base: Mark,
    confirmed: u64,
    sent: u64,
    released: u64,
    written: u64,
    limit: u64,
    /// When the limit was last raised or drawn on.
    limit_used: Time,
    covered: Mark,
    /// Who last answered a stream status, unless that one has been replaced since.
    receiver: Option<Peer>,
    /// Acks from earlier incarnations of the receiver are stale.
    receiver_incarnation: Incarnation,
    answered: bool,
    /// The furthest position that this incarnation has transmitted, or has been told to check.
    accounted: u64,
    /// What an earlier incarnation delivered, and replay has still to match.
    expected: Option<Mark>,
    checked: Mark,
    /// The latest mark from the receiver that is known to be a mark of this incarnation's stream too.
    landmark: Mark,
    /// The limit that the receiver has been told is too low.
    starved_at: u64,
    status_sent: Option<Time>,
    reminder: Duration,
    /// Whether its log has it listed for reminders.
    pub is_watched: bool,
    /// Whether its log has it waiting for room on a link.
    pub is_stalled: bool,
}

impl Outgoing {
    pub fn new(from: IncarnationId, tail: Tail) -> Outgoing {
        let base = tail.base.position;
        Outgoing {
            from,
            to: tail.stream,
            base: tail.base,
            confirmed: base,
            sent: base,
            released: tail.end,
            written: tail.end,
            limit: base,
            limit_used: Time::ZERO,
            covered: tail.base,
            receiver: None,
            receiver_incarnation: 0,
            answered: false,
            accounted: base,
            expected: None,
            checked: tail.base,
            landmark: tail.base,
            starved_at: 0,
            status_sent: None,
            reminder: FIRST_REMINDER,
            is_watched: false,
            is_stalled: false,
        }
    }

    pub fn tail(&self) -> Tail {
        Tail { stream: self.to, base: self.base, end: self.written }
    }

    /// A mark in the log that is close to its end, unless the receiver is far behind.
    pub fn landmark(&self) -> Mark {
        later(self.base, self.landmark)
    }

    /// What is left of an earlier `tail`, which had this `landmark`, if the receiver keeps up to `taken`.
    pub fn shorten(&self, tail: Tail, landmark: Mark, taken: Mark, cx: &mut Context<impl World>) -> Tail {
        // A later replay will start from the receiver's digest, which must not hide a difference so far.
        if self.is_behind() || !(tail.base.position..=self.accounted).contains(&taken.position) {
            return tail;
        }
        let start = later(self.base, landmark);
        let base = match tail.end.checked_sub(start.position) {
            _ if taken.position <= tail.end => taken,
            // The receiver captured later, and nobody knows the digest at the tail's end. Reading a
            // whole log for it would hold up the daemon.
            Some(rest) if rest <= cx.config.limits.windows => {
                cx.world.digest(self.from.rank, self.to, start, tail.end).unwrap_or(landmark)
            }
            _ => landmark,
        };
        Tail { base, ..tail }
    }

    /// The bytes in the log.
    pub fn backlog(&self) -> u64 {
        self.written - self.base.position
    }

    /// The bytes in the log that the receiver has, and that only await its checkpoint.
    pub fn received_backlog(&self) -> u64 {
        self.confirmed.min(self.written).saturating_sub(self.base.position)
    }

    pub fn released_range(&self) -> Range<u64> {
        self.base.position..self.released
    }

    /// Whether any incarnation of the receiver has said what it has.
    pub fn has_been_answered(&self) -> bool {
        self.answered
    }

    /// Lets the next reminder go at once.
    pub fn hurry(&mut self) {
        (self.status_sent, self.reminder) = (None, FIRST_REMINDER);
    }

    /// Whether the receiver has more than replay has produced so far.
    pub fn is_behind(&self) -> bool {
        self.expected.is_some()
    }

    /// Returns the stream's new end.
    pub fn append(&mut self, len: u64, cx: &mut Context<impl World>) -> Result<u64, Diverged> {
        self.written += len;
        if self.receiver.is_none() && self.status_sent.is_none() {
            self.stream_status(Pressure::None, cx);
        }
        match self.check_and_trim(cx) {
            Ok(()) => Ok(self.written),
            Err(Unchecked::Diverged) => Err(Diverged),
            Err(Unchecked::OnDisk) => unreachable!("all but the new bytes had been checked"),
        }
    }

    /// Makes replay go on from the stream's `end` to `mark`.
    pub fn expect_after(&mut self, end: Mark, mark: Mark) {
        assert_eq!(end.position, self.written, "that is not the stream's end");
        if mark.position > end.position {
            self.checked = end;
            self.expect(mark);
        }
    }

    /// Makes replay reproduce the stream up to `mark`, unless it has to reach further already.
    fn expect(&mut self, mark: Mark) {
        if mark.position > self.accounted {
            self.accounted = mark.position;
            self.expected = Some(mark);
        }
    }

    pub fn release(&mut self, end: u64) {
        self.released = end;
    }

    /// Nothing may be released on the strength of an ack that has not been checked, so it counts wholly or not at all.
    pub fn handle_ack(
        &mut self,
        peer: Peer,
        ack: &Ack,
        cx: &mut Context<impl World>,
    ) -> Result<(), Unchecked> {
        let before = self.clone();
        let outcome = self.apply_ack(peer, ack, cx);
        if let Err(Unchecked::OnDisk) = outcome {
            *self = before;
        }
        outcome
    }

    fn apply_ack(&mut self, peer: Peer, ack: &Ack, cx: &mut Context<impl World>) -> Result<(), Unchecked> {
        // A stream that is newer than the roster has not been told who its receiver is.
        let is_replaced = |rank| cx.roster.has_replaced(IncarnationId { rank, incarnation: ack.incarnation });
        if ack.incarnation < self.receiver_incarnation
            || matches!(self.to, Destination::Rank(rank) if is_replaced(rank))
        {
            return Ok(());
        }
        self.answered = true;
        let received = ack.received.position;
        if self.receiver.is_none() || ack.incarnation > self.receiver_incarnation {
            // What is before `base` is in a durable checkpoint, and a receiver never starts earlier.
            let start = received.max(self.base.position);
            (self.confirmed, self.sent, self.limit) = (start, start, start);
            (self.receiver, self.receiver_incarnation) = (Some(peer), ack.incarnation);
            self.reminder = FIRST_REMINDER;
        }
        if received > self.confirmed || ack.limit > self.limit {
            self.reminder = FIRST_REMINDER;
        }
        self.confirmed = self.confirmed.max(received);
        self.sent = if ack.rewind { self.confirmed } else { self.sent.max(self.confirmed) };
        if ack.limit > self.limit {
            (self.limit, self.limit_used) = (ack.limit, cx.now);
        }
        self.expect(ack.received);
        if ack.covered.position > self.covered.position {
            self.covered = ack.covered;
        }
        self.check_and_trim(cx)?;
        if !self.is_behind() && received <= self.written {
            self.landmark = later(self.landmark, ack.received);
        }
        Ok(())
    }

    /// Notes the receiver's incarnation in the roster, and starts afresh if that is a new one.
    pub fn receiver_is(&mut self, incarnation: Incarnation, cx: &mut Context<impl World>) {
        if incarnation > self.receiver_incarnation {
            self.receiver_incarnation = incarnation;
            self.start_afresh(cx);
        }
    }

    pub fn start_afresh(&mut self, cx: &mut Context<impl World>) {
        self.receiver = None;
        self.reminder = FIRST_REMINDER;
        self.stream_status(Pressure::None, cx);
    }

    /// Transmits what has been released, as far as the receiver allows.
    pub fn ship(&mut self, cx: &mut Context<impl World>) -> Option<Stall> {
        let receiver = self.receiver?;
        // A line cannot be taken back, and unlike a rank, a console can wait for the check.
        if self.to == Destination::Stdout && self.is_behind() {
            return None;
        }
        self.sent = self.sent.max(self.base.position);
        if self.sent < self.released.min(self.limit) {
            let has_lapsed = cx.now >= std::mem::replace(&mut self.limit_used, cx.now) + window::LAPSE;
            if has_lapsed && matches!(self.to, Destination::Rank(_)) {
                self.limit = self.limit.min(self.sent + window::first(cx));
            }
        }
        while self.sent < self.released.min(self.limit) {
            let end = self.released.min(self.limit).min(self.sent + cx.config.limits.piece);
            if !cx.world.has_room(receiver, end - self.sent) {
                return Some(Stall::Link(receiver));
            }
            if !cx.world.is_in_memory(self.from.rank, self.to, self.sent..end) {
                return Some(Stall::Disk);
            }
            cx.world.ship(receiver, self.from, self.to, self.sent..end);
            self.sent = end;
            self.accounted = self.accounted.max(end);
        }
        if self.released > self.limit && self.starved_at != self.limit {
            self.starved_at = self.limit;
            self.stream_status(Pressure::None, cx);
        }
        None
    }

    /// Whether it waits for something from its receiver, in a log that is under this pressure.
    pub fn is_unsettled(&self, pressure: Pressure) -> bool {
        self.receiver.is_none()
            || self.confirmed < self.released
            || self.backlog() > 0 && (pressure > Pressure::None || !matches!(self.to, Destination::Rank(_)))
    }

    /// Repeats the stream status while anything is unsettled. This repairs every kind of lost message.
    pub fn remind(&mut self, pressure: Pressure, cx: &mut Context<impl World>) {
        if self.is_unsettled(pressure)
            && self.status_sent.is_none_or(|status_sent| cx.now >= status_sent + self.reminder)
        {
            self.reminder = LAST_REMINDER.min(self.reminder * 2);
            self.stream_status(pressure, cx);
        }
    }

    pub fn stream_status(&mut self, pressure: Pressure, cx: &mut Context<impl World>) {
        self.status_sent = Some(cx.now);
        let peer = self.receiver.or_else(|| match self.to {
            Destination::Rank(rank) => Some(Peer::Machine(cx.roster.placement(rank)?.machine)),
            Destination::Stdout | Destination::Stderr => Some(Peer::Console),
        });
        let sent = if self.receiver.is_some() { self.sent } else { self.base.position };
        let stream_status = StreamStatus {
            from: self.from,
            to: self.to,
            base: self.base,
            sent,
            released: self.released,
            pressure,
        };
        if let Some(peer) = peer {
            cx.world.send(peer, &Message::StreamStatus(stream_status), &[]);
        }
    }

    /// Compares what replay has written with what the receiver got, and then frees what is covered.
    fn check_and_trim(&mut self, cx: &mut Context<impl World>) -> Result<(), Unchecked> {
        if let Some(expected) = self.expected {
            let end = expected.position.min(self.written);
            self.checked =
                cx.world.digest(self.from.rank, self.to, self.checked, end).ok_or(Unchecked::OnDisk)?;
            if end == expected.position {
                self.expected = None;
                // What a program says on stderr about its own crash, it will not say again.
                if self.checked != expected && self.to != Destination::Stderr {
                    return Err(Unchecked::Diverged);
                }
            }
        }
        let base = if self.covered.position <= self.written { self.covered } else { self.checked };
        // The next checkpoint will start from this digest, which must not hide a difference so far.
        if self.is_behind()
            && (self.base.position + 1..=self.written).contains(&self.covered.position)
            && self.to != Destination::Stderr
            && cx.world.digest(self.from.rank, self.to, self.base, base.position).ok_or(Unchecked::OnDisk)?
                != base
        {
            return Err(Unchecked::Diverged);
        }
        if base.position > self.base.position {
            self.base = base;
            if self.checked.position < base.position {
                self.checked = base;
            }
            cx.world.free(self.from.rank, self.to, base.position);
        }
        Ok(())
    }
}

fn later(a: Mark, b: Mark) -> Mark {
    if b.position > a.position { b } else { a }
}
