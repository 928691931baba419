//! Writes output that no console has collected to the job directory, in the background.

use crate::blocking::{Blocking, Job, Pending, Workers};
use crate::log::Extents;
use regrow_protocol::{Destination, Rank, Time};
use std::io;
use std::time::Duration;

const PART: u64 = 16 << 20;
const RETRY: Duration = Duration::from_secs(2);

/// What is known of whether other machines have this job directory too. What is left in a copy is lost with its machine.
#[derive(Default)]
pub struct Sharing {
    is_shared: bool,
    looking: Option<Pending<bool>>,
    look_at: Time,
}

impl Sharing {
    /// False until it has been seen to be. `name` is this machine's.
    pub fn is_shared(&mut self, job: &Job, name: &str, workers: &Workers, now: Time) -> bool {
        if let Some(outcome) = self.looking.as_ref().and_then(Pending::poll) {
            (self.is_shared, self.looking, self.look_at) = (outcome.unwrap_or(false), None, now + RETRY);
        }
        if !self.is_shared && self.looking.is_none() && now >= self.look_at {
            let (job, name) = (job.clone(), name.to_owned());
            let look = move |blocking: &Blocking| Ok(job.directory(blocking).is_shared_by(&name));
            self.looking = Some(workers.run("left-output", look));
        }
        self.is_shared
    }
}

/// Of one stream of one incarnation.
#[derive(Default)]
pub struct LeftOutput {
    /// All that was asked for before this position is in the job directory.
    end: u64,
    /// It gives the new end.
    writing: Option<Pending<u64>>,
    retry_at: Time,
}

impl LeftOutput {
    /// Takes note of a write that has ended.
    pub fn is_writing(&mut self, rank: Rank, now: Time) -> bool {
        if let Some(outcome) = self.writing.as_ref().and_then(Pending::poll) {
            self.writing = None;
            match outcome {
                Ok(end) => self.end = end,
                Err(error) => {
                    tracing::warn!("cannot keep the output of rank {rank} with the job: {error}");
                    self.retry_at = now + RETRY;
                }
            }
        }
        self.writing.is_some()
    }

    pub fn has_reached(&self, end: u64) -> bool {
        self.end >= end
    }

    pub fn may_retry(&self, now: Time) -> bool {
        now >= self.retry_at
    }

    pub fn begin(
        &mut self,
        job: &Job,
        (rank, stream): (Rank, Destination),
        output: Extents,
        workers: &Workers,
    ) {
        let job = job.clone();
        self.writing =
            Some(workers.run("left-output", move |blocking| write(&job, rank, stream, &output, blocking)));
    }
}

fn write(
    job: &Job,
    rank: Rank,
    stream: Destination,
    output: &Extents,
    blocking: &Blocking,
) -> io::Result<u64> {
    let range = output.range();
    for start in range.clone().step_by(PART as usize) {
        let mut bytes = vec![0; PART.min(range.end - start) as usize];
        output.read_into(start, &mut bytes, blocking)?;
        job.directory(blocking).leave_output(rank, stream, start, &bytes)?;
    }
    Ok(range.end)
}
