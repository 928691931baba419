//! The protection of [bare](crate::bare) bytes. They have no header to authenticate, so they never pass for a frame.

use super::{Inbox, Outbox, Protection};
use crate::Error;
use crate::socket::moved;
use regrow_cipher::{TAG, Tag};
use std::cell::RefCell;
use std::io::{IoSlice, Write};

thread_local! {
    /// One for all of a thread's connections, so that it stays in the core's cache.
    static SEALED: RefCell<Vec<u8>> = RefCell::default();
}

const CACHE_LINE: usize = 64;

impl Outbox {
    /// Writes once, and says whether that was everything.
    pub fn write_bare(&mut self, bytes: &[u8], sink: impl Write) -> Result<bool, Error> {
        let Protection::Cipher(cipher) = &mut self.protection else { return self.write_with(bytes, sink) };
        let nonce = cipher.next_nonce(bytes.len());
        let mut buffer = SEALED.take();
        buffer.resize(buffer.len().max(CACHE_LINE + bytes.len() + TAG), 0);
        let start = buffer.as_ptr().addr().wrapping_neg() % CACHE_LINE;
        let sealed = &mut buffer[start..][..bytes.len() + TAG];
        let (text, tag) = sealed.split_last_chunk_mut().expect("there is room for it");
        *tag = cipher.key.seal(nonce, &[], bytes, text);
        let outcome = self.write_with(sealed, sink);
        SEALED.set(buffer);
        outcome
    }

    fn write_with(&mut self, bytes: &[u8], mut sink: impl Write) -> Result<bool, Error> {
        let parts = [&self.buffer[self.written..], bytes].map(IoSlice::new);
        let is_empty = parts.iter().all(|part| part.is_empty());
        let count = if is_empty { 0 } else { moved(sink.write_vectored(&parts))?.unwrap_or(0) };
        let of_queued = count.min(self.queued());
        self.buffer.drain(..std::mem::take(&mut self.written) + of_queued);
        self.buffer.extend_from_slice(&bytes[count - of_queued..]);
        Ok(self.buffer.is_empty())
    }
}

impl Inbox {
    pub fn open_bare(&mut self, bytes: &mut [u8], tag: &Tag) -> Result<(), Error> {
        let Protection::Cipher(cipher) = &mut self.protection else { return Ok(()) };
        let nonce = cipher.next_nonce(bytes.len());
        cipher.key.open_in_place(nonce, &[], bytes, tag).map_err(|_| Error::Damaged)
    }
}
