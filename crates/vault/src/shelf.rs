//! The vault's directory, and the copies in it.
//!
//! A file is its checkpoint's bytes and nothing else. Lengths and checksums stay in memory, because
//! no daemon ever trusts what an earlier one left: so nothing that is read from disk is parsed, and
//! a file that was swapped for an old one fails like any other damage.

use crate::Failure;
use crate::block::{BLOCK, Block, Blocks};
use regrow_protocol::{Basis, CheckpointId};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;
use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

const PREFIX: &str = "rank-";
const PARTIAL: &str = "partial";
const COMPLETE: &str = "checkpoint";

/// How far writing may run ahead of the disk. A whole checkpoint of dirty pages would make the
/// kernel throttle every writer on the machine, the ranks included.
const MAX_DIRTY: u64 = 16 << 20;

pub struct Shelf {
    path: PathBuf,
    /// Locked for as long as the vault is open.
    directory: File,
    /// Makes every file's name new, so that no copy is ever overwritten under a reader.
    serial: AtomicU64,
    closed: AtomicBool,
}

impl Shelf {
    pub fn open(path: &Path) -> io::Result<Shelf> {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        let directory = File::open(path)?;
        // Some network file systems cannot lock at all, which is no reason to refuse them.
        if let Err(TryLockError::WouldBlock) = directory.try_lock() {
            return Err(io::Error::new(ErrorKind::ResourceBusy, "another daemon is using it"));
        }
        let shelf = Shelf { path: path.into(), directory, serial: 0.into(), closed: false.into() };
        // A directory with other things in it is not ours to change. Our files are private anyway.
        if shelf.sweep()? == 0 {
            shelf.directory.set_permissions(Permissions::from_mode(0o700))?;
        }
        shelf.create(CheckpointId { rank: 0, incarnation: 0, number: 0, basis: Basis::SelfContained })?;
        Ok(shelf)
    }

    pub fn close(&self) {
        if !self.closed.swap(true, SeqCst) {
            // What cannot be deleted now, the next vault will.
            let _ = self.sweep();
            let _ = fs::remove_dir(&self.path);
            let _ = self.directory.unlock();
        }
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(SeqCst)
    }

    /// Deletes every vault's files, and counts the others.
    fn sweep(&self) -> io::Result<usize> {
        let mut others = 0;
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            if !entry.file_name().to_str().is_some_and(is_ours) {
                others += 1;
            } else if let Err(error) = fs::remove_file(entry.path())
                && error.kind() != ErrorKind::NotFound
            {
                return Err(error);
            }
        }
        Ok(others)
    }

    pub fn create(&self, id: CheckpointId) -> io::Result<(File, Name)> {
        if self.is_closed() {
            return Err(io::Error::other("the vault has closed"));
        }
        let CheckpointId { rank, incarnation, number, .. } = id;
        let serial = self.serial.fetch_add(1, SeqCst);
        let path = self.path.join(format!("{PREFIX}{rank}-{incarnation}-{number}-{serial}.{PARTIAL}"));
        let file = File::options().read(true).write(true).create_new(true).mode(0o600).open(&path)?;
        Ok((file, Name(path)))
    }

    /// Makes room for a checkpoint, so that a full disk fails before anything is sent.
    pub fn begin(&self, id: CheckpointId, length: u64) -> Result<Partial<'_>, Failure> {
        let (file, name) = self.create(id).map_err(Failure::Write)?;
        reserve(&file, length).map_err(Failure::Write)?;
        Ok(Partial { shelf: self, file, name })
    }
}

fn is_ours(name: &str) -> bool {
    name.strip_prefix(PREFIX).and_then(|rest| rest.split_once('.')).is_some_and(|(numbers, extension)| {
        let numbers = numbers.split('-').map(|number| number.parse::<u64>().is_ok());
        [PARTIAL, COMPLETE].contains(&extension) && numbers.eq([true; 4])
    })
}

/// A directory entry, which is deleted when this is dropped. That may wait for the disk.
pub struct Name(PathBuf);

impl Drop for Name {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.0);
    }
}

