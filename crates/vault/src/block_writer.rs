//! Writes blocks into a file, one after another, in the way that is cheapest where the file lives.

use crate::Failure;
use crate::block::Head;
use crate::buffers::Buffers;
use crate::direct_writer::{DirectWriter, Means};
use crate::frugal_writer::FrugalWriter;
use crate::room::is_in_memory;
use crate::stored_file::Index;
use crate::waiting::Waiting;
use regrow_compress::at_least;
use regrow_huge_pages::{BATCH, HUGE, Mapped};
use rustix::fs::{OFlags, fcntl_setfl};
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;

/// A smaller file goes through the page cache, and then takes no memory that the kernel cannot have back.
const LEAST_DIRECT: u64 = 4 * HUGE;

pub struct BlockWriter<'a> {
    file: &'a File,
    way: Way<'a>,
    index: Index,
    /// For a block that cannot be received where it belongs.
    spare: Vec<u8>,
    pub waiting: Arc<Waiting>,
}

enum Way<'a> {
    /// Only for a file in memory. On a disk, a mapping would turn errors into signals.
    Mapped(InMemory<'a>),
    Direct(DirectWriter<'a>),
    Frugal(FrugalWriter<'a>),
    Cached,
}

struct InMemory<'a> {
    mapped: Mapped<'a>,
    buffers: &'a Buffers,
    room: u64,
    /// Below this the file has pages already.
    backed: u64,
    /// Below this it has been allowed the memory.
    granted: u64,
    /// The first huge page that has not been looked at.
    next: u64,
}

impl<'a> BlockWriter<'a> {
    /// No more than `room` bytes will be written.
    pub fn new(file: &'a File, room: u64, means: Means<'a>) -> io::Result<Self> {
        let way = if is_in_memory(file)? {
            let (buffers, backed) = (means.buffers, file.metadata()?.blocks() * 512);
            Mapped::new(file.as_fd(), room).map_or(Way::Cached, |mapped| {
                Way::Mapped(InMemory { mapped, buffers, room, backed, granted: 0, next: 0 })
            })
        } else if room >= LEAST_DIRECT && fcntl_setfl(file, OFlags::DIRECT).is_ok() {
            match means.buffers.is_frugal() {
                true => Way::Frugal(FrugalWriter::new(file)),
                false => Way::Direct(DirectWriter::new(file, means)?),
            }
        } else {
            Way::Cached
        };
        Ok(BlockWriter { file, way, index: Index::default(), spare: Vec::new(), waiting: Arc::default() })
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
        let waiting = self.waiting.clone();
        waiting.during(|| self.place(head, |place| waiting.except(|| fill(place))))
    }

    fn place(
        &mut self,
        head: Head,
        fill: impl FnOnce(&mut [u8]) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let offset = self.index.push(head);
        if let Way::Mapped(memory) = &mut self.way
            && let Some(place) =
                memory.at(offset + head.len.saturating_sub(1) as u64)?.place(offset, head.len)
        {
            return fill(place);
        } else if let Way::Direct(direct) = &mut self.way
            && let Some(place) = direct.place(head.len).map_err(Failure::Write)?
        {
            return fill(place);
        }
        let bytes = at_least(&mut self.spare, head.len);
        fill(bytes)?;
        match &mut self.way {
            Way::Direct(direct) => direct.write(bytes),
            Way::Frugal(frugal) => frugal.write(bytes),
            _ => self.file.write_all_at(bytes, offset),
        }
        .map_err(Failure::Write)
    }

    /// Ends the file after the last block.
    pub fn finish(self) -> io::Result<Index> {
        let end = self.index.end();
        match self.way {
            Way::Direct(direct) => direct.finish()?,
            Way::Frugal(frugal) => frugal.finish()?,
            Way::Mapped(_) | Way::Cached => {}
        }
        if self.file.metadata()?.len() > end {
            self.file.set_len(end)?;
        }
        Ok(self.index)
    }
}

impl<'a> InMemory<'a> {
    /// The mapping, ready for the page at `offset` if that is worth it.
    fn at(&mut self, offset: u64) -> Result<&mut Mapped<'a>, Failure> {
        if offset >= self.next {
            let page = offset / HUGE * HUGE;
            self.next = page + HUGE;
            if self.next > self.backed {
                self.back(page).map_err(Failure::Write)?;
            }
            // New small pages are better made by a plain write, which need not zero them first.
            if self.next <= self.backed {
                self.mapped.prepare(page);
            }
        }
        Ok(&mut self.mapped)
    }

    fn back(&mut self, page: u64) -> io::Result<()> {
        let batch = BATCH.min(self.room.saturating_sub(page));
        if page >= self.granted && self.buffers.grow_ahead(batch) {
            self.granted = page + batch;
            if self.mapped.make_huge(page..page + BATCH) {
                self.backed = page + BATCH;
            }
        } else if page >= self.granted {
            self.buffers.grow(HUGE.min(batch))?;
        }
        Ok(())
    }
}
