//! Makes sense of a job's events: its runs, its failures, and the time that they cost. Pure.

#[cfg(test)]
pub mod examples;
mod failure;
mod summary;

pub use failure::{Failure, Outcome};

use regrow_control::{Event, What};
use regrow_protocol::Rank;
use regrow_protocol::roster::{Archived, End};
use std::collections::BTreeSet;

#[derive(Debug, Default)]
pub struct Chronicle {
    pub runs: Vec<Run>,
    /// In order, and never overlapping.
    pub failures: Vec<Failure>,
    pub archives: Vec<Archived>,
    /// How many machines the job had, from each of these times on.
    pub machines: Vec<(u64, u32)>,
    /// The events that are no part of a failure, and no archive.
    pub others: Vec<Event>,
    /// How many events nobody has kept.
    pub missing: u64,
    replaying: BTreeSet<Rank>,
    is_waiting: bool,
    /// When a machine was last lost. Its ranks are restarted in the same decision.
    last_loss_ms: Option<u64>,
}

/// From a start or a resumption.
#[derive(Debug)]
pub struct Run {
    pub began_ms: u64,
    /// Without an `end`, the last that is known of it.
    pub ended_ms: u64,
    pub end: Option<End>,
    /// What it did from here on was done again, by a run that went on from an archive.
    pub undone_ms: Option<u64>,
}

/// What is known of the job besides its events.
#[derive(Clone, Copy)]
pub enum Present<'a> {
    RunningAt(u64),
    /// An end that nobody decided is no event.
    Ended(&'a End),
    Unknown,
}

impl Chronicle {
    pub fn of(events: &[Event], present: Present) -> Chronicle {
        let (mut chronicle, mut number) = (Chronicle::default(), 0);
        for event in events {
            let missing = event.number.saturating_sub(std::mem::replace(&mut number, event.number) + 1);
            if missing > 0 {
                // The job went on, so whatever was open was survived.
                chronicle.missing += missing;
                chronicle.close_failure(Outcome::Survived);
            }
            chronicle.add(event);
        }
        match (chronicle.runs.last_mut().filter(|run| run.end.is_none()), present) {
            (Some(run), Present::RunningAt(now_ms)) => {
                run.ended_ms = run.ended_ms.max(now_ms);
                chronicle.close_failure(Outcome::Open);
            }
            (Some(run), Present::Ended(end)) => {
                run.end = Some(end.clone());
                chronicle.close_failure(Outcome::Fatal);
            }
            _ => chronicle.close_failure(Outcome::Fatal),
        }
        chronicle
    }

    pub fn ran_ms(&self) -> u64 {
        self.runs.iter().map(|run| run.ended_ms - run.began_ms).sum()
    }

    pub fn lost_ms(&self) -> u64 {
        self.failures.iter().map(Failure::lost_ms).sum()
    }

    /// Without the time that is counted as lost already.
    pub fn redone_ms(&self) -> u64 {
        let redone = |run: &Run| {
            let (from, to) = (run.undone_ms?, run.ended_ms);
            let stalls = self.failures.iter().filter(|failure| failure.lost_ms() > 0);
            let lost =
                stalls.map(|failure| failure.ended_ms.min(to).saturating_sub(failure.began_ms.max(from)));
            Some((to - from).saturating_sub(lost.sum()))
        };
        self.runs.iter().filter_map(redone).sum()
    }

    pub fn survived(&self) -> impl Iterator<Item = &Failure> {
        self.failures.iter().filter(|failure| failure.outcome == Outcome::Survived)
    }

    fn add(&mut self, event: &Event) {
        let at = event.unix_ms;
        match &event.what {
            &What::Started { machines, .. } => self.begin_run(at, machines),
            &What::Resumed { machines, from, .. } => {
                self.undo(from);
                self.begin_run(at, machines);
            }
            // One that never came is lost before the start, and has no rack.
            What::MachineLost { rack, .. } if rack.is_empty() => {}
            _ if self.follow_run(event) => return,
            _ => {}
        }
        self.others.push(event.clone());
    }

