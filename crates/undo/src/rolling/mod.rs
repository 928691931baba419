//! Takes a job's changes back.
//!
//! The records are read and the files looked at before anything is touched (`past`). Renamed files are found
//! (`holding`). Then each name is made to hold what it held (`names`), and each file what it held (`contents`).
//! Whatever is in the way is set aside (`aside`).
//! Each step looks at what is there and uses up no record, so a roll-back that is cut short is simply made again.
//!
//! The records of the cut itself stay. They are still true of it, and the resumed job adds to them.

mod aside;
mod contents;
mod holding;
mod names;
mod past;
mod report;

pub use report::Report;

use crate::{Error, NEWEST, OLDEST, Undo, step};
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::PathBuf;

struct Rolling<'a> {
    undo: &'a Undo,
    past: &'a past::Past,
    aside: aside::Aside,
    report: Report,
    /// Directories in which a name has changed.
    unsynced: BTreeSet<PathBuf>,
}

impl Undo {
    /// Refuses as [`Undo::roll_back`] would, and changes nothing.
    pub fn check(&self, cut: u64) -> Result<(), Error> {
        self.past_at(cut).map(drop)
    }

    /// `None` if nothing has been changed since.
    fn past_at(&self, cut: u64) -> Result<Option<past::Past>, Error> {
        if !self.directory.try_exists().map_err(Error::io("look at", &self.directory))? {
            return Err(Error::Missing(self.directory.clone()));
        }
        if self.bound(OLDEST)?.is_some_and(|oldest| cut < oldest) {
            return Err(Error::Forgotten(cut));
        }
        if let Some(reached) = self.bound(NEWEST)?.filter(|&newest| newest < cut) {
            return Err(Error::Passed { wanted: cut, reached });
        }
        if self.cuts()?.last().is_none_or(|&last| last < cut) {
            return Ok(None);
        }
        let past = past::Past::read(self, cut)?;
        past.check_files().map(|()| Some(past))
    }

    /// Puts the files back to how they were at `cut`. No process of the job may be running.
    /// Afterwards no later cut can be gone back to.
    pub fn roll_back(&self, cut: u64) -> Result<Report, Error> {
        let mut report = Report::default();
        if let Some(mut past) = self.past_at(cut)? {
            self.set_bound(NEWEST, cut)?;
            if past.hold_moved_files()? {
                past = past::Past::read(self, cut)?;
            }
            report = Rolling::run(self, &past)?;
            past.let_go()?;
        }
        let newest = self.directory.join(NEWEST);
        match step().map_err(Into::into).and_then(|()| std::fs::remove_file(&newest)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(report),
            removed => {
                removed.and_then(|()| crate::sync(&self.directory)).map_err(Error::io("remove", &newest))?;
                Ok(report)
            }
        }
    }
}

impl Rolling<'_> {
    fn run(undo: &Undo, past: &past::Past) -> Result<Report, Error> {
        let mut rolling = Rolling {
            undo,
            past,
            aside: aside::Aside::new(&undo.job),
            report: Report { unseen: past.unseen.clone(), ..Report::default() },
            unsynced: BTreeSet::new(),
        };
        rolling.remove_later_names()?;
        rolling.restore_names()?;
        rolling.restore_contents()?;
        rolling.restore_modes_of_directories()?;
        rolling.report.set_aside_in = rolling.aside.finish()?;
        for directory in rolling.unsynced.iter().filter(|it| it.is_dir()) {
            crate::sync(directory).map_err(Error::io("sync", directory))?;
        }
        Ok(rolling.report)
    }
}
