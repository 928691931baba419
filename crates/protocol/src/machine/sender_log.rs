//! One rank's sender log: a stream for each destination, and the rule that holds what is unsafe to release.
//!
//! A rank may have a stream to every other. So nothing that happens in each tick looks at them all.

use super::outgoing::{Diverged, Outgoing, Stall, Unchecked};
use super::standstill::Need;
use super::{Context, Peer, Tail, World};
use crate::message::{Ack, Pressure};
use crate::{Destination, Incarnation, IncarnationId, Mark, ORIGIN, Rank};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// How many streams get their turn for a reminder at once. When thousands are unanswered the network is
/// overloaded, and reminding them all would make that worse.
const REMINDED_AT_ONCE: usize = 128;

/// The stream to this destination is not what an earlier incarnation sent.
pub struct DivergedAt(pub Destination);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SenderLog {
    incarnation_id: IncarnationId,
    streams: BTreeMap<Destination, Outgoing>,
    /// Streams that may have something to ship.
    stirred: Vec<Destination>,
    /// Streams that wait for room on a link, in the order of their turns.
    stalled: BTreeMap<Peer, VecDeque<Destination>>,
    /// Streams whose next bytes are being read from a disk, or are left to the rank.
    put_off: BTreeSet<Destination>,
    /// The receivers to which the rank has been given a lane. Some may have been closed since.
    outlets: BTreeSet<Rank>,
    /// Acks whose check waits for the disk likewise. A later one replaces an earlier, as if that had been lost.
    unchecked: BTreeMap<Destination, (Peer, Ack)>,
    /// Streams that may need a reminder, in the order of their turns.
    watched: VecDeque<Destination>,
    totals: Totals,
    pressure: Pressure,
    /// `None` in a first incarnation, and once replay has been compared. `hosted_rank/withholding.rs` has the rule.
    withheld: Option<Box<Withheld>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Withheld {
    /// How far each stream would have been released.
    ends: BTreeMap<Destination, u64>,
    /// The streams that have been let go, and the last incarnation of the receiver for which that holds.
    exempt: BTreeMap<Destination, Incarnation>,
}

impl Withheld {
    /// A receiver's successor has made no promise to withhold what it is given.
    #[cold]
    fn follow_receiver(&mut self, to: Destination, stream: &mut Outgoing) {
        if self.exempt.get(&to).is_some_and(|&through| stream.receiver_incarnation() > through) {
            let released = stream.released_range();
            self.exempt.remove(&to);
            self.ends.insert(to, released.end);
            stream.release(released.start.min(released.end));
        }
    }
}

/// Sums over streams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Totals {
    backlog: u64,
    /// Of streams to ranks.
    received_backlog: u64,
    /// How many streams replay has still to catch up with.
    behind: u64,
    /// How many ranks have yet to say what they have.
    unanswered: u64,
}

impl Totals {
    #[inline]
    fn of(to: Destination, stream: &Outgoing) -> Totals {
        Totals {
            backlog: stream.backlog(),
            received_backlog: if to < Destination::Stdout { stream.received_backlog() } else { 0 },
            behind: u64::from(stream.is_behind()),
            unanswered: u64::from(to < Destination::Stdout && !stream.has_been_answered()),
        }
    }

    #[inline]
    fn replace(&mut self, old: Totals, new: Totals) {
        self.backlog = self.backlog - old.backlog + new.backlog;
        self.received_backlog = self.received_backlog - old.received_backlog + new.received_backlog;
        self.behind = self.behind - old.behind + new.behind;
        self.unanswered = self.unanswered - old.unanswered + new.unanswered;
    }
}

