//! What a console does once the job's end is known: the last output, the summary, and the exit code.

use super::collector::Collector;
use super::{Console, Ending};
use crate::signals::Signals;
use crate::words::{INCOMPLETE, bundles, lateness, say, way_on};
use regrow_control::View;
use regrow_job::ExitRecord;
use regrow_protocol::roster::End;
use regrow_undo::outage::may_pass;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

impl Console {
    /// Completes the journal, and has the printer finish with `ending`'s report. Gives the job's code.
    pub fn conclude(&mut self, ending: Ending, signals: Option<&Signals>) -> i32 {
        // After a halt or an interruption, nothing is gained by waiting.
        let mut is_patient = ending.committed && !ending.end.halted && !way_on::is_interruption(&ending.end);
        self.despite_outage(&mut is_patient, signals, Console::catch_up);
        // A guess gives way to an exit record that has only now been written.
        let last = self.job.last_exit_record();
        let (end, committed) = match &last {
            Some(ExitRecord { end, committed: true, .. }) => (end.clone(), true),
            _ => (ending.end, ending.committed),
        };
        let code = end.code;
        self.event_formatter.tell(&self.verdict.view().events).iter().for_each(|line| self.printer.say(line));
        self.take_over();
        if let Some(mut collector) = self.collector.take() {
            let gathered = collector.gather_left_output(committed).and_then(|()| collector.sync());
            self.journal_has_failed = false;
            self.check_journal(gathered);
        }
        self.hang_up();
        let ended = |view: &View| view.roster.end.is_some().then(|| view.roster.clone());
        let decided = last.as_ref().and_then(|last| ended(&last.view)).or_else(|| ended(self.view()));
        let is_stopped = decided.as_ref().is_some_and(|roster| roster.is_stopped());
        let report = way_on::after(&end, is_stopped, &self.job);
        let mut report = if end.halted { format!("halted: {report}") } else { report };
        self.await_bundles(signals);
        let view = last.as_ref().map(|last| &last.view).filter(|it| it.roster.end.is_some());
        let of_bundles = bundles::tell(&mut report, view.unwrap_or(self.view()), &self.job);
        let mut last_words = [self.summary(last.as_ref(), &end), of_bundles].concat();
        last_words.extend(Some(report).filter(|report| !report.is_empty()));
        // The printer can vouch only for the streams whose ends are known.
        let is_in_doubt = code == 0
            && decided
                .as_ref()
                .is_none_or(|roster| self.journal_has_failed && roster.finishes.len() < roster.ranks.len());
        last_words
            .extend(is_in_doubt.then(|| {
                "the job has ended with code 0, but some of its output may be missing here.".into()
            }));
        if is_patient {
            self.printer.outlast_outages(self.job.description().wait_for_machines);
        }
        self.printer.finish(
            last_words,
            is_stopped,
            decided.as_ref().map(|roster| roster.finishes.clone()).unwrap_or_default(),
        );
        // Daemons that were killed, or have their own copy of the directory, leave no exit record here.
        if last.is_none_or(|last| committed && !last.committed) {
            let machine = if ending.is_from_silence { ExitRecord::UNANSWERED } else { "console" };
            let exit_record = ExitRecord::of_onlooker(machine, self.view(), end, committed);
            // Without it, `regrow status` and `regrow resume` take the job for halted.
            self.despite_outage(&mut is_patient, signals, |console| {
                console.job.write_exit_record(&exit_record)
            });
            if self.job.marked_finish().is_some() && self.job.last_exit_record().is_none() {
                let path = self.job.path().display();
                say(format_args!(
                    "the job has finished, but no more than that could be noted in {path}. Is its disk full?"
                ));
            }
        }
        if decided.is_some() && !self.job.is_replaced() && matches!(self.job.is_superseded(), Ok(false)) {
            let _ = std::fs::remove_dir_all(self.job.path().join(regrow_undo::READS));
        }
        // The archive of a stop has its stamp. And a console that has come after the end may be that of a copy.
        let has_watched = self.verdict.since_quorum(self.now).is_some();
        if has_watched && !is_stopped && self.job.was_archived() && !self.job.is_replaced() {
            let _ = self.job.undo().renew_stamp(self.job.description().id);
        }
        // Such a job is never resumed, and the records keep files that it has deleted from giving up their room.
        if code == 0 && decided.is_some_and(|roster| !roster.has_ended_early()) && !self.job.is_replaced() {
            let is_about_to_be = self.job.was_archived() && super::resume_lock::is_anothers(&self.job);
            match self.job.is_superseded().map(|is| is || is_about_to_be) {
                Ok(false) => _ = regrow_undo::Undo::in_job(self.job.path()).forget_all(),
                Ok(true) => {
                    let deed = if is_about_to_be { "may be about to take" } else { "has since taken" };
                    let path = self.job.path().display();
                    say(format_args!(
                        "this run has ended with code 0, but a resume {deed} its files back. Watch that with: regrow attach {path}"
                    ));
                    return INCOMPLETE;
                }
                Err(_) => {}
            }
        }
        if is_in_doubt { INCOMPLETE } else { code }
    }

