//! Divides the memory for captures among a machine's ranks, and tells the user when that is short.

use crate::daemon_state::DaemonState;
use regrow_job::tuning::{LEAST_STAGING, Room};
use regrow_protocol::roster::Proposal;

const OVERFLOWS: &str = "has too little free memory on its machine for a copy of itself, so its checkpoints pass through \
     the store and pause it for longer. Ask the scheduler for more memory, or use more machines";
const REFUSED: &str = "cannot be protected: neither the free memory of its machine nor its store has room for a \
     checkpoint. The job will halt if this rank fails. Name a larger disk with --store, or use more machines";
const AT_RISK: &str = "may not stay protected: its machine's store is in memory, of which too little is free for two \
     checkpoints. Name a disk with --store, or use more machines";

#[derive(Default)]
pub struct Captures {
    said: Vec<&'static str>,
}

impl Captures {
    /// `sizes` are those of the ranks' images.
    pub fn choose(&mut self, room: Room, sizes: &[u64], state: &mut DaemonState) {
        let (pool, total) = (room.for_staging(), sizes.iter().sum::<u64>());
        for (rank_process, &size) in state.rank_processes.values_mut().zip(sizes) {
            let share = pool.map(|pool| match pool.checked_sub(total) {
                Some(spare) => size + spare / room.ranks,
                None => (u128::from(size) * u128::from(pool) / u128::from(total)) as u64,
            });
            let share = share.or((size <= LEAST_STAGING).then_some(size));
            rank_process.staging.follow(share, rank_process.pinned.is_some());
            let text = match share {
                None => REFUSED,
                Some(share) if size > share.max(LEAST_STAGING) + size / 8 => OVERFLOWS,
                Some(_) if size > LEAST_STAGING && room.may_be_outgrown_by_store() => AT_RISK,
                Some(_) => continue,
            };
            if !self.said.contains(&text) && !rank_process.is_restoring() {
                self.said.push(text);
                let incarnation_id = rank_process.incarnation_id;
                state.member.propose(Proposal::Warn { incarnation_id, text: text.into() });
            }
        }
    }
}
