//! The vault's directory, and the names of the files in it.

use crate::recycled_files::RecycledFiles;
use crate::room::{is_in_memory, reserve};
use regrow_protocol::{Basis, CheckpointId};
use rustix::fs::OFlags;
use std::fs::{self, DirBuilder, DirEntry, File, Metadata, OpenOptions, Permissions, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread;

const PREFIX: &str = "rank-";
const PARTIAL: &str = "partial";
const COMPLETE: &str = "checkpoint";
const TAILS: &str = "tails";
const UNCHANGED: &str = "unchanged";
const BLANK: &str = "blank";
/// Names a file that is only a trial.
const NO_CHECKPOINT: CheckpointId =
    CheckpointId { rank: 0, incarnation: 0, number: 0, basis: Basis::SelfContained };

/// Freeing a file's pages takes a core 30 ms for 256 MiB, and the job's end waits for it.
const SWEEPERS: usize = 8;

/// What a file is to its copy.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Own,
    Tails,
    Unchanged,
}

pub struct StoreDir {
    path: PathBuf,
    /// Locked for as long as the vault is open. It is replaced if somebody deletes it.
    directory: Mutex<Arc<File>>,
    /// Makes every file's name new, so that no copy is ever overwritten under a reader. It starts at random, so that a vault
    /// whose directory has been moved away never names a file of the one that has taken its place.
    serial: AtomicU64,
    closed: AtomicBool,
    pub is_in_memory: bool,
    pub recycled_files: RecycledFiles,
}

impl StoreDir {
    pub fn open(path: &Path) -> io::Result<StoreDir> {
        let directory = claim(path)?;
        let store_dir = StoreDir {
            path: path.into(),
            is_in_memory: is_in_memory(&directory)?,
            directory: Mutex::new(directory),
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
                // A file escapes a sweep if it is renamed meanwhile, which can still happen to it three times.
                let _ = (0..4).any(|_| self.sweep().is_err() || fs::remove_dir(&self.path).is_ok());
            }
            let _ = self.directory().unlock();
        }
    }

    pub fn check(path: &Path) -> io::Result<()> {
        // A child that is being started would keep a lock that is merely dropped.
        if path.exists() { claim(path).map(|directory| _ = directory.unlock()) } else { Ok(()) }
    }

    pub fn has_files_in(path: &Path) -> bool {
        let mut entries = fs::read_dir(path).into_iter().flatten().flatten();
        entries.any(|entry| entry.file_name().to_str().is_some_and(is_ours))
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
            is_in_memory: false,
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
            let parts = ours.chunks(ours.len().div_ceil(SWEEPERS).max(1));
            let jobs = parts.map(|part| move || part.iter().try_for_each(delete));
            let threads: Vec<_> =
                jobs.map(|job| (job, thread::Builder::new().spawn_scoped(scope, job))).collect();
            threads
                .into_iter()
                .try_for_each(|(job, thread)| thread.map_or_else(|_| job(), |it| it.join().unwrap()))
        })?;
        Ok(others.len())
    }

    pub fn create(&self, id: CheckpointId) -> io::Result<(File, Name)> {
        let path = self.new_path(id)?;
        self.restore_directory()?;
        let file = File::options().read(true).write(true).create_new(true).mode(0o600).open(&path)?;
        Ok((file, Name(path)))
    }

    pub fn begin(&self, id: CheckpointId, kind: Kind, length: u64) -> io::Result<Partial<'_>> {
        let recycled = (kind == Kind::Own).then(|| self.recycled_files.take(id.rank)).flatten();
        let reused = recycled.and_then(|recycled| self.reuse(recycled, id, length).ok());
        let (file, name) = reused.map_or_else(|| self.create(id), Ok)?;
        reserve(&file, length).or_else(|error| {
            if self.recycled_files.delete(|_| true) { reserve(&file, length) } else { Err(error) }
        })?;
        Ok(Partial { store_dir: self, file, name, kind })
    }

    pub fn space(&self) -> io::Result<rustix::fs::StatVfs> {
        Ok(rustix::fs::fstatvfs(self.directory())?)
    }

    /// Whether a file of this length could be made now.
    pub fn try_room(&self, length: u64) -> io::Result<()> {
        self.restore_directory()?;
        reserve(&tempfile::tempfile_in(&self.path)?, length)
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
        [PARTIAL, COMPLETE, TAILS, UNCHANGED, BLANK].contains(&extension) && numbers.eq([true; 4])
    })
}

/// A directory entry, which is deleted when this is dropped. That may wait for the disk.
pub struct Name(PathBuf);

impl Name {
    /// Whoever may write in a directory above the store can put another store in its place, with files of their own.
    pub fn open(&self, options: &mut OpenOptions) -> io::Result<(File, Metadata)> {
        let file = options.custom_flags(OFlags::NOFOLLOW.bits() as i32).open(&self.0)?;
        let found = file.metadata()?;
        if is_this_users(&found) { Ok((file, found)) } else { Err(io::Error::other("it is another user's")) }
    }

    /// Marks the file as one that is only kept to be written over.
    pub fn mark_as_blank(&mut self) -> io::Result<()> {
        self.change_to(self.0.with_extension(BLANK))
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
    pub file: File,
    name: Name,
    kind: Kind,
}

impl Partial<'_> {
    /// Puts what has been written on the disk, and then its name.
    pub fn sync(mut self) -> io::Result<Name> {
        self.file.sync_all()?;
        let extension = match self.kind {
            Kind::Own => COMPLETE,
            Kind::Tails => TAILS,
            Kind::Unchanged => UNCHANGED,
        };
        self.name.change_to(self.name.0.with_extension(extension))?;
        self.store_dir.directory().sync_all()?;
        Ok(self.name)
    }
}
