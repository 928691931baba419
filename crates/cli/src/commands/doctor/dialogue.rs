//! What the doctor and its examiners say to each other, in lines of JSON on stdin and stdout.

use super::findings::Finding;
use regrow_job::Description;
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::time::SystemTime;

/// srun cuts up longer lines, and may put another machine's between the pieces.
const LONGEST_LINE: usize = 1000;

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    Plan(Box<Plan>),
    /// The places in the job's list of the machines whose examiners listen.
    Call {
        listening: Vec<usize>,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Plan {
    pub job: Description,
    /// Files that the doctor has left where the job directory will be, and in the working directories.
    pub job_mark: Option<PathBuf>,
    pub cwd_marks: Vec<PathBuf>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    Finding(Finding),
    Facts(Facts),
    Time(SystemTime),
    /// Ends the answer to each request.
    Done,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Facts {
    /// The kernel's boot id. Machines on one computer share its memory, cores and disks.
    pub computer: String,
    /// Equal where a rank's image can be restored.
    pub cpu: u64,
    /// The CPU's model and the kernel's release, for the user.
    pub hardware: String,
    pub cores: u64,
    /// The bytes that the job could still take.
    pub memory: u64,
    pub store: Option<Disk>,
    pub is_listening: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Disk {
    pub free: u64,
    pub is_in_memory: bool,
    /// Bytes written and synced in a second.
    pub rate: u64,
}

impl Answer {
    pub fn line(mut self, machine: &str) -> String {
        loop {
            let line = serde_json::to_string(&(machine, &self)).unwrap_or_default();
            match &mut self {
                // The end of a finding says what to do, so it is the middle that gives way.
                Answer::Finding(Finding { text, .. }) if line.len() >= LONGEST_LINE => {
                    let [from, to] = [text.len() / 3, text.len() / 2].map(|at| text.floor_char_boundary(at));
                    text.replace_range(from..to, "...");
                }
                _ => return line,
            }
        }
    }
}
