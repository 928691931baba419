//! Finds the receive for a message that arrives in replay, so that its bytes need no second copy.
//!
//! The match itself is [repeated](super::replay) only when it is needed. Until then the message is *destined* for that receive, whose
//! buffer may get its bytes. That cannot be taken back, so it is done only where the receipts and MPI's rules of order leave no choice.
//! A wildcard that has no receipt may be given any source that its forecast allows, and then keeps that on new ground too.
//!
//! It is also done only where the copies would be too large. Survivors send far ahead, so the bytes may come before the send that
//! asks for them. MPI allows the buffer to get them then, but a program may still be reading it. So they are *kept back*, and count
//! towards their source's throttle, until the rank waits for more of that stream. A predecessor that ended this wait had them too.

use super::{Cursor, Mailbox, Unexpected, peer};
use crate::Rank;
use crate::forecast::{Forecast, Outcomes};
use crate::rank::envelope::Envelope;
use crate::rank::requests::State;
use crate::rank::{Buffer, Pattern, Request};
use crate::receipt::{Outcome, Receipt};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Throttles keep what is kept back below this many times the limit on copies, unless they yield to a full log or a synchronous send.
const MOST_KEPT_BACK: usize = 4;

/// What the receipts that are to be replayed say of receives, by their numbers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Fates {
    /// The sources of deliveries, in the order of their receives once replay has started.
    sources: Vec<(u64, Rank)>,
    cancelled: BTreeSet<u64>,
    /// The first wildcard of each forecast that has yet to be adopted, with how many begin there.
    unadopted: BTreeMap<u64, usize>,
}

impl Fates {
    pub fn foresee(&mut self, receipt: &Receipt) {
        match *receipt {
            Receipt::Delivery { source, receive, .. } => self.sources.push((receive, source)),
            Receipt::Decided { outcome: Outcome::Cancelled { receive }, .. } => {
                _ = self.cancelled.insert(receive)
            }
            Receipt::Forecast(Forecast { first, outcomes: Outcomes::Wildcards { .. } }) => {
                *self.unadopted.entry(first).or_default() += 1;
            }
            _ => {}
        }
    }

    pub(super) fn sorted(mut self) -> Fates {
        self.sources.sort_unstable();
        self
    }

    pub fn note_adopted(&mut self, forecast: &Forecast) {
        if let Outcomes::Wildcards { .. } = forecast.outcomes
            && let Some(count @ 2..) = self.unadopted.remove(&forecast.first)
        {
            self.unadopted.insert(forecast.first, count - 1);
        }
    }

    fn source(&self, receive: u64) -> Option<Rank> {
        Some(self.sources[self.sources.binary_search_by_key(&receive, |it| it.0).ok()?].1)
    }
}

impl<B: Buffer> Mailbox<B> {
    /// The receive that is left for the next message of this source, whenever replay comes to match them.
    pub(super) fn destine(&mut self, source: Rank, envelope: Envelope) -> Option<Request> {
        let mut wildcards = Vec::new();
        let request = self.destination(source, envelope, &mut wildcards)?;
        self.pinned.extend(wildcards.into_iter().map(|number| (number, source)));
        Some(request)
    }

