//! The vault's directory, and the copies in it.
//!
//! A file is its checkpoint's blocks, some of them compressed, and nothing else. Long tails are in files of their own.
//! Lengths and checksums stay in memory, because
//! no daemon ever trusts what an earlier one left: so nothing that is read from disk is parsed before it is checked, and
//! a file that was swapped for an old one fails like any other damage.

use crate::Failure;
use crate::block::{BLOCK, Block, Blocks};
use crate::block_writer::BlockWriter;
use crate::recycled_files::RecycledFiles;
use crate::room::reserve;
use crate::tails::{Pieces, TailReader};
use regrow_compress::Codec;
use regrow_protocol::{Basis, CheckpointId};
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::Errno;
use std::fs::{self, DirBuilder, DirEntry, File, Metadata, OpenOptions, Permissions, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread;

const PREFIX: &str = "rank-";
const PARTIAL: &str = "partial";
const COMPLETE: &str = "checkpoint";
const SEGMENT: &str = "tails";
const BLANK: &str = "blank";
/// Names a file that is only a trial.
const NO_CHECKPOINT: CheckpointId =
    CheckpointId { rank: 0, incarnation: 0, number: 0, basis: Basis::SelfContained };

/// Freeing a file's pages takes a core 30 ms for 256 MiB, and the job's end waits for it.
const SWEEPERS: usize = 8;

/// What a read that passes by the page cache must be aligned to, in memory and in the file.
const SECTOR: usize = 4096;

pub struct StoreDir {
    path: PathBuf,
    /// Locked for as long as the vault is open. It is replaced if somebody deletes it.
    directory: Mutex<Arc<File>>,
    /// Makes every file's name new, so that no copy is ever overwritten under a reader. It starts at random, so that a vault
    /// whose directory has been moved away never names a file of the one that has taken its place.
    serial: AtomicU64,
    closed: AtomicBool,
    pub recycled_files: RecycledFiles,
}

impl StoreDir {
    pub fn open(path: &Path) -> io::Result<StoreDir> {
        let store_dir = StoreDir {
            path: path.into(),
            directory: Mutex::new(claim(path)?),
            serial: (RandomState::new().hash_one(0) >> 16).into(),
            closed: false.into(),
            recycled_files: RecycledFiles::default(),
        };
        // A directory with other things in it is not ours to change. Our files are private anyway.
        if store_dir.sweep()? == 0 {
            store_dir.directory().set_permissions(Permissions::from_mode(0o700))?;
        }
        store_dir.create(NO_CHECKPOINT)?;
        Ok(store_dir)
    }

    pub fn close(&self) {
        if !self.closed.swap(true, SeqCst) {
            // What cannot be deleted now, the next vault will.
            if self.is_at_its_path(&self.directory()).unwrap_or(false) {
                let _ = self.sweep();
                let _ = fs::remove_dir(&self.path);
            }
            let _ = self.directory().unlock();
        }
    }

    /// Deletes what a vault that was killed has left, if no other can be using the directory. `also` runs first.
    pub fn clear(path: &Path, also: impl FnOnce()) {
        let Some(directory) =
            path.is_dir().then(|| claim(path).ok()).flatten().filter(|it| it.try_lock().is_ok())
        else {
            return;
        };
        also();
        let (path, directory) = (path.into(), Mutex::new(directory));
        StoreDir {
            path,
            directory,
            serial: 0.into(),
            closed: false.into(),
            recycled_files: RecycledFiles::default(),
        }
        .close();
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(SeqCst)
    }

    fn directory(&self) -> Arc<File> {
        Arc::clone(&self.directory.lock().unwrap())
    }

    /// Makes the directory again if it has been deleted, as by a cleaner of temporary files.
    fn restore_directory(&self) -> io::Result<()> {
        let mut directory = self.directory.lock().unwrap();
        if directory.metadata().map_or(true, |found| found.nlink() == 0) && !self.is_closed() {
            *directory = claim(&self.path)?;
        }
        let replaced = || io::Error::other("another directory has been put in the place of the store");
        self.is_at_its_path(&directory)?.then_some(()).ok_or_else(replaced)
    }

    fn is_at_its_path(&self, directory: &File) -> io::Result<bool> {
        let (held, named) = (directory.metadata()?, fs::metadata(&self.path)?);
        Ok((held.dev(), held.ino()) == (named.dev(), named.ino()))
    }

    /// Deletes every vault's files, and counts the others.
    fn sweep(&self) -> io::Result<usize> {
        let entries = fs::read_dir(&self.path)?.collect::<io::Result<Vec<_>>>()?;
        let (ours, others): (Vec<_>, Vec<_>) =
            entries.iter().partition(|entry| entry.file_name().to_str().is_some_and(is_ours));
        let delete = |entry: &&DirEntry| match fs::remove_file(entry.path()) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        };
        thread::scope(|scope| {
            for share in ours.chunks(ours.len().div_ceil(SWEEPERS).max(1)) {
                let _ = thread::Builder::new().spawn_scoped(scope, move || share.iter().try_for_each(delete));
            }
        });
        // This is for what the threads left, and to learn why.
        ours.iter().try_for_each(delete)?;
        Ok(others.len())
    }

    pub fn create(&self, id: CheckpointId) -> io::Result<(File, Name)> {
        let path = self.new_path(id)?;
        self.restore_directory()?;
        let file = File::options().read(true).write(true).create_new(true).mode(0o600).open(&path)?;
        Ok((file, Name(path)))
    }

    /// Makes room for a checkpoint, so that a full disk fails before anything is sent.
    /// Nobody knows yet how well it will compress.
    pub fn begin(&self, id: CheckpointId, length: u64) -> Result<Partial<'_>, Failure> {
        let reused =
            self.recycled_files.take(id.rank).and_then(|recycled| self.reuse(recycled, id, length).ok());
        self.make_room(reused.map_or_else(|| self.create(id), Ok), length, COMPLETE)
    }

    /// The same for a segment of its tails.
    pub fn begin_segment(&self, id: CheckpointId, length: u64) -> Result<Partial<'_>, Failure> {
        self.make_room(self.create(id), length, SEGMENT)
    }

    pub fn space(&self) -> io::Result<rustix::fs::StatVfs> {
        Ok(rustix::fs::fstatvfs(self.directory())?)
    }

    /// Whether a file of this length could be made now.
    pub fn try_room(&self, length: u64) -> io::Result<()> {
        let (file, _name) = self.create(NO_CHECKPOINT)?;
        reserve(&file, length)
    }

    fn make_room(
        &self,
        created: io::Result<(File, Name)>,
        length: u64,
        extension: &'static str,
    ) -> Result<Partial<'_>, Failure> {
        let (file, name) = created.map_err(Failure::Write)?;
        reserve(&file, length)
            .or_else(
                |error| {
                    if self.recycled_files.delete(|_| true) { reserve(&file, length) } else { Err(error) }
                },
            )
            .map_err(Failure::Write)?;
        Ok(Partial { store_dir: self, file, name, extension })
    }

    fn reuse(&self, mut name: Name, id: CheckpointId, length: u64) -> io::Result<(File, Name)> {
        name.change_to(self.new_path(id)?)?;
        let (file, found) = name.open(File::options().read(true).write(true))?;
        if found.mode() & 0o077 != 0 || found.nlink() != 1 {
            return Err(io::Error::other("it is not the file that was left there"));
        }
        file.set_len(length)?;
        Ok((file, name))
    }

    fn new_path(&self, id: CheckpointId) -> io::Result<PathBuf> {
        if self.is_closed() {
            return Err(io::Error::other("the vault has closed"));
        }
        let CheckpointId { rank, incarnation, number, .. } = id;
        let serial = self.serial.fetch_add(1, SeqCst);
        Ok(self.path.join(format!("{PREFIX}{rank}-{incarnation}-{number}-{serial}.{PARTIAL}")))
    }
}