    /// The daemons write those as the job ends. A signal ends the wait.
    pub fn await_bundles(&self, signals: Option<&Signals>) {
        if regrow_node::bundle::culprit(self.view()).is_some() {
            regrow_node::bundle::Shelf::of(&self.job)
                .await_writers(|| signals.and_then(Signals::take).is_some());
        }
    }

    /// A signal ends the wait, and so does `--wait-for-machines`.
    fn despite_outage(
        &mut self,
        is_patient: &mut bool,
        signals: Option<&Signals>,
        attempt: impl Fn(&mut Console) -> io::Result<()>,
    ) {
        let (deadline, mut has_told) = (Instant::now() + self.job.description().wait_for_machines, false);
        while let Err(cause) = attempt(self)
            && may_pass(&cause)
            && *is_patient
        {
            if !std::mem::replace(&mut has_told, true) {
                say(format_args!(
                    "the job has ended. Waiting to note that in {}: {cause}",
                    self.job.path().display()
                ));
            }
            std::thread::sleep(Duration::from_millis(200));
            *is_patient = Instant::now() < deadline && signals.and_then(Signals::take).is_none();
        }
    }

    /// Puts into the journal what can be had, unless another console does.
    fn catch_up(&mut self) -> io::Result<()> {
        let collector = match self.collector.take() {
            None if !self.job.is_replaced() => Collector::take_over(&self.job)?,
            collector => collector,
        };
        if let Some(mut collector) = collector {
            collector.gather_left_output(false).and_then(|()| collector.sync())?;
            self.collector = Some(collector);
        }
        Ok(())
    }

    /// Gives the job's `code`, unless that would claim success for output that was not delivered.
    pub fn wait_for_printer(&self, code: i32, signals: Option<&Signals>) -> i32 {
        while !self.printer.has_finished() {
            if let Some(signal) = signals.and_then(Signals::take) {
                return 128 + signal;
            }
            std::thread::sleep(Duration::from_millis(2));
        }
        let unprinted = self.printer.failure().is_some_and(|failure| failure != ErrorKind::BrokenPipe);
        if code == 0 && (unprinted || self.printer.lacks_output()) { INCOMPLETE } else { code }
    }

    fn summary(&mut self, last: Option<&ExitRecord>, end: &End) -> Vec<String> {
        let own = self.verdict.view();
        let left = last.map(|last| &last.view).filter(|left| left.roster.version > own.roster.version);
        let unheard = self.verdict.since_quorum(self.now).unwrap_or_default();
        let is_stuck = self.event_formatter.has_told_of_no_quorum();
        let timeline = self.event_writer.close(&self.job, left.unwrap_or(own), end, unheard, is_stuck);
        let summary = [timeline.summary(), last.map(slowness).unwrap_or_default()].concat();
        match (timeline.failures.is_empty(), self.is_terse) {
            (true, true) => Vec::new(),
            (false, false) => {
                let hint = format!("for a timeline: regrow report {}", self.job.path().display());
                [summary, vec![hint]].concat()
            }
            _ => summary,
        }
    }
}

/// Says nothing unless every rank is accounted for, since the one that is missing may have been the busiest.
fn slowness(ExitRecord { view, ranks, .. }: &ExitRecord) -> Vec<String> {
    let latest = ranks
        .iter()
        .filter(|it| view.roster.placement(it.rank).is_some_and(|now| now.incarnation == it.incarnation));
    let latest = BTreeMap::from_iter(latest.map(|it| (it.rank, it.lateness)));
    if latest.len() < view.roster.ranks.len() {
        Vec::new()
    } else {
        lateness::summary(&lateness::delays(latest))
    }
}
