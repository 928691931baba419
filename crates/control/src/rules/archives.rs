//! Archives: taking one through its phases, stopping with one, and going on from one.

use super::{EVENTS_KEPT, Ledger};
use crate::{Event, What};
use regrow_protocol::roster::{Archived, Archives, Attempt, Doubt, End, Phase, Step};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The exit code of a job that was stopped.
pub const STOPPED: i32 = 75;
/// The newest may be found damaged when it is needed.
pub const LEAST_ARCHIVES_KEPT: u32 = 2;

/// What a resumed job knows of its earlier legs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    /// The archives that it may go back to. It goes on from the last.
    pub kept: Vec<Archived>,
    /// No earlier archive has a greater number.
    pub begun: u64,
    pub events: Vec<Event>,
    /// Those of the archive that it goes on from.
    pub doubts: Vec<Doubt>,
}

impl Ledger {
    pub fn keeping_archives(self, keep_archives: u32) -> Ledger {
        Ledger { keep_archives, ..self }
    }

    /// Call before the start.
    pub fn going_on_from(mut self, past: &Past) -> Ledger {
        let origin = past.kept.last().expect("a resumed job has an archive");
        Arc::make_mut(&mut self.roster).archives = Archives {
            begun: past.begun,
            cut: origin.number,
            cut_unix_ms: origin.unix_ms,
            kept: past.kept.clone(),
            is_resumed: true,
            ..Archives::default()
        };
        Arc::make_mut(&mut self.roster).doubts = Arc::new(past.doubts.clone());
        self.events = Arc::new(past.events[past.events.len().saturating_sub(EVENTS_KEPT - 1)..].to_vec());
        self
    }

    pub(super) fn is_step_open(&self, step: &Step) -> bool {
        let archives = &self.roster.archives;
        let phase_of = |number| archives.attempt.filter(|it| it.number == number).map(|it| it.phase);
        match *step {
            _ if !self.protected => false,
            Step::Stop { refused } => !archives.is_stopping && refused == archives.refused_stops,
            Step::Begin { number } => archives.attempt.is_none() && number == archives.begun + 1,
            Step::Done { number, phase, by } => phase_of(number) == Some(phase) && self.awaited.contains(&by),
            Step::Published { number, .. } => matches!(phase_of(number), Some(Phase::Publishing(_))),
            Step::Damaged { number, .. } => archives.keeps(number),
            Step::GiveUp { number, .. } => phase_of(number).is_some(),
        }
    }

    pub(super) fn take_step(&mut self, step: &Step) {
        match *step {
            Step::Stop { .. } => {
                let archives = &mut self.revise().archives;
                (archives.is_stopping, archives.failures) = (true, 0);
                // After its cut the ranks have gone on. It is finished all the same, in case time runs out for the next.
                archives.attempt.iter_mut().for_each(|it| it.is_last = it.phase <= Phase::Cutting);
                self.record(What::Stopping);
                self.call_off(&self.roster.preparing(), "the job is stopping".into());
            }
            Step::Begin { number } => {
                self.call_moves_off("an archive comes first");
                let archives = &mut self.revise().archives;
                archives.attempt =
                    Some(Attempt { number, phase: Phase::Preparing, is_last: archives.is_stopping });
                (archives.begun, archives.is_overdue) = (number, false);
                self.await_hosts();
                if !self.roster.preparing().is_empty() {
                    self.give_up_archive(
                        "ranks are about to move off a machine that is being drained",
                        false,
                    );
                }
            }
            Step::Done { number, phase, by } => {
                Arc::make_mut(&mut self.awaited).remove(&by);
                if self.awaited.is_empty() {
                    self.end_phase(number, phase);
                }
            }
            Step::Damaged { number, ref reason } => {
                let archives = &mut self.revise().archives;
                let is_newest = archives.kept.last().is_some_and(|newest| newest.number == number);
                archives.is_overdue |= is_newest && archives.attempt.is_none();
                archives.kept.retain(|kept| kept.number != number);
                self.record(What::ArchiveDamaged { number, reason: reason.clone() });
            }
            Step::Published { number, bytes } => self.keep(number, bytes),
            Step::GiveUp { ref reason, is_lasting, .. } => self.give_up_archive(reason, is_lasting),
        }
    }

    /// Does nothing unless one is being made.
    pub(super) fn give_up_archive(&mut self, reason: &str, is_lasting: bool) {
        let Some(Attempt { number, is_last, .. }) = self.roster.archives.attempt else { return };
        let (archives, refuses_stop) = (&mut self.revise().archives, is_last && is_lasting);
        (archives.attempt, archives.failures) = (None, archives.failures.saturating_add(1));
        if refuses_stop {
            (archives.is_stopping, archives.refused_stops) = (false, archives.refused_stops + 1);
        }
        self.record(What::ArchiveGivenUp {
            number,
            reason: reason.trim_end_matches('.').into(),
            refuses_stop,
        });
    }

    fn end_phase(&mut self, number: u64, phase: Phase) {
        let unix_ms = self.unix_ms;
        let roster = self.revise();
        let next = match phase {
            Phase::Preparing => Phase::Cutting,
            Phase::Cutting => {
                (roster.archives.cut, roster.archives.cut_unix_ms) = (number, unix_ms);
                Phase::Writing
            }
            Phase::Writing | Phase::Publishing(_) => Phase::Publishing(roster.hosts[0]),
        };
        roster.archives.attempt.iter_mut().for_each(|attempt| attempt.phase = next);
        if next <= Phase::Writing {
            self.await_hosts();
        }
    }

    fn await_hosts(&mut self) {
        self.awaited = Arc::new(self.roster.hosts.iter().copied().collect());
    }

    fn keep(&mut self, number: u64, bytes: u64) {
        let (most, archives) = (self.keep_archives as usize, &mut self.revise().archives);
        let archived = Archived { number, unix_ms: archives.cut_unix_ms, bytes };
        archives.kept.push(archived);
        archives.kept.drain(..archives.kept.len().saturating_sub(most));
        archives.failures = 0;
        let is_last = archives.attempt.take_if(|attempt| !attempt.is_last).is_none();
        self.record(What::Archived(archived));
        if is_last {
            self.declare(End { code: STOPPED, halted: false, report: "stopped, as asked.".into() });
        }
    }
}
