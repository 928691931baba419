//! A file of blocks that is complete: in memory, or in the store and synced.
//!
//! It is blocks, some of them compressed, and nothing else. Lengths and checksums stay in memory, because
//! no daemon ever trusts what an earlier one left: so nothing that is read from disk is parsed before it is checked, and
//! a file that was swapped for an old one fails like any other damage.

use crate::Failure;
use crate::block::Head;
use crate::page::ReadBuffer;
use crate::pages::Pages;
use crate::store_dir::Name;
use regrow_compress::at_least;
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::Errno;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

/// What a read or write that passes by the page cache must be aligned to, in memory and in the file.
pub const SECTOR: usize = 4096;

/// `len` bytes of a buffer, from the start of a sector on. They stay in their place until more are asked for.
pub fn aligned(buffer: &mut Vec<u8>, len: usize) -> &mut [u8] {
    let bytes = at_least(buffer, len + SECTOR);
    let start = bytes.as_ptr().addr().wrapping_neg() % SECTOR;
    &mut bytes[start..][..len]
}

/// Where each block of a file ends, and its checksum.
#[derive(Default)]
pub struct Index(Vec<(u64, u32)>);

impl Index {
    /// Gives the place of the new block.
    pub fn push(&mut self, head: Head) -> u64 {
        let start = self.end();
        self.0.push((start + head.len as u64, head.checksum));
        start
    }

    pub fn blocks(&self) -> usize {
        self.0.len()
    }

    pub fn end(&self) -> u64 {
        self.start(self.blocks())
    }

    pub fn head(&self, number: usize) -> Head {
        let (end, checksum) = self.0[number];
        Head { len: (end - self.start(number)) as usize, checksum, digest: None }
    }

    fn start(&self, number: usize) -> u64 {
        number.checked_sub(1).map_or(0, |before| self.0[before].0)
    }
}

#[derive(Clone)]
pub enum Home {
    Memory(Arc<Pages>),
    Disk(Arc<Name>),
}

/// It stays readable if the file is moved meanwhile.
pub enum Opened {
    Memory(Arc<Pages>),
    Disk(File),
}

/// The file goes with the last reference to this.
pub struct StoredFile {
    home: Mutex<Home>,
    pub index: Index,
    has_failed: AtomicBool,
}

impl StoredFile {
    pub fn new(home: Home, index: Index) -> StoredFile {
        StoredFile { home: Mutex::new(home), index, has_failed: false.into() }
    }

    fn home(&self) -> Home {
        self.home.lock().unwrap().clone()
    }

    pub fn is_in_memory(&self) -> bool {
        matches!(*self.home.lock().unwrap(), Home::Memory(_))
    }

    pub fn move_to(&self, home: Home) {
        let left = std::mem::replace(&mut *self.home.lock().unwrap(), home);
        drop(left);
    }

    /// Says whether it is now one that is only kept to be written over.
    pub fn mark_as_blank(&mut self) -> bool {
        match self.home.get_mut().unwrap() {
            Home::Disk(name) => Arc::get_mut(name).is_some_and(|name| name.mark_as_blank().is_ok()),
            Home::Memory(_) => true,
        }
    }

    pub fn into_name(self) -> Option<Name> {
        if let Home::Disk(name) = self.home.into_inner().unwrap() { Arc::into_inner(name) } else { None }
    }

    /// What it takes, wherever it is, or would take in memory.
    pub fn size(&self) -> u64 {
        if let Home::Memory(pages) = &*self.home.lock().unwrap() { pages.size() } else { self.index.end() }
    }

    /// Whether a new copy may rely on it.
    pub fn seems_sound(&self) -> bool {
        !self.has_failed.load(Relaxed) && self.open().is_ok()
    }

    pub fn open(&self) -> Result<Opened, Failure> {
        let name = match self.home() {
            Home::Memory(pages) => return Ok(Opened::Memory(pages)),
            Home::Disk(name) => name,
        };
        let (file, found) = name.open(File::options().read(true)).map_err(|error| self.blame(error))?;
        if found.len() != self.index.end() {
            return Err(self.blame(io::Error::other("its length is wrong")));
        }
        Ok(Opened::Disk(file))
    }

    /// Reads and checks one block. The buffer is used only for a disk.
    pub fn read<'a>(
        &self,
        opened: &'a Opened,
        number: usize,
        buffer: &'a mut Vec<u8>,
    ) -> Result<&'a [u8], Failure> {
        let bytes = match opened {
            Opened::Memory(pages) => pages.block(number),
            Opened::Disk(file) => {
                let bytes = at_least(buffer, self.index.head(number).len);
                file.read_exact_at(bytes, self.index.start(number)).map_err(|error| self.blame(error))?;
                bytes
            }
        };
        self.check(number, bytes).map(|()| bytes)
    }

    fn check(&self, number: usize, bytes: &[u8]) -> Result<(), Failure> {
        if Head::of(bytes) == self.index.head(number) {
            return Ok(());
        }
        Err(self.blame(io::Error::other(format!("the block at byte {} is wrong", self.index.start(number)))))
    }

    /// Checks these blocks as the memory or the disk has them, and says how many of them there are.
    /// The page cache is neither trusted nor disturbed, where the file system allows that.
    pub fn check_blocks(&self, numbers: Range<usize>, buffer: &mut ReadBuffer) -> Result<usize, Failure> {
        let numbers = numbers.start..numbers.end.min(self.index.blocks());
        if numbers.is_empty() {
            return Ok(0);
        }
        let file = match self.open()? {
            Opened::Disk(file) => file,
            Opened::Memory(pages) => {
                return numbers
                    .clone()
                    .try_for_each(|it| self.check(it, pages.block(it)))
                    .map(|()| numbers.len());
            }
        };
        let first = self.index.start(numbers.start) / SECTOR as u64 * SECTOR as u64;
        let place = |number| (self.index.start(number) - first) as usize;
        let len = place(numbers.end);
        let aligned = buffer.bytes(len.next_multiple_of(SECTOR));
        let _ = fcntl_setfl(&file, OFlags::DIRECT);
        let is_read = match file.read_at(aligned, first) {
            Ok(read) => read >= len,
            Err(error) if error.kind() == ErrorKind::InvalidInput => false,
            Err(error) => return Err(self.blame(error)),
        };
        if !is_read {
            let _ = fcntl_setfl(&file, OFlags::empty());
            file.read_exact_at(&mut aligned[..len], first).map_err(|error| self.blame(error))?;
        }
        for number in numbers.clone() {
            self.check(number, &aligned[place(number)..place(number + 1)])?;
        }
        Ok(numbers.len())
    }

    /// A good copy must not be deleted because the disk fails for a while, nor doubted because the daemon is short of
    /// descriptors or memory.
    fn blame(&self, error: io::Error) -> Failure {
        let errno = Errno::from_io_error(&error);
        if let Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::AGAIN | Errno::INTR) = errno {
            return Failure::Read(error);
        }
        self.has_failed.store(true, Relaxed);
        // An error with no number is a wrong block, or the end of a file that has been cut short.
        if let Some(Errno::NOENT) | None = errno {
            Failure::Damaged(error)
        } else {
            Failure::Unreadable(error)
        }
    }
}
