//! Handing the rank between the processes that share its link.

use super::RankEnd;
use std::sync::atomic::Ordering::Acquire;

impl RankEnd {
    /// The outbox can have only one writer. So a process that may not be the one to call `MPI_Init` tells the daemon nothing.
    pub fn set_muted(&mut self, is_muted: bool) {
        self.is_muted = is_muted;
    }

    pub fn is_muted(&self) -> bool {
        self.is_muted
    }

    /// Goes on from where any other process has left the outbox. Returns the latest miss that the daemon has been told of.
    pub fn take_over(&mut self) -> u64 {
        self.is_muted = false;
        self.outbox.resume();
        // That process's last receipts come before this one's first record.
        let counters = &self.mapping.header().counters;
        if counters.receipts() != Default::default() {
            self.counters.set_receipts(counters, counters.receipts());
        }
        self.carrying.take_over();
        self.header().from_rank.missed.load(Acquire)
    }
}
