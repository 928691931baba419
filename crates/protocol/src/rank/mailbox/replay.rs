//! Matching after a restart, by receipts and by forecasts.
//!
//! A delivery that fitted its forecast has no place among the receipts, so it is repeated only when it is
//! needed: by the program, which also knows that it has had whatever a source sent before something that it has waited
//! for, or by a later match that MPI's rules of order would otherwise forbid. Since a
//! forecast may never have come true, every match is checked against those rules.

use super::{Cursor, Mailbox, OVERHEAD, Unexpected, accepts, peer};
use crate::Rank;
use crate::rank::envelope::Envelope;
use crate::rank::requests::State;
use crate::rank::{Buffer, Pattern, Request};
use std::collections::VecDeque;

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
        while self.requests.posted(request).is_some() {
            let mut next = request;
            let (source, place) = loop {
                let (source, place, number) = self.forecast_message(next, is_proved)?;
                let sequence = peer(&mut self.peers, source).unexpected[place].sequence;
                match self.in_the_way(source, sequence, number) {
                    Some(earlier) => next = earlier,
                    None => break (source, place),
                }
            };
            let message = &peer(&mut self.peers, source).unexpected[place];
            if message.envelope.synchronous {
                return Err(Hitch::Impossible);
            }
            let sequence = message.sequence;
            self.repeat(next, source, sequence)?;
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
    pub fn overtaken_by(&self, request: Request) -> Option<Request> {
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
        let mut waiting = self.peers[source as usize].iter().flat_map(|peer| &peer.unexpected);
        let share = limit / self.peers.len();
        waiting.try_fold(share, |left, message| left.checked_sub(OVERHEAD + message.payload.len())).is_none()
    }

    pub fn start_replay(&mut self, may_cancel: bool) {
        (self.live, self.may_cancel) = (false, may_cancel);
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
    fn in_the_way(&self, source: Rank, sequence: u64, receive: u64) -> Option<Request> {
        let peer = self.peers[source as usize].as_ref()?;
        let mut earlier = peer.unexpected.iter().take_while(|message| message.sequence <= sequence);
        let is_before = |&request: &Request| self.requests.posted(request).is_some_and(|it| it.0 < receive);
        let queues =
            [&peer.posted, &self.wildcards].map(|queue| queue.range(..queue.partition_point(is_before)));
        queues.iter().find(|queue| queue.len() > 0)?;
        earlier.find_map(|&Unexpected { envelope, .. }| {
            let firsts =
                queues.clone().into_iter().filter_map(|queue| self.accepting(queue, envelope).next());
            firsts.min_by_key(|&(number, ..)| number).map(|(_, request, _)| request)
        })
    }

    /// The receive that MPI's rules of order leave for the next message of this source, whenever replay comes to match them.
    pub(super) fn destined_receive(&self, source: Rank, envelope: Envelope) -> Option<Request> {
        let peer = self.peers[source as usize].as_ref().filter(|_| !self.may_cancel)?;
        let is_alike =
            |it: &Unexpected| (it.envelope.context, it.envelope.tag) == (envelope.context, envelope.tag);
        let mut alike = peer.unexpected.iter().filter(|message| is_alike(message));
        for (earlier, (number, request, pattern)) in self.accepting(peer.posted.iter(), envelope).enumerate()
        {
            // Each earlier receive takes one that is alike. One for any tag might take whatever else is here.
            if pattern.tag.is_none() && peer.unexpected.len() > earlier {
                break;
            } else if alike.next().is_none() {
                let wildcard = self.accepting(self.wildcards.iter(), envelope).next();
                return wildcard.is_none_or(|(rival, ..)| rival > number).then_some(request);
            }
        }
        None
    }

    /// Survivors send far ahead, so a message may have begun to arrive before its receive is posted again.
    pub(super) fn redirect_arriving(&mut self, source: Rank) {
        let sender = peer(&mut self.peers, source);
        let is_arriving = matches!(sender.cursor, Cursor::Payload { receive: None, .. });
        let Some(mut message) = sender.unexpected.pop_back_if(|it| is_arriving && it.destined.is_none())
        else {
            return;
        };
        message.destined = self.destined_receive(source, message.envelope);
        if let Some(State::Posted { buffer, .. }) = message.destined.map(|it| self.requests.get_mut(it)) {
            self.unexpected_bytes -= message.payload.len();
            buffer.write(0, &std::mem::take(&mut message.payload));
        }
        peer(&mut self.peers, source).unexpected.push_back(message);
    }

    /// Matches a receive with this message, if that is the first of its source that it accepts.
    fn repeat(&mut self, request: Request, source: Rank, sequence: u64) -> Result<(), Hitch> {
        let (_, pattern) = self.requests.posted(request).expect("the caller found it posted");
        let (_, index) = self.find(Pattern { source: Some(source), ..pattern }).ok_or(Hitch::Impossible)?;
        if peer(&mut self.peers, source).unexpected[index].sequence != sequence {
            return Err(Hitch::Impossible);
        }
        self.unqueue(request, pattern);
        self.match_unexpected(request, source, index);
        Ok(())
    }
}
