//! Moves copies from memory to the store, when the ranks have come to need that memory. They count all the while.

use crate::Failure;
use crate::disk_writer::DiskWriter;
use crate::store::Store;
use crate::store_dir::Kind;
use crate::stored_file::{Home, StoredFile};
use regrow_protocol::CheckpointId;

impl Store {
    /// Superseded copies give way if the pool lacks room for `bytes` more.
    pub fn make_room(&self, bytes: u64) {
        if !self.pool.has_room(bytes) || !self.pool.can_grow(bytes) {
            self.store_dir.recycled_files.free(|_| true);
        }
    }

    /// Ends at the first failure, which the watch on the store's room hears of.
    pub fn evict(&self) -> Result<(), Failure> {
        self.store_dir.recycled_files.free(|_| true);
        if self.store_dir.is_in_memory {
            return Ok(());
        }
        let mut ids = self.held_ids();
        // The oldest may be about to go anyway.
        ids.sort_by_key(|id| std::cmp::Reverse(id.checkpoint.number));
        for id in ids.into_iter().take_while(|_| self.pool.is_overfull()) {
            let outcome = self.read(id, |reading| {
                let kinds = std::iter::once(Kind::Own).chain(std::iter::repeat(Kind::Unchanged));
                let copy = reading.into_copy();
                let mut files = copy.all_files().zip(kinds).filter(|(file, _)| file.is_in_memory());
                files.try_for_each(|(file, kind)| self.move_to_disk(id.checkpoint, kind, file))
            });
            if let Err(failure @ Failure::Write(_)) = outcome {
                return Err(failure);
            }
        }
        Ok(())
    }

    fn move_to_disk(&self, id: CheckpointId, kind: Kind, file: &StoredFile) -> Result<(), Failure> {
        let (opened, mut disk) = (file.open()?, DiskWriter::new(self, id, kind, file.index.end())?);
        for number in 0..file.index.blocks() {
            self.while_open()?;
            disk.write(file.read(&opened, number, &mut Vec::new())?)?;
        }
        file.move_to(Home::Disk(disk.finish()?.into()));
        Ok(())
    }
}
