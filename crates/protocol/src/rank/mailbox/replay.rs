//! Matching after a restart, by receipts and by forecasts.
//!
//! A delivery that fitted its forecast has no place among the receipts, so it is repeated only when it is
//! needed: by the program, which also knows that it has had whatever a source sent before something that it has waited
//! for, or by a later match that MPI's rules of order would otherwise forbid. Since a
//! forecast may never have come true, every match is checked against those rules.

use super::{Fates, Mailbox, OVERHEAD, Unexpected, accepts, peer};
use crate::Rank;
use crate::rank::requests::State;
use crate::rank::{Buffer, Pattern, Request};
use std::collections::VecDeque;

/// More than these outlast a round trip, and would take long to add up in every wait.
const FEW_MESSAGES: usize = 256;

/// Why a match cannot be repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hitch {
    /// It needs more of this source's stream.
    Awaits(Rank),
    /// No predecessor can have made it.
    Impossible,
}

impl<B: Buffer> Mailbox<B> {
    /// Repeats a delivery that has a receipt. Its receive must have been posted.
    pub fn replay_delivery(&mut self, source: Rank, sequence: u64, receive: u64) -> Result<(), Hitch> {
        self.clear_way(source, sequence, receive)?;
        let numbered = |queue: &VecDeque<Request>| {
            let number = |&request: &Request| self.requests.posted(request).map(|(number, _)| number);
            Some(queue[queue.binary_search_by_key(&Some(receive), number).ok()?])
        };
        let posted = numbered(&peer(&mut self.peers, source).posted).or_else(|| numbered(&self.wildcards));
        let request = posted.ok_or(Hitch::Impossible)?;
        self.requests.forget_forecast(request);
        self.repeat(request, source, sequence)
    }

    /// Gives a receive the message that was forecast for it, unless it has one.
    pub fn follow_forecast(&mut self, request: Request) -> Result<(), Hitch> {
        self.follow(request, false)
    }

    /// A match that a receipt proves may be repeated in an earlier call than the one that made it, and so out of reach.
    fn follow(&mut self, request: Request, is_proved: bool) -> Result<(), Hitch> {
        // Those that others are in the way of. Each one's message is sought again only when its way is clear.
        let mut blocked: Vec<(Request, Rank, u64, u64)> = Vec::new();
        while self.requests.posted(request).is_some() {
            let next = match blocked.last() {
                None => request,
                Some(&(waiting, source, sequence, number)) => {
                    self.in_the_way(source, sequence, number).unwrap_or_else(|| {
                        blocked.pop();
                        waiting
                    })
                }
            };
            let (source, place, number) = self.forecast_message(next, is_proved)?;
            let Unexpected { sequence, envelope, .. } = peer(&mut self.peers, source).unexpected[place];
            if self.in_the_way(source, sequence, number).is_some() {
                blocked.push((next, source, sequence, number));
            } else if envelope.synchronous {
                return Err(Hitch::Impossible);
            } else {
                self.repeat(next, source, sequence)?;
            }
        }
        Ok(())
    }

    /// Repeats the matches that a probe of this source was forecast to follow, until the message that it found is here.
    pub fn follow_probe(&mut self, source: Rank, pattern: Pattern) -> Result<(), Hitch> {
        loop {
            let place = self.first_accepted(source, pattern, false)?;
            let sequence = peer(&mut self.peers, source).unexpected[place].sequence;
            let Some(earlier) = self.in_the_way(source, sequence, u64::MAX) else { return Ok(()) };
            self.follow_forecast(earlier)?;
        }
    }

    /// Repeats the matches that must have come before a receive numbered `receive` could see this message.
    pub fn clear_way(&mut self, source: Rank, sequence: u64, receive: u64) -> Result<(), Hitch> {
        if source >= self.ranks() {
            return Err(Hitch::Impossible);
        } else if !self.has_arrived(source, sequence) {
            return Err(Hitch::Awaits(source));
        }
        while let Some(earlier) = self.in_the_way(source, sequence, receive) {
            self.follow(earlier, true)?;
        }
        Ok(())
    }

    /// A receive that a live rank would have matched by the time it found `request` complete, since it accepts an earlier
    /// message of the same stream. The program may rely on that, if it has freed that receive or never waits for it.
    pub fn overtaken_by(&mut self, request: Request) -> Option<Request> {
        let State::Complete { place: Some((source, next)), .. } = *self.requests.get(request) else {
            return None;
        };
        self.peers[source as usize].as_ref()?.unexpected.front().filter(|first| first.sequence < next)?;
        self.in_the_way(source, next - 1, u64::MAX)
    }

    /// Whether a receive is complete with a synchronous message that has yet to be acknowledged.
    pub fn owes_for(&self, request: Request) -> bool {
        matches!(self.requests.get(request), State::Complete { place: Some(place), .. } if self.owed.contains(place))
    }

