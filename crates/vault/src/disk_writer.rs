//! Writes blocks into a file of the store, one after another, in the way that is cheapest there.

use crate::Failure;
use crate::direct_writer::{DirectWriter, Means};
use crate::frugal_writer::FrugalWriter;
use crate::pool::Lent;
use crate::store::Store;
use crate::store_dir::{Kind, Name, Partial};
use crate::waiting::Waiting;
use regrow_compress::at_least;
use regrow_huge_pages::HUGE;
use regrow_protocol::CheckpointId;
use rustix::fs::{OFlags, fcntl_setfl};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;

/// A smaller file goes through the page cache, and then takes no memory that the kernel cannot have back.
const LEAST_DIRECT: u64 = 4 * HUGE;

pub struct DiskWriter<'a> {
    store: &'a Store,
    partial: Partial<'a>,
    way: Way<'a>,
    end: u64,
    /// For a block that cannot be received where it belongs.
    spare: Vec<u8>,
    waiting: Arc<Waiting>,
    _lent: Lent<'a>,
}

enum Way<'a> {
    Direct(DirectWriter<'a>),
    Frugal(FrugalWriter),
    /// Up to `backed` the file has its memory, or needs none.
    Cached {
        backed: u64,
    },
}

impl<'a> DiskWriter<'a> {
    /// Makes `room`, so that a full disk fails before anything is sent. Nobody knows yet how well the blocks will compress.
    pub fn new(store: &'a Store, id: CheckpointId, kind: Kind, room: u64) -> Result<Self, Failure> {
        let (waiting, lent) = (store.fullness.watch_writer(), store.pool.lend(room));
        let begin = || {
            let partial = store.store_dir.begin(id, kind, room)?;
            let way = if store.store_dir.is_in_memory {
                Way::Cached { backed: partial.file.metadata()?.blocks() * 512 }
            } else if room < LEAST_DIRECT || fcntl_setfl(&partial.file, OFlags::DIRECT).is_err() {
                Way::Cached { backed: u64::MAX }
            } else if store.pool.is_frugal() {
                Way::Frugal(FrugalWriter::default())
            } else {
                let means = Means { pool: &store.pool, memory: lent.bytes, threads: &store.writers };
                Way::Direct(DirectWriter::new(&partial.file, means)?)
            };
            Ok((partial, way))
        };
        let (partial, way) = store.noting_refusal(begin().map_err(Failure::Write))?;
        Ok(DiskWriter { store, partial, way, end: 0, spare: Vec::new(), waiting, _lent: lent })
    }

    pub fn write(&mut self, bytes: &[u8]) -> Result<(), Failure> {
        self.append(bytes.len(), |place| {
            place.copy_from_slice(bytes);
            Ok(())
        })
    }

    pub fn append(
        &mut self,
        len: usize,
        fill: impl FnOnce(&mut [u8]) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let (waiting, store) = (self.waiting.clone(), self.store);
        store.noting_refusal(waiting.during(|| self.place(len, |place| waiting.except(|| fill(place)))))
    }

    fn place(
        &mut self,
        len: usize,
        fill: impl FnOnce(&mut [u8]) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let (file, offset) = (&self.partial.file, self.end);
        self.end += len as u64;
        if let Way::Direct(direct) = &mut self.way
            && let Some(place) = direct.place(len).map_err(Failure::Write)?
        {
            return fill(place);
        }
        let bytes = at_least(&mut self.spare, len);
        fill(bytes)?;
        match &mut self.way {
            Way::Direct(direct) => direct.write(bytes),
            Way::Frugal(frugal) => frugal.write(file, bytes),
            Way::Cached { backed } => {
                let growth = self.end.saturating_sub(offset.max(*backed));
                self.store.pool.grow(growth).and_then(|()| file.write_all_at(bytes, offset))
            }
        }
        .map_err(Failure::Write)
    }

    /// Ends the file after the last block, and puts it on the disk.
    pub fn finish(self) -> Result<Name, Failure> {
        let DiskWriter { store, partial, way, end, waiting, .. } = self;
        let finish = || -> io::Result<_> {
            match way {
                Way::Direct(direct) => direct.finish()?,
                Way::Frugal(frugal) => frugal.finish(&partial.file)?,
                Way::Cached { .. } => {}
            }
            if partial.file.metadata()?.len() > end { partial.file.set_len(end) } else { Ok(()) }
        };
        let synced = waiting.during(finish).and_then(|()| waiting.during(|| partial.sync()));
        store.noting_refusal(synced.map_err(Failure::Write))
    }
}
