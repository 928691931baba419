//! The times of change (`ctime`) of what a roll-back has put back.
//!
//! No call can set one. So a roll-back notes, for each that it leaves, the one that it stands for, and the job is shown
//! that. A note is a symbolic link, which is read without a descriptor. It ceases to apply with the file's next change.

use crate::attributes::Time;
use crate::keeping::{found, refresh};
use crate::outage::{is_outage, wait_out};
use crate::{Undo, as_path, directory, step};
use rustix::fs::{self, AtFlags, CWD, Statx, StatxFlags};
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

pub(crate) const CHANGED: &str = "changed";

/// When a file, a directory or a link was last changed, as the file system has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changed {
    pub inode: u64,
    pub time: Time,
}

impl Changed {
    pub(crate) fn of(status: &Statx) -> Changed {
        Changed { inode: status.stx_ino, time: (status.stx_ctime.tv_sec, status.stx_ctime.tv_nsec) }
    }

    fn note(self, directory: &Path) -> PathBuf {
        directory.join(format!("{CHANGED}/{}.{}.{}", self.time.0, self.time.1, self.inode))
    }

    /// The time that the job is to see. `directory` is [`Undo::directory`]. This does not call the C library.
    pub fn shown(self, directory: &[u8]) -> Result<Time> {
        match fs::readlink(self.note(as_path(directory)), Vec::new()) {
            Err(Errno::NOENT) => Ok(self.time),
            text => parse(text?.as_bytes()).ok_or(Errno::BADMSG),
        }
    }
}

fn parse(text: &[u8]) -> Option<Time> {
    let mut parts = str::from_utf8(text).ok()?.split('.');
    Some((parts.next()?.parse().ok()?, parts.next()?.parse().ok()?))
}

impl Undo {
    /// Comes after the last change to any of these paths.
    pub(crate) fn note_times<'a>(&self, back: impl Iterator<Item = (&'a Path, Changed)>) -> Result<()> {
        let (notes, mut tick) = (self.directory.join(CHANGED), 0);
        for (path, then) in back {
            let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_FORCE_SYNC;
            let status = found(fs::statx(CWD, path, flags, StatxFlags::BASIC_STATS))?;
            let Some(now) = status.as_ref().map(Changed::of).filter(|&now| now != then) else { continue };
            // The record may have a time that an earlier roll-back left.
            let (seconds, nanoseconds) = then.shown(self.directory.as_os_str().as_encoded_bytes())?;
            step()?;
            directory::make(&notes)?;
            match fs::symlink(format!("{seconds}.{nanoseconds}"), now.note(&self.directory)) {
                Ok(()) | Err(Errno::EXIST) => tick = tick.max(if now.time.1 == 0 { 1010 } else { 10 }),
                Err(errno) => return Err(errno),
            }
        }
        // The next change must give another time. Those move in ticks of up to 10 ms, or in whole seconds.
        std::thread::sleep(Duration::from_millis(tick));
        if notes.exists() { directory::sync(&notes).and(directory::sync(&self.directory)) } else { Ok(()) }
    }

    /// The seconds outside which [`Changed::shown`] need not be asked.
    pub fn noted_seconds(&self) -> Result<Range<i64>> {
        let notes = self.directory.join(CHANGED);
        let names =
            wait_out(|&errno| is_outage(errno), |_| refresh(&notes).and_then(|()| directory::list(&notes)))?;
        let seconds = || names.iter().filter_map(|name| Some(parse(name)?.0));
        Ok(seconds().min().unwrap_or(0)..seconds().max().map_or(0, |last| last + 1))
    }
}
