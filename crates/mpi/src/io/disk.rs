//! One rank's descriptor for a file, and MPI's names for what can go wrong with it.
//!
//! `std::fs` calls the C library, which is what lets these calls be recorded.
//!
//! An NFS client's cache would break MPI's consistency: it widens a write to a whole page, over other machines' bytes, and
//! answers reads from what it saw earlier. So on NFS the cache is not used at all. Locks would do too, but NFS 3 keeps
//! those of a lost machine. journal/mpi-io.md has the options.

use std::cell::{Cell, OnceCell, Ref, RefCell};
use std::ffi::OsStr;
use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use super::striping::Layout;
use crate::constants::*;
use crate::error::{Error, Result};
use crate::info::Info;

/// MPICH takes these before a colon, in either case, to name a kind of file system. Here the file itself says which it is on.
const FILE_SYSTEMS: [&str; 8] = ["ufs", "nfs", "lustre", "gpfs", "panfs", "xfs", "pvfs2", "beegfs"];

const MOST_READ_DIRECTLY: usize = 4 << 20;

pub struct Disk {
    /// `None` once it has been closed.
    file: RefCell<Option<fs::File>>,
    path: PathBuf,
    is_unsynced: Cell<bool>,
    /// The error of a sync. The kernel reports it once, but the bytes stay lost.
    unstored: OnceCell<io::Error>,
    is_direct: bool,
}

impl Disk {
    /// Opens it for the first rank, which gives a new file the layout that `hints` ask for.
    pub fn create(name: &Path, mode: i32, hints: &Info) -> Result<Self> {
        let layout = Layout::of(hints).filter(|_| mode & MODE_CREATE != 0);
        let is_made = layout.is_some_and(|layout| layout.create(path_in(name)));
        Self::open(name, if is_made { mode & !MODE_EXCL } else { mode })
    }

    /// `mode` is MPI's. `MPI_MODE_APPEND` only places the pointers, so it is not `O_APPEND`.
    pub fn open(name: &Path, mode: i32) -> Result<Self> {
        let (path, has) = (path_in(name), |flag| mode & flag != 0);
        let creation = match (has(MODE_CREATE), has(MODE_EXCL)) {
            (true, true) => libc::O_CREAT | libc::O_EXCL,
            (true, false) => libc::O_CREAT,
            (false, _) => 0,
        };
        let mut options = OpenOptions::new();
        options.read(!has(MODE_WRONLY)).write(!has(MODE_RDONLY)).custom_flags(creation);
        regrow_nfs::refresh(path);
        let opened = options.open(path).and_then(|file| Ok((bypass_nfs_cache(&file)?, file)));
        let (is_direct, file) = opened.map_err(|error| failure(path, "opened", &error))?;
        Ok(Self {
            file: Some(file).into(),
            path: path.into(),
            is_unsynced: Cell::new(false),
            unstored: OnceCell::new(),
            is_direct,
        })
    }

    pub fn delete(name: &Path) -> Result<()> {
        regrow_nfs::refresh(path_in(name));
        fs::remove_file(path_in(name)).map_err(|error| failure(path_in(name), "deleted", &error))
    }

    /// All ranks do so before one deletes the file. No archive can hold a deleted file that several have open.
    pub fn close(&self) {
        self.file.take();
    }

    fn file(&self) -> Result<Ref<'_, fs::File>> {
        Ref::filter_map(self.file.borrow(), Option::as_ref)
            .map_err(|_| failure(&self.path, "used", &io::Error::from_raw_os_error(libc::EBADF)))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whether each read and each write is a round trip to the file server.
    pub fn is_direct(&self) -> bool {
        self.is_direct
    }

    pub fn size(&self) -> Result<u64> {
        self.explain("measured", true_size(&*self.file()?))
    }

    /// Fills less than all of `buffer` only at the end of the file.
    pub fn read(&self, buffer: &mut [u8], offset: u64) -> Result<usize> {
        if !self.is_direct {
            return self.fill(buffer, offset);
        }
        // A direct read may zero bytes beyond its count.
        let (mut own, mut done) = (vec![0; buffer.len().min(MOST_READ_DIRECTLY)], 0);
        for piece in buffer.chunks_mut(MOST_READ_DIRECTLY) {
            let len = self.fill(&mut own[..piece.len()], offset + done as u64)?;
            piece[..len].copy_from_slice(&own[..len]);
            done += len;
            if len < piece.len() {
                break;
            }
        }
        Ok(done)
    }

    fn fill(&self, buffer: &mut [u8], offset: u64) -> Result<usize> {
        let mut done = 0;
        while done < buffer.len() {
            match self.file()?.read_at(&mut buffer[done..], offset + done as u64) {
                Ok(0) => break,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                result => done += self.explain("read", result)?,
            }
        }
        Ok(done)
    }

    pub fn write(&self, bytes: &[u8], offset: u64) -> Result<()> {
        self.is_unsynced.set(true);
        self.explain("written", self.file()?.write_all_at(bytes, offset))
    }

    pub fn resize(&self, size: u64) -> Result<()> {
        // NFS skips a change to the length that it has cached.
        self.size()?;
        self.is_unsynced.set(true);
        self.explain("resized", self.file()?.set_len(size))
    }