impl SenderLog {
    /// `receivers` are the ranks that predecessors have begun to send to since they left those tails.
    pub fn new(
        incarnation_id: IncarnationId,
        tails: &[Tail],
        receivers: &[Rank],
        cx: &mut Context<impl World>,
    ) -> SenderLog {
        let mut streams = BTreeMap::new();
        for tail in receivers.iter().map(|&rank| unused(Destination::Rank(rank))).chain(tails.iter().copied())
        {
            streams.insert(tail.stream, Outgoing::new(incarnation_id, tail));
        }
        let mut log = SenderLog {
            incarnation_id,
            streams,
            stirred: Vec::new(),
            stalled: BTreeMap::new(),
            put_off: BTreeSet::new(),
            outlets: BTreeSet::new(),
            unchecked: BTreeMap::new(),
            watched: VecDeque::new(),
            totals: Totals::default(),
            pressure: Pressure::None,
            withheld: (incarnation_id.incarnation > 0).then(Box::default),
        };
        log.let_go(Destination::Rank(incarnation_id.rank), Incarnation::MAX);
        log.let_go(Destination::Stderr, Incarnation::MAX);
        // The checkpoint may be of a replay that had yet to be compared.
        for tail in tails.iter().filter(|tail| tail.stream < Destination::Stdout) {
            if log.withhold(tail.stream, tail.end) {
                log.streams.entry(tail.stream).and_modify(|stream| stream.release(tail.base.position));
            }
        }
        for (&to, stream) in &mut log.streams {
            log.totals.replace(Totals::default(), Totals::of(to, stream));
            stream.start_afresh(cx);
            watch(&mut log.watched, to, stream);
        }
        log
    }

    /// Makes replay print again what an earlier incarnation printed from the log's `end` up to `mark`.
    pub fn expect_printed(&mut self, to: Destination, end: Mark, mark: Mark) {
        self.change(to, |stream| stream.expect_after(end, mark));
    }

    pub fn tails(&self) -> Vec<Tail> {
        self.streams.values().map(Outgoing::tail).collect()
    }

    /// One for each of [`tails`](Self::tails).
    pub fn landmarks(&self) -> Vec<Mark> {
        self.streams.values().map(Outgoing::landmark).collect()
    }

    pub fn shorten(&self, tail: Tail, landmark: Mark, taken: Mark, cx: &mut Context<impl World>) -> Tail {
        self.streams[&tail.stream].shorten(tail, landmark, taken, cx)
    }

    /// The ranks for which it keeps anything.
    pub fn uncovered_receivers(&self) -> impl Iterator<Item = Rank> {
        self.streams
            .values()
            .filter(|stream| stream.backlog() > 0)
            .filter_map(|stream| stream.tail().receiver())
    }

    /// All that it has of a stream that it has.
    pub fn tail(&self, to: Destination) -> Tail {
        self.streams[&to].tail()
    }

    pub fn received_backlog(&self) -> u64 {
        self.totals.received_backlog
    }

    /// Notes bytes that the rank has written, and returns the end of their stream.
    pub fn append(
        &mut self,
        to: Destination,
        len: u64,
        cx: &mut Context<impl World>,
    ) -> Result<u64, DivergedAt> {
        self.change(to, |stream| stream.append(len, cx)).map_err(|Diverged| DivergedAt(to))
    }

    /// Releases a stream up to `end`, and says whether it could.
    ///
    /// Until its replay has been compared, a rank has to hear first what the receiver got the first time. Otherwise a replay
    /// that went wrong here could reach other ranks before anyone had compared the two.
    pub fn release(&mut self, to: Destination, end: u64, is_recovering: bool) -> bool {
        let must_hear = (is_recovering || self.withheld.is_some()) && matches!(to, Destination::Rank(_));
        if must_hear && !self.streams[&to].has_been_answered() {
            return false;
        } else if !self.withhold(to, end) {
            self.release_now(to, end);
        }
        true
    }

    fn release_now(&mut self, to: Destination, end: u64) {
        let stream = self.streams.get_mut(&to).expect("what is released was appended");
        stream.release(end);
        watch(&mut self.watched, to, stream);
        self.stir(to);
    }

    /// Says whether it has.
    fn withhold(&mut self, to: Destination, end: u64) -> bool {
        let Some(withheld) = self.withheld.as_mut().filter(|it| !it.exempt.contains_key(&to)) else {
            return false;
        };
        withheld.ends.insert(to, end);
        self.streams[&to].is_new(end)
    }

    pub fn has_been_answered(&self, to: Destination) -> bool {
        self.streams.get(&to).is_some_and(Outgoing::has_been_answered)
    }

    /// Releases the messages that have been withheld so far.
    pub fn release_repeats(&mut self) {
        let ends = self.withheld.iter().flat_map(|it| it.ends.range(..Destination::Stdout));
        for (to, end) in Vec::from_iter(ends.map(|(&to, &end)| (to, end))) {
            self.release_now(to, end);
        }
    }

    /// Withholds nothing more from this incarnation of a receiver.
    pub fn let_go_to(&mut self, receiver: IncarnationId, cx: &mut Context<impl World>) {
        let to = Destination::Rank(receiver.rank);
        self.let_go(to, receiver.incarnation);
        if self.streams.contains_key(&to) {
            self.fence(receiver, cx);
        }
    }