/// A file that is not a copy yet.
pub struct Partial<'a> {
    shelf: &'a Shelf,
    file: File,
    name: Name,
}

impl Partial<'_> {
    /// The only way to make a [`Synced`].
    pub fn fill(mut self, mut blocks: impl Blocks) -> Result<Synced, Failure> {
        let mut checksums = Vec::new();
        blocks.pour(|block| {
            if self.shelf.is_closed() {
                return Err(Failure::Abandoned);
            }
            checksums.push(block.checksum);
            self.write(block).map_err(Failure::Write)
        })?;
        let length = blocks.length();
        // Its source need not wait for the disk.
        drop(blocks);
        self.sync().map_err(Failure::Write)?;
        Ok(Synced { name: self.name, length, checksums })
    }

    fn write(&self, block: Block<'_>) -> io::Result<()> {
        self.file.write_all_at(block.bytes, block.offset)?;
        write_back(&self.file, block.offset, libc::SYNC_FILE_RANGE_WRITE)?;
        let wait = libc::SYNC_FILE_RANGE_WAIT_BEFORE;
        block.offset.checked_sub(MAX_DIRTY).map_or(Ok(()), |old| write_back(&self.file, old, wait))
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file.sync_all()?;
        let complete = self.name.0.with_extension(COMPLETE);
        fs::rename(&self.name.0, &complete)?;
        self.name.0 = complete;
        self.shelf.directory.sync_all()
    }
}

/// A copy whose bytes and name are on the disk. The file goes with the last reference to this.
pub struct Synced {
    name: Name,
    length: u64,
    checksums: Vec<u32>,
}

/// A copy that is being read, and checked as it goes.
pub struct Reading {
    copy: Arc<Synced>,
    file: File,
    buffer: Vec<u8>,
}

impl Reading {
    pub fn open(copy: Arc<Synced>) -> Result<Reading, Failure> {
        let file = File::open(&copy.name.0).map_err(blame)?;
        if file.metadata().map_err(blame)?.len() != copy.length {
            return Err(Failure::Damaged(io::Error::other("its length is wrong")));
        }
        Ok(Reading { copy, file, buffer: Vec::new() })
    }

    pub fn into_verified_file(mut self) -> Result<File, Failure> {
        self.pour(|_| Ok(()))?;
        Ok(self.file)
    }
}

impl Blocks for Reading {
    fn length(&self) -> u64 {
        self.copy.length
    }

    fn block(&mut self, offset: u64, size: usize) -> Result<Block<'_>, Failure> {
        self.buffer.resize(size, 0);
        self.file.read_exact_at(&mut self.buffer, offset).map_err(blame)?;
        let block = Block::new(offset, &self.buffer);
        if block.checksum != self.copy.checksums[offset as usize / BLOCK] {
            return Err(Failure::Damaged(io::Error::other(format!("the block at byte {offset} is wrong"))));
        }
        Ok(block)
    }
}

/// A good copy must not be deleted because the daemon is short of descriptors or memory.
fn blame(error: io::Error) -> Failure {
    match Errno::from_io_error(&error) {
        Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::AGAIN) => Failure::Read(error),
        _ => Failure::Damaged(error),
    }
}

pub fn reserve(file: &File, length: u64) -> io::Result<()> {
    match rustix::io::retry_on_intr(|| fallocate(file, FallocateFlags::empty(), 0, length)) {
        // A file system that cannot reserve reports that it is full when it is written to.
        Ok(()) | Err(Errno::OPNOTSUPP | Errno::NOSYS | Errno::INVAL) => Ok(()),
        Err(errno) => Err(errno.into()),
    }
}

/// Starts, or waits for, the writing of one block. Its errors count: `fsync` would not repeat them.
fn write_back(file: &File, offset: u64, flags: libc::c_uint) -> io::Result<()> {
    // SAFETY: the call takes no pointers, and the descriptor is open.
    if unsafe { libc::sync_file_range(file.as_raw_fd(), offset as i64, BLOCK as i64, flags) } == 0 {
        return Ok(());
    }
    let error = io::Error::last_os_error();
    if error.kind() == ErrorKind::Unsupported { Ok(()) } else { Err(error) }
}
