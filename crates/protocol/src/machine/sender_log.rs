//! One rank's sender log: a stream for each destination, and the rule that holds what is unsafe to release.

use super::outgoing::{Diverged, Outgoing};
use super::{Context, Peer, Tail, World};
use crate::message::{Pressure, Want};
use crate::{Destination, Life, Mark, ORIGIN};
use std::collections::BTreeMap;

/// The stream to this destination is not what an earlier incarnation sent.
pub struct DivergedAt(pub Destination);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SenderLog {
    life: Life,
    streams: BTreeMap<Destination, Outgoing>,
    /// Streams that may have something to ship.
    stirred: Vec<Destination>,
    pressure: Pressure,
}

impl SenderLog {
    pub fn new(life: Life, tails: &[Tail], cx: &mut Context<impl World>) -> SenderLog {
        let mut streams: BTreeMap<_, _> =
            tails.iter().map(|&tail| (tail.stream, Outgoing::new(life, tail))).collect();
        streams.values_mut().for_each(|stream| stream.start_afresh(cx));
        SenderLog { life, streams, stirred: Vec::new(), pressure: Pressure::None }
    }

    /// Makes replay print again what an earlier incarnation printed up to `mark`.
    pub fn expect_printed(&mut self, mark: Mark) {
        let stdout = self.stream(Destination::Stdout);
        if mark.position > stdout.tail().end {
            stdout.expect(mark);
        }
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

    pub fn received_backlog(&self) -> u64 {
        self.streams.range(..Destination::Stdout).map(|(_, stream)| stream.received_backlog()).sum()
    }

    /// Notes bytes that the rank has written, and returns the end of their stream.
    pub fn append(
        &mut self,
        to: Destination,
        len: u64,
        cx: &mut Context<impl World>,
    ) -> Result<u64, DivergedAt> {
        self.stream(to).append(len, cx).map_err(|Diverged| DivergedAt(to))
    }

    /// Releases a stream up to `end`, and says whether it could.
    ///
    /// A restarted rank has to hear first what the receiver got the first time. Otherwise a replay
    /// that went wrong here could reach other ranks before anyone had compared the two.
    pub fn release(&mut self, to: Destination, end: u64) -> bool {
        let must_hear = self.life.incarnation > 0 && matches!(to, Destination::Rank(_));
        let stream = self.stream(to);
        if must_hear && !stream.has_been_answered() {
            return false;
        }
        stream.release(end);
        self.stir(to);
        true
    }

    /// Ships no more to the predecessors of `receiver`, and says where its stream ends.
    pub fn fence(&mut self, receiver: Life, cx: &mut Context<impl World>) -> u64 {
        let stream = self.stream(Destination::Rank(receiver.rank));
        stream.receiver_is(receiver.incarnation, cx);
        stream.tail().end
    }

    pub fn ship(&mut self, cx: &mut Context<impl World>) {
        for to in self.stirred.drain(..) {
            self.streams.get_mut(&to).expect("a stirred stream exists").ship(cx);
        }
    }

    pub fn handle_want(
        &mut self,
        peer: Peer,
        want: &Want,
        cx: &mut Context<impl World>,
    ) -> Result<(), DivergedAt> {
        self.stir(want.by);
        self.stream(want.by).handle_want(peer, want, cx).map_err(|Diverged| DivergedAt(want.by))
    }

    pub fn handle_roster(&mut self, cx: &mut Context<impl World>) {
        for (&to, stream) in &mut self.streams {
            if let Destination::Rank(rank) = to
                && let Some(placement) = cx.roster.placement(rank)
            {
                stream.receiver_is(placement.incarnation, cx);
            }
        }
    }

    pub fn handle_new_console(&mut self, cx: &mut Context<impl World>) {
        self.streams.range_mut(Destination::Stdout..).for_each(|(_, stream)| stream.start_afresh(cx));
    }

    pub fn set_pressure(&mut self, pressure: Pressure, cx: &mut Context<impl World>) {
        if std::mem::replace(&mut self.pressure, pressure) < pressure {
            self.streams.values_mut().for_each(Outgoing::hurry);
            self.remind(cx);
        }
    }

    pub fn remind(&mut self, cx: &mut Context<impl World>) {
        // A receiver that holds up little of the log is spared a checkpoint until the log is full.
        let total: u64 = self.streams.values().map(Outgoing::backlog).sum();
        let notable = total / (4 * self.streams.len().max(1) as u64);
        for stream in self.streams.values_mut() {
            let spared = self.pressure == Pressure::Filling && stream.backlog() < notable;
            stream.remind(if spared { Pressure::None } else { self.pressure }, cx);
        }
    }

    /// A receiver that has more than this incarnation has written.
    pub fn shortfall(&self) -> Option<DivergedAt> {
        self.streams
            .iter()
            .find(|&(&to, stream)| to != Destination::Stderr && stream.is_behind())
            .map(|(&to, _)| DivergedAt(to))
    }

    /// The output that no console has taken over.
    pub fn uncollected(&self) -> impl Iterator<Item = Tail> {
        self.streams
            .range(Destination::Stdout..)
            .map(|(_, stream)| stream)
            .filter(|s| s.backlog() > 0)
            .map(Outgoing::tail)
    }

    /// Leaves the released output that no console has taken over with the job. Says whether it could.
    pub fn leave_output(&self, cx: &mut Context<impl World>) -> bool {
        self.streams.range(Destination::Stdout..).all(|(&to, stream)| {
            let range = stream.released_range();
            range.is_empty() || cx.world.leave_output(self.life.rank, to, range)
        })
    }

    fn stir(&mut self, to: Destination) {
        // A repeat costs one idle look, which is less than keeping a set.
        if self.stirred.last() != Some(&to) {
            self.stirred.push(to);
        }
    }

    fn stream(&mut self, to: Destination) -> &mut Outgoing {
        self.streams
            .entry(to)
            .or_insert_with(|| Outgoing::new(self.life, Tail { stream: to, base: Mark::START, end: ORIGIN }))
    }
}
