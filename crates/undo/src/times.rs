//! The times of change (`ctime`) and of birth of what a roll-back has put back.
//!
//! No call can set one. So a roll-back notes, for each that it leaves, the one that it stands for, and the job is shown
//! that. A note is a symbolic link, which is read without a descriptor. It ceases to apply when that time changes.

use crate::attributes::Time;
use crate::outage::{is_outage, wait_out};
use crate::recording::{found, refresh};
use crate::{Undo, as_path, directory, step};
use rustix::fs::{self, AtFlags, CWD, Statx, StatxFlags};
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

pub(crate) const CHANGED: &str = "changed";

/// When a file, a directory or a link was last changed and when it was made, as the file system has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changed {
    pub inode: u64,
    pub time: Time,
    born: Option<Time>,
}

impl Changed {
    pub(crate) const FIELDS: StatxFlags = StatxFlags::BASIC_STATS.union(StatxFlags::BTIME);

    pub(crate) fn of(status: &Statx) -> Changed {
        let has_birth = status.stx_mask & StatxFlags::BTIME.bits() != 0;
        Changed {
            inode: status.stx_ino,
            time: (status.stx_ctime.tv_sec, status.stx_ctime.tv_nsec),
            born: has_birth.then_some((status.stx_btime.tv_sec, status.stx_btime.tv_nsec)),
        }
    }
}

/// Which of a file's times is meant.
#[derive(Clone, Copy, Debug)]
pub enum Moment {
    Change,
    Birth,
}

impl Moment {
    fn note(self, inode: u64, time: Time, directory: &Path) -> PathBuf {
        directory.join(format!("{CHANGED}/{}.{}.{inode}.{self:?}", time.0, time.1))
    }

    /// What the job is to see for `time`. `directory` is [`Undo::directory`]. This does not call the C library.
    pub fn shown(self, inode: u64, time: Time, directory: &[u8]) -> Result<Time> {
        match fs::readlink(self.note(inode, time, as_path(directory)), Vec::new()) {
            Err(Errno::NOENT) => Ok(time),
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
            let status = found(fs::statx(CWD, path, flags, Changed::FIELDS))?;
            let Some(now) = status.as_ref().map(Changed::of).filter(|&now| now != then) else { continue };
            let births = now.born.zip(then.born).filter(|(now, then)| now != then);
            let births = births.map(|times| (Moment::Birth, times));
            for (moment, (time, old)) in [(Moment::Change, (now.time, then.time))].into_iter().chain(births) {
                // The record may have a time that an earlier roll-back left.
                let old = moment.shown(then.inode, old, self.directory.as_os_str().as_encoded_bytes())?;
                step()?;
                directory::make(&notes)?;
                match fs::symlink(
                    format!("{}.{}", old.0, old.1),
                    moment.note(now.inode, time, &self.directory),
                ) {
                    Ok(()) | Err(Errno::EXIST) => tick = tick.max(if time.1 == 0 { 1010 } else { 10 }),
                    Err(errno) => return Err(errno),
                }
            }
        }
        // The next change must give another time. Those move in ticks of up to 10 ms, or in whole seconds.
        std::thread::sleep(Duration::from_millis(tick));
        if regrow_nfs::exists(&notes) {
            directory::sync(&notes).and(directory::sync(&self.directory))
        } else {
            Ok(())
        }
    }

    /// The seconds outside which [`Moment::shown`] need not be asked.
    pub fn noted_seconds(&self) -> Result<Range<i64>> {
        let notes = self.directory.join(CHANGED);
        let names =
            wait_out(|&errno| is_outage(errno), |_| refresh(&notes).and_then(|()| directory::list(&notes)))?;
        let seconds = || names.iter().filter_map(|name| Some(parse(name)?.0));
        Ok(seconds().min().unwrap_or(0)..seconds().max().map_or(0, |last| last + 1))
    }
}
