//! A write that is not its own evidence is preceded by its digest (`write`). If the file and the job directory are both on the
//! computer's own disk, the digest goes there instead of to the loggers. It needs no sync, since whatever loses it loses the file.
//!
//! ```text
//! claims/overwrite-7.2    the latest such write that incarnation 2 of rank 7 was about to make
//! ```

use super::claims::{Kept, Log};
use super::mapped_words::{BusyWords, MappedWords};
use super::write::Progress;
use crate::session::Session;
use regrow_sys::limits::lift_limits;
use rustix::fs::OFlags;
use rustix::io::{Errno, Result};
use std::os::fd::{AsFd, RawFd};

impl Log {
    pub(super) fn name_of_overwrites(&self, incarnation: u32) -> String {
        format!("overwrite-{}.{incarnation}", self.rank)
    }

    pub(super) fn note_overwrite(&mut self, write: Progress) -> Result<()> {
        let bytes = write.map(u64::to_le_bytes);
        let len =
            self.with_file(Kept::Overwrites, |_, file| rustix::io::pwrite(file, bytes.as_flattened(), 0))?;
        if len == size_of::<Progress>() { Ok(()) } else { Err(Errno::NOSPC) }
    }

    /// The latest of each earlier incarnation.
    pub(super) fn overwrites(&self) -> Result<Vec<Progress>> {
        let mut all = Vec::new();
        for incarnation in 0..self.incarnation {
            let (bytes, _) =
                self.read(self.name_of_overwrites(incarnation).as_bytes(), u64::MAX)?.unwrap_or_default();
            all.extend(bytes.as_chunks().0.first_chunk().map(|it| it.map(u64::from_le_bytes)));
        }
        Ok(all)
    }

    /// Whether that incarnation had this job directory, and not a copy.
    pub(super) fn knows(&self, incarnation: u32) -> Result<bool> {
        Ok(self.parts()?.get(&self.rank).is_some_and(|parts| parts.iter().any(|it| it.0 == incarnation)))
    }
}

/// Those of one run.
#[derive(Default)]
pub struct Overwrites {
    /// The incarnation that has said in a receipt that it will note them, if that was in this leg.
    pub keeper: Option<u32>,
    /// The latest that this rank has come to, noted or not.
    pub latest: Progress,
    /// The latest that a predecessor has noted, and whether this incarnation has looked for that.
    pub noted: Progress,
    pub has_looked: bool,
    pub in_file: BusyWords,
}

impl Overwrites {
    /// Whether a predecessor has noted one that this rank has not come to, or has come to with other bytes.
    pub fn has_other(&self) -> bool {
        self.noted[0] >= self.latest[0] && self.noted != self.latest
    }
}

impl Session<'_> {
    /// Live. This incarnation, if it can note the writes to `fd`.
    pub(super) fn keeper_for(&mut self, fd: RawFd) -> Option<u32> {
        let files = &self.files;
        (files.table[fd].found.at.host.is_some() && !files.claims.is_remote && self.is_job_directory_shared())
            .then_some(self.files.claims.incarnation)
    }

    /// In doubt. Says whether a predecessor has noted any write of this run.
    pub(super) fn read_overwrites(&mut self) -> bool {
        let all = self.in_job_directory(|log| log.overwrites());
        let run = &mut self.files.run;
        run.overwrites.noted =
            all.into_iter().filter(|it| run.has(it[0])).fold(run.overwrites.noted, Ord::max);
        run.overwrites.noted != Progress::default()
    }

    /// In doubt. The position of the last write that a predecessor will ever note.
    pub(super) fn last_overwrite(&mut self) -> u64 {
        if !std::mem::replace(&mut self.files.run.overwrites.has_looked, true) {
            self.recorder.await_lease();
            self.read_overwrites();
        }
        self.files.run.overwrites.noted[0]
    }

    /// Beyond the receipts, before a `write` to `fd`. A predecessor that has not noted it cannot have got beyond it.
    pub(super) fn vouch_in_job_directory(&mut self, fd: RawFd, write: Progress) {
        if self.files.run.is_in_doubt {
            if write[0] <= self.last_overwrite() {
                return;
            } else if let Some(keeper) = self.files.run.overwrites.keeper
                && !self.in_job_directory(|log| log.knows(keeper))
            {
                self.halt_without_logs(&format!("writing {}", self.files.table[fd].name()));
            }
            self.attach();
        }
        self.recorder.await_lease();
        let super::Files { run, claims: log, .. } = &mut self.files;
        let map = || {
            let (_lifted, name) = (lift_limits(), log.name_of_overwrites(log.incarnation));
            MappedWords::of(log.open_despite_umask(name.as_bytes(), OFlags::RDWR).ok()?.as_fd(), 0)
        };
        if !run.overwrites.in_file.store(write, map) && log.note_overwrite(write).is_err() {
            self.in_job_directory(|log| log.note_overwrite(write));
        }
    }
}
