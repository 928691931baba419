//! The one way to keep other commands out of something in the job directory, from any computer.
//!
//! **The kernel's lock speaks only for its own computer.** Elsewhere it may seem free while it is held, as `flock` does on
//! GPFS, and any lock on Lustre with `localflock` or NFS with `nolock`. It may also outlast a lost machine, as on NFS 3.
//!
//! So a holder writes its computer's boot id in the file, touches that every few seconds, and marks it as released at the
//! end. Whoever finds it released or silent makes the next file, `NAME.1` and so on, which only one can. The last counts.
//! A silent holder may merely have been paused, so it looks for a later file before it commits anything.

use regrow_nfs::OpenFresh;
use regrow_undo::is_on_own_disk;
use regrow_undo::locks::{is_locked, set_lock};
use rustix::fs::{Timespec, Timestamps, UTIME_NOW};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

/// As long as a boot id, so that one takes the other's place with no need for room.
pub(crate) const RELEASED: &[u8; 36] = b"released                           \n";
const TOUCH_EVERY: Duration = Duration::from_secs(2);
/// How long a holder may be silent if the kernel knows of no lock, and if it does.
const SILENT_FOR: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(30)];

/// Where the files of one lock are.
#[derive(Clone)]
pub struct LockName {
    first: PathBuf,
    /// Has the numbered ones.
    directory: PathBuf,
}

pub struct Lock {
    file: File,
    name: LockName,
    number: u32,
    touched: Instant,
}

enum Holder {
    Gone,
    Alive,
    /// It has touched the file at this time, which is too recent to tell.
    Unsure(SystemTime),
}

impl LockName {
    pub(crate) fn new(first: PathBuf, directory: PathBuf) -> LockName {
        LockName { first, directory }
    }

    /// That of the console which writes the journal of the leg in `directory`.
    pub fn of_console(directory: &Path) -> LockName {
        LockName::new(directory.join("console.lock"), directory.into())
    }

    /// `None` while another has it.
    pub fn take(&self) -> io::Result<Option<Lock>> {
        Ok(self.attempt()?.ok())
    }

    /// The same, but it waits until a holder on another computer has shown whether it lives.
    pub fn take_unless_alive(&self) -> io::Result<Option<Lock>> {
        let mut first_seen = None;
        loop {
            match self.attempt()? {
                Err(Holder::Unsure(touched)) if *first_seen.get_or_insert(touched) == touched => {}
                outcome => return Ok(outcome.ok()),
            }
            std::thread::sleep(Duration::from_millis(200));
        }
    }

    pub fn is_held(&self) -> bool {
        let last = self.last_number().and_then(|number| regrow_nfs::open(self.path(number)));
        last.and_then(|file| self.holder(&file)).is_ok_and(|it| !matches!(it, Holder::Gone))
    }

    fn attempt(&self) -> io::Result<Result<Lock, Holder>> {
        let mut number = self.last_number()?;
        loop {
            let open = |is_new| {
                let mut options = File::options();
                options.read(true).write(true).create_new(is_new).mode(0o600).open_fresh(self.path(number))
            };
            let (is_new, file) = match open(true) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => (false, open(false)?),
                file => (true, file?),
            };
            let is_local = is_on_own_disk(file.as_fd());
            if !is_new {
                match self.holder(&file)? {
                    // Only one kernel has this file, and that decides who is next.
                    Holder::Gone if is_local && is_from_here(&file)? => {}
                    Holder::Gone => {
                        number += 1;
                        continue;
                    }
                    holder => return Ok(Err(holder)),
                }
            }
            // Where there are no locks, the touches alone keep others out.
            if set_lock(file.as_fd(), true) == Ok(false) && is_local {
                return Ok(Err(Holder::Alive));
            }
            // So they do on a full disk.
            let _ = file.write_all_at(&regrow_undo::boot_id()?, 0).and_then(|()| file.sync_data());
            return Ok(Ok(Lock { touched: touch(&file)?, file, name: self.clone(), number }));
        }
    }

    fn holder(&self, file: &File) -> io::Result<Holder> {
        let (text, is_locked) = (text_of(file)?, is_locked(file.as_fd()).ok());
        let is_local = is_on_own_disk(file.as_fd());
        if is_local && is_from_here(file)? {
            return Ok(if is_locked == Some(true) { Holder::Alive } else { Holder::Gone });
        }
        let (is_here, touched) = (text == regrow_undo::boot_id()?, file.metadata()?.modified()?);
        if text == RELEASED || is_here && is_locked == Some(false) {
            return Ok(Holder::Gone);
        }
        let patience = SILENT_FOR[usize::from(is_locked == Some(true))];
        Ok(match self.is_older(touched, patience)? {
            true => Holder::Gone,
            false if is_here && is_locked == Some(true) => Holder::Alive,
            false => Holder::Unsure(touched),
        })
    }

    /// Only the server's clock can say so. To read that takes a new file, so this machine's is asked first.
    fn is_older(&self, touched: SystemTime, patience: Duration) -> io::Result<bool> {
        let is_recent =
            |now: SystemTime| now.duration_since(touched).unwrap_or_else(|ahead| ahead.duration()) < patience;
        if is_recent(SystemTime::now()) {
            return Ok(false);
        }
        let probe = tempfile::NamedTempFile::new_in(&self.directory)?;
        Ok(!is_recent(probe.as_file().metadata()?.modified()?))
    }

    fn stem(&self) -> String {
        format!("{}.", self.first.file_name().unwrap_or_default().display())
    }

    fn path(&self, number: u32) -> PathBuf {
        if number == 0 { self.first.clone() } else { self.directory.join(format!("{}{number}", self.stem())) }
    }

    fn last_number(&self) -> io::Result<u32> {
        let stem = self.stem();
        let number = |name: &str| name.strip_prefix(&stem)?.parse().ok();
        regrow_nfs::read_dir(&self.directory)?.try_fold(0, |last, entry| {
            Ok(last.max(entry?.file_name().to_str().and_then(number).unwrap_or(0)))
        })
    }
}

