//! Writes blocks into a file, one after another, in the way that is cheapest where the file lives.

use crate::Failure;
use crate::block::{BLOCK, Head};
use crate::room::is_in_memory;
use crate::stored_file::{Index, SECTOR};
use memmap2::{Advice, MmapMut};
use regrow_compress::at_least;
use regrow_huge_pages::{BATCH, HUGE, Mapped};
use rustix::fs::{OFlags, fcntl_setfl};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{FileExt, MetadataExt};

/// How much the disk is given at a time.
const STRIDE: u64 = 1 << 20;

/// How far writing may run ahead of the disk. A whole checkpoint of dirty pages would make the
/// kernel throttle every writer on the machine, the ranks included.
const MAX_DIRTY: u64 = 16 << 20;

pub fn race(letter: char) -> bool {
    static LETTERS: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("VAULT_RACE").unwrap_or_default());
    LETTERS.contains(letter)
}

pub struct BlockWriter<'a> {
    file: &'a File,
    way: Way<'a>,
    index: Index,
    /// For a block that cannot be received where it belongs.
    spare: Vec<u8>,
}

enum Way<'a> {
    /// Only for a file in memory. On a disk, a mapping would turn errors into signals.
    Mapped(InMemory<'a>),
    Direct(Direct),
    Cached,
}

struct InMemory<'a> {
    mapped: Mapped<'a>,
    /// Below this the file has pages already.
    backed: u64,
    /// The first huge page that has not been looked at.
    next: u64,
}

/// Gathers a huge page of blocks, which the disk then takes from where they are.
struct Direct {
    memory: MmapMut,
    filled: usize,
    len: usize,
}

impl BlockWriter<'_> {
    /// No more than `room` bytes will be written.
    pub fn new(file: &File, room: u64) -> io::Result<BlockWriter<'_>> {
        let way = if is_in_memory(file)? {
            let backed = file.metadata()?.blocks() * 512;
            Mapped::new(file.as_fd(), room)
                .map_or(Way::Cached, |mapped| Way::Mapped(InMemory { mapped, backed, next: 0 }))
        } else if room >= 2 * HUGE && !race('c') && fcntl_setfl(file, OFlags::DIRECT).is_ok() {
            Way::Direct(Direct::new(room)?)
        } else {
            Way::Cached
        };
        Ok(BlockWriter { file, way, index: Index::default(), spare: Vec::new() })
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
        let offset = self.index.push(head);
        if race('y') {
            std::thread::yield_now();
        }
        if let Way::Mapped(memory) = &mut self.way
            && let Some(place) = memory.at(offset + head.len.saturating_sub(1) as u64).place(offset, head.len)
        {
            return fill(place);
        } else if let Way::Direct(direct) = &mut self.way {
            fill(direct.place(head.len))?;
            return direct.commit(self.file, offset, head.len).map_err(Failure::Write);
        }
        let bytes = at_least(&mut self.spare, head.len);
        fill(bytes)?;
        self.file.write_all_at(bytes, offset).map_err(Failure::Write)?;
        let end = self.index.end() / STRIDE * STRIDE;
        if end > offset && !race('u') { write_back(self.file, end).map_err(Failure::Write) } else { Ok(()) }
    }

    /// Ends the file after the last block.
    pub fn finish(mut self) -> io::Result<Index> {
        let end = self.index.end();
        if let Way::Direct(direct) = &mut self.way {
            let filled = direct.filled;
            self.file
                .write_all_at(&direct.buffer()[..filled.next_multiple_of(SECTOR)], end - filled as u64)?;
        }
        drop(self.way);
        if self.file.metadata()?.len() > end {
            self.file.set_len(end)?;
        }
        Ok(self.index)
    }
}

impl<'a> InMemory<'a> {
    /// The mapping, ready for the page at `offset` if that is worth it.
    fn at(&mut self, offset: u64) -> &mut Mapped<'a> {
        if offset >= self.next {
            let page = offset / HUGE * HUGE;
            self.next = page + HUGE;
            if self.next > self.backed && self.mapped.make_huge(page..page + BATCH) {
                self.backed = page + BATCH;
            }
            // New small pages are better made by a plain write, which need not zero them first.
            if self.next <= self.backed {
                self.mapped.prepare(page);
            }
        }
        &mut self.mapped
    }
}

impl Direct {
    fn new(room: u64) -> io::Result<Direct> {
        let most = if race('B') {
            room
        } else if race('x') {
            8 * HUGE
        } else if race('b') {
            4 * HUGE
        } else {
            HUGE
        };
        let len = room.min(most).next_multiple_of(HUGE) as usize;
        // A huge page lies somewhere in it, with room behind for the block that crosses its end.
        let direct = Direct { memory: MmapMut::map_anon(len + HUGE as usize + 2 * BLOCK)?, filled: 0, len };
        // Small pages only cost more.
        let _ = direct.memory.advise_range(Advice::HugePage, direct.start(), len);
        Ok(direct)
    }

    fn start(&self) -> usize {
        self.memory.as_ptr().addr().wrapping_neg() % HUGE as usize
    }

    fn buffer(&mut self) -> &mut [u8] {
        let start = self.start();
        &mut self.memory[start..]
    }

    fn place(&mut self, len: usize) -> &mut [u8] {
        let filled = self.filled;
        &mut self.buffer()[filled..][..len]
    }

    /// Takes the bytes in the last [`place`](Self::place) for those at `offset`.
    fn commit(&mut self, file: &File, offset: u64, len: usize) -> io::Result<()> {
        let (start, filled) = (offset - self.filled as u64, self.filled + len);
        let all = self.len;
        self.filled = filled % all;
        if filled >= all {
            file.write_all_at(&self.buffer()[..all], start)?;
            self.buffer().copy_within(all..filled, 0);
            if race('b') {
                let period = if race('x') { 250_000_000 } else { 125_000_000 };
                let now = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
                std::thread::sleep(std::time::Duration::new(0, period - now.subsec_nanos() % period));
            }
        }
        Ok(())
    }
}

/// Keeps the disk busy, and close behind `end`.
fn write_back(file: &File, end: u64) -> io::Result<()> {
    let start = end - STRIDE;
    sync_stride(file, start, libc::SYNC_FILE_RANGE_WRITE)?;
    let wait = libc::SYNC_FILE_RANGE_WAIT_BEFORE;
    start.checked_sub(MAX_DIRTY).map_or(Ok(()), |old| sync_stride(file, old, wait))
}

/// Its errors count: `fsync` would not repeat them.
fn sync_stride(file: &File, offset: u64, flags: libc::c_uint) -> io::Result<()> {
    // SAFETY: the call takes no pointers, and the descriptor is open.
    if unsafe { libc::sync_file_range(file.as_raw_fd(), offset as i64, STRIDE as i64, flags) } == 0 {
        return Ok(());
    }
    let error = io::Error::last_os_error();
    if error.kind() == ErrorKind::Unsupported { Ok(()) } else { Err(error) }
}
