//! What srun has collected from the daemons' step: the words of daemons that cannot start.
//!
//! A job may have waited days for its nodes, so one with a full disk does not keep it from starting.

use crate::launch::checks::UNSUPPORTED;
use crate::launch::daemons::CANNOT_START;
use crate::words::{Result, count, refusal};
use std::collections::HashSet;
use std::path::{Path, PathBuf};

pub struct StepLog {
    path: PathBuf,
    /// What earlier steps of the allocation wrote.
    start: usize,
    k: u32,
    absences: HashSet<String>,
}

impl StepLog {
    /// Call before the step starts.
    pub fn follow(path: &Path, k: u32) -> StepLog {
        let start = regrow_nfs::metadata(path).map_or(0, |file| file.len() as usize);
        StepLog { path: path.to_owned(), start, k, absences: HashSet::new() }
    }

    /// Those that are new since the last call.
    pub fn absences(&mut self) -> Vec<String> {
        let bytes = regrow_nfs::read(&self.path).unwrap_or_default();
        let text = String::from_utf8_lossy(bytes.get(self.start..).unwrap_or_default());
        let lines =
            text.split_inclusive('\n').filter_map(|line| line.strip_prefix("regrow: ")?.strip_suffix('\n'));
        let absences = lines.filter(|line| line.contains(CANNOT_START)).map(String::from);
        absences.filter(|line| self.absences.insert(line.clone())).collect()
    }

    /// The job starts without as many machines as it could lose later. But a system that is too old is no passing fault.
    pub fn check(&self) -> Result<()> {
        if self.absences.iter().any(|line| line.contains(UNSUPPORTED)) {
            return Err(refusal!(
                "a node's system is too old. Leave that node out, and submit the job again."
            ));
        }
        if self.absences.len() < self.k as usize {
            return Ok(());
        }
        Err(refusal!(
            "{} cannot start, which is more than the job can do without. Put right what they say above, and submit it again.",
            count(self.absences.len(), "machine")
        ))
    }
}
