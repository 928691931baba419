//! The memory and disk that a job takes, as the system sees them.

use crate::Job;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Bytes, over all machines.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub memory: u64,
    pub disk: u64,
}

impl Job {
    /// The most that the job takes from now until it prints a line that begins with `start`.
    pub fn peak_usage_until(&mut self, start: &str) -> Usage {
        let mut peak = Usage::default();
        self.wait(&format!("the line `{start}`"), |job| {
            peak.memory =
                peak.memory.max(job.workspace.processes().iter().map(|process| process.memory()).sum());
            peak.disk = peak.disk.max(bytes_under(&job.workspace.directory.join("store")));
            job.stdout().lines().any(|line| line.starts_with(start)).then_some(peak)
        })
    }
}

/// Counts blocks, since a log's file may have holes. Files come and go while they are counted.
pub(crate) fn bytes_under(directory: &Path) -> u64 {
    let entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    let bytes = entries.map(|entry| match entry.metadata() {
        Ok(found) if found.is_dir() => bytes_under(&entry.path()),
        Ok(found) => found.blocks() * 512,
        Err(_) => 0,
    });
    bytes.sum()
}