    fn let_go(&mut self, to: Destination, through: Incarnation) {
        let Some(withheld) = &mut self.withheld else { return };
        withheld.exempt.entry(to).and_modify(|last| *last = through.max(*last)).or_insert(through);
        if let Some(end) = withheld.ends.remove(&to) {
            self.release_now(to, end);
        }
    }

    pub fn backlog(&self) -> u64 {
        self.totals.backlog
    }

    /// Of streams to ranks. See [`Outgoing::novel_backlog`].
    pub fn novel_backlog(&self) -> u64 {
        self.streams.range(..Destination::Stdout).map(|(_, stream)| stream.novel_backlog()).sum()
    }

    /// Whether neither an answer nor a checkpoint of a receiver can make room.
    pub fn is_full_of_unreceived(&self) -> bool {
        self.is_full() && self.totals.received_backlog == 0 && self.totals.unanswered == 0
    }

    pub fn withholds_all_stdout(&self) -> bool {
        let to = Destination::Stdout;
        self.withheld
            .as_ref()
            .is_some_and(|it| it.ends.get(&to).is_some_and(|&end| self.streams[&to].is_new(end)))
            && !self.has_released_output()
    }

    pub fn let_go_of_messages(&mut self) {
        let ranks = self.streams.range(..Destination::Stdout).filter(|(_, stream)| stream.backlog() > 0);
        Vec::from_iter(ranks.map(|(&to, _)| to)).into_iter().for_each(|to| self.let_go(to, Incarnation::MAX));
    }

    pub fn let_go_of_stdout(&mut self) {
        self.let_go(Destination::Stdout, Incarnation::MAX);
    }

    /// Whether a receiver has room for bytes that it is not known to have.
    pub fn has_bytes_under_way(&self) -> bool {
        self.streams.range(..Destination::Stdout).any(|(_, stream)| stream.has_bytes_under_way())
    }

    pub fn stop_withholding(&mut self) {
        for (to, end) in self.withheld.take().into_iter().flat_map(|withheld| withheld.ends) {
            self.release_now(to, end);
        }
    }

    /// Ships no more to the predecessors of `receiver`, and says where its stream ends.
    pub fn fence(&mut self, receiver: IncarnationId, cx: &mut Context<impl World>) -> u64 {
        self.change(Destination::Rank(receiver.rank), |stream| {
            stream.receiver_is(receiver.incarnation, cx);
            stream.end()
        })
    }

    pub fn open_outlet(&mut self, to: IncarnationId) -> Option<u64> {
        if self.withheld.as_ref().is_some_and(|it| !it.exempt.contains_key(&Destination::Rank(to.rank))) {
            return None;
        }
        let from = self.streams.get_mut(&Destination::Rank(to.rank))?.open_outlet(to.incarnation)?;
        self.outlets.insert(to.rank);
        Some(from)
    }

    pub fn has_outlet(&self, to: Rank) -> bool {
        self.outlets.contains(&to)
    }

    /// Whether a stream that was given a lane has held bytes that only the daemon will ship.
    pub fn has_bytes_left_by_lanes(&mut self, cx: &mut Context<impl World>) -> bool {
        let mut outlets = self.outlets.iter();
        outlets
            .any(|&to| self.streams.get_mut(&Destination::Rank(to)).is_some_and(|it| it.awaits_release(cx)))
    }

    pub fn close_outlet(&mut self, to: Rank, cx: &mut Context<impl World>) {
        if self.outlets.remove(&to) {
            self.change(Destination::Rank(to), |stream| stream.close_outlet(cx));
            self.stir(Destination::Rank(to));
        }
    }

    pub fn close_outlets(&mut self, cx: &mut Context<impl World>) {
        while let Some(&to) = self.outlets.first() {
            self.close_outlet(to, cx);
        }
    }

    /// Whether a stream has to be looked at again soon, with no event to say so.
    pub fn has_put_off(&self) -> bool {
        !self.put_off.is_empty()
    }

    /// Whether another rank has more than replay has produced so far.
    pub fn owes_ranks(&self) -> bool {
        let output = self.streams.range(Destination::Stdout..).filter(|(_, stream)| stream.is_behind());
        self.totals.behind > 0 && self.totals.behind > output.count() as u64
    }

