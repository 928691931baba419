//! Under `MPI_THREAD_MULTIPLE` a wait ends early if another thread wants [to enter](entries), with a receipt that names its call.
//!
//! Its thread then sleeps, and makes the wait anew later. Whoever waits meanwhile takes in the messages of all, and steps aside
//! in turn when a sleeper's has come. That look needs no receipt, since replay goes by the order of entries.
//!
//! A restarted rank never steps aside between its last receipt and new ground. A predecessor may have gone on by its forecasts.

use super::{Interrupted, Runtime, with};
use crate::recorder::finish_recall;
use regrow_interpose::{entries, thread};
use regrow_protocol::rank::{Pattern, Query, Recalled, Request};
use regrow_protocol::receipt::Outcome;

/// All other answers begin with a digest of their question, or are a name.
const MARK: &[u8] = b"\0aside";

/// So many polls in a row may miss before a thread that does nothing else is slowed.
const QUICK_POLLS: u32 = 1024;

pub struct Sleeper {
    thread: usize,
    requests: Vec<Request>,
    probe: Option<Pattern>,
}

/// Call outside the runtime, when a wait has ended with [`Interrupted::ForThread`].
pub fn sleep() {
    entries::step_aside();
    with(|runtime| runtime.sleepers.retain(|it| it.thread != thread()));
}

impl Runtime {
    /// For a wait that is pending.
    #[inline]
    pub(super) fn must_step_aside(&mut self) -> bool {
        self.rouse_answered();
        entries::is_wanted() && entries::is_holder() && !self.engine.is_in_replay()
    }

    #[cold]
    pub(super) fn stepped_aside_here(&self) -> bool {
        let outcome = crate::threads::is_multiple().then(|| self.engine.outcome_of(self.engine.position().0));
        matches!(outcome, Some(Some(Some(Outcome::Bytes(bytes)))) if bytes == MARK)
    }

    #[cold]
    pub(super) fn step_aside(&mut self, query: &Query) -> Interrupted {
        if finish_recall(&mut self.engine, &mut self.link) == Recalled::Live {
            self.engine.note_end_of_wait(&mut self.link, Outcome::Bytes(MARK.into()));
        }
        if let Some(daemon) = self.link.daemon() {
            daemon.end_wait();
        }
        self.sleepers.push(Sleeper { thread: thread(), requests: query.requests.into(), probe: query.probe });
        Interrupted::ForThread
    }

    #[inline]
    pub(super) fn rouse_answered(&mut self) {
        if !self.sleepers.is_empty() && !self.engine.is_in_replay() {
            let engine = &mut self.engine;
            let answered = self.sleepers.extract_if(.., |it| engine.may_answer(&it.requests, it.probe));
            answered.for_each(|it| entries::rouse(it.thread));
        }
    }

    /// Those that wait for `request`, or else all.
    pub fn rouse(&mut self, request: Option<Request>) {
        let concerned =
            self.sleepers.extract_if(.., |it| request.is_none_or(|used| it.requests.contains(&used)));
        concerned.for_each(|it| entries::rouse(it.thread));
    }

    pub(super) fn slow_idle_polls(&self) {
        if self.misses_in_a_row > QUICK_POLLS && entries::is_shared() {
            entries::note_idle_poll();
        }
    }
}
