//! Deciding that the job is over, from what its machines say or fail to say. Pure.
//!
//! An end that the consensus group committed is certain. Any other is a guess, on which `regrow run`
//! may end its daemons, so it is made only after a quorum has had time to contradict it.

use crate::words::HALTED;
use regrow_control::{Standing, View};
use regrow_job::{ExitRecord, ViewSummary};
use regrow_protocol::Time;
use regrow_protocol::roster::End;
use std::time::Duration;

/// How long every address must refuse connections. A daemon that is restarting refuses for less.
const REFUSED_FOR: Duration = Duration::from_secs(2);
/// How long to ask round for a quorum before believing that there is none.
const SEARCH_FOR: Duration = Duration::from_secs(8);
/// The least that daemons get for starting, however short `wait_for_machines` is.
const START_WITHIN: Duration = Duration::from_secs(60);
/// A quorum is heard from about once a second.
const QUORUM_LASTS: Duration = Duration::from_millis(2500);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ending {
    pub end: End,
    pub committed: bool,
    /// Nothing but silence speaks for it, so this machine may be the one that is cut off.
    pub is_from_silence: bool,
}

pub struct Verdict {
    wait_for_machines: Duration,
    view: View,
    committed: Option<End>,
    /// The end of a daemon that gave up by itself, and the version of its roster.
    lone: Option<(u64, End)>,
    /// The end of another console, which nobody answered.
    guess: Option<End>,
    /// When a daemon was first known to have started.
    started: Option<Time>,
    last_answer: Option<Time>,
    last_quorum: Option<Time>,
    gone_since: Option<Time>,
    last_sign: Option<Time>,
}

impl Verdict {
    pub fn new(wait_for_machines: Duration) -> Verdict {
        Verdict {
            wait_for_machines,
            view: View::default(),
            committed: None,
            lone: None,
            guess: None,
            started: None,
            last_answer: None,
            last_quorum: None,
            gone_since: None,
            last_sign: None,
        }
    }

    /// The newest view so far.
    pub fn view(&self) -> &View {
        &self.view
    }

    pub fn note_start(&mut self, now: Time) {
        self.started.get_or_insert(now);
    }

    /// The job directory shows that the job has a quorum, though this machine cannot reach it. Or that is out of reach too.
    pub fn note_sign_of_life(&mut self, now: Time) {
        self.last_sign = Some(now);
    }

    pub fn has_started(&self) -> bool {
        self.started.is_some()
    }

    pub fn has_quorum(&self, now: Time) -> bool {
        self.last_quorum.is_some_and(|last| now - last < QUORUM_LASTS)
    }

    /// `None` if it has never heard from one.
    pub fn since_quorum(&self, now: Time) -> Option<Duration> {
        self.last_quorum.map(|last| now - last)
    }

    pub fn hear(&mut self, now: Time, view: View) {
        self.hear_view_summary(now, &ViewSummary::of(&view));
        self.adopt(view);
    }

    pub fn hear_view_summary(&mut self, now: Time, view_summary: &ViewSummary) {
        self.note_start(now);
        self.last_answer = Some(now);
        if view_summary.has_quorum {
            self.last_quorum = Some(now);
        }
        if let Standing::CutOff(end) = &view_summary.standing {
            self.note_lone_end(view_summary.version, end.clone());
        }
        if self.committed.is_none() {
            self.committed.clone_from(&view_summary.end);
        }
    }

    pub fn read(&mut self, now: Time, exit_record: ExitRecord) {
        self.note_start(now);
        if exit_record.committed {
            self.committed = Some(exit_record.end);
        } else if exit_record.is_from_silence() {
            self.guess = Some(exit_record.end);
        } else {
            self.note_lone_end(exit_record.view.roster.version, exit_record.end);
        }
        self.adopt(View { has_quorum: false, ..exit_record.view });
    }

