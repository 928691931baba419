//! Cuts a stream into messages, and takes each payload to its receive or keeps it as unexpected.

use super::{Mailbox, OVERHEAD, Unexpected, peer};
use crate::Rank;
use crate::ids::crc;
use crate::rank::envelope::{self, Header, TRAILER};
use crate::rank::requests::State;
use crate::rank::{Arrival, Buffer, ONE_SIDED, Port, Request, Stall, Status};
use std::collections::VecDeque;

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
    #[inline(always)]
    pub fn ingest(&mut self, Arrival { source, mut bytes, end, is_digested }: Arrival) -> Result<(), Stall> {
        let taken = &mut peer(&mut self.peers, source).taken;
        assert_eq!(taken.position + bytes.len() as u64, end.position, "the stream from {source} has a gap");
        let (mut digest, mut undigested) = (taken.digest, bytes);
        (taken.position, taken.digest) = (end.position, end.digest);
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
        let peer = peer(&mut self.peers, source);
        if let Cursor::Payload { receive: Some(request), filled, len, .. } = &mut peer.cursor
            && *len - *filled > LEAST_IN_PLACE
            && let State::Filling { buffer, .. } = self.requests.get_mut(*request)
            && let Some(room) = buffer.room()
            && let end = room.len().min(*len as usize - TRAILER)
            && let Some(room) = room.get_mut(*filled as usize..end)
            && let Some(taken) = port.take_into(source, room)
        {
            *filled += taken.position - std::mem::replace(&mut peer.taken, taken).position;
        }
    }

    fn arrive(&mut self, source: Rank, header: &[u8; envelope::SIZE]) -> Result<(), Stall> {
        let peer = peer(&mut self.peers, source);
        let envelope = match Header::decode(header).ok_or(Stall::Damaged(source))? {
            Header::Message(envelope) => envelope,
            Header::Acknowledgement(sequence) => {
                self.acknowledged(source, sequence);
                return Ok(());
            }
        };
        let sequence = peer.next_arriving;
        peer.next_arriving += 1;
        let posted = &self.peers[source as usize].as_ref().expect("it has sent this").posted;
        let first = |queue: &VecDeque<Request>| self.accepting(queue.iter(), envelope).next();
        let candidates = if self.live { [first(posted), first(&self.wildcards)] } else { [None; 2] };
        let destined = if self.live { None } else { self.destine(source, envelope) };
        let peer = super::peer(&mut self.peers, source);
        let chosen = candidates.into_iter().flatten().min_by_key(|&(number, ..)| number);
        let receive = chosen.map(|(_, request, _)| request);
        peer.cursor = Cursor::Payload { receive, filled: 0, len: envelope.len + TRAILER as u64, trailer: 0 };
        if let Some((_, request, pattern)) = chosen {
            self.unqueue(request, pattern);
            self.bind(request, source, sequence, envelope, &[]);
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

fn split_off<'a>(bytes: &mut &'a [u8], most: u64) -> &'a [u8] {
    let (part, rest) = bytes.split_at(most.min(bytes.len() as u64) as usize);
    *bytes = rest;
    part
}
