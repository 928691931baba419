//! Writes a message into the sender log. Each byte is read once, and the digest is of the log's copy.

use super::envelope::{self, Header};
use super::{Payload, Port, Request};
use crate::Rank;
use regrow_crc::{LONG_COPY, copy_and_crc, crc, crc_of_word};

/// A message on its way into the sender log.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PendingSend {
    pub(super) to: Rank,
    header: [u8; envelope::SIZE],
    /// Known once the payload has been appended.
    trailer: Option<[u8; envelope::TRAILER]>,
    len: usize,
    appended: usize,
    /// Completes when a synchronous send has been matched.
    pub request: Option<Request>,
}

impl PendingSend {
    #[inline]
    pub(super) fn new(to: Rank, header: Header, request: Option<Request>) -> PendingSend {
        let len = match header {
            Header::Message(envelope) => envelope::SIZE + envelope.len as usize + envelope::TRAILER,
            Header::Acknowledgement(_) => envelope::SIZE,
        };
        PendingSend { to, header: header.encode(), trailer: None, len, appended: 0, request }
    }

    /// Appends what there is room for, and says whether that was all. `digest` is the stream's.
    #[inline]
    pub(super) fn append(
        &mut self,
        port: &mut impl Port,
        payload: &(impl Payload + ?Sized),
        digest: &mut u64,
    ) -> bool {
        port.append(self.to, self.len - self.appended, |room| {
            *digest = match room.len() == self.len && (envelope::SIZE + 1..LONG_COPY).contains(&self.len) {
                true => self.fill_whole(room, payload, *digest),
                false => self.fill_part(room, payload, *digest),
            };
            *digest as u32
        });
        self.appended == self.len
    }

    #[inline(always)]
    fn fill_whole(&mut self, room: &mut [u8], payload: &(impl Payload + ?Sized), digest: u64) -> u64 {
        self.appended = self.len;
        let (body, trailer) = room.split_last_chunk_mut().expect("a message has a trailer");
        let (header, rest) = body.split_first_chunk_mut().expect("and a header");
        *header = self.header;
        payload.read(0, rest);
        let digest = crc(digest, body);
        *trailer = envelope::trailer(digest);
        crc_of_word(digest, u64::from_le_bytes(*trailer))
    }

    #[inline(never)]
    fn fill_part(&mut self, room: &mut [u8], payload: &(impl Payload + ?Sized), mut digest: u64) -> u64 {
        let (at, trailer_at) = (self.appended, envelope::SIZE + payload.size());
        self.appended += room.len();
        let (body, end) = room.split_at_mut(room.len().min(trailer_at.saturating_sub(at)));
        let header = &self.header[at.min(envelope::SIZE)..self.appended.min(envelope::SIZE)];
        let (start, rest) = body.split_at_mut(header.len());
        if !header.is_empty() {
            digest = copy_and_crc(digest, header, start);
        }
        let offset = at.saturating_sub(envelope::SIZE);
        match payload.as_run() {
            _ if rest.is_empty() => {}
            Some(run) => digest = copy_and_crc(digest, &run[offset..][..rest.len()], rest),
            None => {
                payload.read(offset, rest);
                digest = crc(digest, rest);
            }
        }
        if !end.is_empty() {
            let trailer = self.trailer.get_or_insert_with(|| envelope::trailer(digest));
            let part = &trailer[at.saturating_sub(trailer_at)..][..end.len()];
            end.copy_from_slice(part);
            digest = crc(digest, part);
        }
        digest
    }
}
