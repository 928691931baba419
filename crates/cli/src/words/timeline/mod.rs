//! Makes sense of a job's events: its legs, its failures, and the time that they cost. Pure.

#[cfg(test)]
pub mod examples;
mod failure;
mod leg;
mod moves;
mod summary;

pub use failure::{Failure, Outcome};
pub use leg::Leg;

use regrow_control::{Event, JUMPS, What};
use regrow_protocol::Rank;
use regrow_protocol::roster::{Archived, End, Stop, StoppedBy};
use std::collections::BTreeSet;

#[derive(Debug, Default)]
pub struct Timeline {
    pub legs: Vec<Leg>,
    /// In order, and never overlapping.
    pub failures: Vec<Failure>,
    pub archives: Vec<Archived>,
    moves: moves::Moves,
    /// How many machines the job had, from each of these times on.
    pub machines: Vec<(u64, u32)>,
    /// The events that are no part of a failure, and no archive.
    pub others: Vec<Event>,
    /// How many events nobody has kept.
    pub missing: u64,
    /// From when to when any rank waited for a file system. They are in order, and never overlap.
    file_waits: Vec<(u64, u64)>,
    awaiting_files: BTreeSet<Rank>,
    replaying: BTreeSet<Rank>,
    is_waiting: bool,
    /// The machines whose latest daemons have exited for a signal.
    signalled: BTreeSet<String>,
    /// When a signal last asked a daemon or a rank to end.
    last_signal_ms: Option<u64>,
}

/// What is known of the job besides its events.
#[derive(Clone, Copy)]
pub enum Present<'a> {
    RunningAt(u64),
    /// An end that nobody decided is no event.
    Ended(&'a End),
    Unknown,
}

impl Timeline {
    pub fn of(events: &[Event], present: Present) -> Timeline {
        let (mut timeline, mut number, mut greatest) = (Timeline::default(), 0, 0);
        for event in events {
            // A leg numbers its events from the end of whichever history it found, which may be an earlier leg's.
            let is_resume = matches!(event.what, What::Resumed { .. });
            let missing = event.number.saturating_sub(if is_resume { greatest } else { number } + 1);
            (number, greatest) = (event.number, greatest.max(event.number));
            if missing > 0 {
                // The job went on, so whatever was open was survived.
                timeline.missing += missing;
                timeline.awaiting_files.clear();
                timeline.close_failure(Outcome::Survived);
            } else if is_resume {
                timeline.note_unexplained_end();
            }
            timeline.follow_file_waits(event);
            timeline.moves.follow(event);
            timeline.add(event);
        }
        match (timeline.legs.last_mut().filter(|leg| leg.end.is_none()), present) {
            (Some(leg), Present::RunningAt(now_ms)) => {
                leg.ended_ms = leg.ended_ms.max(now_ms);
                timeline.extend_file_wait(now_ms);
                timeline.close_failure(Outcome::Open);
            }
            (Some(_), Present::Ended(end)) => timeline.end_leg(end),
            _ => timeline.close_failure(Outcome::Fatal),
        }
        timeline
            .failures
            .retain(|failure| !timeline.legs.iter().any(|leg| leg.was_ended_by(failure, present)));
        timeline
    }

    pub fn ran_ms(&self) -> u64 {
        self.legs.iter().map(|leg| leg.ended_ms - leg.began_ms).sum()
    }

    pub fn lost_ms(&self) -> u64 {
        self.failures.iter().map(Failure::lost_ms).sum::<u64>() + self.file_wait_ms()
    }

    /// How long ranks have waited for file systems, other than during failures.
    pub fn file_wait_ms(&self) -> u64 {
        self.file_waits.iter().map(|&(from, to)| self.outside_failures(from, to)).sum()
    }

    fn outside_failures(&self, from: u64, to: u64) -> u64 {
        let stalls = self.failures.iter().filter(|failure| failure.lost_ms() > 0);
        let lost = stalls.map(|failure| failure.ended_ms.min(to).saturating_sub(failure.began_ms.max(from)));
        (to - from).saturating_sub(lost.sum())
    }

