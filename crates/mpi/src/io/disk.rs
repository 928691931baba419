//! One rank's descriptor for a file, and MPI's names for what can go wrong with it.
//!
//! `std::fs` calls the C library, which is what lets these calls be recorded.
//!
//! An NFS client's cache would break MPI's consistency: it widens a write to a whole page, over other machines' bytes, and
//! answers reads from what it saw earlier. So on NFS the cache is not used at all. Locks would do too, but NFS 3 keeps
//! those of a lost machine. journal/mpi-io.md has the options.

use std::cell::{Cell, Ref, RefCell};
use std::ffi::{CStr, CString, OsStr};
use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::constants::*;
use crate::error::{Error, Result};

/// MPICH takes these before a colon, in either case, to name a kind of file system. Here the file itself says which it is on.
const FILE_SYSTEMS: [&str; 8] = ["ufs", "nfs", "lustre", "gpfs", "panfs", "xfs", "pvfs2", "beegfs"];

pub struct Disk {
    /// `None` once it has been closed.
    file: RefCell<Option<fs::File>>,
    path: PathBuf,
    is_unsynced: Cell<bool>,
    is_direct: bool,
}

impl Disk {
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
        refresh_directory_of(path);
        let opened = options.open(path).and_then(|file| Ok((bypass_nfs_cache(&file)?, file)));
        let (is_direct, file) = opened.map_err(|error| failure(path, "opened", &error))?;
        Ok(Self { file: Some(file).into(), path: path.into(), is_unsynced: Cell::new(false), is_direct })
    }

    pub fn delete(name: &Path) -> Result<()> {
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
        let status = fresh_status(self.file()?.as_raw_fd(), c"");
        self.explain("measured", status.map(|status| status.stx_size))
    }

    /// Fills less than all of `buffer` only at the end of the file.
    pub fn read(&self, buffer: &mut [u8], offset: u64) -> Result<usize> {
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
        self.is_unsynced.set(true);
        self.explain("resized", self.file()?.set_len(size))
    }

    pub fn allocate(&self, size: u64) -> Result<()> {
        if size == 0 {
            return Ok(());
        }
        self.is_unsynced.set(true);
        // SAFETY: takes no pointer.
        match unsafe { libc::posix_fallocate(self.file()?.as_raw_fd(), 0, size as i64) } {
            0 => Ok(()),
            code => self.explain("given space", Err(io::Error::from_raw_os_error(code))),
        }
    }

    pub fn sync(&self) -> Result<()> {
        let file = self.file()?;
        match self.is_unsynced.replace(false).then(|| file.sync_data()) {
            // A device such as /dev/null has nothing to store.
            Some(Err(error)) if error.kind() != ErrorKind::InvalidInput => self.explain("stored", Err(error)),
            _ => Ok(()),
        }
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

/// What the file server says, and not what its client remembers. An empty `path` means `directory` itself.
fn fresh_status(directory: RawFd, path: &CStr) -> io::Result<libc::statx> {
    let flags = libc::AT_EMPTY_PATH | libc::AT_STATX_FORCE_SYNC;
    // SAFETY: zeroes are a valid `statx`, and the call reads one string and fills one of those.
    unsafe {
        let mut status = std::mem::zeroed();
        checked(libc::statx(directory, path.as_ptr(), flags, libc::STATX_SIZE, &mut status)).map(|()| status)
    }
}

/// An NFS client believes what it last saw of a name, even that there was none, until it has asked about the directory.
/// If that fails, the open will say why.
fn refresh_directory_of(path: &Path) {
    if let Some(Ok(directory)) = path.parent().map(|it| CString::new(it.as_os_str().as_bytes())) {
        let _ = fresh_status(libc::AT_FDCWD, &directory);
    }
}

/// Returns whether `file` is on NFS.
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