    /// Whether every receiver has said what it has, and replay has produced all that, and all that was printed if `with_output`.
    pub fn is_level(&self, with_output: bool) -> bool {
        let is_behind = if with_output { self.totals.behind > 0 } else { self.owes_ranks() };
        !is_behind && self.totals.unanswered == 0
    }

    /// What the first stream that has not been answered is waiting for.
    pub fn need(&self) -> Option<Need> {
        if self.totals.unanswered == 0 {
            return None;
        }
        let (&to, _) = self.streams.iter().find(|(_, stream)| !stream.has_been_answered())?;
        let Destination::Rank(rank) = to else { return None };
        Some(if self.unchecked.contains_key(&to) { Need::Store(rank) } else { Need::Answer(rank) })
    }

    pub fn is_stalled(&self) -> bool {
        !self.stalled.is_empty()
    }

    pub fn ship(&mut self, cx: &mut Context<impl World>) {
        if self.is_stalled() {
            self.ship_stalled(cx);
        }
        if !self.put_off.is_empty() {
            self.stirred.extend(std::mem::take(&mut self.put_off));
        }
        for to in self.stirred.drain(..) {
            let stream = self.streams.get_mut(&to).expect("a stirred stream exists");
            match stream.ship(cx) {
                Some(Stall::Link(peer)) if !std::mem::replace(&mut stream.is_stalled, true) => {
                    self.stalled.entry(peer).or_default().push_back(to);
                }
                Some(Stall::Disk | Stall::Rank) => _ = self.put_off.insert(to),
                Some(Stall::Link(_)) | None => {}
            }
        }
    }

    /// One that stalls again is stirred, and so goes to the back of whichever link it needs by then.
    fn ship_stalled(&mut self, cx: &mut Context<impl World>) {
        self.stalled.retain(|&peer, turns| {
            while cx.world.has_room(peer, cx.config.limits.piece)
                && let Some(to) = turns.pop_front()
            {
                let stream = self.streams.get_mut(&to).expect("a stalled stream exists");
                stream.is_stalled = false;
                self.stirred.extend(stream.ship(cx).map(|_| to));
            }
            !turns.is_empty()
        });
    }

    pub fn handle_ack(
        &mut self,
        peer: Peer,
        ack: &Ack,
        cx: &mut Context<impl World>,
    ) -> Result<(), DivergedAt> {
        self.stir(ack.by);
        match self.change(ack.by, |stream| stream.handle_ack(peer, ack, cx)) {
            Ok(()) => {}
            Err(Unchecked::OnDisk) => _ = self.unchecked.insert(ack.by, (peer, ack.clone())),
            Err(Unchecked::Diverged) => return Err(DivergedAt(ack.by)),
        }
        Ok(())
    }

    /// Tries the wants again that have had to wait for the disk.
    pub fn retry_acks(&mut self, cx: &mut Context<impl World>) -> Result<(), DivergedAt> {
        if self.unchecked.is_empty() {
            return Ok(());
        }
        std::mem::take(&mut self.unchecked)
            .into_values()
            .try_for_each(|(peer, ack)| self.handle_ack(peer, &ack, cx))
    }

    pub fn handle_roster(&mut self, cx: &mut Context<impl World>) {
        for (&to, stream) in &mut self.streams {
            if let Destination::Rank(rank) = to
                && let Some(placement) = cx.roster.placement(rank)
            {
                stream.receiver_is(placement.incarnation, cx);
                self.withheld.iter_mut().for_each(|withheld| withheld.follow_receiver(to, stream));
                if stream.is_unsettled(Pressure::None) {
                    watch(&mut self.watched, to, stream);
                }
            }
        }
    }

    pub fn handle_new_console(&mut self, cx: &mut Context<impl World>) {
        self.unchecked.retain(|&to, _| to < Destination::Stdout);
        for (&to, stream) in self.streams.range_mut(Destination::Stdout..) {
            stream.start_afresh(cx);
            watch(&mut self.watched, to, stream);
        }
    }

    pub fn is_full(&self) -> bool {
        self.pressure == Pressure::Full
    }

    pub fn set_pressure(&mut self, pressure: Pressure, cx: &mut Context<impl World>) {
        if std::mem::replace(&mut self.pressure, pressure) < pressure {
            for (&to, stream) in self.streams.iter_mut().filter(|(_, stream)| stream.is_unsettled(pressure)) {
                stream.hurry();
                watch(&mut self.watched, to, stream);
            }
            self.remind(cx);
        }
    }