    /// `all_gone` if nothing listens at the address of any machine that could still be in the job.
    pub fn judge(&mut self, now: Time, all_gone: bool) -> Option<Ending> {
        if let Some(end) = &self.committed {
            return Some(Ending { end: end.clone(), committed: true, is_from_silence: false });
        }
        let started = self.started?;
        self.gone_since = all_gone.then(|| self.gone_since.unwrap_or(now));
        // Several signs are due in this time, and daemons with no quorum take longer to halt.
        if self.last_sign.is_some_and(|last| now - last < SEARCH_FOR + self.wait_for_machines / 2) {
            return None;
        }
        let silent = now - self.last_answer.unwrap_or(started);
        let leaderless = now - self.last_quorum.unwrap_or(started);
        let patience = SEARCH_FOR + self.wait_for_machines;
        let patience = if self.last_answer.is_some() { patience } else { patience.max(START_WITHIN) };
        // If the roster moved on after a daemon gave up, then the job went on without it.
        let lone = self.lone.as_ref().filter(|(version, _)| *version >= self.view.roster.version);

        let halt = |report: String| End { code: HALTED, halted: true, report };
        let waited = crate::words::units::as_option(self.wait_for_machines);
        let mut is_from_silence = false;
        let end = match lone {
            Some((_, end)) if all_gone || leaderless >= SEARCH_FOR => end.clone(),
            _ if let Some(end) = &self.guess
                && self.last_answer.is_none()
                && (all_gone || silent >= SEARCH_FOR) =>
            {
                is_from_silence = true;
                end.clone()
            }
            _ if self.gone_since.is_some_and(|since| now - since >= REFUSED_FOR) => halt(
                "the daemons of all machines are gone, and none said how the job ended. \
                 Their logs may say why."
                    .to_owned(),
            ),
            _ if silent >= patience => {
                is_from_silence = true;
                halt(format!(
                    "no machine has answered for {waited}. Either they are all lost, or this one is cut off from them. \
                 If the job may still be running, try `regrow attach` from another machine."
                ))
            }
            // The daemons halt by themselves well before this.
            _ if leaderless >= 2 * patience.max(START_WITHIN) => {
                halt(format!("for more than {waited}, too few machines have answered to decide anything."))
            }
            _ => return None,
        };
        Some(Ending { end, committed: false, is_from_silence })
    }

    fn note_lone_end(&mut self, version: u64, end: End) {
        if self.lone.as_ref().is_none_or(|(known, _)| *known < version) {
            self.lone = Some((version, end));
        }
    }

    fn adopt(&mut self, view: View) {
        if self.committed.is_none() {
            self.committed.clone_from(&view.roster.end);
        }
        if ViewSummary::of(&view).freshness() >= ViewSummary::of(&self.view).freshness() {
            self.view = view;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use regrow_protocol::roster::Roster;

    const WAIT: Duration = Duration::from_secs(100);

    fn at(seconds: u64) -> Time {
        Duration::from_secs(seconds)
    }

    fn view(version: u64, has_quorum: bool) -> View {
        View { roster: Roster { version, ..Roster::default() }.into(), has_quorum, ..View::default() }
    }

    fn exit_record(version: u64, code: i32, committed: bool) -> ExitRecord {
        let end = End { code, halted: !committed, report: String::new() };
        ExitRecord {
            leases_left: None,
            machine: "m1".into(),
            view: view(version, false),
            ranks: vec![],
            costs: [].into(),
            end,
            committed,
        }
    }

    fn code(verdict: &mut Verdict, now: u64, all_gone: bool) -> Option<i32> {
        verdict.judge(at(now), all_gone).map(|ending| ending.end.code)
    }

    #[test]
    fn a_job_that_has_not_started_is_waited_for() {
        assert_eq!(code(&mut Verdict::new(WAIT), 1_000_000, true), None);
    }

    #[test]
    fn a_committed_end_counts_at_once_and_outranks_a_lone_one() {
        let mut verdict = Verdict::new(WAIT);
        verdict.read(at(0), exit_record(9, 71, false));
        verdict.read(at(0), exit_record(5, 3, true));
        assert_eq!(code(&mut verdict, 0, true), Some(3));
    }

    #[test]
    fn a_lone_exit_record_counts_only_if_no_quorum_answers() {
        let mut verdict = Verdict::new(WAIT);
        verdict.read(at(0), exit_record(5, 71, false));
        for now in 0..50 {
            assert_eq!(code(&mut verdict, now, false), None);
            verdict.hear(at(now), view(5, true));
        }
        verdict.hear(at(59), view(5, false));
        assert_eq!(code(&mut verdict, 60, false), Some(71));
    }

    #[test]
    fn the_guess_of_a_console_that_was_cut_off_counts_only_for_another_that_nobody_answers() {
        for is_answered in [false, true] {
            let mut verdict = Verdict::new(WAIT);
            verdict.read(
                at(0),
                ExitRecord { machine: ExitRecord::UNANSWERED.into(), ..exit_record(5, 71, false) },
            );
            if is_answered {
                verdict.hear(at(1), view(5, false));
            }
            assert_eq!(code(&mut verdict, 60, false), (!is_answered).then_some(71));
        }
    }

    #[test]
    fn an_exit_record_that_the_job_outlived_does_not_cut_a_later_wait_short() {
        let mut verdict = Verdict::new(WAIT);
        verdict.read(at(0), exit_record(5, 71, false));
        verdict.hear(at(1), view(6, true));
        verdict.hear(at(89), view(6, false));
        assert_eq!(code(&mut verdict, 90, false), None);
    }

    #[test]
    fn dead_machines_halt_the_job_soon_and_silent_ones_after_the_wait() {
        let mut verdict = Verdict::new(WAIT);
        verdict.hear(at(10), view(1, true));
        assert_eq!([code(&mut verdict, 11, true), code(&mut verdict, 13, true)], [None, Some(HALTED)]);
        assert_eq!([code(&mut verdict, 110, false), code(&mut verdict, 120, false)], [None, Some(HALTED)]);
    }
}
