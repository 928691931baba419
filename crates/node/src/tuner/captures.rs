//! Divides the memory for captures among a machine's ranks.
//!
//! A capture that has no room is put off for as long as the job can go on without it. After that it is taken with no
//! image, and again as soon as there is room. But if it is the store that has failed, the rank then goes to another machine.

use super::shortages::{Shortage, Shortages};
use crate::daemon_state::DaemonState;
use crate::rank_process::RankProcess;
use regrow_job::room::{LEAST_STAGING, Room};
use regrow_protocol::machine::Machine;

/// `sizes` are those of the ranks' images.
pub fn choose(
    room: Room,
    sizes: &[u64],
    machine: &mut Machine,
    state: &mut DaemonState,
    shortages: &mut Shortages,
) {
    let (pool, total) = (room.for_staging(), sizes.iter().sum::<u64>());
    let is_ordered = state.roster.archives.attempt.is_some() || state.roster.prepares_for(state.me).is_some();
    for (rank_process, &size) in state.rank_processes.values_mut().zip(sizes) {
        let share = pool.map(|pool| match pool.checked_sub(total) {
            Some(spare) => size + spare / room.ranks,
            None => (u128::from(size) * u128::from(pool) / u128::from(total)) as u64,
        });
        let share = share.or_else(|| {
            without_room(
                size,
                rank_process.staging.settled(),
                rank_process.stored_lens,
                room.is_store_in_memory,
            )
        });
        let incarnation_id = rank_process.incarnation_id;
        // A rank whose checkpoint is flawed has nothing to lose by another.
        let is_pressing = rank_process.worst_verdict.flaw().is_some()
            || rank_process.board.awaits_checkpoint()
            || machine.is_checkpoint_pressing(incarnation_id.rank);
        rank_process.staging.gate().set_pressing(is_pressing && share.is_none());
        rank_process.staging.follow(share, rank_process.pinned.is_some(), !is_pressing && !is_ordered);
        if has_regained_room(rank_process, size, share) {
            machine.bring_checkpoint_forward(incarnation_id);
        }
        let shortage = match share {
            _ if rank_process.staging.is_set_back() => Shortage::PutOff,
            None if is_pressing => Shortage::Refused,
            None if rank_process.staging.is_awaited() => Shortage::PutOff,
            None if room.is_store_in_memory => Shortage::AtRisk,
            Some(share) if size > share.max(LEAST_STAGING) + size / 8 => Shortage::Overflows,
            Some(_) if size > LEAST_STAGING && room.may_be_outgrown_by_store() => Shortage::AtRisk,
            _ => continue,
        };
        if !rank_process.is_restoring() {
            shortages.say(shortage, room, incarnation_id, &state.member);
        }
    }
}

/// Whether a flawed checkpoint can now be taken again. It says so once for each shortage.
fn has_regained_room(rank_process: &mut RankProcess, size: u64, share: Option<u64>) -> bool {
    let is_settled = !rank_process.staging.is_awaited() && rank_process.captured_receipts.is_none();
    let refused = &mut rank_process.staging.refused_size;
    let Some(share) = share else {
        *refused = Some(size).max(*refused);
        return false;
    };
    // An image that proved larger than its estimate would only be refused again.
    let fits = |refused: &mut u64| *refused <= share.max(size + size / 16);
    rank_process.worst_verdict.flaw().is_some() && is_settled && refused.take_if(fits).is_some()
}

/// The share of a rank whose machine seems to have no room, if a checkpoint would do no harm all the same.
fn without_room(
    size: u64,
    resident: u64,
    [older, latest]: [u64; 2],
    is_store_in_memory: bool,
) -> Option<u64> {
    if size <= resident.min(older) + LEAST_STAGING {
        // Its checkpoint takes only what earlier ones have taken already.
        return Some(size);
    }
    // A disk that does fill gets nobody killed.
    (!is_store_in_memory && latest > LEAST_STAGING).then_some(resident)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_protected_rank_is_refused_an_image_only_if_that_needs_memory_which_is_not_there() {
        let size = 1 << 30;
        assert_eq!(without_room(size, 0, [0, size], false), Some(0));
        assert_eq!(without_room(size, size, [size, size], true), Some(size));
        assert_eq!(without_room(size, size, [0, size], true), None);
        assert_eq!(without_room(size, 0, [0, 0], false), None);
    }
}