/// Creates the directory if need be, and locks it. It must be this user's alone.
fn claim(path: &Path) -> io::Result<Arc<File>> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    let directory = File::options().read(true).custom_flags(OFlags::DIRECTORY.bits() as i32).open(path)?;
    let (link, found) = (fs::symlink_metadata(path)?, directory.metadata()?);
    if !is_this_users(&found) || !is_this_users(&link) && link.uid() != 0 {
        return Err(io::Error::new(ErrorKind::PermissionDenied, "it belongs to another user"));
    }
    // One that is empty can still be closed.
    let is_empty = || fs::read_dir(path).map(|mut entries| entries.next().is_none());
    let close = || directory.set_permissions(Permissions::from_mode(0o700)).and_then(|()| is_empty());
    if found.mode() & 0o022 != 0 && !(is_empty()? && close()?) {
        let reason = "other users may write in it, which `chmod go-w` would stop";
        return Err(io::Error::new(ErrorKind::PermissionDenied, reason));
    }
    // Some network file systems cannot lock at all, which is no reason to refuse them.
    if let Err(TryLockError::WouldBlock) = directory.try_lock() {
        return Err(io::Error::new(ErrorKind::ResourceBusy, "another daemon is using it"));
    }
    Ok(Arc::new(directory))
}

fn is_this_users(found: &Metadata) -> bool {
    found.uid() == rustix::process::geteuid().as_raw()
}

