//! Copies the receipts that the rank's own machine has.

use super::ReceiptReplicator;
use std::ops::Range;

impl ReceiptReplicator {
    /// `None` if a durable checkpoint covers any of them.
    pub fn read(&self, range: Range<u64>) -> Option<Vec<u8>> {
        let (buffer, mut receipts) = (&self.receipt_buffer, Vec::new());
        (buffer.base() <= range.start && range.end <= buffer.end()).then_some(())?;
        while let at = range.start + receipts.len() as u64
            && at < range.end
        {
            receipts.extend_from_slice(buffer.run(at, range.end - at));
        }
        Some(receipts)
    }
}
