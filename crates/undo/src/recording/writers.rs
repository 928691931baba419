//! When the job was done with each file that it has changed. A file that has been modified since is somebody else's work.
//!
//! ```text
//! SHELF/marks/FILE.TOKEN.420.100.writing       a process may be changing it, and found that mode and group. The mark's
//!                                              own time is about that of its latest change
//! SHELF/marks/FILE.TOKEN.420.100.1700.5.left   it has finished, and the file then had this time of modification
//! ```
//!
//! One is renamed to the other. A process that is killed leaves the first, and so does a change whose end nothing shows,
//! such as a mapping. A roll-back then knows only that the job has changed nothing since it was last alive.

use super::UndoRecorder;
use super::looking::{Reach, Seen, glance};
use super::shares::key_of_share;
use crate::attributes::Time;
use crate::record::{Id, Key};
use rustix::fs::{self, AtFlags, CWD, Statx, StatxFlags, Timespec, Timestamps};
use rustix::io::Result;
use rustix::process::{Pid, getpid};
use rustix::time::{ClockId, clock_gettime};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::time::Duration;

pub const WRITING: &str = "writing";
pub const LEFT: &str = "left";

/// While a process changes a file, it renews the time of its mark this often.
const DATED_EVERY: Duration = Duration::from_secs(1);
/// Bounds the renames in that time for a file that stays open.
const MOST_PAUSES: u32 = 4;

/// One process's mark for one descriptor.
pub struct Writer {
    process: Pid,
    inode: (u64, u64),
    stem: String,
    left: Option<Time>,
    dated: Duration,
    pauses: u32,
}

fn now() -> Duration {
    Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default()
}

fn modified(status: &Statx) -> Time {
    (status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec)
}

fn stem(token: Key, status: &Statx) -> String {
    format!("{token:x}.{}.{}", status.stx_mode & 0o777, status.stx_gid)
}

fn kind(stem: &str, left: Option<Time>) -> String {
    left.map_or_else(|| format!("{stem}.{WRITING}"), |it| format!("{stem}.{}.{}.{LEFT}", it.0, it.1))
}

/// The ending of a roll-back's own mark, before it changes the file or once it `has_left` that.
pub fn mark_of_roll_back(status: &Statx, has_left: bool) -> String {
    kind(&stem(0, status), has_left.then(|| modified(status)))
}

impl UndoRecorder {
    /// Says whether this process is marked as changing the file through this descriptor, which needs no other.
    pub(super) fn goes_on_writing(&mut self, id: Id, file: BorrowedFd) -> bool {
        let key = (file.as_raw_fd(), id);
        let Some(mut writer) = self.writers.remove(&key).filter(|it| it.process == getpid()) else {
            return false;
        };
        let path = |left| self.path_of_mark(key_of_share(id.file), &kind(&writer.stem, left));
        if writer.left.is_some() && fs::rename(path(writer.left), path(None)).is_err() {
            return false;
        }
        if now().abs_diff(writer.dated) > DATED_EVERY {
            let time = Timespec { tv_sec: 0, tv_nsec: fs::UTIME_NOW };
            let times = Timestamps { last_access: time, last_modification: time };
            if fs::utimensat(CWD, path(None), &times, AtFlags::SYMLINK_NOFOLLOW).is_err() {
                return false;
            }
            (writer.dated, writer.pauses) = (now(), 0);
        }
        self.writers.insert(key, Writer { left: None, ..writer });
        true
    }

    /// The file is about to be modified. Only for the program's `descriptor` will it be known when that has ended.
    pub(super) fn mark_writer(&mut self, seen: &Seen, descriptor: Option<BorrowedFd>) -> Result<()> {
        let volume = self.volume(seen)?;
        if !seen.kind.is_file() || volume.reach != Reach::Within {
            return Ok(());
        }
        let id = volume.identify(seen.file.as_fd())?;
        if descriptor.is_some_and(|file| self.goes_on_writing(id, file)) {
            return Ok(());
        }
        let Some(status) = seen.status()? else { return Ok(()) };
        let stem = stem(descriptor.map_or(Ok(1), |_| crate::undo_log::random_key())?, &status);
        self.mark(key_of_share(id.file), &kind(&stem, None), b"-")?;
        if let Some(file) = descriptor {
            let (_, device, inode) = glance(seen.file.as_fd())?;
            let writer = Writer {
                process: getpid(),
                inode: (device, inode),
                stem,
                left: None,
                dated: now(),
                pauses: 0,
            };
            self.writers.insert((file.as_raw_fd(), id), writer);
        }
        Ok(())
    }

    /// This process has made every change through these descriptors that it has announced. They are still open.
    pub fn before_closing(&mut self, descriptors: std::ops::RangeInclusive<RawFd>) {
        self.leave(|fd, _| descriptors.contains(&fd));
    }

    /// The same for all of them, though it may soon go on.
    pub fn pause(&mut self) {
        self.leave(|_, writer| writer.pauses < MOST_PAUSES);
    }

    /// A mark that cannot be renamed only makes a roll-back less exact.
    fn leave(&mut self, is_meant: impl Fn(RawFd, &Writer) -> bool) {
        let mut writers = std::mem::take(&mut self.writers);
        for (&(fd, id), writer) in &mut writers {
            // A power cut could keep a later change, and lose the renaming that came before it.
            let lasts = || self.volumes.get(&writer.inode.0).is_some_and(|it| !it.outlasts_marks);
            if writer.left.is_some() || !is_meant(fd, writer) || !lasts() || writer.process != getpid() {
                continue;
            }
            // SAFETY: the descriptor is only looked at, and the look shows if it is closed or another's by now.
            let file = unsafe { BorrowedFd::borrow_raw(fd) };
            let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
            let is_same = glance(file).is_ok_and(|(_, device, inode)| (device, inode) == writer.inode);
            let Some(Ok(status)) = is_same.then(|| fs::statx(file, c"", flags, StatxFlags::MTIME)) else {
                continue;
            };
            let path = |left| self.path_of_mark(key_of_share(id.file), &kind(&writer.stem, left));
            if fs::rename(path(None), path(Some(modified(&status)))).is_ok() {
                (writer.left, writer.pauses) = (Some(modified(&status)), writer.pauses + 1);
            }
        }
        self.writers = writers;
    }
}
