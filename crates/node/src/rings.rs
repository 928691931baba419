//! Lets the protocol reach the rings in which the ranks keep carried receipts, and the asks that they answer.

use crate::daemon_state::DaemonIo;
use regrow_protocol::machine::{Assurance, RingState, Rings, Stretch};
use regrow_protocol::roster::Roster;
use regrow_protocol::{IncarnationId, Rank};
use std::ops::Range;

impl Rings for DaemonIo<'_> {
    fn ring(&mut self, rank: Rank) -> RingState {
        self.rank_process(rank).map(|process| process.link.ring.state()).unwrap_or_default()
    }

    fn read_ring(&mut self, rank: Rank, range: Range<u64>, mut each: impl FnMut(Stretch)) {
        let Some(process) = self.rank_process(rank) else { return };
        process.link.ring.read(range, |entry| each(entry.into()));
    }

    fn read_unsafe(&mut self, rank: Rank, range: Range<u64>, mut each: impl FnMut(Stretch)) {
        let Some(process) = self.rank_process(rank) else { return };
        process.link.ring.read_unsafe(range, |entry| each(entry.into()));
    }

    fn is_ring_damaged(&mut self, rank: Rank) -> bool {
        self.rank_process(rank).is_none_or(|process| process.link.ring.is_damaged())
    }

    fn seal_ring(&mut self, rank: Rank, roster: &Roster) {
        if let Some(process) = self.rank_process(rank) {
            process.link.ring.seal(roster.has_replaced(process.incarnation_id));
        }
    }

    fn assure(&mut self, rank: Rank, assurance: Assurance) {
        if let Some(process) = self.rank_process(rank) {
            process.link.ring.assure(assurance);
        }
    }

    fn logged(&mut self) -> Range<u64> {
        self.state.answering.held()
    }

    fn free_logged(&mut self, end: u64) {
        self.state.answering.free(end);
    }

    fn seal_logged(&mut self, roster: &Roster, mut each: impl FnMut(IncarnationId, Stretch)) {
        self.state.answering.review(|asker| !roster.has_replaced(asker), &mut self.state.rank_processes);
        self.state.answering.entries().for_each(|(asker, entry)| each(asker, entry.into()));
    }
}