    /// Call before the event is added.
    fn follow_file_waits(&mut self, &Event { unix_ms: at, ref what, .. }: &Event) {
        if matches!(what, What::Started { .. } | What::Resumed { .. }) {
            self.awaiting_files.clear();
        }
        self.extend_file_wait(at);
        match *what {
            What::RankStopped { rank, by: StoppedBy::FileSystem, .. } => {
                let after = self
                    .file_waits
                    .last()
                    .map_or(0, |wait| wait.1)
                    .max(self.legs.last().map_or(0, |leg| leg.began_ms));
                let began = at.saturating_sub(Stop::NOTICED_AFTER.as_millis() as u64).max(after);
                self.file_waits.push((began, at.max(began)));
                self.awaiting_files.insert(rank);
            }
            What::RankStopped { rank, .. }
            | What::RankContinued { rank }
            | What::RankRestarted { rank, .. } => {
                self.awaiting_files.remove(&rank);
            }
            What::Ended(_) => self.awaiting_files.clear(),
            _ => {}
        }
    }

    fn extend_file_wait(&mut self, at: u64) {
        if let Some(wait) = self.file_waits.last_mut().filter(|_| !self.awaiting_files.is_empty()) {
            wait.1 = wait.1.max(at);
        }
    }

    /// Without the time that is counted as lost already.
    pub fn redone_ms(&self) -> u64 {
        let redone = |leg: &Leg| {
            let (from, to) = (leg.undone_ms?, leg.ended_ms);
            let waits = self.file_waits.iter().map(|wait| (wait.0.clamp(from, to), wait.1.clamp(from, to)));
            Some(
                self.outside_failures(from, to)
                    - waits.map(|(from, to)| self.outside_failures(from, to)).sum::<u64>(),
            )
        };
        self.legs.iter().filter_map(redone).sum()
    }

    pub fn survived(&self) -> impl Iterator<Item = &Failure> {
        self.with_outcome(Outcome::Survived)
    }

    fn with_outcome(&self, outcome: Outcome) -> impl Iterator<Item = &Failure> {
        self.failures.iter().filter(move |failure| failure.outcome == outcome)
    }

    fn add(&mut self, event: &Event) {
        let at = event.unix_ms;
        match &event.what {
            &What::Started { machines, .. } => self.begin_leg(at, machines),
            &What::Resumed { machines, from, .. } => {
                self.undo(from);
                self.begin_leg(at, machines);
            }
            // One that never came is lost before the start, and has no rack.
            What::MachineLost { rack, .. } if rack.is_empty() => {}
            _ if self.follow_leg(event) => return,
            _ => {}
        }
        self.others.push(event.clone());
    }

