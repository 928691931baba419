//! Cuts a stream into messages, and takes each payload to its receive or keeps it as unexpected.

use super::{Mailbox, OVERHEAD, Peer, Unexpected, accepts, peer};
use crate::Rank;
use crate::ids::crc;
use crate::rank::envelope::{self, Envelope, Header, TRAILER};
use crate::rank::requests::State;
use crate::rank::{Arrival, Buffer, ONE_SIDED, Port, Request, Stall, Status};

/// An unexpected payload gets room for up to this much at once, rather than being copied whenever it outgrows it.
const MOST_RESERVED: u64 = 16 << 20;
/// With less of a payload to come, the next piece most likely ends beyond it.
const LEAST_IN_PLACE: u64 = 8 << 10;

/// Where in a stream the next byte belongs.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Cursor {
    Header {
        bytes: [u8; envelope::SIZE],
        filled: usize,
    },
    /// In a payload, which goes to a receive, or else to the last unexpected message. The counts include its trailer.
    Payload {
        receive: Option<Request>,
        filled: u64,
        len: u64,
        trailer: u64,
    },
}

pub(super) const AT_HEADER: Cursor = Cursor::Header { bytes: [0; envelope::SIZE], filled: 0 };

impl<B: Buffer> Mailbox<B> {
    /// Most pieces are one whole message, whose receive is posted.
    #[inline(always)]
    pub fn ingest(&mut self, arrival: Arrival) -> Result<(), Stall> {
        let Arrival { source, bytes, end, is_digested } = arrival;
        let Peer { taken, cursor, .. } = peer(&mut self.peers, source);
        assert!(taken.position + bytes.len() as u64 == end.position, "a stream has a gap");
        let before = taken.digest;
        (taken.position, taken.digest) = (end.position, end.digest);
        if is_digested
            && let Cursor::Header { filled: 0, .. } = cursor
            && let Some((envelope, payload)) = envelope::whole_message(bytes, end.digest)
            && let Some(request) = self.take_receive(source, envelope)
        {
            let sequence = peer(&mut self.peers, source).number_arrival();
            self.bind(request, source, sequence, envelope, payload, true);
            return Ok(());
        }
        self.cut(arrival, before)
    }

    /// `digest` is the stream's before this piece.
    #[inline(never)]
    fn cut(&mut self, arrival: Arrival, mut digest: u64) -> Result<(), Stall> {
        let Arrival { source, mut bytes, end, is_digested } = arrival;
        let mut undigested = bytes;
        let mut digest_before = |rest: &[u8]| {
            let len = undigested.len() - rest.len();
            let part = split_off(&mut undigested, len as u64);
            digest = if is_digested && rest.is_empty() { end.digest } else { crc(digest, part) };
            digest
        };
        while !bytes.is_empty() {
            let peer = peer(&mut self.peers, source);
            match &mut peer.cursor {
                Cursor::Header { filled: 0, .. } if let Some((header, rest)) = bytes.split_first_chunk() => {
                    bytes = rest;
                    self.arrive(source, header)?;
                }
                Cursor::Header { bytes: header, filled } => {
                    let part = split_off(&mut bytes, (envelope::SIZE - *filled) as u64);
                    header[*filled..][..part.len()].copy_from_slice(part);
                    *filled += part.len();
                    if *filled == envelope::SIZE {
                        let header = *header;
                        peer.cursor = AT_HEADER;
                        self.arrive(source, &header)?;
                    }
                }
                Cursor::Payload { receive, filled, len, trailer } => {
                    let trailer_at = *len - TRAILER as u64;
                    let part = split_off(&mut bytes, trailer_at.saturating_sub(*filled));
                    match receive.map(|request| self.requests.get_mut(request)) {
                        _ if part.is_empty() => {}
                        Some(State::Filling { buffer, .. }) => buffer.write(*filled, part),
                        Some(_) => unreachable!("a payload's receive is filling"),
                        None => {
                            let message = peer.unexpected.back_mut().expect("a payload has a message");
                            match message.destined.map(|request| self.requests.get_mut(request)) {
                                Some(State::Posted { buffer, .. })
                                    if !self.kept_back.contains(&(source, message.sequence)) =>
                                {
                                    buffer.write(*filled, part)
                                }
                                None | Some(State::Posted { .. }) => {
                                    message.payload.extend_from_slice(part);
                                    self.unexpected_bytes += part.len();
                                    self.kept_back_bytes += message.destined.map_or(0, |_| part.len());
                                }
                                Some(_) => unreachable!("a destined receive takes no other message"),
                            }
                        }
                    }
                    *filled += part.len() as u64;
                    let part = split_off(&mut bytes, *len - *filled);
                    *trailer = part.iter().fold(*trailer, |word, &byte| word >> 8 | u64::from(byte) << 56);
                    *filled += part.len() as u64;
                    if filled == len {
                        if !envelope::is_trailer(trailer.to_le_bytes(), digest_before(bytes)) {
                            return Err(Stall::Damaged(source));
                        }
                        let receive = *receive;
                        peer.cursor = AT_HEADER;
                        if let Some(request) = receive {
                            self.finish_receive(request);
                        } else if let Some(message) = peer.unexpected.back()
                            && message.envelope.context == ONE_SIDED
                        {
                            self.one_sided.entry(source).or_default().push_back(message.sequence);
                        }
                    }
                }
            }
        }
        // The next piece goes on from `end`, which would hide any damage to this one.
        if digest_before(&[]) == end.digest { Ok(()) } else { Err(Stall::Damaged(source)) }
    }