    /// Says whether the event has found a place, other than among the `others`.
    fn follow_run(&mut self, &Event { unix_ms: at, ref what, .. }: &Event) -> bool {
        if self.runs.is_empty() {
            self.runs.push(Run { began_ms: at, ended_ms: at, end: None, undone_ms: None });
        }
        let run = self.runs.last_mut().expect("there is one now");
        // A console that was cut off may have taken the job for ended.
        (run.ended_ms, run.end) = (run.ended_ms.max(at), None);
        match what {
            What::MachineLost { machine, rack, reason, silent_ms } => {
                let failure = self.fail(at, *silent_ms, Some(reason));
                failure.machines.insert(machine.clone(), rack.clone());
                self.last_loss_ms = Some(at);
                self.count_machines(at, -1);
            }
            What::RankRestarted { rank, reason, .. } => {
                let has_crashed = self.last_loss_ms != Some(at);
                let failure = self.fail(at, 0, Some(reason));
                failure.ranks.insert(*rank);
                failure.crashed.extend(has_crashed.then_some(*rank));
                self.replaying.insert(*rank);
            }
            What::Waiting { machines, silent_ms } => {
                self.fail(at, *silent_ms, None).awaited.extend(machines.iter().cloned());
                self.is_waiting = true;
            }
            What::RankRestored { rank, .. } if self.replaying.contains(rank) => {
                self.extend_failure(at).restored_ms = Some(at);
            }
            What::RankCaughtUp { rank, .. } if self.replaying.remove(rank) => _ = self.extend_failure(at),
            What::WaitOver if std::mem::take(&mut self.is_waiting) => _ = self.extend_failure(at),
            What::RankRestored { .. } | What::RankCaughtUp { .. } | What::WaitOver => {}
            What::RedundancyRestored { .. } => {
                let began = run.began_ms;
                let of_run = self.failures.iter_mut().rev().take_while(|failure| failure.began_ms >= began);
                for failure in of_run.filter(|failure| !failure.machines.is_empty()) {
                    failure.repaired_ms.get_or_insert(at);
                }
            }
            What::Archived(archive) => self.archives.push(*archive),
            What::MachineJoined { .. } | What::MachineDrained { .. } => {
                self.count_machines(at, if matches!(what, What::MachineJoined { .. }) { 1 } else { -1 });
                return false;
            }
            What::Ended(end) => {
                run.end = Some(end.clone());
                // A loss that halts the job does so before any rank is restarted.
                self.is_waiting |= end.halted && self.last_loss_ms == Some(at);
                self.close_failure(Outcome::Fatal);
                return false;
            }
            _ => return false,
        }
        true
    }

    fn begin_run(&mut self, at: u64, machines: u32) {
        self.close_failure(Outcome::Fatal);
        self.runs.push(Run { began_ms: at, ended_ms: at, end: None, undone_ms: None });
        self.machines.push((at, machines));
    }

    /// A run that was stopped does nothing after the cut of its last archive.
    fn undo(&mut self, from: Archived) {
        let is_stop = |end: &End| end.code == regrow_control::STOPPED && !end.halted;
        let was_stopped = self.runs.last().and_then(|run| run.end.as_ref()).is_some_and(is_stop);
        if was_stopped && self.archives.last() == Some(&from) {
            return;
        }
        for run in self.runs.iter_mut().filter(|run| run.ended_ms > from.unix_ms) {
            let undone = from.unix_ms.max(run.began_ms);
            run.undone_ms = Some(run.undone_ms.map_or(undone, |earlier| earlier.min(undone)));
        }
    }

    fn count_machines(&mut self, at: u64, change: i32) {
        let latest = self.machines.last().map(|&(_, machines)| (at, machines.saturating_add_signed(change)));
        self.machines.extend(latest);
    }

    fn has_open_failure(&self) -> bool {
        self.is_waiting || !self.replaying.is_empty()
    }

    /// The failure that something belongs to, if it was known `at` and began `silent_ms` before.
    /// With a `reason`, the job has acted on it.
    fn fail(&mut self, at: u64, silent_ms: u64, reason: Option<&String>) -> &mut Failure {
        let run_began = self.runs.last().map_or(0, |run| run.began_ms);
        let began_ms = at.saturating_sub(silent_ms).max(run_began);
        let overlaps = |last: &Failure| last.began_ms >= run_began && last.ended_ms >= began_ms;
        if !self.has_open_failure() && !self.failures.last().is_some_and(overlaps) {
            self.failures.push(Failure { began_ms, ..Failure::default() });
        }
        let failure = self.extend_failure(at);
        if let Some(reason) = reason.filter(|_| failure.noticed_ms.is_none()) {
            (failure.noticed_ms, failure.reason) = (Some(at), reason.clone());
        }
        failure
    }