    /// Says whether the event has found a place, other than among the `others`.
    fn follow_leg(&mut self, &Event { unix_ms: at, ref what, .. }: &Event) -> bool {
        if self.legs.is_empty() {
            self.legs.push(Leg { began_ms: at, ended_ms: at, end: None, undone_ms: None });
        }
        let leg = self.legs.last_mut().expect("there is one now");
        // A console that was cut off may have taken the job for ended.
        (leg.ended_ms, leg.end) = (leg.ended_ms.max(at), None);
        match what {
            What::MachineLost { machine, rack, reason, silent_ms } => {
                let is_accident = !self.signalled.contains(machine);
                let failure = self.fail(at, *silent_ms, Some(reason), is_accident);
                failure.machines.insert(machine.clone(), rack.clone());
                failure.losses += 1;
                self.count_machines(at, -1);
            }
            What::RankRestarted { rank, reason, .. }
                if reason.starts_with(JUMPS) && !self.failures.is_empty() =>
            {
                self.extend_failure(at).ranks.insert(*rank);
                self.replaying.insert(*rank);
            }
            What::RankRestarted { rank, reason, .. } => {
                let (was_killed, was_asked) =
                    (reason.starts_with("it was killed"), reason.ends_with("SIGTERM"));
                self.last_signal_ms = was_asked.then_some(at).or(self.last_signal_ms);
                let failure = self.fail(at, 0, Some(reason), was_killed && !was_asked);
                failure.ranks.insert(*rank);
                if was_killed || failure.machines.is_empty() {
                    failure.crashed.insert(*rank);
                    failure.crashes += 1;
                }
                self.replaying.insert(*rank);
            }
            &What::RankGivenUp { rank, since_ms } => {
                self.fail(at, at.saturating_sub(since_ms), None, true).crashed.insert(rank);
                // Each restart caught up only to die again, so none of them was survived.
                while let [.., earlier, _] = &self.failures[..]
                    && earlier.ended_ms >= since_ms
                {
                    let later = self.failures.pop().expect("there are two");
                    self.failures.last_mut().expect("there were two").absorb(later);
                }
                self.extend_failure(at).outcome = Outcome::Fatal;
                (self.replaying, self.is_waiting) = Default::default();
            }
            What::Waiting { machines, silent_ms } => {
                let is_accident = !machines.iter().all(|machine| self.signalled.contains(machine));
                self.fail(at, *silent_ms, None, is_accident).awaited.extend(machines.iter().cloned());
                self.is_waiting = true;
            }
            What::MachineSignalled { machine, .. } => {
                self.signalled.insert(machine.clone());
                self.last_signal_ms = Some(at);
                return false;
            }
            What::RankRestored { rank, .. } if self.replaying.contains(rank) => {
                self.extend_failure(at).restored_ms = Some(at);
            }
            What::RankCaughtUp { rank, .. } if self.replaying.remove(rank) => _ = self.extend_failure(at),
            What::RankAwaitedLease { waited_ms, .. } => {
                if let Some(failure) = self.failures.last_mut().filter(|_| self.replaying.is_empty()) {
                    failure.lease_ms =
                        failure.lease_ms.max(at.saturating_sub(failure.ended_ms).min(*waited_ms));
                }
            }
            What::WaitOver if std::mem::take(&mut self.is_waiting) => _ = self.extend_failure(at),
            What::RankRestored { .. } | What::RankCaughtUp { .. } | What::WaitOver => {}
            What::RedundancyRestored { .. } => {
                let began = leg.began_ms;
                let of_leg = self.failures.iter_mut().rev().take_while(|failure| failure.began_ms >= began);
                for failure in of_leg.filter(|failure| !failure.machines.is_empty()) {
                    failure.repaired_ms.get_or_insert(at);
                }
            }
            What::Archived(archive) => self.archives.push(*archive),
            What::MachineJoined { machine, .. } | What::MachineDrained { machine } => {
                self.signalled.remove(machine);
                self.count_machines(at, if matches!(what, What::MachineJoined { .. }) { 1 } else { -1 });
                return false;
            }
            What::Ended(end) => {
                self.end_leg(end);
                return false;
            }
            _ => return false,
        }
        true
    }

    fn end_leg(&mut self, end: &End) {
        let leg = self.legs.last_mut().expect("it has begun");
        leg.end = Some(end.clone());
        // A loss can halt the job before any rank is restarted, and a replay can just after it has caught up.
        let is_cause = |failure: &Failure| {
            let is_named = failure.ranks.iter().any(|rank| end.report.starts_with(&format!("rank {rank} ")));
            failure.began_ms >= leg.began_ms
                && leg.ended_ms <= failure.ended_ms + if is_named { leg::ENDING_MS } else { 0 }
        };
        self.is_waiting |= end.halted && self.failures.last().is_some_and(is_cause);
        self.close_failure(if end.halted { Outcome::Fatal } else { Outcome::Interrupted });
    }

    /// What ends a whole leg at once, such as a power cut, leaves no events. It shows only in the resume.
    fn note_unexplained_end(&mut self) {
        let Some(&Leg { ended_ms, end: None, .. }) = self.legs.last() else { return };
        if !self.has_open_failure() && self.last_signal_ms.is_none_or(|at| at + leg::ENDING_MS < ended_ms) {
            let (began_ms, outcome) = (ended_ms, Outcome::Fatal);
            self.failures.push(Failure {
                began_ms,
                ended_ms,
                outcome,
                is_accident: true,
                ..Failure::default()
            });
        }
    }