    /// Saves a copy, for as much of a payload that has its receive as the port has at hand.
    #[inline]
    pub fn fill_in_place(&mut self, source: Rank, port: &mut impl Port) {
        if self.try_in_place(source, port) && !self.filling.contains(&source) {
            self.filling.push(source);
        }
    }

    /// The same for the payloads that were left unfinished. A receiver that keeps up would otherwise never have a piece at hand.
    #[inline]
    pub fn go_on_in_place(&mut self, port: &mut impl Port) {
        if !self.filling.is_empty() {
            let mut filling = std::mem::take(&mut self.filling);
            filling.retain(|&source| self.try_in_place(source, port));
            self.filling = filling;
        }
    }

    /// Says whether there is more that could be filled so.
    #[inline]
    fn try_in_place(&mut self, source: Rank, port: &mut impl Port) -> bool {
        let peer = peer(&mut self.peers, source);
        if let Cursor::Payload { receive: Some(request), filled, len, .. } = &mut peer.cursor
            && *len - *filled > LEAST_IN_PLACE
            && let State::Filling { buffer, .. } = self.requests.get_mut(*request)
            && let Some(room) = buffer.room()
            && let end = room.len().min(*len as usize - TRAILER)
            && let Some(room) = room.get_mut(*filled as usize..end)
        {
            if let Some(taken) = port.take_into(source, room) {
                *filled += taken.position - std::mem::replace(&mut peer.taken, taken).position;
            }
            return *len - *filled > LEAST_IN_PLACE;
        }
        false
    }

    /// Takes the first receive that accepts a new message out of its queue. In replay nothing is matched as it arrives.
    #[inline(always)]
    fn take_receive(&mut self, source: Rank, envelope: Envelope) -> Option<Request> {
        let posted = &mut self.peers[source as usize].as_mut().filter(|_| self.live)?.posted;
        let is_first = |request: &mut Request| {
            self.wildcards.is_empty()
                && self.requests.posted(*request).is_some_and(|it| accepts(it.1, envelope))
        };
        posted.pop_front_if(is_first).or_else(|| self.seek_receive(source, envelope))
    }

    #[inline(never)]
    fn seek_receive(&mut self, source: Rank, envelope: Envelope) -> Option<Request> {
        let queues = [&self.peers[source as usize].as_ref()?.posted, &self.wildcards];
        let firsts = queues.into_iter().filter_map(|queue| self.accepting(queue.iter(), envelope).next());
        let (_, request, pattern) = firsts.min_by_key(|&(number, ..)| number)?;
        self.unqueue(request, pattern);
        Some(request)
    }

    fn arrive(&mut self, source: Rank, header: &[u8; envelope::SIZE]) -> Result<(), Stall> {
        let envelope = match Header::decode(header).ok_or(Stall::Damaged(source))? {
            Header::Message(envelope) => envelope,
            Header::Acknowledgement(sequence) => {
                self.acknowledged(source, sequence);
                return Ok(());
            }
        };
        let sequence = peer(&mut self.peers, source).number_arrival();
        let receive = self.take_receive(source, envelope);
        let destined = if self.live { None } else { self.destine(source, envelope) };
        let peer = peer(&mut self.peers, source);
        peer.cursor = Cursor::Payload { receive, filled: 0, len: envelope.len + TRAILER as u64, trailer: 0 };
        if let Some(request) = receive {
            self.bind(request, source, sequence, envelope, &[], false);
        } else {
            self.arrivals += 1;
            peer.unexpected.push_back(Unexpected {
                destined,
                refused_before: 0,
                sequence,
                arrival: self.arrivals,
                envelope,
                payload: Vec::with_capacity(destined.map_or(envelope.len.min(MOST_RESERVED), |_| 0) as usize),
            });
            self.unexpected_bytes += OVERHEAD;
            if destined.is_some() {
                self.kept_back.insert((source, sequence));
            }
            self.by_arrival.insert(self.arrivals, (source, envelope.context, envelope.tag));
        }
        Ok(())
    }

    fn acknowledged(&mut self, source: Rank, sequence: u64) {
        let peer = peer(&mut self.peers, source);
        match peer.unacknowledged.iter().position(|&(sent, _)| sent == sequence) {
            Some(index) => {
                let (_, request) = peer.unacknowledged.remove(index).expect("just found");
                self.requests.complete(request, Status::default(), None, Some((source, peer.next_arriving)));
            }
            None => {
                peer.early.insert(sequence, peer.next_arriving);
            }
        }
    }
}

impl Peer {
    #[inline]
    fn number_arrival(&mut self) -> u64 {
        self.next_arriving += 1;
        self.next_arriving - 1
    }
}

#[inline]
fn split_off<'a>(bytes: &mut &'a [u8], most: u64) -> &'a [u8] {
    let (part, rest) = bytes.split_at(most.min(bytes.len() as u64) as usize);
    *bytes = rest;
    part
}
