//! Writes down the job's events as they come, and sums them up at the end.
//!
//! The job does not depend on this. What cannot be written is tried again with the next event.

use crate::chronicle::{Chronicle, Present};
use crate::units::now_ms;
use regrow_control::{Event, View, What};
use regrow_job::JobDir;
use regrow_protocol::roster::End;

#[derive(Default)]
pub struct Annals {
    /// The numbers of the last event that has been written, and of the last that has been tried.
    kept: u64,
    tried: u64,
    /// It has seen the job run, and so knows when it ended.
    is_witness: bool,
}

impl Annals {
    pub fn follow(&mut self, job: &JobDir, view: &View) {
        self.is_witness |= view.has_quorum && view.roster.end.is_none();
        let Some(last) = view.events.last().filter(|last| last.number > self.tried) else { return };
        self.tried = last.number;
        let new = &view.events[view.events.partition_point(|event| event.number <= self.kept)..];
        if job.keep_history(new).is_ok() {
            self.kept = last.number;
        }
    }

    /// `view` is the last that anyone had.
    pub fn close(&mut self, job: &JobDir, view: &View, end: &End) -> Chronicle {
        let mut events = view.events.to_vec();
        // An end that nobody decided is in no daemon's history.
        if self.is_witness && view.roster.end.is_none() && !events.is_empty() {
            let last = &events[events.len() - 1];
            let (number, unix_ms) = (last.number + 1, last.unix_ms.max(now_ms()));
            events.push(Event { number, unix_ms, what: What::Ended(end.clone()) });
        }
        let view = View { events: events.into(), ..view.clone() };
        if self.is_witness {
            self.follow(job, &view);
        }
        Chronicle::of(&job.history(&view.events), Present::Ended(end))
    }
}
