//! Takes a job's changes back.
//!
//! The records are read and the files looked at before anything is touched (`past`, `doubts`). Renamed files are found
//! (`holding`). Then each name is made to hold what it held (`names`), and each file what it held (`contents`).
//! Whatever is in the way is set aside (`aside`).
//! Each step looks at what is there and uses up no record, so a roll-back that is cut short is simply made again.
//!
//! The records of the cut itself stay. They are still true of it, and the resumed job adds to them.

mod aside;
mod contents;
mod doubts;
mod holding;
mod names;
mod past;
mod report;
mod siblings;

pub use doubts::OnDoubt;
pub use report::Report;
pub(crate) use report::some_of;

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
    pub fn check(&self, cut: u64, on_doubt: OnDoubt) -> Result<(), Error> {
        self.past_at(cut, on_doubt).map(drop)
    }

    /// `None` if nothing has been changed since.
    fn past_at(&self, cut: u64, on_doubt: OnDoubt) -> Result<Option<past::Past>, Error> {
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
        past.check_files()?;
        past.check_doubts(on_doubt).map(|()| Some(past))
    }

    /// Puts the files back to how they were at `cut`. No process of the job may be running.
    /// Afterwards no later cut can be gone back to.
    pub fn roll_back(&self, cut: u64, on_doubt: OnDoubt) -> Result<Report, Error> {
        let mut report = Report::default();
        if let Some(mut past) = self.past_at(cut, on_doubt)? {
            self.set_bound(NEWEST, cut)?;
            if past.hold_moved_files()? {
                past = past::Past::read(self, cut)?;
                // A link may have been refused where one was expected.
                past.check_doubts(on_doubt)?;
            }
            report = Rolling::run(self, &past)?;
            past.let_go()?;
        }
        // A shelf that was half deleted may still have links to files that are back.
        let bin = self.directory.join(crate::shelf::BIN);
        if bin.exists() {
            std::fs::remove_dir_all(&bin).map_err(Error::io("remove", &bin))?;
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
            report: Report { doubts: past.doubts(), ..Report::default() },
            unsynced: BTreeSet::new(),
        };
        rolling.remove_later_names()?;
        rolling.restore_names()?;
        rolling.restore_contents()?;
        rolling.restore_modes_of_directories()?;
        rolling.report.set_aside_in = rolling.aside.finish()?;
        for directory in rolling.unsynced.iter().filter(|it| it.is_dir()) {
            match crate::sync(directory) {
                // One that may not be listed cannot be opened.
                Err(error) if error.kind() == ErrorKind::PermissionDenied => rustix::fs::sync(),
                synced => synced.map_err(Error::io("sync", directory))?,
            }
        }
        Ok(rolling.report)
    }
}
