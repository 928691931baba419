//! Shortens a common log in its place, so that a roll-back can be killed at any step, and others can append before the next.
//!
//! ```text
//! | as at the cut | the job's lines among others' | later lines |   before
//! | as at the cut | others' lines | zeroes, stale | later lines |   once the plan is written
//! | as at the cut | others' lines | later lines |                   once the gap is cut out
//! ```
//!
//! The plan is saved before each of those steps. The first can be repeated, and the zeroes show that the second is still to come.

use crate::identity::FileId;
use crate::recording::shares::{SHARE, key_of_share};
use crate::rollback::past::identify;
use crate::undo_log::read_at;
use crate::{Error, Undo, as_path, directory, step, unless_gone};
use regrow_nfs::OpenFresh;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

const PLAN: &str = "common-log";
const MOST_ZEROES: usize = 64;

#[derive(Serialize, Deserialize)]
pub(crate) struct Plan {
    path: Vec<u8>,
    id: FileId,
    cut: u64,
    /// Where the log is to have the `new` bytes, and what it had there. Both are empty once it has them.
    at: u64,
    old: Vec<u8>,
    new: Vec<u8>,
    /// How many bytes are to go after the others' lines. The zeroes at the end of `new` are the first of them.
    gap: usize,
}

impl Plan {
    /// The log has the bytes `end` from `at` on, and is to have only those that are `kept`.
    pub fn new(path: &Path, id: FileId, cut: u64, at: u64, end: &[u8], kept: Vec<u8>) -> Plan {
        let (path, gap) = (path.as_os_str().as_encoded_bytes().into(), end.len() - kept.len());
        let new = [kept, vec![0; gap.min(MOST_ZEROES)]].concat();
        Plan { path, id, cut, at, old: end[..new.len()].into(), new, gap }
    }

    fn zeroes(&self) -> usize {
        self.gap.min(MOST_ZEROES)
    }

    /// What is left to do, if the log has the bytes `end` now. `None` if nothing is, or somebody has emptied or edited it.
    fn rest(self, end: &[u8]) -> Option<Plan> {
        let (kept, later) = match self.new.len().checked_sub(self.zeroes()) {
            Some(len) => {
                let is_expected = |(now, (old, new))| now == old || now == new;
                end.iter().zip(self.old.iter().zip(&self.new)).all(is_expected).then_some(())?;
                (&self.new[..len], end.get(len + self.gap..)?)
            }
            None => (&[][..], end.get(self.gap..).filter(|_| end.starts_with(&vec![0; self.zeroes()]))?),
        };
        Some(Plan::new(as_path(&self.path), self.id, self.cut, self.at, end, [kept, later].concat()))
    }
}

/// All that the file has from `start` on.
pub(super) fn read_end(log: &File, start: u64) -> std::io::Result<Vec<u8>> {
    Ok(read_at(log, start, log.metadata()?.len().saturating_sub(start))?)
}

impl Undo {
    /// A plan that cannot be saved stops it, unless the user has accepted that there is no room.
    pub(crate) fn rewrite_log(&self, mut plan: Plan, must_save: bool) -> Result<(), Error> {
        let path = as_path(&plan.path).to_owned();
        let save = |plan: &Plan| {
            let saved = self.replace(PLAN, &postcard::to_stdvec(plan).expect("a Vec has room"));
            if must_save { saved } else { Ok(()) }
        };
        save(&plan)?;
        self.forget_appends(&plan)?;
        let write = || {
            let log = File::options().write(true).open_fresh(&path)?;
            step()?;
            log.write_all_at(&plan.new, plan.at).and_then(|()| log.sync_all())
        };
        write().map_err(Error::io("put back", &path))?;
        plan.at += (plan.new.len() - plan.zeroes()) as u64;
        (plan.old, plan.new) = Default::default();
        save(&plan)?;
        let cut = || {
            let mut log = File::options().read(true).append(true).open_fresh(&path)?;
            step()?;
            // Somebody may have added to it meanwhile.
            let later = read_end(&log, plan.at + plan.gap as u64)?;
            log.set_len(plan.at).and_then(|()| log.write_all(&later)).and_then(|()| log.sync_all())
        };
        cut().map_err(Error::io("put back", &path))?;
        self.drop_plan()
    }

    /// Carries out the plan of a roll-back that was cut short. It comes before the records are read.
    pub(crate) fn finish_rewriting_log(&self) -> Result<(), Error> {
        let record = self.directory.join(PLAN);
        let plan: Plan = match regrow_nfs::read(&record) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            bytes => postcard::from_bytes(&bytes.map_err(Error::io("read", &record))?)
                .map_err(|_| Error::Damaged { record, file: None })?,
        };
        if identify(&plan.path)?.is_none_or(|(_, id)| id != plan.id) {
            return self.drop_plan();
        }
        let path = as_path(&plan.path);
        let end = regrow_nfs::open(path).and_then(|log| read_end(&log, plan.at));
        match end.map_err(Error::io("read", path)).map(|end| plan.rest(&end))? {
            Some(rest) => self.rewrite_log(rest, true),
            None => self.drop_plan(),
        }
    }

    /// The plan stands for these marks now, and no line may be taken out twice. A share without its appends would cause a refusal.
    fn forget_appends(&self, plan: &Plan) -> Result<(), Error> {
        let (key, cuts) = (format!("{:032x}.", key_of_share(plan.id)), self.cuts()?);
        for kind in [SHARE, super::APPENDS] {
            for marks in cuts.range(plan.cut..).map(|&cut| self.undo_log(cut).marks()) {
                let remove = || {
                    let mut names = directory::list(&marks)?;
                    names.retain(|it| it.starts_with(key.as_bytes()) && it.ends_with(kind.as_bytes()));
                    names.iter().try_for_each(|it| unless_gone(fs::remove_file(marks.join(as_path(it)))))?;
                    if names.is_empty() { Ok(()) } else { crate::sync(&marks) }
                };
                remove().map_err(Error::io("write in", &marks))?;
            }
        }
        Ok(())
    }

    fn drop_plan(&self) -> Result<(), Error> {
        let remove = || {
            step()?;
            unless_gone(fs::remove_file(self.directory.join(PLAN)))?;
            crate::sync(&self.directory)
        };
        remove().map_err(Error::io("write in", &self.directory))
    }
}
