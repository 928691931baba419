//! The rank's part in a [`Recollection`].

use super::HostedRank;
use crate::machine::{Context, Recollection, World};
use std::ops::Range;

impl HostedRank {
    pub fn recollect(&mut self, cx: &mut Context<impl World>) -> Recollection {
        self.incoming.follow_inlets(cx);
        let end = self.receipt_replicator.end();
        let base = end - self.receipt_replicator.uncovered();
        let receipts = self.receipts(base..end).expect("those are not covered");
        Recollection { base, receipts, received: self.incoming.received() }
    }

    pub fn receipts(&self, range: Range<u64>) -> Option<Vec<u8>> {
        self.receipt_replicator.read(range)
    }
}
