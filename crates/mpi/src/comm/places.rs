//! Each communicator's rank and size, where any thread or signal handler may read them at any moment.
//!
//! Programs ask for these inside parallel regions, whatever their thread level. So reading takes no lock and counts no reference.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::Comm;
use crate::constants::{COMM_SELF, COMM_WORLD};
use crate::environment;
use crate::handle::Handle;

/// Chunk `n` has `2^n` entries, and never moves. An entry is a size above a rank, or zero.
static CHUNKS: [OnceLock<Box<[AtomicU64]>>; 27] = [const { OnceLock::new() }; 27];

/// The chunk of a handle that the program has made, and its place there.
fn locate(handle: Handle<Comm>) -> Option<(usize, usize)> {
    let number = handle.index_if_made()? + 1;
    Some((number.ilog2() as usize, number - (1 << number.ilog2())))
}

/// Gives a new handle its communicator, or takes that from a freed one.
pub fn set(handle: Handle<Comm>, comm: Option<&Comm>) {
    let Some((chunk, at)) = locate(handle) else { return };
    let entries = CHUNKS[chunk].get_or_init(|| (0..1 << chunk).map(|_| AtomicU64::new(0)).collect());
    entries[at].store(comm.map_or(0, |comm| (comm.group.len() as u64) << 32 | comm.rank as u64), Relaxed);
}

/// The rank and the size, unless the handle names nothing.
pub fn get(handle: Handle<Comm>) -> Option<(u32, u32)> {
    match handle.raw() {
        COMM_WORLD => Some((environment::world_rank(), environment::world_size())),
        COMM_SELF => Some((0, 1)),
        _ => {
            let (chunk, at) = locate(handle)?;
            let entry = CHUNKS[chunk].get()?[at].load(Relaxed);
            (entry != 0).then_some((entry as u32, (entry >> 32) as u32))
        }
    }
}