fn is_ours(name: &str) -> bool {
    name.strip_prefix(PREFIX).and_then(|rest| rest.split_once('.')).is_some_and(|(numbers, extension)| {
        let numbers = numbers.split('-').map(|number| number.parse::<u64>().is_ok());
        [PARTIAL, COMPLETE, SEGMENT, BLANK].contains(&extension) && numbers.eq([true; 4])
    })
}

/// A directory entry, which is deleted when this is dropped. That may wait for the disk.
pub struct Name(PathBuf);

impl Name {
    /// Whoever may write in a directory above the store can put another store in its place, with files of their own.
    fn open(&self, options: &mut OpenOptions) -> io::Result<(File, Metadata)> {
        let file = options.custom_flags(OFlags::NOFOLLOW.bits() as i32).open(&self.0)?;
        let found = file.metadata()?;
        if is_this_users(&found) { Ok((file, found)) } else { Err(io::Error::other("it is another user's")) }
    }

    fn change_to(&mut self, path: PathBuf) -> io::Result<()> {
        fs::rename(&self.0, &path).map(|()| self.0 = path)
    }
}

impl Drop for Name {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.0);
    }
}

/// A file that is not a copy yet.
pub struct Partial<'a> {
    store_dir: &'a StoreDir,
    file: File,
    name: Name,
    /// What its name will end in.
    extension: &'static str,
}

impl Partial<'_> {
    /// The only way to make a [`Synced`].
    pub fn fill(mut self, mut blocks: impl Blocks) -> Result<Synced, Failure> {
        let (length, mut checksums, mut starts) = (blocks.length(), Vec::new(), vec![0]);
        let mut block_writer = BlockWriter::new(&self.file, length).map_err(Failure::Write)?;
        blocks.pour(|block, _| {
            if self.store_dir.is_closed() {
                return Err(Failure::Abandoned);
            }
            checksums.push(block.checksum);
            block_writer.append(block.bytes).map(|()| starts.push(block_writer.end)).map_err(Failure::Write)
        })?;
        let end = block_writer.end;
        // Its source need not wait for the disk.
        drop((blocks, block_writer));
        if end < length {
            self.file.set_len(end).map_err(Failure::Write)?;
        }
        self.sync().map_err(Failure::Write)?;
        Ok(Synced {
            name: self.name,
            length,
            checksums,
            starts,
            tails: Pieces::default(),
            is_handed_out: false.into(),
            is_in_doubt: false.into(),
        })
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file.sync_all()?;
        self.name.change_to(self.name.0.with_extension(self.extension))?;
        self.store_dir.directory().sync_all()
    }
}