    /// That holds if all the `wildcards` that it lists take messages of this source.
    fn destination(&self, source: Rank, envelope: Envelope, wildcards: &mut Vec<u64>) -> Option<Request> {
        let peer = self.peers[source as usize].as_ref()?;
        let posted = peer.posted.len() + self.wildcards.len();
        if envelope.len.saturating_mul(self.reach.most_open()) <= self.most_copied as u64 {
            return None;
        }
        // The search must not cost much more than the copy that it saves.
        if posted == 0 || envelope.len < (posted + peer.unexpected.len()) as u64 {
            return None;
        }
        let is_alike =
            |it: &&Unexpected| (it.envelope.context, it.envelope.tag) == (envelope.context, envelope.tag);
        // No receive up to that of the last message is left for one like it.
        let last = peer.unexpected.back().filter(is_alike).and_then(|it| self.requests.posted(it.destined?));
        let last = last.filter(|(_, pattern)| pattern.tag.is_some()).map(|(number, _)| number);
        let mut alike =
            peer.unexpected.iter().take(if last.is_some() { 0 } else { usize::MAX }).filter(is_alike);
        let is_taken = |&request: &Request| self.requests.posted(request).map(|it| it.0) <= last;
        let mut queues = [&peer.posted, &self.wildcards].map(|queue: &VecDeque<Request>| {
            self.accepting(queue.range(queue.partition_point(is_taken)..), envelope).peekable()
        });
        let in_order = std::iter::from_fn(|| {
            let firsts = queues.iter_mut().filter_map(|queue| Some((queue.peek()?.0, queue)));
            firsts.min_by_key(|&(number, _)| number)?.1.next()
        });
        let candidates = in_order.filter(|(number, ..)| {
            !self.fates.cancelled.contains(number)
                && self.settled_source(*number).is_none_or(|it| it == source)
        });
        for (earlier, (number, request, pattern)) in candidates.enumerate() {
            if pattern.source.is_none() && self.settled_source(number).is_none() {
                self.may_pin(request, source).then(|| wildcards.push(number))?;
            }
            // Each earlier receive takes one that is alike. One for any tag might take whatever else is here.
            if pattern.tag.is_none() && (last.is_some() || peer.unexpected.len() > earlier) {
                break;
            } else if alike.next().is_none() {
                return Some(request);
            }
        }
        None
    }

    fn settled_source(&self, receive: u64) -> Option<Rank> {
        self.fates.source(receive).or_else(|| self.pinned.get(&receive).copied())
    }

    fn may_pin(&self, wildcard: Request, source: Rank) -> bool {
        let State::Posted { index, expected, .. } = *self.requests.get(wildcard) else { return false };
        // The program may expect it to get a message that has been probed.
        let has_probed = self.by_arrival.first_key_value().is_some_and(|(&arrival, _)| arrival < 0);
        self.fates.unadopted.range(..=index).next().is_none()
            && expected.is_none_or(|it| it.source == source)
            && !has_probed
    }

    /// Survivors send far ahead, so a message may have begun to arrive before its receive is posted again.
    pub(super) fn redirect_arriving(&mut self, request: Request, number: u64, pattern: Pattern) {
        let likely = || Some(self.requests.expected(request)?.source).filter(|&it| it < self.ranks());
        let latest = || self.by_arrival.last_key_value().map(|(_, &(source, ..))| source);
        let Some(source) =
            pattern.source.or_else(|| self.fates.source(number)).or_else(likely).or_else(latest)
        else {
            return;
        };
        let sender = peer(&mut self.peers, source);
        let is_arriving = matches!(sender.cursor, Cursor::Payload { receive: None, .. });
        let Some(mut message) = sender.unexpected.pop_back_if(|it| is_arriving && it.destined.is_none())
        else {
            return;
        };
        message.destined = self.destine(source, message.envelope);
        if message.destined.is_some() {
            self.kept_back.insert((source, message.sequence));
            self.kept_back_bytes += message.payload.len();
        }
        peer(&mut self.peers, source).unexpected.push_back(message);
    }

    /// Puts what is kept back of this source's messages in their buffers, where the rest of them then goes too.
    pub fn fill_destinations(&mut self, source: Rank) {
        for (_, sequence) in self.kept_back.extract_if((source, 0)..=(source, u64::MAX), |_| true) {
            let unexpected = &mut peer(&mut self.peers, source).unexpected;
            let place = unexpected.binary_search_by_key(&sequence, |message| message.sequence);
            let message = &mut unexpected[place.expect("what is kept back has no match yet")];
            let Some(State::Posted { buffer, .. }) = message.destined.map(|it| self.requests.get_mut(it))
            else {
                unreachable!("a destined receive takes no other message")
            };
            let payload = std::mem::take(&mut message.payload);
            buffer.write(0, &payload);
            self.unexpected_bytes -= payload.len();
            self.kept_back_bytes -= payload.len();
        }
    }

    /// Beyond this, a program that keeps MPI's rules might run out of memory for the sake of one that does not.
    #[inline]
    pub fn keeps_too_much_back(&self) -> bool {
        self.kept_back_bytes / MOST_KEPT_BACK > self.most_copied
    }
}
