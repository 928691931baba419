//! The daemons of a step that cannot start. srun names them as they exit, and their own logs say why.
//!
//! A job may have waited days for its nodes, so one with a full disk does not keep it from starting.

use crate::launch::checks::UNSUPPORTED;
use crate::launch::daemons::{CANNOT_START, log_of, why_it_cannot_start};
use crate::words::{REFUSED, Result, count, refusal};
use regrow_job::JobDir;
use std::collections::HashMap;
use std::path::{Path, PathBuf};

/// The code of a task that cannot open its log, and so cannot say anything.
pub const NO_LOG: i32 = 73;

pub struct StepLog {
    path: PathBuf,
    job: PathBuf,
    /// What earlier steps of the allocation wrote.
    start: usize,
    k: u32,
    /// By node.
    absences: HashMap<String, String>,
}

impl StepLog {
    /// Call before the step starts.
    pub fn follow(path: &Path, job: &JobDir) -> StepLog {
        let start = regrow_nfs::metadata(path).map_or(0, |file| file.len() as usize);
        StepLog {
            path: path.to_owned(),
            job: job.path().into(),
            start,
            k: job.description().k,
            absences: HashMap::new(),
        }
    }

    /// Those that are new since the last call.
    pub fn absences(&mut self) -> Vec<String> {
        let bytes = regrow_nfs::read(&self.path).unwrap_or_default();
        let text = String::from_utf8_lossy(bytes.get(self.start..).unwrap_or_default());
        let mut new = Vec::new();
        for (node, code) in text.split_inclusive('\n').filter_map(failed_task) {
            if !self.absences.contains_key(node) {
                let reason = self.reason(node, code);
                self.absences.insert(node.into(), reason.clone());
                new.push(reason);
            }
        }
        new
    }

    fn reason(&self, node: &str, code: i32) -> String {
        let log = log_of(&self.job, node);
        let cause = match (code, why_it_cannot_start(&log)) {
            (REFUSED, Some(its_words)) => return its_words,
            (NO_LOG, _) => format!(
                "cannot write {}. Put the job directory where every node can reach it.",
                log.display()
            ),
            // The shell's.
            (126 | 127, _) => "it needs Regrow at the same path as here.".into(),
            _ => format!("it exited with {code}. See {}.", log.display()),
        };
        format!("machine {node}{CANNOT_START}{cause}")
    }

    /// The job starts without as many machines as it could lose later. But a system that is too old is no passing fault.
    pub fn check(&self) -> Result<()> {
        if self.absences.values().any(|line| line.contains(UNSUPPORTED)) {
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

/// The node and the code in `srun: error: n3: task 2: Exited with exit code 2`.
fn failed_task(line: &str) -> Option<(&str, i32)> {
    let (node, rest) = line.split_once("error: ")?.1.split_once(": task")?;
    Some((node, rest.split_once("Exited with exit code ")?.1.strip_suffix('\n')?.parse().ok()?))
}