    pub fn allocate(&self, size: u64) -> Result<()> {
        if size == 0 {
            return Ok(());
        }
        self.is_unsynced.set(true);
        // Without `fallocate`, the C library writes to each block, and reads it first if it is within the cached length.
        let (fd, len) = (self.file()?.as_raw_fd(), self.size()?);
        // SAFETY: takes no pointer.
        let allocate_from =
            |start: u64| unsafe { libc::posix_fallocate(fd, start as i64, (size - start) as i64) };
        let code = match allocate_from(0) {
            libc::EBADF if len < size => allocate_from(len),
            libc::EBADF => 0,
            code => code,
        };
        match code {
            0 => Ok(()),
            code => self.explain("given space", Err(io::Error::from_raw_os_error(code))),
        }
    }

    pub fn sync(&self) -> Result<()> {
        let file = self.file()?;
        // A device such as /dev/null has nothing to store.
        if self.is_unsynced.replace(false)
            && let Err(error) = file.sync_data()
            && error.kind() != ErrorKind::InvalidInput
        {
            self.unstored.get_or_init(|| error);
        }
        self.unstored.get().map_or(Ok(()), |error| Err(failure(&self.path, "stored", error)))
    }

    /// Runs `access` under a lock on `bytes`. `kind` is `F_RDLCK` or `F_WRLCK`.
    pub fn locked<T>(&self, kind: i32, bytes: Range<u64>, access: impl FnOnce() -> Result<T>) -> Result<T> {
        self.lock(kind, &bytes)?;
        let result = access();
        self.lock(libc::F_UNLCK, &bytes).and(result)
    }

    fn lock(&self, kind: i32, bytes: &Range<u64>) -> Result<()> {
        let lock = libc::flock {
            l_type: kind as i16,
            l_whence: libc::SEEK_SET as i16,
            l_start: bytes.start as i64,
            l_len: (bytes.end - bytes.start) as i64,
            l_pid: 0,
        };
        // SAFETY: this command reads one `flock`.
        while unsafe { libc::fcntl(self.file()?.as_raw_fd(), libc::F_SETLKW, &lock) } != 0 {
            let error = io::Error::last_os_error();
            if error.kind() != ErrorKind::Interrupted {
                return self.explain("locked, as atomic mode and the shared pointer need", Err(error));
            }
        }
        Ok(())
    }

    fn explain<T>(&self, done: &str, result: io::Result<T>) -> Result<T> {
        result.map_err(|error| failure(&self.path, done, &error))
    }
}

/// What the file server says, and not what its client remembers.
fn true_size(file: &fs::File) -> io::Result<u64> {
    let flags = libc::AT_EMPTY_PATH | libc::AT_STATX_FORCE_SYNC;
    // SAFETY: zeroes are a valid `statx`, and the call reads one string and fills one of those.
    unsafe {
        let mut status: libc::statx = std::mem::zeroed();
        checked(libc::statx(file.as_raw_fd(), c"".as_ptr(), flags, libc::STATX_SIZE, &mut status))
            .map(|()| status.stx_size)
    }
}

/// Returns whether `file` is on NFS. Replay needs the same answer, so this cannot be left to `regrow_nfs`.
fn bypass_nfs_cache(file: &fs::File) -> io::Result<bool> {
    // SAFETY: zeroes are a valid `statfs`, which the first call fills. The second takes no pointer.
    unsafe {
        let mut system: libc::statfs = std::mem::zeroed();
        checked(libc::fstatfs(file.as_raw_fd(), &mut system))?;
        if system.f_type != libc::NFS_SUPER_MAGIC {
            return Ok(false);
        }
        checked(libc::fcntl(file.as_raw_fd(), libc::F_SETFL, libc::O_DIRECT)).map(|()| true)
    }
}

fn checked(result: i32) -> io::Result<()> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

fn path_in(name: &Path) -> &Path {
    let mut parts = name.as_os_str().as_bytes().splitn(2, |&byte| byte == b':');
    let is_known = |kind: &[u8]| FILE_SYSTEMS.iter().any(|known| kind.eq_ignore_ascii_case(known.as_bytes()));
    let path = parts.next().filter(|kind| is_known(kind)).and(parts.next());
    path.map_or(name, |path| Path::new(OsStr::from_bytes(path)))
}

fn failure(path: &Path, done: &str, error: &io::Error) -> Error {
    let class = match error.raw_os_error().unwrap_or(0) {
        libc::ENOENT => ERR_NO_SUCH_FILE,
        libc::EEXIST => ERR_FILE_EXISTS,
        libc::EACCES | libc::EPERM => ERR_ACCESS,
        libc::EROFS => ERR_READ_ONLY,
        libc::ENOSPC => ERR_NO_SPACE,
        libc::EDQUOT => ERR_QUOTA,
        libc::EBUSY | libc::ETXTBSY => ERR_FILE_IN_USE,
        libc::ENAMETOOLONG | libc::ENOTDIR | libc::EISDIR | libc::ELOOP => ERR_BAD_FILE,
        _ => ERR_IO,
    };
    Error::new(class, format!("{} could not be {done}: {error}.", path.display()))
}
