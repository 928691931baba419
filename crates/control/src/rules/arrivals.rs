//! `MPI_Init` returns only once every rank has got there, and no script can run again.

use super::Ledger;
use regrow_protocol::Rank;
use std::sync::Arc;

impl Ledger {
    /// Call at the start. Every rank of an archive has arrived.
    pub(super) fn await_ranks(&mut self) {
        if self.protected && !self.roster.archives.is_resumed {
            self.absent = Arc::new((0..self.roster.ranks.len() as Rank).collect());
            Arc::make_mut(&mut self.roster).awaits_ranks = true;
        }
    }

    pub(super) fn note_arrivals(&mut self, ranks: &[Rank]) {
        let absent = Arc::make_mut(&mut self.absent);
        ranks.iter().for_each(|rank| _ = absent.remove(rank));
        if absent.is_empty() {
            self.revise().awaits_ranks = false;
        }
    }
}
