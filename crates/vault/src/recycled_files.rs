//! The files of superseded copies, kept to be written over.
//!
//! A rank's next checkpoint is about as large as its last. Writing over a file saves freeing and
//! allocating all of its pages and blocks. With one recycled file for each rank, a store needs no more room than
//! it did while both copies were held.
//!
//! Until then the copy can still be fetched, unless it had segments of its own. That is how a bundle reaches back to
//! the checkpoint before the latest.

use crate::copy::Synced;
use crate::store_dir::Name;
use regrow_protocol::{CopyId, Rank};
use std::collections::HashMap;
use std::sync::{Arc, Mutex};

/// Deleting may wait for the disk, so no copy is dropped under the lock.
#[derive(Default)]
pub struct RecycledFiles(Mutex<HashMap<Rank, (CopyId, Arc<Synced>)>>);

impl RecycledFiles {
    pub fn keep(&self, id: CopyId, copy: Synced) {
        let older = self.0.lock().unwrap().insert(id.checkpoint.rank, (id, Arc::new(copy)));
        drop(older);
    }

    pub fn lend(&self, id: CopyId) -> Option<Arc<Synced>> {
        let all = self.0.lock().unwrap();
        all.get(&id.checkpoint.rank)
            .filter(|it| it.0 == id && !it.1.entries.is_empty())
            .map(|it| Arc::clone(&it.1))
    }

    /// One that is being read is left to its reader.
    pub fn take(&self, rank: Rank) -> Option<Name> {
        let (_, copy) = self.0.lock().unwrap().remove(&rank)?;
        Arc::into_inner(copy)?.into_reusable()
    }

    /// Says whether there was any to delete.
    pub fn delete(&self, of: impl Fn(Rank) -> bool) -> bool {
        self.delete_if(|rank, _| of(rank))
    }

    /// Likewise for those in memory, whose pages go back to the pool.
    pub fn free(&self, of: impl Fn(Rank) -> bool) -> bool {
        self.delete_if(|rank, copy| of(rank) && copy.files[0].is_in_memory())
    }

    fn delete_if(&self, which: impl Fn(Rank, &Synced) -> bool) -> bool {
        let deleted: Vec<_> = self.0.lock().unwrap().extract_if(|&rank, it| which(rank, &it.1)).collect();
        !deleted.is_empty()
    }
}
