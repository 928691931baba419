//! Matching: turns the streams from other ranks into messages, and pairs them with receives.
//!
//! While the rank runs live, a message takes the first receive that accepts it, and each match that
//! was not forecast makes a receipt. After a restart nothing is matched except as [`replay`] does it.

mod arriving;
mod destinations;
mod one_sided;
mod reach;
mod replay;

pub use destinations::Fates;
pub use replay::Hitch;

use super::envelope::Envelope;
use super::requests::{Expected, Requests, State};
use super::{Buffer, Pattern, Request, Status};
use crate::{Mark, ORIGIN, Rank};
use arriving::{AT_HEADER, Cursor};
use reach::Reach;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// What an unexpected message costs beyond its payload, so that empty ones count too.
const OVERHEAD: usize = size_of::<Unexpected>();

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Unexpected {
    sequence: u64,
    /// A wildcard takes the earliest arrival.
    arrival: i64,
    envelope: Envelope,
    /// Empty if replay has found the receive that is `destined` for it, and has put the bytes in that buffer.
    payload: Vec<u8>,
    destined: Option<Request>,
    /// Replay has found that no posted receive with a lower number accepts it.
    refused_before: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Peer {
    taken: Mark,
    cursor: Cursor,
    next_arriving: u64,
    next_leaving: u64,
    sent_digest: u64,
    /// Receives that name this peer, in the order of posting.
    posted: VecDeque<Request>,
    unexpected: VecDeque<Unexpected>,
    /// Synchronous sends to this peer, by sequence number.
    unacknowledged: VecDeque<(u64, Request)>,
    /// Acknowledgements of sends that replay has not reached yet, each with the number of the message that follows it.
    early: BTreeMap<u64, u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Mailbox<B> {
    peers: Vec<Option<Box<Peer>>>,
    /// Receives from any source, in the order of posting.
    wildcards: VecDeque<Request>,
    /// Those of either kind that an unexpected message may be for, likewise.
    deferred: VecDeque<Request>,
    /// The sources whose long payloads may be going straight into their receives.
    filling: Vec<Rank>,
    /// The source of each unexpected message and what it is matched by, in the order of arrival.
    by_arrival: BTreeMap<i64, (Rank, u64, i32)>,
    /// The sequence numbers of those that are one-sided and whole, by source. No list is empty.
    one_sided: BTreeMap<Rank, VecDeque<u64>>,
    pub next_receive: u64,
    arrivals: i64,
    pub requests: Requests<B>,
    pub reach: Reach,
    live: bool,
    /// In replay: for some sources, a message from which on no predecessor can have had any.
    first_new: BTreeMap<Rank, u64>,
    pub fates: Fates,
    /// The sources that replay has chosen for posted wildcards, by their numbers.
    pinned: BTreeMap<u64, Rank>,
    /// The destined messages whose bytes are still kept out of their buffers, by source and sequence number.
    kept_back: BTreeSet<(Rank, u64)>,
    kept_back_bytes: usize,
    pub unexpected_bytes: usize,
    /// What replay may spend on second copies of messages whose receives are posted.
    most_copied: usize,
    pub deliveries: u64,
    /// For the engine to record, and to learn from.
    pub matches: Vec<Match>,
    /// Synchronous sends that have been matched here, and not yet acknowledged.
    pub owed: Vec<(Rank, u64)>,
    /// The source of the latest unexpected message that found its receive.
    pub drawn_from: Option<Rank>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Match {
    pub receive: u64,
    pub source: Rank,
    pub sequence: u64,
    /// Its receive's number among the wildcards, if it is one.
    pub wildcard: Option<u64>,
    pub expected: Option<Expected>,
    /// Whether that forecast is its receipt.
    pub is_foreseen: bool,
    pub is_replayed: bool,
    pub is_synchronous: bool,
}

impl<B: Buffer> Mailbox<B> {
    pub fn new(ranks: u32, slack: u64, most_copied: usize) -> Self {
        Mailbox {
            peers: vec![None; ranks as usize],
            wildcards: VecDeque::new(),
            deferred: VecDeque::new(),
            by_arrival: BTreeMap::new(),
            one_sided: BTreeMap::new(),
            next_receive: ORIGIN,
            arrivals: 0,
            requests: Requests::new(),
            reach: Reach::new(slack),
            live: true,
            first_new: BTreeMap::new(),
            fates: Fates::default(),
            pinned: BTreeMap::new(),
            kept_back: BTreeSet::new(),
            kept_back_bytes: 0,
            unexpected_bytes: 0,
            most_copied,
            deliveries: 0,
            matches: Vec::new(),
            owed: Vec::new(),
            drawn_from: None,
            filling: Vec::new(),
        }
    }

    /// How much of each stream is now part of this rank's memory, matched or not.
    pub fn taken(&self) -> Vec<(Rank, Mark)> {
        (0..)
            .zip(&self.peers)
            .filter_map(|(rank, peer)| Some((rank, peer.as_ref()?.taken)))
            .filter(|&(_, mark)| mark != Mark::START)
            .collect()
    }

    /// Numbers a message to `to`. A synchronous one gets a request that awaits its acknowledgement.
    pub fn number_send(&mut self, to: Rank, synchronous: bool) -> Option<Request> {
        let peer = peer(&mut self.peers, to);
        let sequence = peer.next_leaving;
        peer.next_leaving += 1;
        synchronous.then(|| self.await_acknowledgement(to, sequence))
    }

    #[cold]
    fn await_acknowledgement(&mut self, to: Rank, sequence: u64) -> Request {
        let (peer, request) = (peer(&mut self.peers, to), self.requests.insert(State::Unacknowledged(to)));
        if let Some(next) = peer.early.remove(&sequence) {
            self.requests.complete(request, Status::default(), None, Some((to, next)));
        } else {
            peer.unacknowledged.push_back((sequence, request));
        }
        request
    }

    /// The digest of all that has been appended for `to`.
    #[inline]
    pub fn sent_digest(&mut self, to: Rank) -> &mut u64 {
        &mut peer(&mut self.peers, to).sent_digest
    }

    /// Even a message that is here already is not matched yet. Programs post their receives and then
    /// send, and those sends would be held for its receipt.
    pub fn post(&mut self, pattern: Pattern, index: u64, expected: Option<Expected>, buffer: B) -> Request {
        let number = self.next_receive;
        let request = self.requests.insert(State::Posted { number, index, pattern, expected, buffer });
        self.next_receive += 1;
        self.reach.note_posted();
        self.queue(pattern).push_back(request);
        if self.live && !self.by_arrival.is_empty() && self.find(pattern).is_some() {
            self.deferred.push_back(request);
        } else if !self.live {
            self.redirect_arriving(request, number, pattern);
        }
        request
    }

    /// Whether any match has been put off, or has yet to be recorded.
    #[inline]
    pub fn has_matches_due(&self) -> bool {
        !self.deferred.is_empty() || !self.matches.is_empty() || self.drawn_from.is_some()
    }

    /// Makes the matches that were put off. Must come before anything is taken in, or looked at.
    pub fn match_deferred(&mut self) {
        while let Some(request) = self.deferred.pop_front() {
            let (number, pattern) = self.requests.posted(request).expect("only this loop matches it");
            let source = pattern.source.or_else(|| self.pinned.get(&number).copied());
            if let Some((source, index)) = self.find(Pattern { source, ..pattern }) {
                self.unqueue(request, pattern);
                self.match_unexpected(request, source, index);
            }
        }
    }

    /// Cancels a receive, unless it has been matched. Returns its pattern, and its number among its kind.
    pub fn cancel(&mut self, request: Request) -> Option<(Pattern, u64)> {
        let State::Posted { pattern, index, .. } = *self.requests.get(request) else { return None };
        self.unqueue(request, pattern);
        self.requests.complete(request, Status { cancelled: true, ..Status::default() }, None, None);
        Some((pattern, index))
    }

    /// The source and sequence number of the message that a receive would match now.
    pub fn probe(&mut self, pattern: Pattern) -> Option<(Rank, u64)> {
        let (source, index) = self.find(pattern)?;
        Some((source, peer(&mut self.peers, source).unexpected[index].sequence))
    }

    /// Describes a probed message, once it is here.
    pub fn probed(&mut self, source: Rank, sequence: u64) -> Option<Status> {
        let unexpected = &mut peer(&mut self.peers, source).unexpected;
        let index = unexpected.binary_search_by_key(&sequence, |message| message.sequence).ok()?;
        if !self.live {
            // Programs expect a wildcard receive to get what a wildcard probe has just seen, even
            // if replay ends in between and messages have arrived in another order this time.
            // The engine sees to that only for the latest probe, and not for a probe that is repeated.
            self.arrivals += 1;
            let earlier = std::mem::replace(&mut unexpected[index].arrival, -self.arrivals);
            let listed = self.by_arrival.remove(&earlier).expect("an unexpected message is listed");
            self.by_arrival.insert(-self.arrivals, listed);
        }
        Some(status(source, unexpected[index].envelope))
    }

    /// Whether something that the program has asked for needs more of this source's stream.
    pub fn awaits(&self, source: Rank) -> bool {
        let Some(peer) = &self.peers[source as usize] else { return true };
        matches!(peer.cursor, Cursor::Payload { receive: Some(_), .. })
            || !peer.unacknowledged.is_empty()
            || self.live && !(peer.posted.is_empty() && self.wildcards.is_empty())
    }

    /// The source of a receive's message and where that ends in its stream, while it is arriving.
    pub fn arriving(&self, request: Request) -> Option<(Rank, u64)> {
        let source = self.requests.peer(request)?;
        let peer = self.peers[source as usize].as_ref()?;
        let Cursor::Payload { receive, filled, len, .. } = peer.cursor else { return None };
        (receive == Some(request)).then(|| (source, peer.taken.position.saturating_add(len - filled)))
    }

    pub fn ranks(&self) -> Rank {
        self.peers.len() as Rank
    }

    pub fn taken_from(&self, source: Rank) -> u64 {
        self.peers[source as usize].as_ref().map_or(ORIGIN, |peer| peer.taken.position)
    }

    fn has_arrived(&self, source: Rank, sequence: u64) -> bool {
        self.peers[source as usize].as_ref().is_some_and(|peer| sequence < peer.next_arriving)
    }

    fn finish_receive(&mut self, request: Request) {
        let State::Filling { status, sequence, buffer } = self.requests.take(request) else { unreachable!() };
        self.requests.complete(request, status, Some(buffer), Some((status.source, sequence)));
    }

    fn match_unexpected(&mut self, request: Request, source: Rank, index: usize) {
        let peer = peer(&mut self.peers, source);
        let message = peer.unexpected.remove(index).expect("the caller found it");
        let whole = message.sequence + 1 < peer.next_arriving || matches!(peer.cursor, Cursor::Header { .. });
        if !whole && let Cursor::Payload { receive, .. } = &mut peer.cursor {
            *receive = Some(request);
        }
        self.by_arrival.remove(&message.arrival);
        self.unexpected_bytes -= OVERHEAD + message.payload.len();
        if message.destined.is_some() && self.kept_back.remove(&(source, message.sequence)) {
            self.kept_back_bytes -= message.payload.len();
        }
        self.drawn_from = Some(source);
        self.bind(request, source, message.sequence, message.envelope, &message.payload, whole);
    }

    /// The one place where a message and a receive are paired.
    #[inline(always)]
    fn bind(
        &mut self,
        request: Request,
        source: Rank,
        sequence: u64,
        envelope: Envelope,
        so_far: &[u8],
        is_whole: bool,
    ) {
        let State::Posted { number, index, pattern, expected, mut buffer } = self.requests.take(request)
        else {
            unreachable!()
        };
        if !so_far.is_empty() {
            buffer.write(0, so_far);
        }
        let status = status(source, envelope);
        if is_whole {
            self.requests.complete(request, status, Some(buffer), Some((source, sequence)));
        } else {
            *self.requests.get_mut(request) = State::Filling { status, sequence, buffer };
        }
        self.deliveries += 1;
        // The order of acknowledgements comes from that of their deliveries' receipts.
        let is_foreseen = !envelope.synchronous
            && expected.is_some_and(|it| it.source == source)
            && (!self.live || self.reach.includes(source, sequence));
        self.matches.push(Match {
            receive: number,
            source,
            sequence,
            wildcard: pattern.source.is_none().then_some(index),
            expected,
            is_foreseen,
            is_replayed: !self.live,
            is_synchronous: envelope.synchronous,
        });
        if envelope.synchronous {
            self.owed.push((source, sequence));
        }
    }

    /// The earliest unexpected message that `pattern` accepts, as its source and its place there.
    fn find(&self, pattern: Pattern) -> Option<(Rank, usize)> {
        let first = |source: Rank| {
            let unexpected = &self.peers[source as usize].as_ref()?.unexpected;
            let index = unexpected.iter().position(|message| accepts(pattern, message.envelope))?;
            Some((unexpected[index].arrival, source, index))
        };
        let (_, source, index) = match pattern.source {
            Some(source) => first(source),
            // A probe in replay may have put a message ahead of one that its source sent earlier.
            None => self
                .by_arrival
                .iter()
                .filter(|&(_, &(_, context, tag))| pattern.accepts(context, tag))
                .find_map(|(&arrival, &(source, ..))| first(source).filter(|first| first.0 == arrival)),
        }?;
        Some((source, index))
    }

    /// Those of these posted receives that accept such a message, with their numbers and patterns.
    #[inline]
    fn accepting<'a>(
        &self,
        queue: impl Iterator<Item = &'a Request>,
        envelope: Envelope,
    ) -> impl Iterator<Item = (u64, Request, Pattern)> {
        queue.filter_map(move |&request| {
            let (number, pattern) = self.requests.posted(request)?;
            accepts(pattern, envelope).then_some((number, request, pattern))
        })
    }

    #[inline(always)]
    fn queue(&mut self, pattern: Pattern) -> &mut VecDeque<Request> {
        match pattern.source {
            Some(source) => &mut peer(&mut self.peers, source).posted,
            None => &mut self.wildcards,
        }
    }

    fn unqueue(&mut self, request: Request, pattern: Pattern) {
        let queue = self.queue(pattern);
        if queue.pop_front_if(|first| *first == request).is_none() {
            let index =
                queue.iter().position(|&queued| queued == request).expect("a posted receive is queued");
            queue.remove(index);
        }
    }
}

#[inline]
fn peer(peers: &mut [Option<Box<Peer>>], rank: Rank) -> &mut Peer {
    peers[rank as usize].get_or_insert_with(new_peer)
}

#[cold]
fn new_peer() -> Box<Peer> {
    Box::new(Peer {
        taken: Mark::START,
        cursor: AT_HEADER,
        next_arriving: ORIGIN,
        next_leaving: ORIGIN,
        sent_digest: Mark::START.digest,
        posted: VecDeque::new(),
        unexpected: VecDeque::new(),
        unacknowledged: VecDeque::new(),
        early: BTreeMap::new(),
    })
}

#[inline]
fn accepts(pattern: Pattern, envelope: Envelope) -> bool {
    pattern.accepts(envelope.context, envelope.tag)
}

#[inline]
fn status(source: Rank, envelope: Envelope) -> Status {
    Status { source, tag: envelope.tag, len: envelope.len, cancelled: false }
}