/// A copy whose bytes and name are on the disk. The file goes with the last reference to this.
pub struct Synced {
    name: Name,
    /// What its own file stands for.
    length: u64,
    checksums: Vec<u32>,
    /// Where each block starts in the file, and then where the last one ends.
    starts: Vec<u64>,
    /// What follows the bytes of its own file.
    pub tails: Pieces,
    /// Someone outside the vault may have the file open, so it must never be written again.
    is_handed_out: AtomicBool,
    /// A read has failed, and no scrub has come to its end since.
    is_in_doubt: AtomicBool,
}

impl Synced {
    pub fn with_tails(self, tails: Pieces) -> Synced {
        Synced { tails, ..self }
    }

    pub fn length(&self) -> u64 {
        self.length + self.tails.length()
    }

    /// The length of its own file.
    pub fn stored(&self) -> u64 {
        self.starts[self.checksums.len()]
    }

    pub fn open(&self) -> Result<File, Failure> {
        let (file, found) = self.name.open(File::options().read(true)).map_err(blame)?;
        if found.len() != self.stored() {
            return Err(Failure::Damaged(io::Error::other("its length is wrong")));
        }
        Ok(file)
    }

    /// Reads and checks one block of its own file.
    pub fn block<'a>(&self, file: &File, offset: u64, buffer: &'a mut Vec<u8>) -> Result<Block<'a>, Failure> {
        let Range { start, end } = self.in_file(offset..offset + 1);
        buffer.resize(buffer.len().max((end - start) as usize), 0);
        let bytes = &mut buffer[..(end - start) as usize];
        file.read_exact_at(bytes, start).map_err(blame)?;
        Ok(Block { offset, checksum: self.check(offset, bytes)?, bytes })
    }

    /// The same, expanded.
    pub fn original(&self, file: &File, offset: u64) -> Result<Vec<u8>, Failure> {
        let (size, mut bytes) = ((self.length - offset).min(BLOCK as u64) as usize, Vec::new());
        if self.block(file, offset, &mut bytes)?.bytes.len() == size {
            return Ok(bytes);
        }
        Codec::default().expand(&bytes, size).map(<[u8]>::to_vec).map_err(|_| Failure::Malformed)
    }

    /// Where the file has the blocks that `range` touches.
    fn in_file(&self, range: Range<u64>) -> Range<u64> {
        self.starts[range.start as usize / BLOCK]..self.starts[(range.end as usize).div_ceil(BLOCK)]
    }

    fn check(&self, offset: u64, bytes: &[u8]) -> Result<u32, Failure> {
        let checksum = Block::new(offset, bytes).checksum;
        if checksum != self.checksums[offset as usize / BLOCK] {
            return Err(Failure::Damaged(io::Error::other(format!("the block at byte {offset} is wrong"))));
        }
        Ok(checksum)
    }

    /// Checks the blocks in a `range` of its own file as the disk has them, and says how many bytes they stand for.
    /// The page cache is neither trusted nor disturbed, where the file system allows that.
    pub fn check_on_disk(&self, range: Range<u64>, buffer: &mut Vec<u8>) -> Result<u64, Failure> {
        let range = range.start..range.end.min(self.length);
        if range.is_empty() {
            return Ok(0);
        }
        let stored = self.in_file(range.clone());
        let first = stored.start - stored.start % SECTOR as u64;
        let len = (stored.end - first) as usize;
        let file = self.open()?;
        buffer.resize(len.next_multiple_of(SECTOR) + SECTOR, 0);
        let start = buffer.as_ptr().addr().wrapping_neg() % SECTOR;
        let aligned = &mut buffer[start..][..len.next_multiple_of(SECTOR)];
        let _ = fcntl_setfl(&file, OFlags::DIRECT);
        let is_read = match file.read_at(aligned, first) {
            Ok(read) => read >= len,
            Err(error) if error.kind() == ErrorKind::InvalidInput => false,
            Err(error) => return Err(blame(error)),
        };
        if !is_read {
            let _ = fcntl_setfl(&file, OFlags::empty());
            file.read_exact_at(&mut aligned[..len], first).map_err(blame)?;
        }
        for offset in range.clone().step_by(BLOCK) {
            let Range { start, end } = self.in_file(offset..offset + 1);
            self.check(offset, &aligned[(start - first) as usize..(end - first) as usize])?;
        }
        Ok(range.end - range.start)
    }

    /// Lends the files of the copy by their numbers: its own, and then its segments. Gives `None` after the last.
    pub fn with_file<T>(
        &self,
        number: usize,
        read: impl FnOnce(&Synced) -> Result<T, Failure>,
    ) -> Option<Result<T, Failure>> {
        match number.checked_sub(1) {
            None => Some(read(self)),
            Some(segment) => Some(self.tails.segments().nth(segment)?.lend(read)),
        }
    }

    pub fn set_in_doubt(&self, is_in_doubt: bool) {
        self.is_in_doubt.store(is_in_doubt, SeqCst);
    }

    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt.load(SeqCst)
    }

    /// Every reader within the vault holds a reference, so whoever owns this knows that there is none.
    pub fn into_reusable(self) -> Option<Name> {
        let Synced { mut name, is_handed_out, .. } = self;
        (!is_handed_out.into_inner() && name.change_to(name.0.with_extension(BLANK)).is_ok()).then_some(name)
    }
}