    /// Has the receiver say again what it has, and how far its durable checkpoint reaches.
    pub fn ask_receiver(&mut self, to: Rank, pressure: Pressure, cx: &mut Context<impl World>) {
        self.change(Destination::Rank(to), |stream| stream.stream_status(pressure, cx));
    }

    pub fn remind(&mut self, cx: &mut Context<impl World>) {
        // A receiver that holds up little of the log is spared a checkpoint until the log is full.
        let notable = self.totals.backlog / (4 * self.streams.len().max(1) as u64);
        for _ in 0..self.watched.len().min(REMINDED_AT_ONCE) {
            let to = self.watched.pop_front().expect("it was counted");
            let stream = self.streams.get_mut(&to).expect("a watched stream exists");
            let spared = self.pressure == Pressure::Filling && stream.backlog() < notable;
            stream.remind(if spared { Pressure::None } else { self.pressure }, cx);
            stream.is_watched = stream.is_unsettled(self.pressure);
            self.watched.extend(stream.is_watched.then_some(to));
        }
    }

    /// A receiver that has more than this incarnation has written.
    pub fn shortfall(&self) -> Option<DivergedAt> {
        if self.totals.behind == 0 {
            return None;
        }
        self.streams.iter().find(|(_, stream)| stream.is_behind()).map(|(&to, _)| DivergedAt(to))
    }

    /// The output that no console has taken over.
    pub fn uncollected(&self) -> impl Iterator<Item = Tail> {
        self.streams
            .range(Destination::Stdout..)
            .map(|(_, stream)| stream)
            .filter(|s| s.backlog() > 0)
            .map(Outgoing::tail)
    }

    /// How many bytes the rank has written to stdout, and to stderr.
    pub fn printed(&self) -> [u64; 2] {
        [Destination::Stdout, Destination::Stderr]
            .map(|to| self.streams.get(&to).map_or(0, |stream| stream.tail().end - ORIGIN))
    }

    pub fn owes_output(&self) -> bool {
        self.streams.range(Destination::Stdout..).any(|(_, stream)| stream.is_owing())
    }

    pub fn has_released_output(&self) -> bool {
        self.streams.range(Destination::Stdout..).any(|(_, stream)| !stream.released_range().is_empty())
    }

    /// Leaves the released output that no console has taken over with the job. Says whether that is done.
    pub fn leave_output(&self, cx: &mut Context<impl World>) -> bool {
        let mut is_done = true;
        for (&to, stream) in self.streams.range(Destination::Stdout..) {
            let range = stream.released_range();
            is_done &= range.is_empty() || cx.world.leave_output(self.incarnation_id.rank, to, range);
        }
        is_done
    }

    /// Keeps a rank from waiting for ever for a console.
    pub fn make_room_for_output(&mut self, cx: &mut Context<impl World>) {
        let is_full = cx.world.is_output_full(self.incarnation_id.rank);
        for to in [Destination::Stdout, Destination::Stderr] {
            if self.streams.get(&to).is_some_and(|stream| is_full || stream.is_leaving()) {
                self.change(to, |stream| stream.make_room(is_full, cx));
            }
        }
    }

    fn stir(&mut self, to: Destination) {
        // A repeat costs one idle look, which is less than keeping a set.
        if self.stirred.last() != Some(&to) {
            self.stirred.push(to);
        }
    }

    /// Whatever may alter the totals goes through here.
    fn change<T>(&mut self, to: Destination, change: impl FnOnce(&mut Outgoing) -> T) -> T {
        let (before, stream) = match self.streams.entry(to) {
            Entry::Occupied(entry) => (Totals::of(to, entry.get()), entry.into_mut()),
            Entry::Vacant(entry) => {
                (Totals::default(), entry.insert(Outgoing::new(self.incarnation_id, unused(to))))
            }
        };
        let outcome = change(stream);
        self.withheld.iter_mut().for_each(|withheld| withheld.follow_receiver(to, stream));
        self.totals.replace(before, Totals::of(to, stream));
        watch(&mut self.watched, to, stream);
        outcome
    }
}

fn unused(stream: Destination) -> Tail {
    Tail { stream, base: Mark::START, end: ORIGIN }
}

fn watch(watched: &mut VecDeque<Destination>, to: Destination, stream: &mut Outgoing) {
    if !std::mem::replace(&mut stream.is_watched, true) {
        watched.push_back(to);
    }
}
