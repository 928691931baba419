//! The files of superseded copies, kept to be written over.
//!
//! A rank's next checkpoint is about as large as its last. Writing over a file saves freeing and
//! allocating all of its pages and blocks. With one recycled file for each rank, a store needs no more room than
//! it did while both copies were held.

use crate::store_dir::Name;
use regrow_protocol::Rank;
use std::collections::HashMap;
use std::sync::Mutex;

/// Deleting may wait for the disk, so no name is dropped under the lock.
#[derive(Default)]
pub struct RecycledFiles(Mutex<HashMap<Rank, Name>>);

impl RecycledFiles {
    pub fn keep(&self, rank: Rank, name: Name) {
        let older = self.0.lock().unwrap().insert(rank, name);
        drop(older);
    }

    pub fn take(&self, rank: Rank) -> Option<Name> {
        self.0.lock().unwrap().remove(&rank)
    }

    /// Says whether there was any to delete.
    pub fn delete(&self, of: impl Fn(Rank) -> bool) -> bool {
        let deleted: Vec<_> = self.0.lock().unwrap().extract_if(|&rank, _| of(rank)).collect();
        !deleted.is_empty()
    }
}
