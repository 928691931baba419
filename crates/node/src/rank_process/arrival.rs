//! Holds each rank in `MPI_Init` until all have got there, and no script can run again. Consensus counts them.

use super::{Phase, RankProcess};
use regrow_protocol::Rank;
use regrow_protocol::roster::{Proposal, Roster};
use std::collections::BTreeMap;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Arrival {
    Awaited,
    Reported,
    Over,
}

/// Call in each round. A machine reports all its ranks at once.
pub fn follow(processes: &mut BTreeMap<Rank, RankProcess>, roster: &Roster) -> Option<Proposal> {
    if !roster.awaits_ranks {
        for process in processes.values_mut().filter(|it| it.arrival != Arrival::Over) {
            process.board.set_awaits_other_ranks(false);
            process.arrival = Arrival::Over;
        }
        return None;
    }
    let awaited = Vec::from_iter(processes.values_mut().filter(|it| it.arrival == Arrival::Awaited));
    let has_arrived = |it: &&mut RankProcess| it.phase == Phase::Initialized && !it.board.awaits_checkpoint();
    (!awaited.is_empty() && awaited.iter().all(has_arrived)).then(|| {
        let report = |process: &mut RankProcess| {
            process.arrival = Arrival::Reported;
            process.incarnation_id.rank
        };
        Proposal::Arrived(awaited.into_iter().map(report).collect())
    })
}
