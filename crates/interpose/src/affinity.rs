//! A restored rank may have other CPUs than those that its OpenMP runtime learnt at the start, and binds new threads to.

use crate::syscall::Syscall;
use crate::threads;
use regrow_snapshot::affinity::{Cpus, at_present, note_moved};

/// The daemon may have found the rank better CPUs since its restore.
pub fn follow_daemon() {
    regrow_shm::Board::inherited().and_then(|board| board.cpus()).into_iter().for_each(note_moved);
}

/// The set that a `sched_setaffinity` means, if that is not the one that it names.
pub fn meant_by(call: Syscall) -> Option<Cpus> {
    if call.number != libc::SYS_sched_setaffinity || !threads::is_rank() {
        return None;
    }
    follow_daemon();
    let mut named = Cpus::default();
    for (index, word) in named.iter_mut().enumerate().take(call.args[1] as u32 as usize / size_of::<u64>()) {
        *word = call.with(2, call.args[2] + index * size_of::<u64>()).input(2)?;
    }
    Some(at_present(named)).filter(|meant| *meant != named)
}
