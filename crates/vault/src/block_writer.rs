//! Makes a [`StoredFile`] of blocks: in memory for as long as the pool has room, and otherwise in the store.

use crate::Failure;
use crate::block::Head;
use crate::disk_writer::DiskWriter;
use crate::page::PAGE;
use crate::pages::Pages;
use crate::store::Store;
use crate::store_dir::Kind;
use crate::stored_file::{Home, Index, StoredFile};
use regrow_protocol::CheckpointId;
use std::sync::Arc;

pub struct BlockWriter<'a> {
    store: &'a Store,
    id: CheckpointId,
    kind: Kind,
    room: u64,
    index: Index,
    way: Way<'a>,
}

enum Way<'a> {
    Memory(Pages),
    Disk(Box<DiskWriter<'a>>),
}

impl<'a> BlockWriter<'a> {
    /// No more than `room` bytes will be written, and probably about `likely`.
    pub fn new(
        store: &'a Store,
        id: CheckpointId,
        kind: Kind,
        room: u64,
        likely: u64,
    ) -> Result<Self, Failure> {
        store.while_open().map_err(|_| Failure::Closed)?;
        let new = || Pages::new(&store.pool, likely.min(room));
        let way = match new().or_else(|| store.store_dir.recycled_files.free(|_| true).then(new)?) {
            Some(pages) => Way::Memory(pages),
            None => Way::Disk(Box::new(DiskWriter::new(store, id, kind, room)?)),
        };
        Ok(BlockWriter { store, id, kind, room, index: Index::default(), way })
    }

    pub fn blocks(&self) -> usize {
        self.index.blocks()
    }

    /// Has `fill` put the block's bytes where they need not be copied again, if there is such a place.
    pub fn append(
        &mut self,
        head: Head,
        fill: impl FnOnce(&mut [u8]) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let rest = self.room.saturating_sub(self.index.push(head));
        if let Way::Memory(pages) = &mut self.way {
            if !pages.has_place(head.len) {
                self.store.make_room(PAGE as u64);
            }
            let place = pages.push(head.len, rest, !self.store.store_dir.is_in_memory);
            if let Some(place) = self.store.noting_refusal(place.map_err(Failure::Write))? {
                return fill(place);
            }
            let mut disk = DiskWriter::new(self.store, self.id, self.kind, self.room)?;
            (0..pages.blocks()).try_for_each(|number| disk.write(pages.block(number)))?;
            self.way = Way::Disk(Box::new(disk));
        }
        let Way::Disk(disk) = &mut self.way else { unreachable!("it has just left memory") };
        disk.append(head.len, fill)
    }

    pub fn finish(self) -> Result<Arc<StoredFile>, Failure> {
        let home = match self.way {
            Way::Memory(mut pages) => {
                pages.settle(u64::MAX);
                Home::Memory(Arc::new(pages))
            }
            Way::Disk(disk) => Home::Disk(Arc::new(disk.finish()?)),
        };
        let mut traffic = self.store.traffic.lock().unwrap();
        traffic.stored += self.index.end();
        Ok(Arc::new(StoredFile::new(home, self.index)))
    }
}
