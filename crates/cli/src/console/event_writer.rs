//! Writes down the job's events as they come, hands them to the hook, and sums them up at the end.
//!
//! The job does not depend on this. What cannot be written is tried again with the next event.

use super::hook::Hook;
use super::{rehearsal, replay_check};
use crate::words::timeline::{Present, Timeline};
use crate::words::units::now_ms;
use regrow_control::{Event, View, What};
use regrow_job::JobDir;
use regrow_protocol::roster::End;
use std::time::Duration;

#[derive(Default)]
pub struct EventWriter {
    /// The numbers of the last event that has been written, and of the last that has been tried.
    kept: u64,
    tried: u64,
    /// It has seen the job run, and so knows when it ended.
    is_witness: bool,
    hook: Option<Hook>,
}

impl EventWriter {
    pub fn follow(&mut self, job: &JobDir, view: &View) {
        if !self.is_witness && view.has_quorum && view.roster.end.is_none() {
            (self.is_witness, self.hook) = (true, Hook::start(job));
            let is_rehearsed = view.events.iter().any(|event| matches!(event.what, What::Rehearsal { .. }));
            if job.description().rehearses && !is_rehearsed {
                rehearsal::start(job.clone());
            }
            if let Some(after) = job.description().check_replay_after {
                replay_check::start(job.clone(), after);
            }
        }
        self.hook.iter_mut().for_each(|hook| hook.follow(&view.events));
        let Some(last) = view.events.last().filter(|last| last.number > self.tried) else { return };
        self.tried = last.number;
        let new = &view.events[view.events.partition_point(|event| event.number <= self.kept)..];
        if job.keep_history(new).is_ok() {
            self.kept = last.number;
        }
    }

    /// `view` is the last that anyone had, and a quorum has been `unheard` for so long. The job `is_stuck` if that was
    /// no mere part of its ending.
    pub fn close(
        &mut self,
        job: &JobDir,
        view: &View,
        end: &End,
        unheard: Duration,
        is_stuck: bool,
    ) -> Timeline {
        let mut events = view.events.to_vec();
        // An end that nobody decided is in no daemon's history, and nor is the silence that led to it.
        if let Some(last) = view.events.last().filter(|_| self.is_witness && view.roster.end.is_none()) {
            let silent_ms = unheard.as_millis() as u64;
            let silence =
                (end.halted || is_stuck).then(|| What::Waiting { machines: silent(view), silent_ms });
            let (whats, unix_ms) =
                (silence.into_iter().chain([What::Ended(end.clone())]), last.unix_ms.max(now_ms()));
            events.extend((last.number + 1..).zip(whats).map(|(number, what)| Event {
                number,
                unix_ms,
                what,
            }));
        }
        let view = View { events: events.into(), ..view.clone() };
        if self.is_witness {
            self.follow(job, &view);
        }
        // A job may be over before its console has seen it run.
        if let Some(mut hook) = self.hook.take().or_else(|| Hook::start(job)) {
            hook.follow(&view.events);
            hook.finish();
        }
        Timeline::of(&job.history(&view.events), Present::Ended(end))
    }
}

/// If no machine was left to suspect the others, all have gone.
fn silent(view: &View) -> Vec<String> {
    let live = view.roster.machines.iter().filter(|(_, machine)| !machine.lost);
    let silent = live.filter(|(id, _)| view.suspects.is_empty() || view.suspects.contains(id));
    silent.map(|(_, machine)| machine.name.clone()).collect()
}