    fn begin_leg(&mut self, at: u64, machines: u32) {
        self.close_failure(Outcome::Fatal);
        for failure in self.failures.iter_mut().filter(|failure| failure.outcome != Outcome::Survived) {
            failure.outcome = Outcome::Resumed;
        }
        (self.signalled, self.last_signal_ms) = Default::default();
        self.legs.push(Leg { began_ms: at, ended_ms: at, end: None, undone_ms: None });
        self.machines.push((at, machines));
        self.count_absentees(at);
    }

    /// Those that never came are the last events before a leg's start.
    fn count_absentees(&mut self, at: u64) {
        let is_loss = |event: &mut Event| matches!(event.what, What::MachineLost { .. });
        while let Some(Event { what: What::MachineLost { machine, rack, reason, .. }, .. }) =
            self.others.pop_if(is_loss)
        {
            let failure = self.fail(at, 0, Some(&reason), true);
            failure.machines.insert(machine, rack);
            (failure.losses, failure.repaired_ms) = (failure.losses + 1, Some(at));
        }
    }

    /// A leg that was stopped does nothing after the cut of its last archive.
    fn undo(&mut self, from: Archived) {
        let is_stop = |end: &End| end.code == regrow_control::STOPPED && !end.halted;
        let was_stopped = self.legs.last().and_then(|leg| leg.end.as_ref()).is_some_and(is_stop);
        if was_stopped && self.archives.last() == Some(&from) {
            return;
        }
        for leg in self.legs.iter_mut().filter(|leg| leg.ended_ms > from.unix_ms) {
            let undone = from.unix_ms.max(leg.began_ms);
            leg.undone_ms = Some(leg.undone_ms.map_or(undone, |earlier| earlier.min(undone)));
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
    fn fail(&mut self, at: u64, silent_ms: u64, reason: Option<&String>, is_accident: bool) -> &mut Failure {
        let leg_began = self.legs.last().map_or(0, |leg| leg.began_ms);
        let began_ms = at.saturating_sub(silent_ms).max(leg_began);
        let overlaps = |last: &Failure| last.began_ms >= leg_began && last.ended_ms >= began_ms;
        if !self.has_open_failure() && !self.failures.last().is_some_and(overlaps) {
            self.failures.push(Failure { began_ms, ..Failure::default() });
        }
        let failure = self.extend_failure(at);
        failure.is_accident |= is_accident;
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
            let at = self.legs.last().map_or(0, |leg| leg.ended_ms);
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
        let timeline = Timeline::of(&examples::half_a_minute(), Present::Unknown);
        let [failure] = &timeline.failures[..] else { panic!("{timeline:?}") };
        assert_eq!((failure.phases(), failure.outcome), ([3000, 1000, 2000], Outcome::Survived));
        assert_eq!((failure.title(), timeline.ran_ms()), ("m1 lost".into(), 30_000));
    }

    #[test]
    fn a_jump_is_part_of_its_recovery_even_if_the_rank_had_caught_up() {
        let (machine, reason) = ("m9".into(), format!("{JUMPS} 2"));
        let mut story = Story::start(8);
        story.wait(10_000).lose(1..2).wait(1000).catch_up(8..16).wait(100);
        story.tell(What::RankRestarted { rank: 8, incarnation: 2, machine, reason }).wait(900).catch_up(8..9);
        let timeline = Timeline::of(&story.events, Present::Unknown);
        let told = Vec::from_iter(timeline.failures.iter().map(|it| (it.title(), it.lost_ms())));
        assert_eq!(told, [("m1 lost".into(), 5000)]);
    }

    #[test]
    fn waits_for_a_file_server_are_lost_time_and_none_is_counted_twice() {
        let stopped =
            |rank| What::RankStopped { rank, machine: "m0".into(), pid: 7, by: StoppedBy::FileSystem };
        let mut story = Story::start(8);
        story.wait(20_000).lose(1..2).wait(1000).catch_up(8..16).wait(14_000).tell(stopped(0));
        story.wait(1000).tell(stopped(1)).wait(60_000).tell(What::RankContinued { rank: 0 });
        story.wait(5000).tell(What::RankContinued { rank: 1 }).wait(9000).end(0);
        let timeline = Timeline::of(&story.events, Present::Unknown);
        assert_eq!((timeline.file_wait_ms(), timeline.lost_ms()), (80_000, 84_000));
        assert!(timeline.summary()[2].starts_with("1 min 20 s of that was spent waiting for a file server"));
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
        let timeline = Timeline::of(&story.events, Present::Unknown);
        let told = Vec::from_iter(timeline.failures.iter().map(|it| (it.title(), it.lost_ms())));
        assert_eq!(told, [("m1 lost; rank 40 crashed".into(), 5000), ("m9 lost".into(), 0)]);
    }

    #[test]
    fn a_failure_is_survived_only_once_its_ranks_have_caught_up() {
        let mut story = Story::start(8);
        let fate = |events: &[Event], present| {
            let failure = &Timeline::of(events, present).failures[0];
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
        let timeline = Timeline::of(&story.events, Present::Unknown);
        assert_eq!((timeline.legs.len(), timeline.ran_ms(), timeline.redone_ms()), (3, 78_100, 3000));
        assert_eq!(timeline.lost_ms(), 4000);
    }

    #[test]
    fn a_sigterm_is_a_failure_only_if_it_was_not_for_the_whole_job() {
        let failures = |then: fn(&mut Story) -> &mut Story, present| {
            let mut story = Story::start(8);
            then(story.wait(20_000).archive().terminate(3).wait(20));
            Timeline::of(&story.events, present).failures.len()
        };
        let (ended, running) = (Present::Unknown, Present::RunningAt(START + 21_000));
        assert_eq!(failures(|story| story.end(143), ended), 0);
        assert_eq!(failures(|story| story.catch_up(3..4).end(143), ended), 0);
        assert_eq!(failures(|story| story.wait(500).resume(8), running), 0);

        assert_eq!(failures(|story| story, running), 1);
        assert_eq!(failures(|story| story.end(70), ended), 1);
        assert_eq!(failures(|story| story.catch_up(3..4).end(0), ended), 1);
        assert_eq!(failures(|story| story.catch_up(3..4).wait(60_000).end(143), ended), 1);

        assert_eq!(failures(|story| story.crash(4).end(143), ended), 1);

        let daemon_first =
            |story: &mut Story| Timeline::of(&story.lose(1..2).wait(20).end(143).events, ended);
        assert!(daemon_first(Story::start(8).wait(20_000).signal("m1")).failures.is_empty());
        assert_eq!(daemon_first(Story::start(8).wait(20_000)).failures.len(), 1);
    }

    #[test]
    fn any_part_of_a_history_makes_sense() {
        let events = examples::three_weeks();
        for skipped in (0..events.len() - 40).step_by(37) {
            let rest = [&events[..skipped], &events[skipped + 20..]].concat();
            let timeline = Timeline::of(&rest, Present::Unknown);
            assert_eq!(timeline.missing, 20);
            assert!(timeline.failures.windows(2).all(|pair| pair[0].ended_ms <= pair[1].began_ms));
        }
    }

    #[test]
    fn a_wait_for_a_lease_is_time_lost_where_it_outlasts_replay() {
        let lost_ms = |waited_ms| {
            let mut story = Story::start(5);
            story.wait(9000).crash(1).wait(500).catch_up(1..2).wait(2000);
            story.tell(What::RankAwaitedLease { rank: 1, waited_ms });
            Timeline::of(&story.events, Present::Unknown).lost_ms()
        };
        assert_eq!([300, 2400].map(lost_ms), [800, 2500]);
    }
}
