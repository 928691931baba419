//! Takes a job's changes back.
//!
//! The records are read and the files looked at before anything is touched (`past`, `search`, `doubts`). What the
//! records do not explain is refused, and never merged (`shares`, `edits`, `access`). Renamed files are
//! secured (`holding`). Then each name is made to hold what it held (`names`), and each file what it held (`contents`).
//! Whatever is in the way is set aside (`aside`).
//! Each step looks at what is there and uses up no record, so a roll-back that is cut short is simply made again.

mod access;
mod aside;
mod contents;
mod doubts;
mod edits;
mod holding;
mod names;
pub(crate) mod past;
mod report;
mod search;
mod shares;

pub use doubts::OnDoubt;
pub use report::Report;
pub(crate) use report::some_of;

use crate::{Changed, Error, HELD, NEWEST, OLDEST, Undo, directory, unless_gone};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

struct Rolling<'a> {
    undo: &'a Undo,
    past: &'a past::Past,
    on_doubt: OnDoubt,
    aside: aside::Aside,
    report: Report,
    /// Directories in which a name has changed.
    unsynced: BTreeSet<PathBuf>,
    /// What is back, and when it had last been changed at the cut.
    changed: BTreeMap<&'a Path, Changed>,
}

impl Undo {
    /// Refuses as [`Undo::roll_back`] would, and changes nothing.
    pub fn check(&self, cut: u64, on_doubt: OnDoubt) -> Result<(), Error> {
        self.past_at(cut)?.map_or(Ok(()), |past| past.check(self, on_doubt).map(drop))
    }

    /// `None` if nothing has been changed since.
    pub(crate) fn past_at(&self, cut: u64) -> Result<Option<past::Past>, Error> {
        if !regrow_nfs::try_exists(&self.directory).map_err(Error::io("look at", &self.directory))? {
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
        past::Past::read(self, cut).map(Some)
    }

    /// Puts the files back to how they were at `cut`. No process of the job may be running.
    /// Afterwards no later cut can be gone back to.
    pub fn roll_back(&self, cut: u64, on_doubt: OnDoubt) -> Result<Report, Error> {
        let mut report = Report::default();
        if let Some(mut past) = self.past_at(cut)? {
            past.check(self, on_doubt)?;
            let of_files = past.files.values().flat_map(|file| file.names.iter().chain(&file.places));
            self.note_touched(past.names.keys().chain(of_files))?;
            self.set_bound(NEWEST, cut)?;
            past.hold(self)?;
            // A link may have been refused where one was expected.
            let doubts = past.check(self, on_doubt)?;
            report = Report { doubts, ..Rolling::run(self, &past, on_doubt)? };
            past.undo_logs[1..].iter().rev().try_for_each(crate::undo_log::UndoLog::remove)?;
            past.forget_writes()?;
            // Those who left them are gone. One that stays costs only a needless copy.
            let _ = std::fs::remove_dir_all(past.undo_logs[0].marks());
            past.mark_remade()?;
            // What is on another computer's disk has not been put back.
            if !past.has_strays && past.remote.is_empty() {
                past.undo_logs[0].retire(&self.undo_logs()?)?;
            }
        }
        let let_go = || {
            unless_gone(std::fs::remove_file(self.directory.join(NEWEST)))?;
            std::io::Result::Ok(directory::sync(&self.directory)?)
        };
        let_go().map_err(Error::io("write in", &self.directory)).map(|()| report)
    }
}

impl Rolling<'_> {
    fn run(undo: &Undo, past: &past::Past, on_doubt: OnDoubt) -> Result<Report, Error> {
        let mut rolling = Rolling {
            undo,
            past,
            on_doubt,
            aside: aside::Aside::new(&undo.job),
            report: Report::default(),
            unsynced: BTreeSet::new(),
            changed: BTreeMap::new(),
        };
        rolling.remove_later_names()?;
        rolling.restore_names()?;
        rolling.restore_contents()?;
        rolling.finish_names()?;
        rolling.restore_times_of_directories()?;
        rolling.report.set_aside_in = rolling.aside.finish()?;
        for path in rolling.unsynced.iter().filter(|it| it.is_dir()) {
            match directory::sync(path) {
                // One that may not be listed cannot be opened.
                Err(rustix::io::Errno::ACCESS) => rustix::fs::sync(),
                synced => synced.map_err(Error::io("sync", path))?,
            }
        }
        // Every file has its names for good. The loss of one that held it is its last change.
        let note = || {
            unless_gone(std::fs::remove_dir_all(undo.directory.join(HELD)))?;
            directory::sync(&undo.directory)?;
            std::io::Result::Ok(undo.note_times(rolling.changed.into_iter())?)
        };
        note().map_err(Error::io("write in", &undo.directory)).map(|()| rolling.report)
    }
}
