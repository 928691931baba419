//! A ring of bytes for receipts that come too often to have a record each, such as readings of clocks.
//!
//! Output may depend on a reading as soon as the program has it, so each must be where the daemon can find it. A record in the outbox
//! would cost the daemon more than the reading cost the rank. So the rank writes them end to end here, and a [counter](crate::tally)
//! gives their length, their checksum and their place among the records. The daemon does not decode them.

use crate::layout::{Mapping, RECEIPT_RING};
use crate::ring::Corrupt;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

/// All the bytes that have gone through the ring. The count wraps.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Total {
    pub len: u32,
    pub checksum: u32,
}

impl Total {
    #[inline]
    fn with(self, bytes: &[u8]) -> Total {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.checksum);
        hasher.update(bytes);
        Total { len: self.len.wrapping_add(bytes.len() as u32), checksum: hasher.finalize() }
    }
}

/// How many bytes the daemon has yet to take.
#[inline]
pub fn unread(mapping: &Mapping, written: Total) -> usize {
    written.len.wrapping_sub(mapping.header().from_daemon.receipts_taken.load(Acquire)) as usize
}

/// There must be room. The caller then publishes the new total.
#[inline]
pub fn write(mapping: &Mapping, written: Total, bytes: &[u8]) -> Total {
    let ring = mapping.receipt_ring();
    (written.len as usize..).zip(bytes).for_each(|(at, &byte)| ring[at % RECEIPT_RING].store(byte, Relaxed));
    written.with(bytes)
}

/// The receipts from `taken` to `written`. It is the copy that is checked, which the rank cannot change.
pub fn take(mapping: &Mapping, taken: &mut Total, written: Total) -> Result<Vec<u8>, Corrupt> {
    let (wrapped, first) = mapping.receipt_ring().split_at(taken.len as usize % RECEIPT_RING);
    let unread = first.iter().chain(wrapped).take(written.len.wrapping_sub(taken.len) as usize);
    let bytes = Vec::from_iter(unread.map(|byte| byte.load(Relaxed)));
    *taken = taken.with(&bytes);
    mapping.header().from_daemon.receipts_taken.store(taken.len, Release);
    if *taken == written { Ok(bytes) } else { Err(Corrupt) }
}
