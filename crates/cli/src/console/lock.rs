//! The lock of the one console that writes the journal.
//!
//! NFS 3 keeps a lost machine's lock until that machine is back. So on NFS the holder also touches the file, and if it stops,
//! the others go on to a new one: `console.lock.1`, and so on. Only the last counts. The holder may merely have been paused,
//! so it looks for a later file before it acknowledges anything.
//!
//! NFS 4 takes the lock from a holder that is cut off, and does not tell it. So each holder on NFS makes a new file.

use regrow_nfs::OpenFresh;
use rustix::fs::{Timespec, Timestamps, UTIME_NOW};
use std::fs::{File, OpenOptions, TryLockError};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

pub const NAME: &str = "console.lock";
const TOUCH_EVERY: Duration = Duration::from_secs(5);
const ABANDONED_AFTER: Duration = Duration::from_secs(30);

pub struct Lock {
    file: File,
    directory: PathBuf,
    number: u32,
    /// `None` unless it is on NFS.
    touched: Option<Instant>,
}

impl Lock {
    /// `None` while another console has it.
    pub fn take(directory: &Path) -> io::Result<Option<Lock>> {
        let (mut number, mut passed) = (last_number(directory)?, Vec::new());
        loop {
            let path = path_of(directory, number);
            let open = |is_new| {
                OpenOptions::new().create_new(is_new).create(true).append(true).mode(0o600).open_fresh(&path)
            };
            let (is_new, file) = match open(true) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => (false, open(false)?),
                file => (true, file?),
            };
            let is_on_nfs = regrow_nfs::is_regular(file.as_fd())?;
            // Without locks, the daemons still give their output to one console only.
            let is_locked = regrow_job::try_lock(&file)?;
            if is_locked && (is_new || !is_on_nfs) {
                let touched = is_on_nfs.then(|| touch(&file)).transpose()?;
                return Ok(Some(Lock { file, directory: directory.into(), number, touched }));
            } else if !(is_locked || is_on_nfs && is_abandoned(&file, directory)?) {
                return Ok(None);
            }
            // Its lock keeps others from racing for the next.
            passed.push(file);
            number += 1;
        }
    }

    pub fn is_held_in(directory: &Path) -> bool {
        (last_number(directory).and_then(|number| regrow_nfs::open(path_of(directory, number))))
            .is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }

    /// Whether an earlier console may still write.
    pub fn has_predecessor(&self) -> bool {
        self.number > 0
    }

    /// Call every second or so.
    pub fn keep(&mut self) -> io::Result<()> {
        if self.touched.is_some_and(|touched| touched.elapsed() >= TOUCH_EVERY) {
            self.touched = Some(touch(&self.file)?);
            self.confirm()?;
        }
        Ok(())
    }

    /// Fails if another console has taken this one's place.
    pub fn confirm(&self) -> io::Result<()> {
        if self.touched.is_some() && last_number(&self.directory)? > self.number {
            return Err(io::Error::other("this console was silent for so long that another keeps it now"));
        }
        Ok(())
    }
}

impl Drop for Lock {
    /// Closing is not enough while a child that another thread has forked still has the descriptor.
    fn drop(&mut self) {
        let _ = self.file.unlock();
    }
}

fn path_of(directory: &Path, number: u32) -> PathBuf {
    directory.join(if number == 0 { NAME.into() } else { format!("{NAME}.{number}") })
}

fn last_number(directory: &Path) -> io::Result<u32> {
    let number = |name: &str| name.strip_prefix(NAME)?.strip_prefix('.')?.parse().ok();
    regrow_nfs::read_dir(directory)?
        .try_fold(0, |last, entry| Ok(last.max(entry?.file_name().to_str().and_then(number).unwrap_or(0))))
}

/// Gives it the server's time.
fn touch(file: &File) -> io::Result<Instant> {
    let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
    rustix::fs::futimens(file, &Timestamps { last_access: now, last_modification: now })?;
    Ok(Instant::now())
}

/// Only the server's clock can say so. To read that takes a new file, so this machine's is asked first.
fn is_abandoned(file: &File, directory: &Path) -> io::Result<bool> {
    let touched = file.metadata()?.modified()?;
    let is_recent = |now: SystemTime| now.duration_since(touched).map(|age| age < ABANDONED_AFTER);
    if is_recent(SystemTime::now()).unwrap_or_else(|ahead| ahead.duration() < ABANDONED_AFTER) {
        return Ok(false);
    }
    let probe = tempfile::NamedTempFile::new_in(directory)?;
    Ok(!is_recent(probe.as_file().metadata()?.modified()?).unwrap_or(true))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lock_ends_with_its_holder_though_a_copy_of_its_descriptor_is_open() {
        let job = tempfile::tempdir().unwrap();
        let _inherited = Lock::take(job.path()).unwrap().unwrap().file.try_clone().unwrap();
        assert!(Lock::take(job.path()).unwrap().is_some());
    }
}