impl Lock {
    /// Whether an earlier holder may still write.
    pub fn has_predecessor(&self) -> bool {
        self.number > 0
    }

    /// Call every second or so.
    pub fn keep(&mut self) -> io::Result<()> {
        if self.touched.elapsed() >= TOUCH_EVERY {
            self.touched = touch(&self.file)?;
            self.confirm()?;
        }
        Ok(())
    }

    /// Fails if another has taken this one's place.
    pub fn confirm(&self) -> io::Result<()> {
        if regrow_nfs::try_exists(self.name.path(self.number + 1))? {
            return Err(io::Error::other("this console was silent for so long that another keeps it now"));
        }
        Ok(())
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        let _ = self.file.write_all_at(RELEASED, 0);
        // Closing is not enough while a child that another thread has forked still has the descriptor.
        let _ = set_lock(self.file.as_fd(), false);
    }
}

fn text_of(file: &File) -> io::Result<Vec<u8>> {
    let mut text = vec![0; RELEASED.len()];
    let len = file.read_at(&mut text, 0)?;
    text.truncate(len);
    Ok(text)
}

/// Whether it names no other computer.
fn is_from_here(file: &File) -> io::Result<bool> {
    let text = text_of(file)?;
    Ok(text.is_empty() || text == RELEASED || text == regrow_undo::boot_id()?)
}

/// Gives it the server's time.
fn touch(file: &File) -> io::Result<Instant> {
    let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
    rustix::fs::futimens(file, &Timestamps { last_access: now, last_modification: now })?;
    Ok(Instant::now())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its kernel's lock does not show here.
    fn held_elsewhere(directory: &Path) -> (LockName, Lock) {
        let name = LockName::of_console(directory);
        let lock = name.take().unwrap().unwrap();
        lock.file.write_all_at(&[b'7'; RELEASED.len()], 0).unwrap();
        set_lock(lock.file.as_fd(), false).unwrap();
        (name, lock)
    }

    #[test]
    fn the_lock_ends_with_its_holder_though_a_copy_of_its_descriptor_is_open() {
        let job = tempfile::tempdir().unwrap();
        let name = LockName::of_console(job.path());
        let _inherited = name.take().unwrap().unwrap().file.try_clone().unwrap();
        assert!(name.take().unwrap().is_some());
    }

    #[test]
    fn a_holder_on_another_computer_keeps_others_out_until_it_has_released_the_lock() {
        let job = tempfile::tempdir().unwrap();
        let (name, lock) = held_elsewhere(job.path());
        lock.file.set_modified(SystemTime::now() + SILENT_FOR[0] / 2).unwrap();
        assert!(name.is_held() && name.take().unwrap().is_none());
        drop(lock);
        assert!(!name.is_held() && name.take().unwrap().is_some());
    }

    #[test]
    fn a_silent_holder_on_another_computer_is_replaced_by_one_other_and_learns_of_that() {
        let job = tempfile::tempdir().unwrap();
        let (name, lock) = held_elsewhere(job.path());
        lock.file.set_modified(SystemTime::now() - SILENT_FOR[0]).unwrap();
        let takers =
            Vec::from_iter((0..8).map(|_| name.clone()).map(|it| std::thread::spawn(move || it.take())));
        let taken = Vec::from_iter(takers.into_iter().filter_map(|it| it.join().unwrap().unwrap()));
        assert!(matches!(&taken[..], [only] if only.has_predecessor() && only.confirm().is_ok()));
        assert!(lock.confirm().is_err());
    }
}
