//! Divides a machine's room among its ranks' sender logs.

use crate::daemon_state::DaemonState;
use regrow_job::room::Room;
use regrow_job::tuning::{Claim, FIRST_LOG_BUDGET, share_pool};
use regrow_protocol::Time;
use regrow_protocol::machine::Limits;
use std::time::Duration;

/// Tails that fill a store around a failure are gone by then, if small logs can bring that about.
const FULL_STORE_PATIENCE: Duration = Duration::from_secs(10);
/// How far a sender may be ahead of its receivers, besides `--log-spill`. More would only lengthen its checkpoints.
const LONGEST_LEAD: u64 = 4 * FIRST_LOG_BUDGET;
/// What a machine's logs give back in one tick, and each of them at least. The event loop waits for that.
const RELEASED_AT_ONCE: u64 = 256 << 20;
const LEAST_RELEASED: u64 = 4 << 20;

#[derive(Default)]
pub struct Budgets {
    store_full_since: Option<Time>,
}

impl Budgets {
    pub fn choose(
        &mut self,
        room: Room,
        worthwhile: u64,
        limits: &mut Limits,
        state: &mut DaemonState,
        now: Time,
    ) {
        let logs = || state.rank_processes.values().map(|it| &it.log);
        // Where no log is small enough for the store, a small one only stops its rank. Memory and other vaults may still do.
        self.store_full_since = room.is_store_full().then(|| self.store_full_since.unwrap_or(now));
        let patience = if room.checkpoints == 0 && !room.is_store_in_memory {
            Duration::ZERO
        } else {
            FULL_STORE_PATIENCE
        };
        let is_hopeless = self.store_full_since.is_some_and(|since| now >= since + patience);
        let (real, room) = (room, Room { store: room.store.filter(|_| !is_hopeless), ..room });
        // A small store or little memory leaves no room for streams that a rank does not have yet.
        let share = room.store_share().min(room.memory_share());
        let least = logs()
            .map(|log| log.budget.least.min(share.max(log.least_for_streams())))
            .fold(room.least_budget(), u64::max);
        let claims = Vec::from_iter(logs().map(|log| log.budget.claim(worthwhile)));
        let budgets = share_pool(room.log_pool(), least, &claims);

        let for_tails = if room.has_limit_on_tails() { room.for_tails() } else { u64::MAX };
        let wanted = LONGEST_LEAD.saturating_add(state.job.description().log_spill);
        let leads =
            share_pool(for_tails, least, &Vec::from_iter(claims.iter().map(|&it| Claim { wanted, ..it })));
        limits.longest_tails = leads.iter().copied().fold(for_tails / room.ranks, u64::max);

        let total = budgets.iter().sum();
        limits.receipts_per_checkpoint = room.receipts_per_checkpoint(total / room.ranks);
        // A replay that can spill needs no checkpoint, and so none of the room for tails.
        let replays = logs().filter(|log| log.is_replaying).count().max(1) as u64;
        let for_replay = real.store_left().filter(|_| real.has_limit_on_tails()).map(|left| left / replays);
        state.tuning.log_pool_bytes = Some(room.log_pool());
        for ((rank_process, bytes), lead) in state.rank_processes.values_mut().zip(budgets).zip(leads) {
            let log = &mut rank_process.log;
            log.set_budget(bytes);
            log.most_unreceived = lead;
            log.released_at_once = (RELEASED_AT_ONCE / room.ranks).max(LEAST_RELEASED);
            log.spill_room =
                for_replay.filter(|_| log.is_replaying).unwrap_or(real.for_spills(total) / room.ranks);
        }
    }
}
