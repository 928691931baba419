//! Which directories a job may use. Whoever owns one, or may write in it, can swap the files there for others.
//!
//! The directory above may be anybody's, as /tmp and a group's project directory are. So a path may lead elsewhere
//! a moment after it was checked, and whatever decides what runs is read through a [`Checked`] directory or a [guard](crate::JobDir::guard).

use crate::Error;
use rustix::fs::{Mode, OFlags};
use std::fs::{self, DirBuilder};
use std::io::{ErrorKind, Read};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

const ROOT: u32 = 0;
const STICKY: u32 = 0o1000;
const OTHERS_MAY_WRITE: u32 = 0o022;

/// Says whether there is a directory at `path`, and fails if that is not this user's alone. Call before anything in it is
/// run or written.
pub fn check_job_directory(path: &Path) -> Result<bool, Error> {
    Checked::open(path).map(|found| found.is_some())
}

/// A job directory that is open, and has been found to be this user's alone.
pub struct Checked(OwnedFd);

impl Checked {
    /// `None` if there is no directory.
    pub fn open(path: &Path) -> Result<Option<Checked>, Error> {
        if mode_of("job directory", path, |owner| owner == user())?.is_none() {
            return Ok(None);
        }
        let (found, directory) = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())
            .and_then(|directory| Ok((rustix::fs::fstat(&directory)?, directory)))
            .map_err(|errno| Error::io("read", path)(errno.into()))?;
        if found.st_uid != user() {
            Err(Error::Foreign("job directory", path.into()))
        } else if found.st_mode & OTHERS_MAY_WRITE != 0 {
            Err(Error::Exposed("job directory", path.into()))
        } else {
            Ok(Some(Checked(directory)))
        }
    }

    /// Has its path outlast an `exec`, since an interpreter opens what it is to run only after that.
    pub fn pass_on(&self) -> std::io::Result<()> {
        Ok(rustix::io::fcntl_setfd(&self.0, rustix::io::FdFlags::empty())?)
    }

    /// It leads to this very directory, wherever that is moved, until this is dropped or the process runs another program.
    pub fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.0.as_raw_fd()).into()
    }
}

/// Reads a job's key. Root may read any, so a link must not lead it to another user's.
pub(crate) fn read_own(path: &Path) -> std::io::Result<Vec<u8>> {
    let (mut file, mut bytes) = (regrow_nfs::open(path)?, Vec::new());
    if file.metadata()?.uid() != user() {
        return Err(std::io::Error::new(ErrorKind::PermissionDenied, "it belongs to another user"));
    }
    file.read_to_end(&mut bytes).map(|_| bytes)
}

/// Makes the directory of a new job, unless there is one already.
pub(crate) fn make_job_directory(path: &Path) -> Result<(), Error> {
    let made = path.parent().map_or(Ok(()), fs::create_dir_all);
    made.and_then(|()| DirBuilder::new().recursive(true).mode(0o700).create(path))
        .map_err(Error::io("create the job directory", path))
}

/// Fails if another user has something at the `path` of a new job.
pub(crate) fn check_owner(path: &Path) -> Result<(), Error> {
    mode_of("job directory", path, |owner| owner == user()).map(drop)
}

/// Makes `store` if need be, and checks it. If it cannot be made, whoever writes in it will find out why.
pub fn claim_store(store: &Path) -> Result<(), Error> {
    DirBuilder::new().recursive(true).mode(0o700).create(store).map_or(Ok(()), |()| check_store(store))
}

/// Fails unless each machine can safely have a directory in `store`. In a sticky one, nobody can replace another's.
pub(crate) fn check_store(store: &Path) -> Result<(), Error> {
    match mode_of("store", store, |owner| owner == user() || owner == ROOT)? {
        Some(mode) if mode & OTHERS_MAY_WRITE != 0 && mode & STICKY == 0 => {
            Err(Error::Exposed("store", store.into()))
        }
        _ => Ok(()),
    }
}

/// `None` if there is no directory. A link counts too, since its owner can point it elsewhere.
fn mode_of(role: &'static str, path: &Path, is_trusted: impl Fn(u32) -> bool) -> Result<Option<u32>, Error> {
    // A slash at its end would have a link followed.
    let name = PathBuf::from_iter(path.components());
    match regrow_nfs::symlink_metadata(&name).and_then(|link| Ok((link, regrow_nfs::metadata(&name)?))) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
        Err(error) => Err(Error::io("read", path)(error)),
        Ok((link, found)) if !is_trusted(found.uid()) || !is_trusted(link.uid()) && link.uid() != ROOT => {
            Err(Error::Foreign(role, path.into()))
        }
        Ok((_, found)) => Ok(found.is_dir().then_some(found.mode())),
    }
}

pub(crate) fn user() -> u32 {
    rustix::process::geteuid().as_raw()
}