    /// Whether this source's unexpected messages take more than its share of `limit`. Survivors send their logs far ahead,
    /// which is no reason to slow a rank that replays in step with this one.
    pub fn is_far_ahead(&self, source: Rank, limit: usize) -> bool {
        self.has_more_than(source, limit / self.peers.len())
    }

    /// Whether this source's unexpected messages are few, and take no more than `reserve`.
    pub fn is_running_low(&self, source: Rank, reserve: usize) -> bool {
        let count = self.peers[source as usize].as_ref().map_or(0, |peer| peer.unexpected.len());
        count <= FEW_MESSAGES && !self.has_more_than(source, reserve)
    }

    fn has_more_than(&self, source: Rank, bytes: usize) -> bool {
        let mut waiting = self.peers[source as usize].iter().flat_map(|peer| &peer.unexpected);
        waiting.try_fold(bytes, |left, message| left.checked_sub(OVERHEAD + message.payload.len())).is_none()
    }

    pub fn start_replay(&mut self, fates: Fates) {
        (self.live, self.fates) = (false, fates.sorted());
        self.deferred.clear();
        self.first_new.clear();
    }

    /// No predecessor can have had any message of this source that has yet to arrive.
    pub fn note_rest_is_new(&mut self, source: Rank) {
        self.first_new.entry(source).or_insert(peer(&mut self.peers, source).next_arriving);
    }

    /// From now on, receives that are without a message may take any.
    pub fn go_live(&mut self) {
        self.live = true;
        self.deferred = self.requests.all_posted().into();
        self.match_deferred();
        self.fates = Fates::default();
        self.pinned.clear();
    }

    /// The source that is forecast for a receive, the place of the first unexpected message from there that it accepts,
    /// and its own number. If an earlier receive turns out to have got that message, its own is a later one.
    fn forecast_message(&self, request: Request, is_proved: bool) -> Result<(Rank, usize, u64), Hitch> {
        let (number, pattern) = self.requests.posted(request).expect("only a posted receive is followed");
        let expected = self.requests.expected(request).filter(|it| it.source < self.ranks());
        let source = expected.ok_or(Hitch::Impossible)?.source;
        Ok((source, self.first_accepted(source, pattern, is_proved)?, number))
    }

    fn first_accepted(&self, source: Rank, pattern: Pattern, is_proved: bool) -> Result<usize, Hitch> {
        let peer = self.peers[source as usize].as_ref().ok_or(Hitch::Awaits(source))?;
        let place = peer.unexpected.iter().position(|message| accepts(pattern, message.envelope));
        let earliest = place.map_or(peer.next_arriving, |place| peer.unexpected[place].sequence);
        let is_new = self.first_new.get(&source).is_some_and(|&first| earliest >= first);
        if !is_proved && (is_new || !self.reach.includes(source, earliest)) {
            return Err(Hitch::Impossible);
        }
        place.ok_or(Hitch::Awaits(source))
    }

    /// A receive before `receive` that would take this message, or an earlier one of its source. It is the first for the
    /// earliest such message, so that matches are repeated in their first order, and at their first cost.
    fn in_the_way(&mut self, source: Rank, sequence: u64, receive: u64) -> Option<Request> {
        let (peer, requests) = (self.peers[source as usize].as_deref_mut()?, &self.requests);
        let posted = |&request: &Request| requests.posted(request).expect("only posted receives are queued");
        let before = |queue: &VecDeque<Request>, number| queue.partition_point(|it| posted(it).0 < number);
        let queues = [&peer.posted, &self.wildcards].map(|queue| (queue, before(queue, receive)));
        let last =
            queues.iter().filter_map(|&(queue, end)| Some(posted(&queue[end.checked_sub(1)?]).0)).max()?;
        let earlier = peer.unexpected.iter_mut().take_while(|message| message.sequence <= sequence);
        earlier.filter(|message| message.refused_before <= last).find_map(|message| {
            let firsts = queues.iter().filter_map(|&(queue, end)| {
                let mut untried = queue.range(before(queue, message.refused_before)..end);
                untried.find(|it| accepts(posted(it).1, message.envelope))
            });
            let first = firsts.min_by_key(|it| posted(it).0);
            message.refused_before = first.map_or(last + 1, |it| posted(it).0);
            first.copied()
        })
    }

    /// Matches a receive with this message, if that is the first of its source that it accepts.
    fn repeat(&mut self, request: Request, source: Rank, sequence: u64) -> Result<(), Hitch> {
        let (number, pattern) = self.requests.posted(request).expect("the caller found it posted");
        let (_, index) = self.find(Pattern { source: Some(source), ..pattern }).ok_or(Hitch::Impossible)?;
        if peer(&mut self.peers, source).unexpected[index].sequence != sequence {
            return Err(Hitch::Impossible);
        }
        self.pinned.remove(&number);
        self.unqueue(request, pattern);
        self.match_unexpected(request, source, index);
        Ok(())
    }
}
