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
use super::{Context, OutletState, Peer, Tail, World};
use crate::message::{Ack, Message, Pressure, StreamStatus};
use crate::{Destination, Incarnation, IncarnationId, Mark, Time};
use std::ops::Range;
use std::time::Duration;

const FIRST_REMINDER: Duration = Duration::from_millis(50);
const LAST_REMINDER: Duration = Duration::from_millis(1600);

/// Released bytes that a rank means to ship by itself are left to it for this long. A long backlog is left for a multiple of
/// that, since its receiver may be busy sending as much.
const LEFT_TO_RANK: Duration = Duration::from_millis(2);
const LONG_BACKLOG: u64 = 256 << 10;
const LARGEST_MULTIPLE: u64 = 16;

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
    /// The rank is expected to ship it on a lane.
    Rank,
}

/// What is known of a stream's open [lane](crate::lane).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Outlet {
    shipped: u64,
    /// What takes the lane needs no room in the receiver's daemon, so the unused window moves on with it, to end here.
    /// Only an ack adds to that window, and what is sent again gets no share of it.
    limit: u64,
    /// A receiver that lacks what is before this should ask for it again. What follows may be on its way.
    overdue: u64,
    /// What is before this has been asked for again, and no longer counts as shipped by the rank.
    resend_to: u64,
    /// When the rank was first seen to be sitting on the next released byte.
    waiting_since: Option<Time>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Outgoing {
    from: IncarnationId,
    to: Destination,
    base: Mark,
    confirmed: u64,
    /// The furthest that any incarnation of the receiver has confirmed.
    ever_confirmed: u64,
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
    /// What the first to answer had.
    first_answer: Option<u64>,
    /// The furthest position that this incarnation has transmitted, or has been told to check.
    accounted: u64,
    /// The furthest that the rank has claimed for a lane.
    claimed: u64,
    /// What an earlier incarnation delivered, and replay has still to match.
    expected: Option<Mark>,
    checked: Mark,
    /// What the console has of stdout, until that has been compared. See [`ignores_order`](Self::ignores_order).
    shown: Option<Mark>,
    /// The latest mark from the receiver that is known to be a mark of this incarnation's stream too.
    landmark: Mark,
    /// The limit that the receiver has been told is too low.
    starved_at: u64,
    status_sent: Option<Time>,
    reminder: Duration,
    outlet: Option<Outlet>,
    /// Output before this position is to be left with the job, and then freed.
    leaving: u64,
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
            ever_confirmed: base,
            sent: base,
            released: tail.end,
            written: tail.end,
            limit: base,
            limit_used: Time::ZERO,
            covered: tail.base,
            receiver: None,
            receiver_incarnation: 0,
            first_answer: None,
            accounted: base,
            claimed: base,
            expected: None,
            checked: tail.base,
            shown: None,
            landmark: tail.base,
            starved_at: 0,
            status_sent: None,
            reminder: FIRST_REMINDER,
            outlet: None,
            leaving: 0,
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

    /// The bytes in the log that the receiver has, or is replaying, and that only await its checkpoint.
    pub fn received_backlog(&self) -> u64 {
        self.ever_confirmed.min(self.written).saturating_sub(self.base.position)
    }

    /// The bytes in the log that the receiver had from no predecessor. One that wrote as far had them in its log too.
    pub fn novel_backlog(&self) -> u64 {
        self.first_answer.map_or(0, |had| self.written.saturating_sub(had.max(self.base.position)))
    }

    pub fn has_bytes_under_way(&self) -> bool {
        self.confirmed < if self.receiver.is_some() { self.released.min(self.limit) } else { self.released }
    }

    pub fn released_range(&self) -> Range<u64> {
        self.base.position..self.released
    }

    /// Whether any incarnation of the receiver has said what it has.
    pub fn has_been_answered(&self) -> bool {
        self.first_answer.is_some()
    }

    pub fn receiver_incarnation(&self) -> Incarnation {
        self.receiver_incarnation
    }

    /// Lets the next reminder go at once.
    pub fn hurry(&mut self) {
        (self.status_sent, self.reminder) = (None, FIRST_REMINDER);
    }

    /// Whether the receiver has more than replay has produced so far.
    pub fn is_behind(&self) -> bool {
        self.expected.is_some()
    }

    /// Whether a predecessor wrote more than the receiver has, and than this incarnation has released.
    pub fn is_owing(&self) -> bool {
        self.accounted > self.confirmed.max(self.released)
    }

    /// Whether no incarnation is known to have let the stream out as far as `end`.
    pub fn is_new(&self, end: u64) -> bool {
        end > self.accounted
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
        if ack.incarnation > self.receiver_incarnation {
            self.close_outlet(cx);
        }
        // The receiver may have what this daemon has yet to hear of, and that is no predecessor's.
        self.follow_outlet(cx);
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
        let received = ack.received.position;
        self.first_answer.get_or_insert(received);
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
        self.ever_confirmed = self.ever_confirmed.max(self.confirmed);
        if let Some(outlet) = self.outlet.as_mut().filter(|_| ack.rewind) {
            outlet.resend_to = outlet.resend_to.max(self.sent).max(outlet.shipped);
            outlet.limit = 0;
        }
        self.sent = if ack.rewind { self.confirmed } else { self.sent.max(self.confirmed) };
        if ack.limit > self.limit {
            (self.limit, self.limit_used) = (ack.limit, cx.now);
        }
        self.expect(ack.received);
        self.shown = self.ignores_order().then_some(ack.received);
        if ack.covered.position > self.covered.position {
            self.covered = ack.covered;
        }
        self.check_and_trim(cx)?;
        if !self.is_behind() && received <= self.written {
            self.landmark = later(self.landmark, ack.received);
        }
        if let (Some(expected), Destination::Rank(to)) = (self.expected, self.to) {
            cx.world.note_repeated(self.from.rank, to, expected.position.min(self.confirmed));
        }
        Ok(())
    }

    /// For output. Once the log `is_full`, what has been released is left with the job unless a console takes it, and freed.
    pub fn make_room(&mut self, is_full: bool, cx: &mut Context<impl World>) {
        if self.leaving <= self.base.position && is_full {
            self.leaving = self.released;
        }
        let (rank, range) = (self.from.rank, self.base.position..self.leaving);
        if !range.is_empty()
            && cx.world.leave_output(rank, self.to, range)
            && let Some(end) = cx.world.digest(rank, self.to, self.base, self.leaving)
        {
            // A later console reads these bytes from the job directory, and what it then says it has needs no check.
            (self.base, self.checked) = (end, later(self.checked, end));
            self.accounted = self.accounted.max(end.position);
            cx.world.free(rank, self.to, end.position);
        }
    }

    pub fn is_leaving(&self) -> bool {
        self.leaving > self.base.position
    }

    /// Notes the receiver's incarnation in the roster, and starts afresh if that is a new one.
    pub fn receiver_is(&mut self, incarnation: Incarnation, cx: &mut Context<impl World>) {
        if incarnation > self.receiver_incarnation {
            self.close_outlet(cx);
            self.receiver_incarnation = incarnation;
            self.start_afresh(cx);
        }
    }

    pub fn start_afresh(&mut self, cx: &mut Context<impl World>) {
        self.receiver = None;
        self.reminder = FIRST_REMINDER;
        self.stream_status(Pressure::None, cx);
    }

    /// Lets the rank ship to this incarnation of the receiver. Returns the position from which it may.
    pub fn open_outlet(&mut self, receiver: Incarnation) -> Option<u64> {
        let (sent, is_ready) = (self.sent, self.receiver.is_some() && self.receiver_incarnation == receiver);
        (is_ready && self.outlet.is_none() && !self.is_behind()).then(|| {
            self.outlet =
                Some(Outlet { shipped: sent, limit: 0, overdue: sent, resend_to: 0, waiting_since: None });
            sent
        })
    }

    /// What was on the lane may be lost, so the receiver is asked at once.
    pub fn close_outlet(&mut self, cx: &mut Context<impl World>) {
        if let (Some(_), Destination::Rank(to)) = (self.outlet, self.to) {
            let state = cx.world.close_outlet(self.from.rank, to);
            self.note_outlet(state, cx);
            self.outlet = None;
            self.reminder = FIRST_REMINDER;
            self.stream_status(Pressure::None, cx);
        }
    }

    /// How far this incarnation has written, including what has left on a lane and has yet to be heard of.
    pub fn end(&self) -> u64 {
        self.written.max(self.claimed)
    }

    /// Returns the position from which the rank means to ship.
    fn follow_outlet(&mut self, cx: &mut Context<impl World>) -> u64 {
        let (Some(_), Destination::Rank(to)) = (self.outlet, self.to) else { return u64::MAX };
        let state = cx.world.outlet(self.from.rank, to);
        self.note_outlet(state, cx);
        state.kept_from
    }

    fn note_outlet(&mut self, state: OutletState, cx: &Context<impl World>) {
        let Some(outlet) = &mut self.outlet else { return };
        self.claimed = self.claimed.max(state.claimed);
        self.accounted = self.accounted.max(state.claimed);
        if state.shipped > outlet.shipped {
            (outlet.shipped, outlet.waiting_since) = (state.shipped, None);
        }
        if (outlet.resend_to..outlet.shipped).contains(&self.sent) {
            let unused = self.limit.max(outlet.limit).saturating_sub(self.sent).min(window::first(cx));
            (self.sent, outlet.limit) = (outlet.shipped, outlet.shipped.saturating_add(unused));
        }
    }

    /// Whether it has held bytes that are not the rank's to ship.
    pub fn awaits_release(&mut self, cx: &mut Context<impl World>) -> bool {
        if self.released == self.written {
            return false;
        }
        let left_to_daemon = self.follow_outlet(cx).max(self.outlet.map_or(0, |outlet| outlet.resend_to));
        self.sent.max(self.released) < self.written.min(left_to_daemon)
    }

    /// How far the daemon should ship. It takes over from a rank that makes no progress.
    fn due(&mut self, cx: &mut Context<impl World>) -> u64 {
        let kept_from = self.follow_outlet(cx);
        let Some(outlet) = &mut self.outlet else { return self.released };
        if self.sent < outlet.resend_to {
            return self.released.min(outlet.resend_to);
        }
        let is_kept = (kept_from..self.released).contains(&self.sent);
        outlet.waiting_since = is_kept.then(|| outlet.waiting_since.unwrap_or(cx.now));
        let multiple = LARGEST_MULTIPLE.min(1 + self.released.saturating_sub(self.sent) / LONG_BACKLOG);
        let is_late =
            outlet.waiting_since.is_some_and(|since| cx.now >= since + LEFT_TO_RANK * multiple as u32);
        if is_late { self.released } else { self.released.min(kept_from) }
    }

    /// Transmits what has been released, as far as the receiver allows.
    pub fn ship(&mut self, cx: &mut Context<impl World>) -> Option<Stall> {
        let receiver = self.receiver?;
        // A line cannot be taken back, and unlike a rank, a console can wait for the check.
        if self.to >= Destination::Stdout && self.is_behind() {
            return None;
        }
        self.sent = self.sent.max(self.base.position);
        let due = self.due(cx);
        if self.sent < due.min(self.limit) {
            let has_lapsed = cx.now >= std::mem::replace(&mut self.limit_used, cx.now) + window::LAPSE;
            if has_lapsed && matches!(self.to, Destination::Rank(_)) {
                self.limit = self.limit.min(self.sent + window::first(cx));
            }
        }
        let limit = self.outlet.map_or(self.limit, |outlet| outlet.limit.max(self.limit));
        while self.sent < due.min(limit) {
            let end = due.min(limit).min(self.sent + cx.config.limits.piece);
            if !cx.world.has_room(receiver, end - self.sent) {
                return Some(Stall::Link(receiver));
            }
            if !cx.world.is_in_memory(self.from.rank, self.to, self.sent..end) {
                return Some(Stall::Disk);
            }
            cx.world.ship(receiver, self.from, self.to, self.sent..end);
            self.sent = end;
            self.accounted = self.accounted.max(end);
            self.outlet.iter_mut().for_each(|outlet| outlet.overdue = outlet.overdue.max(end));
        }
        if due > self.limit && self.starved_at != self.limit {
            self.starved_at = self.limit;
            self.stream_status(Pressure::None, cx);
        }
        (due..self.released).contains(&self.sent).then_some(Stall::Rank)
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
        let sent = match &mut self.outlet {
            Some(outlet) => std::mem::replace(&mut outlet.overdue, self.sent).min(self.sent),
            None if self.receiver.is_some() => self.sent,
            None => self.base.position,
        };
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

    /// Whether the receiver may have got the same lines in another order. Marks that agree then say nothing of earlier
    /// ones. So each mark of the console's is compared: if it lacked other lines than follow here, it would show some
    /// twice and others never.
    fn ignores_order(&self) -> bool {
        self.to == Destination::Stdout && self.from.incarnation > 0
    }

    fn compare(&self, start: Mark, mark: Mark, cx: &mut Context<impl World>) -> Result<(), Unchecked> {
        let own = cx.world.digest(self.from.rank, self.to, start, mark.position).ok_or(Unchecked::OnDisk)?;
        if own == mark { Ok(()) } else { Err(Unchecked::Diverged) }
    }

    /// Compares what replay has written with what the receiver got, and then frees what is covered.
    fn check_and_trim(&mut self, cx: &mut Context<impl World>) -> Result<(), Unchecked> {
        if let Some(shown) = self.shown.take_if(|shown| shown.position <= self.written)
            && let Some(start) =
                [self.checked, self.base].into_iter().find(|it| it.position <= shown.position)
        {
            self.compare(start, shown, cx)?;
        }
        if let Some(expected) = self.expected {
            let end = expected.position.min(self.written);
            self.checked =
                cx.world.digest(self.from.rank, self.to, self.checked, end).ok_or(Unchecked::OnDisk)?;
            if end == expected.position {
                self.expected = None;
                if self.checked != expected {
                    return Err(Unchecked::Diverged);
                }
            }
        }
        let base = if self.covered.position <= self.written { self.covered } else { self.checked };
        // The next checkpoint will start from this digest, which must not hide a difference so far.
        if (self.is_behind() || self.ignores_order())
            && (self.base.position + 1..=self.written).contains(&self.covered.position)
        {
            self.compare(self.base, base, cx)?;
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