/// A copy that is being read, and checked as it goes.
pub struct Reading {
    copy: Arc<Synced>,
    file: File,
    tails: TailReader,
    buffer: Vec<u8>,
}

impl Reading {
    pub fn open(copy: Arc<Synced>) -> Result<Reading, Failure> {
        Ok(Reading { file: copy.open()?, copy, tails: TailReader::default(), buffer: Vec::new() })
    }

    /// Whether its own file is the whole checkpoint, with nothing compressed.
    pub fn is_plain_file(&self) -> bool {
        self.copy.stored() == self.copy.length() && self.copy.tails.length() == 0
    }

    /// Only for a copy that is a plain file.
    pub fn into_file(self) -> File {
        self.copy.is_handed_out.store(true, SeqCst);
        self.file
    }

    pub fn into_copy(self) -> Arc<Synced> {
        self.copy
    }
}

impl Blocks for Reading {
    fn length(&self) -> u64 {
        self.copy.length()
    }

    fn block(&mut self, offset: u64, size: usize) -> Result<Block<'_>, Failure> {
        let in_own_file = self.copy.length.saturating_sub(offset) as usize;
        if in_own_file >= size {
            return self.copy.block(&self.file, offset, &mut self.buffer);
        }
        if in_own_file > 0 {
            self.buffer = self.copy.original(&self.file, offset)?;
        }
        self.buffer.resize(size, 0);
        let tails = &mut self.buffer[in_own_file..];
        self.tails.read(&self.copy.tails, offset.saturating_sub(self.copy.length), tails)?;
        Ok(Block::new(offset, &self.buffer))
    }
}

/// A good copy must not be deleted because the disk fails for a while, nor doubted because the daemon is short of
/// descriptors or memory.
fn blame(error: io::Error) -> Failure {
    match Errno::from_io_error(&error) {
        Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::AGAIN | Errno::INTR) => Failure::Read(error),
        // An error with no number is the end of a file that has been cut short.
        Some(Errno::NOENT) | None => Failure::Damaged(error),
        Some(_) => Failure::Unreadable(error),
    }
}