    fn extend_failure(&mut self, at: u64) -> &mut Failure {
        let failure = self.failures.last_mut().expect("a failure has begun");
        failure.ended_ms = at;
        failure
    }

    fn close_failure(&mut self, outcome: Outcome) {
        if self.has_open_failure() {
            let at = self.runs.last().map_or(0, |run| run.ended_ms);
            self.extend_failure(at).outcome = outcome;
        }
        (self.replaying, self.is_waiting) = Default::default();
    }
}

#[cfg(test)]
mod tests {
    use super::examples::{self, START, Story};
    use super::*;

    #[test]
    fn time_is_lost_from_the_onset_until_the_last_rank_has_caught_up() {
        let chronicle = Chronicle::of(&examples::half_a_minute(), Present::Unknown);
        let [failure] = &chronicle.failures[..] else { panic!("{chronicle:?}") };
        assert_eq!((failure.phases(), failure.outcome), ([3000, 1000, 2000], Outcome::Survived));
        assert_eq!((failure.title(), chronicle.ran_ms()), ("m1 lost".into(), 30_000));
    }

    #[test]
    fn failures_that_overlap_are_counted_once_and_a_spare_costs_nothing() {
        let mut story = Story::start(8);
        story
            .wait(10_000)
            .lose(1..2)
            .wait(1000)
            .crash(40)
            .wait(500)
            .catch_up(8..16)
            .wait(500)
            .catch_up(40..41);
        story.wait(60_000).lose_spare("m9");
        let chronicle = Chronicle::of(&story.events, Present::Unknown);
        let told = Vec::from_iter(chronicle.failures.iter().map(|it| (it.title(), it.lost_ms())));
        assert_eq!(told, [("m1 lost; rank 40 crashed".into(), 5000), ("m9 lost".into(), 0)]);
    }

    #[test]
    fn a_failure_is_survived_only_once_its_ranks_have_caught_up() {
        let mut story = Story::start(8);
        let fate = |events: &[Event], present| {
            let failure = &Chronicle::of(events, present).failures[0];
            (failure.outcome, failure.lost_ms())
        };
        story.wait(10_000).lose(1..2);
        assert_eq!(fate(&story.events, Present::RunningAt(START + 12_000)), (Outcome::Open, 5000));
        assert_eq!(fate(&story.wait(4000).end(70).events, Present::Unknown), (Outcome::Fatal, 7000));
        let at_once = Story::start(8).wait(10_000).lose_spare("m1").end(70).events.clone();
        assert_eq!(fate(&at_once, Present::Unknown).0, Outcome::Fatal);
    }

    #[test]
    fn work_is_done_again_after_a_halt_and_not_after_a_stop() {
        let mut story = Story::start(8);
        story.wait(50_000).archive().wait(100).end(75).wait(9000).resume(8);
        story
            .wait(20_000)
            .archive()
            .wait(6000)
            .lose(1..2)
            .wait(1000)
            .end(70)
            .wait(9000)
            .resume(8)
            .wait(1000)
            .end(0);
        let chronicle = Chronicle::of(&story.events, Present::Unknown);
        assert_eq!((chronicle.runs.len(), chronicle.ran_ms(), chronicle.redone_ms()), (3, 78_100, 3000));
        assert_eq!(chronicle.lost_ms(), 4000);
    }

    #[test]
    fn any_part_of_a_history_makes_sense() {
        let events = examples::three_weeks();
        for skipped in (0..events.len() - 40).step_by(37) {
            let rest = [&events[..skipped], &events[skipped + 20..]].concat();
            let chronicle = Chronicle::of(&rest, Present::Unknown);
            assert_eq!(chronicle.missing, 20);
            assert!(chronicle.failures.windows(2).all(|pair| pair[0].ended_ms <= pair[1].began_ms));
        }
    }
}
